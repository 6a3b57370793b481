// Package inbound turns a peer's frames into inputs of the core. It decodes, validates and verifies them on the
// goroutine of their link, and delays a peer that exceeds its Quota. An error closes the link, which affects only that peer.
package inbound

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Input is a verified message, or a part of one that is small enough for one iteration of the core.
type Input struct {
	// Message is valid as far as that does not depend on the core's state. Its RoomId is valid if its kind has one.
	Message *pb.ReplicationMessage
	Dating  clock.Dating
	// ArrivedAt is zero, or when the link read the message.
	ArrivedAt clock.Time
	// Body is one of the types below, or Message.Body for a message that needs no further decoding.
	Body any
}

// Summary has only the forwarded renewals whose signatures are valid, at most one for each origin.
type Summary struct {
	*pb.RoomSummary
	// WatermarksByOrigin is RoomSummary.Marks.
	WatermarksByOrigin map[string][]stream.Watermark
}

// RoomListAnswer has the results of resync.ReadPage for a RoomListRequest.
type RoomListAnswer struct {
	Page       *pb.RoomListPage
	StoreError error
}

// Announcement has the results of store.Store.FindRoomID for the announced Hash.
type Announcement struct {
	Hash       []byte
	RoomID     string
	StoreError error
}

// SummaryChanges has the decoded Marks in WatermarksByOrigin.
type SummaryChanges struct {
	*pb.SummaryChanges
	WatermarksByOrigin map[string][]stream.Watermark
}

// Absences are the memberships that the peer's partial renewals omit.
type Absences struct{ Absences *roster.Absences }

// Refusal says that the peer's part in the room cannot be replicated. Error is nil if this server is the one that refuses.
type Refusal struct {
	Error  *pb.Error
	UserID string
}

// HistoryRequest asks for the events after Cursors, which are by origin.
type HistoryRequest struct {
	Cursors map[string][]stream.Watermark
}

// OwnRoom precedes the Events of a room's beginning that include an event of this server.
type OwnRoom struct{}

// Deletions precede the Events of their message.
type Deletions []*stream.Deletion

// Checkpoint precedes the Events that are its live entries.
type Checkpoint struct {
	Marks   []stream.Watermark
	LiveIDs map[event.MembershipID]bool
}

// Events belong to the message's room, and have valid signatures.
type Events struct {
	Events       []*event.Event
	IsCheckpoint bool
}

// WithheldCursors is EventBatch.withheld.
type WithheldCursors map[string][]stream.Watermark

// HistoryPageEnd follows the Events of a history page, and has all of them.
type HistoryPageEnd []*event.Event

// ProofLinks are links of Page, with their verified control events.
type ProofLinks struct {
	Page   *pb.ProofPage
	Links  []*pb.ProofLink
	Events []*event.Event
}

// ProofPageEnd follows the ProofLinks of Page.
type ProofPageEnd struct{ Page *pb.ProofPage }

// Introduction is a pb.Introduction.
type Introduction struct {
	UserID             string
	WatermarksByOrigin map[string][]stream.Watermark
}

// Restrictions are verified control events and grants of the message's room, which may be ahead of their streams.
type Restrictions []*event.Event

// ControlRequest asks for the control events after Cursors, which are by origin.
type ControlRequest HistoryRequest

// DeferredLeaves is DeferredLeaves.membership_ids.
type DeferredLeaves []event.MembershipID
