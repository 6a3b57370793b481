package test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestModerationActsAcrossServers(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	call := startFederatedCall(t, servers...)
	owner, moderator, targetHome := newServerShell(t, servers[0]), newServerShell(t, servers[1]), servers[2]
	moderate := func(action string, arguments ...string) {
		t.Helper()
		moderator.runCommand(append([]string{"room", action, call.roomID, "--as", "resident"}, arguments...)...)
	}
	waitForRoomState := func(expected string) {
		t.Helper()
		for _, server := range servers {
			newServerShell(t, server).waitForOutput(expected, "room", "show", call.roomID, "--as", "resident")
		}
	}
	targetID := targetHome.FormatUserID("target")
	phone, tablet := call.addDevice(targetHome, "target", "phone"), call.addDevice(targetHome, "target", "tablet")

	t.Log("Only a user with enough power moderates.")
	moderator.expectFailure("permission_denied", "room", "ban", call.roomID, targetID, "--as", "resident")
	for _, server := range servers {
		owner.runCommand("room", "power", call.roomID, server.FormatUserID("resident"), "50", "--as", "owner")
	}
	waitForRoomState(servers[1].FormatUserID("resident") + " 50")
	moderate("name", "Budget \x1b[2J")
	waitForRoomState(`Budget \x1b[2J`)

	t.Log("A removal from the call affects one device, or one user.")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, func() { moderate("remove", targetID, "--device", "phone") }, phone)
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, func() { moderate("remove", targetID) }, tablet)

	t.Log("Any member hangs up their own device.")
	phone = call.addDevice(targetHome, "target", "phone")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, func() {
		newServerShell(t, targetHome).runCommand("room", "remove", call.roomID, targetID, "--device", "phone", "--as", "target")
	}, phone)

	t.Log("A kicked user needs an invitation to return to a locked room.")
	phone = call.addDevice(targetHome, "target", "phone")
	moderate("lock")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, func() { moderate("kick", targetID) }, phone)
	call.expectRefusedJoin(targetHome, "target", "phone")
	moderate("invite", targetID)
	waitForRoomState(targetID + " invite")
	phone = call.addDevice(targetHome, "target", "phone")
	moderate("unlock")

	t.Log("A ban holds until it is lifted.")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, func() { moderate("ban", targetID, "--reason", "spam") }, phone)
	waitForRoomState(targetID + " ban spam")
	call.expectRefusedJoin(targetHome, "target", "phone")
	moderate("unban", targetID)
	waitForRoomState(targetID + " leave")

	t.Log("A user who leaves the room leaves its call.")
	phone = call.addDevice(targetHome, "target", "phone")
	leaveRoom := func() { newServerShell(t, targetHome).runCommand("room", "leave", call.roomID, "--as", "target") }
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, leaveRoom, phone)

	t.Log("The call ends for everyone, and the history has every reason.")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, func() { moderate("end") }, slices.Clone(call.settled)...)
	expectedCounts := map[string]int{"removed_from_call": 3, "removed_from_room": 3, "call_ended": 3}
	waitUntil(t, convergenceLimit, func() error {
		var rows []struct {
			LeaveReason string `json:"leave_reason"`
		}
		requireSuccess(t, json.Unmarshal([]byte(owner.runCommand("history", call.roomID, "--format", "json", "--as", "owner")), &rows))
		counts := map[string]int{}
		for _, row := range rows {
			counts[row.LeaveReason]++
		}
		if !maps.Equal(counts, expectedCounts) {
			return fmt.Errorf("the history has the leave reasons %v, expected %v", counts, expectedCounts)
		}
		return nil
	})
}

func TestSuspensionAndRevocationEndMemberships(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 2).Servers
	call := startFederatedCall(t, servers...)
	home, operator := servers[1], newServerShell(t, servers[1])
	userID := home.FormatUserID("target")
	phone, tablet := call.addDevice(home, "target", "phone"), call.addDevice(home, "target", "tablet")

	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED, func() { operator.runCommand("device", "revoke", userID, "phone") }, phone)
	call.expectRefusedJoin(home, "target", "phone")
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED, func() { operator.runCommand("user", "suspend", userID) }, tablet)
	requireSuccess(t, home.Restart(newStepContext(t)))
	call.expectRefusedJoin(home, "target", "laptop")
	operator.expectFailure("permission_denied", "roster", call.roomID, "--as", "target")

	operator.runCommand("user", "reinstate", userID)
	call.addDevice(home, "target", "tablet")
	call.expectRefusedJoin(home, "target", "phone")
	operator.runCommand("device", "reinstate", userID, "phone")
	call.addDevice(home, "target", "phone")
}
