package edge

import (
	"maps"
	"slices"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxKeysSize bounds the keys of an outbox. It holds three rotations of the largest call.
	maxKeysSize = 4 << 20
	// maxUnaskedSize is the unacknowledged keys above which a write asks for an acknowledgement, to free them.
	maxUnaskedSize = 32 << 10
)

// outbox is what one local membership has yet to receive. It outlives the membership's connections, so that a
// resume costs the rest of the call nothing. The room's mutex guards it.
type outbox struct {
	room  *room
	id    event.MembershipID
	lease *replicatedLease
	// index is the outbox's position in room.outboxes.
	index int
	// session is nil while the device is disconnected.
	session *session
	// member caches the result of findMember, which each frame needs.
	member *member
	// isSender repeats the member's, so that a round need not look it up.
	isSender bool
	// activeAt is the attachment, or the latest keep-alive or acknowledgement.
	activeAt, createdAt clock.Time
	// attachedAt is the latest attachment, if there are other edges.
	attachedAt clock.Time
	// requestedAt is the getRequestTime of the present session.
	requestedAt clock.Time

	// version is the roster that the device has been sent, or zero if it needs a snapshot.
	version uint64
	// appliesMoves is set by Join.roster_version, without which a device takes a member's new origin only from a snapshot.
	// isResuming makes the next delta the answer to a resume.
	appliesMoves, isResuming bool
	// needsAllConfirmations is set until the write that tells the device that it is a sender. Its first key goes only to
	// the members of recently confirmed origins. It also makes a write release the members that the device holds.
	needsAllConfirmations bool
	// mayHoldMembers is set if the last RosterAges included one beyond limits.SilentOriginAge.
	mayHoldMembers bool
	// memberCount is the last count that was written with a summary.
	memberCount int
	// writtenStage is what the device knows of the queue of hands.
	writtenStage stageState
	// readsShortRecords is Join.accepts_buckets.
	readsShortRecords bool

	// dueAt is when the next write is needed, or never. class is that write's priority in the budget.
	dueAt clock.Time
	class budget.Class

	// written has the keys that were written and not yet acknowledged, oldest first, and unwritten those for the
	// next write. keysSize counts limits.KeyRecordSize for each record of both.
	written   []keyGroup
	unwritten keyGroup
	keysSize  int
	// keysWrittenAt is the last write with keys, and keysWrittenSize their size.
	keysWrittenAt   clock.Time
	keysWrittenSize int
	// lastSequence is the sequence number of the bundle that brought the latest key. askedSequence is that of the
	// last bundle before the device was asked for an acknowledgement, at askedAt.
	lastSequence, askedSequence uint64
	askedAt                     clock.Time
	keyLimiters                 pairLimiters
	inbox                       *messageInbox
	// trace is nil for most devices.
	trace *deviceTrace
	senderState
	stateSubscription
}

// keyGroup is the key records of one write.
type keyGroup struct {
	// records has recordCount short records.
	records     []byte
	recordCount int
	// sequence and queuedAt are those of its first bundle.
	sequence uint64
	queuedAt clock.Time
	// keyCount is the count that the device must acknowledge to cover this group.
	keyCount uint64
}

func (r *room) ensureOutbox(id event.MembershipID, now clock.Time) *outbox {
	own := r.outboxesByPrefix[id.GetPrefix()]
	if own == nil || own.id != id {
		own = &outbox{room: r, id: id, index: len(r.outboxes), lease: r.edge.leases.findLease(id), activeAt: now, createdAt: now, dueAt: never, class: budget.Update}
		r.outboxes, r.outboxesByPrefix[id.GetPrefix()] = append(r.outboxes, own), own
	}
	return own
}

