package retention

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The field numbers of LogRecord.events, SignedEvent.body, Event.room_id, Event.sequence and Event.call_grant.
const eventsNumber, bodyNumber, roomIDNumber, sequenceNumber, grantNumber = 1, 1, 1, 5, 45

// logFilter removes from a record what the store no longer has.
type logFilter struct {
	store      *store.Store
	serverName string
	// deletions has those of the server's own streams, by room ID.
	deletions map[string][]*stream.Deletion
}

// findDeletion returns nil if named has no deleted event.
func (f logFilter) findDeletion(roomID string, named event.Stream) *stream.Deletion {
	for _, deletion := range f.deletions[roomID] {
		if deletion.Stream == named {
			return deletion
		}
	}
	return nil
}

// mayBeDeleted reads only the room ID and the sequence number of an encoded Event. It is true for a grant, and if body is malformed.
func (f logFilter) mayBeDeleted(body []byte) bool {
	var roomID []byte
	var sequence uint64
	for len(body) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(body)
		if tagSize < 0 || number == grantNumber {
			return true
		}
		var size int
		switch body = body[tagSize:]; {
		case number == roomIDNumber && wireType == protowire.BytesType:
			roomID, size = protowire.ConsumeBytes(body)
		case number == sequenceNumber && wireType == protowire.VarintType:
			sequence, size = protowire.ConsumeVarint(body)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, body)
		}
		if size < 0 {
			return true
		}
		body = body[size:]
	}
	return sequence == 0 || slices.ContainsFunc(f.deletions[string(roomID)], func(deletion *stream.Deletion) bool { return deletion.Contains(sequence) })
}

// splitKeptEvents splits an encoded LogRecord before its first field that is not an event, or that may be a deleted one.
func (f logFilter) splitKeptEvents(payload []byte) (kept, rest []byte) {
	rest = payload
	for {
		fields := wire.Fields(rest)
		signed := fields.ReadBytes(eventsNumber)
		if signed == nil || f.mayBeDeleted(signed.ReadBytes(bodyNumber)) {
			return slices.Clip(payload[:len(payload)-len(rest)]), rest
		}
		rest = fields
	}
}

func (f logFilter) filterRecord(payload []byte) ([]byte, error) {
	// Events are most of a log, and decoding one costs far more than copying it.
	kept, rest := f.splitKeptEvents(payload)
	if len(rest) == 0 {
		return kept, nil
	}
	record := &pb.LogRecord{}
	// The fields that this release lacks are the join times of earlier ones.
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(rest, record)
	record.Events = slices.DeleteFunc(record.Events, func(signed *pb.SignedEvent) bool {
		decoded, decodeError := event.Decode(signed)
		err = errors.Join(err, decodeError)
		if decodeError != nil || decoded.Stream.Origin == f.serverName || decoded.Body.GetCallGrant() == nil {
			return decodeError == nil && f.findDeletion(decoded.RoomID, decoded.Stream).Contains(decoded.Body.Sequence)
		}
		isStored, readError := f.store.HasEvent(store.HashRoomID(decoded.RoomID), decoded)
		err = errors.Join(err, readError)
		return !isStored
	})
	record.Deletions = slices.DeleteFunc(record.Deletions, func(encoded *pb.StreamDeletion) bool {
		// Drop a deletion that the prologue already contains. One that a peer has restored since the prologue was
		// built must stay.
		logged, decodeError := stream.DecodeDeletion(encoded)
		err = errors.Join(err, decodeError)
		return decodeError == nil && !slices.ContainsFunc(logged.Ranges, func(r stream.Range) bool {
			return f.findDeletion(encoded.RoomId, logged.Stream).Skip(r.First-1) < r.Last
		})
	})
	record.Tombstones = slices.DeleteFunc(record.Tombstones, func(tombstone *pb.LocalTombstone) bool {
		var id event.MembershipID
		copy(id[:], tombstone.MembershipId)
		stored, readError := f.store.FindLocalTombstone(id)
		err = errors.Join(err, readError)
		return stored == nil
	})
	record.Joins = slices.DeleteFunc(record.Joins, func(join *pb.JoinRecord) bool {
		var id event.MembershipID
		copy(id[:], join.MembershipId)
		stored, readError := f.store.FindJoinRecord(id)
		err = errors.Join(err, readError)
		return stored == nil
	})
	record.WriteValues = slices.DeleteFunc(record.WriteValues, func(logged *pb.WriteValue) bool {
		stored, readError := f.store.ReadWriteValue(logged.Digest)
		err = errors.Join(err, readError)
		return stored != logged.Value
	})
	record.GuestLinks = slices.DeleteFunc(record.GuestLinks, func(link *pb.GuestLinkRecord) bool {
		if store.IsLinkTombstone(link) {
			isStored, readError := store.GuestRows{Store: f.store}.HasLinkTombstone(link)
			err = errors.Join(err, readError)
			return !isStored
		}
		stored, readError := store.GuestRows{Store: f.store}.FindLink(link.RoomId, link.LinkId)
		err = errors.Join(err, readError)
		return stored == nil
	})
	record.KnockDecisions = slices.DeleteFunc(record.KnockDecisions, func(decision *pb.DecisionRecord) bool {
		stored, readError := store.GuestRows{Store: f.store}.FindDecision(decision.UserHash, decision.RoomId)
		err = errors.Join(err, readError)
		return stored.GetDecidedAtMs() != decision.DecidedAtMs
	})
	record.ClosedNotices = slices.DeleteFunc(record.ClosedNotices, func(closed *pb.ClosedNotice) bool {
		isStored, readError := store.HasClosedNotice(f.store, closed)
		err = errors.Join(err, readError)
		return !isStored
	})
	record.Expiries = slices.DeleteFunc(record.Expiries, func(expiry *pb.Expiry) bool {
		stored, readError := f.store.FindExpiry(expiry.DeviceKey)
		err = errors.Join(err, readError)
		return stored == nil || !isEqualWithoutReadings(stored, expiry)
	})
	if err != nil {
		return nil, err
	}
	if len(kept) == 0 && proto.Equal(record, &pb.LogRecord{ElapsedCheckpoint: record.ElapsedCheckpoint}) {
		record.ElapsedCheckpoint = nil
	}
	return proto.MarshalOptions{}.MarshalAppend(kept, record)
}

// isEqualWithoutReadings ignores the readings of the elapsed clock, which a replay converts.
func isEqualWithoutReadings(stored, logged proto.Message) bool {
	stored, logged = proto.Clone(stored), proto.Clone(logged)
	commit.ConvertReadings(stored, func(elapsed.Time) elapsed.Time { return 0 })
	commit.ConvertReadings(logged, func(elapsed.Time) elapsed.Time { return 0 })
	return proto.Equal(stored, logged)
}
