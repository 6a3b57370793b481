package engine

import (
	"sync"

	"github.com/rollcall/rollcall/internal/event"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An authorised ban, kick or removal applies while it waits, or an origin could suspend a ban by
// withholding one of the ban's parents. That needs its body in memory. The join or the promotion of its
// sender may wait too, so a review authorises all cached events together.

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

func (b *cacheBudget) releaseSpace(cached *event.Event) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sizes[cached.Stream.Origin] -= getCachedSize(cached)
}

type cachedEvent struct {
	*event.Event
	// isApplied is set while an event of isModerationKind counts as authorised.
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
	if !g.budget.reserveSpace(waiting, creditSize) {
		g.retainEvent(waiting)
		return
	}
	if g.cached == nil {
		g.cached = make(map[waitingIndex]*cachedEvent)
	}
	g.cached[index] = &cachedEvent{Event: waiting}
	if isModerationKind(waiting.Body) {
		g.moderationCount++
		g.setApplied(g.cached[index], g.AuthorizePending(&g.pending, waiting.Body))
	}
	g.scheduleReview()
}

func (g *controlGraph) evictEvent(index waitingIndex) {
	evicted := g.cached[index]
	if evicted == nil {
		return
	}
	delete(g.cached, index)
	g.budget.releaseSpace(evicted.Event)
	if isModerationKind(evicted.Body) {
		g.endModeration(evicted)
	}
}

func (g *controlGraph) endModeration(ended *cachedEvent) {
	g.setApplied(ended, false)
	if g.moderationCount--; g.moderationCount == 0 {
		g.pending, g.exclusions, g.review = roomgraph.PendingState{}, nil, nil
	}
}

// sumCachedSizes returns the graph's part of each origin's budget.
func (g *controlGraph) sumCachedSizes() map[string]int {
	sizes := make(map[string]int)
	for _, cached := range g.cached {
		sizes[cached.Stream.Origin] += getCachedSize(cached.Event)
	}
	return sizes
}

// loadExclusions follows a load, which caches nothing. It reads the waiting events of isModerationKind.
// creditSizes is the result of sumCachedSizes for the graph that g will replace.
func (g *controlGraph) loadExclusions(budget *cacheBudget, creditSizes map[string]int) {
	g.budget = budget
	g.scheduleReview()
	for w := g.waiting; w != nil && w.loadedCount < w.events.Len(); w.loadedCount++ {
		g.cache.Trim()
		if waiting := w.events.At(w.loadedCount); waiting.isModeration && !waiting.isAttached {
			if loaded := g.findStored(waiting.id); loaded != nil {
				g.cacheEvent(w.loadedCount, loaded, creditSizes[loaded.Stream.Origin])
			}
		}
	}
	g.advanceReview(hasUnlimitedTime)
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
		switch cached, isInRange := g.getReviewedEvent(review.index); {
		case isInRange:
			if cached != nil {
				if g.reviewEvent(cached); cached.Body.GetPowerLevels() != nil {
					stepCount += reviewStepCount / 4 // It decodes the resolved power levels.
				}
			}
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

// getReviewedEvent indexes the waiting events, which are nil unless cached, followed by the retained ones.
// Each change that makes a review skip one schedules another review.
func (g *controlGraph) getReviewedEvent(index waitingIndex) (reviewed *cachedEvent, isInRange bool) {
	if g.waiting != nil {
		if index < g.waiting.events.Len() {
			return g.cached[index], true
		}
		index -= g.waiting.events.Len()
	}
	if int(index) < len(g.retained.events) {
		return g.retained.events[index], true
	}
	return nil, false
}

func (g *controlGraph) reviewEvent(cached *cachedEvent) {
	if g.review.isSecondPass && cached.isAuthorized {
		return
	}
	g.cache.Trim()
	cached.isAuthorized = g.AuthorizePending(&g.review.pending, cached.Body)
	if isModerationKind(cached.Body) && (cached.isAuthorized || g.review.isSecondPass) {
		g.setApplied(cached, cached.isAuthorized)
	}
}

// setApplied appends a change of TypeCallRemoval if an exclusion starts or ends.
func (g *controlGraph) setApplied(updated *cachedEvent, isApplied bool) {
	if isApplied == updated.isApplied {
		return
	}
	delta := -1
	if updated.isApplied = isApplied; isApplied {
		delta = 1
	}
	if !isExcludingKind(updated.Body) {
		return
	}
	if g.exclusions == nil {
		g.exclusions = make(map[string]int)
	}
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
