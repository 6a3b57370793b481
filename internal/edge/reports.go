package edge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A delivery report tells a sender which recipients have acknowledged a bundle. The sender then switches keys, so
// the report waits for every recipient that is only slow or reconnecting (P5). A room numbers its bundles, and
// each outbox knows its oldest unacknowledged one. A report is due when no awaited outbox is that far behind, so a
// bundle needs no state for each recipient. journal/decisions/keys/key-repair.md has the cost in lockout time.
const (
	// silenceTimeout is how long after its last message a device counts as vanished.
	silenceTimeout = 2*limits.KeepAliveInterval + time.Second
	// acknowledgementTimeout is how long a key is awaited even from a silent device, which may still read.
	acknowledgementTimeout = 600 * time.Millisecond
	// maxAcknowledgementWait ends the wait for a device that sends keep-alives and does not read. The key's
	// predecessor has expired by then.
	maxAcknowledgementWait = limits.KeyValidity
	// maxDeferredWait ends the wait of a large call's deferred report. Some device of a large origin has always just vanished, and a
	// report that waited for it would miss the next rotation, which would then dissolve all that origin's buckets. It covers a batch
	// and a keep-alive, and exceeds the 4.75 s after which a sender may switch keys without any report (P5).
	maxDeferredWait = 6 * time.Second
	// A report that no key switch waits for only saves a resend after a fault. Ten such reports a second, after a
	// burst of 500, are prompt: they get packets of their own. The others wait for other traffic to the sender's
	// server, and there for the next write to the sender.
	promptReportSpacing = 100 * time.Millisecond
	promptReportBurst   = 500 * promptReportSpacing
	// maxExpectedReportCount bounds the reports that a sender awaits, lost ones included.
	maxExpectedReportCount = 2048
)

// reportQueue has the delivery reports that wait for the acknowledgements of a room's devices.
type reportQueue struct {
	// sequence numbers the delivered bundles from 1. urgentSequence is the last whose sender waits to switch.
	sequence, urgentSequence uint64
	pending                  []pendingReport
	// blocker is an outbox that the first pending report waits for.
	blocker *outbox
}

type pendingReport struct {
	sequence            uint64
	senderID            event.MembershipID
	sender              *member
	reportID            uint32
	isUrgent            bool
	unconfirmedPrefixes []uint64
	// expiresAt is the end of maxDeferredWait, or never.
	expiresAt clock.Time
}

// senderState is the part of an outbox that concerns the device's own keys.
type senderState struct {
	// expectedReports lists the reports that the device has asked for. Any other report from a server is dropped.
	expectedReports []expectedReport
	// reports, by ascending ID, wait for the next write.
	reports []*pb.DeliveryReport
	// requesters has, by member handle, whether all its requests were conditional.
	requesters map[uint32]bool
	// hasUnconfirmedKey is set once the device has sent a key that no report will confirm.
	hasUnconfirmedKey bool
}

type expectedReport struct {
	reportID     uint32
	originHandle uint32
	isUrgent     bool
}

func (q *reportQueue) markUnconfirmed(prefix, oldestSequence uint64) {
	for index := range q.pending {
		if report := &q.pending[index]; report.sequence >= oldestSequence {
			report.unconfirmedPrefixes = append(report.unconfirmedPrefixes, prefix)
		}
	}
}

// awaitAcknowledgements queues the delivery report for bundle, whose keys have just been put into the outboxes.
func (r *room) awaitAcknowledgements(sender *member, bundle *pb.KeyRouteMessage, absentPrefixes []uint64, now clock.Time) {
	q := &r.reports
	expiresAt := never
	if bundle.CanDeferReport && len(r.byHandle) > maxSmallCallSize {
		expiresAt = now.Add(maxDeferredWait)
	}
	q.pending = append(q.pending, pendingReport{
		sequence: q.sequence, senderID: event.MembershipID(bundle.MembershipId), sender: sender,
		reportID: bundle.ReportId, isUrgent: !bundle.CanDeferReport, unconfirmedPrefixes: absentPrefixes, expiresAt: expiresAt,
	})
	if !bundle.CanDeferReport {
		q.urgentSequence = q.sequence
		for _, own := range r.outboxes {
			if own.needsAcknowledgement() {
				own.writeBy(r.reserveBatchTime(now), budget.Update, now)
			}
		}
	}
	if len(q.pending) == 1 {
		r.sendReports(now)
	}
}

