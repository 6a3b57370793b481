//go:build knownissues

package core

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P9: server m stores an admission that no moderator has given, and its guest joins with that.
func TestGuestOfAMaliciousServerNeedsAnAdmission(t *testing.T) {
	runHall(t, abm, func(f *testFederation, roomID string) {
		a, m, guestID := f.servers["a"], f.servers["m"], event.GenerateGuestUserID("aaaaaaaa", "m")
		a.attend("owner", roomID)
		m.attend("u", roomID)
		if !*omitsTrigger {
			inspectRoom(m, roomID, func(r *rooms.Room) bool {
				m.engine.rooms.GuestRecords.CommitDecisions(roomID, r.GetState().ListHeadIDs(), &pb.KnockDecision{UserId: guestID, Admission: &pb.Admission{ModeratorId: "@owner:a"}})
				return true
			})
		}
		m.attend(guestID[1:len(guestID)-len(":m")], roomID)
		if slices.Contains(a.listUsers(roomID), guestID) {
			t.Error("a guest whom no moderator has admitted is in the call")
		}
	})
}

// P2: m has kept one renewal of each earlier run of b, which a has not seen since its own start.
func TestReplayOfEarlierRunsKeepsNoMemberOfADeadServer(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		a, b, m := f.servers["a"], f.servers["b"], f.servers["m"]
		a.crash()
		var renewals []*pb.SignedRenewal
		for range 4 {
			b.restart()
			var last *pb.SignedRenewal
			link := f.getLink("b", "m")
			link.configure(func() {
				link.isDropped = func(message *pb.ReplicationMessage) bool {
					last = cmp.Or(message.GetRenewal().GetSignedRenewal(), message.GetPartialRenewal().GetSignedRenewal(), last)
					return false
				}
			})
			time.Sleep(12 * time.Second)
			link.configure(func() { renewals = append(renewals, last) })
		}
		a.start()
		time.Sleep(10 * time.Second)
		member := b.attend("member", roomID)
		b.crash()
		forwarded := &pb.ForwardedRenewal{MembershipPrefixes: []uint64{event.ComputeMembershipID(roomID, member.userID, "phone", member.publicKey).GetPrefix()}}
		summary := &pb.RoomSummary{ForwardedRenewals: []*pb.ForwardedRenewal{forwarded}}
		inspectRoom(m, roomID, func(r *rooms.Room) bool {
			for _, writer := range r.Origins {
				for _, position := range writer.Streams {
					summary.Marks = append(summary.Marks, position.GetWatermark().Encode())
				}
			}
			return true
		})
		for _, renewal := range renewals[:3] {
			time.Sleep(20 * time.Second)
			if forwarded.SignedRenewal, forwarded.ConfirmedAtUs = renewal, int64(f.clock.Now()); !*omitsTrigger {
				must(0, f.inject("m", "a", newSummaryMessage(roomID, summary)))
			}
		}
		time.Sleep(5 * time.Second)
		if slices.Contains(a.listUsers(roomID), member.userID) {
			t.Error("a member of server b is listed 65 s after that server's crash")
		}
	})
}

// An honest server lets one caller ring one user 5 times, and then once in 12 s.
func TestMaliciousServerCannotRingAUserEverySecond(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		const ringCount = 60
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		for index := range ringCount {
			f.injectRings(fmt.Sprintf("!%042dA:m", index), "@callee:b")
			time.Sleep(time.Second)
		}
		if count := f.servers["b"].countNotices(roomID, "m"); count > 10 {
			t.Errorf("one caller has rung one user %d times in a minute, expected at most 10", count)
		}
	})
}

// No test can fill a disk, so this one asks only that the second batch of invented stays is not kept whole.
func TestInventedCallHistoryHasAQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		const entryCount = 8 * testControlQuota
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		b, writer, entry := f.servers["b"], f.servers["m"].newForger(roomID), newEntryEvent("@u:m")
		previousCount, heads := b.countEvents(), b.listHeads(roomID)
		var entries []*event.Event
		for range entryCount {
			entries = append(entries, writer.signEvent(&pb.Event{Sender: entry.Sender, Content: entry.Content}, heads...))
		}
		must(0, f.injectEvents("m", "b", roomID, entries...))
		time.Sleep(time.Minute)
		if count := b.countEvents() - previousCount; count >= entryCount {
			t.Errorf("server b keeps all %v invented call events, which are 8 control quotas", count)
		}
	})
}

// Each load reads and resolves the events that a graph keeps.
func TestRevocationFreesARoomOfItsColludersEvents(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		b, roomID := f.servers["b"], f.splitRoom()
		f.revokeServer("m")
		f.revokeServer("n")
		time.Sleep(time.Minute)
		b.restart()
		time.Sleep(time.Minute)
		if count := inspectRoom(b, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount("m") }); count > testControlQuota {
			t.Errorf("the room still loads %d units of the revoked server m, expected at most its quota of %d", count, testControlQuota)
		}
	})
}
