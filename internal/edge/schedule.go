package edge

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// This file decides when a device needs a write. The budget may then delay it, by its class.
//
//	what waits                                          when it is written
//	a new member; a join's keys; a completed report      at once, or in the room's next round
//	a moderator's removal; an overdue confirmation      the same, ahead of other writes
//	rotated keys and key requests                       with the room's next batch
//	another removal, for a sender                       within removalDelay
//	a new link epoch, for a sender                       at once if it has unconfirmed keys, else within relinkSpread
//	a change outside the summary, for its listeners     with their next write
//	anything else                                       within idleDelay
const (
	// A round writes to all of a room's devices that are due. Urgent rounds are roundIntervalPerMember apart for
	// each member, which bounds a call to 62,500 urgent writes a second. A joiner's key waits for one such interval.
	roundIntervalPerMember = 16 * time.Microsecond
	minRoundInterval       = time.Millisecond
	maxRoundInterval       = 32 * time.Millisecond
	// A new member's entry starts a round trip to every sender, so its round waits only for an interval by this edge's own
	// devices. That holds for up to promptJoinsPerRound joins in each round interval, after a burst of promptJoinBurst. A
	// faster series shares rounds. See journal/decisions/speed/cold-join.md.
	promptJoinsPerRound, promptJoinBurst = 2, 16
	// A joiner's key can wait for a round while the members' replies travel. From lateKeyRoundCount intervals after its entry,
	// the join waits only for that key.
	lateKeyRoundCount = 2
	// A join waits for the last write of a round, and each takes 25 to 50 µs. So several goroutines share a large round.
	minWriterShare, maxWriterCount = 64, 4
	// maxJoinerInterval replaces the round interval for the keys that converge on one joiner.
	maxJoinerInterval = 4 * time.Millisecond
	// joinDuration is how long the keys from and for a new member count as part of its join.
	joinDuration = 2 * time.Second

	// A batch collects the rotated keys of many senders into one write. It can afford these delays, because a
	// rotation begins at least 2.5 s before its deadline.
	batchDelayPerMember = 2 * time.Millisecond
	minBatchDelay       = 60 * time.Millisecond
	maxBatchDelay       = 800 * time.Millisecond
	// For banDuration after a moderator's removal, its rotations and their acknowledgements wait less.
	banDuration       = 3 * time.Second
	maxBanBatchDelay  = 200 * time.Millisecond
	idleDelay         = 950 * time.Millisecond
	askSpacingPerPace = 8
	removalDelay      = limits.DrainQuietTime - 150*time.Millisecond
	// A link epoch changes in every call of a peer, and writing that to all devices at once loses packets. If the
	// outage was brief, only senders with unconfirmed keys need it now. The other calls are spread over relinkSpread.
	maxBriefOutage = 4 * time.Second
	relinkSpread   = 800 * time.Millisecond
	// maxSmallCallSize is the call in which every change is urgent, because its senders rotate at once.
	maxSmallCallSize = 128

	never = clock.Time(math.MaxInt64)
)

// schedule has the times that a room's outboxes share, so that one wake-up serves them all.
type schedule struct {
	// wakeAt is the next runRound, which stopTimer cancels.
	wakeAt    clock.Time
	stopTimer func()
	due       dueQueue
	// urgentAt is the next urgent round, and lastUrgentAt the previous one.
	urgentAt, lastUrgentAt     clock.Time
	batchAt, removalAt, idleAt clock.Time
	// joinBacklogUntil is when the recent joins would have ended at the rate of promptJoinsPerRound.
	joinBacklogUntil clock.Time
	// moderatedAt is the time of the last changeSummary with isCritical.
	moderatedAt clock.Time
}

