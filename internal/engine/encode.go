package engine

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/wire"
)

// Field numbers of device.proto. Snapshots and deltas are assembled from encoded fields, so that a
// joiner costs no encoding for each member, and a keep-alive one allocation.
const (
	serverMessageSnapshotField protowire.Number = 3
	serverMessageDeltaField    protowire.Number = 4
	snapshotConfirmationsField protowire.Number = 2
	deltaConfirmationsField    protowire.Number = 3
)

// appendConfirmation appends the origin's Confirmation, whose fields are numbered from 1, as field.
func (o *origin) appendConfirmation(output []byte, field protowire.Number) []byte {
	confirmation := make([]byte, 0, 32)
	for index, value := range [...]uint64{uint64(o.entries.Handle), uint64(o.entries.GetConfirmedAt()), uint64(o.publishedEpoch)} {
		confirmation = protowire.AppendVarint(protowire.AppendTag(confirmation, protowire.Number(index+1), protowire.VarintType), value)
	}
	return protowire.AppendBytes(protowire.AppendTag(output, field, protowire.BytesType), confirmation)
}

func (r *room) appendConfirmations(output []byte, field protowire.Number) []byte {
	for _, o := range r.origins {
		if o.entries.CountShown() > 0 {
			output = o.appendConfirmation(output, field)
		}
	}
	return output
}

// encodeConfirmations returns the answer to a keep-alive.
func (r *room) encodeConfirmations() []byte {
	return encodeDelta(r.appendConfirmations(make([]byte, 0, 128), deltaConfirmationsField))
}

func encodeDelta(fields []byte) []byte {
	return append(beginServerMessage(serverMessageDeltaField, len(fields)), fields...)
}

func (r *room) encodeSnapshot() []byte {
	confirmations := r.appendConfirmations(nil, snapshotConfirmationsField)
	size := len(confirmations)
	for _, member := range r.published {
		size += len(member.snapshotField)
	}
	frame := beginServerMessage(serverMessageSnapshotField, size)
	for _, member := range r.published {
		frame = append(frame, member.snapshotField...)
	}
	return append(frame, confirmations...)
}

// beginServerMessage returns a ServerFrame of one message, which lacks the bodySize bytes of its body.
func beginServerMessage(bodyField protowire.Number, bodySize int) []byte {
	messageSize := protowire.SizeTag(bodyField) + protowire.SizeBytes(bodySize)
	frame := make([]byte, 0, protowire.SizeTag(wire.MessagesField)+protowire.SizeBytes(messageSize))
	frame = protowire.AppendVarint(protowire.AppendTag(frame, wire.MessagesField, protowire.BytesType), uint64(messageSize))
	return protowire.AppendVarint(protowire.AppendTag(frame, bodyField, protowire.BytesType), uint64(bodySize))
}
