package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func TestDelayedKeyOfAnEarlierMembershipIsNeverApplied(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		var firstKeys []byte
		var isReleased, hasDelivered atomic.Bool
		b := f.startDevice(deviceOptions{server: serverB, id: "b", filterFrame: func(frame *pb.ServerFrame) bool {
			if firstKeys == nil && len(frame.Keys) > 0 {
				firstKeys, frame.Keys = bytes.Clone(frame.Keys), nil
			} else if isReleased.Load() && !hasDelivered.Swap(true) {
				frame.Keys, frame.HasShortRecords = append(frame.Keys, firstKeys...), true
			}
			return true
		}}).waitJoined()
		first := f.join(serverA, "a")
		time.Sleep(500 * time.Millisecond)
		firstIndex := first.getKeyIndex()
		first.hangUp()
		second := f.join(serverA, "a")
		f.waitUntil(10*time.Second, f.verifyCall(second, b))
		if len(b.getObservations().keys) != 1 || second.getKeyIndex() != firstIndex {
			f.Fatal("expected b to hold only the second membership's key, under the same index as the first")
		}
		isReleased.Store(true)
		f.requireThroughout(20*time.Second, f.verifyCall(second, b))
		if !hasDelivered.Load() {
			f.Error("the first key was never delivered")
		}
	})
}

func TestJoinAndSecondLeaveDuringARotation(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, slow, firstLeaver, secondLeaver := f.join(serverA, "a"), f.join(serverB, "slow"), f.join(serverB, "first"), f.join(serverA, "second")
		f.waitUntil(10*time.Second, f.verifyCall(a, slow, firstLeaver, secondLeaver))
		// A recipient that does not acknowledge keeps the new key pending.
		slow.host.Pause()
		generation, keyCount := a.getKeyIndex().GetGeneration(), len(secondLeaver.getObservations().keys)
		firstLeftAt := time.Now()
		firstLeaver.hangUp()
		joinedAt := time.Now()
		c := f.join(serverC, "c")
		if a.getKeyIndex().GetGeneration() != generation || !slices.ContainsFunc(secondLeaver.getObservations().keys[keyCount:], func(key client.Key) bool {
			return key.Sender == a.GetMembershipID() && key.Index.GetGeneration() > generation
		}) {
			f.Fatal("expected the second leaver to hold a key of a that is not in use yet")
		}
		secondLeftAt := time.Now()
		secondLeaver.hangUp()
		slow.host.Resume()
		f.waitUntil(10*time.Second-time.Since(joinedAt), f.verifyCall(a, slow, c))
		time.Sleep(15*time.Second - time.Since(firstLeftAt))
		f.requireNoError(firstLeaver.verifyLockout(a, slow, c))
		time.Sleep(15*time.Second - time.Since(secondLeftAt))
		f.requireThroughout(15*time.Second, func() error {
			return errors.Join(f.verifyCall(a, slow, c)(), firstLeaver.verifyLockout(a, slow, c), secondLeaver.verifyLockout(a, slow, c))
		})
	})
}

func TestSenderWithoutSignallingLocksOutALeaver(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.Network.Cut(a.hostName, f.Servers[serverA].Name)
		leftAt := time.Now()
		b.hangUp()
		if b.verifyLockout(a) == nil {
			f.Fatal("expected b to decrypt a, which cannot know of the leave yet")
		}
		time.Sleep(15*time.Second - time.Since(leftAt))
		f.requireThroughout(30*time.Second, func() error { return b.verifyLockout(a) })
	})
}

