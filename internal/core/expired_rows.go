package core

import (
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
)

const (
	// expiredRowLifetime covers most outages. Each expired membership occupies about 1 KB for that long.
	expiredRowLifetime = 2 * time.Minute
	// maxExpiredReadCount is the number of memberships whose rows one iterator reads.
	maxExpiredReadCount = 1024
)

// expiredRows pins the rows that decide the resume and the rejoin of a membership whose lease has fired. That moves their reads from
// the end of an outage, when all devices return at once, to the outage itself. It belongs to the event loop.
type expiredRows struct {
	// fired has the leases of the open batch.
	fired  []call.LeaseFired
	groups []expiredGroup
}

type expiredGroup struct {
	releaseAt clock.Time
	// getPins blocks until the rows have been read.
	getPins func() []*store.Pin
}

// updatePins starts the reads for the fired leases, and the release of the rows that have reached expiredRowLifetime.
func (x *expiredRows) updatePins(cache *store.RowCache, now clock.Time) {
	if fired := x.fired; len(fired) > 0 {
		group := expiredGroup{now.Add(expiredRowLifetime), sync.OnceValue(func() []*store.Pin { return pinExpiredRows(cache, fired) })}
		x.fired, x.groups = nil, append(x.groups, group)
		go group.getPins()
	}
	for len(x.groups) > 0 && now >= x.groups[0].releaseAt {
		getPins := x.groups[0].getPins
		x.groups[0], x.groups = expiredGroup{}, x.groups[1:]
		go func() {
			for _, pin := range getPins() {
				pin.Release()
			}
		}()
	}
}

func pinExpiredRows(cache *store.RowCache, fired []call.LeaseFired) (pins []*store.Pin) {
	for chunk := range slices.Chunk(fired, maxExpiredReadCount) {
		joins := make([]store.JoinKeys, len(chunk))
		for index, lease := range chunk {
			keys := admission.ComputeKeys(lease.RoomID, lease.UserID, lease.DeviceID)
			joins[index] = store.JoinKeys{RoomID: lease.RoomID, Memberships: []event.MembershipID{lease.ID}, Expiries: []event.MembershipID{keys.Device, keys.LastJoin, keys.Operator, lease.ID}}
		}
		pins = append(pins, cache.PinJoins(joins)...)
	}
	return pins
}
