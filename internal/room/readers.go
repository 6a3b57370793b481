package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// BuildExitFilter returns a function that reports whether a call event may precede the exit of the last user of serverName. That
// holds if its control parents are among an accepted join of such a user, the parents of an event that ended one, and their
// ancestors. An origin that has yet to receive the exit keeps using such parents, so the result grants no access.
//
// It takes time in proportion to the graph, and the result is valid until the graph changes.
func (g *Graph) BuildExitFilter(serverName string) (mayPrecedeExit func(*event.Event) bool) {
	isMarked := make([]bool, max(g.nodes.Len(), 1))
	isMarked[noNode] = true
	for index := range g.nodes.Len() {
		g.countStep()
		switch member := *g.nodes.At(index); {
		case member.kind != kindMember || event.GetServerName(g.getKeyName(member.key)) != serverName:
		case member.getMembership() == membershipJoin:
			g.markAncestors(isMarked, index)
		case g.nodes.At(member.auth[authTarget]).getMembership() == membershipJoin:
			g.markAncestors(isMarked, g.appendNodeParents(nil, index)...)
		}
	}
	return func(checked *event.Event) bool {
		parents, err := g.appendParents(nil, checked)
		return err == nil && !slices.ContainsFunc(parents, func(parent nodeIndex) bool { return !isMarked[parent] })
	}
}
