package keyring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
)

// bucketCall is a large call of four rings that accept buckets. a and b have different servers.
type bucketCall struct {
	*largeCall
	a, b *device
}

func newBucketCall(t reporter, seed uint64, isRecording bool) bucketCall {
	f := newFederation(t, 5, seed)
	f.acceptsBuckets, f.arePassiveMembersListeners = true, seed%2 == 0
	h := fillCall(f, maxSmallCallSize+24, 4)
	h.passive = append(h.passive, h.joinPassive(1), h.joinPassive(1))
	h.sample[0].ring.isRecording = isRecording
	h.advanceTime(10 * time.Second)
	h.exchangeFrames(map[bool]time.Duration{false: 200 * time.Millisecond, true: 4 * time.Second}[isRecording])
	return bucketCall{h, h.sample[0], h.sample[1]}
}

// rotateKeys has every ring draw one generation and switch to it, and returns the kind of the record from a to b.
func (c bucketCall) rotateKeys() keyrecord.Kind {
	c.passive = append(c.passive, c.joinPassive(4))
	c.advanceTime(time.Second)
	leaver := c.passive[len(c.passive)-1]
	c.passive = c.passive[:len(c.passive)-1]
	c.removeDevice(leaver, false)
	c.advanceTime(rotationPeriod + time.Second)
	return c.b.lastKinds[c.a]
}

func (c bucketCall) requireRotations(expected ...keyrecord.Kind) {
	c.t.Helper()
	for index, kind := range expected {
		if actual := c.rotateKeys(); actual != kind {
			c.t.Fatalf("rotation %d sent b a record of kind %d, expected %d", index, actual, kind)
		}
	}
}

// findBucketMate returns a passive member that shares the bucket of b in the ring of a.
func (c bucketCall) findBucketMate() *device { return c.findPassiveHolder(c.a, c.b) }

// findPassiveHolder returns a passive member that shares the bucket of recipient in the ring of source.
func (c bucketCall) findPassiveHolder(source, recipient *device) *device {
	for _, holder := range source.audit.holders[source.audit.keys[recipient]] {
		if holder.ring == nil {
			return holder
		}
	}
	c.t.Fatalf("device %d shares its bucket with no passive member", recipient.Handle)
	return nil
}

// overtakeBucketRecord withholds a bucket record of b for a, delivers enrolmentCount later enrolments, and returns that record.
func (c bucketCall) overtakeBucketRecord(enrolmentCount int) (record []byte) {
	banMember := func(banned *device, expected keyrecord.Kind) {
		c.removeDevice(banned, true)
		c.advanceTime(400 * time.Millisecond)
		if kind := c.a.lastKinds[c.b]; kind != expected {
			c.t.Fatalf("a got a record of kind %d, expected %d", kind, expected)
		}
	}
	c.isKeyLost = func(source, target *device) bool { return source == c.b && target == c.a }
	banMember(c.passive[slices.IndexFunc(c.passive, func(other *device) bool { return other.home != c.a.home })], keyrecord.Bucket)
	record, c.isKeyLost = c.a.lastRecords[c.b], nil
	for range enrolmentCount {
		banMember(c.findPassiveHolder(c.b, c.a), keyrecord.Enrolment)
	}
	return record
}

