package edgelink

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxGapDuration is the longest gap between two leaders across which leases continue: what the lease leaves of
	// the keep-alive gap of 15 s that P6 allows.
	maxGapDuration = limits.LeaseDelay - 15*time.Second
	// retention outlasts every lease.
	retention = 2 * limits.LeaseDelay
)

// KeepAlives has the last keep-alive of each of the server's memberships, as far as this node has learned them from
// the leaders. It lives as long as the process, and is safe for concurrent use. Its zero value knows none.
type KeepAlives struct {
	mutex sync.Mutex // guards the fields below
	times map[event.MembershipID]clock.Time
	// completeAt is when times and the edge last followed a serving leader.
	completeAt, sweptAt clock.Time
}

// IsCurrent reports whether a new leader may continue from GetLast and from the rosters of the edge.
func (k *KeepAlives) IsCurrent(now clock.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return now.Sub(k.completeAt) <= maxGapDuration
}

// GetLast returns a lower bound of when the device of a membership wrote its last keep-alive.
func (k *KeepAlives) GetLast(id event.MembershipID) (clock.Time, bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	writtenAt, isKnown := k.times[id]
	return writtenAt, isKnown
}

// Clear forgets all, for a leader that gives its devices a grace period instead.
func (k *KeepAlives) Clear() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.times, k.completeAt = nil, 0
}

func appendTime(list *pb.KeepAliveTimes, id event.MembershipID, writtenAt clock.Time) {
	list.MembershipIds, list.TimesUs = append(list.MembershipIds, id[:]...), append(list.TimesUs, int64(writtenAt))
}

func (k *KeepAlives) listTimes() *pb.KeepAliveTimes {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	list := &pb.KeepAliveTimes{IsComplete: true}
	for id, writtenAt := range k.times {
		appendTime(list, id, writtenAt)
	}
	return list
}

// applyTimes adds a list that completes the table as of dating.WrittenAt.
func (k *KeepAlives) applyTimes(list *pb.KeepAliveTimes, dating clock.Dating) error {
	const idSize = len(event.MembershipID{})
	if size, count := len(list.MembershipIds), len(list.TimesUs); size != count*idSize {
		return fmt.Errorf("%d keep-alive times have %d bytes of membership IDs", count, size)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.times == nil || list.IsComplete {
		k.times, k.completeAt = map[event.MembershipID]clock.Time{}, 0
	}
	for index, writtenAt := range list.TimesUs {
		id := event.MembershipID(list.MembershipIds[index*idSize:])
		k.times[id] = max(k.times[id], dating.ConvertTime(clock.Time(writtenAt)))
	}
	if list.IsServing {
		k.completeAt = dating.WrittenAt
	}
	if k.completeAt.Sub(k.sweptAt) > limits.LeaseDelay {
		k.sweptAt = k.completeAt
		maps.DeleteFunc(k.times, func(_ event.MembershipID, writtenAt clock.Time) bool { return k.completeAt.Sub(writtenAt) > retention })
	}
	return nil
}
