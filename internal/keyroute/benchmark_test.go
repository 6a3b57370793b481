//go:build unix

package keyroute

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The benchmarks run the 25 routers of a call of 2,000 senders in one process, and divide by that
// process's CPU time. They include decoding the client frames, splitting, encoding and decoding the
// peer messages, copying into each connection's queue, acknowledgements, reports, garbage
// collection, and the check of every delivered byte. They exclude TLS, WebSocket framing and
// system calls.
const (
	benchmarkServerCount = 25
	benchmarkMemberCount = 2000
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// encodeClientFrame returns one frame with sender's key for all recipients, bundleSize to a message.
func (c *testCall) encodeClientFrame(sender int, reportID uint32, recipients []int, bundleSize int) []byte {
	var frame pb.ClientFrame
	for chunk := range slices.Chunk(recipients, bundleSize) {
		frame.Messages = append(frame.Messages, &pb.ClientMessage{Body: &pb.ClientMessage_KeyBundle{KeyBundle: c.makeBundle(sender, reportID, chunk...)}})
	}
	encoded, _ := proto.Marshal(&frame)
	return encoded
}

func (c *testCall) routeClientFrame(sender int, encoded []byte) {
	var frame pb.ClientFrame
	if err := proto.Unmarshal(encoded, &frame); err != nil {
		c.t.Fatal(err)
	}
	for _, message := range frame.GetMessages() {
		if err := c.devices[sender].RouteBundle(message.GetKeyBundle()); err != nil {
			c.t.Fatal(err)
		}
	}
}

// receiveKeys verifies and acknowledges the keys of recipient until it has had expectedCount.
func (c *testCall) receiveKeys(recipient int, expectedCount uint64) {
	device := c.devices[recipient]
	for deadline := time.Now().Add(time.Minute); device.getKeyCount() < expectedCount; time.Sleep(timeoutResolution) {
		if time.Now().After(deadline) {
			c.t.Fatalf("member %d has %d keys, expected %d", recipient, device.getKeyCount(), expectedCount)
		}
	}
	_, keyCount := c.verifyKeys(recipient)
	device.Acknowledge(keyCount)
}

func (d *testDevice) getKeyCount() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.keyCount
}

// runBenchmark has every sender send its key to recipients in each iteration.
func runBenchmark(b *testing.B, recipients []int, bundleSize int, reportID uint32) {
	// Devices read after this many senders, which is one rotationBatch of a rotation that takes 4 s.
	const sendersPerRead = 25
	c := newTestCall(b, clock.System{}, benchmarkServerCount, benchmarkMemberCount)
	frames, frameSize := make([][]byte, benchmarkMemberCount), 0
	for sender := range frames {
		frames[sender] = c.encodeClientFrame(sender, reportID, recipients, bundleSize)
		frameSize += len(frames[sender])
	}
	time.Sleep(joinDuration)
	keyCount, startedAt := uint64(0), readCPUTime(b)
	for b.Loop() {
		for sender, frame := range frames {
			c.routeClientFrame(sender, frame)
			if keyCount++; keyCount%sendersPerRead == 0 && len(recipients) > 1 || sender == len(frames)-1 {
				for _, recipient := range recipients {
					c.receiveKeys(recipient, keyCount)
				}
			}
		}
	}
	deliveryCount := float64(keyCount) * float64(len(recipients))
	b.ReportMetric(deliveryCount/(readCPUTime(b)-startedAt).Seconds(), "deliveries/cpu-s")
	b.ReportMetric(float64(frameSize*b.N)/deliveryCount, "uplink-B/key")
	b.ReportMetric(float64(c.payloadSize.Load())/deliveryCount, "peer-B/key")
	b.ReportMetric(float64(c.payloadCount.Load())/float64(b.N), "peer-payloads/op")
}

func BenchmarkRotation(b *testing.B) {
	recipients := listMembers(benchmarkMemberCount)
	b.Run("bundles", func(b *testing.B) { runBenchmark(b, recipients, limits.MaxCallSize, 7) })
	b.Run("bundles without reports", func(b *testing.B) { runBenchmark(b, recipients, limits.MaxCallSize, 0) })
	b.Run("one message per recipient without reports", func(b *testing.B) { runBenchmark(b, recipients, 1, 0) })
}

// BenchmarkJoin has every sender send one key to the same device.
func BenchmarkJoin(b *testing.B) { runBenchmark(b, []int{0}, 1, 0) }
