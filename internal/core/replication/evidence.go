package replication

import (
	"cmp"
	"time"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// A reader gains a member only on recent evidence that it has not left, which is checked at the write (P3). This file dates
// that evidence. See journal/decisions/failures/addition-age.md.

// maxTimelyCommitDelay is the age at which a renewal must be sent, or it is outdated before the next one.
const maxTimelyCommitDelay = limits.MaxAdditionAge - limits.RenewalInterval

// LateWait is the wait of a message within this server from which its peer is late. A key needs a renewal of under 6 s (P5).
const LateWait = 500 * time.Millisecond

// LinkSample is the state of a peer's link at one tick. It is zero without a link.
type LinkSample struct {
	RoundTrip time.Duration
	// ConsumedCost grows with each message on the events lane. IsWaiting is set while one has begun to arrive and is not applied.
	ConsumedCost int64
	IsWaiting    bool
	// OldestReceivedAt is the arrival of the first complete one that is not applied, or zero.
	OldestReceivedAt clock.Time
}

// linkActivity is what UpdateCutOff has observed of the present link.
type linkActivity struct {
	// minRoundTrip is that of the path. A later one may include a queue, in which leaves are on their way.
	minRoundTrip time.Duration
	consumedCost int64
	// receivedAt is the last tick at which a message was waiting or had been consumed.
	receivedAt clock.Time
	// hasSlowCommits is set if the peer's own commit delayed its last renewal, and no queue did. Its leaves then arrive as they are recorded.
	hasSlowCommits bool
	// isBacklogged is set if a message was waiting in this server for LateWait within the last outageThreshold, in which the next
	// renewal arrives. backloggedAt is the last tick at which one was.
	isBacklogged bool
	backloggedAt clock.Time
}

// recordRenewal follows a renewal that states confirmedAt, and was sent at sentAt.
func (a *linkActivity) recordRenewal(confirmedAt, sentAt, now clock.Time) {
	a.hasSlowCommits = sentAt.Sub(confirmedAt) > maxTimelyCommitDelay && now.Sub(sentAt) <= outageThreshold
}

// UpdateCutOff decides, at each tick, whether a timely renewal of p is still to be expected. A peer whose renewals wait in a queue is not cut off.
func (p *Peer) UpdateCutOff(outages *roomsync.Outages, sample LinkSample, now clock.Time) {
	link := &p.activity
	if sample.RoundTrip > 0 {
		link.minRoundTrip = min(cmp.Or(link.minRoundTrip, sample.RoundTrip), sample.RoundTrip)
	}
	if sample.IsWaiting || sample.ConsumedCost > link.consumedCost {
		link.consumedCost, link.receivedAt = sample.ConsumedCost, now
	}
	if sample.OldestReceivedAt != 0 && now.Sub(sample.OldestReceivedAt) >= LateWait {
		link.backloggedAt = now
	}
	link.isBacklogged = link.backloggedAt != 0 && now.Sub(link.backloggedAt) <= outageThreshold
	// Each commit of a peer ends with a renewal, so one that sends none has no commit. Until the first on a link, the peer may be
	// in a crash loop, and its other messages promise none.
	if p.isLinked && p.heardAt >= p.linkedAt {
		p.activeAt = max(p.activeAt, link.receivedAt)
	}
	heardAt := max(p.heardAt, p.activeAt)
	if sample.IsWaiting {
		heardAt = now
	}
	hasListened := now.Sub(outages.GetEndTime()) >= roomsync.AnswerTimeout || !p.isLinked && outages.IsSilent(p.Name, false, now)
	isCommitting := link.hasSlowCommits && link.receivedAt.Sub(p.heardAt) <= limits.RenewalInterval // Later messages may be part of a backlog.
	p.isCutOff = hasListened && (now.Sub(heardAt) > limits.MaxAdditionAge || isCommitting) || link.minRoundTrip > outageThreshold
}

// GetEvidenceTime returns the time up to which the room has every leave of o. With acceptsCutOff, the present state counts as
// evidence for an origin that is cut off, because a reader must also agree with its server (P3).
func (o *Origin) GetEvidenceTime(now clock.Time, acceptsCutOff bool) clock.Time {
	if o == o.Room.Own || acceptsCutOff && o.Peer.isCutOff {
		return now
	}
	return o.Entries.GetCoveredAt()
}

// maxAdoptionGap is the time from a leader's last renewal until its successor has renewed every shared room.
const maxAdoptionGap = limits.MaxHandoverAge + roomsync.MaxOutageWait

// AwaitsAdoption reports whether evidenceAt is from an earlier run of p, and the present one still has time to replace it. Its
// renewals cover a room only after it has adopted that room.
func (p *Peer) AwaitsAdoption(evidenceAt, now clock.Time) bool {
	return evidenceAt < p.runChangedAt && now.Sub(evidenceAt) < maxAdoptionGap
}