// attachSession connects a membership's outbox to s. With canResume, the device gets a delta instead of a snapshot
// if the change log reaches back to its version.
func (r *room) attachSession(s *session, id event.MembershipID, join *pb.Join, canResume bool, now clock.Time) *outbox {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := r.ensureOutbox(id, now)
	if displaced := own.session; displaced != nil && displaced != s {
		go displaced.closeConnection(errDisplaced) // The core does not know a dormant session. If it was the newer one, its device dials again.
	}
	own.lease = r.edge.leases.findLease(id)
	own.lease.outbox.Store(own)
	if listed := r.byID[id]; listed != nil {
		own.isSender = listed.isSender
	}
	known := join.GetRosterVersion()
	isDeviceView := own.selectView(join.PrefersSummary, now)
	own.isResuming = canResume && isDeviceView && join.IsResume && own.version != 0 && known.GetReplicaId() == r.replicaID && known.GetCounter() <= r.version
	own.version = 0
	if own.isResuming {
		own.version = known.GetCounter()
	}
	own.session, own.appliesMoves, own.activeAt, own.askedSequence = s, known != nil, now, 0
	own.readsShortRecords, own.inbox, own.requestedAt = join.AcceptsBuckets, nil, getRequestTime(join, s.joinedAt)
	if own.writtenStage, r.hands.hasModerators = (stageState{}), false; join.IsResume {
		own.writtenStage = unknownStageState
	}
	own.acceptsRoomState, own.needsRoomState = join.AcceptsRoomState, join.AcceptsRoomState
	if own.trace != nil {
		own.trace.rejectedHandles = nil
	}
	own.setClaim(pb.ClaimState_CLAIM_STATE_ATTACHED)
	// The device repeats its unconfirmed keys on each connection.
	own.senderState = senderState{requesters: own.requesters}
	if len(own.written) > 0 {
		merged := own.written[0]
		merged.records, merged.recordCount = make([]byte, 0, own.keysSize), 0
		for _, group := range append(own.written, own.unwritten) {
			merged.records, merged.recordCount = append(merged.records, group.records...), merged.recordCount+group.recordCount
		}
		own.written, own.unwritten = nil, merged
	}
	return own
}

func (r *room) detachSession(s *session, own *outbox) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if own.session != s {
		return
	}
	own.session, own.inbox = nil, nil
	if r.byID[own.id] == nil || r.outboxesByPrefix[own.id.GetPrefix()] != own {
		r.removeOutbox(own, r.edge.options.Clock.Now())
	} else {
		own.setClaim(pb.ClaimState_CLAIM_STATE_DETACHED)
	}
}

func (r *room) removeOutbox(removed *outbox, now clock.Time) {
	removed.setFollowsSummary(false)
	removed.setClaim(pb.ClaimState_CLAIM_STATE_REMOVED)
	last := r.outboxes[len(r.outboxes)-1]
	r.outboxes[removed.index], last.index = last, removed.index
	r.outboxes = slices.Delete(r.outboxes, len(r.outboxes)-1, len(r.outboxes))
	if prefix := removed.id.GetPrefix(); r.outboxesByPrefix[prefix] == removed {
		delete(r.outboxesByPrefix, prefix)
	}
	removed.lease.outbox.CompareAndSwap(removed, nil)
	removed.discardKeys(now)
	r.trimChanges(now)
}

// isServing reports whether s is attached and its membership is in the roster. Both are checked, because a new
// core that has not attached s yet removes the member without sending a Detachment.
func (o *outbox) isServing(s *session) bool { return o.session == s && o.findMember() != nil }

// findMember returns nil while the membership is not in the roster.
func (o *outbox) findMember() *member {
	if o.member == nil || o.member.isRemoved {
		o.member = o.room.byID[o.id]
	}
	return o.member
}

// queueKey appends one record of the bundle with the room's present sequence.
func (o *outbox) queueKey(header, ciphertext []byte, now clock.Time) {
	if o.keysSize >= maxKeysSize {
		// Drop the keys and force a snapshot, after which the device requests the keys that it lacks.
		o.room.edge.metrics.countDrops(dropOutboxFull, o.keysSize/limits.KeyRecordSize)
		o.version, o.isResuming = 0, false
		o.discardKeys(now)
	}
	group := &o.unwritten
	if group.records == nil {
		*group = keyGroup{records: make([]byte, 0, max(min(o.keysWrittenSize, maxUnaskedSize), limits.KeyRecordSize)), sequence: o.room.reports.sequence, queuedAt: now}
	}
	group.records = append(append(group.records, header...), ciphertext...)
	group.recordCount++
	o.keysSize += limits.KeyRecordSize
}

// setKeys puts the records of group into frame, in the form that the device reads, and returns their number there.
func (o *outbox) setKeys(frame *frameBuffer, group *keyGroup) (recordCount int) {
	if o.readsShortRecords {
		frame.Keys, frame.HasShortRecords = group.records, true
		return group.recordCount
	}
	frame.scratch = keyrecord.AppendLongRecords(frame.scratch[:0], group.records)
	frame.Keys = frame.scratch
	return len(frame.Keys) / limits.KeyRecordSize
}

// getOldestKeys returns the first unacknowledged group, whose sequence is zero if there is none.
func (o *outbox) getOldestKeys() *keyGroup {
	if len(o.written) > 0 {
		return &o.written[0]
	}
	return &o.unwritten
}

// discardKeys drops the unacknowledged keys. Every delivery report that waits for them lists the device as
// unconfirmed.
func (o *outbox) discardKeys(now clock.Time) {
	if oldest := o.getOldestKeys().sequence; oldest != 0 {
		o.room.reports.markUnconfirmed(o.id.GetPrefix(), oldest)
		o.written, o.unwritten, o.keysSize = nil, keyGroup{}, 0
		o.room.wakeBy(now, now)
	}
}

