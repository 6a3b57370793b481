package keyroute

import (
	"encoding/binary"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// requestInterval is the least time between two key requests to one device. Each makes it send
// bundles, so without it a requester could use up a sender's rate limit.
const requestInterval = 50 * time.Millisecond

// joinerDuration is how long the keys for a new member count as part of its join.
const joinerDuration = 400 * time.Millisecond

// deliver passes a validated bundle or request of author to its local targets. The caller holds
// c.mutex for reading. canHold says whether a key may wait for a recipient that is not attached.
func (c *Call) deliver(author *member, message *pb.KeyRouteMessage, now clock.Time, canHold bool) {
	if message.GetKind() == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE {
		c.deliverBundle(author, message, now, canHold)
	} else {
		c.deliverRequest(author, message)
	}
}

func (c *Call) deliverBundle(sender *member, bundle *pb.KeyRouteMessage, now clock.Time, canHold bool) {
	targets, delay := bundle.GetTargets(), c.table.getFlushDelay()
	isRotation := c.isRotation(sender, len(targets), now)
	if isRotation && c.table.getRotationDelay() >= rotationBatchDelay {
		c.batchBundle(sender, bundle, now)
		return
	}
	if isRotation || needsUrgentReport(bundle) {
		delay = max(delay, smallRotationDelay)
	}
	if c.mustFollowBatch(sender, targets) {
		c.queueBatch()
	}
	var reports []reportAddress
	if bundle.GetReportId() != 0 {
		reports = append(reports, newReportAddress(sender, bundle, nil))
	}
	queuing, header := c.beginQueuing(reports, len(targets), delay), encodeRecordHeader(sender, bundle)
	record := append(make([]byte, 0, limits.KeyRecordSize), header[:]...)
	for index, prefix := range targets {
		ciphertext := getCiphertext(bundle.GetCiphertexts(), index)
		if queuing.queueKeys(prefix, append(record, ciphertext...)) {
			continue
		}
		queuing.report.addUnconfirmed(prefix)
		if canHold && len(targets) < minRotationTargetCount {
			// A peer can answer a join before this server has attached the joiner. The absent
			// recipients of a large bundle have left instead.
			c.hold(prefix, sender.home, &pb.KeyRouteMessage{
				Kind: bundle.GetKind(), MembershipId: sender.MembershipID[:], KeyIndex: bundle.GetKeyIndex(),
				Targets: []uint64{prefix}, Ciphertexts: ciphertext,
			})
		} else {
			c.router.metrics.countDrop(dropRecipientAbsent)
		}
	}
	queuing.finish()
}

func encodeRecordHeader(sender *member, bundle *pb.KeyRouteMessage) (header [limits.KeyRecordSize - limits.KeyCiphertextSize]byte) {
	binary.BigEndian.PutUint32(header[:], sender.Handle)
	binary.BigEndian.PutUint64(header[4:], bundle.GetKeyIndex())
	return header
}

// queuing passes one bundle or one rotationBatch to the connections, under Call.mutex.
type queuing struct {
	call     *Call
	bundleID uint64
	delay    time.Duration
	now      clock.Time
	// report is nil if no sender asked for one.
	report   *pendingReport
	keyCount int
}

func (c *Call) beginQueuing(reports []reportAddress, targetCount int, delay time.Duration) queuing {
	begun := queuing{call: c, bundleID: c.router.bundleCount.Add(1), delay: delay, now: c.router.options.Clock.Now()}
	if len(reports) > 0 {
		begun.report = newPendingReport(c, reports, targetCount, begun.now)
	}
	return begun
}

// queueKeys queues records for the member with prefix, once for each queuing.
func (q *queuing) queueKeys(prefix uint64, records []byte) (isAttached bool) {
	recipient := q.call.table.localByPrefix[prefix]
	if recipient == nil || recipient.endpoint == nil {
		return false
	}
	endpoint := recipient.endpoint
	endpoint.mutex.Lock()
	defer endpoint.mutex.Unlock()
	if endpoint.lastBundleID != q.bundleID {
		endpoint.lastBundleID = q.bundleID
		delay := q.delay
		if q.now.Sub(recipient.addedAt) < joinerDuration {
			// The keys of every sender converge on one joiner, so a short wait batches them well.
			delay = MinFlushDelay
		}
		keyCount := endpoint.connection.SendKeys(records, q.report != nil && q.report.isUrgent, delay)
		if q.report != nil {
			endpoint.awaitAcknowledgement(keyCount, q.report)
		}
		q.keyCount += len(records) / limits.KeyRecordSize
	}
	return true
}

func (q *queuing) finish() {
	q.call.router.metrics.deliveredKeys.Add(float64(q.keyCount))
	if q.report != nil {
		q.report.start()
	}
}

func (c *Call) deliverRequest(requester *member, request *pb.KeyRouteMessage) {
	queuedCount := 0
	for _, prefix := range request.GetTargets() {
		sender := c.table.localByPrefix[prefix]
		if sender != nil && sender.IsSender && sender.endpoint != nil && sender.endpoint.queueRequest(requester, request.GetIsConditional()) {
			queuedCount++
		}
	}
	c.router.metrics.keyRequests.Add(float64(queuedCount))
}
