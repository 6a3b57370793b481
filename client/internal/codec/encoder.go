package codec

import "github.com/rollcall/rollcall/internal/wire"

// These functions append the fields of a ClientFrame, so that a keep-alive needs no reflection and no allocation.

// scratchSize holds a ClientMessage with a KeyAcknowledgement.
const scratchSize = 32

// AppendMessage appends an encoded ClientMessage.
func AppendMessage(frame, encoded []byte) []byte {
	return wire.AppendBytes(frame, wire.MessagesField, encoded)
}

// AppendKeepAlive appends a ClientMessage with a KeepAlive.
func AppendKeepAlive(frame []byte) []byte {
	return AppendMessage(frame, wire.AppendBytes(make([]byte, 0, scratchSize), wire.KeepAliveField, nil))
}

// AppendAcknowledgement appends a ClientMessage with a KeyAcknowledgement.
func AppendAcknowledgement(frame []byte, keyCount uint64) []byte {
	fields := wire.AppendVarint(make([]byte, 0, scratchSize), 1, keyCount)
	return AppendMessage(frame, wire.AppendBytes(make([]byte, 0, scratchSize), wire.KeyAcknowledgementField, fields))
}
