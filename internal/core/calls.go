package core

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/recovery"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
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
		writeepoch.RecordJoin(effect.UserID, effect.WriteEpoch, e.raiseWriteValue)
		e.withResidentRoom(effect.RoomID, effect.UserID, func(r *room, err error) { e.calls.HandleBootstrap(effect.Join, r.getCall(), err) })
	case call.JoinRoom:
		_, err := e.joinRoomAfterOutageWait(e.rooms[effect.Room.ID], effect)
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
		e.getWrites().PutLastRemoval(effect.Key, effect.Removal)
	case call.Acknowledge:
		if link := e.edges[effect.Edge]; link != nil {
			e.pipeline.AddReceiptWithDeadline(effect.EventID, effect.Deadline, func(receipt *pb.Receipt) { link.sendReceipt(effect, receipt) })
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
		e.getWrites().PutExpiry(expiry)
	}
	for _, join := range record.Joins {
		isLive := e.calls.ApplyJoinRecord(join)
		if isLive {
			e.getWrites().PutJoinRecord(join)
		}
	}
}

// maxWallOffsetAge covers the backlog of a new link. Later, either wall clock may have been corrected.
const maxWallOffsetAge = 30 * time.Second

// correctPeerDate converts createdAtMs, a date of p, to this server's wall clock if the two clocks differed when the link came up.
// A date within the lifetime of the link stays unchanged, because that is what a clock gives that has been corrected since.
func (e *Engine) correctPeerDate(p *peer, createdAtMs int64) int64 {
	wall, linkAge := e.options.Clock.WallTime(), e.now.Sub(p.wallTimeAt)
	isDuringLink := wall.Add(-linkAge).UnixMilli() <= createdAtMs && createdAtMs <= wall.UnixMilli()
	if p.wallTime.IsZero() || linkAge >= maxWallOffsetAge || isDuringLink {
		return createdAtMs
	}
	return createdAtMs - (p.wallTime.Add(linkAge).UnixMilli() - wall.UnixMilli())
}

// observeControlEvent dates a new control event for the joins that it may have overtaken. Another server's event
// is later than that server's last confirmation, which covered all its earlier events.
func (e *Engine) observeControlEvent(r *room, writer *replication.Origin, observed *event.Event, source eventSource) {
	var notBefore clock.Time
	switch {
	case source == fromLocal:
		notBefore = e.now
	case source == fromPeer && writer != r.Own:
		notBefore = writer.Entries.GetConfirmedAt()
	}
	createdAtMs := observed.Body.CreatedAtMs
	if p := e.peers[observed.Stream.Origin]; p != nil && writer != r.Own {
		createdAtMs = e.correctPeerDate(p, createdAtMs)
	}
	e.calls.ObserveControlEvent(r.call, observed, createdAtMs, notBefore)
}

// findLeave returns the tombstone of a membership, or nil.
func (e *Engine) findLeave(r *room, id event.MembershipID) *store.Leave {
	if !r.leaves.mayContain(id) {
		return nil
	}
	tombstone, err := e.getStore().FindLeave(r.hash, id)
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
	return h.engine.requestHooks.CheckAccess(userID, deviceID)
}

func (h callHost) FindRoom(roomID string) (*call.Room, error) {
	r, err := h.engine.findRoom(roomID)
	return r.getCall(), err
}

func (h callHost) FindLocalTombstone(id event.MembershipID) *pb.LocalTombstone {
	tombstone, err := h.engine.getStore().FindLocalTombstone(id)
	h.engine.checkStore(err)
	return tombstone
}

func (h callHost) FindExpiry(deviceKey []byte) *pb.Expiry {
	expiry, err := h.engine.getStore().FindExpiry(deviceKey)
	h.engine.checkStore(err)
	return expiry
}

func (h callHost) FindJoinRecord(id event.MembershipID) *pb.JoinRecord {
	record, err := h.engine.getStore().FindJoinRecord(id)
	h.engine.checkStore(err)
	return record
}

func (h callHost) FindLastRemoval(key event.MembershipID) *pb.LastRemoval {
	removal, err := h.engine.getStore().FindLastRemoval(key)
	h.engine.checkStore(err)
	return removal
}

