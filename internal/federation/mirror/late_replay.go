package mirror

import (
	"maps"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// maxDenialDelay is how long a replay that follows recovery may defer the denials that it brings.
const maxDenialDelay = 5 * time.Second

// lateReplay is an unfinished replay that follows recovery. The server answers requests meanwhile, and the remaining
// records may supersede the access rules that it has replayed.
type lateReplay struct {
	// segments are those that its sources listed and the store lacks. They outlast the links.
	segments  map[event.Incarnation]listedSegment
	startedAt clock.Time
}

// extendLateReplay must precede the replay of records from s.
func (r *recovery) extendLateReplay(s *session) error {
	if !r.isRecovered() {
		return nil
	}
	if r.lateReplay == nil {
		r.lateReplay = &lateReplay{segments: map[event.Incarnation]listedSegment{}, startedAt: r.options.Clock.Now()}
	}
	r.mutex.Lock()
	for _, listed := range s.source.segments {
		if listed.recordCount > r.lateReplay.segments[listed.header.incarnation].recordCount {
			r.lateReplay.segments[listed.header.incarnation] = listed
		}
	}
	r.mutex.Unlock()
	return r.updateRuleDeferral()
}

// updateRuleDeferral calls Options.DeferRules during a late replay, and once at its end.
func (r *recovery) updateRuleDeferral() error {
	if r.lateReplay == nil {
		return nil
	}
	r.mutex.Lock()
	maps.DeleteFunc(r.lateReplay.segments, func(_ event.Incarnation, listed listedSegment) bool { return r.log.hasSegment(listed) })
	r.mutex.Unlock()
	if len(r.lateReplay.segments) == 0 {
		r.lateReplay = nil
		return r.options.DeferRules(false, false)
	}
	return r.options.DeferRules(r.options.Clock.Now().Sub(r.lateReplay.startedAt) < maxDenialDelay, true)
}
