package room

import "github.com/rollcall/rollcall/internal/event"

// IsAccepted reports whether g has the event id, and its parents authorise it.
func IsAccepted(g *Graph, id event.ID) bool {
	index, isPresent := g.findNode(id)
	return isPresent && g.nodes.At(index).kind != kindRejected
}
