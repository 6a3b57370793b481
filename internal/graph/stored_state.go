package graph

import "github.com/rollcall/rollcall/internal/room"

// ReadStoredState passes read the resolved state of a room as the store has it, unless the store lacks the room. Like LoadInline,
// it needs no iteration and can fail with ErrNeedsJob.
func (p *Pool) ReadStoredState(roomID string, read func(*room.Graph)) error {
	reader := p.options.Store.NewRoomReader()
	defer reader.Close()
	g, _, err := p.LoadInline(reader, roomID)
	if g == nil || err != nil {
		return err
	}
	if _, err := g.runLoad(func(g *Graph) { read(g.current.Graph) }); err != nil {
		return err
	}
	g.Discard()
	return nil
}
