package check

import (
	"slices"
	"sync/atomic"
	"time"
)

// Frame identifies a frame that was sent.
type Frame struct {
	Sender   MembershipID
	KeyIndex uint64
	// The SDK chose the key at some instant from SentAt, read before the encrypt call, to
	// EncryptedAt, read after it. P4 and P5 use the first and P7 the second, so that a violation
	// holds for every instant between them.
	SentAt, EncryptedAt time.Duration
}

// Outcome is the result of a decryption.
type Outcome int

// The outcomes.
const (
	Decrypted Outcome = iota
	Undecryptable
	// WrongPlaintext is a decryption that succeeded with another plaintext or another sender.
	WrongPlaintext
)

type frameCounters struct{ sent, withheld, decrypted, undecryptable atomic.Int64 }

func (f *frameCounters) load() FrameCounts {
	return FrameCounts{f.sent.Load(), f.withheld.Load(), f.decrypted.Load(), f.undecryptable.Load()}
}

// countFrame increments a count of all frames and, if P5 applied, its counterpart.
func (c *Call) countFrame(at time.Duration, all, settled *atomic.Int64, isSettled bool) {
	if c.isMeasured(at) {
		all.Add(1)
		if isSettled {
			settled.Add(1)
		}
	}
}

// isRequired reports whether P5 entitles the receiver to a settled sender's frames.
func (c *Call) isRequired(sender, receiver *membership, at time.Duration) bool {
	return receiver != sender && receiver.isSettled(c.timeline, at) &&
		c.timeline.getPath(sender.home, receiver.home).settled.contains(at)
}

func (c *Call) isCapped(sender, receiver *membership, at time.Duration) bool {
	return c.timeline.getPath(sender.home, receiver.home).capped.contains(at)
}

// RecordFrameSent records a frame, and checks that every settled receiver holds its key.
func (d *Device) RecordFrameSent(frame Frame) {
	c, sender, now, keyIndex := d.call, d.current.Load(), frame.SentAt, frame.KeyIndex
	// The device may have rejoined since it encrypted the frame, and each membership numbers its keys from 1.
	if sender != nil && sender.id != frame.Sender {
		if earlier := c.findMembership(frame.Sender); earlier != nil && earlier.device == d {
			if now > sender.requestedAt {
				d.RecordFrameWithheld(now)
			}
			sender = earlier
		}
	}
	keys := c.lockKeys(sender)
	if keys == nil {
		return
	}
	defer c.unlockKeys(sender, keys)
	number, rank := splitKeyIndex(keyIndex)
	used := c.touchGeneration(sender, keys, number, now)
	if now > keys.switchedAt {
		if used != keys.current || rank != keys.currentRank {
			c.switchKey(now, sender, keys, keyIndex)
		}
		used.stoppedAt = never
	}
	used.stoppedAt = max(used.stoppedAt, now)
	used.addUse(stepUse{rank, frame.EncryptedAt, now})

	var requiredCount int64
	if sender.isBound(c.timeline, now) {
		for _, member := range c.listSettledMembers(now) {
			index, path := int(member.index), c.timeline.getPath(sender.home, int(member.home))
			if index == sender.index || !path.settled.contains(now) {
				continue
			}
			requiredCount++
			switch {
			case used.holders.get(index).received.derives(rank):
			case path.capped.contains(now):
				d.counters.cappedMissingKeys.Add(1)
			default:
				receiver := c.listMemberships()[index]
				c.violations.add(RuleKeyMissing, now, receiver,
					"%v lacks step %d of generation %d, under which %v sent a frame", receiver, rank-1, number, sender)
			}
		}
	}
	d.counters.decryptabilityChecks.Add(requiredCount)
	if c.nodeLosses.contains(now) {
		d.counters.nodeLossChecks.Add(requiredCount)
	}
	c.countFrame(now, &d.counters.frames.sent, &d.counters.settledFrames.sent, requiredCount > 0)
}

func (g *generation) addUse(frame stepUse) {
	for index, use := range slices.Backward(g.uses) {
		if use.rank == frame.rank {
			g.uses[index] = stepUse{use.rank, min(use.first, frame.first), max(use.last, frame.last)}
			return
		}
	}
	g.uses = append(g.uses, frame)
}

// RecordFrameWithheld records that the SDK refused to encrypt a frame.
func (d *Device) RecordFrameWithheld(now time.Duration) {
	c, sender := d.call, d.current.Load()
	keys := c.lockKeys(sender)
	if keys == nil {
		return
	}
	if keys.current != nil && now >= keys.switchedAt {
		keys.current.stoppedAt = min(keys.current.stoppedAt, now)
	}
	c.unlockKeys(sender, keys)

	var entitled, entitledAcrossCap *membership
	if sender.isBound(c.timeline, now) {
		for _, receiver := range c.listMembers() {
			if !c.isRequired(sender, receiver, now) {
				continue
			}
			if !c.isCapped(sender, receiver, now) {
				entitled = receiver
				break
			}
			entitledAcrossCap = receiver
		}
	}
	switch {
	case entitled != nil:
		d.counters.decryptabilityChecks.Add(1)
		c.violations.add(RuleFrameWithheld, now, sender, "%v withheld a frame that it owed to %v", sender, entitled)
	case entitledAcrossCap != nil:
		d.counters.cappedMissingKeys.Add(1)
	}
	c.countFrame(now, &d.counters.frames.withheld, &d.counters.settledFrames.withheld, entitled != nil)
}

// RecordLockoutAttempt records an attempt, with the keys of the holder, that is not counted as a frame: a
// departed membership's on a later frame, or a joiner's on an earlier one.
func (c *Call) RecordLockoutAttempt(holderID MembershipID, frame Frame, outcome Outcome) {
	if m, sender := c.findMembership(holderID), c.findMembership(frame.Sender); m != nil && sender != nil {
		c.checkSecrecy(m, sender, frame, outcome)
	}
}

// checkSecrecy applies the rules that no allowance excuses to the result of a real decryption.
func (c *Call) checkSecrecy(m, sender *membership, frame Frame, outcome Outcome) {
	if outcome == WrongPlaintext {
		c.violations.add(RuleWrongPlaintext, frame.SentAt, m,
			"%v decrypted a frame of %v under key index %#x to the wrong plaintext", m, sender, frame.KeyIndex)
	}
	var rule Rule
	switch {
	case frame.SentAt > m.leftAt.load()+lockoutLimit, frame.SentAt > m.findBanDeadline(c, sender):
		m.device.counters.lockoutChecks.Add(1)
		rule = RuleDepartedDecrypted
	case frame.EncryptedAt < m.requestedAt-backwardSecrecyLimit:
		m.device.counters.secrecyChecks.Add(1)
		rule = RuleEarlierDecrypted
	}
	if rule != "" && outcome == Decrypted {
		c.violations.add(rule, frame.SentAt, m,
			"%v decrypted the frame that %v sent at %v, outside its stay", m, sender, seconds(frame.SentAt))
	}
}
