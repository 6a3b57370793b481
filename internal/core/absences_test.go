package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyFullRenewalsAreReturned(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.startCall(abc[:2])
		a := f.servers["a"]
		a.crash()
		crashedAt := f.clock.Now()
		a.start()
		var partialCount int
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				if message.GetRenewal() != nil {
					f.t.Errorf("a server with an absent membership sent %v", message)
				}
				if message.GetPartialRenewal().GetSignedRenewal() != nil {
					partialCount++
				}
				return false
			}
		})
		time.Sleep(limits.GracePeriod - time.Second)
		a.crash()
		a.start()
		time.Sleep(time.Second)
		_ = a.engine.stage(func() error {
			if audience := a.engine.recovery.GetAudience(crashedAt.Add(limits.EntryTTL), roster.Unresumed, true); audience != roster.AudienceNone || partialCount == 0 {
				f.t.Errorf("after %d partial renewals, the audience at the end of the TTL is %d", partialCount, audience)
			}
			return nil
		})
	})
}

func TestSuccessorWithACompleteLogContinuesTheLeases(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a, keepAliveAt := f.servers["a"], f.clock.Now()
		a.crash()
		a.inheritedLeases = &pb.LeaseUpdate{AsOfUs: int64(keepAliveAt)}
		a.start()
		time.Sleep(limits.LeaseDelay + limits.LossCredit - time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if age := f.clock.Now().Sub(devices[1].getView().oldestConfirmation); age > limits.KeyFreshness {
			f.t.Errorf("the successor's confirmation is %v old", age)
		}
		time.Sleep(time.Second + 2*tickInterval)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// P6: at a round trip of 990 ms, the first bytes arrive 1.5 round trips after the dial, and the Join 2 later.
func TestDistantDeviceWithAResumeMarkKeepsItsMembership(t *testing.T) {
	const roundTrip = 990 * time.Millisecond
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(limits.ResumeGrace + limits.RedialInterval/2 + 3*roundTrip/2)
		time.Sleep(2 * roundTrip)
		devices[0].connect(true)
		time.Sleep(time.Second)
		if reason := devices[0].getView().endReason; reason != 0 {
			t.Errorf("the membership ended with %v", reason)
		}
	})
}

// P3.
func TestAbsentDeviceLeavesAtTheEndOfTheGracePeriod(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(limits.GracePeriod.Truncate(time.Second) + 2*tickInterval)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// P6: TestDeviceWithALatePathAndALongRoundTripKeepsItsMembership, at a round trip of 600 ms.
func TestDistantDeviceWithoutAResumeMarkKeepsItsMembership(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		_, devices := f.startCall(abc[:2])
		f.servers["a"].restart()
		time.Sleep(5*time.Second + 500*time.Millisecond + 2100*time.Millisecond)
		devices[0].connect(true)
		time.Sleep(time.Second)
		if reason := devices[0].getView().endReason; reason != 0 {
			t.Errorf("the membership ended with %v", reason)
		}
	})
}
