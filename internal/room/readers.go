package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// BuildReadFilter returns a function that reports whether a call event precedes a state in which a user of serverName was joined,
// so that the server could read it. That holds if its control parents are among an accepted join of such a user, the parents of an
// event that ended one, and their ancestors. A backdated event has only earlier ancestors, so it cannot widen that set.
//
// An origin that has not yet received the exit keeps using such parents, so the event must also be dated no later than the server's
// last exit. Each user's resolved member event caps that time, so a future-dated leave that loses the resolution cannot raise it.
//
// It takes time in proportion to the graph, and the result is valid until the graph changes.
func (g *Graph) BuildReadFilter(serverName string) (isReadable func(*event.Event) bool) {
	isMarked := make([]bool, max(g.nodes.Len(), 1))
	isMarked[noNode] = true
	var exitAtMs int64
	for index := range g.nodes.Len() {
		g.countStep()
		member := *g.nodes.At(index)
		switch {
		case member.kind != kindMember || event.GetServerName(g.getKeyName(member.key)) != serverName:
			continue
		case member.getMembership() == membershipJoin:
			g.markAncestors(isMarked, index)
		case g.nodes.At(member.auth[authTarget]).getMembership() == membershipJoin:
			g.markAncestors(isMarked, g.appendNodeParents(nil, index)...)
		default:
			continue
		}
		resolved := g.nodes.At(g.keys.At(member.key).current)
		exitAtMs = max(exitAtMs, min(member.createdAtMs, resolved.createdAtMs))
	}
	return func(checked *event.Event) bool {
		if max(checked.Body.CreatedAtMs, checked.Body.ConfirmedAtMs) > exitAtMs {
			return false
		}
		parents, err := g.appendParents(nil, checked)
		return err == nil && !slices.ContainsFunc(parents, func(parent nodeIndex) bool { return !isMarked[parent] })
	}
}
