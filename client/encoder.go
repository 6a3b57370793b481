package client

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// These functions append the fields of a ClientFrame, so that a keep-alive needs no reflection and no allocation.

// scratchSize holds a Stamp or a KeyAcknowledgement.
const scratchSize = 32

// Field numbers of ClientFrame and ServerFrame.
const stampField, messagesField = 1, 2

// Field numbers of ClientMessage.
const keepAliveField, acknowledgementField = 6, 9

func appendStamp(frame []byte, stamp *pb.Stamp) []byte {
	fields := appendVarintField(make([]byte, 0, scratchSize), 1, uint64(stamp.SentAtUs))
	return appendBytesField(frame, stampField, appendVarintField(fields, 2, uint64(stamp.NotBeforeUs)))
}

// appendMessage appends an encoded ClientMessage.
func appendMessage(frame, encoded []byte) []byte {
	return appendBytesField(frame, messagesField, encoded)
}

func appendKeepAlive(frame []byte) []byte {
	return appendMessage(frame, appendBytesField(make([]byte, 0, scratchSize), keepAliveField, nil))
}

func appendAcknowledgement(frame []byte, keyCount uint64) []byte {
	fields := appendVarintField(make([]byte, 0, scratchSize), 1, keyCount)
	return appendMessage(frame, appendBytesField(make([]byte, 0, scratchSize), acknowledgementField, fields))
}

// appendVarintField omits a zero value, as proto.Marshal does.
func appendVarintField(output []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return output
	}
	return protowire.AppendVarint(protowire.AppendTag(output, number, protowire.VarintType), value)
}

func appendBytesField(output []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(output, number, protowire.BytesType), value)
}
