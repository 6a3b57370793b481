package engine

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
	relayDelay = fetchDelay / 2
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

// relayCursor is a peer's progress through log on the present link.
type relayCursor struct {
	log                          *relayLog
	acknowledgedCount, sentCount uint32
	// pageID is 0 while no page is in flight.
	pageID    uint64
	timeoutAt clock.Time
}

// advanceRelay reports whether the room has exclusions that are not due yet, or a page in flight.
func (e *Engine) advanceRelay(r *room) (hasTimer bool) {
	if r.control.exclusions.applied == nil {
		return false
	}
	log := r.control.exclusions.applied.relay
	switch {
	case log.dueCount == log.ids.Len():
	case log.dueAt == 0:
		log.dueAt = e.now.Add(relayDelay)
	case e.now >= log.dueAt:
		log.dueCount, log.dueAt = log.ids.Len(), 0
		e.markDirty(r)
	}
	for _, remote := range r.listRemoteOrigins() {
		if cursor := &remote.relay; cursor.pageID != 0 && e.now >= cursor.timeoutAt {
			cursor.pageID = 0
			e.markDirty(r)
		}
		hasTimer = hasTimer || remote.relay.pageID != 0
	}
	return hasTimer || log.dueAt != 0
}

// relayExclusions sends recipient the next page, unless one is in flight.
func (e *Engine) relayExclusions(recipient *origin) {
	r, cursor := recipient.room, &recipient.relay
	t := r.control.exclusions
	if t.applied == nil {
		return
	}
	if cursor.log != t.applied.relay {
		*cursor = relayCursor{log: t.applied.relay}
	}
	if cursor.pageID != 0 {
		return
	}
	page, size, hasTime := &pb.ProofPage{IsRelayed: true}, 0, e.limitHoldTime(maxAttachTime)
	hasCapacity := func() bool { return size == 0 || (size < maxPageSize && hasTime()) }
	for cursor.sentCount = cursor.acknowledgedCount; cursor.sentCount < cursor.log.dueCount && hasCapacity(); cursor.sentCount++ {
		e.graphPages.Trim()
		if id := *cursor.log.ids.At(cursor.sentCount); t.getProofCount(id) > 0 {
			if link := e.findProofLink(r, id); link != nil {
				link.IsExclusion = true
				page.Links, size = append(page.Links, link), size+len(link.Event.Body)
			}
		}
	}
	if len(page.Links) == 0 {
		cursor.acknowledgedCount = cursor.sentCount
		return
	}
	e.proofMessageCount++
	cursor.pageID, page.RelayPageId, cursor.timeoutAt = e.proofMessageCount, e.proofMessageCount, e.now.Add(relayTimeout)
	e.sendProofPage(recipient, page)
	e.markTimed(r)
}

func (e *Engine) handleRelayAcknowledgement(sender *origin, pageID uint64) {
	if cursor := &sender.relay; pageID != 0 && pageID == cursor.pageID {
		cursor.acknowledgedCount, cursor.pageID = cursor.sentCount, 0
		e.markDirty(sender.room)
	}
}
