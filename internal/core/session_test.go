package core

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func expectError(t *testing.T, actual *pb.Error, code pb.ErrorCode, cause string) {
	t.Helper()
	if actual.GetCode() != code || !strings.Contains(actual.GetMessage(), cause) {
		t.Errorf("error is %v, expected %v naming %q", actual, code, cause)
	}
}

func encodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	return apierror.Encode(err)
}

func (s *testServer) countEvents() float64 {
	return testutil.ToFloat64(s.engine.options.Metrics.storedEvents)
}

func TestLeaseFiresOnceAfterTheLeaseDelay(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		silent := f.servers["a"].join("silent", roomID)
		silent.stopKeepAlives()
		time.Sleep(limits.LeaseDelay - tickInterval)
		f.expectRoster(roomID, abc[:2], "@silent:a", "@u:a", "@u:b")
		eventCount := f.servers["b"].countEvents()
		time.Sleep(3 * tickInterval)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		time.Sleep(10 * limits.EntryTTL)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if added := f.servers["b"].countEvents() - eventCount; added != 1 || silent.getView().endReason != pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED {
			t.Errorf("%v events followed and the device was told %v, expected one leave for an expired lease", added, silent.getView().endReason)
		}
	})
}

func TestRetriedJoinMakesOneEntryAndALeaveIsFinal(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:1])
		device, eventCount := devices[0], f.servers["a"].countEvents()
		first := device.getView().lastReply.GetReceipt()
		device.connect(false)
		time.Sleep(2 * limits.LeaseDelay)
		if second := device.getView().lastReply.GetReceipt(); len(first.GetEventId()) == 0 || string(first.EventId) != string(second.GetEventId()) || f.servers["a"].countEvents() != eventCount {
			t.Errorf("receipts are %v and %v, expected the same event and no other", first, second)
		}
		f.expectRoster(roomID, abc[:1], "@u:a")
		device.leave()
		device.connect(false)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1])
	})
}

func TestNewJoinReplacesTheDevicesPreviousMembership(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		f.servers["a"].join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		if reason := devices[0].getView().endReason; reason != pb.LeaveReason_LEAVE_REASON_REPLACED {
			t.Errorf("the previous membership ended with %v", reason)
		}
	})
}

func TestCrashLoopDoesNotExtendASilentMember(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		devices[0].stopKeepAlives()
		for range 15 {
			f.servers["a"].crash()
			f.servers["a"].start()
			time.Sleep(limits.ResumeGrace - time.Second)
		}
		f.expectRoster(roomID, []string{"b"}, "@u:b")
	})
}

func TestServerWithoutAPeerDelaysOnlyTheRosterOfARoomWithAMissingDevice(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:1])
		a := f.servers["a"]
		a.crash()
		a.start()
		time.Sleep(time.Second)
		_, err := a.engine.GetRoster(context.Background(), roomID, "@u:a")
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the room's devices to resume")
		joiner := a.join("new", a.createRoom())
		time.Sleep(tickInterval)
		f.expectSameView(joiner)
		devices[0].connect(true)
		time.Sleep(2 * tickInterval)
		f.expectSameView(devices...)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}

func TestSlowReconnectionStormEvictsNobody(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const deviceCount = 500
		a := f.servers["a"]
		roomID := a.createRoom()
		var devices []*testDevice
		for index := range deviceCount {
			devices = append(devices, a.join(fmt.Sprint("u", index), roomID))
		}
		time.Sleep(time.Second)
		a.crash()
		a.start()
		for _, device := range devices {
			time.Sleep((limits.GracePeriod + 300*time.Millisecond) / deviceCount)
			device.connect(true)
		}
		time.Sleep(time.Second)
		if roster, err := a.engine.GetRoster(context.Background(), roomID, "@u0:a"); len(roster.GetEntries()) != deviceCount {
			t.Errorf("the roster has %d members and the error %v, expected %d", len(roster.GetEntries()), err, deviceCount)
		}
	})
}

func TestAcknowledgedJoinSurvivesPowerLoss(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		device := a.join("u", roomID)
		// A receipt that misses the snapshot's write waits 8 ms for another, which is longer than one viewDelay.
		if time.Sleep(viewDelay); device.getView().lastReply.GetReceipt() == nil {
			t.Fatal("the join was not acknowledged")
		}
		a.crash()
		a.start()
		device.connect(true)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}

func TestLimitsAdmitTheLastUseAndRefuseTheNext(t *testing.T) {
	const bound = 3
	for _, test := range []struct {
		setting              string
		limits               Limits
		isOneUser, isOneRoom bool
		code                 pb.ErrorCode
	}{
		{"max_call_size", Limits{MaxCallSize: bound, MaxDeviceCount: 9, MaxDevicesPerUser: 9, MaxRoomsPerUser: 9}, false, true, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED},
		{"max_device_count", Limits{MaxCallSize: 9, MaxDeviceCount: bound, MaxDevicesPerUser: 9, MaxRoomsPerUser: 9}, false, false, pb.ErrorCode_ERROR_CODE_UNAVAILABLE},
		{"max_devices_per_user", Limits{MaxCallSize: 9, MaxDeviceCount: 9, MaxDevicesPerUser: bound, MaxRoomsPerUser: 9}, true, false, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED},
		{"max_rooms_per_user", Limits{MaxCallSize: 9, MaxDeviceCount: 9, MaxDevicesPerUser: 9, MaxRoomsPerUser: bound}, true, false, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED},
	} {
		t.Run(test.setting, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				b := f.servers["b"]
				b.crash()
				b.limits = test.limits
				b.start()
				time.Sleep(time.Second)
				roomID, user := f.servers["a"].createRoom(), "u"
				for index := range bound + 1 {
					if !test.isOneRoom {
						roomID = f.servers["a"].createRoom()
					}
					if !test.isOneUser {
						user = fmt.Sprint("u", index)
					}
					device := b.join(user, roomID)
					time.Sleep(time.Second)
					if reply := device.getView().lastReply; index == bound {
						expectError(t, reply.GetError(), test.code, test.setting)
					} else if reply.GetReceipt() == nil {
						t.Errorf("join %d got %v, expected a receipt", index+1, reply)
					}
				}
			})
		})
	}
}

