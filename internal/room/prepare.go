package room

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxForeignTimestamp bounds the timestamps of other servers that Prepare raises a new event above. It leaves 2^62
// increments before an overflow.
const maxForeignTimestamp = math.MaxInt64 / 2

// maxParentAttemptCount bounds the resolutions that one search for parents may run.
const maxParentAttemptCount = 128

// GetHeads returns the heads of the graph, sorted. Of more than limits.MaxControlParentCount heads
// it returns that many, so the parents of a control event should come from Prepare.
func (g *Graph) GetHeads() []event.ID {
	heads := g.rankHeads("", []nodeIndex{g.keys.At(powerLevelsKey).current, g.keys.At(joinRulesKey).current})
	return g.listIDs(heads[:min(len(heads), limits.MaxControlParentCount)])
}

// Authorize checks the sender and the content of a control event against the resolved state. A
// refusal is an apierror with the code FORBIDDEN.
func (g *Graph) Authorize(body *pb.Event) error {
	checked := describeBody(body)
	_, err := g.authorizeCurrent(&checked)
	return err
}

// AuthorizeAfterJoin is Authorize in the state that a join of the sender would cause.
func (a Attendance) AuthorizeAfterJoin(body *pb.Event) error {
	checked := describeBody(body)
	checked.assumesJoinedSender = true
	_, err := a.Graph.authorizeCurrent(&checked)
	return err
}

// Prepare authorises a local control event and completes it for signing. It sets ControlParents so
// that every server accepts the event. It also raises CreatedAtMs above that of the replaced event,
// because state resolution orders the two by their timestamps whenever a fork still holds the older
// one.
//
// The error is that of Authorize, LIMIT_EXCEEDED if IsFull, or UNAVAILABLE when the permission arises
// only from merging more heads than one event can name.
func (g *Graph) Prepare(body *pb.Event) error { return g.prepare(body, true) }

// ErrNeedsResolution means that PrepareQuickly needs a resolution that is not cached. After a call of Prepare it
// is cached until the next Add.
var ErrNeedsResolution = errors.New("choosing the parents needs a state resolution")

// PrepareQuickly is like Prepare, but returns ErrNeedsResolution instead of doing work in proportion to the graph.
func (g *Graph) PrepareQuickly(body *pb.Event) error { return g.prepare(body, false) }

func (g *Graph) prepare(body *pb.Event, mayResolve bool) error {
	prepared := describeBody(body)
	auth, err := g.authorizeCurrent(&prepared)
	if err != nil || prepared.kind == kindCreate {
		return err
	}
	if g.IsFull() {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "the states of room %s have reached the limit of %d blocks; use a new room", g.roomID, MaxBlockCount)
	}
	replaced := g.findCurrent(prepared.keyName)
	parents, err := g.selectParents(&prepared, append(auth[:], replaced), mayResolve)
	if err != nil {
		return err
	}
	g.completeBody(body, parents, replaced)
	return nil
}

func (g *Graph) completeBody(body *pb.Event, parents []nodeIndex, replaced nodeIndex) {
	body.ControlParents = make([][]byte, 0, len(parents))
	for _, id := range g.listIDs(parents) {
		body.ControlParents = append(body.ControlParents, id[:])
	}
	if previous := g.nodes.At(replaced); replaced != noNode && previous.createdAtMs < math.MaxInt64 {
		isLocal := g.getOrigin(replaced) == event.GetServerName(body.Sender)
		if isLocal || previous.createdAtMs <= maxForeignTimestamp {
			body.CreatedAtMs = max(body.CreatedAtMs, previous.createdAtMs+1)
		}
	}
}

func (g *Graph) authorizeCurrent(checked *action) (authEvents, error) {
	switch isEmpty := g.nodes.Len() == 0; {
	case isEmpty && checked.kind == kindCreate:
		return authEvents{}, nil
	case isEmpty:
		return authEvents{}, newForbiddenError("room %s has no create event", g.roomID)
	case checked.kind == kindCreate:
		return authEvents{}, newForbiddenError("room %s already has a create event", g.roomID)
	default:
		auth, err := g.authorizeAt(checked, g.listResolvedHeads(), g.current)
		return auth, cmp.Or(err, g.checkRetained(checked))
	}
}

