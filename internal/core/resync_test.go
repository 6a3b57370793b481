package core

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// finishRestore does what the mirrors' replay would, so that the next start has no evidence of a loss.
func (s *testServer) finishRestore() { must(0, s.engine.options.Store.FinishRestore()) }

func (s *testServer) restartWithEmptyDisk() {
	s.crash()
	s.disk = vfs.NewCrashableMem()
	s.start()
}

// rollBackIdleRoom returns an idle room of a and b, and a disk of a that lacks a later stay of a user of b.
func (f *testFederation) rollBackIdleRoom(needsRestore bool) (roomID string) {
	a, b := f.servers["a"], f.servers["b"]
	roomID = f.shareRoom("a", "b")
	f.waitForUnloading("a", "b")
	if !needsRestore {
		a.finishRestore()
	}
	backup := a.copyDisk()
	b.visitCall("u", roomID)
	f.waitForUnloading("a", "b")
	a.crash()
	a.disk = backup
	return roomID
}

func (f *testFederation) expectSameEventCount(roomID string) {
	f.t.Helper()
	if actual, expected := f.servers["a"].countStoredEvents(roomID), f.servers["b"].countStoredEvents(roomID); actual != expected {
		f.t.Fatalf("a has %d events, expected the %d of b", actual, expected)
	}
}

func TestRolledBackServerFetchesTheEventsOfIdleRooms(t *testing.T) {
	for _, needsRestore := range []bool{true, false} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID := f.rollBackIdleRoom(needsRestore)
			f.servers["a"].start()
			time.Sleep(5 * time.Second)
			f.expectSameEventCount(roomID)
			f.waitForUnloading("a", "b")
		})
	}
}

func TestServerThatLostItsDiskFetchesRoomsThatOnlyAPeerHas(t *testing.T) {
	slow.SkipIfShort(t)
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		// These need several pages, and more loads than one burst.
		roomIDs := a.createRooms(1200, f.servers["b"])
		f.waitForUnloading("a", "b")
		a.restartWithEmptyDisk()
		time.Sleep(10 * time.Second)
		for _, roomID := range roomIDs {
			f.expectSameEventCount(roomID)
		}
	})
}

func TestHistoryOfALostRoomWaitsForThePeerThatHasIt(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, a := f.shareRoom("a", "b"), f.servers["a"]
		f.waitForUnloading("a", "b")
		a.restartWithEmptyDisk()
		for a.engine.CheckReady() != nil {
			time.Sleep(time.Millisecond)
		}
		page := must(a.engine.ListRoomEvents(context.Background(), &pb.ListEventsRequest{RoomId: roomID}))
		if expected := f.servers["b"].countStoredEvents(roomID); len(page.Events) != expected {
			f.t.Errorf("the history has %d events, expected %d", len(page.Events), expected)
		}
	})
}

func TestRestartLoadsNoIdleRoomThatItsPeersAgreeOn(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		f.shareRoom("a", "b")
		f.waitForUnloading("a", "b")
		f.servers["a"].restart()
		time.Sleep(5 * time.Second)
		must(0, f.servers["a"].engine.WaitForResync(context.Background()))
		for name, server := range f.servers {
			if count := server.engine.GetStatus().LoadedRoomCount; count != 0 {
				f.t.Errorf("server %s has %d loaded rooms, expected none", name, count)
			}
		}
	})
}

func TestHistoryFailsUntilARestoredServerHasHeardItsPeers(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, a, b, ctx := f.rollBackIdleRoom(true), f.servers["a"], f.servers["b"], context.Background()
		b.crash()
		// c shares no room, so its absence must not matter.
		f.servers["c"].crash()
		a.start()
		time.Sleep(time.Second)
		a.finishRestore()
		a.restart()
		time.Sleep(time.Second)
		const cause = "has yet to compare its rooms with b;"
		expectErrorCode(f.t, a.engine.WaitForResync(ctx), pb.ErrorCode_ERROR_CODE_UNAVAILABLE, cause)
		_, err := a.engine.ListRoomEvents(ctx, &pb.ListEventsRequest{RoomId: roomID})
		expectErrorCode(f.t, err, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, cause)
		b.start()
		time.Sleep(3 * time.Second)
		must(0, a.engine.WaitForResync(ctx))
		f.expectSameEventCount(roomID)
	})
}

func TestRoomListNamesOnlyTheRoomsOfItsReader(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		privateID, sharedID := f.shareRoom("a", "b"), f.shareRoom("a", "m")
		hasSent := f.recordMessages("a", "m")
		must(0, f.inject("m", "a", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListRequest{RoomListRequest: &pb.RoomListRequest{}}}))
		time.Sleep(time.Second)
		if hasSent(privateID) || !hasSent(sharedID) {
			f.t.Errorf("m was sent the ID of another room: %t, and that of its own: %t", hasSent(privateID), hasSent(sharedID))
		}
		hash := store.HashRoomID(sharedID)
		for _, page := range []*pb.RoomListPage{{FirstRoomHash: hash[:], NextRoomHash: hash[:]}, {NextRoomHash: hash[:3]}, {Rooms: []*pb.RoomDigest{{RoomId: "x"}}}} {
			if f.inject("m", "a", &pb.ReplicationMessage{Body: &pb.ReplicationMessage_RoomListPage{RoomListPage: page}}) == nil {
				f.t.Errorf("the malformed page %v was accepted", page)
			}
		}
	})
}

// A peer ignores a request while it replays its mirrors.
func TestIgnoredRoomListRequestIsRepeated(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID := f.rollBackIdleRoom(true)
		f.servers["a"].start()
		link := f.getLink("a", "b")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetRoomListRequest() != nil }
		})
		time.Sleep(3 * time.Second)
		link.configure(func() { link.isDropped = nil })
		must(0, f.servers["a"].engine.WaitForResync(context.Background()))
		f.expectSameEventCount(roomID)
	})
}
