package keyroute

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A report makes its sender switch keys, so it waits for every recipient that is only slow (P5).
// journal/key-repair.md has the cost in lockout time.
const (
	// silenceTimeout is how long after its last message a device counts as vanished.
	silenceTimeout = 2*limits.KeepAliveInterval + time.Second
	// acknowledgementTimeout is how long a report waits even for a silent device, which may still read.
	acknowledgementTimeout = 600 * time.Millisecond
	// activeReportTimeout replaces it if no recipient can be silent any sooner. It spans a keep-alive,
	// so the report has nearly always been sent by then.
	activeReportTimeout = 8 * acknowledgementTimeout
	// reportTimeout ends the wait for a device that sends keep-alives and does not read. The key's
	// predecessor has expired by then.
	reportTimeout = limits.KeyValidity
	// deferredReportDelay lets a report that no switch waits for share a frame with other messages.
	deferredReportDelay = time.Second
	// Beyond promptReportRate a second, such reports get no writes of their own: they wait for other
	// traffic to the sender's server, and there for its next keep-alive. A fault meanwhile repeats their keys.
	promptReportRate  = 10
	promptReportBurst = 500
	// maxWaitingReportCount bounds the reports that wait for one device's keep-alive.
	maxWaitingReportCount = 64
	// maxExpectedReportCount bounds the reports that an endpoint awaits from one server, lost ones included.
	maxExpectedReportCount = 512
)

// reportAddress is a bundle whose sender asked for a report.
type reportAddress struct {
	reportID uint32
	isUrgent bool
	senderID event.MembershipID
	// home is the sender's server, and endpoint its endpoint if that is this server.
	home     *peer
	endpoint *Endpoint
	// unknownPrefixes are the targets of a batched bundle that are not in the roster. They are kept
	// apart so that a peer cannot enlarge the reports to other servers.
	unknownPrefixes []uint64
}

// pendingReport counts the acknowledgements of one bundle or rotationBatch on its destination server.
type pendingReport struct {
	call      *Call
	addresses []reportAddress
	queuedAt  clock.Time
	// isUrgent asks for acknowledgements with the keys, instead of at the next keep-alive.
	isUrgent bool
	// recipients belongs to the queuing, and from start on to the running timeout.
	recipients []*Endpoint
	// oldestActiveAt is the least activeAt of the recipients during the queuing.
	oldestActiveAt clock.Time
	// remainingCount is the awaited recipients, plus one until start.
	remainingCount atomic.Int32

	mutex               sync.Mutex
	unconfirmedPrefixes []uint64
}

// unacknowledgedKey is a key that the device covers by acknowledging keyCount.
type unacknowledgedKey struct {
	keyCount uint64
	report   *pendingReport
}

// expectedReports is the reports that a server owes an endpoint, oldest first, and that server's origin
// handle. A count would not do: a report for the device's previous connection would use it up.
type expectedReports struct {
	origin    uint32
	reportIDs []uint32
}

// needsUrgentReport reports whether the sender of bundle waits for its report to switch keys.
func needsUrgentReport(bundle *pb.KeyRouteMessage) bool {
	return bundle.GetReportId() != 0 && !bundle.GetCanDeferReport()
}

// newReportAddress needs Call.mutex.
func newReportAddress(sender *member, bundle *pb.KeyRouteMessage, unknownPrefixes []uint64) reportAddress {
	return reportAddress{
		reportID: bundle.GetReportId(), isUrgent: needsUrgentReport(bundle), unknownPrefixes: unknownPrefixes,
		senderID: sender.MembershipID, home: sender.home, endpoint: sender.endpoint,
	}
}

func newPendingReport(call *Call, addresses []reportAddress, targetCount int, now clock.Time) *pendingReport {
	report := &pendingReport{
		call: call, addresses: addresses, queuedAt: now, oldestActiveAt: now, recipients: make([]*Endpoint, 0, min(targetCount, len(call.table.endpoints))),
		isUrgent: slices.ContainsFunc(addresses, func(address reportAddress) bool { return address.isUrgent }),
	}
	report.remainingCount.Store(1)
	return report
}

