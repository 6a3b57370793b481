package core

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var authoritySeedCount = flag.Int("authority-seed-count", 24, "number of seeds of TestExclusionsApplyExactlyWithTheirAuthority")

// authoritySchedule is a random history of servers a and c, of which server b gets only parts.
type authoritySchedule struct {
	*testFederation
	random *rand.Rand
	roomID string
	// bannedIDs has the targets of server c's acknowledged bans.
	bannedIDs []string
	// isDemotionConcurrent is set by forkStaleEvents.
	isDemotionConcurrent bool
}

var authorityServerNames = []string{"a", "b", "c", "m"}

// startAuthoritySchedule creates a room in which the user of server m is a former moderator.
func (f *testFederation) startAuthoritySchedule(seed uint64) *authoritySchedule {
	s := &authoritySchedule{testFederation: f, random: rand.New(rand.NewPCG(seed, 0))}
	s.roomID, _ = f.startCall(authorityServerNames)
	for _, level := range []int64{100, 0} {
		must(f.servers["a"].engine.SetPowerLevel(context.Background(), s.roomID, "@owner:a", "@u:m", level))
	}
	time.Sleep(time.Second)
	f.muteServer("m")
	f.cut("a", "b")
	f.blockFetches("b", "c")
	return s
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// changeState attempts one change, and then a ban by a user of server c. Most attempts lack the permission.
func (s *authoritySchedule) changeState() {
	ctx, userIDs := context.Background(), []string{"@0:c", "@1:c", "@0:a", "@1:a", "@2:a"}
	sender, target := drawElement(s.random, append(userIDs, "@owner:a", "@owner:a")...), drawElement(s.random, userIDs...)
	home := s.servers[event.GetServerName(sender)].engine
	switch s.random.IntN(8) {
	case 0:
		_, _ = home.SetJoinRule(ctx, s.roomID, sender, drawElement(s.random, pb.JoinRule_JOIN_RULE_INVITE, pb.JoinRule_JOIN_RULE_PUBLIC))
	case 1, 2, 3:
		_, _ = home.SetPowerLevel(ctx, s.roomID, sender, target, drawElement[int64](s.random, 0, 50, 100, 100))
	default:
		_, _ = home.ChangeMember(ctx, s.roomID, sender, target, drawElement(s.random, requests.ActionInvite, requests.ActionInvite, requests.ActionUnban, requests.ActionUnban, requests.ActionLeave, requests.ActionBan), "")
	}
	time.Sleep(2 * linkDelay)
	_, _ = s.servers[event.GetServerName(target)].engine.JoinRoom(ctx, s.roomID, target)
	time.Sleep(2 * linkDelay)
	bannedID := fmt.Sprintf("@banned%d:b", len(s.bannedIDs))
	if _, err := s.servers["c"].engine.ChangeMember(ctx, s.roomID, drawElement(s.random, userIDs[:2]...), bannedID, requests.ActionBan, ""); err == nil {
		s.bannedIDs = append(s.bannedIDs, bannedID)
	}
	time.Sleep(2 * tickInterval)
}

func (s *authoritySchedule) listControlEvents() []*event.Event {
	return slices.DeleteFunc(s.servers["c"].listHistory(s.roomID), func(listed *event.Event) bool { return listed.Stream.Class != event.ClassControl })
}

// injectNoise has server m send server b real events in any order, and real and forged ones with false proofs.
func (s *authoritySchedule) injectNoise() {
	history := s.listControlEvents()
	forged := []*event.Event{
		s.signUnattachable(s.roomID, newBan("@u:m", "@u:b")), s.signUnattachable(s.roomID, newPromotion("@u:m", "@u:m")),
		s.signUnattachable(s.roomID, newLeave("@owner:a", "@u:b", pb.Intent_INTENT_UNSPECIFIED)),
	}
	drawEvent := func() *event.Event { return drawElement(s.random, drawElement(s.random, history, forged)...) }
	var links []*pb.ProofLink
	for range 8 {
		links = append(links, newLink(drawEvent(), drawEvent(), drawEvent(), drawEvent(), drawEvent()))
	}
	if levels := slices.DeleteFunc(slices.Clone(history), func(listed *event.Event) bool { return listed.Body.GetPowerLevels() == nil }); s.isDemotionConcurrent {
		cited := drawElement(s.random, levels...)
		links = append(links, newLink(s.signUnattachable(s.roomID, newBan("@demoted:m", "@u:b")), cited), newLink(cited))
	} else { // Once attached, concurrent power levels can win against the demotion.
		must(0, s.injectEvents("m", "b", s.roomID, drawEvent(), drawEvent()))
	}
	must(0, s.injectProof("m", "b", s.roomID, s.random.IntN(2) == 0, links...))
}

// attachNextEvent gives server b the first event of missing that it can attach, and returns the others.
func (s *authoritySchedule) attachNextEvent(missing []*event.Event) []*event.Event {
	index := inspectRoom(s.servers["b"], s.roomID, func(r *rooms.Room) int {
		return slices.IndexFunc(missing, func(next *event.Event) bool {
			_, isMissing := r.GetState().FindMissingParent(next)
			return !isMissing && next.Body.Sequence <= r.GetWatermark(next.Stream).Applied+1
		})
	})
	if index < 0 {
		s.t.Fatalf("server b can attach none of %d events, of which the first is %v", len(missing), missing[0].Body)
	}
	must(0, s.injectEvents("m", "b", s.roomID, missing[index]))
	return slices.Delete(missing, index, index+1)
}

// expectExclusions checks that server b excludes bannedIDs, and not the target of the forged bans.
func (s *authoritySchedule) expectExclusions(phase string, bannedIDs []string) {
	s.t.Helper()
	for _, userID := range append([]string{"@u:b"}, bannedIDs...) {
		if actual := s.servers["b"].isExcluded(s.roomID, userID); actual != (userID != "@u:b") {
			s.t.Fatalf("%s: isExcluded is %t for %s, expected %t", phase, actual, userID, !actual)
		}
	}
}

func TestExclusionsApplyExactlyWithTheirAuthority(t *testing.T) {
	slow.SkipIfShort(t)
	banCount := 0
	for seed := range uint64(*authoritySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFederation(t, authorityServerNames, func(f *testFederation) {
				s, b := f.startAuthoritySchedule(seed), f.servers["b"]
				if link := f.getLink("c", "b"); seed%2 == 0 { // Server b has to request every proof.
					link.configure(func() {
						link.isDropped = func(message *pb.ReplicationMessage) bool {
							return message.GetProofPage() != nil && message.GetProofPage().RequestId == 0
						}
					})
				}
				for range 6 {
					release := func() {}
					switch s.random.IntN(4) {
					case 0:
						release = b.blockLoads()
						b.unloadAfterStart(s.roomID)
					case 1:
						b.rebuildGraph(s.roomID)
					case 2: // Server b refuses the next event of server c, which leaves a gap.
						b.changeTuning(func(tuning *graph.Tuning) { tuning.MaxPendingSize = 0 })
					}
					for range s.random.IntN(20) {
						s.changeState()
						s.injectNoise()
					}
					// The room serves nobody until its catch-up has ended.
					for release(); inspectRoom(b, s.roomID, func(r *rooms.Room) bool { return r.IsBlocked(roomsync.UseState) }); {
						time.Sleep(time.Millisecond)
					}
					s.expectExclusions("before the fetch", s.bannedIDs)
				}
				banCount += b.countExclusions(s.roomID)
				// No intermediate state may end a ban.
				for missing := s.listControlEvents(); len(missing) > 0; time.Sleep(tickInterval) {
					missing = s.attachNextEvent(missing)
					s.expectExclusions("during the fetch", s.bannedIDs)
				}
				if count := b.countExclusions(s.roomID); count != 0 {
					t.Errorf("%d exclusions are unattached at the end, expected none", count)
				}
			})
		})
	}
	if t.Logf("%d exclusions applied unattached", banCount); banCount < *authoritySeedCount {
		t.Error("expected at least one for each seed on average")
	}
}

