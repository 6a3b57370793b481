package client

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Members of another server join and leave, and the downlink has a standing delay and stalls. The home server learns of
// each leave within 1 s, or later while it has no leader.
func TestRandomDelaysAddNoMemberThatHasLeft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(label string, limit time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, limit.Milliseconds()).Draw(t, label)) * time.Millisecond
		}
		var held heldMembers
		linkDelay, writtenAt, now := drawDuration("linkDelay", 8*time.Second), clock.Epoch, clock.Epoch
		// leftAt has the members that the server lists, and roster those of the device.
		leftAt, roster := map[uint32]clock.Time{}, map[uint32]bool{}
		for handle := uint32(1); handle <= 40; handle++ {
			writtenAt = writtenAt.Add(drawDuration("gap", limits.KeepAliveInterval))
			now = max(now, writtenAt.Add(linkDelay+drawDuration("stall", time.Duration(rapid.SampledFrom([]int{0, 0, 0, 7}).Draw(t, "limit"))*time.Second)))
			confirmedAt, listed, confirmations := writtenAt.Add(-drawDuration("transit", time.Second)), []*pb.Member(nil), []*pb.Confirmation(nil)
			if hasLeader := rapid.IntRange(0, 4).Draw(t, "leader") > 0; hasLeader {
				for removed, at := range leftAt {
					if at <= confirmedAt {
						delete(leftAt, removed)
						delete(roster, removed)
						delete(held, removed)
					}
				}
				leftAt[handle] = confirmedAt.Add(time.Millisecond + drawDuration("stay", 20*time.Second))
				listed, confirmations = []*pb.Member{{Handle: handle, Origin: 2}}, []*pb.Confirmation{{Origin: 2, ConfirmedAtUs: int64(confirmedAt)}}
			}
			dating := clock.Dating{WrittenAt: writtenAt, PeerSentAt: writtenAt}
			selected, keys := held.selectMembers(&pb.RosterDelta{Members: listed, Confirmations: confirmations}, func(member *pb.Member) bool { return roster[member.Handle] }, dating, now)
			for _, member := range selected {
				if delay, age := now.Sub(leftAt[member.Handle]), now.Sub(writtenAt); delay > limits.RosterFreshness || age > limits.RosterFreshness {
					t.Fatalf("member %d was added %v after its leave, at a frame of the age %v", member.Handle, delay, age)
				}
				if member.Handle != handle && !slices.ContainsFunc(slices.Collect(keyrecord.ListRecords(keys)), func(record keyrecord.Record) bool {
					return record.Handle == member.Handle
				}) {
					t.Fatalf("member %d was added without its key record", member.Handle)
				}
				roster[member.Handle] = true
			}
			held.holdKeys(keyrecord.Record{Handle: handle, Ciphertext: make([]byte, limits.KeyCiphertextSize)}.AppendTo(nil))
			if age := now.Sub(dating.ConvertTime(confirmedAt)); confirmations != nil && age <= limits.RosterFreshness && len(roster) != len(leftAt) {
				t.Fatalf("the roster has %d of %d members after a confirmation of the age %v", len(roster), len(leftAt), age)
			}
		}
	})
}

func TestStandingDelayHoldsOnlyAdditions(t *testing.T) {
	call := newOfflineCall(t)
	deliverDelta := func(age time.Duration, delta *pb.RosterDelta) {
		call.handleFrame(call.connection, &pb.ServerFrame{Messages: []*pb.ServerMessage{{Body: &pb.ServerMessage_Delta{Delta: delta}}}},
			clock.Dating{WrittenAt: call.clock.Now().Add(-age), PeerSentAt: 1})
	}
	checkRoster := func(expected ...string) {
		t.Helper()
		var actual []string
		for _, member := range call.GetRoster()[1:] {
			actual = append(actual, member.UserID)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the other members are %v, expected %v", actual, expected)
		}
	}
	confirmations := []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1}}
	deliverDelta(0, newDelta(2, 1).GetDelta())
	for range 3 {
		deliverDelta(6*time.Second, &pb.RosterDelta{Members: newDelta(3, 2).GetDelta().Members, Confirmations: confirmations})
	}
	checkRoster("@user2:b.test")
	deliverDelta(6*time.Second, &pb.RosterDelta{Removals: []*pb.Removal{{Handle: 2}, {Handle: 3}}})
	deliverDelta(0, &pb.RosterDelta{})
	checkRoster()
	deliverDelta(0, &pb.RosterDelta{Confirmations: confirmations})
	checkRoster("@user4:b.test")
}

// P3, P5, P6: origin 2 is 6 s old, while the frames and the home server's confirmations are recent.
func TestOutdatedOriginHoldsOnlyItsNewMembers(t *testing.T) {
	call := newOfflineCall(t)
	newMember := func(handle int, origin uint32) *pb.Member {
		member := newDelta(handle, 1).GetDelta().Members[0]
		member.Origin = origin
		return member
	}
	expectRoster := func(message *pb.ServerMessage, expectedCount int) {
		t.Helper()
		if err := deliverMessage(call, message); err != nil || len(call.GetRoster()) != expectedCount || call.membership.held.hasLateMember() {
			t.Fatalf("the roster is %v with the error %v, expected %d members and no late one", call.GetRoster(), err, expectedCount)
		}
	}
	wrapDelta := func(delta *pb.RosterDelta) *pb.ServerMessage {
		return &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: delta}}
	}
	confirmations, ages := []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1}}, []*pb.RosterAge{{Origin: 2, AgeMs: 6000}}
	known, held, local := newMember(2, 2), newMember(3, 2), newMember(4, 1)
	expectRoster(wrapDelta(&pb.RosterDelta{Members: []*pb.Member{known}}), 2)
	snapshot := &pb.RosterSnapshot{Members: []*pb.Member{newOwnMember(call, true), known, held, local}, Confirmations: confirmations, Ages: ages}
	expectRoster(&pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: snapshot}}, 3)
	expectRoster(wrapDelta(&pb.RosterDelta{Confirmations: confirmations, Ages: ages}), 3)
	expectRoster(wrapDelta(&pb.RosterDelta{Confirmations: confirmations}), 4)
}
