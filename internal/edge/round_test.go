package edge

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// slowConnection takes writeDuration for each write, as a system call does.
type slowConnection struct {
	gateway.Connection
	writeCount *atomic.Int64
}

const writeDuration = 40 * time.Microsecond

func (c slowConnection) Write(gateway.Frame) {
	time.Sleep(writeDuration)
	c.writeCount.Add(1)
}

func TestLargeRoundIsWrittenInParallel(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		const deviceCount = maxWriterCount*minWriterShare + 1
		devices := c.addDevices("a", deviceCount, true)
		time.Sleep(joinDuration)
		var writeCount atomic.Int64
		for _, d := range devices {
			d.session.mutex.Lock()
			d.session.connection = slowConnection{d.session.connection, &writeCount}
			d.session.mutex.Unlock()
		}
		c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{c.newDevice("b", false).entry}})
		time.Sleep((minWriterShare+1)*writeDuration + time.Microsecond)
		if count := writeCount.Load(); count != deviceCount {
			t.Errorf("%d devices were written to, expected %d", count, deviceCount)
		}
	})
}
