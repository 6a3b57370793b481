package keyroute

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A bundle is held and released in one piece for all of its members that lack an edge. After a failover those are most of them, and
// a part for each made a million messages and as many reports out of one rotation of a large call. See journal/failover-time.md.

const (
	// maxPromptTargetCount is the most held targets of a room that each attachment routes again. More are released together, by
	// ExpireParts or once half of their members have returned.
	maxPromptTargetCount = 1024
	// releaseDelay then waits for the other attachments of the same commit.
	releaseDelay = 20 * time.Millisecond
)

// heldRoom has the parts of one room that wait for an edge, oldest first.
type heldRoom struct {
	parts []part
	// prefixes has the members that parts is for. Their later messages are held too, which keeps the order.
	prefixes    map[uint64]struct{}
	targetCount int
	// returnedCount counts the attachments and removals of those members.
	returnedCount int
}

// hasPrefix is false on a nil heldRoom.
func (h *heldRoom) hasPrefix(prefix uint64) bool {
	if h == nil {
		return false
	}
	_, isHeld := h.prefixes[prefix]
	return isHeld
}

// holdPart keeps p for the members with prefixes.
func (r *Relay) holdPart(p part, prefixes ...uint64) {
	isRetained := r.retainPart(p)
	if !isRetained {
		return
	}
	held := r.held[p.message.RoomId]
	if held == nil {
		held = &heldRoom{prefixes: map[uint64]struct{}{}}
		r.held[p.message.RoomId] = held
	}
	held.parts, held.targetCount = append(held.parts, p), held.targetCount+len(prefixes)
	for _, prefix := range prefixes {
		held.prefixes[prefix] = struct{}{}
	}
}

// isReconnecting reports whether a member whose messages are held is likely to get them.
func (r *Relay) isReconnecting(member relayMember, now clock.Time) bool {
	isKnown, lostAt := member.addedAt != 0, member.addedAt
	if member.edge != nil {
		lostAt = member.edge.closedAt
	}
	isAttached := member.edge != nil && lostAt == 0
	// A new leader knows no member until it shows its rosters.
	return isAttached || isKnown && now.Sub(lostAt) < reconnectionTimeout || !r.hasRosters
}

// releaseMember follows the attachment or the removal of a member.
func (r *Relay) releaseMember(roomID string, prefix uint64, now clock.Time) {
	held := r.held[roomID]
	if !held.hasPrefix(prefix) {
		return
	}
	held.returnedCount++
	switch {
	case held.targetCount <= maxPromptTargetCount:
		r.releaseRoom(roomID, now)
	case held.returnedCount == (len(held.prefixes)+1)/2:
		clock.AfterFunc(r.clock, releaseDelay, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.held[roomID] == held {
				r.releaseRoom(roomID, r.clock.Now())
			}
		})
	}
}

// releaseRoom drops the expired parts of a room that has held ones, and routes the others again.
func (r *Relay) releaseRoom(roomID string, now clock.Time) {
	parts := r.held[roomID].parts
	delete(r.held, roomID)
	for _, held := range parts {
		if now >= held.expiresAt {
			r.finishPart(held, held.message.Targets, now)
		} else {
			r.reroutePart(held, held.expiresAt, now)
		}
	}
}
