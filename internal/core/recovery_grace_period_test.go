package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func TestGracePeriodGoesOnOnlyWhileDevicesResume(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount, stormDuration, lastResumeDelay = 2000, 12 * time.Second, 3 * time.Second
		a := f.servers["a"]
		a.crash()
		a.limits.MaxDeviceCount, a.limits.MaxRoomsPerUser = 2*deviceCount, deviceCount
		a.start()
		time.Sleep(time.Second)
		var roomID string
		var devices []*testDevice
		for index := range deviceCount {
			if index%100 == 0 {
				roomID = a.createRoom()
			}
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		a.join("absent", roomID)
		time.Sleep(time.Second)
		a.crash()
		a.start()
		last := devices[deviceCount-1]
		for _, device := range devices {
			if time.Sleep(stormDuration / deviceCount); device == last {
				time.Sleep(lastResumeDelay)
			}
			device.connect(true)
		}
		// A repeated resume does not move the bound.
		time.Sleep(limits.MaxResumeGap - time.Second)
		last.connect(true)
		time.Sleep(time.Second + 2*tickInterval)
		if roster, err := a.engine.GetRoster(f.t.Context(), roomID, last.userID); len(roster.GetEntries()) != 100 {
			f.t.Errorf("the last roster has %d members and the error %v, expected 100", len(roster.GetEntries()), err)
		}
	})
}

func TestResumesExtendTheGracePeriodOfAReadyServer(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		var devices []*testDevice
		for index := range 6 {
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
			devices[index].stopKeepAlives()
		}
		time.Sleep(14 * time.Second)
		_ = a.engine.update(func() error { a.engine.detectStall(14*time.Second, 14*time.Second); return nil })
		time.Sleep(6 * time.Second)
		for _, device := range devices {
			time.Sleep(400 * time.Millisecond)
			if reason := device.getView().endReason; reason != 0 {
				f.t.Fatalf("the membership of %s ended with %v before its resume", device.userID, reason)
			}
			device.connect(true)
		}
	})
}

// P2 and P3: every device of a busy server sends a keep-alive after a short stall.
func TestKeepAlivesDoNotExtendTheGracePeriod(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount = 300
		a := f.servers["a"]
		a.crash()
		a.limits.MaxDeviceCount = 2 * deviceCount
		a.start()
		time.Sleep(time.Second)
		var roomID string
		for index := range deviceCount {
			if index%75 == 0 {
				roomID = a.createRoom()
			}
			a.join(fmt.Sprint("u", index), roomID)
		}
		absent := a.join("absent", roomID)
		absent.stopKeepAlives()
		time.Sleep(19 * time.Second)
		_ = a.engine.update(func() error { a.engine.detectStall(2*time.Second, 2*time.Second); return nil })
		time.Sleep(limits.GracePeriod + 2*tickInterval)
		if absent.getView().endReason == 0 {
			t.Errorf("the silent device has no leave %v after the stall", limits.GracePeriod)
		}
	})
}

// P6: the path returns after 5 s, the next dial follows within 500 ms, and its Join arrives after 3.5 round trips of under 1 s.
func TestDeviceWithALatePathAndALongRoundTripKeepsItsMembership(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID, devices := f.startCall(abc[:1])
		a.crash()
		a.start()
		time.Sleep(5*time.Second + 500*time.Millisecond + 3490*time.Millisecond)
		devices[0].connect(true)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}

// P3: the API must list a live member 10 s after a start, also in a room without another server. After a detected disk
// loss, that member's leave may be among the lost events. While it cannot list the member, it refuses.
func TestProlongedGracePeriodListsTheMembersThatHaveYetToResume(t *testing.T) {
	for _, isLeaveLost := range []bool{false, true} {
		runFederation(t, abc[:2], func(f *testFederation) {
			const deviceCount, stormDuration = 400, 4 * time.Second
			a := f.servers["a"]
			sharedRoomID, localRoomID := a.createRoom(), a.createRoom()
			f.servers["b"].join("remote", sharedRoomID)
			var devices []*testDevice
			for index := range deviceCount {
				devices = append(devices, a.join(fmt.Sprint("u", index), sharedRoomID))
			}
			last := a.join("last", localRoomID)
			time.Sleep(time.Second)
			disk := a.copyDisk()
			if isLeaveLost {
				last.leave()
				a.join("late", sharedRoomID)
				time.Sleep(time.Second)
			}
			a.crash()
			a.disk = disk
			a.start()
			expectMemberCount := func(expected int) {
				if roster, err := a.engine.GetRoster(f.t.Context(), localRoomID, last.userID); err != nil || len(roster.GetEntries()) != expected {
					f.t.Errorf("isLeaveLost %t: the roster has %d members and the error %v, expected %d", isLeaveLost, len(roster.GetEntries()), err, expected)
				}
			}
			expectRefusal := func() {
				if roster, err := a.engine.GetRoster(f.t.Context(), localRoomID, last.userID); err == nil || apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					f.t.Errorf("isLeaveLost %t: the roster has %d members and the error %v, expected UNAVAILABLE", isLeaveLost, len(roster.GetEntries()), err)
				}
			}
			time.Sleep(limits.ResumeGrace)
			expectRefusal()
			for _, device := range devices {
				time.Sleep(stormDuration / deviceCount)
				device.connect(true)
			}
			time.Sleep(time.Second)
			if isLeaveLost {
				expectRefusal()
			} else {
				expectMemberCount(1)
			}
			time.Sleep(limits.MaxResumeGap)
			expectMemberCount(0)
		})
	}
}

