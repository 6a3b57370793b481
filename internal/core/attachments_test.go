package core

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/core/eventindex"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A crash can fall between the storing of a control event and its attachment, which the next load then does without reporting it.
func TestEventThatALoadAttachesIsListedAndIndexed(t *testing.T) {
	const creator, member = "@creator:b", "@member:a"
	opened := must(store.Open(store.Options{Directory: "data", FS: vfs.NewMem()}))
	defer opened.Close()
	h, head := newControlHistoryOf(creator)
	head = h.appendMember(member, member, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	h.storeEvents(opened)
	hash, writes := store.HashRoomID(h.roomID), opened.NewBatch()
	writes.SetRoomJoined(member, hash, true)
	must(0, opened.Apply(writes))
	parent := h.appendEvent(&pb.Event{Sender: creator, Content: &pb.Event_Name{Name: &pb.RoomName{Name: "Plan"}}}, head)
	parentEvent := h.events[len(h.events)-1]
	h.events = nil // The next events begin their streams again.
	rejected := h.appendMember("@nonmember:c", creator, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, parent)
	waiting := h.events[:1:1]
	h.events = nil
	ban := h.appendMember(creator, member, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, rejected)
	waiting = append(waiting, h.events...)

	var firstNumber uint64
	runEngine := func(change func(*Engine)) {
		e := loadEngine(opened, nil)
		defer e.Close()
		must(0, e.updateWhenIdle(context.Background(), readLane, func() error { change(e); e.loop.ApplyWrites(); return nil }))
	}
	runEngine(func(e *Engine) {
		firstNumber = e.rooms.EventIndex.Start()
		for _, stored := range waiting {
			e.rooms.Loaded[h.roomID].ApplyEvent(stored, graph.FromPeer)
		}
	})
	if marked := must(store.ListUnattached(opened, hash)); len(marked) != len(waiting) {
		t.Fatalf("%d events are marked, expected %d", len(marked), len(waiting))
	}
	writes = opened.NewBatch()
	writes.PutEvent(hash, parentEvent)
	must(0, opened.Apply(writes))
	for range 2 {
		runEngine(func(*Engine) {})
	}

	if listing := must(store.FindRoomListing(opened, hash)); must(store.IsRoomJoined(opened, member, hash)) || listing.GetName() != "Plan" {
		t.Errorf("the banned user is still joined, or the listing is %v", listing)
	}
	response := must(must(eventindex.NewReader(opened, &pb.WatchEventsRequest{}, firstNumber)).ReadResponse(must(store.FindLastIndexNumber(opened))))
	if len(response.Events) != 1 || !slices.Equal(response.Events[0].EventId, ban[:]) {
		t.Errorf("the index has %v, expected only the authorised ban", response.Events)
	}
}
