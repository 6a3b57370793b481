// Package graphtest builds control histories for the tests of the graph and of the core.
package graphtest

import (
	"fmt"
	"math/rand/v2"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// History is the unsigned control events of a public room.
type History struct {
	RoomID string
	Events []*event.Event
}

// NewHistory returns the first three events of a room of creator, and the only head.
func NewHistory(creator string) (*History, event.ID) {
	h := &History{}
	head := h.AppendEvent(&pb.Event{Sender: creator, Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.RoomVersion}}})
	head = h.AppendMember(creator, creator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	return h, h.AppendEvent(&pb.Event{Sender: creator, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC}}}, head)
}

// AppendEvent completes body as the next event, and returns its ID. It panics if body is invalid.
func (h *History) AppendEvent(body *pb.Event, parents ...event.ID) event.ID {
	body.RoomId, body.Origin = h.RoomID, event.GetServerName(body.Sender)
	body.Incarnation, body.Sequence, body.CreatedAtMs = make([]byte, len(event.Incarnation{})), uint64(len(h.Events)+1), int64(len(h.Events))
	for _, parent := range parents {
		body.ControlParents = append(body.ControlParents, parent[:])
	}
	appended, err := event.Decode(&pb.SignedEvent{Body: wire.Encode(body)})
	if err != nil {
		panic(err)
	}
	h.RoomID, h.Events = appended.RoomID, append(h.Events, appended)
	return appended.ID
}

// AppendMember appends an event in which sender sets the membership of target.
func (h *History) AppendMember(sender, target string, membership pb.RoomMembership, parents ...event.ID) event.ID {
	return h.AppendEvent(event.NewMemberBody(sender, target, membership, ""), parents...)
}

// StoreEvents writes the history as an active room. It panics if the store fails.
func (h *History) StoreEvents(opened *store.Store) {
	writes, hash := opened.NewBatch(), store.HashRoomID(h.RoomID)
	for _, stored := range h.Events {
		writes.PutEvent(hash, stored)
		writes.PutPosition(hash, &stream.Position{Stream: stored.Stream})
	}
	writes.SetRoomActive(h.RoomID, true)
	if err := opened.Apply(writes); err != nil {
		panic(err)
	}
}

// NewDistinctRemoval returns a largest removal that replaces none with another index.
func NewDistinctRemoval(sender string, index int) *pb.Event {
	removal, random := &pb.CallRemoval{UserId: fmt.Sprintf("@user%d:a", index)}, rand.New(rand.NewPCG(uint64(index), 0))
	for range limits.MaxCallSize {
		removal.MembershipPrefixes = append(removal.MembershipPrefixes, random.Uint64())
	}
	return &pb.Event{Sender: sender, Content: &pb.Event_CallRemoval{CallRemoval: removal}}
}
