package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
)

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
