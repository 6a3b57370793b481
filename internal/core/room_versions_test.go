package core

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph/graphtest"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func newSettingBody(sender string, content *pb.RoomSetting) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_RoomSetting{RoomSetting: content}}
}

func TestServerStoresNoEventThatAnotherServerOfTheRoomMayLack(t *testing.T) {
	lock := &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE, KeptAttendees: []*pb.KeptAttendees{{ServerName: "m"}}}}
	for name, body := range map[string]*pb.Event{
		"upgrade": roomgraph.NewUpgradeBody("@u:m", event.RoomVersion4),
		"setting": newSettingBody("@u:m", &pb.RoomSetting{Name: "invite_level"}),
		"lock":    {Sender: "@u:m", Content: lock},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				a, roomID := f.servers["a"], f.shareRoom(abm...)
				f.muteServer("m")
				initialCount, forged := a.countStoredEvents(roomID), f.servers["m"].newForger(roomID).signEvent(body, a.listHeads(roomID)...)
				for _, expectedCount := range []int{initialCount, initialCount + 1} {
					must(0, f.injectEvents("m", "a", roomID, forged))
					if time.Sleep(time.Second); a.countStoredEvents(roomID) != expectedCount {
						f.t.Fatalf("server a has %d events, expected %d", a.countStoredEvents(roomID), expectedCount)
					}
					if expectedCount == initialCount {
						f.requireRoomVersion4()
					}
				}
			})
		})
	}
}

func TestRoomIsUpgradedDuringItsCallOnceTheDirectoryPermits(t *testing.T) {
	for name, keepsVersion2 := range map[string]bool{"from version 2": true, "from version 3": false} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				f.setKeepsVersion2(keepsVersion2)
				a, b := f.servers["a"], f.servers["b"]
				roomID, devices := f.startCall(abc[:2])
				f.setKeepsVersion2(false)
				_, err := a.engine.UpgradeRoom(f.t.Context(), roomID, "@owner:a")
				expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "set-minimum-room-version")
				_, err = a.engine.SetRoomSetting(f.t.Context(), roomID, "@owner:a", "invite_level", "0")
				expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "needs room version 4")
				f.requireRoomVersion4()
				_, err = b.engine.UpgradeRoom(f.t.Context(), roomID, "@u:b")
				expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "power level of a moderator")
				for range 2 {
					must(a.engine.UpgradeRoom(f.t.Context(), roomID, "@owner:a"))
				}
				time.Sleep(time.Second)
				f.expectRoomVersion(roomID, abc[:2], event.RoomVersion4)
				attendee := b.attend("attendee", roomID)
				a.expectMembership(roomID, "@attendee:b", pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED)
				f.expectRoster(roomID, abc[:2], "@attendee:b", "@u:a", "@u:b")
				f.expectSameView(append(devices, attendee)...)
			})
		})
	}
}

func TestInviteLevelDecidesWhoInvites(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		b.attend("u", roomID)
		invite := func() error {
			_, err := b.engine.ChangeMember(f.t.Context(), roomID, "@u:b", "@invitee:a", requests.ActionInvite, "")
			return err
		}
		setLevel := func(senderID, value string) error {
			_, err := a.engine.SetRoomSetting(f.t.Context(), roomID, senderID, "invite_level", value)
			time.Sleep(time.Second)
			return err
		}
		expectErrorCode(f.t, invite(), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "power level")
		must(0, setLevel("@owner:a", "0"))
		must(0, invite())
		time.Sleep(time.Second)
		a.expectMembership(roomID, "@invitee:a", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)

		must(0, a.joinRoom("chair", roomID))
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, "@owner:a", "@chair:a", 50))
		must(0, setLevel("@owner:a", "75"))
		expectErrorCode(f.t, setLevel("@chair:a", ""), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "needs 75 to change invite_level")
		expectErrorCode(f.t, setLevel("@owner:a", "high"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "expected a power level")
		_, err := a.engine.SetRoomSetting(f.t.Context(), roomID, "@owner:a", "invite_rank", "0")
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "expected one of: invite_level")
		if room := must(b.engine.GetRoom(f.t.Context(), roomID, "@u:b")); room.RoomVersion != event.RoomVersion4 || room.Settings["invite_level"] != "75" {
			f.t.Errorf("the room has version %d and the settings %v, expected 4 and invite_level 75", room.RoomVersion, room.Settings)
		}
	})
}

