package graph

import (
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/paged"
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
	// cursors is by server name.
	cursors map[string]*relayCursor
}

// relayCursor is a peer's progress through a relayLog on one link.
type relayCursor struct {
	linkEpoch                    uint32
	acknowledgedCount, sentCount uint32
	// pageID is 0 while no page is in flight.
	pageID    uint64
	timeoutAt clock.Time
}

// advance reports whether further ids have become due, or a page has timed out.
func (l *relayLog) advance(now clock.Time) (isDue bool) {
	switch {
	case l.dueCount == l.ids.Len():
	case l.dueAt == 0:
		l.dueAt = now.Add(relayDelay)
	case now >= l.dueAt:
		l.dueCount, l.dueAt, isDue = l.ids.Len(), 0, true
	}
	for _, cursor := range l.cursors {
		if cursor.pageID != 0 && now >= cursor.timeoutAt {
			cursor.pageID, isDue = 0, true
		}
	}
	return isDue
}

func (g *Graph) findRelayCursor(serverName string) *relayCursor {
	if !g.IsRelaying() {
		return nil
	}
	return g.exclusions.applied.relay.cursors[serverName]
}

// IsRelaying reports whether BuildRelayPage may return a page.
func (g *Graph) IsRelaying() bool {
	g.acquire()
	return g.exclusions.applied != nil
}

// AcknowledgeRelayPage ignores a page that is not in flight.
func (g *Graph) AcknowledgeRelayPage(serverName string, pageID uint64) {
	if cursor := g.findRelayCursor(serverName); cursor != nil && pageID != 0 && pageID == cursor.pageID {
		cursor.acknowledgedCount, cursor.pageID, g.update.IsRelayDue = cursor.sentCount, 0, true
	}
}

// BuildRelayPage needs IsRelaying. It returns a server's next page, or nil if there is none or one is in flight. It
// starts again with each new linkEpoch.
func (g *Graph) BuildRelayPage(serverName string, linkEpoch uint32) *pb.ProofPage {
	t, cursor := g.exclusions, g.findRelayCursor(serverName)
	log := t.applied.relay
	if cursor == nil || cursor.linkEpoch != linkEpoch {
		cursor = &relayCursor{linkEpoch: linkEpoch}
		log.cursors[serverName] = cursor
	}
	if cursor.pageID != 0 {
		return nil
	}
	page, size, hasTime := &pb.ProofPage{IsRelayed: true}, 0, g.limitDuration(maxProofPageDuration)
	hasCapacity := func() bool { return size == 0 || (size < maxProofPageSize && hasTime()) }
	for cursor.sentCount = cursor.acknowledgedCount; cursor.sentCount < log.dueCount && hasCapacity(); cursor.sentCount++ {
		g.pages.Trim()
		if id := *log.ids.At(cursor.sentCount); t.getProofCount(id) > 0 {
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
