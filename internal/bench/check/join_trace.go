package check

import (
	"cmp"
	"slices"
	"time"
)

// JoinTrace is the stages of one complete join. Each stage counts from ScheduledAt.
type JoinTrace struct {
	Server                         int
	ScheduledAt, Requested, Roster time.Duration
	// KeysReceived and OwnKeyDelivered are the two directions of the key exchange.
	KeysReceived, OwnKeyDelivered ExchangeTrace
}

// ExchangeTrace has the times at which half, 90% and all of the peers' servers had completed their pairs.
// It is zero, with a LastServer of -1, for a direction without pairs.
type ExchangeTrace struct {
	P50, P90, Max time.Duration
	LastServer    int
}

// serverTimes has the last completion of a pair for each server of a join's peers.
type serverTimes []serverTime

type serverTime struct {
	server int
	at     time.Duration
}

func (s *serverTimes) addCompletion(server int, at time.Duration) {
	index, isFound := slices.BinarySearchFunc(*s, server, func(entry serverTime, server int) int { return entry.server - server })
	if !isFound {
		*s = slices.Insert(*s, index, serverTime{server, at})
	}
	(*s)[index].at = max((*s)[index].at, at)
}

func (s *serverTimes) buildTrace(scheduledAt time.Duration) ExchangeTrace {
	if len(*s) == 0 {
		return ExchangeTrace{LastServer: -1}
	}
	sorted := slices.SortedFunc(slices.Values(*s), func(a, b serverTime) int { return cmp.Compare(a.at, b.at) })
	getPercentile := func(percent int) time.Duration { return sorted[(len(sorted)*percent-1)/100].at - scheduledAt }
	return ExchangeTrace{getPercentile(50), getPercentile(90), getPercentile(100), sorted[len(sorted)-1].server}
}
