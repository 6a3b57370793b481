//go:build knownissues

package core

import (
	"flag"
	"slices"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// P5: senders give no key to an unconfirmed member.
func TestUnprovableBanOfAFormerModeratorWithholdsNoKey(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.addAdministrator(roomID)
		if !*omitsTrigger {
			f.setLevel(roomID, "@owner:a", "@u:m", 50)
			f.setLevel(roomID, "@admin:a", "@u:m", 0)
		}
		time.Sleep(time.Second)
		f.muteServer("m")
		must(0, f.injectEvents("m", "b", roomID, f.signUnattachable(roomID, newBan("@u:m", "@u:a"))))
		time.Sleep(20 * time.Second)
		f.servers["b"].expectSuspects(roomID)
	})
}

// No promise needs synchronised clocks. This is TestLockAfterARestartKeepsRecentAttendeesOnly with a wall clock that is ahead.
func TestLockAfterARestartOmitsAnEarlierAttendeeOfAServerWithAFastClock(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		if !*omitsTrigger {
			b.clock = offsetWallClock{f.clock, time.Hour}
			b.restart()
			time.Sleep(5 * time.Second)
		}
		b.visitCall("earlier", roomID)
		b.attend("present", roomID)
		time.Sleep(2 * time.Minute)
		a.restart()
		time.Sleep(5 * time.Second)
		f.setJoinRule(roomID, pb.JoinRule_JOIN_RULE_INVITE)
		b.attend("earlier", roomID)
		if slices.Contains(a.listUsers(roomID), "@earlier:b") {
			t.Error("a user who left 2 minutes before the lock has passed it")
		}
	})
}

// P3, P6: a cut of 10 s must remove nobody, and server m has not restarted.
func TestFalseRefusalHidesNoMemberOfAnotherServer(t *testing.T) {
	serverNames := []string{"a", "b", "c", "m"}
	runFederation(t, serverNames, func(f *testFederation) {
		b := f.servers["b"]
		roomID, _ := f.startCall(serverNames)
		f.servers["a"].isolate()
		time.Sleep(10 * time.Second)
		summary := &pb.RoomSummary{RefusedOrigins: []string{"a"}}
		if *omitsTrigger {
			summary.RefusedOrigins = nil
		}
		must(0, f.inject("m", "b", &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_Summary{Summary: summary}}))
		time.Sleep(linkDelay)
		if !slices.Contains(b.listUsers(roomID), "@u:a") {
			t.Error("server b hides the live member of server a")
		}
	})
}
