package store

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// convertLastRemoval moves the dates of a LastRemoval to the elapsed clock. A date in the future becomes the present.
func convertLastRemoval(m migration, key, value []byte) error {
	converted := &pb.LastRemoval{}
	if err := proto.Unmarshal(value, converted); err != nil {
		return err
	}
	for removal := converted; removal != nil; removal = removal.Previous {
		age := max(m.wallTime.Sub(time.UnixMicro(removal.DecidedAtUnixUs)), 0)
		removal.DecidedAtUnixUs, removal.RemovalElapsedUs = 0, int64(elapsed.Epoch.Add(-age))
	}
	m.batch.putMessage(key, converted)
	return nil
}

// deleteJoinTimes deletes the wall dates of an Expiry, and each Expiry.LastJoin, since release 0.2 has left those of erased membership records.
// A purge then removes them from the files, and a compaction from the mirrored log.
func deleteJoinTimes(m migration, key, value []byte) error {
	expiry := &pb.Expiry{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(value, expiry); err != nil {
		return err
	}
	switch converted, _ := proto.Marshal(expiry); {
	case expiry.LastJoin != nil:
		m.batch.deleteRow(key)
	case bytes.Equal(converted, value):
		return nil
	default:
		m.batch.putRow(key, converted)
	}
	m.batch.SetLogNeedsCompaction(true)
	m.batch.RequestPurge()
	return nil
}

// deleteJoinReadings deletes the readings that release 0.3 has replayed as unknown fields after a rollback. Their clock went with
// the replaced store.
func deleteJoinReadings(m migration, key, value []byte) error {
	record := &pb.JoinRecord{}
	err := proto.Unmarshal(value, record)
	if record.Times != nil {
		record.Times = nil
		m.batch.putMessage(key, record)
	}
	return err
}

// FindLeaveEvent returns the leave of a membership of origin, or nil. No index has it, so this scans the keys of the call events
// of origin in the room. That is too slow for the event loop, and for a migration of every Expiry.
func (s *Store) FindLeaveEvent(room RoomHash, origin string, id event.MembershipID) (found *event.Event, err error) {
	leave, err := s.FindLeave(room, id)
	if leave == nil {
		return nil, err
	}
	prefix := encodeStreamKey(prefixEvent, room, event.Stream{Class: event.ClassCall, Origin: origin})
	prefix = prefix[:len(prefix)-len(event.Incarnation{})]
	err = s.scanRows(prefix, prefix, func(key, value []byte) (_ bool, err error) {
		if bytes.HasSuffix(key, leave.EventID[:len(leave.EventID)/2]) {
			found, err = decodeEvent(value)
		}
		return found == nil, err
	})
	return found, err
}