func TestUnknownCriticalSettingKeepsAServersUsersOutOfTheCall(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		device := b.attend("u", roomID)
		content := &pb.RoomSetting{Name: "later_rule", Value: &pb.RoomSetting_Number{Number: 1}}
		a.commitBody(roomID, newSettingBody("@owner:a", content))
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@u:b")

		a.commitBody(roomID, newSettingBody("@owner:a", &pb.RoomSetting{Name: content.Name, Value: content.Value, IsCritical: true}))
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2])
		device.expectEndReason(pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED)
		expectError(f.t, device.rejoinAfterEnd().getView().lastReply.GetError(), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "server b cannot enforce the setting later_rule")

		must(a.engine.SetRoomSetting(f.t.Context(), roomID, "@owner:a", content.Name, ""))
		time.Sleep(time.Second)
		b.attend("u", roomID)
		f.expectRoster(roomID, abc[:2], "@u:b")
	})
}

// The first release stored a room of version 1 when a peer offered one, or when it migrated a development store.
func TestStoredRoomOfVersion1IsRefusedAndKeepsItsEvents(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		otherRoomID, devices := f.startCall(abc[:1])
		h := &graphtest.History{}
		head := h.AppendEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: 1}}})
		h.AppendEvent(newEntryEvent("@owner:a"), h.AppendMember("@owner:a", "@owner:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head))
		opened := a.engine.options.Store
		h.StoreEvents(opened)
		writes := opened.NewBatch()
		writes.PutLiveEntry(store.HashRoomID(h.RoomID), h.Events[2])
		must(0, opened.Apply(writes))
		must(0, opened.Sync())

		a.crash()
		a.start()
		devices[0].connect(true)
		time.Sleep(10 * time.Second)
		f.expectRoster(otherRoomID, abc[:1], "@u:a")
		_, joinErr := a.engine.JoinRoom(ctx, h.RoomID, "@u:a")
		_, readErr := a.engine.GetRoom(ctx, h.RoomID, "@owner:a")
		for _, err := range []error{joinErr, readErr} {
			if err == nil || !strings.Contains(err.Error(), "has version 1") {
				t.Errorf("a request returned %v, expected a refusal that names the version", err)
			}
		}
		if history := a.listHistory(h.RoomID); len(history) != len(h.Events)+1 || !slices.ContainsFunc(history, func(listed *event.Event) bool { return listed.Body.GetCallLeave() != nil }) {
			t.Errorf("the room has %d events, expected its %d and the leave of its entry", len(history), len(h.Events))
		}
	})
}

func TestRoomsOfThePreviousReleaseAreListedWithoutALoad(t *testing.T) {
	runFederation(t, []string{"a"}, func(f *testFederation) {
		s := f.servers["a"]
		const roomCount = 3
		userID := s.getUserID("clerk")
		for index := range roomCount {
			h, head := graphtest.NewHistory(s.getUserID(fmt.Sprint("creator", index)))
			h.AppendEvent(&pb.Event{Sender: h.Events[0].Body.Sender, Content: &pb.Event_Name{Name: &pb.RoomName{Name: "Stored"}}}, h.AppendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head))
			h.StoreEvents(s.engine.options.Store)
			writes := s.engine.options.Store.NewBatch()
			writes.SetRoomJoined(userID, store.HashRoomID(h.RoomID), true)
			must(0, s.engine.options.Store.Apply(writes))
		}
		var listed []*pb.MyRoom
		err := requests.MyRoomsRequests{Service: s.engine.Service}.WatchMyRooms(context.Background(), userID, func(response *pb.WatchMyRoomsResponse) error {
			listed = response.Rooms
			return io.EOF
		})
		if loadedCount := s.engine.GetStatus().LoadedRoomCount; len(listed) != roomCount || listed[0].Name != "Stored" || loadedCount > 0 {
			t.Errorf("the list is %v with the error %v, and %d rooms are loaded", listed, err, loadedCount)
		}
	})
}

// P9: a node of release 0.4 admits a Hello without enforces_stage, as the devices of this harness send it.
func TestStageRefusesAnSDKThatCannotEnforceIt(t *testing.T) {
	runHall(t, abc[:2], func(f *testFederation, roomID string) {
		a, b := f.servers["a"], f.servers["b"]
		present := b.attend("u", roomID)
		f.expectRoster(roomID, abc[:2], "@u:b")
		must(a.engine.SetRoomSetting(f.t.Context(), roomID, "@owner:a", "send_level", "0"))
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2])
		for _, previousPublicKey := range [][]byte{present.publicKey, nil} {
			device := &testDevice{server: b, userID: present.userID, roomID: roomID, publicKey: slices.Repeat([]byte{byte(1 + len(previousPublicKey))}, 32), previousPublicKey: previousPublicKey}
			device.connect(false)
			time.Sleep(time.Second)
			expectErrorCode(f.t, apierror.Decode(device.getView().lastReply.GetError()), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "SDK of release 0.3")
		}
	})
}