// selectParents chooses the parents of an event that is valid in the resolution of all heads. If there are more
// heads than an event can name, a subset may resolve to a state that rejects it. Excess heads are therefore
// removed in groups of halving size, and a removal is undone if the event becomes invalid.
func (g *Graph) selectParents(prepared *action, preferred []nodeIndex, mayResolve bool) ([]nodeIndex, error) {
	parents, attemptCount := g.rankHeads(event.GetServerName(prepared.sender), preferred), 0
	// The first parent keeps the server's events in one chain, so that it stays within the head limit.
	pinnedCount := 0
	if g.findOrigin(event.GetServerName(prepared.sender)) != nil {
		pinnedCount = 1
	}
	if mayResolve && len(g.candidates) > maxParentAttemptCount {
		g.releaseCandidates()
	}
	countExcess := func() int { return len(parents) - limits.MaxControlParentCount }
	for runLength := countExcess(); runLength > 0; runLength /= 2 {
		for end := len(parents); end > pinnedCount && countExcess() > 0 && attemptCount < maxParentAttemptCount; attemptCount++ {
			start := max(pinnedCount, end-min(runLength, countExcess()))
			remaining := slices.Concat(parents[:start], parents[end:])
			if !mayResolve && g.findCandidate(remaining) < 0 {
				return nil, ErrNeedsResolution
			}
			if _, err := g.authorizeAt(prepared, remaining, g.resolveCandidates(remaining)); err == nil {
				parents = remaining
			}
			end = start
		}
	}
	if countExcess() > 0 {
		return nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, limits.RedialInterval,
			"room %s has %d heads, and no %d of them were found to authorise the event", g.roomID, len(g.heads), limits.MaxControlParentCount)
	}
	return parents, nil
}

// candidateState is the resolution of parents that selectParents has tried.
type candidateState struct {
	parents []nodeIndex
	state   stateSet
}

// resolveCandidates is resolveEvents, but keeps the result until the next event, for PrepareQuickly.
func (g *Graph) resolveCandidates(parents []nodeIndex) stateSet {
	if index := g.findCandidate(parents); index >= 0 {
		return g.candidates[index].state
	}
	state := g.resolveEvents(parents)
	g.candidates = append(g.candidates, candidateState{parents, state})
	return state
}

func (g *Graph) findCandidate(parents []nodeIndex) int {
	return slices.IndexFunc(g.candidates, func(known candidateState) bool { return slices.Equal(known.parents, parents) })
}

func (g *Graph) releaseCandidates() {
	for _, candidate := range g.candidates {
		g.sets.release(candidate.state)
	}
	g.candidates = nil
}

// rankHeads returns the resolved heads. If one event cannot name them all, it orders them by preference.
//
// First comes the deepest event of serverName, or a head whose state contains it, so that the server's events form
// one chain. Its other heads follow, so that they never accumulate. Next comes, for each event in preferred, a
// head whose state contains it. The rest follow in an order that their IDs determine.
func (g *Graph) rankHeads(serverName string, preferred []nodeIndex) []nodeIndex {
	heads := g.listResolvedHeads()
	if len(heads) <= limits.MaxControlParentCount {
		return heads
	}
	heads = slices.SortedFunc(slices.Values(heads), g.compareIDs)
	rankedCount := 0
	rankNext := func(position int) {
		if position >= rankedCount {
			heads[rankedCount], heads[position] = heads[position], heads[rankedCount]
			rankedCount++
		}
	}
	if own := g.findOrigin(serverName); own != nil {
		if g.findHolder(heads, own.deepest) < 0 {
			heads = append(heads, own.deepest)
		}
		rankNext(g.findHolder(heads, own.deepest))
	}
	for position, head := range heads {
		if g.getOrigin(head) == serverName && rankedCount < limits.MaxControlParentCount/2 {
			rankNext(position)
		}
	}
	for _, index := range preferred {
		rankNext(g.findHolder(heads, index))
	}
	return heads
}

func (g *Graph) getOrigin(index nodeIndex) string {
	return event.GetServerName(g.getKeyName(g.nodes.At(index).sender))
}

func (g *Graph) listIDs(indexes []nodeIndex) []event.ID {
	ids := make([]event.ID, len(indexes))
	for i, index := range indexes {
		ids[i] = g.nodes.At(index).id
	}
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}
