//go:build knownissues

package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestConcurrentJoinsOnTwoServersKeepMaxCallSize(t *testing.T) {
	const maxCallSize = 3
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		for _, server := range []*testServer{a, b} {
			server.limits.MaxCallSize = maxCallSize
			server.restart()
			time.Sleep(5 * time.Second)
		}
		roomID, _ := f.startCall(abc[:2])
		a.join("last", roomID)
		b.join("last", roomID)
		time.Sleep(time.Second)
		if userIDs := a.listUsers(roomID); len(userIDs) != maxCallSize {
			t.Errorf("the call has %d members, expected max_call_size %d: %v", len(userIDs), maxCallSize, userIDs)
		}
	})
}

// D3: a and b lose their read limits with their disks.
func TestRestoredFormerServerFetchesEarlierStaysFromRestoredPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID := f.shareRoomWithClockOffset(-time.Hour)
		f.servers["b"].visitCall("u", roomID)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:c", requests.ActionLeave)
		for _, name := range abc {
			time.Sleep(10 * time.Second)
			f.servers[name].restartWithEmptyDisk()
		}
		time.Sleep(10 * time.Second)
		f.expectCallEventCounts(roomID, "@u:b", map[string]int{"b": 2, "c": 2})
	})
}

func TestJoinDuringARebootFollowsAnEarlierCallEnd(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		a.reboot()
		time.Sleep(time.Second)
		requestedAt := time.Now()
		time.Sleep(time.Minute)
		a.start()
		time.Sleep(5 * time.Second)
		device := a.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	})
}

// The links of this harness have no hello, like those of a peer that has never heard the previous boot.
func TestRemovalFromARebootedServerEndsAnOvertakenJoin(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b, roomID := f.servers["a"], f.servers["b"], f.shareRoom("a", "b")
		requestedAt := time.Now()
		a.isolate()
		time.Sleep(time.Second)
		must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
		a.reboot()
		time.Sleep(20 * time.Second)
		device := b.joinWithAge("u", "", roomID, requestedAt)
		time.Sleep(time.Minute)
		a.start()
		time.Sleep(10 * time.Second)
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	})
}

// The proof of the ban, which would have the promotion of its sender, has not arrived.
func TestBanWithholdsKeysBeforeItsPromotionArrives(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, newBan("@u:m", "@u:a"))))
		time.Sleep(15 * time.Second)
		f.servers["b"].expectSuspects(roomID, "@u:a")
	})
}

func TestTwoColludersCannotSplitARoom(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, []string{"a", "b", "m", "n"}, func(f *testFederation) {
		roomID := f.splitRoom()
		must(0, f.servers["a"].joinRoom("late", roomID))
		time.Sleep(10 * time.Second)
		f.servers["b"].expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	})
}

func TestStolenKeyOfAServerThatIsDownCannotLiftABan(t *testing.T) {
	runFederation(t, acm, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.startRoomWithABan()
		c.crash()
		f.forgeUnban(c.rotateKey(), roomID, a.listHeads(roomID))
		a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}

func TestImmediateSecondRestartHidesNoOutage(t *testing.T) {
	verifyRestartAfterAnOutage(t, 500*time.Millisecond)
}
