package inbound

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FragmentBuffer has the fragments of one link's unfinished batch. Its zero value is empty.
type FragmentBuffer struct{ data []byte }

func (r *receiver) handleFragment(fragment *pb.EventFragment) error {
	buffer := r.Fragments
	if fragment.Offset == 0 {
		buffer.data = nil
	}
	if int(fragment.Offset) != len(buffer.data) {
		return fmt.Errorf("an event fragment has the offset %d, expected 0 or %d", fragment.Offset, len(buffer.data))
	}
	if size := len(buffer.data) + len(fragment.Data); size > federation.MaxMessageSize {
		return fmt.Errorf("the event fragments have %d bytes, limit is %d", size, federation.MaxMessageSize)
	}
	if buffer.data = append(buffer.data, fragment.Data...); !fragment.IsLast {
		return nil
	}
	encoded, batch := buffer.data, &pb.EventBatch{}
	buffer.data = nil
	if err := wire.Decode(encoded, batch, MaxFrameFieldCount); err != nil {
		return fmt.Errorf("decode the event fragments: %w", err)
	}
	r.current.Message = &pb.ReplicationMessage{RoomId: r.current.Message.RoomId, Body: &pb.ReplicationMessage_Events{Events: batch}}
	return r.handleEvents(batch)
}
