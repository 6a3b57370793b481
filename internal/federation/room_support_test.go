package federation

import (
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestRoomSupportIsLearnedWithoutALink(t *testing.T) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		f.stopServers()
		var hasOlderNodes atomic.Bool
		hasOlderNodes.Store(true)
		nameA, nameB, nameC := f.servers[0].name, f.servers[1].name, f.servers[2].name
		a := f.startInstance(nameA, nameA, f.directory, 0, func(options *Options) { options.HasOlderNodes = func() bool { return false } })
		defer a.stop()
		defer f.startInstance(nameB, nameB, f.directory, 0, func(options *Options) { options.HasOlderNodes = hasOlderNodes.Load }).stop()
		waitForSupport := func(name string, expected RoomSupport, timeout time.Duration) {
			waitUntil(t, "the support of "+name, timeout, func() bool { return a.GetRoomSupport(name) == expected })
		}
		waitForSupport(nameB, SupportPartial, time.Second)
		waitForSupport(nameC, SupportUnreachable, handshakeTimeout+time.Second)
		hasOlderNodes.Store(false)
		waitForSupport(nameB, SupportFull, time.Second)
		hasOlderNodes.Store(true)
		waitForSupport(nameB, SupportPartial, time.Second)
	})
}

func TestHelloWithoutARoomVersionHasNoSupport(t *testing.T) {
	if actual := readRoomSupport(&pb.LinkHello{}); actual != SupportNone {
		t.Errorf("the support is %d, expected SupportNone", actual)
	}
}
