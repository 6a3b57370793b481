package rooms

import (
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/stream"
)

const (
	// recentDepartureAge is how long after its last membership an attendee is still kept by a lock. It covers a reload of the
	// page, and the rejoin after an expired lease.
	recentDepartureAge = time.Minute
	// departureScanLength is the number of sequence numbers in one read of a call stream.
	departureScanLength = 256
)

// departureLog has the recent ends of attendees' memberships. The leave of a shown entry is dated by its arrival, so no wall clock
// matters. Any other leave, such as a fetched one or one from before the room's load, is dated by two readings of its origin's wall clock.
type departureLog struct {
	room *Room
	// observed is in the order of arrival.
	observed []departure
	// incompleteAt is the last time at which the store may have had a recent leave that observed lacks.
	incompleteAt clock.Time
}

type departure struct {
	userID        string
	endedAt       clock.Time
	isByModerator bool
}

// listObserved forgets the old departures, and those that no lock could fit.
func (l *departureLog) listObserved() []departure {
	for len(l.observed) > 0 && (l.room.table.Now.Sub(l.observed[0].endedAt) > recentDepartureAge || len(l.observed) > limits.MaxCallSize) {
		l.observed[0], l.observed = departure{}, l.observed[1:]
	}
	if len(l.observed) == 0 {
		l.observed = nil
	}
	return l.observed
}

// listRecent returns the observed departures, latest first, and then the stored ones. It may repeat a departure.
func (l *departureLog) listRecent() []departure {
	r, departures := l.room, slices.Clone(l.listObserved())
	slices.Reverse(departures)
	if r.table.Now.Sub(l.incompleteAt) > recentDepartureAge {
		return departures
	}
	for _, origin := range r.Origins {
		remainingCount, wallTime := 2*limits.MaxCallSize/len(r.Origins), l.estimateWallTime(origin)
		cutoffMs, latestMs := wallTime.Add(-recentDepartureAge).UnixMilli(), wallTime.Add(recentDepartureAge).UnixMilli()
		for _, position := range origin.Streams {
			isRecent := position.Stream.Class == event.ClassCall
			for last := position.Highest; isRecent && last > 0 && remainingCount > 0; remainingCount -= departureScanLength {
				scanned := stream.Range{First: last - min(last, departureScanLength) + 1, Last: last}
				r.table.CheckStore(r.table.GetStore().ScanEventRange(r.Hash, position.Stream, scanned, func(stored *event.Event) {
					if leave := stored.Body.GetCallLeave(); stored.Body.CreatedAtMs < cutoffMs {
						isRecent = false
					} else if leave != nil && (stored.Body.CreatedAtMs <= latestMs || event.IsByModerator(leave.Reason)) { // A later date says nothing of its age.
						departures = append(departures, departure{userID: stored.Body.Sender, isByModerator: event.IsByModerator(leave.Reason)})
					}
				}))
				last = scanned.First - 1
			}
		}
	}
	return departures
}

// estimateWallTime returns the present reading of the wall clock of origin. The exchange that follows a load or a new link states it.
// Without a recent one, it assumes that the clock is like this server's.
func (l *departureLog) estimateWallTime(origin *replication.Origin) time.Time {
	if age := l.room.table.Now.Sub(origin.WallTimeArrivedAt); origin.WallTimeMs != 0 && age <= 2*recentDepartureAge {
		return time.UnixMilli(origin.WallTimeMs).Add(age)
	}
	return l.room.table.Clock.WallTime()
}
