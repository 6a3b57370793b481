package store

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The first byte of the keys that order a device's requests. They concern local users only.
const (
	prefixTombstone   = 'k' // membership ID: LocalTombstone
	prefixExpiry      = 'y' // device key: Expiry
	prefixJoinRecord  = 'j' // membership ID: JoinRecord
	prefixLastRemoval = 'q' // device key for an empty device ID: LastRemoval
)

// pendingRemovalPrefix is followed by an event ID. The value is a PendingRemoval.
const pendingRemovalPrefix = "v/pending-removal/"

// rowReader is a Store or a RowCache.
type rowReader interface {
	getRow(key []byte) ([]byte, error)
}

func encodeIDKey(prefix byte, id []byte) []byte { return append([]byte{prefix}, id...) }

// PutLocalTombstone stores a tombstone that no event implies.
func (b *Batch) PutLocalTombstone(tombstone *pb.LocalTombstone) {
	b.putMessage(encodeIDKey(prefixTombstone, tombstone.MembershipId), tombstone)
}

// FindLocalTombstone returns nil if the membership has none.
func (s *Store) FindLocalTombstone(id event.MembershipID) (*pb.LocalTombstone, error) {
	return findMessage(s, encodeIDKey(prefixTombstone, id[:]), &pb.LocalTombstone{})
}

// PutExpiry replaces the previous Expiry with the same device key.
func (b *Batch) PutExpiry(expiry *pb.Expiry) {
	b.putMessage(encodeIDKey(prefixExpiry, expiry.DeviceKey), expiry)
}

// FindExpiry returns nil if no lease of the device has fired in the room.
func (s *Store) FindExpiry(deviceKey []byte) (*pb.Expiry, error) {
	return findMessage(s, encodeIDKey(prefixExpiry, deviceKey), &pb.Expiry{})
}

// PutJoinRecord stores the record of a live membership.
func (b *Batch) PutJoinRecord(record *pb.JoinRecord) {
	b.putMessage(encodeIDKey(prefixJoinRecord, record.MembershipId), record)
}

// DeleteJoinRecord deletes the row of PutJoinRecord.
func (b *Batch) DeleteJoinRecord(id event.MembershipID) {
	b.deleteRow(encodeIDKey(prefixJoinRecord, id[:]))
}

// FindJoinRecord returns nil if the membership has ended, or an earlier release created it.
func (s *Store) FindJoinRecord(id event.MembershipID) (*pb.JoinRecord, error) {
	return findMessage(s, encodeIDKey(prefixJoinRecord, id[:]), &pb.JoinRecord{})
}

// PutLastRemoval replaces the previous removal with the same key.
func (b *Batch) PutLastRemoval(key event.MembershipID, removal *pb.LastRemoval) {
	b.putMessage(encodeIDKey(prefixLastRemoval, key[:]), removal)
}

// SetRemovalPending stores or deletes removal.
func (b *Batch) SetRemovalPending(removal *pb.PendingRemoval, isPending bool) {
	if key := append([]byte(pendingRemovalPrefix), removal.EventId...); isPending {
		b.putMessage(key, removal)
	} else {
		b.deleteRow(key)
	}
}

// ListPendingRemovals returns those of all rooms.
func (s *Store) ListPendingRemovals() ([]*pb.PendingRemoval, error) {
	return listMessages(s, []byte(pendingRemovalPrefix), &pb.PendingRemoval{})
}
