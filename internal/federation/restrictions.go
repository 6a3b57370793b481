package federation

import (
	"slices"
	"sort"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// The messages of LaneRestrictions repeat parts of LaneEvents, so they matter only while that lane has a backlog. A peer of an
// earlier protocol version sends none, and the waiting messages of its LaneEvents take their role.

const (
	// restrictionDelay is how long after its arrival a message is passed to the Handler of LaneRestrictions. Without a backlog,
	// the original has been applied by then, in the order of its origin.
	restrictionDelay = 250 * time.Millisecond
	// maxRestrictionWait is the time after its arrival from which such a message is late. P4: with a tick, it stays below the
	// second by which 15 s exceed limits.KeyValidity.
	maxRestrictionWait = 600 * time.Millisecond
)

// listUnscanned returns the waiting messages that runRestrictions has yet to pass on. It needs l.mutex.
func (l *inboundLane) listUnscanned() []Message {
	return l.messages[sort.Search(len(l.messages), func(index int) bool { return l.messages[index].endCost > l.scannedCost }):]
}

// runRestrictions passes the messages of s.restrictionSource that have waited for restrictionDelay to the Handler.
func (s *session) runRestrictions() {
	s.waitUntilAnnounced()
	lane, timeSource := &s.inbound[s.restrictionSource], s.network.options.Clock
	for !s.isClosed.Load() {
		lane.mutex.Lock()
		waiting := lane.listUnscanned()
		dueBefore := timeSource.Now().Add(-restrictionDelay)
		dueCount := sort.Search(len(waiting), func(index int) bool { return waiting[index].ReceivedAt > dueBefore })
		batch := slices.Clone(selectBatch(waiting[:dueCount], maxBatchCost))
		var delay time.Duration
		if len(waiting) > 0 {
			delay = waiting[0].ReceivedAt.Sub(dueBefore)
		}
		lane.mutex.Unlock()
		if len(batch) == 0 {
			if isOpen := s.waitForRestrictions(delay); !isOpen {
				return
			}
			continue
		}
		s.handleBatch(LaneRestrictions, batch)
		lane.mutex.Lock()
		lane.scannedCost = batch[len(batch)-1].endCost
		lane.mutex.Unlock()
		if s.restrictionSource == LaneRestrictions {
			s.consumeMessages(LaneRestrictions, len(batch))
		}
	}
}

// waitForRestrictions waits for delay, or for a message if that is zero.
func (s *session) waitForRestrictions(delay time.Duration) (isOpen bool) {
	signal := s.inbound[LaneRestrictions].readable
	if delay > 0 {
		isDue := make(chan struct{})
		defer clock.AfterFunc(s.network.options.Clock, delay, func() { close(isDue) })()
		signal = isDue
	}
	select {
	case <-signal:
		return true
	case <-s.closed:
		return false
	}
}

// GetRestrictionBacklog implements FlowController.
func (s *session) GetRestrictionBacklog() clock.Time {
	lane := &s.inbound[s.restrictionSource]
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	waiting, last := lane.listUnscanned(), len(lane.messages)-1
	var writtenAt, waitingSince clock.Time
	switch {
	case last >= 0 && lane.messages[last].endCost-lane.consumedCost.Load() >= laneCredit*3/4:
		// The peer may be holding back all later messages for lack of credit, which returns in steps.
		writtenAt = lane.messages[min(last+1-len(waiting), last)].Dating.WrittenAt
		waitingSince = writtenAt
	case len(waiting) > 0:
		writtenAt, waitingSince = waiting[0].Dating.WrittenAt, waiting[0].ReceivedAt
	}
	if waitingSince == 0 || s.network.options.Clock.Now().Sub(waitingSince) <= maxRestrictionWait {
		return 0
	}
	return max(writtenAt, 1)
}
