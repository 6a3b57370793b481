package call

import (
	"bytes"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RestoreEntryParents must be called for each entry of this server that a peer returns. If its device has rejoined while the entry
// was lost, the records of that rejoin get the entry's control parents, which precede all of the device's rejoins.
func (m *Machine) RestoreEntryParents(entry *event.Event) {
	for _, member := range m.membershipsOf[entry.Body.Sender] {
		if !addEntryParents(member.predecessor, entry) {
			continue
		}
		if record := m.host.FindJoinRecord(member.entry.ID); record != nil {
			record.Predecessor = member.predecessor
			m.addEffect(Record{&pb.LogRecord{Joins: []*pb.JoinRecord{record}}})
		}
	}
	deviceKey := ComputeDeviceKey(entry.RoomID, entry.Body.Sender, entry.Body.GetCallEntry().DeviceId)
	if expiry := m.host.FindExpiry(deviceKey[:]); len(expiry.GetPredecessorPrefixes()) > 0 && addEntryParents(expiry, entry) {
		m.addEffect(Record{&pb.LogRecord{Expiries: []*pb.Expiry{expiry}}})
	}
}

// addEntryParents adds the control parents of entry to expiry, which may be nil, if entry is its oldest membership. It reports
// whether expiry has changed.
func addEntryParents(expiry *pb.Expiry, entry *event.Event) (isChanged bool) {
	if expiry == nil || listContinuedPrefixes(expiry)[0] != entry.MembershipID.GetPrefix() {
		return false
	}
	for _, parentID := range entry.Body.ControlParents {
		if !slices.ContainsFunc(expiry.ControlParents, func(id []byte) bool { return bytes.Equal(id, parentID) }) {
			expiry.ControlParents, isChanged = append(slices.Clip(expiry.ControlParents), parentID), true
		}
	}
	return isChanged
}