// stallLeader ends a call of memberCount on a leader of several nodes, in an iteration that lasts for gap. It reports whether that
// began a grace period.
func (f *testFederation) stallLeader(memberCount int, gap time.Duration) (hasGracePeriod bool) {
	a := f.servers["a"]
	a.hasOtherNodes = true
	a.restart()
	time.Sleep(time.Second)
	roomID := a.createRoom()
	for index := range memberCount {
		a.join(fmt.Sprint("member", index), roomID)
	}
	time.Sleep(2 * limits.GracePeriod)
	if count := len(a.listUsers(roomID)); count != memberCount {
		f.t.Fatalf("the call has %d members, expected %d", count, memberCount)
	}
	a.signingDelay.Store(int64(gap) / int64(2*memberCount)) // A leave reads the key for its signature and for its proof.
	startedAt := time.Now()
	must(a.engine.RemoveFromCall(f.t.Context(), roomID, "@owner:a", "", ""))
	a.signingDelay.Store(0)
	if duration := time.Since(startedAt); duration < gap {
		f.t.Fatalf("the end of the call took %v, expected at least %v", duration, gap)
	}
	must(0, a.engine.stage(func() error { hasGracePeriod = a.engine.loop.Now < a.engine.recovery.GetGraceEndTime(); return nil }))
	return hasGracePeriod
}

func TestLongIterationOfALeaderBeginsAGracePeriodOnlyIfItCouldCostALease(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		gap         time.Duration
		expected    bool
	}{
		"busy":                       {900, 2700 * time.Millisecond, false},
		"busy beyond LinkTimeout":    {900, 4 * time.Second, false},
		"busy beyond a failover":     {900, 6 * time.Second, true},
		"without a sign of progress": {1, 4400 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, []string{"a"}, func(f *testFederation) {
				if actual := f.stallLeader(test.memberCount, test.gap); actual != test.expected {
					t.Errorf("hasGracePeriod is %t, expected %t", actual, test.expected)
				}
			})
		})
	}
}

// reportDeparture has userID report, with a valid proof, that subject has left.
func (s *testServer) reportDeparture(userID string, subject *testDevice) {
	reporter := &testDevice{server: s, userID: userID, roomID: subject.roomID, publicKey: subject.publicKey}
	reporter.session = must(s.edge.OpenSession(&pb.SessionOpen{UserId: userID, DeviceId: "phone"}, reporter))
	resume, prefix := reporter.newJoin(true), event.ComputeMembershipID(subject.roomID, subject.userID, "phone", subject.publicKey).GetPrefix()
	resume.GetJoin().DepartedPrefixes, resume.GetJoin().DepartureProofs = []uint64{prefix}, []uint64{rooms.CallHost{Table: s.engine.rooms}.ComputeDepartureProof(prefix, pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)}
	reporter.send(resume)
}

func TestProvenDepartureCountsOnlyAfterAStartAndFromAnAccountThatMayJoin(t *testing.T) {
	for _, test := range []struct {
		reporter string
		delay    time.Duration
		expected bool
	}{{"@reporter:a", time.Second, true}, {"@banned:a", time.Second, false}, {"@reporter:a", limits.ConvergenceTimeout, false}} {
		runFederation(t, abc[:1], func(f *testFederation) {
			a := f.servers["a"]
			roomID, devices := f.startCall(abc[:1])
			must(a.engine.ChangeMember(f.t.Context(), roomID, "@owner:a", "@banned:a", requests.ActionBan, ""))
			a.crash()
			a.start()
			devices[0].connect(true)
			time.Sleep(test.delay)
			a.reportDeparture(test.reporter, devices[0])
			time.Sleep(time.Second)
			if hasEnded := devices[0].getView().endReason != 0; hasEnded != test.expected {
				t.Errorf("after the report of %s at %v, hasEnded is %t", test.reporter, test.delay, hasEnded)
			}
		})
	}
}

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

func TestWatchBeginsInTimeWhileResumesExtendTheGracePeriodOfARestore(t *testing.T) {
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
		record := wire.Encode(&pb.LogRecord{Events: listSigned(a.listHistory(roomID))})
		a.restartWithEmptyDisk()
		ctx, cancel := context.WithTimeout(context.Background(), limits.ConvergenceTimeout)
		defer cancel()
		must(0, a.engine.Replay(record))
		time.Sleep(limits.GracePeriod - time.Second)
		for _, device := range devices {
			device.connect(true)
		}
		var isNamed bool
		_ = a.engine.WatchRosters(ctx, nil, func(response *pb.WatchRostersResponse) error { // It ends with ctx.
			isNamed = isNamed || slices.ContainsFunc(response.AbsentMembers, func(absent *pb.RosterChange) bool { return absent.UserId == missing.userID })
			return nil
		})
		if !isNamed {
			f.t.Errorf("no stream has named the absent member %v after the start", limits.ConvergenceTimeout)
		}
	})
}
