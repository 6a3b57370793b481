package core

import (
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *testDevice) expireLease() {
	d.stopKeepAlives()
	time.Sleep(limits.LeaseDelay + 2*limits.ResumeGrace)
	if reason := d.getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
		d.server.federation.t.Fatalf("the membership ended with %v, expected LEAVE_REASON_LEASE_EXPIRED", reason)
	}
}

func (f *testFederation) expectRoomRemoval(device *testDevice) {
	f.t.Helper()
	if actual := device.getView().endReason; actual != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM {
		f.t.Errorf("the membership has the end reason %v, expected REMOVED_FROM_ROOM", actual)
	}
}

// connectAllExcept links each pair of running servers of abc, and isolates the server isolatedName unless that is "".
func (f *testFederation) connectAllExcept(isolatedName string) {
	if isolatedName != "" {
		f.servers[isolatedName].isolate()
	}
	isReachable := func(name string) bool { return name != isolatedName && f.servers[name].stop != nil }
	for index, first := range abc {
		for _, second := range abc[:index] {
			if isReachable(first) && isReachable(second) && f.getLink(first, second) == nil {
				f.connect(first, second)
			}
		}
	}
}
