package check

import (
	"slices"
	"time"
)

// A receiver never waits for a sender's lock. All receivers of a large call get the same keys in the
// same order, so one preempted holder would queue them all, and each would then need a pass through
// the scheduler for each key. A receipt that finds the lock taken is left to its holders, which apply
// it before they read the keys and when they are done. See journal/decisions/speed/generator-speed.md.

type keyReceipt struct {
	receiver *membership
	at       time.Duration
	keyIndex uint64
}

type deferredReceipt struct {
	keyReceipt
	older *deferredReceipt
}

// lockKeys returns nil if sender is nil or its keys are released.
func (c *Call) lockKeys(sender *membership) *senderKeys {
	if sender == nil {
		return nil
	}
	keys := sender.keys.Load()
	if keys != nil {
		keys.mutex.Lock()
		c.applyDeferredReceipts(sender, keys)
	}
	return keys
}

func (c *Call) unlockKeys(sender *membership, keys *senderKeys) {
	keys.mutex.Unlock()
	c.flushReceipts(sender, keys)
}

// flushReceipts returns when no receipt is deferred, or another goroutine has or awaits the lock.
func (c *Call) flushReceipts(sender *membership, keys *senderKeys) {
	for keys.deferred.Load() != nil && keys.mutex.TryLock() {
		c.applyDeferredReceipts(sender, keys)
		keys.mutex.Unlock()
	}
}

func (c *Call) submitReceipt(sender *membership, receipt keyReceipt) {
	keys := sender.keys.Load()
	if keys == nil {
		return
	}
	if keys.mutex.TryLock() {
		c.applyDeferredReceipts(sender, keys)
		c.applyReceipt(sender, keys, receipt)
		c.unlockKeys(sender, keys)
		return
	}
	newest := &deferredReceipt{receipt, keys.deferred.Load()}
	for !keys.deferred.CompareAndSwap(newest.older, newest) {
		newest.older = keys.deferred.Load()
	}
	c.flushReceipts(sender, keys)
}

// applyDeferredReceipts needs keys.mutex.
func (c *Call) applyDeferredReceipts(sender *membership, keys *senderKeys) {
	if keys.deferred.Load() == nil {
		return
	}
	var receipts []keyReceipt
	for deferred := keys.deferred.Swap(nil); deferred != nil; deferred = deferred.older {
		receipts = append(receipts, deferred.keyReceipt)
	}
	for _, receipt := range slices.Backward(receipts) {
		c.applyReceipt(sender, keys, receipt)
	}
}
