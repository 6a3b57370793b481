package engine

import (
	"sync"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An authorised ban, kick or removal applies while it waits, or an origin could suspend a ban by
// withholding one of the ban's parents. The join or the promotion of its sender may wait too,
// so a review authorises all cached events together.

const (
	// maxCachedSize bounds the waiting events of one origin that are in memory, over all rooms. Events
	// for which isModerationKind is false are cached up to maxOrdinaryCachedSize.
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
	if size >= maxCachedSize || (size >= maxOrdinaryCachedSize && !isModerationKind(cached.Body)) {
		return false
	}
	b.sizes[cached.Stream.Origin] += getCachedSize(cached)
	return true
}

// hasSpace reports whether an event of isModerationKind would fit.
func (b *cacheBudget) hasSpace(serverName string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.sizes[serverName] < maxCachedSize
}

// releaseSpace accepts nil.
func (b *cacheBudget) releaseSpace(cached *event.Event) {
	if cached == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sizes[cached.Stream.Origin] -= getCachedSize(cached)
}

type cachedEvent struct {
	// Event is nil for a retained event beyond the budget, which each review reads from the store.
	*event.Event
	// isModeration is set for an event of isModerationKind, and for a retained invite.
	isModeration bool
	// isApplied is set while such an event counts as authorised.
	isApplied bool
	// isAuthorized is the result of the latest review.
	isAuthorized bool
}

func isExcludingKind(body *pb.Event) bool {
	member := body.GetMember()
	return body.GetCallRemoval() != nil || (member.GetMembership() >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && member.UserId != body.Sender)
}

func isModerationKind(body *pb.Event) bool {
	return isExcludingKind(body) || body.GetPowerLevels() != nil
}

// cacheEvent keeps a waiting event in memory if it fits.
func (g *controlGraph) cacheEvent(index waitingIndex, waiting *event.Event, creditSize int) {
	if g.budget.reserveSpace(waiting, creditSize) {
		cached := g.ensureCached(index)
		cached.Event = waiting
		defer g.scheduleReview()
		if isModerationKind(waiting.Body) {
			g.startModeration(cached, waiting.Body)
			return
		}
	}
	g.retainEvent(waiting)
}

func (g *controlGraph) ensureCached(index waitingIndex) *cachedEvent {
	if g.cached == nil {
		g.cached = make(map[waitingIndex]*cachedEvent)
	}
	if g.cached[index] == nil {
		g.cached[index] = &cachedEvent{}
	}
	return g.cached[index]
}

func (g *controlGraph) startModeration(started *cachedEvent, body *pb.Event) {
	if !started.isModeration {
		started.isModeration = true
		g.moderationCount++
	}
	g.setApplied(started, body, g.AuthorizePending(&g.pending, body))
}

func (g *controlGraph) evictEvent(index waitingIndex, body *pb.Event) {
	evicted := g.cached[index]
	if evicted == nil {
		return
	}
	delete(g.cached, index)
	if g.budget.releaseSpace(evicted.Event); !evicted.isModeration {
		return
	}
	g.setApplied(evicted, body, false)
	if g.moderationCount--; g.moderationCount == 0 {
		g.pending, g.exclusions, g.review = roomgraph.PendingState{}, nil, nil
	}
}

// sumCachedSizes returns the graph's part of each origin's budget.
func (g *controlGraph) sumCachedSizes() map[string]int {
	sizes := make(map[string]int)
	for _, cached := range g.cached {
		if cached.Event != nil {
			sizes[cached.Stream.Origin] += getCachedSize(cached.Event)
		}
	}
	return sizes
}

// loadExclusions follows a load, which caches nothing. It reads the waiting invites and events of isModerationKind.
// creditSizes is the result of sumCachedSizes for the graph that g will replace.
func (g *controlGraph) loadExclusions(budget *cacheBudget, creditSizes map[string]int) {
	g.budget = budget
	g.scheduleReview()
	w := g.waiting
	if w == nil {
		return
	}
	// The order of the store can be a ban, its sender's invite, and then the promotion that makes both retainable.
	const maxPassCount = 3
	for range maxPassCount {
		previousCount := len(g.cached)
		for index := w.loadedCount; index < w.events.Len(); index++ {
			g.cache.Trim()
			if waiting := w.events.At(index); waiting.isModerationOrInvite && !waiting.isAttached && g.cached[index] == nil {
				if loaded := g.findStored(waiting.id); loaded != nil {
					g.cacheEvent(index, loaded, creditSizes[loaded.Stream.Origin])
				}
			}
		}
		if g.advanceReview(hasUnlimitedTime); len(g.cached) == previousCount {
			break
		}
	}
	w.loadedCount = w.events.Len()
}

// reviewStepCount is the number of waiting events that a review visits between two calls of hasTime.
const reviewStepCount = 256

// exclusionReview makes two passes over the waiting events in their order of arrival. The second is for
// those that arrived before an event that authorises them, and alone ends an exclusion.
type exclusionReview struct {
	pending      roomgraph.PendingState
	index        waitingIndex
	isSecondPass bool
	// isOutdated has another review follow. Restarting this one would let a peer keep it from ending.
	isOutdated bool
}

// scheduleReview follows each change of the resolved state or of cached.
func (g *controlGraph) scheduleReview() {
	if g.review != nil {
		g.review.isOutdated = g.review.index > 0 || g.review.isSecondPass
	} else if g.moderationCount > 0 {
		g.review = &exclusionReview{}
	}
}

// advanceReview also runs while a task is suspended, and makes progress even without time.
func (g *controlGraph) advanceReview(hasTime func() bool) {
	for stepCount := 0; g.review != nil; stepCount++ {
		if stepCount >= reviewStepCount {
			if stepCount = 0; !hasTime() {
				return
			}
		}
		review := g.review
		switch {
		case review.index < g.waiting.events.Len():
			stepCount += g.reviewEvent(review.index)
			review.index++
		case !review.isSecondPass:
			review.index, review.isSecondPass = 0, true
		default:
			if g.pending, g.review = review.pending, nil; review.isOutdated {
				g.scheduleReview()
			}
		}
	}
}

// reviewEvent returns its cost beyond one step.
func (g *controlGraph) reviewEvent(index waitingIndex) (stepCount int) {
	cached := g.cached[index]
	if cached == nil || (g.review.isSecondPass && cached.isAuthorized) {
		return 0
	}
	g.cache.Trim()
	reviewed := g.readEvent(index, nil)
	if reviewed == nil {
		return 0
	}
	cached.isAuthorized = g.AuthorizePending(&g.review.pending, reviewed.Body)
	if cached.isModeration && (cached.isAuthorized || g.review.isSecondPass) {
		g.setApplied(cached, reviewed.Body, cached.isAuthorized)
	}
	if cached.Event == nil || reviewed.Body.GetPowerLevels() != nil {
		return reviewStepCount / 4 // It decodes the event or the resolved power levels.
	}
	return 0
}

// setApplied appends a change of TypeCallRemoval if an exclusion starts or ends.
func (g *controlGraph) setApplied(updated *cachedEvent, body *pb.Event, isApplied bool) {
	if isApplied == updated.isApplied {
		return
	}
	delta := -1
	if updated.isApplied = isApplied; isApplied {
		delta = 1
	}
	if !isExcludingKind(body) {
		return
	}
	if g.exclusions == nil {
		g.exclusions = make(map[string]int)
	}
	if member := body.GetMember(); member == nil {
		g.CountPendingRemoval(body.GetCallRemoval(), delta)
	} else {
		key := roomgraph.ShortenUserID(member.UserId)
		if g.exclusions[key] += delta; g.exclusions[key] == 0 {
			delete(g.exclusions, key)
		}
	}
	g.changes = append(g.changes, roomgraph.Change{Type: roomgraph.TypeCallRemoval})
}

func (g *controlGraph) hasWaitingExclusion(userID string) bool {
	return len(g.exclusions) > 0 && g.exclusions[roomgraph.ShortenUserID(userID)] > 0
}

// getExclusion returns why a moderator's event ends a membership of a joined user, or UNSPECIFIED.
func (g *controlGraph) getExclusion(userID string, id event.MembershipID) pb.LeaveReason {
	if g.hasWaitingExclusion(userID) || g.usage.isSuspended(event.GetServerName(userID)) {
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	}
	return g.GetRemovalReason(userID, id)
}
