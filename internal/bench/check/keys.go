package check

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// stepBitCount is the width of the ratchet step in a key index. The generation is the rest.
const stepBitCount = 16

// generationRetention is how long a superseded generation keeps its holders.
const generationRetention = 20 * time.Second

// stepRank is a ratchet step plus one, so that zero means no key. A key derives every key of its
// generation that has a higher rank.
type stepRank uint32

func splitKeyIndex(keyIndex uint64) (generationNumber uint64, rank stepRank) {
	return keyIndex >> stepBitCount, stepRank(keyIndex%(1<<stepBitCount)) + 1
}

func (r stepRank) derives(other stepRank) bool { return r != 0 && r <= other }

func (r *stepRank) lowerTo(other stepRank) {
	if !r.derives(other) {
		*r = other
	}
}

// holder is the earliest step of a generation that was encrypted for, and received by, a membership.
type holder struct{ encrypted, received stepRank }

// stepUse dates the frames under one step: the earliest EncryptedAt and the latest SentAt.
type stepUse struct {
	rank        stepRank
	first, last time.Duration
}

type generation struct {
	number    uint64
	touchedAt time.Duration
	holders   rangeArray[holder] // by membership index
	uses      []stepUse
	// stoppedAt is when the sender stopped using it: never while it does, always if it never did.
	stoppedAt time.Duration
	// retiredHolder is the one holder that a retired generation keeps, and retiredIndex its index.
	retiredHolder holder
	retiredIndex  int
}

// newGeneration makes one allocation for a generation of a small call, so that a frame reads one page.
func newGeneration(number uint64) *generation {
	var storage struct {
		generation
		inlineUses    [2]stepUse
		inlineHolders [16]holder
	}
	storage.generation = generation{number: number, stoppedAt: always, uses: storage.inlineUses[:0], holders: rangeArray[holder]{values: storage.inlineHolders[:0]}}
	return &storage.generation
}

// senderKeys is one sender's keys and who holds them. Receivers write their receipts here, so the
// locks are spread over the senders, and a frame checks all its receivers under one of them.
type senderKeys struct {
	// mutex guards all fields but deferred. It is used through lockKeys and unlockKeys.
	mutex sync.Mutex
	// deferred is the receipts that found mutex locked, newest first.
	deferred atomic.Pointer[deferredReceipt]

	// active holds the generations that are not retired, newest last. It starts in inlineActive.
	active       []*generation
	inlineActive [4]*generation
	// current and currentRank name the key in use since switchedAt. current is nil before the first.
	current     *generation
	currentRank stepRank
	switchedAt  time.Duration
	// served holds the receivers that have been able to decrypt the sender at some time. waiting
	// lists the others that have received a key, which is not in use yet.
	served  bitset
	waiting []*membership
	// unmute is nil unless a speech is being measured.
	unmute *unmuteProgress
	// generations includes the retired ones.
	generations map[uint64]*generation
	// buckets is indexed by the fingerprint of a bucket key.
	buckets map[uint64]*sharedBucket
}

// RecordKeysEncrypted records that the device encrypted a key for each of the recipients.
func (d *Device) RecordKeysEncrypted(now time.Duration, keyIndex uint64, recipients []MembershipID) {
	c, sender := d.call, d.current.Load()
	keys := c.lockKeys(sender)
	if keys == nil {
		return
	}
	defer c.unlockKeys(sender, keys)
	if c.isMeasured(now) {
		d.counters.keyDeliveries.Add(int64(len(recipients)))
	}
	number, rank := splitKeyIndex(keyIndex)
	shared := c.touchGeneration(sender, keys, number, now)
	for _, id := range recipients {
		recipient := c.findMembership(id)
		if recipient == nil {
			c.violations.add(RuleUnknownRecipient, now, sender, "%v encrypted generation %d for %x, which no device requested", sender, number, string(id[:4]))
			continue
		}
		shared.holders.getPointer(recipient.index).encrypted.lowerTo(rank)
	}
}

