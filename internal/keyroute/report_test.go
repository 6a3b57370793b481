package keyroute

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestReportWaitsForEveryAttachedRecipient(t *testing.T) {
	runCall(t, 4, 12, func(c *testCall) {
		c.devices[5].Detach()
		c.calls[3].Close()
		c.sendBundle(8, 0, 1)
		earlierKeyCount := c.requireKeys(1, 8)
		c.sendBundle(0, 7, 4, 1, 5, 9, 2, 3)
		c.requireReports(0, 7, 3)
		c.requireUnconfirmed(0, 3)
		c.devices[9].Acknowledge(c.requireKeys(9, 0))
		c.devices[1].Acknowledge(earlierKeyCount)
		c.requireReports(0, 7)
		c.devices[1].Acknowledge(c.requireKeys(1, 0))
		c.requireReports(0, 7, 1)
		c.requireUnconfirmed(0, 5)
		c.devices[4].Detach()
		c.requireReports(0, 7, 0)
		c.requireUnconfirmed(0, 4)

		time.Sleep(silenceTimeout - 100*time.Millisecond)
		c.requireReports(0, 7)
		time.Sleep(acknowledgementTimeout)
		c.requireReports(0, 7, 2)
		c.requireUnconfirmed(0, 2)
		c.devices[2].Acknowledge(c.requireKeys(2, 0))
		time.Sleep(time.Second)
		c.requireReports(0, 7)
	})
}

func TestReportWaitsForADeviceThatSendsKeepAlives(t *testing.T) {
	runCall(t, 1, 2, func(c *testCall) {
		sendKeepAlives := func() {
			for range 3 {
				time.Sleep(limits.KeepAliveInterval)
				c.devices[1].ObserveKeepAlive()
			}
		}
		c.sendBundle(0, 7, 1)
		sendKeepAlives()
		c.requireReports(0, 7)
		c.devices[1].Acknowledge(c.requireKeys(1, 0))
		c.requireReports(0, 7, 0)
		c.requireUnconfirmed(0)

		c.sendBundle(0, 8, 1)
		sendKeepAlives()
		time.Sleep(reportTimeout + acknowledgementTimeout - 3*limits.KeepAliveInterval)
		c.requireReports(0, 8, 0)
		c.requireUnconfirmed(0, 1)

		time.Sleep(silenceTimeout)
		c.sendBundle(0, 9, 1)
		time.Sleep(acknowledgementTimeout - 50*time.Millisecond)
		c.requireReports(0, 9)
		time.Sleep(100 * time.Millisecond)
		c.requireReports(0, 9, 0)
		c.requireUnconfirmed(0, 1)
	})
}

func TestDeferredReportAsksForAnAcknowledgementAtTheNextKeepAlive(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		requireRequestCount := func(expected int32) {
			t.Helper()
			if count := c.devices[1].acknowledgementRequestCount.Load(); count != expected {
				t.Fatalf("the recipient was asked for %d acknowledgements, expected %d", count, expected)
			}
		}
		bundle := c.makeBundle(0, 7, 1)
		bundle.CanDeferReport = true
		if err := c.devices[0].RouteBundle(bundle); err != nil {
			t.Fatal(err)
		}
		c.requireReports(0, 7)
		requireRequestCount(0)
		c.devices[1].ObserveKeepAlive()
		c.devices[1].Acknowledge(c.requireKeys(1, 0))
		c.requireReports(0, 7, 1)
		c.devices[1].ObserveKeepAlive()
		requireRequestCount(1)
	})
}

