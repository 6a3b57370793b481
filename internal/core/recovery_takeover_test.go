package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rollcall/rollcall/internal/core/rooms"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDeviceLimitCountsALoadingRoomWhileTheUserIndexIsBuilt(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		roomID, _ := f.startCall([]string{"b", "a"})
		f.enlargeRoom(roomID)
		otherRoomID := a.createRoom()
		a.limits.MaxDevicesPerUser = 1
		a.crash()
		defer a.blockLoads()()
		a.start()
		marker, batch := &pebble.Batch{}, a.engine.options.Store.NewBatch()
		must(0, marker.Set([]byte("v/migration/user-index"), []byte{0}, nil))
		must(0, batch.AddEntry(marker.Repr()))
		must(0, a.engine.stage(func() error { return a.engine.options.Store.Apply(batch) }))
		time.Sleep(3 * time.Second)
		excess := a.join("u", otherRoomID)
		time.Sleep(time.Second)
		expectError(t, excess.getView().lastReply.GetError(), pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "max_devices_per_user")
	})
}

func TestIdleRoomOfAJoinIsLoadedOutsideTheEventLoop(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		time.Sleep(2 * rooms.IdleTimeout)
		isPrefetched := false
		must(0, a.engine.stage(func() error {
			a.engine.options.BeforeJoin = func() {
				if control, _ := a.engine.rooms.Prefetcher.Take(roomID); control != nil {
					isPrefetched = true
					control.Discard()
				}
			}
			return nil
		}))
		a.join("u", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:1], "@u:a")
		if !isPrefetched {
			t.Error("the join reached the event loop before its room was loaded")
		}
	})
}

func TestFirstUpdateHasTheStateOnlyIfTheEdgeLacksIt(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		a.join("u", roomID)
		time.Sleep(time.Second)
		earlierDigests := a.edge.DigestRosters()
		must(a.engine.SetPowerLevel(f.t.Context(), roomID, a.getUserID("owner"), a.getUserID("moderator"), 50))
		time.Sleep(time.Second)
		if update := a.readCompleteBatch(earlierDigests).Rooms[0]; !update.HasSameEntries || len(update.Moderators.GetUserIds()) != 2 || update.Description == nil {
			t.Errorf("an edge that has missed a promotion got %v, expected 2 moderators and a description", update)
		}
		if update := a.readCompleteBatch(a.edge.DigestRosters()).Rooms[0]; update.Moderators != nil || update.Description != nil {
			t.Errorf("a current edge got %v, expected no state", update)
		}
	})
}