// changeSummary describes one roster update, as far as that decides which devices need a write and how soon.
type changeSummary struct {
	hasChange, hasRemoval bool
	// hasRecipient is set if a member needs the senders' keys.
	hasRecipient    bool
	hasConfirmation bool
	// hasRelink means that a link was replaced within maxBriefOutage of its last confirmation.
	hasRelink bool
	// isCritical is set if a member may have been removed by a moderator.
	isCritical bool
	// isOverdue is set if the grace period has delayed a removal, which leaves under 1 s of the allowance for its write (P2).
	isOverdue bool
	// hasSummaryChange and isSummaryCritical are hasChange and isCritical for the members of room.summary.
	hasSummaryChange, isSummaryCritical bool
	hasHandChange                       bool
}

func (r *room) getRoundInterval() time.Duration {
	interval := min(time.Duration(len(r.byHandle))*roundIntervalPerMember, maxRoundInterval)
	if interval < minRoundInterval {
		return 0
	}
	return interval
}

// getAskSpacing returns the least time between two requests for a device's acknowledgement. It grows first under
// load, because an acknowledgement only lets a sender switch keys before its deadline, and each keep-alive carries
// one anyway.
func (r *room) getAskSpacing(now clock.Time) time.Duration {
	spacing := askSpacingPerPace * time.Duration(r.edge.overload.pace.Load())
	if len(r.byHandle) > maxSmallCallSize && now.Sub(r.moderatedAt) >= banDuration {
		spacing += 2 * idleDelay
	}
	return spacing
}

// reserveUrgentTime schedules an urgent round as soon as the round interval allows, unless one is scheduled sooner, and returns
// its time.
func (r *room) reserveUrgentTime(now clock.Time) clock.Time {
	r.urgentAt = min(r.urgentAt, max(now, r.lastUrgentAt.Add(r.getRoundInterval())))
	return r.urgentAt
}

// advanceRoundForJoin moves the next urgent round forward, as far as the rate of joins allows.
func (r *room) advanceRoundForJoin(now clock.Time) {
	interval := r.getRoundInterval()
	cost := interval / promptJoinsPerRound
	backlog := min(max(r.joinBacklogUntil.Sub(now), 0)+cost, 2*promptJoinBurst*cost)
	r.joinBacklogUntil = now.Add(backlog)
	if backlog <= promptJoinBurst*cost {
		localInterval := min(time.Duration(len(r.outboxes)-r.summaryOutboxCount)*roundIntervalPerMember, interval)
		r.urgentAt = min(r.urgentAt, max(now, r.lastUrgentAt.Add(localInterval)))
		r.wakeBy(r.urgentAt, now) // A round resets urgentAt, even if no device is due.
	}
}

// advanceRoundForFirstKey treats the first key of a joiner like its entry, if that key is late. It leaves half of the burst to entries.
func (r *room) advanceRoundForFirstKey(joiner *member, now clock.Time) {
	interval := r.getRoundInterval()
	if now.Sub(joiner.addedAt) >= lateKeyRoundCount*interval && r.joinBacklogUntil.Sub(now) < promptJoinBurst/2*interval/promptJoinsPerRound {
		r.advanceRoundForJoin(now)
	}
}

func (r *room) reserveBatchTime(now clock.Time) clock.Time {
	if r.batchAt > now {
		return r.batchAt
	}
	maxDelay := maxBatchDelay
	if now.Sub(r.moderatedAt) < banDuration {
		maxDelay = min(maxDelay, maxBanBatchDelay)
	}
	r.batchAt = now.Add(max(min(time.Duration(len(r.byHandle))*batchDelayPerMember, maxDelay), minBatchDelay))
	return r.batchAt
}

func (r *room) reserveIdleTime(now clock.Time) clock.Time {
	return reserveSharedTime(&r.idleAt, idleDelay, now)
}

// reserveSharedTime returns sharedAt, which it sets delay ahead if it has passed.
func reserveSharedTime(sharedAt *clock.Time, delay time.Duration, now clock.Time) clock.Time {
	if *sharedAt <= now {
		*sharedAt = now.Add(delay)
	}
	return *sharedAt
}

