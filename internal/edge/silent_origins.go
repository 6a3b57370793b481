package edge

import (
	"github.com/rollcall/rollcall/internal/limits"
)

// A device that gets a confirmation older than limits.SilentOriginAge does not ask for the next one, but awaits a push.
// The core orders that push by the age before its commit, so the edge adds those for which the commit caused the age (P5).

// recordConfirmation must be called when the confirmation of o is written to a device.
func (r *room) recordConfirmation(o *origin) {
	if confirmedAt := o.getConfirmedAt(); o.silentSince == 0 && r.edge.options.Clock.Now().Sub(confirmedAt) > limits.SilentOriginAge {
		o.silentSince = confirmedAt
		o.server.silentRooms.Store(r.id, nil)
	}
}

// hasEndedSilence requires an advance of half a renewal interval, which bounds the rate of pushes behind a lagging core.
func (o *origin) hasEndedSilence() bool {
	return o.silentSince != 0 && o.getConfirmedAt().Sub(o.silentSince) >= limits.RenewalInterval/2
}

// pushAwaitedConfirmations follows a renewal of renewed.
func (e *Edge) pushAwaitedConfirmations(renewed *server) {
	for key := range renewed.silentRooms.Range {
		roomID, _ := key.(string)
		renewed.silentRooms.Delete(roomID)
		if r := e.findRoom(roomID); r != nil {
			r.pushAwaitedConfirmation(renewed)
		}
	}
}

func (r *room) pushAwaitedConfirmation(renewed *server) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch o := r.findOrigin(renewed.name); {
	case o == nil || o.silentSince == 0:
	case o.hasEndedSilence():
		r.version++
		o.version, o.silentSince = r.version, 0
		r.scheduleNews(changeSummary{hasConfirmation: o.memberCount > 0}, r.edge.options.Clock.Now())
	default:
		renewed.silentRooms.Store(r.id, nil)
	}
}