// The federation audits each bundle, and checks P4 and P7 on each frame. Each case begins with b in a bucket of a.
var bucketScenarios = map[string]func(c bucketCall){
	"holder-leaves": func(c bucketCall) {
		c.removeDevice(c.findBucketMate(), false)
		c.advanceTime(rotationPeriod + time.Second)
		c.requireRotations(keyrecord.Bucket)
	},
	"holder-is-blocked": func(c bucketCall) {
		c.a.ring.setBlocked(c.now, c.findBucketMate().Handle, true)
		c.pollDevice(c.a)
		c.advanceTime(time.Second)
		if kind := c.b.lastKinds[c.a]; kind != keyrecord.Enrolment {
			c.t.Fatalf("b got a record of kind %d, expected an enrolment", kind)
		}
	},
	"holder-is-stale": func(c bucketCall) {
		mate := c.findBucketMate().Member
		mate.Origin = 9
		c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Members: []Member{mate}}, false)
		c.requireRotations(keyrecord.Enrolment)
	},
	// The repair carries only the media key, and b would acknowledge the next bucket record by count, unopened. The audit
	// also sees the repair and the enrolment, which have one pairwise key and one index, use different nonces.
	"enrolment-is-lost": func(c bucketCall) {
		c.removeDevice(c.findBucketMate(), false)
		c.isKeyLost = func(source, target *device) bool {
			return source == c.a && target == c.b && c.b.lastKinds[c.a] == keyrecord.Enrolment
		}
		c.advanceTime(rotationPeriod + 5*time.Second)
		c.isKeyLost, c.undecryptableCount = nil, 0
		c.requireRotations(keyrecord.Enrolment, keyrecord.Bucket)
	},
	// A repeat of the seed would give the joiner, or a member that shares a bucket with it, step 0.
	"link-epoch-after-a-join": func(c bucketCall) {
		c.joinDevice(c.b.home.index)
		c.advanceTime(time.Second)
		before := c.a.audit.recordCounts
		c.setLinkCut(c.a.home.index, c.b.home.index, false)
		c.advanceTime(time.Second)
		if after := c.a.audit.recordCounts; after != [3]int{before[keyrecord.Plain] + 1, before[keyrecord.Enrolment], before[keyrecord.Bucket]} {
			c.t.Fatalf("the record counts went from %v to %v, expected one more plain record, for the joiner", before, after)
		}
	},
	// The report of the origin that b has left says nothing about b.
	"holder-moves-during-its-enrolment": func(c bucketCall) {
		c.removeDevice(c.findBucketMate(), true)
		for c.b.lastKinds[c.a] != keyrecord.Enrolment {
			c.advanceTime(time.Millisecond)
		}
		moved := c.b.Member
		moved.Origin = 9
		c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Members: []Member{moved}}, false)
		c.advanceTime(time.Second)
		c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Members: []Member{c.b.Member}}, false)
		c.requireRotations(keyrecord.Enrolment, keyrecord.Bucket)
	},
	// b returns with a snapshot only after the next draw, so no repair has ended its enrolment.
	"enrolment-is-unconfirmed": func(c bucketCall) {
		c.b.isDetached = true
		c.removeDevice(c.findBucketMate(), false)
		c.advanceTime(rotationPeriod + time.Second)
		c.requireRotations(keyrecord.Enrolment)
		c.sendSnapshot(c.b)
		c.advanceTime(settleTime)
		c.withheldCount, c.undecryptableCount = 0, 0
	},
	// The receivers have erased their bucket keys with the expired entry of a, which a learns only from its own outage.
	"sender-returns-after-its-expiry": func(c bucketCall) {
		c.a.home.isDown = true
		c.advanceTime(limits.EntryTTL + 10*time.Second)
		c.removeDevice(c.passive[len(c.passive)-1], false)
		c.restartServer(c.a.home)
		c.advanceTime(settleTime)
		if kind := c.b.lastKinds[c.a]; kind == keyrecord.Bucket {
			c.t.Fatalf("b got a bucket record, expected an enrolment or a plain record")
		}
		c.withheldCount, c.undecryptableCount = 0, 0
	},
	"origin-is-downgraded": func(c bucketCall) {
		for _, isRefusing := range []bool{true, false} {
			c.b.home.refusesBuckets = isRefusing
			c.advanceTime(limits.KeepAliveInterval)
			c.requireRotations(map[bool]keyrecord.Kind{true: keyrecord.Plain, false: keyrecord.Enrolment}[isRefusing])
			if source := c.b.ring.findByHandle(c.a.Handle); source.hasBucketKey == isRefusing {
				c.t.Fatalf("hasBucketKey is %v, expected %v", source.hasBucketKey, !isRefusing)
			}
		}
	},
	// A node that is lost can repeat a record after later ones.
	"earlier-enrolment-arrives-again": func(c bucketCall) {
		c.removeDevice(c.passive[4], true)
		c.advanceTime(time.Second)
		earlier := c.a.enrolments[c.b]
		c.b.ring.handleRequest(c.now, c.a.Handle, false)
		c.pollDevice(c.b)
		c.rotateKeys()
		c.a.ring.receiveRecords(c.now, earlier)
		if c.rotateKeys(); c.unopenedCount > 0 || c.a.lastKinds[c.b] != keyrecord.Bucket {
			c.t.Fatalf("%d bucket records did not open, and the last kind is %d", c.unopenedCount, c.a.lastKinds[c.b])
		}
	},
	// The record's route was lost with a node. b can still use that generation, as its interim or its current one.
	"enrolment-overtakes-a-bucket-record": func(c bucketCall) {
		if keys := c.a.ring.receiveRecords(c.now, c.overtakeBucketRecord(1)); len(keys) != 1 {
			c.t.Fatalf("the overtaken bucket record gave %d keys, expected 1", len(keys))
		}
	},
	"two-enrolments-overtake-a-bucket-record": func(c bucketCall) {
		c.a.ring.receiveRecords(c.now, c.overtakeBucketRecord(2))
		c.pollDevice(c.a)
		if c.advanceTime(2 * requestBatchInterval); c.a.lastKinds[c.b] != keyrecord.Plain {
			c.t.Fatalf("the last record of b has the kind %d, expected the plain answer to a request", c.a.lastKinds[c.b])
		}
	},
	// A receiver with a summary roster erases the keys of a former sender.
	"sender-becomes-a-listener": func(c bucketCall) {
		for _, isSender := range []bool{false, true} {
			entry := c.a.Member
			entry.IsSender = isSender
			c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Members: []Member{entry}}, false)
			c.pollDevice(c.a)
		}
		if kind := c.b.lastKinds[c.a]; kind != keyrecord.Enrolment {
			c.t.Fatalf("b got a record of kind %d, expected an enrolment", kind)
		}
		c.advanceTime(settleTime)
		c.undecryptableCount = 0
	},
	"member-of-release-0.3": func(c bucketCall) {
		c.acceptsBuckets = false
		earlier := c.joinDevice(c.b.home.index)
		c.advanceTime(time.Second)
		c.requireRotations(keyrecord.Bucket)
		if kinds := [2]keyrecord.Kind{earlier.lastKinds[c.a], c.a.lastKinds[earlier]}; kinds != [2]keyrecord.Kind{} {
			c.t.Fatalf("the records to and from the device have the kinds %v, expected plain ones", kinds)
		}
	},
	// Only a has erased the other's keys, as after a wrong ban. It asks before the first frame under the new key.
	"bucket-key-is-erased": func(c bucketCall) {
		c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Removals: []Removal{{Handle: c.b.Handle, IsByModerator: true}}}, false)
		c.a.ring.applyUpdate(c.now, Update{WrittenAt: c.now, Members: []Member{c.b.Member}}, false)
		c.removeDevice(c.passive[4], true)
		requestCount := c.requestCount
		c.advanceTime(time.Second)
		if c.requestCount == requestCount || c.a.ring.findByHandle(c.b.Handle).newestKey == 0 {
			c.t.Fatalf("a has no key of b after %d requests", c.requestCount-requestCount)
		}
		c.undecryptableCount = 0
	},
}

