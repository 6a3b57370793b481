package room

import "github.com/rollcall/rollcall/internal/event"

// IsCurrent reports whether the resolved state has the event id.
func (g *Graph) IsCurrent(id event.ID) bool {
	index, isPresent := g.findNode(id)
	return isPresent && g.keys.At(g.nodes.At(index).key).current == index
}