func TestLostKeyIsRequestedAndOnlyMembersMayRequest(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		var isDropping atomic.Bool
		b := f.startDevice(deviceOptions{server: serverB, id: "b", filterFrame: func(frame *pb.ServerFrame) bool {
			if len(frame.Keys) > 0 && isDropping.Swap(false) {
				frame.Keys = nil
			}
			return true
		}}).waitJoined()
		c := f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(b, c))
		isDropping.Store(true)
		a := f.join(serverA, "a")
		time.Sleep(200 * time.Millisecond)
		f.requireNoError(errors.Join(verifyMedia([]*device{a}, []*device{c}), verifyMedia([]*device{c}, []*device{b})))
		if err := verifyMedia([]*device{a}, []*device{b}); !errors.Is(err, client.ErrMissingKey) {
			f.Fatalf("decryption without the key returned %v, expected ErrMissingKey", err)
		}
		f.waitUntil(5*time.Second, f.verifyCall(a, b, c))
		if entryCounts, _ := f.countCallEvents(); entryCounts["b"] != 1 {
			f.Errorf("b joined %d times, expected once", entryCounts["b"])
		}

		departed := f.connectRawDevice(serverB, "departed")
		if refusal := departed.request(f.newJoin(0)); refusal != nil || departed.request(f.newLeave(0)) != nil {
			f.Fatalf("the join or the leave was refused: %v", refusal)
		}
		refusal := departed.request(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: []uint32{1, 2, 3}}}})
		if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
			f.Errorf("the departed device's request got %v, expected NOT_IN_CALL", refusal)
		}
	})
}

func TestKeyThatDiesWithAServerIsSentAgain(t *testing.T) {
	for name, server := range map[string]int{"receiver's server": serverB, "sender's server": serverA} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				a, leaver := f.join(serverA, "a"), f.join(serverA, "leaver")
				b := f.startDevice(deviceOptions{server: serverB, id: "b", isListener: true}).waitJoined()
				verifyKey := func() error { return verifyMedia([]*device{a}, []*device{b}) }
				f.waitUntil(10*time.Second, func() error { return verifyMedia([]*device{a, leaver}, []*device{b}) })
				nextHop := map[int]string{serverA: f.Servers[serverB].Name, serverB: b.hostName}[server]
				f.Network.CutOneWay(f.Servers[server].Name, nextHop)
				keyCount := len(b.getObservations().keys)
				leaver.hangUp()
				time.Sleep(500 * time.Millisecond)
				f.restartServer(server, nil)
				f.Network.HealAll()
				if len(b.getObservations().keys) != keyCount {
					f.Fatal("expected the new key to be lost with the server")
				}
				f.waitUntil(10*time.Second, func() error { return errors.Join(verifyKey(), leaver.verifyLockout(a)) })
				f.requireThroughout(20*time.Second, verifyKey)
			})
		})
	}
}

func TestRestartRepeatsNoConfirmedKey(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		var members []*device
		for index := range 8 {
			members = append(members, f.join(index%2, fmt.Sprint("member", index)))
		}
		countKeys := func() (keyCount int) {
			for _, member := range members {
				keyCount += len(member.getObservations().keys)
			}
			return keyCount
		}
		time.Sleep(5 * time.Second)
		keyCount := countKeys()
		f.restartServer(serverA, nil)
		f.requireThroughout(20*time.Second, func() error { return verifyMedia(members, members) })
		if repeatedCount := countKeys() - keyCount; repeatedCount > 0 {
			f.Errorf("%d keys were delivered after the restart, expected 0", repeatedCount)
		}
	})
}

func TestSlowDeviceMissesNoFrameInARotation(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				// The device installs and acknowledges keys at its first frame after releaseAt, and reads all
				// else at once, so it does not give up its connection as silent.
				var releaseAt atomic.Int64
				var queued pb.ServerFrame
				slow := f.startDevice(deviceOptions{server: serverB, id: "slow", filterFrame: func(frame *pb.ServerFrame) bool {
					queued.Keys, queued.AcknowledgeKeys = append(queued.Keys, frame.Keys...), queued.AcknowledgeKeys || frame.AcknowledgeKeys
					if frame.Keys, frame.AcknowledgeKeys = nil, false; time.Now().UnixNano() >= releaseAt.Load() {
						frame.Keys, frame.HasShortRecords, frame.AcknowledgeKeys = queued.Keys, true, queued.AcknowledgeKeys
						queued.Reset()
					}
					return true
				}}).waitJoined()
				a, leaver := f.join(serverA, "a"), f.join(serverA, "leaver")
				f.waitUntil(10*time.Second, f.verifyCall(a, slow, leaver))
				releaseAt.Store(time.Now().Add(delay).UnixNano())
				leaver.hangUp()
				f.requireThroughout(delay+5*time.Second, func() error { return verifyMedia([]*device{a}, []*device{slow}) })
				f.requireNoError(leaver.verifyLockout(a))
			})
		})
	}
}

