package core

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to the state machine of package call.

func (e *Engine) executeCallEffect(effect call.Effect) {
	switch effect := effect.(type) {
	case call.RecordProbe:
		e.stepRecovery(recovery.Probed(effect))
	case call.MarkDirty:
		e.markDirty(e.rooms[effect.Room.ID])
	case call.BootstrapRoom:
		writeepoch.RecordJoin(effect.UserID, effect.WriteEpoch, e.accounts.RaiseWriteValue)
		e.withResidentRoom(effect.RoomID, effect.UserID, func(r *room, err error) { e.calls.HandleBootstrap(effect.Join, r.getCall(), err) })
	case call.JoinRoom:
		_, err := e.joinRoom(e.rooms[effect.Room.ID], effect.UserID, effect.Request)
		e.calls.HandleRoomJoin(effect.Join, err)
	case *call.Commit:
		committed, err := e.commitEvent(e.rooms[effect.Room.ID], effect.Body)
		var eventID event.ID
		if err == nil {
			eventID = committed.ID
		}
		if err := e.calls.HandleCommit(effect, eventID, err); err != nil {
			e.stop(err)
		}
	case call.Record:
		e.getWrites() // A record is appended with the batch's writes, even if it adds none.
		e.applyDecisions(effect.Decisions)
		proto.Merge(e.getLogRecord(proto.Size(effect.Decisions)), effect.Decisions)
	case call.StoreJoinRecord:
		e.getWrites().PutJoinRecord(effect.Record)
	case call.DeleteJoinRecord:
		e.getWrites().DeleteJoinRecord(effect.ID)
	case call.StoreRemoval:
		e.getWrites().PutLastRemoval(effect.Key, admission.MergeRemovals(callHost{e}.FindLastRemoval(effect.Key), effect.Removal))
	case call.SetRemovalPending:
		e.getWrites().SetRemovalPending(effect.Removal, effect.IsPending)
	case call.Acknowledge:
		if link := e.edges[effect.Edge]; link != nil {
			e.pipeline.AddReceipt(effect.EventID, effect.IsLeave, func(receipt *pb.Receipt) { link.sendReceipt(effect, receipt) })
		}
	case call.PushAbsences:
		e.replication.PushAbsences(e.rooms[effect.Room.ID].Room, effect.Absences)
	case call.Notice:
		e.executeCallNotice(effect)
	}
}

func (e *Engine) executeCallNotice(notice call.Notice) {
	switch notice {
	case call.Resumed:
		e.stepRecovery(recovery.Resumed{})
	case call.ResumesDelayed:
		e.stepRecovery(recovery.ResumesDelayed{})
	case call.AbsencesChanged:
		e.signalReadiness()
	case call.LeaseFired:
		e.options.Metrics.firedLeases.Inc()
	case call.JoinShed:
		e.options.Metrics.shedJoins.Inc()
	}
}

// applyDecisions stores the tombstones, expiries and join records of record.
func (e *Engine) applyDecisions(record *pb.LogRecord) {
	for _, tombstone := range record.Tombstones {
		e.getWrites().PutLocalTombstone(tombstone)
	}
	for _, expiry := range record.Expiries {
		if expiry.LastJoin == nil || expiry.LastJoin.Times != nil { // A log of release 0.3 has only wall dates.
			e.getWrites().PutExpiry(expiry)
		}
	}
	for _, join := range record.Joins {
		isLive := e.calls.ApplyJoinRecord(join)
		if isLive {
			e.getWrites().PutJoinRecord(join)
		}
	}
}

// findLeave returns the tombstone of a membership, or nil.
func (e *Engine) findLeave(r *room, id event.MembershipID) *store.Leave {
	if !r.leaves.mayContain(id) {
		return nil
	}
	tombstone, err := e.options.Store.GetRowCache().FindLeave(r.hash, id)
	e.checkStore(err)
	return tombstone
}

// getCall returns nil for a nil room.
func (r *room) getCall() *call.Room {
	if r == nil {
		return nil
	}
	return r.call
}

// callHost implements call.Host.
type callHost struct{ engine *Engine }

