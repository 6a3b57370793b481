//go:build knownissues

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P5: the speaker is on the chair's server, and its media takes no time.
func TestFirstFramesOfTheFloorAreDecrypted(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		receiver, speaker := f.joinListener(serverB, "receiver"), f.joinListener(serverA, "speaker")
		time.AfterFunc(time.Second, func() {
			_, _ = f.chair.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "speaker")})
		})
		for stage := range speaker.WatchStage(f.Context()) {
			if stage.MaySend() {
				break
			}
		}
		f.requireNoError(speaker.StartSpeaking(f.Context()))
		results := make(chan error, 200)
		for range cap(results) {
			frame, err := speaker.Encrypt(nil)
			f.requireNoError(err)
			receiver.DecryptOrHold(frame, func(_ []byte, err error) { results <- err })
			time.Sleep(time.Millisecond)
		}
		refusedCount := 0
		for range cap(results) {
			if errors.Is(<-results, client.ErrNoRightToSend) {
				refusedCount++
			}
		}
		if refusedCount > 0 {
			f.Errorf("the frames of the first %d ms are refused at a round trip of %v, expected none", refusedCount, defaultRoundTrip)
		}
	})
}
