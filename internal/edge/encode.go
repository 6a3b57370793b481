package edge

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Field numbers of device.proto. A member is encoded once, and snapshots and deltas are assembled from those bytes.
const (
	snapshotField, deltaField protowire.Number = 3, 4

	snapshotMembersField, snapshotConfirmationsField, snapshotVersionField, snapshotKeepAliveField protowire.Number = 1, 2, 3, 4

	deltaRemovalsField, deltaMembersField, deltaConfirmationsField protowire.Number = 1, 2, 3
	deltaCounterField, deltaIsResumeField, deltaKeepAliveField     protowire.Number = 4, 5, 6
)

func encodeMember(encoded *member, userID string) []byte {
	content, originHandle := encoded.content, encoded.origin.handle
	if encoded.isUnconfirmed {
		originHandle = unconfirmedOrigin
	}
	return wire.Encode(&pb.Member{
		Handle: encoded.handle, Origin: originHandle, UserId: userID, DeviceId: content.DeviceId,
		PublicKey: content.PublicKey, IsSender: content.IsSender, ApplicationData: content.ApplicationData, AcceptsBuckets: content.AcceptsBuckets,
	})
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
			r.recordConfirmation(o)
			fields := wire.AppendVarint(make([]byte, 0, 32), 1, uint64(o.handle))
			fields = wire.AppendVarint(wire.AppendVarint(fields, 2, uint64(o.getConfirmedAt())), 3, uint64(o.linkEpoch))
			fields = wire.AppendVarint(fields, 4, protowire.EncodeBool(!o.server.hasCompactKeys()))
			body = wire.AppendBytes(body, field, fields)
		}
	}
	return body
}

func (r *room) appendSnapshot(frame *frameBuffer, own *outbox) {
	body := frame.scratch[:0]
	for _, listed := range r.byHandle {
		body = wire.AppendBytes(body, snapshotMembersField, listed.member.encoded)
	}
	body = r.appendConfirmations(body, snapshotConfirmationsField, 0)
	body = wire.AppendBytes(body, snapshotVersionField, wire.Encode(&pb.RosterVersion{ReplicaId: r.replicaID, Counter: r.version}))
	body = wire.AppendVarint(body, snapshotKeepAliveField, own.takeKeepAliveTime(true))
	frame.appendBody(snapshotField, body)
	frame.scratch, frame.kind = body, writeSnapshot
}

// appendDifference appends the delta from the version of own to the current one. The change log must reach back to
// that version. All removals precede the confirmations, so that no confirmation covers a member that the device
// wrongly believes to be present.
func (r *room) appendDifference(frame *frameBuffer, own *outbox, needsAllConfirmations bool) {
	start, _ := slices.BinarySearchFunc(r.changes, own.version+1, func(logged change, version uint64) int { return cmp.Compare(logged.version, version) })
	changes, body, hasMovedMember := r.changes[start:], frame.scratch[:0], false
	for _, logged := range changes {
		if changed := logged.member; changed.version == logged.version && changed.addedVersion <= own.version {
			if changed.isRemoved {
				body = wire.AppendBytes(body, deltaRemovalsField, changed.encoded)
			} else if changed.movedVersion > own.version {
				hasMovedMember = true
			}
		}
	}
	if hasMovedMember && !own.appliesMoves {
		frame.appendBody(deltaField, body)
		r.appendSnapshot(frame, own)
		return
	}
	for _, logged := range changes {
		if changed := logged.member; changed.version == logged.version && !changed.isRemoved {
			body = wire.AppendBytes(body, deltaMembersField, changed.encoded)
		}
	}
	confirmedVersion := own.version
	if needsAllConfirmations || own.isResuming {
		confirmedVersion = 0
	}
	body = r.appendConfirmations(body, deltaConfirmationsField, confirmedVersion)
	if len(body) == 0 && confirmedVersion != 0 && len(changes) == 0 && !own.lease.isLagging() {
		return
	}
	body = wire.AppendVarint(body, deltaCounterField, r.version)
	frame.kind = writeDelta
	if own.isResuming {
		body, frame.kind = wire.AppendVarint(body, deltaIsResumeField, 1), writeResume
	}
	body = wire.AppendVarint(body, deltaKeepAliveField, own.takeKeepAliveTime(own.isResuming))
	frame.appendBody(deltaField, body)
	frame.scratch = body
}
