package call

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Effect is work for the owner.
type Effect interface{ isEffect() }

// BootstrapRoom asks for a current copy of a room. The owner answers with HandleBootstrap, in this iteration or a later one.
type BootstrapRoom struct {
	Join           *Join
	RoomID, UserID string
	// WriteEpoch may be nil. The owner records it first, so that no API write that the client has given up ends the join.
	WriteEpoch *pb.WriteEpoch
}

// JoinRoom makes a user a member of a room, unless the user is one. The owner answers with HandleRoomJoin.
type JoinRoom struct {
	Join    *Join
	Room    *Room
	UserID  string
	Request roomsync.Request
	// EnforcesStage is that of the device's Hello.
	EnforcesStage bool
}

// Commit signs, applies and pushes a call event. The owner answers with HandleCommit.
type Commit struct {
	Room *Room
	Body *pb.Event
	// join is set for the entry of a new membership, and session for any other event that a device has requested.
	// If neither is set, the server itself needs the event, such as the leave of an expired lease.
	join      *Join
	session   *session
	requestID uint32
}

// Record stores tombstones, expiries and join records, and adds them to the mirrored log. The owner passes each
// join record to ApplyJoinRecord.
type Record struct{ Decisions *pb.LogRecord }

// StoreJoinRecord replaces the record of a live membership in the store only.
type StoreJoinRecord struct{ Record *pb.JoinRecord }

// DeleteJoinRecord follows the end of a membership.
type DeleteJoinRecord struct{ ID event.MembershipID }

// StoreRemoval merges Removal into what Host.FindLastRemoval returns for Key, by admission.MergeRemovals.
type StoreRemoval struct {
	Key     event.MembershipID
	Removal *pb.LastRemoval
}

// SetRemovalPending stores Removal for the next Options.PendingRemovals, or deletes it.
type SetRemovalPending struct {
	Removal   *pb.PendingRemoval
	IsPending bool
}

// Acknowledge sends a session the Reply to a request, with a receipt, once the open batch is mirrored.
type Acknowledge struct {
	Edge      *Edge
	Session   uint64
	RequestID uint32
	EventID   []byte
	// IsLeave is set if the receipt needs a write quorum of mirrors.
	IsLeave bool
}

// MarkDirty includes a room in the next finalisation.
type MarkDirty struct{ Room *Room }

// PushAbsences sets this server's absences in a room, and sends them to the room's other servers.
type PushAbsences struct {
	Room     *Room
	Absences *roster.Absences
}

// LeaseFired precedes the leave of a membership whose device is silent, and may return.
type LeaseFired struct {
	RoomID, UserID, DeviceID string
	ID                       event.MembershipID
}

// RecordProbe reports that the device whose resume mark has MarkDigest is about to resume.
type RecordProbe struct{ MarkDigest uint32 }

// StoreSkippedGrace replaces the next run's Options.HasSkippedGrace.
type StoreSkippedGrace struct{ HasSkippedGrace bool }

// Notice is an Effect without data.
type Notice uint8

// The notices.
const (
	// Resumed is the first resume of a membership in a grace period.
	Resumed Notice = iota
	// ResumesDelayed means that devices may be waiting for this server to take their resumes.
	ResumesDelayed
	// AbsencesChanged may complete a roster that the API waits for.
	AbsencesChanged
	JoinShed
)

func (BootstrapRoom) isEffect()     {}
func (JoinRoom) isEffect()          {}
func (StoreSkippedGrace) isEffect() {}
func (*Commit) isEffect()           {}
func (Record) isEffect()            {}
func (StoreJoinRecord) isEffect()   {}
func (DeleteJoinRecord) isEffect()  {}
func (StoreRemoval) isEffect()      {}
func (SetRemovalPending) isEffect() {}
func (Acknowledge) isEffect()       {}
func (MarkDirty) isEffect()         {}
func (PushAbsences) isEffect()      {}
func (RecordProbe) isEffect()       {}
func (LeaseFired) isEffect()        {}
func (Notice) isEffect()            {}

// HandleCommit passes in the result of a Commit. It returns an error if an event that the server itself needs has
// failed. The server must then send no further renewal, which would cover a membership without a lease.
func (m *Machine) HandleCommit(commit *Commit, eventID event.ID, err error) error {
	switch {
	case commit.join != nil:
		m.finishJoin(commit.join, err)
	case commit.session != nil && err != nil:
		commit.session.refuseRequest(commit.requestID, err)
	case commit.session != nil:
		m.acknowledge(commit.session, commit.requestID, eventID[:], commit.Body.GetCallLeave() != nil)
	case err != nil:
		return fmt.Errorf("commit a leave of user %s in room %s: %w", commit.Body.Sender, commit.Room.ID, err)
	}
	return nil
}
