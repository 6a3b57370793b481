package keyroute

import (
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A bundle is held and released in one piece for all of its members that lack a node. After the loss of one those are many, and
// a part for each made a million messages and as many reports out of one rotation of a large call. See journal/decisions/failures/failover-time.md.

const (
	// maxPromptTargetCount is the most held targets of a room that each claim routes again. More are released together, by
	// expireParts or once half of their members have returned.
	maxPromptTargetCount = 1024
	// releaseDelay then waits for the other attachments of the same commit.
	releaseDelay = 20 * time.Millisecond
)

// heldRoom has the parts of one room that wait for a node, oldest first.
type heldRoom struct {
	parts []part
	// prefixes has the members that parts is for.
	prefixes    map[uint64]struct{}
	targetCount int
	// returnedCount counts the claims about those members.
	returnedCount      int
	isReleaseScheduled bool
}

func (s *shard) holdPart(p part) {
	isRetained := p.retain()
	if !isRetained {
		return
	}
	held := s.held[p.message.RoomId]
	if held == nil {
		held = &heldRoom{prefixes: map[uint64]struct{}{}}
		s.held[p.message.RoomId] = held
	}
	held.parts = append(held.parts, p)
	for _, prefix := range listRecipients(p.message) {
		held.prefixes[prefix] = struct{}{}
		held.targetCount++
	}
}

// releaseMember follows a claim. It routes on another goroutine, because the edge holds its locks during SetClaim.
func (s *shard) releaseMember(roomID string, prefix uint64) {
	held := s.held[roomID]
	if held == nil || held.isReleaseScheduled {
		return
	}
	if _, isHeld := held.prefixes[prefix]; !isHeld {
		return
	}
	held.returnedCount++
	var delay time.Duration
	if held.targetCount > maxPromptTargetCount {
		if delay = releaseDelay; 2*held.returnedCount < len(held.prefixes) {
			return
		}
	}
	held.isReleaseScheduled = true
	clock.AfterFunc(s.router.options.Clock, delay, func() {
		s.runPass(func(routing *pass) {
			if s.held[roomID] == held {
				s.releaseRoom(routing, roomID)
			}
		})
	})
}

// releaseRoom drops the expired parts of a room that has held ones, and routes the others again.
func (s *shard) releaseRoom(routing *pass, roomID string) {
	parts := s.held[roomID].parts
	delete(s.held, roomID)
	for _, held := range parts {
		if routing.now >= held.expiresAt {
			held.finish(held.message.Targets)
		} else {
			s.reroutePart(routing, held)
		}
	}
}
