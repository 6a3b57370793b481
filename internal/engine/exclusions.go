package engine

import (
	"sync"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An authorised ban, kick or removal applies while it waits, or an origin could suspend a ban by
// withholding one of the ban's parents. That needs its body in memory.

const (
	// maxCachedSize bounds the waiting events of one origin that are in memory, over all rooms. Events
	// that exclude nobody are cached only to save a read, up to maxOrdinaryCachedSize.
	maxCachedSize         = 32 << 20
	maxOrdinaryCachedSize = maxCachedSize / 8
	// cachedEventOverhead is added to each size. A cached event takes about twice the sum.
	cachedEventOverhead = 512
)

func getCachedSize(cached *event.Event) int { return len(cached.Signed.Body) + cachedEventOverhead }

// cacheBudget counts the cached bytes of each origin. It is safe for concurrent use.
type cacheBudget struct {
	mutex sync.Mutex
	sizes map[string]int
}

// reserveSpace reports whether cached fits, and then counts it. creditSize is counted, but about to be released.
func (b *cacheBudget) reserveSpace(cached *event.Event, creditSize int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := b.sizes[cached.Stream.Origin] - min(creditSize, maxCachedSize)
	if size >= maxCachedSize || (size >= maxOrdinaryCachedSize && !isExcludingKind(cached.Body)) {
		return false
	}
	b.sizes[cached.Stream.Origin] += getCachedSize(cached)
	return true
}

func (b *cacheBudget) releaseSpace(cached *event.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sizes[cached.Stream.Origin] -= getCachedSize(cached)
}

type cachedEvent struct {
	*event.Event
	// isExcluding is set while the event is counted in excludingCount.
	isExcluding bool
}

func isExcludingKind(body *pb.Event) bool {
	member := body.GetMember()
	return body.GetCallRemoval() != nil || (member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != body.Sender)
}

// cacheEvent keeps a waiting event in memory if it fits.
func (g *controlGraph) cacheEvent(index waitingIndex, waiting *event.Event, creditSize int) {
	if !g.budget.reserveSpace(waiting, creditSize) {
		return
	}
	if g.cached == nil {
		g.cached = make(map[waitingIndex]*cachedEvent)
	}
	g.cached[index] = &cachedEvent{Event: waiting}
	g.updateExclusion(g.cached[index])
}

func (g *controlGraph) evictEvent(index waitingIndex) {
	evicted := g.cached[index]
	if evicted == nil {
		return
	}
	delete(g.cached, index)
	g.budget.releaseSpace(evicted.Event)
	g.setExcluding(evicted, false)
}

// sumCachedSizes returns the graph's part of each origin's budget.
func (g *controlGraph) sumCachedSizes() map[string]int {
	sizes := make(map[string]int)
	for _, cached := range g.cached {
		sizes[cached.Stream.Origin] += getCachedSize(cached.Event)
	}
	return sizes
}

// loadExclusions follows a load, which caches nothing. It reads the waiting events that may exclude.
// creditSizes is the result of sumCachedSizes for the graph that g will replace.
func (g *controlGraph) loadExclusions(budget *cacheBudget, creditSizes map[string]int) {
	g.budget = budget
	g.updateAllExclusions()
	for w := g.waiting; w != nil && w.loadedCount < w.events.Len(); w.loadedCount++ {
		g.cache.Trim()
		if waiting := w.events.At(w.loadedCount); waiting.isModeration && !waiting.isAttached {
			if loaded := g.findStored(waiting.id); loaded != nil {
				g.cacheEvent(w.loadedCount, loaded, creditSizes[loaded.Stream.Origin])
			}
		}
	}
}

func mayRevokePermission(change roomgraph.Change) bool {
	return change.Type == roomgraph.TypePowerLevels || change.Previous == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
}

func (g *controlGraph) updateAllExclusions() {
	for _, cached := range g.cached {
		g.updateExclusion(cached)
		if g.Yield != nil {
			g.Yield()
		}
	}
}

func (g *controlGraph) updateExclusion(updated *cachedEvent) {
	g.setExcluding(updated, isExcludingKind(updated.Body) && g.Authorize(updated.Body) == nil)
}

// setExcluding appends a change of TypeCallRemoval if isExcluding is new.
func (g *controlGraph) setExcluding(updated *cachedEvent, isExcluding bool) {
	if isExcluding == updated.isExcluding {
		return
	}
	if g.exclusions == nil {
		g.exclusions = make(map[string]int)
	}
	delta := -1
	if updated.isExcluding = isExcluding; isExcluding {
		delta = 1
	}
	g.excludingCount += delta
	if member := updated.Body.GetMember(); member == nil {
		g.CountPendingRemoval(updated.Body.GetCallRemoval(), delta)
	} else if g.exclusions[member.UserId] += delta; g.exclusions[member.UserId] == 0 {
		delete(g.exclusions, member.UserId)
	}
	g.changes = append(g.changes, roomgraph.Change{Type: roomgraph.TypeCallRemoval})
}

// getExclusion returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
func (g *controlGraph) getExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	if g.exclusions[userID] > 0 || g.usage.isSuspended(event.GetServerName(userID)) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return g.GetRemovalReason(userID, id)
}
