package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Field numbers of ServerFrame. ClientFrame has the first two.
const (
	stampField             protowire.Number = 1
	MessagesField          protowire.Number = 2
	KeysField              protowire.Number = 3
	AcknowledgeKeysField   protowire.Number = 4
	RedialIntervalField    protowire.Number = 6
	HeartbeatIntervalField protowire.Number = 10
	ShortRecordsField      protowire.Number = 9
	UnsolicitedField       protowire.Number = 11
	PaceField              protowire.Number = 5
)

// Field numbers of ClientMessage.
const (
	KeepAliveField          protowire.Number = 6
	KeyBundleField          protowire.Number = 7
	KeyAcknowledgementField protowire.Number = 9
)

// Field numbers of Stamp.
const sentAtField, notBeforeField = 1, 2

// maxStampSize is two fields, each with a tag of 1 byte and a varint of up to 10.
const maxStampSize = 2 * (1 + 10)

// AppendStamp appends the first field of a ClientFrame or a ServerFrame.
func AppendStamp(frame []byte, sentAtUs, notBeforeUs int64) []byte {
	fields := AppendVarint(make([]byte, 0, maxStampSize), sentAtField, uint64(sentAtUs))
	return AppendBytes(frame, stampField, AppendVarint(fields, notBeforeField, uint64(notBeforeUs)))
}

// ReadStamp reads the first field of a ClientFrame or a ServerFrame into stamp. It reports false if
// that field is absent or has any content besides the known fields in ascending order.
func (r *Fields) ReadStamp(stamp *pb.Stamp) (isDecoded bool) {
	fields := r.ReadBytes(stampField)
	stamp.SentAtUs, stamp.NotBeforeUs = int64(fields.ReadVarint(sentAtField)), int64(fields.ReadVarint(notBeforeField))
	return fields != nil && len(fields) == 0
}
