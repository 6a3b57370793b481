// Package codec encodes and decodes the frames of the Go SDK without reflection.
package codec

import (
	"bytes"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FrameDecoder decodes the bulk of server frames, which is keys, members and confirmations, into storage
// that it reuses. It expects known fields in ascending order, and leaves all else to proto.Unmarshal.
type FrameDecoder struct {
	// Input is the encoded frame.
	Input bytes.Buffer

	frame   pb.ServerFrame
	stamp   pb.Stamp
	rosters []*rosterMessage
	// removals, members and confirmations are those of all rosters, in their order.
	removals      []*pb.Removal
	members       []*pb.Member
	confirmations []*pb.Confirmation
}

// rosterMessage is the storage of one snapshot or delta.
type rosterMessage struct {
	message   pb.ServerMessage
	deltaBody pb.ServerMessage_Delta
	delta     pb.RosterDelta
}

// frameDecoders is a pool, so that an idle connection holds no decoder.
var frameDecoders = sync.Pool{New: func() any { return new(FrameDecoder) }}

// TakeDecoder returns a decoder from a pool.
func TakeDecoder() *FrameDecoder { return frameDecoders.Get().(*FrameDecoder) }

// Release returns d to the pool, which invalidates its last frame.
func (d *FrameDecoder) Release() { frameDecoders.Put(d) }

// DecodeFrame decodes d.Input. The result is valid until the next use of d, except that its strings,
// its application data and its messages without a roster stay valid.
func (d *FrameDecoder) DecodeFrame() (*pb.ServerFrame, error) {
	fields := wire.Fields(d.Input.Bytes())
	number, _, _ := protowire.ConsumeTag(fields)
	isHeartbeat := number == wire.HeartbeatIntervalField
	hasStamp := fields.ReadStamp(&d.stamp)
	d.frame = pb.ServerFrame{Stamp: &d.stamp, Messages: d.frame.Messages[:0]}
	d.rosters, d.removals, d.members, d.confirmations = d.rosters[:0], d.removals[:0], d.members[:0], d.confirmations[:0]
	for encoded := fields.ReadBytes(wire.MessagesField); encoded != nil; encoded = fields.ReadBytes(wire.MessagesField) {
		message := d.decodeRoster(encoded)
		if message == nil {
			message = new(pb.ServerMessage)
			if err := proto.Unmarshal(encoded, message); err != nil {
				return nil, err
			}
		}
		d.frame.Messages = append(d.frame.Messages, message)
	}
	d.frame.Keys, d.frame.AcknowledgeKeys = fields.ReadBytes(wire.KeysField), fields.ReadVarint(wire.AcknowledgeKeysField) != 0
	d.frame.PaceMs, d.frame.RedialIntervalMs = uint32(fields.ReadVarint(wire.PaceField)), uint32(fields.ReadVarint(wire.RedialIntervalField))
	d.frame.HasShortRecords = fields.ReadVarint(wire.ShortRecordsField) != 0
	d.frame.HeartbeatIntervalMs = uint32(fields.ReadVarint(wire.HeartbeatIntervalField))
	d.frame.IsUnsolicited = fields.ReadVarint(wire.UnsolicitedField) != 0
	if isHeartbeat {
		d.frame.Stamp = nil
	}
	if (hasStamp || isHeartbeat) && len(fields) == 0 {
		return &d.frame, nil
	}
	frame := new(pb.ServerFrame)
	return frame, proto.Unmarshal(d.Input.Bytes(), frame)
}

// decodeRoster returns nil unless encoded is a snapshot or a delta.
func (d *FrameDecoder) decodeRoster(encoded wire.Fields) *pb.ServerMessage {
	decoded, isDecoded := wire.ExtendList(&d.rosters), false
	removalStart, memberStart, confirmationStart := len(d.removals), len(d.members), len(d.confirmations)
	if snapshot := encoded.ReadBytes(3); snapshot != nil {
		isDecoded = d.decodeMembers(&snapshot, 1) && d.decodeConfirmations(&snapshot, 2)
		body := &pb.RosterSnapshot{Members: d.members[memberStart:], Confirmations: d.confirmations[confirmationStart:]}
		if version := snapshot.ReadBytes(3); version != nil {
			body.Version = new(pb.RosterVersion)
			isDecoded = isDecoded && proto.Unmarshal(version, body.Version) == nil
		}
		body.KeepAliveAtUs, body.IsSummary, body.MemberCount = int64(snapshot.ReadVarint(4)), snapshot.ReadVarint(7) != 0, uint32(snapshot.ReadVarint(8))
		decoded.message.Body, isDecoded = &pb.ServerMessage_Snapshot{Snapshot: body}, isDecoded && len(snapshot) == 0
	} else if delta := encoded.ReadBytes(4); delta != nil {
		isDecoded = d.decodeRemovals(&delta, 1) && d.decodeMembers(&delta, 2) && d.decodeConfirmations(&delta, 3)
		decoded.delta = pb.RosterDelta{
			Removals: d.removals[removalStart:], Members: d.members[memberStart:], Confirmations: d.confirmations[confirmationStart:],
			Counter: delta.ReadVarint(4), IsResume: delta.ReadVarint(5) != 0, KeepAliveAtUs: int64(delta.ReadVarint(6)), MemberCount: uint32(delta.ReadVarint(8)),
		}
		isDecoded = isDecoded && len(delta) == 0
		decoded.deltaBody.Delta, decoded.message.Body = &decoded.delta, &decoded.deltaBody
	}
	if !isDecoded || len(encoded) > 0 {
		return nil
	}
	return &decoded.message
}

func (d *FrameDecoder) decodeRemovals(parent *wire.Fields, number protowire.Number) bool {
	for fields := parent.ReadBytes(number); fields != nil; fields = parent.ReadBytes(number) {
		*wire.ExtendList(&d.removals) = pb.Removal{
			Handle: uint32(fields.ReadVarint(1)), Reason: pb.LeaveReason(fields.ReadVarint(2)),
			ConfirmedAtUs: int64(fields.ReadVarint(3)), ArrivedAtUs: int64(fields.ReadVarint(15)),
		}
		if len(fields) > 0 {
			return false
		}
	}
	return true
}

func (d *FrameDecoder) decodeMembers(parent *wire.Fields, number protowire.Number) bool {
	for fields := parent.ReadBytes(number); fields != nil; fields = parent.ReadBytes(number) {
		*wire.ExtendList(&d.members) = pb.Member{
			Handle: uint32(fields.ReadVarint(1)), Origin: uint32(fields.ReadVarint(2)), UserId: string(fields.ReadBytes(3)), DeviceId: string(fields.ReadBytes(4)),
			PublicKey: fields.ReadBytes(5), IsSender: fields.ReadVarint(6) != 0, ApplicationData: bytes.Clone(fields.ReadBytes(7)),
			AcceptsBuckets: fields.ReadVarint(8) != 0,
			Name:           string(fields.ReadBytes(14)), Kind: pb.MemberKind(fields.ReadVarint(15)),
			StageRole: pb.StageRole(fields.ReadVarint(45)),
		}
		if decoded := d.members[len(d.members)-1]; len(fields) > 0 || !utf8.ValidString(decoded.UserId) || !utf8.ValidString(decoded.DeviceId) || !utf8.ValidString(decoded.Name) {
			return false
		}
	}
	return true
}

func (d *FrameDecoder) decodeConfirmations(parent *wire.Fields, number protowire.Number) bool {
	for fields := parent.ReadBytes(number); fields != nil; fields = parent.ReadBytes(number) {
		*wire.ExtendList(&d.confirmations) = pb.Confirmation{
			Origin: uint32(fields.ReadVarint(1)), ConfirmedAtUs: int64(fields.ReadVarint(2)), LinkEpoch: uint32(fields.ReadVarint(3)), RefusesBuckets: fields.ReadVarint(4) != 0,
		}
		if len(fields) > 0 {
			return false
		}
	}
	return true
}