// addUnconfirmed does nothing on a nil report.
func (p *pendingReport) addUnconfirmed(prefix uint64) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.unconfirmedPrefixes = append(p.unconfirmedPrefixes, prefix)
	}
}

// start begins the timeout, after all keys are queued. It needs Call.mutex.
func (p *pendingReport) start() {
	switch {
	case p.remainingCount.Add(-1) == 0:
		p.send()
	case p.queuedAt.Sub(p.oldestActiveAt)+activeReportTimeout <= silenceTimeout:
		p.call.router.activeReportTimeouts.push(p)
	default:
		p.call.router.reportTimeouts.push(p)
	}
}

// abandonSilentRecipients runs every acknowledgementTimeout until the report is sent.
func (p *pendingReport) abandonSilentRecipients() {
	if p.remainingCount.Load() == 0 {
		return
	}
	router := p.call.router
	now := router.options.Clock.Now()
	p.recipients = slices.DeleteFunc(p.recipients, func(recipient *Endpoint) bool {
		if now.Sub(clock.Time(recipient.activeAt.Load())) < silenceTimeout && now.Sub(p.queuedAt) < reportTimeout {
			return false
		}
		completed := recipient.settleKeys(recipient.findKeyCount(p), false)
		router.metrics.reportTimeouts.Add(float64(len(completed)))
		p.call.sendReports(completed)
		return true
	})
	router.reportTimeouts.push(p)
}

func (c *Call) sendReports(completed []*pendingReport) {
	for _, report := range completed {
		c.mutex.RLock()
		report.send()
		c.mutex.RUnlock()
	}
}

// send runs once, when no recipient remains. It needs Call.mutex, and no Endpoint.mutex may be held.
func (p *pendingReport) send() {
	for index := range p.addresses {
		address := &p.addresses[index]
		unconfirmedPrefixes := slices.Concat(address.unknownPrefixes, p.unconfirmedPrefixes)
		if address.home.isLocal {
			address.endpoint.queueReport(address.home, address.reportID, unconfirmedPrefixes)
			continue
		}
		message := newReportMessage(p.call.roomID, address.senderID[:], address.reportID, unconfirmedPrefixes)
		if address.isUrgent || p.call.router.promptReports.Allow() {
			address.home.send(message)
		} else {
			address.home.sendDeferred(message)
		}
	}
}

func newReportMessage(roomID string, senderID []byte, reportID uint32, unconfirmedPrefixes []uint64) *pb.KeyRouteMessage {
	return &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: roomID, MembershipId: senderID, ReportId: reportID, Targets: unconfirmedPrefixes}
}

// awaitAcknowledgement needs e.mutex.
func (e *Endpoint) awaitAcknowledgement(keyCount uint64, report *pendingReport) {
	report.remainingCount.Add(1)
	report.recipients = append(report.recipients, e)
	report.oldestActiveAt = min(report.oldestActiveAt, clock.Time(e.activeAt.Load()))
	e.unacknowledged = append(e.unacknowledged, unacknowledgedKey{keyCount, report})
}

// findKeyCount returns the key count that report awaits from the device, or zero.
func (e *Endpoint) findKeyCount(report *pendingReport) uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, key := range e.unacknowledged {
		if key.report == report {
			return key.keyCount
		}
	}
	return 0
}

// settleKeys ends the wait for the first keyCount keys of the connection, and returns the reports
// that the caller must send.
func (e *Endpoint) settleKeys(keyCount uint64, isAcknowledged bool) (completed []*pendingReport) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for len(e.unacknowledged) > 0 && e.unacknowledged[0].keyCount <= keyCount {
		report := e.unacknowledged[0].report
		e.unacknowledged[0].report, e.unacknowledged = nil, e.unacknowledged[1:]
		if !isAcknowledged {
			report.addUnconfirmed(e.membershipID.GetPrefix())
		}
		if report.remainingCount.Add(-1) == 0 {
			completed = append(completed, report)
		}
	}
	return completed
}