// RecordKeyReceived records that the device installed a key of the sender.
func (d *Device) RecordKeyReceived(now time.Duration, senderID MembershipID, keyIndex uint64) {
	c, receiver := d.call, d.current.Load()
	d.lastKeyAt.store(now)
	if sender := c.findMembership(senderID); sender != nil && receiver != nil {
		c.submitReceipt(sender, keyReceipt{receiver: receiver, at: now, keyIndex: keyIndex})
	}
}

func (c *Call) applyReceipt(sender *membership, keys *senderKeys, receipt keyReceipt) {
	now, receiver := receipt.at, receipt.receiver
	number, rank := splitKeyIndex(receipt.keyIndex)
	held := c.touchGeneration(sender, keys, number, now).holders.getPointer(receiver.index)
	held.encrypted.lowerTo(rank)
	held.received.lowerTo(rank)
	keys.unmute.closePair(sender, keys, receiver, now)
	if !keys.served.contains(receiver.index) && !c.tryServe(now, sender, keys, receiver) {
		keys.waiting = append(keys.waiting, receiver)
	}
}

// RecordKeySwitch records that the device's frames use this key from now on.
func (d *Device) RecordKeySwitch(now time.Duration, keyIndex uint64) {
	c, sender := d.call, d.current.Load()
	if keys := c.lockKeys(sender); keys != nil {
		defer c.unlockKeys(sender, keys)
		c.switchKey(now, sender, keys, keyIndex)
	}
}

func (c *Call) switchKey(now time.Duration, sender *membership, keys *senderKeys, keyIndex uint64) {
	number, rank := splitKeyIndex(keyIndex)
	next := c.touchGeneration(sender, keys, number, now)
	if previous := keys.current; previous != next {
		// A muted sender may switch to a key that has expired too, so it stays muted until its next frame.
		if previous == nil || previous.stoppedAt >= now {
			next.stoppedAt = never
		}
		if previous != nil {
			previous.stoppedAt, previous.touchedAt = min(previous.stoppedAt, now), now
		}
	}
	keys.current, keys.currentRank, keys.switchedAt = next, rank, now
	keys.unmute.closePairs(sender, keys, now)
	keys.waiting = slices.DeleteFunc(keys.waiting, func(receiver *membership) bool {
		return keys.served.contains(receiver.index) || c.tryServe(now, sender, keys, receiver) ||
			receiver.endedAt.load() < now
	})
}

// tryServe completes the pair if the receiver, which holds some key, can decrypt the sender now. A
// sender that has used no key yet will start with the one that it distributed.
func (c *Call) tryServe(now time.Duration, sender *membership, keys *senderKeys, receiver *membership) bool {
	if keys.current != nil && !keys.current.holders.get(receiver.index).received.derives(keys.currentRank) {
		return false
	}
	keys.served.add(receiver.index)
	c.recordPairProgress(now, sender, receiver)
	return true
}

// touchGeneration returns the generation, which is active afterwards.
func (c *Call) touchGeneration(sender *membership, keys *senderKeys, number uint64, now time.Duration) *generation {
	for _, candidate := range slices.Backward(keys.active) {
		if candidate.number == number {
			candidate.touchedAt = now
			return candidate
		}
	}
	if count := len(keys.active); count > 0 {
		// generationRetention counts from here. A muted speaker has no current generation, and may still return to this one.
		keys.active[count-1].touchedAt = now
	}
	keys.active = slices.DeleteFunc(keys.active, func(old *generation) bool {
		return old != keys.current && now > old.touchedAt+generationRetention && c.retireGeneration(sender, old)
	})
	if keys.generations == nil {
		keys.generations, keys.active = map[uint64]*generation{}, keys.inlineActive[:0]
	}
	found := keys.generations[number]
	if found == nil {
		found = newGeneration(number)
		keys.generations[number] = found
	} else {
		*found.holders.getPointer(found.retiredIndex) = found.retiredHolder
	}
	found.touchedAt = now
	keys.active = append(keys.active, found)
	return found
}