func TestBucketScenarios(t *testing.T) {
	for name, run := range bucketScenarios {
		t.Run(name, func(t *testing.T) {
			c := newBucketCall(t, 1, true)
			c.requireRotations(keyrecord.Enrolment, keyrecord.Bucket)
			run(c)
			c.advanceTime(limits.KeyValidity + time.Second)
			c.requireNoLostFrame()
			c.a.ring.checkTranscript(t, "buckets-"+name)
		})
	}
}

// No ring that has kept its state gets a bucket record that it cannot open, whatever is lost on the way.
func TestBucketsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newBucketCall(t, seed, false)
			random := rand.New(c.random)
			for range 60 {
				chosen, first, second := c.sample[random.IntN(len(c.sample))], random.IntN(5), random.IntN(5)
				duration := time.Duration(random.IntN(9000)) * time.Millisecond
				switch random.IntN(6) {
				case 0, 1, 2:
					index := random.IntN(len(c.passive))
					c.removeDevice(c.passive[index], random.IntN(4) == 0)
					c.passive[index] = c.joinPassive(first)
				case 3:
					chosen.ring.setBlocked(c.now, c.passive[random.IntN(len(c.passive))].Handle, random.IntN(2) == 0)
					c.pollDevice(chosen)
				case 4:
					chosen.isDetached = true
					c.scheduleAction(duration, func() { c.sendSnapshot(chosen) })
				case 5:
					c.setLinkCut(first, second, first != second)
					c.scheduleAction(duration, func() { c.setLinkCut(first, second, false) })
				}
				c.advanceTime(time.Duration(random.IntN(4000)) * time.Millisecond)
			}
			c.advanceTime(20 * time.Second)
			c.requireRecovery()
			if counts := c.a.audit.recordCounts; c.unopenedCount > 0 || counts[keyrecord.Bucket] == 0 {
				t.Errorf("%d bucket records did not open, and a sent the record counts %v", c.unopenedCount, counts)
			}
		})
	}
}

