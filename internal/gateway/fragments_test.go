package gateway

import (
	"bytes"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLargeFrameIsFragmentedOnlyOnRequest(t *testing.T) {
	for _, test := range []struct {
		subprotocol           string
		isRequested, expected bool
	}{{binarySubprotocol, true, true}, {binarySubprotocol, false, false}, {jsonSubprotocol, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			h := startHarness(t)
			d, hello := h.dial(test.subprotocol), newHello(h.issueToken("alice", time.Hour), "phone")
			hello.GetHello().AcceptsFragments = test.isRequested
			d.send(hello)
			if actual := d.receiveMessage().GetWelcome().GetSendsFragments(); actual != test.expected {
				t.Fatalf("%+v: sends_fragments is %v", test, actual)
			}
			for _, size := range []int{maxFragmentSize, maxFragmentSize + 1, 10 * maxFragmentSize, 2 * maxChunkSize} {
				keys := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{}).Read(keys) // It never fails.
				h.getSession("phone").Write(Frame{Keys: keys, NeedsAcknowledgement: true})
				frame := d.receiveFrame()
				if test.expected && size > maxFragmentSize {
					frame = d.joinFragments(frame)
				}
				if !bytes.Equal(frame.Keys, keys) || !frame.AcknowledgeKeys || frame.Stamp == nil {
					t.Errorf("%+v: the frame with %d bytes of keys has changed", test, size)
				}
			}
		})
	}
}

func (d *device) joinFragments(next *pb.ServerFrame) *pb.ServerFrame {
	var encoded []byte
	for ; ; next = d.receiveFrame() {
		if size := len(next.Fragment); size == 0 || size > maxFragmentSize {
			d.Fatalf("a fragment has %d bytes, expected 1 to %d", size, maxFragmentSize)
		}
		if encoded = append(encoded, next.Fragment...); next.IsLastFragment {
			break
		}
	}
	frame := new(pb.ServerFrame)
	checkNoError(d, proto.Unmarshal(encoded, frame))
	return frame
}

type writeRecorder struct {
	net.Conn
	sizes []int
}

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.sizes = append(r.sizes, len(data))
	return len(data), nil
}

func TestFragmentsHaveSmallTLSRecords(t *testing.T) {
	socket := &writeRecorder{}
	c := &connection{socket: socket, codec: binaryCodec{}}
	checkNoError(t, c.writeSocket(make([]byte, 2*maxFragmentSize+1)))
	c.enableFragments()
	checkNoError(t, c.writeSocket(make([]byte, 2*maxFragmentSize+1)))
	if expected := []int{2*maxFragmentSize + 1, maxFragmentSize, maxFragmentSize, 1}; !slices.Equal(socket.sizes, expected) {
		t.Errorf("the writes have %v bytes, expected %v", socket.sizes, expected)
	}
}