// scheduleRelink has the senders told of a new link epoch, on which they repeat their unconfirmed keys.
func (r *room) scheduleRelink(now clock.Time) {
	spreadAt := now.Add(rand.N(relinkSpread))
	for _, own := range r.outboxes[r.summaryOutboxCount:] {
		switch {
		case own.hasUnconfirmedKey || len(own.expectedReports) > 0:
			own.writeBy(r.reserveUrgentTime(now), budget.Confirmation, now)
		case own.isSender:
			own.writeBy(spreadAt, budget.Update, now)
		}
	}
}

func (r *room) scheduleNews(summary changeSummary, now clock.Time) {
	if summary.hasRelink {
		r.scheduleRelink(now)
	}
	if len(r.outboxes) == 0 || (!summary.hasChange && !summary.hasConfirmation && !summary.hasSummaryChange) {
		return
	}
	if summary.isCritical {
		r.moderatedAt, r.batchAt = now, 0
	}
	if summary.hasRecipient && len(r.byHandle) > maxSmallCallSize {
		r.advanceRoundForJoin(now)
	}
	isUrgentForAll := summary.isCritical || summary.isOverdue || len(r.byHandle) <= maxSmallCallSize
	r.scheduleSummaryNews(summary, now)
	for _, own := range r.outboxes[r.summaryOutboxCount:] {
		class := budget.Update
		if own.isSender && (summary.isCritical || summary.hasConfirmation) {
			class = budget.Confirmation
		}
		switch {
		case isUrgentForAll || (own.isSender && (summary.hasRecipient || summary.hasConfirmation)):
			own.writeBy(r.reserveUrgentTime(now), class, now)
		case own.isSender && summary.hasRemoval:
			own.writeBy(reserveSharedTime(&r.removalAt, removalDelay, now), class, now)
		default:
			own.writeBy(r.reserveIdleTime(now), class, now)
		}
	}
}

// writeBy schedules a write to the device at dueAt or sooner, with at least the priority class.
func (o *outbox) writeBy(dueAt clock.Time, class budget.Class, now clock.Time) {
	o.class = min(o.class, class)
	if dueAt < o.dueAt && o.session != nil {
		o.dueAt = dueAt
		o.room.due.addOutbox(o)
		o.room.wakeBy(dueAt, now)
	}
}

func (r *room) wakeBy(at, now clock.Time) {
	if at >= r.wakeAt || r.wakeAt <= now {
		return
	}
	if r.stopTimer != nil {
		r.stopTimer()
	}
	r.wakeAt, r.stopTimer = at, clock.AfterFunc(r.edge.options.Clock, at.Sub(now), r.runRound)
}

type dueWrite struct {
	session *session
	class   budget.Class
}

// runRound does the room's timed work, and requests the writes that are due.
func (r *room) runRound() {
	r.mutex.Lock()
	// A timer may fire just before the coarser clock shows its time.
	now := r.edge.options.Clock.Now()
	if r.wakeAt != never && r.wakeAt.Sub(now) < minRoundInterval {
		now = max(now, r.wakeAt)
	}
	r.wakeAt = now
	nextAt := min(r.sendReports(now), r.expireHeld(now))
	if r.urgentAt <= now {
		r.urgentAt, r.lastUrgentAt = never, now
	}
	var due []dueWrite
	nextAt = min(nextAt, r.due.takeDue(now, func(own *outbox) {
		if own.session != nil {
			due = append(due, dueWrite{own.session, own.class})
		}
	}))
	r.wakeAt = never
	r.wakeBy(nextAt, now)
	r.mutex.Unlock()
	writerCount := min(max(len(due)/minWriterShare, 1), maxWriterCount)
	for index := 1; index < writerCount; index++ {
		go requestWrites(due[index*len(due)/writerCount:(index+1)*len(due)/writerCount], now)
	}
	requestWrites(due[:len(due)/writerCount], now)
}

func requestWrites(due []dueWrite, now clock.Time) {
	for _, write := range due {
		write.session.requestWrite(write.class, now)
	}
}
