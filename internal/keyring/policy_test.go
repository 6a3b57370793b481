package keyring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// largeCall is a call in which a sample of senders runs real rings and stays to the end.
type largeCall struct {
	*federation
	sample, passive []*device
}

func newLargeCall(t reporter, memberCount, sampleCount int, seed uint64) *largeCall {
	return fillCall(newFederation(t, 5, seed), memberCount, sampleCount)
}

func fillCall(f *federation, memberCount, sampleCount int) *largeCall {
	h := &largeCall{federation: f}
	for index := range memberCount - sampleCount {
		h.passive = append(h.passive, h.joinPassive(index%5))
		h.advanceTime(time.Millisecond)
	}
	for index := range sampleCount {
		h.sample = append(h.sample, h.joinDevice(index%5))
	}
	return h
}

// startMeasuring lets the first generation age, as in a call that has been running.
func (h *largeCall) startMeasuring() {
	h.advanceTime(15 * time.Second)
	h.exchangeFrames(100 * time.Millisecond)
	h.deliveryCount = 0
}

// removeMembers spreads leaves evenly over duration.
func (h *largeCall) removeMembers(count int, duration time.Duration, isByModerator bool) (departed []*device) {
	departed, h.passive = h.passive[:count], h.passive[count:]
	for _, leaver := range departed {
		h.removeDevice(leaver, isByModerator)
		h.advanceTime(duration / time.Duration(count))
	}
	return departed
}

// churnMembers replaces one member at Poisson intervals.
func (h *largeCall) churnMembers(meanInterval, duration time.Duration) (departed []*device) {
	for end := h.now.Add(duration); h.now < end; {
		departed = append(departed, h.removeMembers(1, 0, false)...)
		h.passive = append(h.passive, h.joinPassive(len(departed)%5))
		h.advanceTime(time.Duration(rand.New(h.random).ExpFloat64() * float64(meanInterval)))
	}
	return departed
}

func getMaxLockoutTime(departed []*device) (longest time.Duration) {
	for _, leaver := range departed {
		longest = max(longest, leaver.getLockoutTime())
	}
	return longest
}

func TestLeaveStormIsBatched(t *testing.T) {
	h := newLargeCall(t, 2000, 4, 1)
	h.startMeasuring()
	h.removeMembers(1500, 10*time.Second, false)
	h.advanceTime(20 * time.Second)
	h.requireNoLostFrame()
	requireAtMost(t, "deliveries of 500 senders", h.deliveryCount*500/len(h.sample), 500_000)
}

func TestDrainLeavesTimeForLateKeys(t *testing.T) {
	for _, test := range []struct {
		name         string
		hasListeners bool
		keyDelay     time.Duration
	}{
		{"drain-of-listeners", true, 4500 * time.Millisecond},
		{"drain-of-senders", false, 2450 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFederation(t, 5, 9)
			f.arePassiveMembersListeners = test.hasListeners
			h := fillCall(f, 330, 24)
			h.sample[0].ring.isRecording = test.hasListeners
			h.advanceTime(15 * time.Second)
			h.keyDelay = test.keyDelay
			// Frames of the recorded ring would only lengthen its transcript.
			h.repeatAction(20*time.Millisecond, func() {
				for _, source := range h.sample[2:] {
					requireResult(t, h.sample[1], source, f, requireValue(source.ring.Encrypt(h.now, nil)), nil)
				}
			})
			h.removeMembers(190, 13*time.Second, false)
			h.advanceTime(15 * time.Second)
			if test.hasListeners { // The transcript large-call has a drain of senders.
				h.sample[0].ring.checkTranscript(t, test.name)
			}
		})
	}
}

func TestChurnStaysWithinDeviceBandwidth(t *testing.T) {
	h := newLargeCall(t, 2000, 2, 2)
	h.startMeasuring()
	start := h.now
	h.churnMembers(900*time.Millisecond, 2*time.Minute)
	h.requireNoLostFrame()
	// A device receives as many keys as it sends. Each sent key has a handle of 2 bytes.
	size := h.deliveryCount / len(h.sample) * (limits.KeyCiphertextSize + 2 + limits.KeyRecordSize)
	requireAtMost(t, "key bytes a second", size/int(h.now.Sub(start).Seconds()), 27_000)
}

func TestJoinerInAReusedSlotGetsItsOwnPairwiseCiphers(t *testing.T) {
	h := newLargeCall(t, maxSmallCallSize+10, 3, 6)
	h.startMeasuring()
	h.removeDevice(h.sample[2], true)
	h.advanceTime(2 * time.Second)
	h.joinDevice(1)
	h.advanceTime(15 * time.Second)
	h.requireNoLostFrame()
}

func TestBansRotatePromptlyAndAreBatched(t *testing.T) {
	h := newLargeCall(t, 500, 4, 3)
	h.startMeasuring()
	departed := h.removeMembers(3, 1500*time.Millisecond, true)
	h.advanceTime(5 * time.Second)
	requireAtMost(t, "lockout time", getMaxLockoutTime(departed), 1500*time.Millisecond)

	h.deliveryCount = 0
	h.removeMembers(100, time.Second, true)
	h.advanceTime(10 * time.Second)
	requireAtMost(t, "deliveries of one sender for 100 bans", h.deliveryCount/len(h.sample), 3*500)
	h.requireNoLostFrame()
}

