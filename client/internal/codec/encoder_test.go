package codec

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEncodingEqualsMarshal(t *testing.T) {
	for _, value := range []int64{0, 1, 300, math.MaxInt64, -1} {
		stamp := &pb.Stamp{SentAtUs: value, NotBeforeUs: value / 2}
		expected, err := proto.Marshal(&pb.ClientFrame{Stamp: stamp, Messages: []*pb.ClientMessage{
			{Body: &pb.ClientMessage_KeyAcknowledgement{KeyAcknowledgement: &pb.KeyAcknowledgement{KeyCount: uint64(value)}}},
			{Body: &pb.ClientMessage_KeepAlive{KeepAlive: &pb.KeepAlive{}}},
		}})
		if encoded := AppendKeepAlive(AppendAcknowledgement(wire.AppendStamp(nil, stamp.SentAtUs, stamp.NotBeforeUs), uint64(value))); err != nil || !bytes.Equal(encoded, expected) {
			t.Errorf("the frame for %d is %x, expected %x; error: %v", value, encoded, expected, err)
		}
	}
}
