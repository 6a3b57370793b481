package edge

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Field numbers of device.proto. A member is encoded once, and snapshots and deltas are assembled from those bytes.
const (
	snapshotField, deltaField protowire.Number = 3, 4

	snapshotMembersField, snapshotConfirmationsField, snapshotVersionField, snapshotKeepAliveField protowire.Number = 1, 2, 3, 4

	deltaRemovalsField, deltaMembersField, deltaConfirmationsField protowire.Number = 1, 2, 3
	deltaCounterField, deltaIsResumeField, deltaKeepAliveField     protowire.Number = 4, 5, 6

	// Only a summary has these. memberCountField is in both messages.
	snapshotIsSummaryField, memberCountField, deltaDepartedPrefixesField, deltaDepartureProofsField protowire.Number = 7, 8, 9, 10

	// agesField is in both messages.
	agesField protowire.Number = 260
)

func describeMember(described *member) *pb.Member {
	content, originHandle := described.content, described.origin.handle
	if described.isUnproven {
		originHandle = unprovenOrigin
	} else if described.isUnconfirmed {
		originHandle = unconfirmedOrigin
	}
	return &pb.Member{
		Handle: described.handle, Origin: originHandle, UserId: described.userID, DeviceId: content.DeviceId,
		PublicKey: content.PublicKey, IsSender: content.IsSender, ApplicationData: content.ApplicationData, AcceptsBuckets: content.AcceptsBuckets,
		StageRole: described.stageRole, Name: described.profile.Name, Kind: described.profile.Kind,
	}
}

// appendBody appends a ServerMessage whose field is body.
func (f *frameBuffer) appendBody(field protowire.Number, body []byte) {
	messageSize := protowire.SizeTag(field) + protowire.SizeBytes(len(body))
	f.Messages = wire.AppendBytes(wire.AppendHeader(f.Messages, wire.MessagesField, messageSize), field, body)
}

// appendConfirmations appends the confirmations that have changed since the roster had version.
func (r *room) appendConfirmations(body []byte, field protowire.Number, version uint64) []byte {
	for _, o := range r.origins {
		if o.memberCount > 0 && o.version > version {
			body = r.appendConfirmation(body, field, o)
		}
	}
	return body
}

func (r *room) appendConfirmation(body []byte, field protowire.Number, o *origin) []byte {
	r.recordConfirmation(o)
	fields := wire.AppendVarint(make([]byte, 0, 32), 1, uint64(o.handle))
	fields = wire.AppendVarint(wire.AppendVarint(fields, 2, uint64(o.getConfirmedAt())), 3, uint64(o.linkEpoch))
	return wire.AppendBytes(body, field, fields)
}

// appendSnapshotEnd appends the fields that follow the confirmations.
func (r *room) appendSnapshotEnd(body []byte, own *outbox, now clock.Time) []byte {
	body = own.appendAges(body, now)
	body = wire.AppendBytes(body, snapshotVersionField, wire.Encode(&pb.RosterVersion{ReplicaId: r.replicaID, Counter: r.version}))
	return wire.AppendVarint(body, snapshotKeepAliveField, own.takeKeepAliveTime(true))
}

func (r *room) appendSnapshot(frame *frameBuffer, own *outbox, now clock.Time) {
	if own.followsSummary() {
		r.appendSummarySnapshot(frame, own, now)
		return
	}
	body := frame.scratch[:0]
	for _, listed := range r.byHandle {
		body = wire.AppendBytes(body, snapshotMembersField, listed.member.encoded)
	}
	body = r.appendSnapshotEnd(r.appendConfirmations(body, snapshotConfirmationsField, 0), own, now)
	frame.appendBody(snapshotField, body)
	frame.scratch, frame.kind = body, writeSnapshot
}

// appendDifference appends the delta from the version of own to the current one. The change log must reach back to
// that version. All removals precede the confirmations, so that no confirmation covers a member that the device
// wrongly lists as present.
func (r *room) appendDifference(frame *frameBuffer, own *outbox, needsAllConfirmations bool, now clock.Time) {
	if own.followsSummary() {
		r.appendSummaryDifference(frame, own, needsAllConfirmations, now)
		return
	}
	changes := r.listChanges(own.version)
	body := appendRemovals(frame.scratch[:0], changes, own.version, 0)
	if !own.appliesMoves && slices.ContainsFunc(changes, func(logged change) bool {
		return !logged.listing.isRemoved && logged.listing.addedVersion <= own.version && logged.listing.movedVersion > own.version
	}) {
		frame.appendBody(deltaField, body)
		r.appendSnapshot(frame, own, now)
		return
	}
	removalsSize := len(body)
	body = appendMembers(body, changes, 0)
	confirmedVersion := own.version
	if needsAllConfirmations || own.isResuming {
		confirmedVersion = 0
	}
	body = r.appendConfirmations(body, deltaConfirmationsField, confirmedVersion)
	if len(body) > removalsSize {
		body = own.appendAges(body, now)
	}
	if len(body) == 0 && confirmedVersion != 0 && len(changes) == 0 && !own.lease.isLagging() {
		return
	}
	frame.scratch = r.appendDeltaEnd(frame, body, own)
	frame.appendBody(deltaField, frame.scratch)
}

// appendRemovals appends the removals of the members that a view had at version, except the one with omittedHandle.
func appendRemovals(body []byte, changes []change, version uint64, omittedHandle uint32) []byte {
	for _, logged := range changes {
		if changed := logged.listing; changed.version == logged.version && changed.isRemoved && changed.addedVersion <= version && changed.handle != omittedHandle {
			body = wire.AppendBytes(body, deltaRemovalsField, changed.encoded)
		}
	}
	return body
}

// appendMembers appends the new and changed members, except the one with omittedHandle.
func appendMembers(body []byte, changes []change, omittedHandle uint32) []byte {
	for _, logged := range changes {
		if changed := logged.listing; changed.version == logged.version && !changed.isRemoved && changed.handle != omittedHandle {
			body = wire.AppendBytes(body, deltaMembersField, changed.encoded)
		}
	}
	return body
}

// appendDeltaEnd appends the fields that follow the confirmations.
func (r *room) appendDeltaEnd(frame *frameBuffer, body []byte, own *outbox) []byte {
	body = wire.AppendVarint(body, deltaCounterField, r.version)
	frame.kind = writeDelta
	if own.isResuming {
		body, frame.kind = wire.AppendVarint(body, deltaIsResumeField, 1), writeResume
	}
	return wire.AppendVarint(body, deltaKeepAliveField, own.takeKeepAliveTime(own.isResuming))
}
