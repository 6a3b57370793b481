package federation

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
)

// errProtocol marks input that no correct peer sends.
var errProtocol = errors.New("protocol violation")

// frameKind is the first byte of a frame. Its fields follow as unsigned varints.
type frameKind byte

const (
	// frameStamp starts every write: sent_at_us, not_before_us, and 1 if the writer requires the link.
	frameStamp frameKind = iota
	// frameBegin starts a message: lane, message size, microseconds between Send and the stamp, and
	// the size of the chunk that follows.
	frameBegin
	// frameContinue continues a message: lane, and the size of the chunk that follows.
	frameContinue
	// frameProbe asks for a frameAck: probe number.
	frameProbe
	// frameAck answers the latest frameProbe: its number, and its arrival on the writer's clock.
	frameAck
	// frameCredit reports progress of the writer's Handler: lane, and the total cost consumed.
	frameCredit
	// frameControl carries a LinkControl: the size of the encoding that follows.
	frameControl
	// frameSwitch is the last frame on a connection whose link continues on another.
	frameSwitch
	frameKindCount
)

var frameFieldCounts = [frameKindCount]int{
	frameStamp: 3, frameBegin: 4, frameContinue: 2, frameProbe: 1, frameAck: 2, frameCredit: 2, frameControl: 1,
}

// maxFrameField keeps sums and conversions to time.Duration of fields from overflowing.
const maxFrameField = math.MaxInt64 >> 11

type frame struct {
	kind   frameKind
	fields [4]int64 // each from 0 to maxFrameField
}

func appendFrame(buffer []byte, kind frameKind, fields ...int64) []byte {
	buffer = append(buffer, byte(kind))
	for _, field := range fields {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return buffer
}

func readFrame(reader *bufio.Reader) (frame, error) {
	kind, err := reader.ReadByte()
	if err != nil {
		return frame{}, err
	}
	if frameKind(kind) >= frameKindCount {
		return frame{}, fmt.Errorf("%w: unknown frame kind %d", errProtocol, kind)
	}
	decoded := frame{kind: frameKind(kind)}
	for index := range frameFieldCounts[kind] {
		field, err := binary.ReadUvarint(reader)
		if err != nil {
			return frame{}, err
		}
		if field > maxFrameField {
			return frame{}, fmt.Errorf("%w: field %d of frame kind %d is %d, limit is %d", errProtocol, index, kind, field, maxFrameField)
		}
		decoded.fields[index] = int64(field)
	}
	return decoded, nil
}

// appendControl appends a frameControl. The messages of the handshake use the same framing.
func appendControl(buffer []byte, message proto.Message) []byte {
	encoded := wire.Encode(message) // formatReason removes invalid UTF-8.
	return append(appendFrame(buffer, frameControl, int64(len(encoded))), encoded...)
}

// readControlPayload decodes the payload of a frameControl. Memory grows with the bytes received,
// not with the size that the peer states.
func readControlPayload(reader io.Reader, size, maxSize int64, message proto.Message) error {
	if size > maxSize {
		return fmt.Errorf("%w: control message has %d bytes, limit is %d", errProtocol, size, maxSize)
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, size))
	if err != nil {
		return err
	}
	if int64(len(encoded)) < size {
		return io.ErrUnexpectedEOF
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("%w: %w", errProtocol, err)
	}
	return nil
}

// formatReason returns the text of err as bounded, valid UTF-8, for a peer or a status.
func formatReason(err error) string {
	const maxRuneCount = 500
	runes := []rune(err.Error())
	return string(runes[:min(len(runes), maxRuneCount)])
}
