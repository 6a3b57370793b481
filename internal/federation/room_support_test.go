package federation

import (
	"fmt"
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
		waitForSupport(nameB, SupportOutdated, time.Second) // It has stated SupportFull while c is unreachable.
		hasOlderNodes.Store(true)
		waitForSupport(nameB, SupportPartial, time.Second)
	})
}

// c is stopped, as for a rollback, before b completes its upgrade.
func TestRoomSupportIsProbedAgainAfterTheLastUpgrade(t *testing.T) {
	for isStopped, expected := range map[bool]RoomSupport{true: SupportUnreachable, false: SupportFull} {
		t.Run(fmt.Sprint("isStopped ", isStopped), func(t *testing.T) { verifySupportAfterLastUpgrade(t, isStopped, expected) })
	}
}

func verifySupportAfterLastUpgrade(t *testing.T, isStopped bool, expected RoomSupport) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		f.stopServers()
		var hasOlderNodes atomic.Bool
		hasOlderNodes.Store(true)
		nameA, nameB, nameC := f.servers[0].name, f.servers[1].name, f.servers[2].name
		c := f.startInstance(nameC, nameC, f.directory, 0, func(*Options) {})
		defer f.startInstance(nameB, nameB, f.directory, 0, func(options *Options) { options.HasOlderNodes = hasOlderNodes.Load }).stop()
		a := f.startInstance(nameA, nameA, f.directory, 0, func(options *Options) { options.HasOlderNodes = func() bool { return false } })
		defer a.stop()
		time.Sleep(2 * time.Second)
		if isStopped {
			c.stop()
		} else {
			defer c.stop()
		}
		hasOlderNodes.Store(false)
		waitUntil(t, "the support of "+nameB, time.Second, func() bool { return a.GetRoomSupport(nameB) == SupportFull })
		if isStopped && a.GetRoomSupport(nameC) == SupportFull {
			t.Fatalf("%s has SupportFull from before the upgrade of %s", nameC, nameB)
		}
		waitUntil(t, "the support of "+nameC, handshakeTimeout+time.Second, func() bool { return a.GetRoomSupport(nameC) == expected })
	})
}

func TestHelloWithoutARoomVersionHasNoSupport(t *testing.T) {
	if actual := readRoomSupport(&pb.LinkHello{}); actual != SupportNone {
		t.Errorf("the support is %d, expected SupportNone", actual)
	}
}
