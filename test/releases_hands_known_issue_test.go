//go:build knownissues

package test

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

// P3: the speaker's server runs release 0.4.
func TestRelease04AgreesOnTheHandOfASilencedUser(t *testing.T) {
	north, south, roomID := startMixedHall(t)
	const speakerID = "@speaker:south.test"
	north.installRelease(executable)
	north.runCommand("room", "set", roomID, "send_level", "0", "--as", "chair")
	chair := north.joinWithToken(roomID, north.runCommand("token", "chair"), client.JoinOptions{})
	speaker := south.joinWithToken(roomID, south.runCommand("token", "speaker"), client.JoinOptions{})
	waitForMember(t, chair, speaker)
	north.runCommand("stage", "silence", roomID, speakerID, "--as", "chair")
	south.waitForOutput("silenced", "roster", roomID, "--as", "speaker")
	requireSuccess(t, speaker.RaiseHand(newStepContext(t)))
	time.Sleep(convergenceLimit)
	if northCount, southCount := chair.GetStage().HandCount, speaker.GetStage().HandCount; northCount != southCount {
		t.Errorf("the servers disagree on the hand: their queues have %d and %d", northCount, southCount)
	}
}
