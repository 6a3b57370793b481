package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// expectSuspects compares the users whose entries are shown, but unconfirmed.
func (s *testServer) expectSuspects(roomID string, expected ...string) {
	s.federation.t.Helper()
	actual := inspectRoom(s, roomID, func(r *rooms.Room) (userIDs []string) {
		for entry := range r.Roster.ListEntries() {
			if entry.IsShown() && entry.IsUnconfirmed() {
				userIDs = append(userIDs, entry.UserID)
			}
		}
		return userIDs
	})
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		s.federation.t.Errorf("server %s leaves %v unconfirmed, expected %v", s.name, actual, expected)
	}
}

// Server m shows b a demotion of the moderator, which the creator's demotion of @u:m revokes. That event and the ban
// have a parent of m that b lacks. blockFetches stands for the minutes for which m can delay it.
func TestDelayedBanWithholdsKeysAtOnce(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	for _, moderatorServer := range []string{"a", "c"} {
		runFederation(t, serverNames, func(f *testFederation) {
			a, b, m, moderator := f.servers["a"], f.servers["b"], f.servers["m"], "@u:"+moderatorServer
			roomID, _ := f.startCall(serverNames)
			f.setLevel(roomID, "@owner:a", "@u:m", 100)
			f.setLevel(roomID, "@owner:a", moderator, 50)
			time.Sleep(time.Second)
			f.muteServer("m")
			for _, name := range []string{"a", "c"} {
				f.blockFetches("b", name)
				f.blockFetches(name, "b")
			}
			heads, demotion := a.listHeads(roomID), inspectRoom(a, roomID, func(r *rooms.Room) *pb.Event { return r.GetState().BuildLevelChange(moderator, 0) })
			demotion.Sender = "@u:m"
			must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signJoins(1, heads...)...))
			must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(demotion, heads...)))
			f.setLevel(roomID, "@owner:a", "@u:m", 0)
			time.Sleep(5 * time.Second)
			f.servers[moderatorServer].applyMemberAction("u", roomID, "@u:b", requests.ActionBan)
			time.Sleep(5 * linkDelay)
			b.expectSuspects(roomID, "@u:b")

			f.cut("a", "b")
			f.connect("a", "b")
			time.Sleep(10 * time.Second)
			b.expectMembership(roomID, "@u:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
		})
	}
}

// startDemotedCall returns a call of abm, in which @u:m was a moderator. Server m is then muted.
func (f *testFederation) startDemotedCall() (roomID string, devices []*testDevice) {
	roomID, devices = f.startCall(abm)
	f.setLevel(roomID, "@owner:a", "@u:m", 50)
	f.setLevel(roomID, "@owner:a", "@u:m", 0)
	time.Sleep(time.Second)
	f.muteServer("m")
	return roomID, devices
}

func TestOnlyAPlausibleExclusionMakesASuspect(t *testing.T) {
	// Each of promoters promotes the next, and the last one's promotion names the ban's sender.
	for name, test := range map[string]struct {
		promoters        []string
		sender, targetID string
		isSuspect        bool
	}{
		"former moderator":        {nil, "@u:m", "@u:a", true},
		"member":                  {nil, "@other:m", "@u:a", false},
		"ban of the creator":      {nil, "@u:m", "@owner:a", false},
		"chain from a moderator":  {[]string{"@u:m", "@first:m", "@second:m"}, "@other:m", "@u:a", true},
		"chain from a member":     {[]string{"@first:m", "@second:m"}, "@other:m", "@u:a", false},
		"promotion of the sender": {[]string{"@other:m"}, "@other:m", "@u:a", false},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, _ := f.startDemotedCall()
				f.servers["a"].join("owner", roomID)
				last := f.signUnattachable(roomID, newBan(test.sender, test.targetID))
				must(0, f.injectEvents("m", "b", roomID, last))
				var links []*pb.ProofLink
				for _, promoter := range slices.Backward(test.promoters) {
					promotion := f.signUnattachable(roomID, newPromotion(promoter, last.Body.Sender))
					links, last = append(links, newLink(last, promotion)), promotion
				}
				links = append(links, newLink(last))
				for _, link := range links[1:] {
					link.IsExclusion = false
				}
				must(0, f.injectProof("m", "b", roomID, false, links...))
				time.Sleep(time.Second)
				f.servers["b"].expectSuspects(roomID, map[bool][]string{true: {test.targetID}}[test.isSuspect]...)
			})
		})
	}
}

