package check

import (
	"slices"
	"sync/atomic"
	"time"
)

// unmuteLimit is how long after the change of its entry a new sender is bound by P5, and how long a receiver holds its earlier frames.
const unmuteLimit = 5 * time.Second

// speech is the part of a membership that follows its changes between listening and speaking.
type speech struct {
	// entryChangedAt is when its own entry last made it a sender, and boundAt from when P5 covers its frames again. Both are
	// always for a membership that joined as a sender.
	entryChangedAt, boundAt atomicTime
	// periods has the times at which it was speaking, or is nil. A stored slice never changes.
	periods atomic.Pointer[[]interval]
}

func (s *speech) listPeriods() []interval {
	if periods := s.periods.Load(); periods != nil {
		return *periods
	}
	return nil
}

// isBound reports whether P5 covers the frames that m sends at a time.
func (m *membership) isBound(timeline *Timeline, at time.Duration) bool {
	return m.isSettled(timeline, at) && at >= m.speech.boundAt.load()
}

// findSendingEnd returns when m stopped the sending that it was doing at a time: never if it goes on, always if it was not sending.
func (m *membership) findSendingEnd(at time.Duration) time.Duration {
	if m.isSender {
		return never
	}
	for _, period := range m.speech.listPeriods() {
		if period.contains(at) {
			return period.end
		}
	}
	return always
}

// unmuteProgress measures one speech. The speaker's senderKeys.mutex guards it.
type unmuteProgress struct {
	scheduledAt, requestedAt time.Duration
	// startedAt is never until the speaker may encrypt.
	startedAt time.Duration
	// receivers includes every member at the request, and closed holds those that can decrypt the speaker.
	receivers []*membership
	closed    bitset
	samples   []time.Duration
}

// withKeys runs update on the current membership, unless its keys are released.
func (d *Device) withKeys(update func(*membership, *senderKeys)) {
	sender := d.current.Load()
	if keys := d.call.lockKeys(sender); keys != nil {
		defer d.call.unlockKeys(sender, keys)
		update(sender, keys)
	}
}

// RecordOwnEntry records that the own roster entry of a device that joined as a listener has become a sender's, or a listener's again.
func (d *Device) RecordOwnEntry(now time.Duration, isSender bool) {
	d.withKeys(func(m *membership, keys *senderKeys) {
		if !isSender {
			keys.stopUsingKey(now)
			return
		}
		m.speech.entryChangedAt.store(now)
		m.speech.boundAt.store(now + unmuteLimit)
	})
}

// RecordPrepared records the return of an Update that waits for the members to have the key. It has no effect on a device that has
// spoken since its entry changed, because that waits for nothing.
func (d *Device) RecordPrepared(now time.Duration) {
	d.withKeys(func(m *membership, _ *senderKeys) {
		if periods := m.speech.listPeriods(); len(periods) == 0 || periods[len(periods)-1].start < m.speech.entryChangedAt.load() {
			m.speech.boundAt.storeMin(now)
		}
	})
}

// RecordSpeechRequest records that the device begins an unmute that was scheduled for scheduledAt.
func (d *Device) RecordSpeechRequest(now, scheduledAt time.Duration) {
	d.withKeys(func(_ *membership, keys *senderKeys) {
		keys.unmute = &unmuteProgress{scheduledAt: scheduledAt, requestedAt: now, startedAt: never, receivers: d.call.listMembers()}
	})
}

// RecordSpeechStart records that the device may encrypt.
func (d *Device) RecordSpeechStart(now time.Duration) {
	c := d.call
	if m := d.current.Load(); m != nil && m.speech.periods.Load() == nil {
		c.mutex.Lock()
		c.senders.Store(new(append(*c.senders.Load(), m)))
		c.mutex.Unlock()
	}
	d.withKeys(func(m *membership, keys *senderKeys) {
		m.speech.periods.Store(new(append(slices.Clone(m.speech.listPeriods()), interval{now, never})))
		if progress := keys.unmute; progress != nil {
			progress.checkStart(m, now)
			progress.startedAt = now
			progress.closePairs(m, keys, now)
		}
	})
}

