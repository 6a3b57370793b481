package room

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PrepareAtHead is Prepare for a ban, kick or removal, but names one head as the parent. That needs no
// resolution, so the owner may call it during a Yield. chainParent is nil, or the parent of a chain of such events
// that body will extend. It reports false, and leaves body unchanged, if no head is a suitable parent.
func (g *Graph) PrepareAtHead(body *pb.Event, chainParent *event.ID) bool {
	prepared := describeBody(body)
	auth, err := g.authorizeCurrent(&prepared)
	if err != nil || g.IsFull() {
		return false
	}
	replaced := g.findCurrent(prepared.keyName)
	var parent nodeIndex
	if chainParent != nil {
		parent, _ = g.findNode(*chainParent)
	} else {
		parent = g.selectHead(event.GetServerName(body.Sender), auth[authPowerLevels], auth[authSender], replaced)
	}
	state := g.nodes.At(parent).state
	if parent == noNode || g.lookup(state, powerLevelsKey) != auth[authPowerLevels] || g.lookup(state, g.findKey(body.Sender)) != auth[authSender] {
		return false
	}
	// A ban defeats a concurrent join, leave or invite. Any other concurrent event of its key could replace body.
	if held := g.lookup(state, g.findKey(prepared.keyName)); held != replaced &&
		(prepared.membership != membershipBan || g.findLastModeration(held) != g.findLastModeration(replaced)) {
		return false
	}
	g.completeBody(body, []nodeIndex{parent}, replaced)
	return true
}

// selectHead returns a head whose state has the preferred events, of which earlier ones take priority. It
// returns noNode if one more head would bring serverName near MaxOriginHeadCount.
func (g *Graph) selectHead(serverName string, preferred ...nodeIndex) nodeIndex {
	heads := g.listResolvedHeads()
	ownHeads := slices.DeleteFunc(slices.Clone(heads), func(head nodeIndex) bool { return g.getOrigin(head) != serverName })
	if len(ownHeads) >= MaxOriginHeadCount/2 {
		return noNode
	}
	for _, index := range append(preferred, g.findOrigin(serverName).deepest) {
		if index != noNode && g.findHolder(heads, index) >= 0 {
			heads = slices.DeleteFunc(slices.Clone(heads), func(head nodeIndex) bool { return !g.sets.contains(g.nodes.At(head).state, index) })
		}
	}
	return heads[0]
}

// findLastModeration returns the last kick, ban or unban among a member event and those that it replaced, or noNode.
func (g *Graph) findLastModeration(index nodeIndex) nodeIndex {
	for index != noNode && !g.nodes.At(index).isPowerEvent() {
		index = g.nodes.At(index).auth[authTarget]
		g.countStep()
	}
	return index
}
