package room

import "github.com/rollcall/rollcall/internal/event"

// IsAccepted reports whether g has the event id, and its parents authorise it.
func IsAccepted(g *Graph, id event.ID) bool {
	index, isPresent := g.findNode(id)
	return isPresent && g.nodes.At(index).kind != kindRejected
}

// IsCurrentCallEnd reports whether the event id ends the call for everyone, and is in the resolved state of g.
func IsCurrentCallEnd(g *Graph, id event.ID) bool {
	index, isPresent := g.findNode(id)
	if !isPresent {
		return false
	}
	removal := *g.nodes.At(index)
	return removal.kind == kindCallRemoval && g.keys.At(removal.key).current == index && g.readRemovedUser(index) == ""
}
