package keyroute

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// joinDuration is how long a new sender's bundles count as part of its join, however large.
	joinDuration = 2 * time.Second
	// minRotationTargetCount is the least number of local recipients that marks a rotation.
	minRotationTargetCount = 16
	// requestInterval is the least time between two key requests to one device. Each makes it send
	// bundles, so without it a requester could use up a sender's rate limit.
	requestInterval = 50 * time.Millisecond
)

// deliver passes a validated bundle or request of author to its local targets. The caller holds
// c.mutex for reading. canHold says whether a key may wait for a recipient that is not attached.
func (c *Call) deliver(author *member, message *pb.KeyRouteMessage, now clock.Time, canHold bool) {
	if message.GetKind() == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE {
		c.deliverBundle(author, message, now, canHold)
	} else {
		c.deliverRequest(author, message.GetTargets())
	}
}

func (c *Call) deliverBundle(sender *member, bundle *pb.KeyRouteMessage, now clock.Time, canHold bool) {
	router, targets := c.router, bundle.GetTargets()
	delay := c.table.getFlushDelay()
	isLarge := len(targets) >= minRotationTargetCount
	if isLarge && 2*len(targets) >= len(c.table.localByPrefix) && now.Sub(sender.addedAt) > joinDuration {
		delay = min(rotationDelayFactor*delay, maxRotationDelay)
	}
	var report *pendingReport
	if bundle.GetReportId() != 0 {
		report = newPendingReport(c, sender, bundle.GetReportId())
	}

	var record [limits.KeyRecordSize]byte
	binary.BigEndian.PutUint32(record[:], sender.Handle)
	binary.BigEndian.PutUint64(record[4:], bundle.GetKeyIndex())
	bundleID, queuedCount := router.bundleCount.Add(1), 0
	for index, prefix := range targets {
		ciphertext := getCiphertext(bundle.GetCiphertexts(), index)
		recipient := c.table.localByPrefix[prefix]
		switch {
		case recipient != nil && recipient.endpoint != nil:
			copy(record[len(record)-len(ciphertext):], ciphertext)
			if recipient.endpoint.queueKey(record[:], bundleID, report, delay) {
				queuedCount++
			}
		case canHold && !isLarge:
			// A peer can answer a join before this server has attached the joiner. The absent
			// recipients of a large bundle have left instead.
			c.hold(prefix, sender.home, &pb.KeyRouteMessage{
				Kind: bundle.GetKind(), MembershipId: sender.MembershipID[:], KeyIndex: bundle.GetKeyIndex(),
				Targets: []uint64{prefix}, Ciphertexts: ciphertext,
			})
		default:
			router.metrics.countDrop(dropRecipientAbsent)
		}
	}
	router.metrics.deliveredKeys.Add(float64(queuedCount))
	if report != nil {
		report.start(queuedCount)
	}
}

// queueKey queues record unless the same bundle has just queued one, and reports whether it did.
func (e *Endpoint) queueKey(record []byte, bundleID uint64, report *pendingReport, delay time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastBundleID == bundleID {
		return false
	}
	e.lastBundleID = bundleID
	keyCount := e.connection.SendKeys(record, report != nil, delay)
	if report != nil {
		e.awaitAcknowledgement(keyCount, report)
	}
	return true
}

func (c *Call) deliverRequest(requester *member, targets []uint64) {
	queuedCount := 0
	for _, prefix := range targets {
		if sender := c.table.localByPrefix[prefix]; sender != nil && sender.IsSender && sender.endpoint != nil {
			sender.endpoint.queueRequest(requester.Handle, c.table.getFlushDelay())
			queuedCount++
		}
	}
	c.router.metrics.keyRequests.Add(float64(queuedCount))
}

func (e *Endpoint) queueRequest(requester uint32, delay time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requesters == nil {
		e.requesters = map[uint32]struct{}{}
	}
	e.requesters[requester] = struct{}{}
	e.scheduleFlush(delay)
}

// scheduleFlush needs e.mutex.
func (e *Endpoint) scheduleFlush(delay time.Duration) {
	e.flushDelay = delay
	if !e.isFlushQueued {
		e.isFlushQueued = true
		e.call.router.flushes.push(e)
	}
}

// flush sends the waiting reports and requests as one frame.
func (e *Endpoint) flush(now clock.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isFlushQueued = false
	var frame pb.ServerFrame
	for _, reportID := range slices.Sorted(maps.Keys(e.reports)) {
		report := &pb.DeliveryReport{ReportId: reportID, Origins: e.reports[reportID]}
		frame.Messages = append(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_DeliveryReport{DeliveryReport: report}})
	}
	e.reports = nil
	if len(e.requesters) > 0 {
		if now.Sub(e.requestedAt) < requestInterval {
			e.scheduleFlush(e.flushDelay)
		} else {
			request := &pb.KeyRequest{Members: slices.Sorted(maps.Keys(e.requesters))}
			frame.Messages = append(frame.Messages, &pb.ServerMessage{Body: &pb.ServerMessage_KeyRequest{KeyRequest: request}})
			e.requesters, e.requestedAt = nil, now
		}
	}
	if len(frame.Messages) > 0 {
		encoded, _ := proto.Marshal(&frame) // only an invalid string can fail, and frame has none
		e.connection.Send(encoded, e.flushDelay)
	}
}
