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
// last exit. Each user's resolved exit caps that time, so a future-dated leave that loses the resolution cannot raise it.
//
// It takes time in proportion to the graph, and the result is valid until the graph changes.
func (g *Graph) BuildReadFilter(serverName string) (isReadable func(*event.Event) bool) {
	isMarked := make([]bool, max(g.nodes.Len(), 1))
	isMarked[noNode] = true
	var exitAtMs int64
	capsMs := make(map[nodeIndex]int64)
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
		resolved := g.keys.At(member.key).current
		if _, isKnown := capsMs[resolved]; !isKnown {
			capsMs[resolved] = g.findExitTimeMs(resolved)
		}
		exitAtMs = max(exitAtMs, min(member.createdAtMs, capsMs[resolved]))
	}
	return func(checked *event.Event) bool {
		if max(checked.Body.CreatedAtMs, checked.Body.ConfirmedAtMs) > exitAtMs {
			return false
		}
		parents, err := g.appendParents(nil, checked)
		return err == nil && !slices.ContainsFunc(parents, func(parent nodeIndex) bool { return !isMarked[parent] })
	}
}

// findExitTimeMs returns the date of the last event that is a join or a ban or ended a join, among resolved and the member
// events that it replaces, or else that of resolved. So an unban or an invite does not move it.
func (g *Graph) findExitTimeMs(resolved nodeIndex) int64 {
	for index := resolved; index != noNode; {
		g.countStep()
		member := *g.nodes.At(index)
		index = member.auth[authTarget]
		if membership := member.getMembership(); membership == membershipJoin || membership == membershipBan || g.nodes.At(index).getMembership() == membershipJoin {
			return member.createdAtMs
		}
	}
	return g.nodes.At(resolved).createdAtMs
}
