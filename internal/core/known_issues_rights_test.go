//go:build knownissues

package core

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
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

// No promise needs synchronised clocks. This is TestLockAfterARestartIgnoresAnotherServersClockOffset with a clock that is corrected.
func TestLockAfterARestartOmitsAnEarlierAttendeeAcrossAClockStep(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		if !*omitsTrigger {
			b.clock = offsetWallClock{f.clock, 2 * time.Minute}
		}
		b.restart()
		time.Sleep(5 * time.Second)
		b.visitCall("earlier", roomID)
		b.clock = f.clock
		b.restart()
		time.Sleep(5 * time.Second)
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

// The case "lock and a rename" of TestMigrationRestoresWhatVersion2Loses, after which each server writes a baseline.
func TestMigrationRestoresALockFromBeforeEveryBaseline(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		f.keepRoomVersion2()
		a, b, roomID := f.servers["a"], f.servers["b"], f.createForkableRoom()
		must(b.engine.SetJoinRule(f.t.Context(), roomID, "@junior:b", pb.JoinRule_JOIN_RULE_PUBLIC))
		time.Sleep(time.Second)
		b.isolate()
		must(b.engine.SetJoinRule(f.t.Context(), roomID, "@senior:b", pb.JoinRule_JOIN_RULE_INVITE))
		must(a.engine.SetRoomName(f.t.Context(), roomID, "@owner:a", "concurrent"))
		f.healAll()
		for _, userID := range []string{"@owner:a", "@u:b", "@u:c"} {
			body := event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
			body.IsBaseline = !*omitsTrigger
			f.servers[event.GetServerName(userID)].commitBody(roomID, body)
			time.Sleep(time.Second)
		}
		a.enableMigration()
		time.Sleep(5 * time.Second)
		f.expectJoinRule(roomID, abc, pb.JoinRule_JOIN_RULE_INVITE)
	})
}
