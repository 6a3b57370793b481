package graph

import (
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PopRevertedEvent returns the event of room.Graph.PopRevertedEvent and an unsigned body that repeats its effect, or
// nil twice. IsBusy must be false.
func (g *Graph) PopRevertedEvent() (reverted *event.Event, repetition *pb.Event) {
	id, isFound := g.GetState().PopRevertedEvent()
	if !isFound {
		return nil, nil
	}
	if reverted = g.findStored(id); reverted == nil {
		return nil, nil
	}
	body := proto.CloneOf(reverted.Body)
	repetition = &pb.Event{Content: body.Content, Intent: body.Intent}
	if levels := body.GetPowerLevels(); levels != nil {
		repetition = g.current.BuildLevelChange(string(body.IntentUserId), levels.Users[string(body.IntentUserId)])
	}
	repetition.Sender = body.Sender
	return reverted, repetition
}

// HasQuotaForRepetitions reports whether this server has used under a quarter of its quota. A peer can cause one
// repetition with each of its events, and must not use up the rest.
func (g *Graph) HasQuotaForRepetitions() bool {
	return g.Usage.GetUnitCount(g.pool.options.ServerName) < int(g.Usage.quota)/4
}
