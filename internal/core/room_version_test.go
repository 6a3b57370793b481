package core

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The first release stored a room of version 1 when a peer offered one, or when it migrated a development store.
func TestStoredRoomOfVersion1IsRefusedAndKeepsItsEvents(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		otherRoomID, devices := f.startCall(abc[:1])
		h := &controlHistory{}
		head := h.appendEvent(&pb.Event{Sender: "@owner:a", Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: 1}}})
		h.appendEvent(newEntryEvent("@owner:a"), h.appendMember("@owner:a", "@owner:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head))
		opened := a.engine.options.Store
		h.storeEvents(opened)
		writes := opened.NewBatch()
		writes.PutLiveEntry(store.HashRoomID(h.roomID), h.events[2])
		must(0, opened.Apply(writes))
		must(0, opened.Sync())

		a.crash()
		a.start()
		devices[0].connect(true)
		time.Sleep(10 * time.Second)
		f.expectRoster(otherRoomID, abc[:1], "@u:a")
		_, joinErr := a.engine.JoinRoom(ctx, h.roomID, "@u:a")
		_, readErr := a.engine.GetRoom(ctx, h.roomID, "@owner:a")
		for _, err := range []error{joinErr, readErr} {
			if err == nil || !strings.Contains(err.Error(), "has version 1") {
				t.Errorf("a request returned %v, expected a refusal that names the version", err)
			}
		}
		if history := a.listHistory(h.roomID); len(history) != len(h.events)+1 || !slices.ContainsFunc(history, func(listed *event.Event) bool { return listed.Body.GetCallLeave() != nil }) {
			t.Errorf("the room has %d events, expected its %d and the leave of its entry", len(history), len(h.events))
		}
	})
}