// hasConflictingDemotion reports whether server b has attached the last promotion of the user who banned bannedID, and
// a demotion of that user to 0. That demotion lost a resolution on server c, and the ban waits until it does so on b.
func (s *authoritySchedule) hasConflictingDemotion(bannedID string) bool {
	history := s.listControlEvents()
	ban := history[slices.IndexFunc(history, func(listed *event.Event) bool { return listed.Body.GetMember().GetUserId() == bannedID })]
	promotionID := s.servers["c"].buildProof(s.roomID, ban.ID[:])[0].AuthEventIds[roomgraph.RolePromotion]
	return inspectRoom(s.servers["b"], s.roomID, func(r *rooms.Room) bool {
		return r.GetState().Has(event.ID(promotionID)) && r.GetState().GetPowerLevels().Users[ban.Body.Sender] == 0
	})
}

// forkHistory has servers a and c change the state during a partition, and reports whether that forked the graph.
func (s *authoritySchedule) forkHistory() bool {
	s.cut("a", "c")
	for range 2 + s.random.IntN(12) {
		previousCount := len(s.bannedIDs)
		s.changeState()
		s.injectNoise()
		// An earlier ban may have lost a resolution.
		s.expectExclusions("during a partition", slices.DeleteFunc(slices.Clone(s.bannedIDs[previousCount:]), s.hasConflictingDemotion))
	}
	s.connect("a", "c")
	time.Sleep(3 * time.Second)
	s.injectNoise()
	return len(s.servers["c"].listHeads(s.roomID)) > 1
}

