package check

import "time"

// RecordDecryption records the device's attempt to decrypt a frame that was handed to it.
func (d *Device) RecordDecryption(now time.Duration, frame Frame, outcome Outcome) {
	d.recordOutcome(now, now, false, frame, outcome)
}

// RecordHeldDecryption is RecordDecryption for a frame that the device may have held since arrivedAt.
func (d *Device) RecordHeldDecryption(now, arrivedAt time.Duration, frame Frame, outcome Outcome) {
	d.recordOutcome(now, arrivedAt, true, frame, outcome)
}

func (d *Device) recordOutcome(now, arrivedAt time.Duration, canHold bool, frame Frame, outcome Outcome) {
	c, receiver := d.call, d.current.Load()
	sender := c.findMembership(frame.Sender)
	if receiver == nil || sender == nil {
		return
	}
	c.checkSecrecy(receiver, sender, frame, outcome)
	// A frame is dated by its sending, but nobody has to accept one from a sender that has been banned since.
	isInTime := now < receiver.endedAt.load() && (now < sender.endedAt.load() || now < sender.banRequestedAt.load()) &&
		(!c.options.HasMediaDelay || arrivedAt <= frame.SentAt+maxMediaDelay)
	isRequired := isInTime && sender.isSettled(c.timeline, frame.SentAt) && c.isRequired(sender, receiver, frame.SentAt)
	if isRequired && frame.SentAt < sender.speech.boundAt.load() {
		// A new sender's early frame must be held for unmuteLimit, and decrypts if its key has arrived by then.
		isRequired = canHold && (outcome == Decrypted || now < arrivedAt+unmuteLimit-time.Millisecond || c.holdsKey(sender, receiver, frame))
	}
	if isRequired {
		d.counters.decryptabilityChecks.Add(1)
	}
	all, settled := &d.counters.frames, &d.counters.settledFrames
	switch {
	case outcome == Decrypted:
		if c.hasUnusableKey.Load() {
			c.recordPairDecryption(now, sender, receiver, true)
		}
		c.countFrame(frame.SentAt, &all.decrypted, &settled.decrypted, isRequired)
		return
	case outcome != Undecryptable:
	case isRequired && c.isCapped(sender, receiver, frame.SentAt) && !receiver.hadKeyInTime(sender, frame):
		d.counters.cappedMissingKeys.Add(1)
		isRequired = false
	case isRequired:
		c.violations.add(RuleFrameUndecryptable, now, receiver,
			"%v could not decrypt the frame that %v sent at %v under key index %#x", receiver, sender, seconds(frame.SentAt), frame.KeyIndex)
	case isInTime && c.isNewPair(sender, receiver, now) && receiver.hadKeyInTime(sender, frame):
		c.hasUnusableKey.Store(true)
		c.recordPairDecryption(now, sender, receiver, false)
		c.violations.add(RuleKeyUnusable, now, receiver,
			"%v could not decrypt the frame that %v sent at %v, although it had received key index %#x", receiver, sender, seconds(frame.SentAt), frame.KeyIndex)
	}
	c.countFrame(frame.SentAt, &all.undecryptable, &settled.undecryptable, isRequired)
}

// isNewPair reports whether the later join of two current members is too recent, and their path has been too
// stable, for the receiver to have dropped any key of the sender.
func (c *Call) isNewPair(sender, receiver *membership, now time.Duration) bool {
	return now < min(sender.endedAt.load(), max(sender.admittedAt.load(), receiver.admittedAt.load())+decryptabilityLimit) &&
		c.timeline.getPath(sender.home, receiver.home).settled.covers(max(sender.requestedAt, receiver.requestedAt), now)
}

// hadKeyInTime reports whether m had the key of frame when that was sent. Receipts are not dated, so it is
// false for a receiver that has got any key since.
func (m *membership) hadKeyInTime(sender *membership, frame Frame) bool {
	return m.device.call.holdsKey(sender, m, frame) && m.device.lastKeyAt.load() < frame.EncryptedAt
}

// holdsKey reports whether the receiver has received a key from which that of frame derives.
func (c *Call) holdsKey(sender, receiver *membership, frame Frame) bool {
	keys := c.lockKeys(sender)
	if keys == nil {
		return false
	}
	defer c.unlockKeys(sender, keys)
	number, rank := splitKeyIndex(frame.KeyIndex)
	used := keys.generations[number]
	return used != nil && used.holders.get(receiver.index).received.derives(rank)
}
