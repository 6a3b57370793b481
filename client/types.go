package client

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// MembershipID is 32 bytes that identify one stay of one device in one call. A device that joins
// again has a new one.
type MembershipID = event.MembershipID

// Time is an int64 count of microseconds on a Clock.
type Time = clock.Time

// Clock is the device's view of time, with three methods:
//
//	Now() Time // monotonic, counts system suspend, and is at least one hour
//	WallTime() time.Time
//	Sleep(ctx context.Context, duration time.Duration) error
type Clock = clock.Clock

// Member is a roster entry.
type Member struct {
	ID               MembershipID
	UserID, DeviceID string
	IsSender         bool
	// StageRole is UNSPECIFIED if the member may send by its power level, or the room has no stage.
	StageRole pb.StageRole
	// ApplicationData is the device's own statement.
	ApplicationData []byte
	// Name and Kind are the home server's, from the member's token. Name may be empty. Kind is UNSPECIFIED for a
	// membership that began under release 0.3.
	Name string
	Kind pb.MemberKind
}

// newMember shares the application data of listed.
func newMember(id MembershipID, listed *pb.Member) Member {
	return Member{
		ID: id, UserID: listed.UserId, DeviceID: listed.DeviceId, IsSender: listed.IsSender, ApplicationData: listed.ApplicationData,
		StageRole: listed.StageRole, Name: listed.Name, Kind: listed.Kind,
	}
}

// ChangeKind is the type of a RosterChange.
type ChangeKind int

const (
	// MemberAdded is a member that entered the roster, or returned to it.
	MemberAdded ChangeKind = iota + 1
	// MemberUpdated is a new IsSender, StageRole or ApplicationData.
	MemberUpdated
	// MemberRemoved is a member that left the roster.
	MemberRemoved
	// RosterReset empties the roster, and has no Member. MemberAdded follows for each current member.
	RosterReset
	// MemberRejected is a member that contradicts a pinned identity. It stays in the roster, gets no
	// key, and its frames are refused.
	MemberRejected
)

// RosterChange is one change of the device's roster, which includes its own membership.
type RosterChange struct {
	Kind   ChangeKind
	Member Member
	// Reason is set for MemberRemoved. It is OUT_OF_VIEW if the member has left a summary, or the roster
	// omits it after a reconnection or a failover. That member may have left the call, or may return.
	Reason pb.LeaveReason
}

// Receipt acknowledges a change that is on the home server's disk.
type Receipt struct {
	MembershipID MembershipID
	EventID      []byte
	// IsMirrored is false when too few mirrors were reachable, so the event may exist on one disk only.
	IsMirrored bool
}

func (r Receipt) clone() Receipt {
	r.EventID = bytes.Clone(r.EventID)
	return r
}

// Phase is the stage of a Call.
type Phase int

const (
	// Joining means that the membership has had no roster yet. It recurs on an automatic rejoin.
	Joining Phase = iota
	// Joined means that the device has a roster and a responsive connection.
	Joined
	// Reconnecting means that the connection is lost, silent, or too slow to add a member. Media continues while keys are valid.
	Reconnecting
	// Ended is final.
	Ended
)

func (p Phase) String() string { return [...]string{"joining", "joined", "reconnecting", "ended"}[p] }

// State is what an application shows about its call.
type State struct {
	Phase Phase
	// IsMuted is true while the device is a sender with no valid key, so that Encrypt returns ErrMuted.
	IsMuted bool
	// Reason says why the previous membership ended, while the device rejoins and once it is Ended.
	Reason pb.LeaveReason
	// Err is the last failure while Joining or Reconnecting, and the cause once Ended.
	Err error
}

var (
	// ErrLeft is the cause of a call that Leave ended.
	ErrLeft = errors.New("the device left the call")
	// ErrClosed is the cause of a call that Close ended.
	ErrClosed = errors.New("the call is closed")
	// ErrSignedOut is for a TokenSource that will never have another token. The call that asked for one ends.
	ErrSignedOut = errors.New("the user is signed out")
	// ErrNotSender means that a listener tried to encrypt.
	ErrNotSender = errors.New("the device is a listener: call StartSpeaking, or update the call with IsSender")
)

// RemovedError is the cause of a call that the server ended.
type RemovedError struct {
	Reason pb.LeaveReason
	Denial Denial
}

func (e *RemovedError) Error() string {
	if e.Denial.ModeratorID == "" {
		return fmt.Sprintf("removed from the call: %v", e.Reason)
	}
	return fmt.Sprintf("removed from the call: %v (%v by %q, reason %q)", e.Reason, e.Denial.Cause, e.Denial.ModeratorID, e.Denial.Reason)
}

// Denial says why a device was removed or may not join. It is zero if the server gave no details.
type Denial struct {
	Cause pb.DenialCause
	// ModeratorID sent the ban or the kick, with the text Reason, which may be empty.
	ModeratorID, Reason string
}

func decodeDenial(encoded *pb.Denial) Denial {
	return Denial{Cause: encoded.GetCause(), ModeratorID: encoded.GetModeratorId(), Reason: encoded.GetReason()}
}

// ServerError is a refusal by the home server. The SDK retries the retryable codes by itself, unless the error has an UnsavedReceipt.
type ServerError struct {
	Code       pb.ErrorCode
	Message    string
	RetryAfter time.Duration
	Denial     Denial
	// UnsavedReceipt is the result of FindUnsavedReceipt.
	UnsavedReceipt *pb.Receipt
}

func (e *ServerError) Error() string { return fmt.Sprintf("%s (%v)", e.Message, e.Code) }

func (e *ServerError) isRetryable() bool {
	return e.Code == pb.ErrorCode_ERROR_CODE_RATE_LIMITED || e.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE ||
		e.Code == pb.ErrorCode_ERROR_CODE_STORAGE_FAILED
}

func decodeError(encoded *pb.Error) *ServerError {
	return &ServerError{
		Code: encoded.GetCode(), Message: encoded.GetMessage(),
		RetryAfter: time.Duration(encoded.GetRetryAfterMs()) * time.Millisecond, Denial: decodeDenial(encoded.GetDenial()),
		UnsavedReceipt: encoded.GetUnsavedReceipt(),
	}
}
