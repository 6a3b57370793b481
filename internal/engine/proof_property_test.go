package engine

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var authoritySeedCount = flag.Int("authority-seed-count", 24, "number of seeds of TestExclusionsApplyExactlyWithTheirAuthority")

// authoritySchedule is a random history of servers a and c, of which server b gets only parts.
type authoritySchedule struct {
	*testFederation
	random *rand.Rand
	roomID string
	// bannedIDs has the targets of server c's acknowledged bans.
	bannedIDs []string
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
		_, _ = home.ChangeMember(ctx, s.roomID, sender, target, drawElement(s.random, ActionInvite, ActionInvite, ActionUnban, ActionUnban, ActionLeave, ActionBan), "")
	}
	time.Sleep(2 * linkDelay)
	_, _ = s.servers[event.GetServerName(target)].engine.JoinRoom(ctx, s.roomID, target)
	time.Sleep(2 * linkDelay)
	bannedID := fmt.Sprintf("@banned%d:b", len(s.bannedIDs))
	if _, err := s.servers["c"].engine.ChangeMember(ctx, s.roomID, drawElement(s.random, userIDs[:2]...), bannedID, ActionBan, ""); err == nil {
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
	forged := []*event.Event{s.signUnattachable(s.roomID, newBan("@u:m", "@u:b")), s.signUnattachable(s.roomID, newPromotion("@u:m", "@u:m"))}
	drawEvent := func() *event.Event { return drawElement(s.random, drawElement(s.random, history, forged)...) }
	var links []*pb.ProofLink
	for range 8 {
		links = append(links, newLink(drawEvent(), drawEvent(), drawEvent(), drawEvent(), drawEvent()))
	}
	must(0, s.injectEvents("m", "b", s.roomID, drawEvent(), drawEvent()))
	must(0, s.injectProof("m", "b", s.roomID, s.random.IntN(2) == 0, links...))
}

func (s *authoritySchedule) checkInvariant(phase string) {
	s.t.Helper()
	for _, userID := range append([]string{"@u:b"}, s.bannedIDs...) {
		if actual := s.servers["b"].isExcluded(s.roomID, userID); actual != (userID != "@u:b") {
			s.t.Fatalf("%s: isExcluded is %t for %s, expected %t", phase, actual, userID, !actual)
		}
	}
}

func TestExclusionsApplyExactlyWithTheirAuthority(t *testing.T) {
	banCount := 0
	for seed := range uint64(*authoritySeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			names := []string{"a", "b", "c", "m"}
			runFederation(t, names, func(f *testFederation) {
				s, b := &authoritySchedule{testFederation: f, random: rand.New(rand.NewPCG(seed, 0))}, f.servers["b"]
				s.roomID, _ = f.startCall(names)
				for _, level := range []int64{100, 0} {
					must(f.servers["a"].engine.SetPowerLevel(context.Background(), s.roomID, "@owner:a", "@u:m", level))
				}
				time.Sleep(time.Second)
				f.muteServer("m")
				f.cut("a", "b")
				f.blockFetches("b", "c")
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
						inspectRoom(b, s.roomID, func(r *room) bool { r.findOrigin("c").peer.pendingSize += maxPendingSize; return true })
					}
					for range s.random.IntN(20) {
						s.changeState()
						s.injectNoise()
					}
					release()
					s.checkInvariant("before the fetch")
				}
				banCount += b.countExclusions(s.roomID)
				// No intermediate state may end a ban.
				for missing := s.listControlEvents(); len(missing) > 0; time.Sleep(tickInterval) {
					index := inspectRoom(b, s.roomID, func(r *room) int { return slices.IndexFunc(missing, r.control.canAttach) })
					must(0, f.injectEvents("m", "b", s.roomID, missing[index]))
					missing = slices.Delete(missing, index, index+1)
					s.checkInvariant("during the fetch")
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