func (h callHost) ComputeDepartureProof(prefix uint64, reason pb.LeaveReason) uint64 {
	mac := hmac.New(sha256.New, h.engine.options.GetSigningKey().Seed())
	mac.Write(append(binary.BigEndian.AppendUint64([]byte("rollcall.v1 departure proof"), prefix), byte(reason)))
	return binary.BigEndian.Uint64(mac.Sum(nil))&^call.DepartureReasonMask | uint64(reason)
}

func (h callHost) GetWallTime() time.Time { return h.engine.options.Clock.WallTime() }

func (h callHost) GetLogStatus() (isKnown, isIntact bool) {
	status := h.engine.getLogStatus()
	return status != recovery.LogUnverified, status == recovery.LogIntact
}

// roomState implements call.RoomState.
type roomState struct{ *room }

func (r roomState) GetCallEndDigest() uint64                        { return r.getState().GetCallEndDigest() }
func (r roomState) GetExclusion(entry *roster.Entry) pb.LeaveReason { return r.getExclusion(entry) }
func (r roomState) FindDenial(userID string) *pb.Denial             { return r.findRoomDenial(userID) }
func (r roomState) MayJoin(userID string) bool {
	return !r.IsResident() || r.authorizeJoin(userID) == nil
}
func (r roomState) CheckIdle() error   { return r.checkIdle() }
func (r roomState) IsResolving() bool  { return r.control.HasWork() }
func (r roomState) IsCatchingUp() bool { return r.catchUp != nil }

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

func (r roomState) HasAllEvents(eventIDs [][]byte) bool { return r.getState().HasAllEvents(eventIDs) }

func (r roomState) ListHeadIDs() [][]byte { return r.getState().ListHeadIDs() }

func (r roomState) ListPrecedingEvents(userID string) [][]byte {
	return r.getState().ListPrecedingEvents(userID)
}

func (r roomState) PrecedesEntry(id event.ID, parentIDs [][]byte) bool {
	return r.getState().PrecedesEntry(id, parentIDs)
}

func (r roomState) HasRoomExitAfter(userID string, parentIDs [][]byte) bool {
	return r.getState().HasRoomExitAfter(userID, parentIDs)
}

func (r roomState) HasReplacedExitAfter(userID string, parentIDs [][]byte) bool {
	return r.getState().HasReplacedExitAfter(userID, parentIDs)
}

func (r roomState) FindOwnMemberEvent(userID string, beforeMs int64) []byte {
	return r.getState().FindOwnMemberEvent(userID, beforeMs)
}

func (r roomState) HasCallEndAfter(parentIDs [][]byte) bool {
	return r.getState().HasCallEndAfter(parentIDs)
}

func (r roomState) HasUserRemovalAfter(userID string, targets, countMarkers []uint64, parentIDs [][]byte) bool {
	return r.getState().HasUserRemovalAfter(userID, targets, countMarkers, parentIDs)
}

func (r roomState) ListRevokedPrefixes(userID string) []uint64 {
	return r.getState().ListRevokedPrefixes(userID)
}

func (r roomState) FindControlEvent(id event.ID) (isAttached, hasTakenEffect bool) {
	return r.getState().Has(id), r.getState().HasTakenEffect(id)
}

func (r roomState) GetMember(userID string) (pb.RoomMembership, event.ID) {
	member := r.getState().GetMemberEvent(userID)
	return member.Membership, member.ID
}

func (r roomState) FindLastJoin(userID string) event.ID {
	return r.getState().FindLastJoin(userID)
}

func (r roomState) GetModeration(userID string, id event.MembershipID) pb.LeaveReason {
	return r.control.GetExclusion(userID, id)
}

func (r roomState) GetAttachedModeration(userID string, id event.MembershipID) pb.LeaveReason {
	return r.getState().GetRemovalReason(userID, id)
}

func (r roomState) GetAudience(absence roster.Absence) roster.Audience {
	return r.engine.recovery.GetAudience(r.engine.now, absence, absence == roster.Unresumed && r.engine.canListUnresumed(r.Room))
}

func (r roomState) IsOmittedByPeers(id event.MembershipID) bool {
	return r.engine.replication.IsOmittedByPeers(r.Room, id.GetPrefix())
}
