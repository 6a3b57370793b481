package retention

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestClockThatIsBehindIsCorrectedAcrossOutagesOfItsPeers(t *testing.T) {
	const offset = 72 * time.Hour
	for _, peerCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			source, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
			if err != nil {
				t.Fatal(err)
			}
			defer source.Close()
			timer, answerCount := clock.NewRuntime(), 0
			confirmed := ConfirmedClock{ListPeerTimes: func(context.Context) (times []time.Time) {
				for range answerCount {
					times = append(times, timer.WallTime().Add(offset))
				}
				return times
			}}
			runCycles := func(duration time.Duration) {
				for range duration / pollInterval {
					time.Sleep(pollInterval)
					if _, _, err := confirmed.advance(t.Context(), timer, source); err != nil {
						t.Fatal(err)
					}
				}
			}
			runCycles(90 * time.Minute)
			for _, phase := range []struct {
				answerCount int
				duration    time.Duration
			}{{peerCount, time.Minute}, {0, 2 * maxRetryDelay}} {
				answerCount = phase.answerCount
				runCycles(phase.duration)
				body := &pb.Event{CreatedAtMs: timer.WallTime().UnixMilli()}
				confirmed.reference.ConfirmEvent(body, timer.Now())
				if expected := body.CreatedAtMs + offset.Milliseconds(); body.ConfirmedAtMs != expected {
					t.Errorf("with %d of %d peers up, ConfirmedAtMs is %d, expected %d", answerCount, peerCount, body.ConfirmedAtMs, expected)
				}
			}
		})
	}
}