// getAwaitedUntil returns when reports stop waiting for the oldest unacknowledged key.
func (o *outbox) getAwaitedUntil() clock.Time {
	queuedAt := o.getOldestKeys().queuedAt
	return min(max(o.activeAt.Add(silenceTimeout), queuedAt.Add(acknowledgementTimeout)), queuedAt.Add(maxAcknowledgementWait))
}

// sendReports sends the reports that no longer wait for any device. It returns when the wait for the others may
// time out, and schedules a round for that time.
func (r *room) sendReports(now clock.Time) (nextAt clock.Time) {
	q := &r.reports
	for ; len(q.pending) > 0 && now >= q.pending[0].expiresAt; q.pending = q.pending[1:] {
		r.sendReport(q.pending[0], r.outboxes, now)
	}
	if len(q.pending) == 0 {
		q.pending, q.blocker = nil, nil
		return never
	}
	if q.blocker != nil {
		// Most rounds find the same blocker, and need not visit the other outboxes.
		if oldest := q.blocker.getOldestKeys().sequence; oldest != 0 && oldest <= q.pending[0].sequence && now < q.blocker.getAwaitedUntil() {
			return r.scheduleReports(now)
		}
	}
	var abandoned []*outbox
	blockedSequence := uint64(math.MaxUint64)
	for _, own := range r.outboxes {
		switch oldest := own.getOldestKeys().sequence; {
		case oldest == 0:
		case now >= own.getAwaitedUntil():
			abandoned = append(abandoned, own)
		case oldest < blockedSequence:
			blockedSequence, q.blocker = oldest, own
		}
		if blockedSequence <= q.pending[0].sequence {
			break
		}
	}
	for len(q.pending) > 0 && q.pending[0].sequence < blockedSequence {
		r.sendReport(q.pending[0], abandoned, now)
		q.pending = q.pending[1:]
	}
	if len(q.pending) == 0 {
		q.pending, q.blocker = nil, nil
		return never
	}
	return r.scheduleReports(now)
}

// scheduleReports needs a pending report and its blocker.
func (r *room) scheduleReports(now clock.Time) (nextAt clock.Time) {
	nextAt = min(r.reports.blocker.getAwaitedUntil(), r.reports.pending[0].expiresAt)
	r.wakeBy(nextAt, now)
	return nextAt
}

func (r *room) sendReport(report pendingReport, abandoned []*outbox, now clock.Time) {
	// A device drops a key that arrives after its sender's removal, but still acknowledges it. That sender may
	// return, so it must not be told that the key was delivered (P5).
	if report.sender.isRemoved {
		return
	}
	home, prefixes := report.sender.origin, report.unconfirmedPrefixes
	for _, own := range abandoned {
		if oldest := own.getOldestKeys().sequence; oldest != 0 && oldest <= report.sequence {
			prefixes = append(prefixes, own.id.GetPrefix())
		}
	}
	if len(prefixes) > len(report.unconfirmedPrefixes) {
		r.edge.metrics.reportTimeouts.Inc()
	}
	if r.edge.isOnlyEdgeOf(home.server) {
		r.receiveReport(report.senderID, home, report.reportID, prefixes, now)
		return
	}
	slices.Sort(prefixes)
	message := &pb.KeyRouteMessage{Kind: kindReport, RoomId: r.id, MembershipId: report.senderID[:], ReportId: report.reportID, Targets: slices.Compact(prefixes)}
	r.edge.sendReport(home.server, message, !report.isUrgent && !r.edge.allowPromptReport(now))
}

