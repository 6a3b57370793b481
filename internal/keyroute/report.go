package keyroute

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// reportAddress is a bundle whose sender asked for a report.
type reportAddress struct {
	reportID uint32
	senderID event.MembershipID
	// home is the sender's server, and endpoint its endpoint if that is this server.
	home     *peer
	endpoint *Endpoint
}

// pendingReport counts the acknowledgements of one bundle or rotationBatch on its destination server.
type pendingReport struct {
	call      *Call
	addresses []reportAddress
	delay     time.Duration
	// remainingCount is the recipients less those that are done. It is at most zero until start has
	// added the recipients, so it falls to zero only once.
	remainingCount atomic.Int32
	// slowCount is how many of those have acknowledged an earlier key too late.
	slowCount atomic.Int32
	isSent    atomic.Bool
	// recipientCount is set by start, and timeoutCount belongs to the goroutine of the timeouts.
	recipientCount, timeoutCount int
}

// unacknowledgedKey is a key that the device covers by acknowledging keyCount.
type unacknowledgedKey struct {
	keyCount uint64
	report   *pendingReport
	// isSlow means that it counts in report.slowCount.
	isSlow bool
}

// expectedReports is how many reports a server owes an endpoint, and that server's origin handle.
type expectedReports struct {
	origin uint32
	count  int
}

// newReportAddress needs Call.mutex.
func newReportAddress(sender *member, reportID uint32) reportAddress {
	return reportAddress{reportID: reportID, senderID: sender.MembershipID, home: sender.home, endpoint: sender.endpoint}
}

// start begins the timeout, after the keys of all recipientCount recipients are queued.
func (p *pendingReport) start(recipientCount int) {
	p.recipientCount = recipientCount
	if p.remainingCount.Add(int32(recipientCount)) == 0 {
		p.send()
	} else {
		p.call.router.reportTimeouts.push(p)
	}
}

// expire gives up on a few recipients, which have probably vanished. It waits longer for many, or for
// one that is known to be slow, because the sender's switch would cost them frames (P5).
func (p *pendingReport) expire() {
	p.timeoutCount++
	isSlow := p.slowCount.Load() > 0 || int(p.remainingCount.Load()) > max(1, p.recipientCount/10)
	if isSlow && p.timeoutCount < maxTimeoutCount {
		p.call.router.reportTimeouts.push(p)
	} else if p.send() {
		p.call.router.metrics.reportTimeouts.Inc()
	}
}

// send sends the report unless it has been sent, and reports whether it did. The caller must hold no
// Endpoint.mutex.
func (p *pendingReport) send() bool {
	if p.isSent.Swap(true) {
		return false
	}
	for index := range p.addresses {
		if address := &p.addresses[index]; address.home.isLocal {
			address.endpoint.queueReport(address.home, address.reportID, p.delay)
		} else {
			address.home.send(newReportMessage(p.call.roomID, address.senderID[:], address.reportID))
		}
	}
	return true
}

func newReportMessage(roomID string, senderID []byte, reportID uint32) *pb.KeyRouteMessage {
	return &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: roomID, MembershipId: senderID, ReportId: reportID}
}

// awaitAcknowledgement needs e.mutex.
func (e *Endpoint) awaitAcknowledgement(keyCount uint64, report *pendingReport) {
	if len(e.unacknowledged) == cap(e.unacknowledged) {
		// Dropping the keys that timed out before the list grows bounds it for a device that never
		// acknowledges. Leaving it half empty keeps the scans linear in total.
		e.unacknowledged = slices.DeleteFunc(e.unacknowledged, func(key unacknowledgedKey) bool { return key.report.isSent.Load() })
		e.unacknowledged = slices.Grow(e.unacknowledged, len(e.unacknowledged))
	}
	if e.isSlow {
		report.slowCount.Add(1)
	}
	e.unacknowledged = append(e.unacknowledged, unacknowledgedKey{keyCount, report, e.isSlow})
}

// Acknowledge records that the device has installed the first keyCount keys of its connection.
func (e *Endpoint) Acknowledge(keyCount uint64) {
	var completed []*pendingReport
	e.mutex.Lock()
	coveredCount := 0
	for _, key := range e.unacknowledged {
		if key.keyCount > keyCount {
			break
		}
		coveredCount++
		if e.isSlow = e.isSlow || key.report.isSent.Load(); key.isSlow {
			key.report.slowCount.Add(-1)
		}
		if key.report.remainingCount.Add(-1) == 0 {
			completed = append(completed, key.report)
		}
	}
	e.unacknowledged = slices.Delete(e.unacknowledged, 0, coveredCount)
	e.mutex.Unlock()
	for _, report := range completed {
		report.send()
	}
}

// markDetached counts the endpoint's keys as done, and ends its use of the connection.
func (e *Endpoint) markDetached() {
	e.mutex.Lock()
	e.isDetached = true
	e.mutex.Unlock()
	e.Acknowledge(math.MaxUint64)
}

func (e *Endpoint) expectReport(destination *peer, origin uint32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.expectedReports == nil {
		e.expectedReports = map[*peer]expectedReports{}
	}
	e.expectedReports[destination] = expectedReports{origin: origin, count: e.expectedReports[destination].count + 1}
}

func (e *Endpoint) queueReport(destination *peer, reportID uint32, delay time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expected := e.expectedReports[destination]
	if expected.count == 0 {
		e.call.router.metrics.countDrop(dropUnexpectedReport)
		return
	}
	expected.count--
	e.expectedReports[destination] = expected
	if e.reports == nil {
		e.reports = map[uint32][]uint32{}
	}
	e.reports[reportID] = append(e.reports[reportID], expected.origin)
	e.scheduleFlush(delay)
}
