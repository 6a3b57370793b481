package client

import "github.com/rollcall/rollcall/internal/wire"

// These functions append the fields of a ClientFrame, so that a keep-alive needs no reflection and no allocation.

// scratchSize holds a ClientMessage with a KeyAcknowledgement.
const scratchSize = 32

// appendMessage appends an encoded ClientMessage.
func appendMessage(frame, encoded []byte) []byte {
	return wire.AppendBytes(frame, wire.MessagesField, encoded)
}

func appendKeepAlive(frame []byte) []byte {
	return appendMessage(frame, wire.AppendBytes(make([]byte, 0, scratchSize), wire.KeepAliveField, nil))
}

func appendAcknowledgement(frame []byte, keyCount uint64) []byte {
	fields := wire.AppendVarint(make([]byte, 0, scratchSize), 1, keyCount)
	return appendMessage(frame, wire.AppendBytes(make([]byte, 0, scratchSize), wire.KeyAcknowledgementField, fields))
}