func (e *Endpoint) recordActivity() { e.activeAt.Store(int64(e.clock.Now())) }

// Acknowledge records that the device has installed the first keyCount keys of its connection.
func (e *Endpoint) Acknowledge(keyCount uint64) {
	e.recordActivity()
	e.call.sendReports(e.settleKeys(keyCount, true))
}

// ObserveKeepAlive records that the device has not vanished. If a report waits for the device, the
// keep-alive's reply asks for an acknowledgement. The reply also takes along the device's own reports.
func (e *Endpoint) ObserveKeepAlive() {
	e.recordActivity()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.unacknowledged) > 0 {
		e.connection.SendKeys(nil, true, maxFlushDelay)
	}
	e.sendMessages(e.takeReports(), maxFlushDelay)
}

// markDetached ends the wait for the endpoint's keys, and its use of the connection. It needs Call.mutex.
func (e *Endpoint) markDetached() {
	e.mutex.Lock()
	e.isDetached = true
	e.mutex.Unlock()
	for _, report := range e.settleKeys(math.MaxUint64, false) {
		report.send()
	}
}

func (e *Endpoint) expectReport(destination *peer, origin uint32, bundle *pb.KeyRouteMessage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reportID := bundle.GetReportId()
	if needsUrgentReport(bundle) {
		e.urgentReportID = reportID
	}
	if e.expectedReports == nil {
		e.expectedReports = map[*peer]expectedReports{}
	}
	reportIDs := e.expectedReports[destination].reportIDs
	if len(reportIDs) == maxExpectedReportCount {
		reportIDs = reportIDs[1:]
		e.hasUnconfirmedKey.Store(true)
	}
	e.expectedReports[destination] = expectedReports{origin: origin, reportIDs: append(reportIDs, reportID)}
}

// queueReport needs Call.mutex, and reorders unconfirmedPrefixes.
func (e *Endpoint) queueReport(destination *peer, reportID uint32, unconfirmedPrefixes []uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expected := e.expectedReports[destination]
	index := slices.Index(expected.reportIDs, reportID)
	if index < 0 {
		e.call.router.metrics.countDrop(dropUnexpectedReport)
		return
	}
	expected.reportIDs = slices.Delete(expected.reportIDs, index, index+1)
	e.expectedReports[destination] = expected
	index, isPresent := slices.BinarySearchFunc(e.reports, reportID, func(report *pb.DeliveryReport, id uint32) int { return cmp.Compare(report.ReportId, id) })
	if !isPresent {
		e.reports = slices.Insert(e.reports, index, &pb.DeliveryReport{ReportId: reportID})
	}
	e.reportCount++
	report := e.reports[index]
	report.Origins = append(report.Origins, expected.origin)
	slices.Sort(unconfirmedPrefixes)
	for _, prefix := range slices.Compact(unconfirmedPrefixes) {
		if handle, isMember := e.call.table.handlesByAddress[memberAddress{destination.index, prefix}]; isMember {
			report.UnconfirmedMembers = append(report.UnconfirmedMembers, handle)
			e.hasUnconfirmedKey.Store(true)
		}
	}
	flushDelay := e.call.table.getFlushDelay()
	// In a large call, even a deferred report lets its sender switch keys before the deadline.
	isLargeCall := flushDelay > MinFlushDelay
	if reportID <= e.urgentReportID {
		e.scheduleFlush(max(flushDelay, smallRotationDelay))
	} else if isLargeCall || e.reportCount >= maxWaitingReportCount || e.call.router.promptReports.Allow() {
		e.scheduleFlush(deferredReportDelay)
	}
}

// takeReports needs e.mutex.
func (e *Endpoint) takeReports() (messages []*pb.ServerMessage) {
	for _, report := range e.reports {
		messages = append(messages, &pb.ServerMessage{Body: &pb.ServerMessage_DeliveryReport{DeliveryReport: report}})
	}
	e.reports, e.reportCount = nil, 0
	return messages
}
