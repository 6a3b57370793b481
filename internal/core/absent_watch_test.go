package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The stream opens after the member's TTL and the first 9 s have ended, so the roster has already hidden it.
func TestWatchThatOpensInAProlongedGracePeriodReportsTheLeaveOfAnAbsentMember(t *testing.T) {
	verifyWatchOfAnAbsentMember(t, 2*time.Second)
}

// The devices' rosters hide the member after the stream has opened, while its device can still resume.
func TestWatchReportsNoExpiryOfAnAbsentMemberThatItNeverListed(t *testing.T) {
	verifyWatchOfAnAbsentMember(t, 500*time.Millisecond)
}

// verifyWatchOfAnAbsentMember opens the stream openDelay after the resumes that prolong the grace period.
func verifyWatchOfAnAbsentMember(t *testing.T, openDelay time.Duration) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		f.servers["b"].join("remote", roomID)
		var devices []*testDevice
		for index := range 400 {
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		missing := a.join("missing", roomID)
		time.Sleep(2 * time.Second)
		a.crash()
		time.Sleep(limits.EntryTTL)
		a.start()
		time.Sleep(limits.GracePeriod - time.Second)
		for _, device := range devices {
			device.connect(true)
		}
		time.Sleep(openDelay)
		ctx, cancel := context.WithTimeout(context.Background(), limits.GracePeriod+2*time.Second-openDelay)
		defer cancel()
		var isNamed bool
		var reasons []pb.LeaveReason
		_ = a.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error { // It ends with ctx.
			isNamed = isNamed || slices.ContainsFunc(response.AbsentMembers, func(absent *pb.RosterChange) bool { return absent.UserId == missing.userID })
			for _, change := range response.Changes {
				if change.UserId == missing.userID {
					reasons = append(reasons, change.LeaveReason)
				}
			}
			return nil
		})
		if !isNamed || !slices.Equal(reasons, []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED}) {
			f.t.Errorf("the member is named as absent: %t; its changes are %v; expected true and one LEASE_EXPIRED", isNamed, reasons)
		}
	})
}

// The peer's last renewal is old only because the two servers have shared no loaded room since.
func TestOldRenewalOfAnIdlePeerExpiresNoMember(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		must(f.servers["b"].engine.JoinRoom(f.t.Context(), a.createRoom(), "@remote:b"))
		roomID := a.createRoom()
		member := a.join("member", roomID)
		time.Sleep(2*rooms.IdleTimeout + limits.EntryTTL)
		a.crash()
		a.start()
		time.AfterFunc(2*time.Second, func() { member.connect(true) })
		time.Sleep(time.Second)
		if roster, err := a.engine.GetRoster(f.t.Context(), roomID, member.userID); err == nil && len(roster.Entries) != 1 {
			f.t.Errorf("GetRoster has %d entries, expected the member or an error", len(roster.Entries))
		}
		time.Sleep(2 * time.Second)
	})
}

// The load outlasts the grace period, so the roster never shows the member.
func TestWatchReportsTheLeaveOfAnOwnMemberOfALoadingRoom(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		b := f.servers["b"]
		release := b.restartWithBlockedLoad(roomID)
		b.engine.MarkRecovered()
		time.AfterFunc(limits.EntryTTL, release)
		ctx, cancel := context.WithTimeout(context.Background(), 2*limits.EntryTTL)
		defer cancel()
		var reasons []pb.LeaveReason
		_ = b.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error { // It ends with ctx.
			for _, change := range response.Changes {
				if change.UserId == "@u:b" {
					reasons = append(reasons, change.LeaveReason)
				}
			}
			return nil
		})
		if !slices.Equal(reasons, []pb.LeaveReason{pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED}) {
			f.t.Errorf("the member's changes are %v, expected one LEASE_EXPIRED", reasons)
		}
	})
}
