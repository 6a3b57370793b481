package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// sweepInterval is the longest time for which a call without a connection leaves a URL without a dial. P6: the Join
	// arrives 3.5 round trips of under 1 s later, within limits.GracePeriod.
	sweepInterval = limits.ResumeGrace
	// sweepSpacing is the least time between a dial and the next one of the sweep. The most URLs that a server can add fit sweepInterval.
	sweepSpacing = 100 * time.Millisecond
	// maxSweepPause is the longest connection after which the same outage continues. A node that cannot serve closes its connection sooner.
	maxSweepPause = 2 * time.Second
)

// sweep bounds the time until a working node is dialled, however many others refuse or hang. An overloaded node looks like a
// hung one, so it asks for each dial as late as that bound allows. See journal/decisions/failures/dial-sweep.md.
type sweep struct {
	// startedAt is the beginning of the outage, or the end of a long retry hint.
	startedAt clock.Time
	// coveredAt has the last time at which a dial would have reached the node of each URL. It is nil before the first outage.
	coveredAt map[string]clock.Time
	// pausedAt is since when the call has a connection, or never.
	pausedAt   clock.Time
	lastDialAt clock.Time
}

func (s *sweep) pause(now clock.Time) { s.pausedAt = min(s.pausedAt, now) }

// resume begins a new outage unless the pause was short.
func (s *sweep) resume(now clock.Time) {
	if s.coveredAt == nil || s.pausedAt < now.Add(-maxSweepPause) {
		s.startedAt, s.coveredAt = max(s.startedAt, now), map[string]clock.Time{}
	}
	s.pausedAt = never
}

func (s *sweep) coverURLs(now clock.Time, urls ...string) {
	for _, serverURL := range urls {
		s.coveredAt[serverURL] = now
	}
}

// findNextDial returns the URL that is due first, and the latest time for its dial that leaves time for the other urls.
func (s *sweep) findNextDial(urls []string) (serverURL string, at clock.Time) {
	getDueTime := func(serverURL string) clock.Time { return max(s.coveredAt[serverURL], s.startedAt).Add(sweepInterval) }
	urls = slices.SortedStableFunc(slices.Values(urls), func(x, y string) int { return cmp.Compare(getDueTime(x), getDueTime(y)) })
	if len(urls) == 0 {
		return "", never
	}
	at = never
	for index, listed := range urls {
		at = min(at, getDueTime(listed).Add(-time.Duration(index)*sweepSpacing))
	}
	return urls[0], max(at, s.lastDialAt.Add(sweepSpacing))
}
