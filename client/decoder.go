package client

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// frameDecoder decodes the bulk of server frames, which is keys, members and confirmations, into storage
// that it reuses. It expects known fields in ascending order, and leaves all else to proto.Unmarshal.
type frameDecoder struct {
	input bytes.Buffer

	frame         pb.ServerFrame
	stamp         pb.Stamp
	message       pb.ServerMessage
	deltaBody     pb.ServerMessage_Delta
	delta         pb.RosterDelta
	members       []*pb.Member
	confirmations []*pb.Confirmation
}

// frameDecoders keeps decoders out of idle connections.
var frameDecoders = sync.Pool{New: func() any { return new(frameDecoder) }}

// decodeFrame decodes d.input. The result is valid until the next use of d, except that its strings,
// its application data and its messages without a roster stay valid.
func (d *frameDecoder) decodeFrame() (*pb.ServerFrame, error) {
	fields := fieldReader(d.input.Bytes())
	stamp := fields.readBytes(1)
	d.stamp = pb.Stamp{SentAtUs: int64(stamp.readVarint(1)), NotBeforeUs: int64(stamp.readVarint(2))}
	d.frame = pb.ServerFrame{Stamp: &d.stamp, Messages: d.frame.Messages[:0]}
	hasRoster := false
	for encoded := fields.readBytes(2); encoded != nil; encoded = fields.readBytes(2) {
		message := &d.message
		if !hasRoster && d.decodeRoster(encoded) {
			hasRoster = true
		} else {
			message = new(pb.ServerMessage)
			if err := proto.Unmarshal(encoded, message); err != nil {
				return nil, err
			}
		}
		d.frame.Messages = append(d.frame.Messages, message)
	}
	d.frame.Keys, d.frame.AcknowledgeKeys = fields.readBytes(3), fields.readVarint(4) != 0
	if stamp != nil && len(stamp) == 0 && len(fields) == 0 {
		return &d.frame, nil
	}
	frame := new(pb.ServerFrame)
	return frame, proto.Unmarshal(d.input.Bytes(), frame)
}

// decodeRoster sets d.message and reports true if message is a snapshot, or a delta without removals.
func (d *frameDecoder) decodeRoster(message fieldReader) (isDecoded bool) {
	if snapshot := message.readBytes(3); snapshot != nil {
		isDecoded = d.decodeMembers(&snapshot, 1) && d.decodeConfirmations(&snapshot, 2) && len(snapshot) == 0
		d.message.Body = &pb.ServerMessage_Snapshot{Snapshot: &pb.RosterSnapshot{Members: d.members, Confirmations: d.confirmations}}
	} else if delta := message.readBytes(4); delta != nil {
		isDecoded = d.decodeMembers(&delta, 2) && d.decodeConfirmations(&delta, 3) && len(delta) == 0
		d.delta.Members, d.delta.Confirmations = d.members, d.confirmations
		d.deltaBody.Delta, d.message.Body = &d.delta, &d.deltaBody
	}
	return isDecoded && len(message) == 0
}

func (d *frameDecoder) decodeMembers(parent *fieldReader, number protowire.Number) bool {
	d.members = d.members[:0]
	for fields := parent.readBytes(number); fields != nil; fields = parent.readBytes(number) {
		*extendList(&d.members) = pb.Member{
			Handle: uint32(fields.readVarint(1)), Origin: uint32(fields.readVarint(2)), UserId: string(fields.readBytes(3)), DeviceId: string(fields.readBytes(4)),
			PublicKey: fields.readBytes(5), IsSender: fields.readVarint(6) != 0, ApplicationData: bytes.Clone(fields.readBytes(7)),
		}
		if decoded := d.members[len(d.members)-1]; len(fields) > 0 || !utf8.ValidString(decoded.UserId) || !utf8.ValidString(decoded.DeviceId) {
			return false
		}
	}
	return true
}

func (d *frameDecoder) decodeConfirmations(parent *fieldReader, number protowire.Number) bool {
	d.confirmations = d.confirmations[:0]
	for fields := parent.readBytes(number); fields != nil; fields = parent.readBytes(number) {
		*extendList(&d.confirmations) = pb.Confirmation{
			Origin: uint32(fields.readVarint(1)), ConfirmedAtUs: int64(fields.readVarint(2)), LinkEpoch: uint32(fields.readVarint(3)),
		}
		if len(fields) > 0 {
			return false
		}
	}
	return true
}

// extendList appends an element and returns it. It reuses the one in the spare capacity of list, if there is one.
func extendList[T any](list *[]*T) *T {
	count := len(*list)
	if *list = slices.Grow(*list, 1)[:count+1]; (*list)[count] == nil {
		(*list)[count] = new(T)
	}
	return (*list)[count]
}

// fieldReader is the unread part of a protobuf message. A read consumes the next field only if it is
// well-formed and has the given number, which must be below 16. Otherwise it returns zero or nil.
type fieldReader []byte

func (r *fieldReader) hasTag(number protowire.Number, wireType protowire.Type) bool {
	return len(*r) > 0 && uint64((*r)[0]) == protowire.EncodeTag(number, wireType)
}

func (r *fieldReader) readVarint(number protowire.Number) uint64 {
	if r.hasTag(number, protowire.VarintType) {
		if value, size := protowire.ConsumeVarint((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return 0
}

func (r *fieldReader) readBytes(number protowire.Number) fieldReader {
	if r.hasTag(number, protowire.BytesType) {
		if value, size := protowire.ConsumeBytes((*r)[1:]); size > 0 {
			*r = (*r)[1+size:]
			return value
		}
	}
	return nil
}
