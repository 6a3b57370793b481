package rooms

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A readable range is the part of a former server's read limit that the mirrors keep. It may lack a later membership of that
// server in the room, so it is a lower bound.

// maxReadableMarkCount bounds the size of one pb.ReadableRange.
const maxReadableMarkCount = 256

// LogReadableRange logs only the streams that have advanced, so that repeated exits add nothing to the log.
func (t *Table) LogReadableRange(changed replication.OriginReadLimit) {
	reader := changed.Reader
	if changed.Limit.State != stream.ReadLimitClosed || reader.IsParticipant || !t.Recovery.HasReplayed() {
		return
	}
	logged := t.readReadableRange(store.HashRoomID(reader.Room.ID), reader.Peer.Name)
	var marks []*pb.StreamMark
	for limited, sequence := range changed.Limit.Sequences {
		if sequence > logged[limited] {
			marks = append(marks, stream.Watermark{Stream: limited, Complete: sequence}.Encode())
		}
	}
	for chunk := range slices.Chunk(marks, maxReadableMarkCount) {
		readable := &pb.ReadableRange{RoomId: reader.Room.ID, ServerName: reader.Peer.Name, Marks: chunk}
		t.GetWrites().PutReadableRange(readable)
		record := t.GetLogRecord(proto.Size(readable))
		record.ReadableRanges = append(record.ReadableRanges, readable)
	}
}

// readReadableRange does not split the open batch, and so lacks its writes.
func (t *Table) readReadableRange(room store.RoomHash, serverName string) map[event.Stream]uint64 {
	sequences, err := t.Store.ReadReadableRange(room, serverName)
	t.CheckStore(err)
	return sequences
}

func (h roomHistory) ReadReadableRange(serverName string) map[event.Stream]uint64 {
	return h.table.readReadableRange(h.Hash, serverName)
}
