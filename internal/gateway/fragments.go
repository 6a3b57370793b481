package gateway

import (
	"bytes"
	"slices"

	"github.com/gobwas/ws"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P8: a script sees no byte of a WebSocket message or of a TLS record until it is whole, so on a slow link it cannot
// tell a large frame from a hung node. A device that asks for fragments gets both in small sizes.

// maxFragmentSize arrives within a device's silence timeout at 16 kbit/s, even if it spans two TLS records.
const maxFragmentSize = 2 << 10

// fragmentingCodec is the binary subprotocol with Hello.accepts_fragments.
type fragmentingCodec struct{ binaryCodec }

func (c fragmentingCodec) writeFrame(output *bytes.Buffer, frame outboundFrame) (int, error) {
	if len(frame.Messages)+len(frame.Keys) <= maxFragmentSize {
		return c.binaryCodec.writeFrame(output, frame)
	}
	parts := frame.listParts(nil)
	encoded := slices.Concat(parts[:]...)
	if err := checkFrameSize(len(encoded)); err != nil {
		return 0, err
	}
	for start := 0; start < len(encoded); start += maxFragmentSize {
		end := min(start+maxFragmentSize, len(encoded))
		writeMessage(output, ws.OpBinary, wire.Encode(&pb.ServerFrame{Fragment: encoded[start:end], IsLastFragment: end == len(encoded)}))
	}
	return len(encoded), nil
}

// enableFragments reports whether the connection's subprotocol has fragments. Only its reader may call it.
func (c *connection) enableFragments() bool {
	if c.codec.getOpCode() != ws.OpBinary {
		return false
	}
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	c.codec = fragmentingCodec{}
	c.hasSmallRecords.Store(true)
	return true
}

// writeSocket passes data to TLS, which ends a record with each write.
func (c *connection) writeSocket(data []byte) error {
	for c.hasSmallRecords.Load() && len(data) > maxFragmentSize {
		if _, err := c.socket.Write(data[:maxFragmentSize]); err != nil {
			return err
		}
		data = data[maxFragmentSize:]
	}
	_, err := c.socket.Write(data)
	return err
}
