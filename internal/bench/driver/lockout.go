package driver

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/plan"
)

// A lockout attempt is a real decryption that must fail: by a departed membership on a later frame (P4), or
// by a joiner on an earlier one (P7). The checker also follows every key by its index, so attempts
// add only what indexes cannot show: that the keys behind two indexes really differ.
const (
	// A departed membership tries frames from lockoutAttemptDelay until lockoutAttemptTimeout after it departed. That
	// begins just after the 15 s limit of a hang-up, and covers that of a lease that fires 30 s later.
	lockoutAttemptDelay   = 16 * time.Second
	lockoutAttemptTimeout = 60 * time.Second

	// On its first attempt at each of crossGenerationSenderCount senders, a departed membership also ratchets
	// its newest key crossGenerationStepCount times, whatever the frame's index says.
	crossGenerationSenderCount = 8
	crossGenerationStepCount   = 16

	// A joiner tries a frame of up to earlierFrameCount senders, sent earlierFrameAge before its join.
	earlierFrameCount = 4
	earlierFrameAge   = 2 * time.Second

	// A sender keeps recentFrameCount frames, at least recentFrameSpacing apart, for joiners to try.
	recentFrameCount   = 5
	recentFrameSpacing = 600 * time.Millisecond
)

// keyLog is every key that one membership received.
type keyLog struct {
	holder client.MembershipID
	// departedAt is guarded by call.mutex, and is set when the log enters call.departures.
	departedAt  time.Duration
	hasDeparted bool

	mutex sync.Mutex // guards the fields below
	// keys only grows.
	keys []loggedKey
	// failures has each sender's latest attempt that no key decrypted, by sender prefix.
	failures map[uint64]attempt
}

// attempt is a try of keyCount keys on a frame. Its outcome is the same for every frame of that key index.
type attempt struct {
	keyIndex uint64
	keyCount int
}

// loggedKey is half the size of a client.Key.
type loggedKey struct {
	senderPrefix uint64
	index        client.KeyIndex
	secret       [32]byte
}

// keepKey logs a received key, and tries it on an earlier frame of its sender.
func (d *device) keepKey(key client.Key) {
	var earlier sentFrame
	d.mutex.Lock()
	log := d.keys
	for index, frame := range d.earlierFrames {
		if frame.Sender == key.Sender {
			earlier, d.earlierFrames = frame, slices.Delete(d.earlierFrames, index, index+1)
			break
		}
	}
	holder := d.membershipID
	d.mutex.Unlock()

	if log != nil {
		log.mutex.Lock()
		log.keys = append(log.keys, loggedKey{binary.BigEndian.Uint64(key.Sender[:]), key.Index, key.Secret})
		log.mutex.Unlock()
	}
	if earlier.Data != nil {
		d.call.recordLockoutAttempt(holder, earlier, tryKey(key, earlier))
	}
}

func (c *call) recordLockoutAttempt(holder client.MembershipID, frame sentFrame, outcome check.Outcome) {
	c.recorder.addRecord(record{kind: recordLockoutAttempt, at: c.driver.Clock.GetElapsed(), membership: convertID(holder), frame: frame.record, outcome: outcome})
}

func tryKey(key client.Key, frame sentFrame) check.Outcome {
	if _, err := key.Decrypt(frame.Data); err != nil {
		return check.Undecryptable
	}
	return check.Decrypted
}

// derivesFrameKey reports whether secret, or one of its next ratchet steps (RFC 9605, section 5.1), decrypts frame.
func derivesFrameKey(secret [32]byte, frame sentFrame) bool {
	for range crossGenerationStepCount {
		if tryKey(client.Key{Sender: frame.Sender, Index: client.KeyIndex(frame.record.KeyIndex), Secret: secret}, frame) == check.Decrypted {
			return true
		}
		next, _ := hkdf.Key(sha256.New, secret[:], nil, "SFrame 1.0 Ratchet", len(secret)) // It fails only for other lengths.
		secret = [32]byte(next)
	}
	return false
}

