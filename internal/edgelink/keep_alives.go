package edgelink

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxGapDuration is the longest gap between two leaders across which leases continue: what the lease leaves of
	// the keep-alive gap of 15 s that P6 allows.
	maxGapDuration = limits.LeaseDelay - 15*time.Second
	// lossCredit stands for the keep-alives that a device sends to a lost node, for up to 8 s after the last that arrived, until its
	// silence timeout. P6: 20 s + 3.5 s - 8 s > 15 s. P2: 20 s + 3.5 s + 5 s of replication < 30 s.
	lossCredit = 3500 * time.Millisecond
	// retention outlasts every lease.
	retention = 2 * limits.LeaseDelay
)

// KeepAlives has the last keep-alive of each of the server's memberships, as far as this node has learned them from
// the leaders. It lives as long as the process, and is safe for concurrent use. Its zero value knows none.
type KeepAlives struct {
	mutex sync.Mutex // guards the fields below
	times map[event.MembershipID]clock.Time
	// completeAt is the last KeepAliveTimes.renewed_at_us.
	completeAt, sweptAt clock.Time
}

// IsCurrent reports whether a new leader may continue from GetLast and from the rosters of the edge.
func (k *KeepAlives) IsCurrent(now clock.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return now.Sub(k.completeAt) <= maxGapDuration
}

// GetLast returns the time from which a new leader counts the lease of a membership. It needs IsCurrent.
func (k *KeepAlives) GetLast(id event.MembershipID) (clock.Time, bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if _, isKnown := k.times[id]; !isKnown {
		k.times[id] = k.completeAt // The previous leader was lost just after the join.
	}
	return k.times[id].Add(lossCredit), true
}

func (k *KeepAlives) isKnown(id event.MembershipID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	_, isKnown := k.times[id]
	return isKnown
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
	list := &pb.KeepAliveTimes{IsComplete: true, RenewedAtUs: int64(k.completeAt)}
	for id, writtenAt := range k.times {
		appendTime(list, id, writtenAt)
	}
	return list
}

func (k *KeepAlives) applyTimes(list *pb.KeepAliveTimes, dating clock.Dating) error {
	const idSize = len(event.MembershipID{})
	if size, count := len(list.MembershipIds), len(list.TimesUs); size != count*idSize {
		return fmt.Errorf("%d keep-alive times have %d bytes of membership IDs", count, size)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.times == nil || list.IsComplete {
		k.times, k.completeAt = make(map[event.MembershipID]clock.Time, len(list.TimesUs)), 0
	}
	for index, writtenAt := range list.TimesUs {
		id := event.MembershipID(list.MembershipIds[index*idSize:])
		k.times[id] = max(k.times[id], dating.ConvertTime(clock.Time(writtenAt)))
	}
	k.completeAt = max(k.completeAt, dating.ConvertTime(clock.Time(list.RenewedAtUs)))
	if k.completeAt.Sub(k.sweptAt) > limits.LeaseDelay {
		k.sweptAt = k.completeAt
		maps.DeleteFunc(k.times, func(_ event.MembershipID, writtenAt clock.Time) bool { return k.completeAt.Sub(writtenAt) > retention })
	}
	return nil
}
