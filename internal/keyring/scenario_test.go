package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/sframe"
)

// call is three devices, each on its own server.
type call struct {
	*federation
	a, b, c *device
}

// scenarios each run under several seeds, which shift the phases of keep-alives, renewals and
// frames. The federation checks P4 and P7 throughout. Device a's first run is a transcript.
var scenarios = map[string]func(t *testing.T, f call){
	"hang-up": func(t *testing.T, f call) {
		f.removeDevice(f.c, false)
		f.advanceTime(2 * time.Second)
		requireAtMost(t, "lockout time", f.c.getLockoutTime(), 100*time.Millisecond)
		f.requireNoLostFrame()
	},
	"resume-by-difference": func(t *testing.T, f call) {
		deliveryCount := f.deliveryCount
		f.resumeDevice(f.a)
		f.advanceTime(time.Second)
		requireAtMost(t, "delivery count", f.deliveryCount, deliveryCount)
		requireAtMost(t, "request count", f.requestCount, 0)

		// The connection loses a's next generation.
		f.a.isDetached = true
		f.a.ring.applyUpdate(f.now, Update{WrittenAt: f.now, Removals: []Removal{{Handle: f.c.Handle}}}, false)
		f.pollDevice(f.a)
		f.removeDevice(f.c, false)
		f.resumeDevice(f.a)
		f.advanceTime(time.Second)
		requireAtMost(t, "lockout time", f.c.getLockoutTime(), 200*time.Millisecond)
		f.requireNoLostFrame()
	},
	"member-changes-origin": func(t *testing.T, f call) {
		const unconfirmedOrigin = 9
		moveMember := func(origin uint32) {
			entry := f.c.Member
			entry.Origin = origin
			for _, peer := range f.servers[:2] {
				f.pushDelta(peer, Update{Members: []Member{entry}, Confirmations: f.listConfirmations(peer)})
			}
		}
		deliveryCount, movedAt := f.deliveryCount, f.now
		moveMember(unconfirmedOrigin)
		f.advanceTime(time.Second)
		requireAtMost(t, "count of deliveries, requests and extra keep-alives", f.deliveryCount-deliveryCount+f.requestCount+f.extraKeepAliveCount, 0)
		f.requireNoLostFrame()

		f.c.isDetached = true
		f.advanceTime(14 * time.Second)
		requireAtMost(t, "generation that c holds", int(f.c.heldGenerations[f.a]), 1)
		if index, _ := f.a.ring.GetSenderIndex(); index.GetGeneration() == 1 {
			t.Fatalf("generation 1 is current %v after its holder lost its origin", f.now.Sub(movedAt))
		}

		f.c.isDetached = false
		f.answerKeepAlive(f.c)
		moveMember(f.c.Origin)
		f.advanceTime(settleTime)
		f.withheldCount, f.undecryptableCount = 0, 0
		f.advanceTime(5 * time.Second)
		f.requireNoLostFrame()
	},
	"paced-server": func(t *testing.T, f call) {
		f.keyDelay = 4 * time.Second
		for _, paced := range f.devices {
			paced.ring.setPace(f.now, 500*time.Millisecond)
		}
		f.joinDevice(1).ring.setPace(f.now, 500*time.Millisecond)
		f.advanceTime(6 * time.Second)
		requireAtMost(t, "request count", f.requestCount, 0)
	},
	"quiet-call": func(t *testing.T, f call) {
		deliveryCount := f.deliveryCount
		f.advanceTime(20 * time.Second)
		requireAtMost(t, "delivery count", f.deliveryCount, deliveryCount)
		f.requireNoLostFrame()
	},
	"joins-ratchet": func(t *testing.T, f call) {
		for index := range 6 {
			f.joinDevice(index % 3)
			f.advanceTime(400 * time.Millisecond)
		}
		if index, _ := f.a.ring.GetSenderIndex(); index.GetGeneration() != 1 || index.GetStep() < 1 || index.GetStep() > 3 {
			t.Fatalf("key index is %v after joins over 2.4 s, expected generation 1 and 1 to 3 steps", index)
		}
		f.requireNoLostFrame()
	},
	"leave-during-relay-failover": func(t *testing.T, f call) {
		f.setLinkCut(0, 1, true)
		f.advanceTime(100 * time.Millisecond)
		f.removeDevice(f.c, false)
		f.advanceTime(4400 * time.Millisecond)
		f.setLinkCut(0, 1, false)
		f.advanceTime(10 * time.Second)
		requireAtMost(t, "lockout time", f.c.getLockoutTime(), 5*time.Second)
		f.requireNoLostFrame()
	},
	"delayed-ban": func(t *testing.T, f call) {
		// The banned device's server keeps renewing, and b's cut link prevents an early switch.
		f.c.leftAt = f.now
		f.advanceTime(4900 * time.Millisecond)
		f.setLinkCut(0, 1, true)
		f.dropEntry(f.servers[0], f.c, true)
		f.dropEntry(f.servers[1], f.c, true)
		f.advanceTime(15 * time.Second)
		requireAtMost(t, "withheld count", f.withheldCount, 0)
	},
	"ban-while-detached": func(t *testing.T, f call) {
		f.c.leftAt, f.b.leftAt = f.now, f.now.Add(time.Hour)
		f.advanceTime(4900 * time.Millisecond)
		f.answerKeepAlive(f.a)
		f.a.isDetached = true
		f.setLinkCut(0, 1, true)
		f.dropEntry(f.servers[0], f.c, true)
		f.sendSnapshot(f.a)
		f.advanceTime(15 * time.Second)
	},
	"stale-joiner": func(t *testing.T, f call) {
		f.servers[2].isDown, f.c.leftAt = true, f.now
		f.advanceTime(15 * time.Second)
		joiner := f.joinPassive(2)
		f.servers[0].roster = append(f.servers[0].roster, joiner)
		f.pushDelta(f.servers[0], Update{Members: []Member{joiner.Member}})
		f.advanceTime(3 * time.Second)
		requireAtMost(t, "senders that encrypted for the stale member", len(joiner.heldGenerations), 0)
		f.requireNoLostFrame()
	},
	"dead-third-server": func(t *testing.T, f call) {
		leaver := f.joinDevice(1)
		f.advanceTime(time.Second)
		f.servers[2].isDown, f.c.leftAt = true, f.now
		f.advanceTime(2 * time.Second)
		f.removeDevice(leaver, false)
		f.advanceTime(18 * time.Second)
		requireAtMost(t, "extra keep-alives of two senders", f.extraKeepAliveCount, 2)
		f.dropEntry(f.servers[0], f.c, false)
		f.advanceTime(2 * time.Second)
		f.requireNoLostFrame()
	},
	"join-during-rotation": func(t *testing.T, f call) {
		fourth := f.joinDevice(0)
		f.advanceTime(time.Second)
		f.setLinkCut(0, 1, true)
		f.removeDevice(f.c, false)
		f.advanceTime(time.Second)
		joiner := f.joinDevice(2)
		f.advanceTime(time.Second)
		f.removeDevice(fourth, false)
		f.advanceTime(2 * time.Second)
		f.setLinkCut(0, 1, false)
		f.advanceTime(12 * time.Second)
		requireAtMost(t, "lockout time", max(f.c.getLockoutTime(), fourth.getLockoutTime()), 5*time.Second)
		if len(joiner.keys) == 0 {
			t.Fatal("the joiner received no key")
		}
		f.requireNoLostFrame()
	},
	"lost-signalling": func(t *testing.T, f call) {
		f.a.isDetached = true
		f.removeDevice(f.b, false)
		f.advanceTime(16 * time.Second)
		if _, err := f.a.ring.encryptFrame(f.now, nil); !errors.Is(err, ErrMuted) {
			t.Fatalf("Encrypt returned %v, expected ErrMuted", err)
		}
		f.sendSnapshot(f.a)
		f.requireRecovery()
	},
	"home-server-crash": func(t *testing.T, f call) {
		f.servers[0].isDown = true
		f.advanceTime(8500 * time.Millisecond)
		f.restartServer(f.servers[0])
		f.advanceTime(10 * time.Second)
		f.requireNoLostFrame()
	},
	"outage-past-the-entry-ttl": func(t *testing.T, f call) {
		f.servers[0].isDown = true
		f.advanceTime(50 * time.Second)
		f.restartServer(f.servers[0])
		f.advanceTime(time.Second)
		f.requireRecovery()
	},
	"replay-after-a-return": func(t *testing.T, f call) {
		frame, _ := f.c.ring.encryptFrame(f.now, []byte("frame"))
		requireResult(t, f.a, f.c, f.federation, frame, nil)
		for range 2 {
			f.dropEntry(f.servers[0], f.c, false)
			f.advanceTime(departedRetention + sweepInterval)
			requireResult(t, f.a, f.c, f.federation, frame, ErrUnknownSender)
			f.pushDelta(f.servers[0], Update{Members: []Member{f.c.Member}})
			f.advanceTime(5 * time.Second)
			requireResult(t, f.a, f.c, f.federation, frame, ErrReplay)
			next, _ := f.c.ring.encryptFrame(f.now, nil)
			requireResult(t, f.a, f.c, f.federation, next, nil)
		}
	},
	"return-before-the-sender-repeats-its-key": func(t *testing.T, f call) {
		home := f.servers[0]
		for _, hideSender := range []func(){
			func() { f.pushDelta(home, Update{Removals: []Removal{{Handle: f.c.Handle, MayReturn: true}}}) },
			func() { f.sendSnapshot(f.a) },
		} {
			home.roster = slices.DeleteFunc(home.roster, func(listed *device) bool { return listed == f.c })
			hideSender()
			f.advanceTime(limits.EntryTTL - 2*time.Second)
			home.roster = append(home.roster, f.c)
			f.pushDelta(home, Update{Members: []Member{f.c.Member}})
			f.advanceTime(time.Second)
			frame, _ := f.c.ring.encryptFrame(f.now, nil)
			requireResult(t, f.a, f.c, f.federation, frame, nil)
			f.advanceTime(5 * time.Second)
		}
	},
	"restart-without-confirmations": func(t *testing.T, f call) {
		f.servers[0].isDown, f.servers[2].isDown, f.c.leftAt = true, true, f.now
		f.advanceTime(3 * time.Second)
		clear(f.servers[0].confirmedAt)
		f.restartServer(f.servers[0])
		f.advanceTime(15 * time.Second)
		f.requireNoLostFrame()
	},
	"lost-key": func(t *testing.T, f call) {
		f.isKeyLost = func(source, target *device) bool { return target == f.a }
		f.removeDevice(f.c, false)
		f.advanceTime(1500 * time.Millisecond)
		if f.undecryptableCount == 0 {
			t.Fatal("no frame was undecryptable while the key was lost")
		}
		f.isKeyLost = nil
		f.advanceTime(2 * time.Second)
		deliveryCount := f.deliveryCount
		f.a.ring.handleRequest(f.now, f.c.Handle, false)
		f.pollDevice(f.a)
		requireAtMost(t, "delivery count after a departed device's request", f.deliveryCount, deliveryCount)
		f.requireRecovery()
	},
	"overdue-first-key": func(t *testing.T, f call) {
		silent := f.joinPassive(1)
		f.advanceTime(minKeyArrivalTimeout + 2*linkDelay)
		if f.a.ring.findByHandle(silent.Handle).requestCount == 0 {
			t.Fatal("a sender whose key is overdue was not asked for it")
		}
	},
	"crash-without-lost-keys": func(t *testing.T, f call) {
		f.deliveryCount, f.servers[0].isDown = 0, true
		f.advanceTime(time.Second)
		f.restartServer(f.servers[0])
		f.advanceTime(5 * time.Second)
		requireAtMost(t, "delivery count", f.deliveryCount, 0)
		f.requireNoLostFrame()
	},
	"resume-after-a-rotation": func(t *testing.T, f call) {
		f.joinDevice(0)
		f.advanceTime(time.Second)
		f.a.isDetached = true
		f.removeDevice(f.c, false)
		f.advanceTime(time.Second)
		f.deliveryCount = 0
		f.sendSnapshot(f.a)
		f.requireRecovery()
		requireAtMost(t, "delivery count for 2 missed keys and a rotation for 2 members", f.deliveryCount, 4)
	},
	"lost-resume-request": func(t *testing.T, f call) {
		f.b.isDetached = true
		f.removeDevice(f.c, false)
		f.advanceTime(time.Second)
		f.a.isDetached = true
		f.sendSnapshot(f.b)
		f.advanceTime(time.Second)
		f.sendSnapshot(f.a)
		f.requireRecovery()
	},
	"resume-with-a-delivered-pending-key": func(t *testing.T, f call) {
		unreachable := f.joinPassive(2)
		f.advanceTime(time.Second)
		f.removeDevice(f.c, false)
		f.advanceTime(linkDelay)
		f.setLinkCut(0, 2, true)
		f.advanceTime(time.Second)
		f.a.isDetached = true
		f.dropEntry(f.servers[0], unreachable, false)
		f.sendSnapshot(f.a)
		if index, _ := f.a.ring.GetSenderIndex(); index.GetGeneration() == 1 {
			t.Fatal("generation 1 is current, although every member has confirmed generation 2")
		}
		f.requireRecovery()
	},
	"request-backoff": func(t *testing.T, f call) {
		f.isKeyLost = func(_, target *device) bool { return target == f.a }
		f.removeDevice(f.c, false)
		f.advanceTime(30 * time.Second)
		requireAtMost(t, "request count", f.requestCount, 6)
		f.isKeyLost = nil
		f.advanceTime(requestSpacing << maxBackoffExponent)
		f.requireRecovery()
	},
	"batched-requests": func(t *testing.T, f call) {
		for range 4 {
			f.joinDevice(1)
		}
		f.advanceTime(time.Second)
		f.isKeyLost = func(_, target *device) bool { return target == f.a && f.requestCount == 0 }
		f.removeDevice(f.c, false)
		f.advanceTime(1500 * time.Millisecond)
		requireAtMost(t, "request message count for 5 lost keys", f.requestMessageCount, 2)
		f.requireRecovery()
	},
	"late-first-keys": func(t *testing.T, f call) {
		for _, f.keyDelay = range []time.Duration{2 * time.Second, 3500 * time.Millisecond, 6 * time.Second} {
			joiner := f.joinDevice(1)
			f.advanceTime(f.keyDelay)
			requireAtMost(t, "request count", int(f.a.ring.findByHandle(joiner.Handle).requestCount), 0)
			f.advanceTime(settleTime)
		}
		f.keyDelay = 0
		f.requireRecovery()
	},
	"partition-and-return": func(t *testing.T, f call) {
		f.setLinkCut(0, 2, true)
		f.advanceTime(16 * time.Second)
		f.dropEntry(f.servers[0], f.c, false)
		f.advanceTime(time.Second)
		f.c.Handle = uint32(len(f.devices) + 1)
		f.devices = append(f.devices, f.c)
		f.setLinkCut(0, 2, false)
		f.pushDelta(f.servers[0], Update{Members: []Member{f.c.Member}})
		requireAtMost(t, "withheld count", f.withheldCount, 0)
		f.advanceTime(2 * time.Second)
		frame, _ := f.c.ring.encryptFrame(f.now, nil)
		requireResult(t, f.a, f.c, f.federation, frame, nil)
	},
	"frames-cross-a-cut": func(t *testing.T, f call) {
		f.setLinkCut(0, 2, true)
		f.advanceTime(30 * time.Second)
		requireAtMost(t, "request count", f.requestCount, 0)
		frame, _ := f.c.ring.encryptFrame(f.now, nil)
		requireResult(t, f.a, f.c, f.federation, frame, ErrMissingKey)
		f.setLinkCut(0, 2, false)
		f.requireRecovery()
	},
	// The keys of c are kept, and its origin is forgotten.
	"snapshot-after-a-senders-removal": func(t *testing.T, f call) {
		f.setLinkCut(0, 2, true)
		f.advanceTime(16 * time.Second)
		f.pushDelta(f.a.home, Update{Removals: []Removal{{Handle: f.c.Handle, MayReturn: true}}})
		snapshot := Update{WrittenAt: f.now, Members: []Member{f.a.Member, f.b.Member}, Confirmations: f.listConfirmations(f.a.home)[:2]}
		f.a.ring.applyUpdate(f.now, snapshot, true)
		requireResult(t, f.a, f.c, f.federation, f.requireFrame(f.c), ErrMissingKey)
	},
	"listener-becomes-sender": func(t *testing.T, f call) {
		for _, isSender := range []bool{false, true} {
			f.a.IsSender = isSender
			f.publishChange(f.a.home, func(peer *server) { f.pushDelta(peer, Update{Members: []Member{f.a.Member}}) })
			f.advanceTime(time.Second)
			if _, err := f.a.ring.encryptFrame(f.now, nil); (err == nil) != isSender {
				t.Fatalf("Encrypt returned %v with is_sender %t", err, isSender)
			}
		}
		f.requireRecovery()
	},
	"blocked-member": func(t *testing.T, f call) {
		f.a.ring.setBlocked(f.now, f.c.Handle, true)
		f.pollDevice(f.a)
		f.advanceTime(2 * time.Second)
		frame, _ := f.a.ring.encryptFrame(f.now, nil)
		requireResult(t, f.c, f.a, f.federation, frame, ErrMissingKey)
		frame, _ = f.c.ring.encryptFrame(f.now, nil)
		requireResult(t, f.a, f.c, f.federation, frame, ErrBlockedSender)
		f.a.ring.setBlocked(f.now, f.c.Handle, false)
		f.pollDevice(f.a)
		f.requireRecovery()
	},
	"bad-frames": func(t *testing.T, f call) {
		var frames [][]byte
		for range 3 {
			frame, _ := f.b.ring.encryptFrame(f.now, []byte("frame"))
			frames = append(frames, frame)
		}
		changed := bytes.Clone(frames[2])
		changed[len(changed)-1] ^= 1
		index, _ := f.b.ring.GetSenderIndex()
		for _, step := range []struct {
			source   *device
			frame    []byte
			expected error
		}{
			{f.b, nil, sframe.ErrMalformed},
			{f.b, changed, sframe.ErrAuthentication},
			{f.c, frames[2], sframe.ErrAuthentication},
			{f.b, sframe.Header{KeyID: uint64(index + maxLookAhead), Counter: 1 << 40}.Append(nil), sframe.ErrAuthentication},
			{f.b, sframe.Header{KeyID: uint64(index + maxLookAhead + 1), Counter: 1 << 40}.Append(nil), ErrMissingKey},
			{f.b, frames[2], nil},
			{f.b, frames[2], ErrReplay},
			{f.b, frames[1], nil},
			{f.b, frames[1], ErrReplay},
			{&device{}, frames[2], ErrUnknownSender},
		} {
			requireResult(t, f.a, step.source, f.federation, step.frame, step.expected)
		}
		f.advanceTime(reorderRetention)
		requireResult(t, f.a, f.b, f.federation, frames[0], ErrReplay)
	},
	"late-ratchet-steps": func(t *testing.T, f call) {
		// Each frame has its own track, so no replay window refuses it.
		var frames [][]byte
		for track := range Track(5) {
			frames = append(frames, requireValue(f.b.ring.EncryptTrack(f.now, track+1, nil)))
			f.joinDevice(2)
			f.advanceTime(1100 * time.Millisecond)
		}
		for _, index := range []int{4, 2, 0} {
			requireResult(t, f.a, f.b, f.federation, frames[index], nil)
		}
		f.advanceTime(2*reorderRetention + time.Second)
		requireResult(t, f.a, f.b, f.federation, frames[1], ErrMissingKey)
	},
	"rejoin-loop": func(t *testing.T, f call) {
		first, _ := f.b.ring.encryptFrame(f.now, nil)
		for range 40 {
			looping := f.joinPassive(2)
			f.advanceTime(50 * time.Millisecond)
			f.removeDevice(looping, false)
			f.advanceTime(50 * time.Millisecond)
		}
		requireAtMost(t, "generation count after 4 s", int(f.a.ring.generationCount), 18)
		requireResult(t, f.a, f.b, f.federation, first, nil)
		f.requireNoLostFrame()
	},
	"key-retention": func(t *testing.T, f call) {
		// With no other frames on their track, the late ones are inside the replay window.
		superseded, _ := f.b.ring.EncryptTrack(f.now, 1, nil)
		expired, _ := f.b.ring.EncryptTrack(f.now, 1, nil)
		inFlight, _ := f.c.ring.EncryptTrack(f.now, 1, nil)
		f.removeDevice(f.c, false)
		f.advanceTime(departedDecryptionDuration)
		requireResult(t, f.a, f.c, f.federation, inFlight, nil)
		f.advanceTime(200 * time.Millisecond)
		requireResult(t, f.a, f.c, f.federation, inFlight, ErrMissingKey)
		f.advanceTime(supersededRetention - departedDecryptionDuration - 200*time.Millisecond)
		requireResult(t, f.a, f.c, f.federation, inFlight, ErrUnknownSender)
		requireResult(t, f.a, f.b, f.federation, superseded, nil)
		f.advanceTime(200 * time.Millisecond)
		requireResult(t, f.a, f.b, f.federation, expired, ErrMissingKey)
	},
}