// retireGeneration checks a generation and forgets all its holders but the first that left: if the
// sender ever returns to it, that one proves the violation. Until a holder has left, it does nothing.
func (c *Call) retireGeneration(sender *membership, old *generation) bool {
	memberships := c.listMemberships()
	firstIndex, firstLeftAt := 0, never
	for index := range old.holders.all() {
		if leftAt := memberships[index].leftAt.load(); leftAt < firstLeftAt {
			firstIndex, firstLeftAt = index, leftAt
		}
	}
	if firstLeftAt == never {
		return false
	}
	c.checkGeneration(sender, old)
	old.retiredIndex, old.retiredHolder = firstIndex, old.holders.get(firstIndex)
	old.holders = rangeArray[holder]{}
	return true
}

// releaseKeys checks the sender's remaining generations, and frees them.
func (c *Call) releaseKeys(sender *membership, usedUntil time.Duration) {
	keys := sender.keys.Swap(nil)
	if keys == nil {
		return
	}
	keys.mutex.Lock()
	defer c.unlockKeys(sender, keys)
	c.applyDeferredReceipts(sender, keys)
	for _, remaining := range keys.active {
		remaining.stoppedAt = min(remaining.stoppedAt, usedUntil)
		c.checkGeneration(sender, remaining)
	}
}

// checkGeneration checks P4 and P7 for every holder against every frame of the generation, and
// advances the holders' lockout times.
func (c *Call) checkGeneration(sender *membership, checked *generation) {
	memberships := c.listMemberships()
	stoppedAt := min(checked.stoppedAt, sender.endedAt.load())
	var lockoutCheckCount, secrecyCheckCount int64
	for index, held := range checked.holders.all() {
		m := memberships[index]
		if m == sender {
			continue
		}
		if bannedAt := m.banAcknowledgedAt.load(); stoppedAt <= bannedAt || c.hasHeardBan(sender, bannedAt, stoppedAt) {
			m.lockedOutAt.storeMax(stoppedAt)
		}
		if len(checked.uses) == 0 {
			continue
		}
		if min(m.leftAt.load(), m.banAcknowledgedAt.load()) != never {
			lockoutCheckCount++
		}
		if checked.uses[0].first < m.requestedAt {
			secrecyCheckCount++
		}
		c.checkHolder(sender, checked, m, held.encrypted)
	}
	sender.device.counters.lockoutChecks.Add(lockoutCheckCount)
	sender.device.counters.secrecyChecks.Add(secrecyCheckCount)
}

// checkHolder compares the frames that m can decrypt, from the given step on, with its stay.
func (c *Call) checkHolder(sender *membership, checked *generation, m *membership, rank stepRank) {
	leftAt, banDeadline := m.leftAt.load(), m.findBanDeadline(c, sender)
	firstAt, lastAt := never, always
	for _, use := range checked.uses {
		if rank.derives(use.rank) {
			firstAt, lastAt = min(firstAt, use.first), max(lastAt, use.last)
		}
	}
	switch {
	case lastAt > leftAt+lockoutLimit:
		c.violations.add(RuleKeyUsedAfterLeave, leftAt+lockoutLimit, m,
			"%v sent a frame at %v under generation %d, which was encrypted for %v, whose leave was recorded at %v",
			sender, seconds(lastAt), checked.number, m, seconds(leftAt))
	case lastAt > banDeadline:
		c.violations.add(RuleKeyUsedAfterBan, max(min(firstAt, lastAt), banDeadline), m,
			"%v sent a frame at %v under generation %d, which was encrypted for %v, whose ban was known at %v",
			sender, seconds(lastAt), checked.number, m, seconds(banDeadline-lockoutLimit))
	}
	if firstAt < m.requestedAt-backwardSecrecyLimit {
		c.violations.add(RuleEarlierKeyShared, m.requestedAt, m,
			"%v encrypted step %d of generation %d for %v, which decrypts a frame sent at %v",
			sender, rank-1, checked.number, m, seconds(firstAt))
	}
}

// hasHeardBan reports whether the sender's server was connected to the banning server from the
// acknowledgement to the given time, or to the end of the lockout limit if that is never.
func (c *Call) hasHeardBan(sender *membership, bannedAt, until time.Duration) bool {
	if until == never {
		until = bannedAt + lockoutLimit
	}
	return c.timeline.getPath(c.options.CreatorServer, sender.home).connected.covers(bannedAt, until)
}