// RecordSpeechEnd records that the device has stopped encrypting, or has given up its unmute.
func (d *Device) RecordSpeechEnd(now time.Duration) {
	d.withKeys(func(m *membership, keys *senderKeys) {
		if periods := slices.Clone(m.speech.listPeriods()); len(periods) > 0 {
			periods[len(periods)-1].end = min(periods[len(periods)-1].end, now)
			m.speech.periods.Store(&periods)
		}
		keys.finishUnmute(m, now)
		keys.stopUsingKey(now)
	})
}

func (k *senderKeys) stopUsingKey(now time.Duration) {
	if k.current != nil {
		k.current.stoppedAt, k.current.touchedAt = min(k.current.stoppedAt, now), now
		k.current = nil
	}
}

// checkStart checks that an unmute that lasts until end has not outlasted unmuteLimit since the change of the entry.
func (p *unmuteProgress) checkStart(speaker *membership, end time.Duration) {
	c, changedAt := speaker.device.call, speaker.speech.entryChangedAt.load()
	speaker.device.counters.decryptabilityChecks.Add(1)
	// An earlier change of the entry may have been undone.
	if deadline := changedAt + unmuteLimit; changedAt >= p.requestedAt && end > deadline && speaker.isSettled(c.timeline, deadline) {
		c.violations.add(RuleUnmuteLate, deadline, speaker, "%v could not encrypt until %v, although its entry changed at %v", speaker, seconds(end), seconds(changedAt))
	}
}

// isMeasuredPair reports whether receiver was an attached member, on a server connected to the speaker's, throughout the unmute.
func (p *unmuteProgress) isMeasuredPair(speaker, receiver *membership, end time.Duration) bool {
	timeline, d := speaker.device.call.timeline, receiver.device
	return receiver != speaker && receiver.joinAcknowledgedAt.load() < p.requestedAt && d.attachedAt.load() < p.requestedAt &&
		end < min(receiver.endedAt.load(), d.detachedAt.load()) && timeline.servers[receiver.home].reachable.covers(p.requestedAt, end) &&
		timeline.getPath(speaker.home, receiver.home).connected.covers(p.requestedAt, end)
}

// closePair completes the pair if the receiver holds the key in use. p may be nil.
func (p *unmuteProgress) closePair(speaker *membership, keys *senderKeys, receiver *membership, now time.Duration) {
	if p == nil || p.startedAt == never || keys.current == nil || p.closed.contains(receiver.index) ||
		!keys.current.holders.get(receiver.index).received.derives(keys.currentRank) {
		return
	}
	p.closed.add(receiver.index)
	if now = max(now, p.startedAt); p.isMeasuredPair(speaker, receiver, now) {
		p.samples = append(p.samples, now-p.scheduledAt)
	}
}

// closePairs follows a change of the key in use. p may be nil.
func (p *unmuteProgress) closePairs(speaker *membership, keys *senderKeys, now time.Duration) {
	for index := 0; p != nil && index < len(p.receivers); index++ {
		p.closePair(speaker, keys, p.receivers[index], now)
	}
}

// finishUnmute adds the unmute to the figures. A pair that is still open counts until end.
func (k *senderKeys) finishUnmute(speaker *membership, end time.Duration) {
	c, progress := speaker.device.call, k.unmute
	if k.unmute = nil; progress == nil {
		return
	}
	end = min(end, speaker.endedAt.load(), c.options.FramesEnd)
	if progress.startedAt == never {
		progress.checkStart(speaker, end)
	}
	if !c.isMeasured(progress.scheduledAt) {
		return
	}
	completeCount := len(progress.samples)
	for _, receiver := range progress.receivers {
		if end > progress.scheduledAt && !progress.closed.contains(receiver.index) && progress.isMeasuredPair(speaker, receiver, end) {
			progress.samples = append(progress.samples, end-progress.scheduledAt)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.UnfinishedSampleCount += int64(len(progress.samples) - completeCount)
	for _, sample := range progress.samples {
		c.addLatency(selectUnmuteToDecrypt, progress.scheduledAt, sample)
	}
}