func TestScenarios(t *testing.T) {
	for name, run := range scenarios {
		for seed := range uint64(12) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				f := call{federation: newFederation(t, 3, seed)}
				f.a, f.b, f.c = f.joinDevice(0), f.joinDevice(1), f.joinDevice(2)
				frameInterval := 100 * time.Millisecond
				if f.a.ring.isRecording = seed == 0; seed == 0 {
					frameInterval = time.Second
				}
				f.advanceTime(time.Second)
				f.exchangeFrames(frameInterval)
				f.advanceTime(4 * time.Second)
				if run(t, f); seed == 0 {
					f.a.ring.checkTranscript(t, name)
				}
			})
		}
	}
}

// requireRecovery requires that no frame is lost from 200 ms from now.
func (f *federation) requireRecovery() {
	f.t.Helper()
	f.advanceTime(settleTime)
	f.withheldCount, f.undecryptableCount, f.decryptedCount = 0, 0, 0
	f.advanceTime(2 * time.Second)
	f.requireNoLostFrame()
}

func requireResult(t *testing.T, receiver, source *device, f *federation, frame []byte, expected error) {
	t.Helper()
	if _, err := receiver.ring.decryptFrame(f.now, source.ID, frame); !errors.Is(err, expected) {
		t.Fatalf("Decrypt returned %v, expected %v", err, expected)
	}
}

func requireAtMost[T int | time.Duration](t testing.TB, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Fatalf("%s is %v, expected at most %v", name, actual, limit)
	}
}
