package commit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
)

var errDeposed = errors.New("deposed")

// scriptedLog answers its calls after delays, and fails the one with failedIndex. It is also a Mirror that does nothing.
type scriptedLog struct {
	Mirror
	mutex       sync.Mutex // guards callCount
	callCount   int
	delays      []time.Duration
	failedIndex int
}

func (l *scriptedLog) Commit() error {
	l.mutex.Lock()
	index := l.callCount
	l.callCount++
	l.mutex.Unlock()
	if time.Sleep(l.delays[index]); index == l.failedIndex {
		return errDeposed
	}
	return nil
}

func (l *scriptedLog) Confirm() error   { return l.Commit() }
func (*scriptedLog) MarkDurable(uint64) {}

// runBatches finalises one batch for each delay of log as early as possible, and returns when each was released.
func runBatches(t *rapid.T, log *scriptedLog) (order []int, releaseTimes []time.Duration, _ error) {
	opened, err := store.Open(store.Options{Directory: "/data", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	view, _ := opened.NewOverlay(log)
	defer view.Close()
	source, startedAt, count := clock.NewRuntime(), time.Now(), 0
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var p *Pipeline
	p = New(Options{
		Store: view, Mirror: log, Clock: source, RunID: 1, ObserveDuration: func(float64) {},
		ElapsedClock: elapsed.NewSource(elapsed.Boot{}).StartClock(elapsed.Checkpoint{}, source.Now()),
		Finalize: func() (*Batch, error) {
			time.Sleep(time.Microsecond) // The previous batch has called the log.
			index := count
			if count++; count < len(log.delays) {
				p.Wake()
			}
			if index%2 == 0 {
				p.GetWrites()
			}
			p.AddEffect(func() { order, releaseTimes = append(order, index), append(releaseTimes, time.Since(startedAt)) })
			err := p.ApplyWrites()
			return p.TakeBatch(source.Now(), false), err
		},
	})
	p.Wake()
	err = p.Run(ctx)
	return order, releaseTimes, err
}

func TestOverlappingBatchesAreReleasedInOrderUpToAFailure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			delay := rapid.Map(rapid.IntRange(0, 40), func(ms int) time.Duration { return time.Duration(ms) * time.Millisecond })
			log := &scriptedLog{delays: rapid.SliceOfN(delay, 1, 10).Draw(t, "delays")}
			log.failedIndex = rapid.IntRange(0, len(log.delays)).Draw(t, "failed_index")
			order, releaseTimes, err := runBatches(t, log)
			if len(order) != log.failedIndex || !slices.IsSorted(order) || (err == nil) != (log.failedIndex == len(log.delays)) {
				t.Fatalf("the released batches are %v and the error is %v, expected the first %d", order, err, log.failedIndex)
			}
			for index, releasedAt := range releaseTimes {
				// The first batch measures the disks. The next maxOverlapCount begin overlapDelay apart at the most.
				latest := log.delays[0] + time.Millisecond
				if index > 0 {
					latest += time.Duration(index-1)*overlapDelay + slices.Max(log.delays[1:index+1])
				}
				isLate := index <= maxOverlapCount && releasedAt > latest
				if releasedAt < log.delays[index] || isLate {
					t.Fatalf("batch %d was released after %v", index, releasedAt)
				}
			}
		})
	})
}

func TestBatchesDoNotOverlapOnSlowDisks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			delay := maxOverlappedDuration * time.Duration(rapid.IntRange(1, 5).Draw(t, "factor"))
			_, releaseTimes, err := runBatches(t, &scriptedLog{delays: slices.Repeat([]time.Duration{delay}, 4), failedIndex: 4})
			if err != nil || releaseTimes[3] < 4*delay {
				t.Fatalf("batches of %v were released after %v with the error %v, expected one after another", delay, releaseTimes, err)
			}
		})
	})
}