// tryFrame tries frame with every key that the holder received from its sender. It does not repeat
// an attempt that failed, and then returns false.
func (l *keyLog) tryFrame(frame sentFrame) (outcome check.Outcome, hasTried bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	senderPrefix, current := binary.BigEndian.Uint64(frame.Sender[:]), attempt{frame.record.KeyIndex, len(l.keys)}
	previous, hasFailed := l.failures[senderPrefix]
	if hasFailed && previous == current {
		return check.Undecryptable, false
	}
	var newest *loggedKey
	for index := range l.keys {
		key := &l.keys[index]
		if key.senderPrefix != senderPrefix {
			continue
		}
		if tryKey(client.Key{Sender: frame.Sender, Index: key.index, Secret: key.secret}, frame) == check.Decrypted {
			return check.Decrypted, true
		}
		if newest == nil || key.index > newest.index {
			newest = key
		}
	}
	if !hasFailed && len(l.failures) < crossGenerationSenderCount && newest != nil && derivesFrameKey(newest.secret, frame) {
		return check.Decrypted, true
	}
	if l.failures == nil {
		l.failures = map[uint64]attempt{}
	}
	l.failures[senderPrefix] = current
	return check.Undecryptable, true
}

// retireKeyLog lets the current membership's keys try later frames. The log still takes the keys
// that arrive afterwards.
func (d *device) retireKeyLog() {
	d.mutex.Lock()
	log := d.keys
	d.mutex.Unlock()
	c := d.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if log == nil || log.hasDeparted {
		return
	}
	log.hasDeparted, log.departedAt = true, c.driver.Clock.GetElapsed()
	c.departures = append(slices.Delete(c.departures, 0, c.countDepartures(log.departedAt-lockoutAttemptTimeout)), log)
}

// selectDeparture returns a random departed membership that is due to try frames, or nil.
func (c *call) selectDeparture(now time.Duration, random *rand.Rand) *keyLog {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	due := c.departures[c.countDepartures(now-lockoutAttemptTimeout):c.countDepartures(now-lockoutAttemptDelay)]
	if len(due) == 0 {
		return nil
	}
	return due[random.IntN(len(due))]
}

// countDepartures returns how many of c.departures are earlier than before. It needs c.mutex.
func (c *call) countDepartures(before time.Duration) int {
	count, _ := slices.BinarySearchFunc(c.departures, before, func(log *keyLog, before time.Duration) int {
		return cmp.Compare(log.departedAt, before)
	})
	return count
}

func (d *device) keepRecentFrame(frame sentFrame) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if frame.record.SentAt >= d.nextRecentAt {
		d.recentFrames[d.nextRecentIndex] = frame
		d.nextRecentIndex, d.nextRecentAt = (d.nextRecentIndex+1)%recentFrameCount, frame.record.SentAt+recentFrameSpacing
	}
}

// selectEarlierFrames returns, for a few senders, the newest frame that a joiner must not decrypt.
func (c *call) selectEarlierFrames(join plan.Step) []sentFrame {
	var frames []sentFrame
	// Each joiner starts the search at its own slot, so that the joiners together cover all senders.
	firstSlot := c.script.Devices[join.Device].Slot
	for offset := 0; offset < len(c.Slots) && len(frames) < earlierFrameCount; offset++ {
		slot := (firstSlot + offset) % len(c.Slots)
		sender := c.occupants[slot].Load()
		if sender == nil || !c.Slots[slot].IsSender {
			continue
		}
		sender.mutex.Lock()
		for age := 1; age <= recentFrameCount; age++ {
			frame := sender.recentFrames[(sender.nextRecentIndex+recentFrameCount-age)%recentFrameCount]
			if frame.Data != nil && frame.record.EncryptedAt < join.At-earlierFrameAge {
				frames = append(frames, frame)
				break
			}
		}
		sender.mutex.Unlock()
	}
	return frames
}
