package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	prefixGuestLink     = '{' // room hash, link ID: GuestLinkRecord. A tombstone has the hash of tombstoneNamespace and the room ID.
	prefixKnockDecision = '|' // user hash, room hash: DecisionRecord
)

// tombstoneNamespace keeps the tombstones out of a room's links. No room ID begins with it.
const tombstoneNamespace = "deleted "

// IsLinkTombstone reports whether link only says that a link was deleted. It has no personal data.
func IsLinkTombstone(link *pb.GuestLinkRecord) bool { return link.IsRevoked && link.CreatorId == "" }

// GuestRows reads the guest links and the decisions on knocks.
type GuestRows struct{ Store *Store }

func encodeGuestLinkKey(roomID, linkID string) []byte {
	return append(encodeRoomKey(prefixGuestLink, HashRoomID(roomID)), linkID...)
}

func encodeKnockDecisionKey(userHash []byte, roomID string) []byte {
	room := HashRoomID(roomID)
	return slices.Concat([]byte{prefixKnockDecision}, userHash, room[:])
}

// PutGuestLink replaces the link with the same room and ID. A tombstone deletes it.
func (b *Batch) PutGuestLink(link *pb.GuestLinkRecord) {
	key := encodeGuestLinkKey(link.RoomId, link.LinkId)
	if IsLinkTombstone(link) {
		b.deleteRow(key)
		key = encodeGuestLinkKey(tombstoneNamespace+link.RoomId, link.LinkId)
	}
	b.putMessage(key, link)
}

// PutKnockDecision replaces the decision for the same user and room.
func (b *Batch) PutKnockDecision(decision *pb.DecisionRecord) {
	b.putMessage(encodeKnockDecisionKey(decision.UserHash, decision.RoomId), decision)
}

// DeleteKnockDecision deletes the row of decision.
func (b *Batch) DeleteKnockDecision(decision *pb.DecisionRecord) {
	b.deleteRow(encodeKnockDecisionKey(decision.UserHash, decision.RoomId))
}

// FindLink returns nil for an unknown link.
func (g GuestRows) FindLink(roomID, linkID string) (*pb.GuestLinkRecord, error) {
	return findMessage(g.Store, encodeGuestLinkKey(roomID, linkID), &pb.GuestLinkRecord{})
}

// HasLinkTombstone reports whether the link with the room and ID of link was deleted. A replay by release 0.4 leaves a tombstone
// among the links of its room.
func (g GuestRows) HasLinkTombstone(link *pb.GuestLinkRecord) (bool, error) {
	if stored, err := g.FindLink(link.RoomId, link.LinkId); err != nil || stored != nil && IsLinkTombstone(stored) {
		return err == nil, err
	}
	tombstone, err := g.FindLink(tombstoneNamespace+link.RoomId, link.LinkId)
	return tombstone != nil, err
}

// ListLinks returns the links of a room.
func (g GuestRows) ListLinks(roomID string) ([]*pb.GuestLinkRecord, error) {
	return listMessages(g.Store, encodeGuestLinkKey(roomID, ""), &pb.GuestLinkRecord{})
}

// FindDecision returns nil if the user has none in the room.
func (g GuestRows) FindDecision(userHash []byte, roomID string) (*pb.DecisionRecord, error) {
	return findMessage(g.Store, encodeKnockDecisionKey(userHash, roomID), &pb.DecisionRecord{})
}

// ListDecisions returns those of a user in all rooms.
func (g GuestRows) ListDecisions(user UserHash) ([]*pb.DecisionRecord, error) {
	return listMessages(g.Store, append([]byte{prefixKnockDecision}, user[:]...), &pb.DecisionRecord{})
}

// DeleteExpired reads up to rowCount rows from cursor on, which is nil at first. It deletes the links, tombstones and decisions for which
// isExpired holds, and returns them, and the next cursor, which is nil after the last row.
func (g GuestRows) DeleteExpired(getBatch func() *Batch, cursor []byte, rowCount int, isExpired func(proto.Message) bool) (deleted []proto.Message, next []byte, err error) {
	if cursor == nil {
		cursor = []byte{prefixGuestLink}
	}
	var record proto.Message = &pb.DecisionRecord{}
	if cursor[0] == prefixGuestLink {
		record, next = &pb.GuestLinkRecord{}, []byte{prefixKnockDecision}
	}
	var expiredKeys [][]byte
	err = g.Store.scanRows(cursor[:1], cursor, func(key, value []byte) (bool, error) {
		if rowCount--; rowCount < 0 {
			next = bytes.Clone(key)
			return false, nil
		}
		err := proto.Unmarshal(value, record)
		if err == nil && isExpired(record) {
			expiredKeys, deleted = append(expiredKeys, bytes.Clone(key)), append(deleted, proto.Clone(record))
		}
		return true, err
	})
	for _, key := range expiredKeys {
		getBatch().deleteRow(key)
	}
	return deleted, next, err
}

func encodeAppliedEndingKey(id event.ID) []byte { return append([]byte("v/applied-ending/"), id[:]...) }

// PutAppliedEnding records when the control event id, which can end admissions, took effect on this server.
func PutAppliedEnding(b *Batch, id event.ID, appliedAt elapsed.Time) {
	b.putRow(encodeAppliedEndingKey(id), binary.BigEndian.AppendUint64(nil, uint64(appliedAt)))
}

// FindAppliedEnding returns the time of PutAppliedEnding, or zero.
func FindAppliedEnding(s *Store, id event.ID) (elapsed.Time, error) {
	value, err := s.getRow(encodeAppliedEndingKey(id))
	if len(value) != 8 {
		return 0, err
	}
	return elapsed.Time(binary.BigEndian.Uint64(value)), err
}
