package test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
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

func TestChairRunsAStageAndAnErasureRemovesItsRecords(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 3)
	servers, chair := federation.Servers, newServerShell(t, federation.Servers[0])
	roomID := chair.runCommand("room", "create", "--public", "--as", "chair")
	runAsChair := func(group, command string, arguments ...string) string {
		t.Helper()
		return chair.runCommand(append([]string{group, command, roomID, "--as", "chair"}, arguments...)...)
	}
	chair.expectFailure("has no stage", "stage", "give", roomID, "--as", "chair")
	runAsChair("room", "set", "send_level", "50")

	firstName := strings.ToLower(rand.Text())
	firstID, secondID := servers[1].FormatUserID(firstName), servers[2].FormatUserID("second")
	var calls []*client.Call
	for index, user := range []string{"listener", firstName, "second"} {
		call, err := newDevice(t, servers[index], user, "phone").Join(newStepContext(t), roomID, client.JoinOptions{PrefersSummary: true})
		requireSuccess(t, err)
		t.Cleanup(call.Close)
		calls = append(calls, call)
	}
	listener, first, second := calls[0], calls[1], calls[2]
	waitUntilHeard := func(speaker *client.Call) {
		t.Helper()
		waitUntil(t, convergenceLimit, func() error {
			if err := speaker.StartSpeaking(newStepContext(t)); err != nil {
				return err
			}
			frame, err := speaker.Encrypt(nil)
			if err == nil {
				_, err = listener.Decrypt(frame)
			}
			return err
		})
	}

	t.Log("The floor follows the queue.")
	requireSuccess(t, first.RaiseHand(newStepContext(t)))
	newServerShell(t, servers[2]).waitForOutput(firstID, "stage", "hands", roomID, "--as", "second")
	requireSuccess(t, second.RaiseHand(newStepContext(t)))
	chair.waitForOutput("2 "+secondID, "stage", "hands", roomID, "--as", "chair")
	chair.waitForOutput("1 "+firstID, "stage", "hands", roomID, "--as", "chair")
	requireSuccess(t, checkContains(runAsChair("stage", "give"), firstID+" has the floor"))
	waitUntilHeard(first)
	chair.waitForOutput("1 "+secondID+" phone next", "stage", "hands", roomID, "--as", "chair")

	t.Log("The floor is taken while the speaker's server is paused.")
	frame, err := first.Encrypt(nil)
	requireSuccess(t, err)
	requireSuccess(t, servers[1].Pause())
	requireSuccess(t, checkContains(runAsChair("stage", "give", "--for", "5m"), secondID+" has the floor"))
	waitUntilHeard(second)
	if _, err := listener.Decrypt(frame); !errors.Is(err, client.ErrNoRightToSend) {
		t.Errorf("the former speaker's frame decrypts with the error %v, expected %v", err, client.ErrNoRightToSend)
	}
	requireSuccess(t, servers[1].Resume())
	runAsChair("stage", "silence", firstID)
	chair.waitForOutput("silenced", "roster", roomID, "--as", "chair")

	t.Log("The call is closed, and its grants are no stays.")
	runAsChair("room", "end", "--close")
	if _, err := newDevice(t, servers[0], "late", "phone").Join(newStepContext(t), roomID, client.JoinOptions{}); err == nil || !strings.Contains(err.Error(), "is closed") {
		t.Errorf("a join of the closed call returned %v, expected a refusal", err)
	}
	if history := chair.runCommand("history", roomID, "--as", "chair"); strings.Contains(history, "@chair:") {
		t.Errorf("the attendance lists the chair, who has not joined:\n%s", history)
	}

	t.Log("An erasure on the user's server removes the grants that another server has signed.")
	home := newServerShell(t, servers[1])
	waitUntil(t, convergenceLimit, func() error {
		output, _ := home.tryCommand("user", "export", firstID)
		return checkContains(output, "raised a hand", "set floor", "set silence", "call_ended")
	})
	home.runCommand("user", "erase", firstID)
	for _, server := range servers {
		waitUntil(t, convergenceLimit, func() error {
			isLog := func(path string) bool {
				return filepath.Ext(path) == ".log" && filepath.Dir(path) == filepath.Dir(server.ConfigFile)
			}
			if paths := slices.DeleteFunc(listFilesWith(t, server, firstName), isLog); len(paths) > 0 {
				return fmt.Errorf("the erased user is in %v", paths)
			}
			return nil
		})
	}
}

func TestCommandTellsAnUnsavedRestrictionFromARefusal(t *testing.T) {
	t.Parallel()
	servers := launchFederation(t, 3).Servers
	call, owner := startFederatedCall(t, servers[0], servers[1]), newServerShell(t, servers[0])
	target := call.addDevice(servers[1], "target", "phone")
	servers[2].Kill()
	ban := []string{"room", "ban", call.roomID, servers[1].FormatUserID("target"), "--as", "owner"}
	expectExit := func(arguments []string, expectedParts ...string) {
		t.Helper()
		_, err := owner.tryCommand(arguments...)
		requireSuccess(t, checkContains(fmt.Sprint(err), expectedParts...))
	}
	call.expectRemoval(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, func() {
		expectExit(ban, "exit status 3", "Memberships ended for "+ban[3]+": 1.", "in force here, not saved yet", servers[2].Name)
	}, target)
	expectExit([]string{"user", "suspend", servers[0].FormatUserID("other")}, "exit status 3", "in force here, not saved yet")
	expectExit([]string{"room", "ban", call.roomID, ban[3], "--as", "resident"}, "exit status 1", "permission_denied")
	requireSuccess(t, servers[2].Start())
	owner.waitForOutput("Memberships ended for "+ban[3]+": 0.", ban...)
}
