package replication

import (
	"time"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A reader gains a member only on recent evidence that it has not left, which is checked at the write (P3). This file dates
// that evidence. See journal/decisions/failures/addition-age.md.

// UpdateCutOff decides, at each tick, whether a timely renewal of p is still to be expected. roundTrip and hasWaitingEvents describe its
// link. A peer whose renewals are only late is not cut off, since its leaves are on their way.
func (p *Peer) UpdateCutOff(outages *roomsync.Outages, roundTrip time.Duration, hasWaitingEvents bool, now clock.Time) {
	// Each commit of a peer is followed by a renewal. So one that sends none has none, even with a link: it is starting, or its disk hangs.
	isSilent := !hasWaitingEvents && now.Sub(p.heardAt) > limits.MaxAdditionAge &&
		(now.Sub(outages.GetEndTime()) >= roomsync.AnswerTimeout || !p.isLinked && outages.IsSilent(p.Name, false, now))
	p.isCutOff = isSilent || roundTrip > outageThreshold
}

// GetEvidenceTime returns the time up to which the room has every leave of o. With acceptsCutOff, the present state counts as
// evidence for an origin that is cut off, because a reader must also agree with its server (P3).
func (o *Origin) GetEvidenceTime(now clock.Time, acceptsCutOff bool) clock.Time {
	if o == o.Room.Own || acceptsCutOff && o.Peer.isCutOff {
		return now
	}
	return o.Entries.GetCoveredAt()
}