// forkStaleEvents has server b alone demote a moderator, and unban a user who then joins. Every later event of
// servers a and c is concurrent with those, including a second unban of that user.
func (s *authoritySchedule) forkStaleEvents() {
	a, b, c, ctx := s.servers["a"].engine, s.servers["b"].engine, s.servers["c"].engine, context.Background()
	s.connect("a", "b")
	must(0, s.injectEvents("m", "a", s.roomID, s.servers["m"].newForger(s.roomID).signEvent(
		event.NewMemberBody("@demoted:m", "@demoted:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""), s.servers["a"].listHeads(s.roomID)...)))
	must(a.SetPowerLevel(ctx, s.roomID, "@owner:a", "@demoted:m", 50))
	for _, userID := range []string{"@admin:b", "@0:c", "@1:c"} {
		must(s.servers[event.GetServerName(userID)].engine.JoinRoom(ctx, s.roomID, userID))
		must(a.SetPowerLevel(ctx, s.roomID, "@owner:a", userID, 100))
	}
	must(a.ChangeMember(ctx, s.roomID, "@owner:a", "@unbanned:b", requests.ActionBan, ""))
	time.Sleep(5 * time.Second)
	s.cut("a", "b")
	link := s.getLink("b", "c")
	link.configure(func() {
		link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetProofRequest() == nil }
	})
	must(b.SetPowerLevel(ctx, s.roomID, "@admin:b", "@demoted:m", 0))
	must(b.ChangeMember(ctx, s.roomID, "@admin:b", "@unbanned:b", requests.ActionUnban, ""))
	must(b.JoinRoom(ctx, s.roomID, "@unbanned:b"))
	must(a.SetPowerLevel(ctx, s.roomID, "@owner:a", "@other:a", 1))
	time.Sleep(time.Second)
	must(c.ChangeMember(ctx, s.roomID, "@0:c", "@unbanned:b", requests.ActionUnban, ""))
	time.Sleep(time.Second)
	s.isDemotionConcurrent = true
}

func TestForkedHistoriesHaveOnlyTheirIntendedEffects(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(*authoritySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFederation(t, authorityServerNames, func(f *testFederation) {
				s := f.startAuthoritySchedule(seed)
				s.forkStaleEvents()
				for index := range 3 {
					if f.servers["b"].isExcluded(s.roomID, "@unbanned:b") {
						t.Errorf("the second unban applies as a kick before fork %d", index)
					}
					must(f.servers["a"].engine.SetPowerLevel(context.Background(), s.roomID, "@owner:a", "@other:a", int64(2+index)))
					s.forkHistory()
				}
				for _, listed := range s.listControlEvents() {
					if !slices.Contains(s.bannedIDs, listed.Body.GetMember().GetUserId()) {
						continue
					}
					for _, link := range f.servers["c"].buildProof(s.roomID, listed.ID[:]) {
						if body := must(event.Decode(link.Event)).Body; string(body.IntentUserId) == "@other:a" {
							t.Fatalf("the proof of %v has the unrelated event %v", listed.Body, body)
						}
					}
				}
			})
		})
	}
}

func TestForkedHistoriesAuthorizeNoFalseBanAndConverge(t *testing.T) {
	slow.SkipIfShort(t)
	forkCount, lostBanCount := 0, 0
	for seed := range uint64(*authoritySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runFederation(t, authorityServerNames, func(f *testFederation) {
				s, b, c := f.startAuthoritySchedule(seed), f.servers["b"], f.servers["c"]
				for _, userID := range []string{"@0:c", "@1:c"} {
					must(c.engine.JoinRoom(context.Background(), s.roomID, userID))
					must(f.servers["a"].engine.SetPowerLevel(context.Background(), s.roomID, "@owner:a", userID, 100))
				}
				time.Sleep(time.Second)
				for range 4 {
					if s.forkHistory() {
						forkCount++
					}
				}
				for missing := s.listControlEvents(); len(missing) > 0; time.Sleep(tickInterval) {
					s.random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
					missing = s.attachNextEvent(missing)
					s.injectNoise()
					s.expectExclusions("during the fetch", nil)
				}
				if count := b.countExclusions(s.roomID); count != 0 || !slices.Equal(b.listHeads(s.roomID), c.listHeads(s.roomID)) {
					t.Errorf("%d exclusions are unattached at the end, expected none and equal heads", count)
				}
				for _, userID := range s.bannedIDs {
					if actual, expected := b.isExcluded(s.roomID, userID), c.isExcluded(s.roomID, userID); actual != expected {
						t.Errorf("isExcluded is %t for %s at the end, expected %t", actual, userID, expected)
					} else if !expected {
						lostBanCount++
					}
				}
			})
		})
	}
	if t.Logf("%d forks dropped %d bans", forkCount, lostBanCount); min(forkCount, lostBanCount) < *authoritySeedCount {
		t.Error("expected at least one of each for each seed on average")
	}
}