func (h callHost) CheckReady() error { return h.engine.requireReady() }
func (h callHost) CheckLoad() error  { return h.engine.checkLoad() }
func (h callHost) CheckAccess(userID, deviceID string) error {
	return h.engine.accounts.CheckAccess(userID, deviceID)
}

func (h callHost) FindRoom(roomID string) (*call.Room, error) {
	r, err := h.engine.findRoom(roomID)
	return r.getCall(), err
}

func (h callHost) FindLocalTombstone(id event.MembershipID) *pb.LocalTombstone {
	tombstone, err := h.engine.options.Store.GetRowCache().FindLocalTombstone(id)
	h.engine.checkStore(err)
	return tombstone
}

func (h callHost) FindExpiry(deviceKey []byte) *pb.Expiry {
	expiry, err := h.engine.options.Store.GetRowCache().FindExpiry(deviceKey)
	h.engine.checkStore(err)
	return expiry
}

func (h callHost) FindJoinRecord(id event.MembershipID) *pb.JoinRecord {
	record, err := h.engine.getStore().FindJoinRecord(id)
	h.engine.checkStore(err)
	return record
}

func (h callHost) FindLastRemoval(key event.MembershipID) *pb.LastRemoval {
	removal, err := h.engine.options.Store.GetRowCache().FindLastRemoval(key)
	h.engine.checkStore(err)
	return removal
}

func (h callHost) ComputeDepartureProof(prefix uint64, reason pb.LeaveReason) uint64 {
	mac := hmac.New(sha256.New, h.engine.options.GetSigningKey().Seed())
	mac.Write(append(binary.BigEndian.AppendUint64([]byte("rollcall.v1 departure proof"), prefix), byte(reason)))
	return binary.BigEndian.Uint64(mac.Sum(nil))&^call.DepartureReasonMask | uint64(reason)
}

func (h callHost) GetElapsedTime(at clock.Time) elapsed.Time {
	return h.engine.elapsedClock.GetTimeAt(at)
}

func (h callHost) GetGapEnd() elapsed.Time { return h.engine.elapsedClock.GetGapEnd() }
func (h callHost) GetWallTime() time.Time  { return h.engine.options.Clock.WallTime() }

func (h callHost) GetLogStatus() (isKnown, isIntact bool) {
	status := h.engine.getLogStatus()
	return status != recovery.LogUnverified, status == recovery.LogIntact
}

// roomState implements call.RoomState.
type roomState struct{ *room }

func (r roomState) GetGraph() call.Graph                            { return r.getState() }
func (r roomState) GetExclusion(entry *roster.Entry) pb.LeaveReason { return r.getExclusion(entry) }
func (r roomState) FindDenial(userID string) *pb.Denial             { return r.findRoomDenial(userID) }
func (r roomState) MayJoin(userID string) bool {
	return !r.HasCurrentGraph() || r.authorizeJoin(userID) == nil
}
func (r roomState) CheckIdle() error  { return r.checkIdle() }
func (r roomState) IsResolving() bool { return r.control.HasWork() }
func (r roomState) FindLeave(id event.MembershipID) (reason pb.LeaveReason, eventID event.ID) {
	if leave := r.engine.findLeave(r.room, id); leave != nil {
		reason, eventID = leave.Reason, leave.EventID
	}
	return reason, eventID
}

func (r *room) ListEntryParents(id event.MembershipID) [][]byte {
	stored, err := r.engine.getStore().FindLiveEntry(r.hash, id)
	if r.engine.checkStore(err); stored == nil {
		return nil
	}
	return stored.Body.ControlParents
}

func (r roomState) GetMember(userID string) (pb.RoomMembership, event.ID) {
	member := r.getState().GetMemberEvent(userID)
	return member.Membership, member.ID
}

func (r roomState) GetModeration(userID string, id event.MembershipID) pb.LeaveReason {
	return r.control.GetExclusion(userID, id)
}

func (r roomState) GetAudience(absence roster.Absence) roster.Audience {
	return r.engine.recovery.GetAudience(r.engine.now, absence, absence == roster.Unresumed && r.engine.canListUnresumed(r.Room))
}

func (r roomState) IsOmittedByPeers(id event.MembershipID) bool {
	return r.engine.replication.IsOmittedByPeers(r.Room, id.GetPrefix())
}