func TestBusyRouterSendsDeferredReportsWithOtherTraffic(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		for _, router := range c.routers {
			router.promptReports.SetBurst(0)
		}
		deliverKey := func(reportID uint32, canDeferReport bool) {
			bundle := c.makeBundle(0, reportID, 1)
			bundle.CanDeferReport = canDeferReport
			if err := c.devices[0].RouteBundle(bundle); err != nil {
				t.Fatal(err)
			}
			waitForFlushes()
			c.devices[1].Acknowledge(c.requireKeys(1, 0))
			waitForFlushes()
		}
		deliverKey(7, true)
		if count := c.payloadCount.Load(); count != 1 {
			t.Fatalf("the servers exchanged %d payloads, expected only the bundle", count)
		}
		time.Sleep(deferredReportDelay)
		c.requireReports(0, 7)
		c.devices[0].ObserveKeepAlive()
		c.requireReports(0, 7, 1)

		deliverKey(8, true)
		deliverKey(9, false)
		c.requireReports(0, 8, 1)
		deliverKey(10, false)
		c.requireReports(0, 10, 1)

		// A device that sends no keep-alive cannot accumulate reports, not even under one ID.
		for range maxWaitingReportCount {
			deliverKey(11, true)
		}
		time.Sleep(deferredReportDelay)
		c.requireReports(0, 11, slices.Repeat([]int{1}, maxWaitingReportCount)...)
	})
}

func TestDeferredReportOfALargeCallWaitsForNoKeepAlive(t *testing.T) {
	runCall(t, 2, 1000, func(c *testCall) {
		for _, router := range c.routers {
			router.promptReports.SetBurst(0)
		}
		bundle := c.makeBundle(0, 7, 1)
		bundle.CanDeferReport = true
		if err := c.devices[0].RouteBundle(bundle); err != nil {
			t.Fatal(err)
		}
		waitForFlushes()
		c.devices[1].Acknowledge(c.requireKeys(1, 0))
		time.Sleep(2 * deferredReportDelay)
		waitForFlushes()
		c.requireReports(0, 7, 1)
	})
}

func TestConditionalRequestReachesOnlySendersWithUnconfirmedKeys(t *testing.T) {
	const confirmed, awaited, unconfirmed, unreported = 0, 2, 4, 6
	runCall(t, 2, 7, func(c *testCall) {
		c.sendBundle(unconfirmed, 7, 1)
		c.attach(1)
		c.sendBundle(confirmed, 7, 1)
		c.sendBundle(unreported, 0, 1)
		c.devices[1].Acknowledge(c.requireKeys(1, confirmed, unreported))
		c.sendBundle(awaited, 7, 1)
		senders := []int{confirmed, awaited, unconfirmed, unreported}
		if err := c.devices[1].RouteRequest(&pb.KeyRequest{Members: c.makeBundle(1, 0, senders...).GetRecipients(), IsConditional: true}); err != nil {
			t.Fatal(err)
		}
		waitForFlushes()
		for _, sender := range senders {
			if _, requesters := c.devices[sender].takeMessages(0); (len(requesters) == 0) != (sender == confirmed) {
				t.Errorf("member %d got the requesters %v", sender, requesters)
			}
		}
	})
}

func TestReportForAnEarlierConnectionDisplacesNoOther(t *testing.T) {
	runCall(t, 2, 2, func(c *testCall) {
		c.sendBundle(0, 7, 1)
		c.attach(0)
		c.sendBundle(0, 8, 1)
		c.devices[1].Acknowledge(c.requireKeys(1, 0, 0))
		c.requireReports(0, 8, 1)
	})
}

func TestDetachedEndpointIsSentNothing(t *testing.T) {
	runCall(t, 1, 2, func(c *testCall) {
		c.sendBundle(0, 7, 1)
		c.devices[0].Detach()
		c.devices[1].Acknowledge(c.requireKeys(1, 0))
		c.requireReports(0, 7)
	})
}

func TestDeviceThatNeverAcknowledgesUsesBoundedMemory(t *testing.T) {
	runCall(t, 1, 2, func(c *testCall) {
		for range 20_000 {
			c.devices[1].ObserveKeepAlive()
			c.sendBundle(0, 7, 1)
		}
		pendingCount := int(reportTimeout / (4 * coalescingInterval))
		if size := cap(c.devices[1].unacknowledged); size > 5*pendingCount {
			t.Errorf("the list has room for %d keys, while %d are pending", size, pendingCount)
		}
	})
}