func TestLeavePassesAKeyBacklog(t *testing.T) {
	slow.SkipIfShort(t)
	t.Run("64 kbit/s", func(t *testing.T) { simulateKeyBacklog(t, 8_000, 2*time.Minute) })
	t.Run("128 kbit/s", func(t *testing.T) { simulateKeyBacklog(t, 16_000, time.Minute) })
}

func simulateKeyBacklog(t *testing.T, bytesPerSecond int, drainTimeout time.Duration) {
	const pairCount = 60
	simulateRoom(t, 2, func(f *fixture) {
		var senders, receivers []*device
		for index := range pairCount {
			senders = append(senders, f.join(serverA, fmt.Sprint("sender", index)))
			receivers = append(receivers, f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("receiver", index), isListener: true}))
		}
		firstLeaver, secondLeaver, senders := senders[0], senders[1], senders[2:]
		f.waitUntil(10*time.Second, func() error { return verifyMedia(senders, receivers) })
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: bytesPerSecond})
		keyCount := len(receivers[0].getObservations().keys)
		firstLeaver.hangUp()
		time.Sleep(time.Second)
		leftAt := time.Now()
		secondLeaver.hangUp()
		f.waitUntil(5*time.Second-time.Since(leftAt), func() error {
			if roster, err := f.readRoster(receivers[0]); err != nil || slices.Contains(roster, secondLeaver.id) {
				return errors.Join(err, errors.New("server B still has the second leaver"))
			}
			return nil
		})
		if newKeyCount := len(receivers[0].getObservations().keys) - keyCount; newKeyCount >= len(senders) {
			f.Fatalf("%d new keys arrived before the leave, expected a backlog", newKeyCount)
		}
		f.requireThroughout(15*time.Second-time.Since(leftAt), func() error {
			_ = verifyMedia(senders, receivers) // Media goes on, and its receivers ask for the missing keys.
			return nil
		})
		f.requireNoError(errors.Join(firstLeaver.verifyLockout(senders...), secondLeaver.verifyLockout(senders...)))
		f.waitUntil(drainTimeout, func() error { return verifyMedia(senders, receivers) })
		f.Logf("all frames decrypt %v after the second leave", time.Since(leftAt))
	})
}

// P5: no frame is sent meanwhile, so no receiver requests a key. The link stays up.
func TestKeysThatAThinLinkDroppedAreRepeatedAfterItsBacklog(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		var senders, receivers []*device
		for index := range 50 {
			senders = append(senders, f.join(serverA, fmt.Sprint("sender", index)))
			receivers = append(receivers, f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("receiver", index), isListener: true}))
		}
		f.waitUntil(10*time.Second, func() error { return verifyMedia(senders, receivers) })
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 8_000})
		senders[0].hangUp()
		time.Sleep(12 * time.Second)
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2})
		time.Sleep(10 * time.Second)
		f.requireNoError(verifyMedia(senders[1:], receivers))
	})
}

func TestResumeGetsItsKeysAfterLateKeyTraffic(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, leaver := f.join(serverA, "a"), f.join(serverA, "leaver")
		b := f.startDevice(deviceOptions{server: serverB, id: "b", isListener: true}).waitJoined()
		f.waitUntil(10*time.Second, func() error { return verifyMedia([]*device{a}, []*device{b}) })
		b.host.Crash()
		f.Network.Cut(b.hostName, f.Servers[serverB].Name)
		// The hang-up waits 2 s for the mirror, so the new key arrives late, and finds b without a connection.
		f.Network.CutOneWay(f.Servers[serverA].Name, f.Servers[serverB].Name)
		leaver.hangUp()
		time.Sleep(100 * time.Millisecond)
		f.Network.Heal(f.Servers[serverA].Name, f.Servers[serverB].Name)
		time.Sleep(100 * time.Millisecond)
		f.Network.HealAll()
		time.Sleep(10 * time.Second)
		if err := verifyMedia([]*device{a}, []*device{b}); err != nil {
			f.Errorf("the first frame after the resume: %v", err)
		}
	})
}

func TestSenderRepeatsTheKeysThatReceiversDroppedDuringItsOutage(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		time.Sleep(5 * time.Second)
		f.restartServer(serverA, func(*Server) error { time.Sleep(time.Minute); return nil })
		f.waitUntil(10*time.Second, func() error { return f.verifyRosters(a, b) })
		f.waitUntil(time.Second, f.verifyCall(a, b))
	})
}
