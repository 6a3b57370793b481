package roster

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Stage is what the room's settings and grants make of an entry.
type Stage struct {
	Role pb.StageRole
	// HandRaisedAtUs is that of the entry's content, or zero if a moderator has lowered the hand.
	HandRaisedAtUs int64
}

// SetStage reports a change as an update of the entry.
func (e *Entry) SetStage(stage Stage) {
	if stage != e.Stage {
		e.Stage = stage
		e.markUpdated()
	}
}

// MaySend reports whether receivers decrypt the member if it is a sender.
func (e *Entry) MaySend() bool { return event.MaySend(e.Stage.Role) }

// IsSender reports whether the device has asked to send, and may distribute keys.
func (e *Entry) IsSender() bool {
	return e.Content.IsSender && event.MayDistributeKeys(e.Stage.Role)
}

// GetShownContent returns Content with the is_sender and the hand that are in effect. The caller must not change it.
func (e *Entry) GetShownContent() *pb.CallEntry {
	if e.IsSender() == e.Content.IsSender && e.Stage.HandRaisedAtUs == e.Content.HandRaisedAtUs {
		return e.Content
	}
	shown := proto.CloneOf(e.Content)
	shown.IsSender, shown.HandRaisedAtUs = e.IsSender(), e.Stage.HandRaisedAtUs
	return shown
}

// CompareHands is the order of the queue.
func CompareHands(a, b *Entry) int {
	return cmp.Or(cmp.Compare(a.Stage.HandRaisedAtUs, b.Stage.HandRaisedAtUs), bytes.Compare(a.ID[:], b.ID[:]))
}
