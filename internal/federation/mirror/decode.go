package mirror

import (
	"fmt"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxFieldCount is the number of protobuf fields in the largest valid message, an inventory of maxSegmentCount
// segments.
const maxFieldCount = 4*maxSegmentCount + 3

func decodeMessage(payload []byte) (*pb.MirrorMessage, error) {
	message := new(pb.MirrorMessage)
	return message, wire.Decode(payload, message, maxFieldCount)
}

func decodeIncarnation(encoded []byte) (event.Incarnation, error) {
	if len(encoded) != len(event.Incarnation{}) {
		return event.Incarnation{}, fmt.Errorf("incarnation has %d bytes, expected %d", len(encoded), len(event.Incarnation{}))
	}
	return event.Incarnation(encoded), nil
}
