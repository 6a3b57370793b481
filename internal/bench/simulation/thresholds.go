package simulation

import (
	"context"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// slowLoadDelay is the sum of the injected delays of a room's loads in one run of a core, above which its roster can be late.
const slowLoadDelay = 6 * time.Second

// newGraphTuning returns nil unless the federation has low thresholds. Computation takes no virtual time, and
// a scenario's rooms are small, so without them no graph ever has a job.
//
// With them, each start draws whether its loads and its resolutions all go to jobs, and how long a step of each takes.
// A load can then outlast the start, and requests and bans meet busy rooms.
func (f *Federation) newGraphTuning(processClock clock.Clock) *graph.Tuning {
	if f.loadDuration != 0 {
		return newSlowLoadTuning(processClock, f.loadDuration)
	}
	if !f.hasLowThresholds {
		return nil
	}
	tuning := graph.NewTuning()
	// CreateRoom commits five events in one iteration.
	tuning.MaxInlineUnitCount = 5
	if f.drawFraction() < 0.75 {
		tuning.MaxInlineTime = 0
	}
	if f.drawFraction() < 0.75 {
		tuning.MaxInlineLoadSize = 0
	}
	if f.drawFraction() < 0.5 {
		tuning.MaxCachedSize = 0
	}
	if f.drawFraction() < 0.25 {
		tuning.MaxOrdinaryUnitCount = 10
	}
	maxStepDurations := map[graph.JobKind]time.Duration{
		graph.JobLoad:       f.drawDuration(0, 100*time.Millisecond),
		graph.JobResolution: f.drawDuration(0, 40*time.Millisecond),
		graph.JobReview:     f.drawDuration(0, 10*time.Millisecond),
	}
	var mutex sync.Mutex // guards loadDelays
	loadDelays := map[[2]any]time.Duration{}
	tuning.Throttle = func(ctx context.Context, roomID string, kind graph.JobKind) {
		delay := f.drawDuration(0, maxStepDurations[kind])
		if kind == graph.JobLoad {
			mutex.Lock()
			key := [2]any{ctx, roomID}
			if loadDelays[key] += delay; loadDelays[key] > slowLoadDelay {
				f.hasSlowLoad.Store(true)
			}
			mutex.Unlock()
		}
		_ = processClock.Sleep(ctx, delay) // The job notices the end of ctx.
	}
	return tuning
}

// newSlowLoadTuning delays the first step of each load by duration.
func newSlowLoadTuning(processClock clock.Clock, duration time.Duration) *graph.Tuning {
	tuning := graph.NewTuning()
	tuning.MaxInlineLoadSize = 0
	var delayedJobs sync.Map
	tuning.Throttle = func(ctx context.Context, roomID string, kind graph.JobKind) {
		if kind != graph.JobLoad {
			return
		}
		if _, isDelayed := delayedJobs.LoadOrStore([2]any{ctx, roomID}, true); !isDelayed {
			_ = processClock.Sleep(ctx, duration) // The job notices the end of ctx.
		}
	}
	return tuning
}
