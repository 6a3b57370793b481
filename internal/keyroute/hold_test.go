package keyroute

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlyMessagesWaitForTheirAuthor(t *testing.T) {
	runCall(t, 2, 1, func(c *testCall) {
		for _, member := range []int{1, 3} {
			c.addMember(1, member, true)
			c.attach(member)
			c.sendBundle(member, 7, 0)
		}
		if err := c.devices[1].RouteRequest(&pb.KeyRequest{Members: []uint32{getHandle(1, 0)}}); err != nil {
			t.Fatal(err)
		}
		c.requireReports(1, 7)
		c.requireKeys(0)
		c.addMember(0, 1, true)
		c.devices[0].Acknowledge(c.requireKeys(0, 1))
		c.requireReports(1, 7, 0)
		if _, requesters := c.devices[0].takeMessages(0); !slices.Equal(requesters, []uint32{getHandle(0, 1)}) {
			t.Errorf("the requesters are %v, expected member 1", requesters)
		}

		time.Sleep(holdTimeout + timeoutResolution)
		c.addMember(0, 3, true)
		c.requireKeys(0)
		c.requireReports(3, 7)
	})
}

func TestKeyWaitsForAnEntryThatAHealDelays(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		c.addMember(0, 1, false)
		c.sendBundle(1, 0, 0)
		time.Sleep(9 * time.Second)
		c.requireKeys(0)
		c.addMember(0, 1, true)
		c.requireKeys(0, 1)
	})
}

func TestEarlyKeyWaitsForSenderUpdateAndForRecipient(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		c.addMember(0, 1, false)
		c.sendBundle(1, 0, 0)
		c.requireKeys(0)
		c.addMember(0, 1, true)
		c.requireKeys(0, 1)

		c.addMember(1, 2, true)
		c.sendBundle(1, 7, 2)
		c.requireReports(1, 7, 0)
		c.addMember(0, 2, true)
		c.attach(2)
		c.requireKeys(2, 1)
	})
}

func TestHeldMessagesAreBoundedForEachPeer(t *testing.T) {
	runCall(t, 3, 1, func(c *testCall) {
		router, payload := c.routers[0], encodePeerBundle(1, 0)
		encoded, _ := protowire.ConsumeBytes(payload)
		capacity := maxHeldSize / (len(encoded) + heldOverheadSize)
		if err := router.HandlePeerMessage(formatServerName(1), slices.Repeat(payload, capacity+1)); err != nil {
			t.Fatal(err)
		}
		if err := router.HandlePeerMessage(formatServerName(2), encodePeerBundle(2, 0)); err != nil {
			t.Fatal(err)
		}
		c.addMember(0, 2, true)
		c.requireKeys(0, 2)
		c.addMember(0, 1, true)
		c.requireKeys(0, slices.Repeat([]int{1}, capacity)...)

		if err := router.HandlePeerMessage(formatServerName(1), encodePeerBundle(4, 0)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * holdTimeout)
		if size := router.getPeer(formatServerName(1)).heldSize.Load(); size != 0 || len(c.calls[0].held.take(getMembershipID(4).GetPrefix())) != 0 {
			t.Errorf("a message is still held after the timeout, with %d bytes", size)
		}
	})
}
