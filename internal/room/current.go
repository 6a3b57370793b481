package room

import "github.com/rollcall/rollcall/internal/event"

// HasTakenEffect reports whether the resolved state has the event id, or a member event that was written to replace
// it, directly or through others.
func (g *Graph) HasTakenEffect(id event.ID) bool {
	index, isPresent := g.findNode(id)
	if !isPresent {
		return false
	}
	source := *g.nodes.At(index)
	current := g.keys.At(source.key).current
	for source.kind == kindMember && current > index {
		current = g.nodes.At(current).auth[authTarget]
	}
	return current == index
}
