package retention

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

func TestFirstPeerCorrectsAnArrivalThatAFastCountHasDated(t *testing.T) {
	verifyArrivalAfterFirstPeer(t, 80*24*time.Hour, time.Second)
}

func TestFirstPeerPostponesNoArrival(t *testing.T) {
	verifyArrivalAfterFirstPeer(t, 0, 80*24*time.Hour)
}

// verifyArrivalAfterFirstPeer dates an arrival without peers, by a count that is ahead by countOffset. The first peer answers after peerDelay.
func verifyArrivalAfterFirstPeer(t *testing.T, countOffset, peerDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		source, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer source.Close()
		timer, batch, id := clock.NewRuntime(), source.NewBatch(), event.ID{1}
		arrivedAt := timer.WallTime()
		batch.PutConfirmedTime(arrivedAt.Add(countOffset))
		batch.PutArrival(id)
		if err := source.Apply(batch); err != nil {
			t.Fatal(err)
		}
		withPeer := ConfirmedClock{
			HasPeers:      func() bool { return true },
			ListPeerTimes: func(context.Context) []time.Time { return []time.Time{timer.WallTime()} },
		}
		for index, run := range []ConfirmedClock{{}, withPeer} {
			time.Sleep([]time.Duration{time.Second, peerDelay}[index])
			if _, _, err := run.advance(t.Context(), timer, source); errors.Join(err, run.dateArrivals(source)) != nil {
				t.Fatal("the cycle failed:", err, source.GetError())
			}
		}
		for _, step := range []struct {
			offset   time.Duration
			expected bool
		}{{-time.Minute, true}, {time.Minute, false}} {
			firstAt := arrivedAt.Add(step.offset)
			expiryErr := source.ExpireArrivals(firstAt.UnixMilli(), firstAt.Add(90*24*time.Hour).UnixMilli())
			if actual, err := source.HasArrival(id); actual != step.expected || errors.Join(expiryErr, err) != nil {
				t.Errorf("after an expiry up to an offset of %v, HasArrival is %t with the error %v, expected %t", step.offset, actual, errors.Join(expiryErr, err), step.expected)
			}
		}
	})
}