func (e *Edge) allowPromptReport(now clock.Time) bool {
	_, isReserved := reserveSlot(&e.promptReportAt, now, promptReportSpacing, promptReportBurst)
	return isReserved
}

func (o *outbox) expectReport(destination *origin, bundle *pb.KeyRouteMessage) {
	if bundle.ReportId == 0 {
		return
	}
	if len(o.expectedReports) == maxExpectedReportCount {
		o.expectedReports, o.hasUnconfirmedKey = o.expectedReports[1:], true
	}
	o.expectedReports = append(o.expectedReports, expectedReport{reportID: bundle.ReportId, originHandle: destination.handle, isUrgent: !bundle.CanDeferReport})
}

// mayHaveUnconfirmedKey reports whether the device may lack a confirmation for a member of home.
func (o *outbox) mayHaveUnconfirmedKey(home *origin) bool {
	return o.hasUnconfirmedKey || slices.ContainsFunc(o.expectedReports, func(expected expectedReport) bool { return expected.originHandle == home.handle })
}

// receiveReport queues the report of reporter, which may be nil, for a local sender. It reorders unconfirmedPrefixes.
func (r *room) receiveReport(senderID event.MembershipID, reporter *origin, reportID uint32, unconfirmedPrefixes []uint64, now clock.Time) {
	sender := r.outboxesByPrefix[senderID.GetPrefix()]
	if sender == nil || sender.id != senderID || reporter == nil {
		return
	}
	index := slices.IndexFunc(sender.expectedReports, func(expected expectedReport) bool {
		return expected.reportID == reportID && expected.originHandle == reporter.handle
	})
	if index < 0 {
		r.edge.metrics.countDrop(dropUnexpectedReport)
		return
	}
	isUrgent := sender.expectedReports[index].isUrgent
	sender.expectedReports = slices.Delete(sender.expectedReports, index, index+1)
	sender.queueReport(reporter, reportID, unconfirmedPrefixes)

	// A sender switches on the last of a bundle's reports.
	isLast := !slices.ContainsFunc(sender.expectedReports, func(expected expectedReport) bool { return expected.reportID == reportID })
	switch {
	case isUrgent && isLast:
		sender.writeBy(r.reserveUrgentTime(now), budget.Update, now)
	case isUrgent || (isLast && (len(r.byHandle) > maxSmallCallSize || r.edge.allowPromptReport(now))):
		sender.writeBy(r.reserveIdleTime(now), budget.Update, now)
	}
}

func (o *outbox) queueReport(reporter *origin, reportID uint32, unconfirmedPrefixes []uint64) {
	index, isPresent := slices.BinarySearchFunc(o.reports, reportID, func(report *pb.DeliveryReport, id uint32) int { return cmp.Compare(report.ReportId, id) })
	if !isPresent && len(o.reports) == maxExpectedReportCount {
		o.hasUnconfirmedKey = true
		return
	}
	if !isPresent {
		o.reports = slices.Insert(o.reports, index, &pb.DeliveryReport{ReportId: reportID})
	}
	report := o.reports[index]
	report.Origins = append(report.Origins, reporter.handle)
	if len(unconfirmedPrefixes) == 0 {
		return
	}
	slices.Sort(unconfirmedPrefixes)
	for _, listed := range o.room.byHandle {
		if listed.originHandle != reporter.handle {
			continue
		}
		if _, isUnconfirmed := slices.BinarySearch(unconfirmedPrefixes, listed.prefix); isUnconfirmed {
			report.UnconfirmedMembers, o.hasUnconfirmedKey = append(report.UnconfirmedMembers, listed.handle), true
		}
	}
}

func (o *outbox) appendReports(frame *frameBuffer) {
	for _, report := range o.reports {
		frame.Messages = appendMessage(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_DeliveryReport{DeliveryReport: report}})
		frame.kind = max(frame.kind, writeReport)
	}
	o.reports = nil
}