func TestBadDeviceMessagesGetASpecificErrorAndChangeNothing(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:1])
		newJoin := func(change func(*pb.Join)) *pb.ClientMessage {
			message := devices[0].newJoin(false)
			change(message.GetJoin())
			return message
		}
		nonMember := &testDevice{server: f.servers["a"]}
		nonMember.session = must(f.servers["a"].edge.OpenSession(&pb.SessionOpen{UserId: "@nonmember:a", DeviceId: "phone"}, nonMember))
		for _, test := range []struct {
			message *pb.ClientMessage
			code    pb.ErrorCode
			cause   string
		}{
			{&pb.ClientMessage{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "no body"},
			{newJoin(func(join *pb.Join) { join.RoomId = "lobby" }), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "room ID"},
			{newJoin(func(join *pb.Join) { join.PublicKey = nil }), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "public_key"},
			{newJoin(func(join *pb.Join) { join.ApplicationData = make([]byte, limits.MaxApplicationDataSize+1) }), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "application_data"},
			{&pb.ClientMessage{Body: &pb.ClientMessage_KeyBundle{KeyBundle: &pb.KeyBundle{}}}, pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "no membership"},
			{&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{}}}, pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "no membership"},
			{&pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{}}}, pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "no membership"},
		} {
			test.message.RequestId = 1
			expectError(t, encodeError(nonMember.request(test.message)), test.code, test.cause)
		}
		f.expectRoster(roomID, abc[:1], "@u:a")
	})
}

func TestOnlyMembersReadAndOnlyInvitedUsersEnter(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		ctx, a, b := context.Background(), f.servers["a"].engine, f.servers["b"].engine
		roomID, _, err := a.CreateRoom(ctx, "@owner:a", "Closed session", pb.JoinRule_JOIN_RULE_UNSPECIFIED, 0)
		must(roomID, err)
		_, err = a.GetRoster(ctx, roomID, "@nonmember:a")
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "not in room")
		_, err = a.ListEvents(ctx, "@nonmember:a", &pb.ListEventsRequest{RoomId: roomID})
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "not in room")
		_, err = b.JoinRoom(ctx, roomID, "@invitee:b")
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "server a refused")
		if count := f.servers["b"].countEvents(); count != 0 {
			t.Errorf("the refused server got %v events", count)
		}
		_, err = b.JoinRoom(ctx, "!"+strings.Repeat("A", 43)+":a", "@invitee:b")
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no server")
		must(a.ChangeMember(ctx, roomID, "@owner:a", "@invitee:b", requests.ActionInvite, ""))
		must(b.JoinRoom(ctx, roomID, "@invitee:b"))
		if name := must(b.GetRoom(ctx, roomID, "@invitee:b")).Name; name != "Closed session" {
			t.Errorf("the room's name is %q", name)
		}
	})
}

func TestModerationEndsMembershipsOnOtherServers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		ctx, a := context.Background(), f.servers["a"].engine
		roomID, devices := f.startCall(abc)
		_, err := a.RemoveFromCall(ctx, roomID, "@u:a", "@u:b", "")
		expectError(t, encodeError(err), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		must(a.RemoveFromCall(ctx, roomID, "@owner:a", "@u:b", "phone"))
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc, "@u:a", "@u:c")
		must(f.servers["c"].engine.SetAccess(ctx, &pb.SetAccessRequest{UserId: "@u:c", IsDenied: true}))
		expectError(t, f.servers["c"].join("u", roomID).getView().lastReply.GetError(), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "suspended")
		must(a.RemoveFromCall(ctx, roomID, "@owner:a", "", ""))
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc)
		for index, expected := range []pb.LeaveReason{
			pb.LeaveReason_LEAVE_REASON_CALL_ENDED, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED,
		} {
			if reason := devices[index].getView().endReason; reason != expected {
				t.Errorf("%s was told %v, expected %v", devices[index].userID, reason, expected)
			}
		}
		f.servers["b"].join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc, "@u:b")
	})
}

// A device that got no snapshot before the crash repeats its Join without is_resume.
func TestJoinThatPrecedesTheRecoveryOfItsMembershipCountsAsAKeepAlive(t *testing.T) {
	for _, isResume := range []bool{true, false} {
		runFederation(t, abc, func(f *testFederation) {
			roomID, devices := f.startCall(abc)
			a := f.servers["a"]
			backup := a.copyDisk()
			device := a.join("late", roomID)
			time.Sleep(time.Second)
			a.crash()
			a.disk = backup
			a.start()
			devices[0].connect(true)
			device.connect(isResume)
			device.stopKeepAlives()
			device.session.Close()
			time.Sleep(14 * time.Second)
			f.expectRoster(roomID, abc, "@late:a", "@u:a", "@u:b", "@u:c")
			time.Sleep(16 * time.Second)
			f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
		})
	}
}