func TestChurnWithBucketsStaysWithinDeviceBandwidth(t *testing.T) {
	f := newFederation(t, 5, 2)
	f.acceptsBuckets = true
	h := fillCall(f, 2000, 2)
	h.startMeasuring()
	start := h.now
	h.keySize = 0
	h.churnMembers(900*time.Millisecond, time.Minute)
	h.requireNoLostFrame()
	requireAtMost(t, "key bytes a second", h.keySize/len(h.sample)/int(h.now.Sub(start).Seconds()), 12_000)
}

// Reports that never arrive stand for those that wait for vanished devices.
func TestFewSendersLockOutLeaversWithoutReports(t *testing.T) {
	f := newFederation(t, 5, 3)
	f.arePassiveMembersListeners = true
	h := fillCall(f, maxSmallCallSize+10, 3)
	h.sample[0].ring.isRecording = true
	h.advanceTime(15 * time.Second)
	h.repeatAction(50*time.Millisecond, func() { h.sendFrame(h.sample[1]) })
	h.sample[0].ring.isFrameOmitted = true
	h.areReportsLost, h.keyDelay = true, deliveryTimeout-2*linkDelay
	departed := h.removeMembers(1, 20*time.Second, false)
	for index := range 40 {
		departed = append(departed, h.removeMembers(1, 700*time.Millisecond, index%9 == 5)...)
		h.joinPassive(0)
	}
	h.advanceTime(15 * time.Second)
	h.requireNoLostFrame()
	requireAtMost(t, "lockout time", getMaxLockoutTime(departed), lockoutTarget+2*linkDelay)
	h.sample[0].ring.checkTranscript(t, "few-senders")
}

// P5: the second leave would force the switch before the repeated key has had its time to arrive.
func TestFewSendersGiveARepeatedKeyItsDeliveryTime(t *testing.T) {
	f := newFederation(t, 5, 5)
	f.arePassiveMembersListeners = true
	h := fillCall(f, maxSmallCallSize+10, 3)
	h.startMeasuring()
	h.setLinkCut(0, 1, true)
	h.removeMembers(1, 100*time.Millisecond, false)
	h.removeDevice(h.passive[4], false)
	h.advanceTime(2 * time.Second)
	h.keyDelay = 4 * time.Second
	h.setLinkCut(0, 1, false)
	h.advanceTime(20 * time.Second)
	h.requireNoLostFrame()
}

// P5: the outage is longer than deliveryTimeout, and ends before the current generation expires.
func TestFewSendersWaitForASilentOrigin(t *testing.T) {
	f := newFederation(t, 5, 4)
	f.arePassiveMembersListeners = true
	h := fillCall(f, maxSmallCallSize+10, 3)
	h.startMeasuring()
	h.setLinkCut(0, 1, true)
	h.advanceTime(time.Second)
	h.removeDevice(h.passive[0], false)
	h.advanceTime(100 * time.Millisecond)
	h.removeDevice(h.passive[5], false)
	h.advanceTime(5500 * time.Millisecond)
	h.setLinkCut(0, 1, false)
	h.advanceTime(15 * time.Second)
	h.requireNoLostFrame()
}
