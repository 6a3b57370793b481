package edge

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *testDevice) applyLease(keepAliveAt clock.Time) {
	leases := []*pb.Lease{{MembershipId: d.id[:], KeepAliveAtUs: int64(keepAliveAt)}}
	d.server.applyBatch(&pb.CoreBatch{Leases: &pb.LeaseUpdate{Leases: leases, AsOfUs: int64(d.server.call.clock.Now())}})
}

// addLeasedDevice returns an attached device whose lease counts from now.
func (c *testCall) addLeasedDevice() *testDevice {
	d := c.newDevice("a", false)
	d.applyLease(c.clock.Now())
	c.publish(&pb.RoomUpdate{Entries: []*pb.RoomEntry{d.entry}})
	d.connect(false)
	return d
}

func (v deviceView) getKeepAliveTime() (keepAliveAt clock.Time) {
	for _, frame := range v.frames {
		for _, message := range frame.Messages {
			keepAliveAt = max(keepAliveAt, clock.Time(message.GetSnapshot().GetKeepAliveAtUs()), clock.Time(message.GetDelta().GetKeepAliveAtUs()))
		}
	}
	return keepAliveAt
}

func TestReplyDatesTheLastAppliedKeepAliveWithItsCreditInOneWrite(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, appliedAt := c.addLeasedDevice(), c.clock.Now()
		frameCount := len(d.waitForView(limits.KeepAliveInterval).frames)
		for index, isApplied := range []bool{true, true, false, false, false} {
			sentAt := c.clock.Now()
			d.sendKeepAlive()
			if actual := d.getView().getKeepAliveTime(); actual != appliedAt.Add(limits.LossCredit) {
				c.Errorf("reply %d dates %d, expected %d", index, actual, appliedAt.Add(limits.LossCredit))
			}
			if isApplied {
				d.applyLease(sentAt)
				appliedAt = sentAt
			}
			if count := len(d.waitForView(limits.KeepAliveInterval).frames) - frameCount; count != index+1 {
				c.Errorf("%d keep-alives caused %d writes, expected one each", index+1, count)
			}
		}
	})
}

// The lease may fire before the core gets that keep-alive, or notices the loss of the edge.
func TestKeepAliveNearTheEndOfALeaseGetsNoCredit(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d, appliedAt := c.addLeasedDevice(), c.clock.Now()
		d.waitForView(limits.LeaseDelay - limits.MaxHandoverAge)
		d.sendKeepAlive()
		if actual := d.getView().getKeepAliveTime(); actual != appliedAt {
			c.Errorf("the reply dates %d, expected %d", actual, appliedAt)
		}
	})
}

func TestLateKeepAliveIsDatedOnceItIsApplied(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		current := c.addLeasedDevice()
		current.waitForView(2 * limits.KeepAliveInterval)
		sentAt := c.clock.Now()
		for _, d := range c.devices {
			d.sendKeepAlive()
			d.applyLease(sentAt)
		}
		if actual := current.waitForView(time.Second / 2).getKeepAliveTime(); actual != sentAt {
			c.Errorf("the device has the date %d, expected %d", actual, sentAt)
		}
	})
}

func TestLeaseReplicaIsCompleteOrAbsent(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		a := c.servers["a"]
		if described := a.edge.DescribeLeases(limits.MaxHandoverAge); described != nil {
			c.Errorf("an edge without an update describes %v, expected nil", described)
		}
		ended, omitted, unresumed := c.addLeasedDevice(), c.addLeasedDevice(), c.addLeasedDevice()
		requireLeaseCount := func(expected int) {
			c.Helper()
			if described := a.edge.DescribeLeases(limits.MaxHandoverAge); len(described.GetLeases()) != expected {
				c.Fatalf("the replica is %v, expected %d leases", described, expected)
			}
		}
		asOf := int64(c.clock.Now())
		a.applyBatch(&pb.CoreBatch{Leases: &pb.LeaseUpdate{AsOfUs: asOf, Leases: []*pb.Lease{{MembershipId: ended.id[:], HasEnded: true}}}})
		requireLeaseCount(2)
		omitted.disconnect()
		a.link.Close(errors.New("deposed"))
		a.connectCore()
		a.applyBatch(&pb.CoreBatch{IsComplete: true, Leases: &pb.LeaseUpdate{AsOfUs: asOf, Leases: []*pb.Lease{{MembershipId: unresumed.id[:]}}}})
		requireLeaseCount(1)
		if keepAliveAt := a.edge.DescribeLeases(limits.MaxHandoverAge).Leases[0].KeepAliveAtUs; keepAliveAt != 0 {
			c.Errorf("the unresumed membership has the keep-alive %d, expected 0", keepAliveAt)
		}
		time.Sleep(limits.MaxHandoverAge + time.Millisecond)
		requireLeaseCount(0)
	})
}

func TestDescribedKeepAlivesOmitTheDevicesOfOtherEdges(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		local, elsewhere := c.addLeasedDevice(), c.newDevice("a", false)
		elsewhere.applyLease(c.clock.Now())
		time.Sleep(time.Second)
		local.sendKeepAlive()
		local.server.edge.MergeKeepAlives(&pb.LeaseUpdate{Leases: []*pb.Lease{{MembershipId: elsewhere.id[:], KeepAliveAtUs: int64(c.clock.Now())}}})
		leases := local.server.edge.DescribeKeepAlives().Leases
		if len(leases) != 1 || string(leases[0].MembershipId) != string(local.id[:]) || clock.Time(leases[0].KeepAliveAtUs) != c.clock.Now() {
			c.Errorf("the described leases are %v, expected only that of %v at %d", leases, local.id, c.clock.Now())
		}
	})
}