func TestLargeCallOutlastsRelayFailoverAtAnyMoment(t *testing.T) {
	h := newLargeCall(t, maxSmallCallSize+40, 3, 4)
	h.startMeasuring()
	for offset := time.Duration(0); offset < 14*time.Second; offset += 500 * time.Millisecond {
		h.removeMembers(1, offset, false)
		h.setLinkCut(0, 1, true)
		h.advanceTime(4500 * time.Millisecond)
		h.setLinkCut(0, 1, false)
		h.advanceTime(15 * time.Second)
	}
	h.requireNoLostFrame()
}

func TestLargeCallTranscript(t *testing.T) {
	h := newLargeCall(t, maxReportedCallSize+6, 1, 5)
	recorded := h.sample[0].ring
	recorded.isRecording = true
	h.advanceTime(3 * time.Second)
	h.exchangeFrames(time.Second)
	h.removeMembers(1, 10*time.Second, false)
	banned := h.removeMembers(1, 15*time.Second, true)
	requireAtMost(t, "lockout time", getMaxLockoutTime(banned), 9*time.Second)
	h.removeMembers(drainCount+10, 8*time.Second, false)
	h.advanceTime(8 * time.Second)
	requireAtMost(t, "withheld count", h.withheldCount, 0)
	recorded.checkTranscript(t, "large-call")
}

func TestRatchetNeverOutrunsAnIdleReceiver(t *testing.T) {
	f := newFederation(t, 1, 6)
	source, receiver := f.joinDevice(0), f.joinDevice(0)
	for range maxSmallCallSize {
		f.joinPassive(0)
	}
	for range 2 * maxLookAhead {
		f.advanceTime(limits.RatchetInterval + time.Millisecond)
		frame, err := source.ring.Encrypt(f.now, nil)
		if index, _ := source.ring.GetSenderIndex(); err != nil || index.GetStep() > maxLookAhead {
			t.Fatalf("Encrypt returned %v under key %v", err, index)
		} else if index.GetStep() >= rotationStep {
			requireResult(t, receiver, source, f, frame, nil)
		}
		f.joinPassive(0)
	}
}

func TestJoinerCannotReadTheLastFrameOfAnIdleSender(t *testing.T) {
	f := newFederation(t, 2, 7)
	source := f.joinDevice(0)
	f.advanceTime(time.Second)
	f.sendFrame(source)
	f.advanceTime(3 * time.Second)
	// The cut also makes the sender see the joiner late. The federation checks P7 on each key.
	f.setLinkCut(0, 1, true)
	joiner := f.joinDevice(1)
	f.advanceTime(4 * time.Second)
	f.setLinkCut(0, 1, false)
	f.advanceTime(time.Second)
	if len(joiner.keys) == 0 {
		t.Fatal("the joiner received no key")
	}
}

// BenchmarkRotationPolicy reports key deliveries and lockout times of the ring, and of a sender that
// rotates a fixed window after the first leave, on the same leaves. Deliveries are those of one
// sender that stays. The fixed windows are computed, with a switch one round trip after the rotation.
func BenchmarkRotationPolicy(b *testing.B) {
	for name, run := range map[string]func(*largeCall) []*device{
		"storm": func(h *largeCall) []*device { return h.removeMembers(1500, 10*time.Second, false) },
		"churn": func(h *largeCall) []*device { return h.churnMembers(900*time.Millisecond, 2*time.Minute) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				h := newLargeCall(b, 2000, 20, 8)
				h.startMeasuring()
				departed := run(h)
				h.advanceTime(15 * time.Second)
				h.requireNoLostFrame()
				b.ReportMetric(float64(h.deliveryCount)/float64(len(h.sample)), "deadline-deliveries")
				b.ReportMetric(getMaxLockoutTime(departed).Seconds(), "deadline-lockout-s")
				for _, window := range []time.Duration{time.Second, 5 * time.Second} {
					b.ReportMetric(float64(h.countWindowDeliveries(departed, window)), fmt.Sprintf("window%v-deliveries", window))
					b.ReportMetric((window + 3*linkDelay).Seconds(), fmt.Sprintf("window%v-lockout-s", window))
				}
			}
		})
	}
}

func (h *largeCall) countWindowDeliveries(departed []*device, window time.Duration) (count int) {
	var rotatedAt clock.Time
	for _, leaver := range departed {
		if leaver.leftAt > rotatedAt {
			rotatedAt = leaver.leftAt.Add(window)
			isAbsent := func(d *device) bool { return d.joinedAt > rotatedAt || (d.leftAt != 0 && d.leftAt <= rotatedAt) }
			count += len(slices.DeleteFunc(slices.Clone(h.devices), isAbsent)) - 1
		}
	}
	return count
}
