package graph

import (
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: no mark covers an unattached exclusion or its proof, and its origin may be dead or may have sent it to one
// server only. So a server relays each that it applies to every peer, a page at a time, until that is acknowledged.

const (
	// relayDelay lets most exclusions be attached instead of relayed.
	relayDelay = 500 * time.Millisecond
	// relayTimeout is when a relayed page counts as dropped by a full history lane.
	relayTimeout = 5 * time.Second
)

// relayLog lists the exclusions in the order in which they began to apply. Some may have ended since.
type relayLog struct {
	ids paged.Array[uint32, event.ID]
	// dueCount is the number of ids to relay. The others follow at dueAt.
	dueCount uint32
	dueAt    clock.Time
}

// advance reports whether further ids have become due.
func (l *relayLog) advance(now clock.Time) bool {
	switch {
	case l.dueCount == l.ids.Len():
	case l.dueAt == 0:
		l.dueAt = now.Add(relayDelay)
	case now >= l.dueAt:
		l.dueCount, l.dueAt = l.ids.Len(), 0
		return true
	}
	return false
}

// RelayCursor is a peer's progress through the relayed exclusions on one link. Its zero value is the start.
type RelayCursor struct {
	log                          *relayLog
	acknowledgedCount, sentCount uint32
	// pageID is 0 while no page is in flight.
	pageID    uint64
	timeoutAt clock.Time
}

// IsInFlight reports whether a page is unacknowledged.
func (c *RelayCursor) IsInFlight() bool { return c.pageID != 0 }

// HasTimedOut reports whether the page in flight counts as lost.
func (c *RelayCursor) HasTimedOut(now clock.Time) bool { return c.IsInFlight() && now >= c.timeoutAt }

// Rewind has the page in flight built again.
func (c *RelayCursor) Rewind() { c.pageID = 0 }

// Acknowledge reports whether pageID was in flight.
func (c *RelayCursor) Acknowledge(pageID uint64) bool {
	if !c.IsInFlight() || pageID != c.pageID {
		return false
	}
	c.acknowledgedCount, c.pageID = c.sentCount, 0
	return true
}

// BuildRelayPage returns the next page, or nil if there is none or one is in flight.
func (g *Graph) BuildRelayPage(cursor *RelayCursor) *pb.ProofPage {
	g.acquire()
	t := g.exclusions
	if t.applied == nil {
		return nil
	}
	if cursor.log != t.applied.relay {
		*cursor = RelayCursor{log: t.applied.relay}
	}
	if cursor.IsInFlight() {
		return nil
	}
	page, size, hasTime := &pb.ProofPage{IsRelayed: true}, 0, g.limitDuration(maxProofPageDuration)
	hasCapacity := func() bool { return size == 0 || (size < maxProofPageSize && hasTime()) }
	for cursor.sentCount = cursor.acknowledgedCount; cursor.sentCount < cursor.log.dueCount && hasCapacity(); cursor.sentCount++ {
		g.pages.Trim()
		if id := *cursor.log.ids.At(cursor.sentCount); t.getProofCount(id) > 0 {
			if link := g.findProofLink(id); link != nil {
				link.IsExclusion = true
				page.Links, size = append(page.Links, link), size+len(link.Event.Body)
			}
		}
	}
	if len(page.Links) == 0 {
		cursor.acknowledgedCount = cursor.sentCount
		return nil
	}
	g.pool.messageCount++
	cursor.pageID, page.RelayPageId, cursor.timeoutAt = g.pool.messageCount, g.pool.messageCount, g.pool.options.Clock.Now().Add(relayTimeout)
	return page
}
