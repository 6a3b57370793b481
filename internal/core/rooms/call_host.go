package rooms

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file answers the queries of package call.

// ApplyDecisions stores the tombstones, expiries and join records of record.
func (t *Table) ApplyDecisions(record *pb.LogRecord) {
	for _, tombstone := range record.Tombstones {
		t.GetWrites().PutLocalTombstone(tombstone)
	}
	for _, expiry := range record.Expiries {
		if len(expiry.OperatorRemovals) > 0 {
			expiry = admission.MergeOperatorRemovals(CallHost{t}.FindExpiry(expiry.DeviceKey), expiry)
		}
		if expiry.LastJoin == nil || expiry.LastJoin.Times != nil { // A log of release 0.3 has only wall dates.
			t.GetWrites().PutExpiry(expiry)
		}
	}
	for _, join := range record.Joins {
		isLive := t.Calls.ApplyJoinRecord(join)
		if isLive {
			t.GetWrites().PutJoinRecord(join)
		}
	}
}

// findLeave returns the tombstone of a membership, or nil.
func (r *Room) findLeave(id event.MembershipID) *store.Leave {
	if !r.leaves.mayContain(id) {
		return nil
	}
	tombstone, err := r.table.Store.GetRowCache().FindLeave(r.Hash, id)
	r.table.CheckStore(err)
	return tombstone
}

// GetCall returns nil for a nil room.
func (r *Room) GetCall() *call.Room {
	if r == nil {
		return nil
	}
	return r.Call
}

// CallHost implements call.Host.
type CallHost struct{ *Table }

func (h CallHost) CheckAccess(userID, deviceID string) error {
	return h.Accounts.CheckAccess(userID, deviceID)
}

func (h CallHost) FindRoom(roomID string) (*call.Room, error) {
	r, err := h.Table.FindRoom(roomID)
	return r.GetCall(), err
}

func (h CallHost) FindLocalTombstone(id event.MembershipID) *pb.LocalTombstone {
	tombstone, err := h.Store.GetRowCache().FindLocalTombstone(id)
	h.CheckStore(err)
	return tombstone
}

func (h CallHost) FindExpiry(deviceKey []byte) *pb.Expiry {
	expiry, err := h.Store.GetRowCache().FindExpiry(deviceKey)
	h.CheckStore(err)
	return expiry
}

func (h CallHost) FindJoinRecord(id event.MembershipID) *pb.JoinRecord {
	if record := h.Deferred.rooms.JoinRecords.Take(id); record != nil {
		return record
	}
	record, err := h.GetStore().FindJoinRecord(id)
	h.CheckStore(err)
	return record
}

func (h CallHost) FindLastRemoval(key event.MembershipID) *pb.LastRemoval {
	removal, err := h.Store.GetRowCache().FindLastRemoval(key)
	h.CheckStore(err)
	return removal
}

func (h CallHost) ComputeDepartureProof(prefix uint64, reason pb.LeaveReason) uint64 {
	mac := hmac.New(sha256.New, h.GetSigningKey().Seed())
	mac.Write(append(binary.BigEndian.AppendUint64([]byte("rollcall.v1 departure proof"), prefix), byte(reason)))
	return binary.BigEndian.Uint64(mac.Sum(nil))&^call.DepartureReasonMask | uint64(reason)
}

func (h CallHost) GetElapsedTime(at clock.Time) elapsed.Time {
	if h.CheckReady() != nil { // No join is admitted, and a peer may yet state the downtime.
		return h.ElapsedClock.PeekTimeAt(at)
	}
	return h.ElapsedClock.GetTimeAt(at)
}

func (h CallHost) GetGapEnd() elapsed.Time { return h.ElapsedClock.GetGapEnd() }

// MayFollowOutage implements call.Host.
func (h CallHost) MayFollowOutage(duration time.Duration) bool {
	return h.ElapsedClock.MayFollowOutage(duration, h.Now)
}
func (h CallHost) GetWallTime() time.Time { return h.Clock.WallTime() }

func (h CallHost) GetLogStatus() (isKnown, isIntact bool) {
	status := h.Table.GetLogStatus()
	return status != recovery.LogUnverified, status == recovery.LogIntact
}

// roomState implements call.RoomState.
type roomState struct{ *Room }

func (r roomState) GetGraph() call.Graph { return callGraph{r.GetState(), &r.Attendees} }
func (r roomState) IsBanned(userID string) bool {
	membership, _ := r.GetMember(userID)
	return membership == pb.RoomMembership_ROOM_MEMBERSHIP_BAN || r.Admissions.FindBan(userID) != nil
}

func (r roomState) MayJoin(userID string) bool {
	return !r.HasCurrentGraph() || r.AuthorizeJoin(userID) == nil
}
func (r roomState) IsResolving() bool { return r.Control.HasWork() }
func (r roomState) FindLeave(id event.MembershipID) (reason pb.LeaveReason, eventID event.ID) {
	if leave := r.findLeave(id); leave != nil {
		reason, eventID = leave.Reason, leave.EventID
	}
	return reason, eventID
}

func (r roomState) GetMember(userID string) (pb.RoomMembership, event.ID) {
	member := r.GetState().GetMemberEvent(r.Attendees.getRepresentative(userID))
	return member.Membership, member.ID
}

func (r roomState) GetModeration(userID string, id event.MembershipID) pb.LeaveReason {
	return r.Control.GetExclusion(userID, id)
}

func (r roomState) GetAudience(absence roster.Absence) roster.Audience {
	return r.table.Recovery.GetAudience(r.table.Now, absence, absence == roster.Unresumed && r.table.canListUnresumed(r.Room.Room))
}

func (r roomState) WasShownByPeer(id event.MembershipID) bool {
	return r.Room.WasShownByPeer(id.GetPrefix())
}

func (r roomState) IsOmittedByPeers(id event.MembershipID) bool {
	return r.table.Replication.IsOmittedByPeers(r.Room.Room, id.GetPrefix())
}