func TestSuspicionEndsWithoutALeave(t *testing.T) {
	for name, end := range map[string]func(f *testFederation, roomID string, parent *event.Event){
		"revocation": func(f *testFederation, _ string, _ *event.Event) { f.revokeServer("m") },
		"rejection": func(f *testFederation, roomID string, parent *event.Event) {
			must(0, f.injectEvents("m", "b", roomID, parent))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, devices := f.startDemotedCall()
				b, m := f.servers["b"], f.servers["m"]
				parent := m.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
				for _, targetID := range []string{"@u:a", "@u:b"} {
					must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(newBan("@u:m", targetID), parent.ID)))
				}
				time.Sleep(time.Minute)
				b.expectSuspects(roomID, "@u:a", "@u:b")
				b.restart()
				f.muteServer("m")
				devices[1].connect(true)
				time.Sleep(time.Minute)
				b.expectSuspects(roomID, "@u:a", "@u:b")

				end(f, roomID, parent)
				time.Sleep(time.Second)
				b.expectSuspects(roomID)
				if view := devices[1].getView(); view.endReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || !slices.Contains(view.userIDs, "@u:a") || view.lastReply.GetError() != nil {
					f.t.Errorf("the suspect's device has the roster %v, the end reason %v and the reply %v", view.userIDs, view.endReason, view.lastReply)
				}
			})
		})
	}
}

// splitRoom has m and n fill the hard limit of b, which then cannot attach the events of a.
func (f *testFederation) splitRoom() (roomID string) {
	roomID, _ = f.startCall([]string{"a", "b", "m", "n"})
	f.muteServer("m")
	f.muteServer("n")
	a, m := f.servers["a"], f.servers["m"]
	f.cut("a", "b")
	f.injectAwaitedChain("b", roomID, m.newForger(roomID).signChain(16*testControlQuota, event.ID{}))
	must(0, f.injectEvents("m", "a", roomID, m.newForger(roomID).signChain(10, a.listHeads(roomID)...)...))
	f.connect("a", "b")
	return roomID
}

func TestSplitRoomAdmitsNobodyThroughALock(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.splitRoom()
		a.applyMemberAction("owner", roomID, "@invited:b", requests.ActionInvite)
		must(a.engine.SetJoinRule(f.t.Context(), roomID, "@owner:a", pb.JoinRule_JOIN_RULE_INVITE))
		for range 2 {
			time.Sleep(20 * time.Second)
			expectErrorCode(f.t, b.joinRoom("nonmember", roomID), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "hard limit")
			must(0, b.joinRoom("u", roomID))
			b.restart()
			f.muteServer("m")
			f.muteServer("n")
		}
		f.revokeServer("m")
		f.revokeServer("n")
		time.Sleep(20 * time.Second)
		expectErrorCode(f.t, b.joinRoom("nonmember", roomID), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "invite-only")
		must(0, b.joinRoom("invited", roomID))
	})
}

// Server m sends bans with withheld parents in the names of users whose levels change, and releases some of the parents.
func TestRandomWaitingBansOfFormerModeratorsWithholdKeys(t *testing.T) {
	for seed := range uint64(10) {
		runFederation(t, abm, func(f *testFederation) {
			random, b, m, roomID := rand.New(rand.NewPCG(seed, 0)), f.servers["b"], f.servers["m"], f.shareRoom(abm...)
			const userCount = 6
			for index := range userCount {
				must(0, m.joinRoom(fmt.Sprint("sender", index), roomID))
				f.servers["a"].join(fmt.Sprint("target", index), roomID)
			}
			time.Sleep(time.Second)
			f.muteServer("m")
			var wasModerator, hasSentBan, mayBeAuthorized [userCount]bool
			var parents [userCount]*event.Event // The parent of each sender's waiting ban.
			for step := range 40 {
				index := random.IntN(userCount)
				senderID := fmt.Sprintf("@sender%d:m", index)
				switch {
				case random.IntN(4) == 0:
					f.setLevel(roomID, "@owner:a", senderID, 50)
					f.setLevel(roomID, "@owner:a", senderID, 0)
					wasModerator[index], mayBeAuthorized[index] = true, hasSentBan[index]
				case parents[index] == nil:
					parents[index], hasSentBan[index] = m.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0], true
					must(0, f.injectEvents("m", "b", roomID, m.newForger(roomID).signEvent(newBan(senderID, fmt.Sprintf("@target%d:a", index)), parents[index].ID)))
				default:
					must(0, f.injectEvents("m", "b", roomID, parents[index]))
					parents[index] = nil
				}
				time.Sleep(time.Second)
				var expected []string
				for index, parent := range parents {
					targetID := fmt.Sprintf("@target%d:a", index)
					isListed := slices.Contains(b.listUsers(roomID), targetID)
					if !isListed && !mayBeAuthorized[index] { // A promotion authorises a ban that still waits on either server.
						f.t.Errorf("%s was removed, although no promotion of the ban's sender followed the ban", targetID)
					}
					if isListed && parent != nil && wasModerator[index] {
						expected = append(expected, targetID)
					}
				}
				if b.expectSuspects(roomID, expected...); f.t.Failed() {
					f.t.Fatalf("seed %d, step %d", seed, step)
				}
			}
		})
	}
}