// acknowledgeKeys records that the device has installed the first keyCount keys of its connection.
func (o *outbox) acknowledgeKeys(keyCount uint64, now clock.Time) {
	o.activeAt = now
	for len(o.written) > 0 && o.written[0].keyCount <= keyCount {
		o.keysSize -= o.written[0].recordCount * limits.KeyRecordSize
		o.written[0].records, o.written = nil, o.written[1:]
	}
	if len(o.written) == 0 {
		o.written = nil
	}
	if o.room.reports.blocker == o {
		o.room.sendReports(now)
	}
}

// needsAcknowledgement reports whether the device must be asked for an acknowledgement, because a sender is waiting
// for it to switch keys.
func (o *outbox) needsAcknowledgement() bool {
	oldest, urgent := o.getOldestKeys().sequence, o.room.reports.urgentSequence
	return oldest != 0 && oldest <= urgent && o.askedSequence < urgent
}

// fillFrame adds to frame all that the device of s lacks, unless s is blocked. It needs s.mutex.
func (r *room) fillFrame(s *session, frame *frameBuffer, now clock.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := s.outbox
	if !own.isServing(s) {
		return
	}
	if s.isReattaching && r.byID[own.id] == nil {
		// The answer to the edge's resume says whether the membership has ended. A device never sees its own removal.
		if own.dueAt = never; s.needsConfirmations {
			frame.appendBody(deltaField, nil)
		}
		return
	}
	if s.needsConfirmations {
		own.activeAt = now
		r.trimChanges(now)
		own.keyLimiters.releaseIfIdle(now)
	}
	if !s.isBlocked && r.hasStaleAddition(s, now) {
		s.isBlocked, own.dueAt = true, never
		own.writeBy(now.Add(staleRetryDelay), own.class, now)
	}
	if s.isBlocked {
		return
	}
	own.appendRoomState(frame)
	log := own.getChangeLog()
	if s.mayHaveLateAddition || own.version < max(log.oldestVersion, log.lastAddedVersion) {
		s.mayHaveLateAddition, frame.CreatedAt = true, now
	}
	switch {
	case own.version < log.oldestVersion:
		r.appendSnapshot(frame, own, now)
	case s.needsConfirmations && r.edge.link.Load() == nil:
		// There is no core to apply this keep-alive. A device that states no lease_age_ms dates its lease by its last
		// confirmation, so the answer has none.
		r.appendDifference(frame, own, false, now)
		frame.appendBody(deltaField, nil)
	default:
		r.appendDifference(frame, own, s.needsConfirmations || own.needsAllConfirmations, now)
	}
	own.version, own.isResuming, own.needsAllConfirmations, own.dueAt, own.class = r.version, false, false, never, budget.Update
	own.scheduleWaitEnd(now)
	own.appendStageState(frame)
	own.appendReports(frame)
	own.appendRequests(frame)
	own.inbox.appendDelivery(frame, own, now)

	frame.NeedsAcknowledgement = s.needsConfirmations && len(own.written) > 0
	if own.needsAcknowledgement() {
		askAt := own.askedAt.Add(r.getAskSpacing(now))
		frame.NeedsAcknowledgement = frame.NeedsAcknowledgement || now >= askAt
		if !frame.NeedsAcknowledgement {
			own.writeBy(askAt, budget.Update, now)
		}
	}
	if group := own.unwritten; group.records != nil {
		s.keyCount += uint64(own.setKeys(frame, &group))
		group.keyCount, frame.kind = s.keyCount, max(frame.kind, writeKeys)
		own.written, own.unwritten, own.keysWrittenAt, own.keysWrittenSize = append(own.written, group), keyGroup{}, now, len(group.records)
		frame.NeedsAcknowledgement = frame.NeedsAcknowledgement || (own.keysSize > maxUnaskedSize && own.askedSequence < own.written[0].sequence)
	}
	if frame.NeedsAcknowledgement {
		own.askedSequence, own.askedAt = r.reports.sequence, now
	}
}

func (o *outbox) appendRequests(frame *frameBuffer) {
	if o.requesters == nil {
		return
	}
	for _, isConditional := range [...]bool{true, false} {
		handles := slices.DeleteFunc(slices.Sorted(maps.Keys(o.requesters)), func(handle uint32) bool { return o.requesters[handle] != isConditional })
		if len(handles) > 0 {
			frame.Messages = appendMessage(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: handles, IsConditional: isConditional}}})
		}
	}
	o.requesters, frame.kind = nil, max(frame.kind, writeKeyRequest)
}
