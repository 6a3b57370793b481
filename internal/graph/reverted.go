package graph

import (
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// FindRevertedEvents returns the events of room.Graph.GetRevertedEvents, or ErrBusy while a job computes them. IsBusy must
// be false, and room.Graph.MayHaveRevertedEvents true.
func (g *Graph) FindRevertedEvents() ([]room.RevertedEvent, error) {
	state := g.GetState()
	if _, isCurrent := state.GetRevertedEvents(); !isCurrent {
		g.resolve(g.pool.hasInlineTime, state.FindRevertedEvents)
	}
	if g.IsBusy() {
		return nil, ErrBusy
	}
	found, _ := state.GetRevertedEvents()
	return found, nil
}

// RefreshRevertedEvents runs FindRevertedEvents if that is due, and returns ErrBusy while its result is not known.
func (g *Graph) RefreshRevertedEvents() error {
	if err := g.CheckIdle(); err != nil || !g.GetState().MayHaveRevertedEvents() {
		return err
	}
	_, err := g.FindRevertedEvents()
	return err
}

// BuildRepetition returns an unsigned body with the sender and the effect of a stored event, or nil if the store has failed.
func (g *Graph) BuildRepetition(id event.ID) *pb.Event {
	state, reverted := g.GetState(), g.findStored(id)
	if reverted == nil {
		return nil
	}
	body := proto.CloneOf(reverted.Body)
	repetition := &pb.Event{Content: body.Content, Intent: body.Intent}
	if levels := body.GetPowerLevels(); levels != nil {
		repetition = state.BuildLevelChange(string(body.IntentUserId), levels.Users[string(body.IntentUserId)])
	}
	// If the ban is reverted too, a kick has the effect of both.
	if body.Intent == pb.Intent_INTENT_UNBAN && state.GetMembership(body.GetMember().GetUserId()) != pb.RoomMembership_ROOM_MEMBERSHIP_BAN {
		repetition.Intent = pb.Intent_INTENT_KICK
	}
	repetition.Sender, repetition.RepeatedEvent = body.Sender, id[:]
	return repetition
}

// HasQuotaForRepetitions reports whether this server has used under a quarter of its quota. A peer can cause
// repetitions with each of its events, and must not use up the rest.
func (g *Graph) HasQuotaForRepetitions() bool {
	return g.Usage.GetUnitCount(g.pool.options.ServerName) < int(g.Usage.quota)/4
}
