package replication

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// TakeCompleteExchange reports whether this server has every event that the peer of o signed in the room until
// limits.LinkTimeout ago. After a true result, it is false for interval.
func (m *Machine) TakeCompleteExchange(o *Origin, interval time.Duration) bool {
	isComplete := m.now >= o.nextExchangeReportAt && o.Room.Own.IsParticipant && m.now.Sub(o.Entries.GetConfirmedAt()) < limits.LinkTimeout &&
		o.isCovered() && o.Streams.IsComplete() && !o.Room.hasBacklogOf(o.Peer.Name)
	if isComplete {
		o.nextExchangeReportAt = m.now.Add(interval)
	}
	return isComplete
}
