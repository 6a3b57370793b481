package keyroute

import (
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// A rotation is on no join's path, so its keys wait longer.
	rotationDelayFactor = 4
	maxRotationDelay    = maxFlushDelay
	// smallRotationDelay covers the spread in time of a small call's rotations, and of their reports.
	smallRotationDelay = 64 * time.Millisecond
	// rotationBatchDelay is the part of that wait that is spent in a rotationBatch, in calls large
	// enough to wait so long.
	rotationBatchDelay = 50 * time.Millisecond
	// quietBatchDelay replaces it for rotations without urgent reports while nobody joins. Each batch
	// then costs every device a write, which no roster delta shares.
	quietBatchDelay = 180 * time.Millisecond
	// maxBatchedKeyCount bounds a batch, to 2 MB of records.
	maxBatchedKeyCount = 32 << 10

	// joinDuration is how long a new sender's bundles count as part of its join, however large.
	joinDuration = 2 * time.Second
	// minRotationTargetCount is the least number of local recipients that marks a rotation.
	minRotationTargetCount = 16
)

// isRotation needs c.mutex.
func (c *Call) isRotation(sender *member, targetCount int, now clock.Time) bool {
	return targetCount >= minRotationTargetCount && 2*targetCount >= len(c.table.localByPrefix) && now.Sub(sender.addedAt) > joinDuration
}

func (t *Table) getRotationDelay() time.Duration {
	return min(rotationDelayFactor*t.getFlushDelay(), maxRotationDelay)
}

// rotationBatch regroups the bundles of many senders by recipient. Queuing each key by itself takes
// two locks and several cache misses; a batch pays for them once for each recipient. See
// journal/key-bundles.md.
type rotationBatch struct {
	slotByPrefix map[uint64]int
	slots        []rotationSlot
	keyCount     int
	reports      []reportAddress
	senders      []*member
	// isPrompt is set once the batch is due within rotationBatchDelay.
	isPrompt bool
}

// rotationSlot is the keys of one recipient.
type rotationSlot struct {
	prefix       uint64
	lastBundleID uint64
	records      []byte
	// isMember is true if the prefix was in the roster at the slot's first key.
	isMember bool
}

// rotationBatcher has the open batch of a call.
type rotationBatcher struct {
	// mutex is held while a batch is queued, so that no later key overtakes it. It is taken after
	// Call.mutex and before Endpoint.mutex.
	mutex sync.Mutex
	batch *rotationBatch
}

// batchBundle needs c.mutex.
func (c *Call) batchBundle(sender *member, bundle *pb.KeyRouteMessage, now clock.Time) {
	c.rotations.mutex.Lock()
	batch := c.rotations.batch
	// P5: a rotation that a failover has delayed has no time left.
	isOnNewLink := now.Sub(clock.Time(sender.home.linkedAt.Load())) < limits.KeyFreshness
	isQuiet := bundle.GetCanDeferReport() && !isOnNewLink && now.Sub(c.table.lastAddedAt) > quietBatchDelay
	if batch == nil {
		batch = c.router.rotationBatches.Get().(*rotationBatch)
		c.rotations.batch = batch
		if isQuiet {
			c.router.quietRotationTimeouts.push(c)
		}
	}
	if !isQuiet && !batch.isPrompt {
		batch.isPrompt = true
		c.router.rotationTimeouts.push(c)
	}
	header, bundleID := encodeRecordHeader(sender, bundle), c.router.bundleCount.Add(1)
	var unknownPrefixes []uint64
	for index, prefix := range bundle.GetTargets() {
		if slot := batch.getSlot(prefix, &c.table); slot.lastBundleID != bundleID {
			slot.lastBundleID = bundleID
			slot.records = append(append(slot.records, header[:]...), getCiphertext(bundle.GetCiphertexts(), index)...)
			if !slot.isMember {
				unknownPrefixes = append(unknownPrefixes, prefix)
			}
		}
	}
	if bundle.GetReportId() != 0 {
		batch.reports = append(batch.reports, newReportAddress(sender, bundle, unknownPrefixes))
	}
	batch.senders = append(batch.senders, sender)
	batch.keyCount += len(bundle.GetTargets())
	isFull := batch.keyCount >= maxBatchedKeyCount
	c.rotations.mutex.Unlock()
	if isFull {
		c.queueBatch()
	}
}

func (b *rotationBatch) getSlot(prefix uint64, table *Table) *rotationSlot {
	index, isPresent := b.slotByPrefix[prefix]
	if !isPresent {
		index = len(b.slots)
		b.slotByPrefix[prefix] = index
		b.slots = slices.Grow(b.slots, 1)[:index+1]
		b.slots[index] = rotationSlot{prefix: prefix, records: b.slots[index].records[:0], isMember: table.localByPrefix[prefix] != nil}
	}
	return &b.slots[index]
}

// mustFollowBatch reports whether the open batch may have an earlier key of sender for one of
// targets. A join's bundles do not, so they leave the batch to fill. It needs c.mutex.
func (c *Call) mustFollowBatch(sender *member, targets []uint64) bool {
	c.rotations.mutex.Lock()
	defer c.rotations.mutex.Unlock()
	batch := c.rotations.batch
	return batch != nil && slices.Contains(batch.senders, sender) && slices.ContainsFunc(targets, func(prefix uint64) bool {
		_, isPresent := batch.slotByPrefix[prefix]
		return isPresent
	})
}

func (c *Call) expireBatch() {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	c.queueBatch()
}

// queueBatch passes the open batch, if any, to the connections. Its bundles are reported together,
// once all its recipients are done. It needs c.mutex.
func (c *Call) queueBatch() {
	c.rotations.mutex.Lock()
	defer c.rotations.mutex.Unlock()
	batch := c.rotations.batch
	if batch == nil {
		return
	}
	c.rotations.batch = nil
	queuing := c.beginQueuing(batch.reports, len(batch.slots), c.table.getRotationDelay()/2)
	for _, slot := range batch.slots {
		if !queuing.queueKeys(slot.prefix, slot.records) {
			c.router.metrics.countDrops(dropRecipientAbsent, len(slot.records)/limits.KeyRecordSize)
			if slot.isMember {
				queuing.report.addUnconfirmed(slot.prefix)
			}
		}
	}
	queuing.finish()
	clear(batch.slotByPrefix)
	*batch = rotationBatch{slotByPrefix: batch.slotByPrefix, slots: batch.slots[:0]}
	c.router.rotationBatches.Put(batch)
}
