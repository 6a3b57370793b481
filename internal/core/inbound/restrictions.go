package inbound

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// handleRestrictionMessage handles a message of the restrictions lane. For a peer without that lane, it gets any message of the
// events lane that has had to wait, so it ignores all that cannot restrict.
func (r *receiver) handleRestrictionMessage(message *pb.ReplicationMessage) error {
	switch body := message.Body.(type) {
	case *pb.ReplicationMessage_Events:
		return r.handleRestrictions(body.Events.Events)
	case *pb.ReplicationMessage_ControlRequest:
		cursors, err := r.decodeWatermarks(body.ControlRequest.Cursors)
		if err != nil {
			return err
		}
		return r.addRestrictionInput(ControlRequest{cursors})
	case *pb.ReplicationMessage_HasMoreControlEvents:
		return r.addRestrictionInput(body)
	}
	return nil
}

func (r *receiver) addRestrictionInput(body any) error {
	if err := event.ValidateRoomID(r.current.Message.RoomId); err != nil {
		return err
	}
	if err := r.waitForQuota(1); err != nil {
		return err
	}
	return r.addRequest(body)
}

func (r *receiver) handleRestrictions(signed []*pb.SignedEvent) error {
	signed = slices.DeleteFunc(signed, func(received *pb.SignedEvent) bool {
		decoded, err := event.Decode(received) // verifyEvents reports a failure.
		return err == nil && (decoded.Body.GetCallEntry() != nil || decoded.Body.GetCallLeave() != nil)
	})
	events, err := r.verifyEvents(signed)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(events, eventChunkSize) {
		if err := r.addInput(Restrictions(chunk)); err != nil {
			return err
		}
	}
	return nil
}
