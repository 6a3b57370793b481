package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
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

// readMetric returns the sum of the series of node whose names and labels start with prefix.
func (f *fixture) readMetric(node *Server, prefix string) (sum float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`(?:.* )?(\S+)$`).FindAllStringSubmatch(f.readPage(node, "/metrics"), -1) {
		value, err := strconv.ParseFloat(match[1], 64)
		f.requireNoError(err)
		sum += value
	}
	return sum
}

// P5, P8: the senders of a large call rotate 4 to 9 s after a leave. Slow fsyncs stand for the takeover of a large server.
func TestKeysThatAreDrawnDuringASlowFailoverArriveInTime(t *testing.T) {
	slow.SkipIfShort(t)
	s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 48, "measure_from_s": 25,
		"servers": {"count": 2, "node_counts": [3]}, "network": {"round_trip_ms": 40},
		"call_groups": [{"count": 1, "devices": 150, "servers": [0, 1], "frames_per_s": 2,
			"phases": [{"at_s": 0, "action": "join", "over_s": 5}, {"at_s": 24, "action": "leave", "fraction": 0.02}]}],
		"faults": [{"at_s": 32.2, "kind": "pause", "servers": [0], "node": "leader", "for_s": 8}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts}, func(f *fixture) {
		time.AfterFunc(s.Faults[0].At.ToDuration(), func() {
			for _, node := range f.Servers[serverA].Nodes {
				time.AfterFunc(7*time.Second, node.BeginDiskFault(DiskFault{SyncDelay: time.Second}))
			}
		})
		f.verifyScenario(s)
	})
}

func TestLeaderCarriesNoKeysOfOtherNodes(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.devices[0].hangUp()
		members := f.devices[1:]
		f.requireMediaDuringRotations(2*time.Second, members...)
		countBytes := func() (size float64) {
			for _, direction := range []string{"sent", "received"} {
				size += f.readMetric(f.nodes[0], "rollcall_federation_"+direction+`_bytes_total{lane="keys"`) + f.readMetric(f.nodes[0], "rollcall_key_link_"+direction+"_bytes_total")
			}
			return size
		}
		time.Sleep(time.Second)
		before := countBytes()
		f.requireMediaDuringRotations(6*time.Second, members...)
		if after := countBytes(); before == 0 || after != before {
			f.Errorf("the leader had carried %v bytes of keys before the key links were up, and %v now", before, after)
		}
	})
}

func TestIdleNodeKeepsNoKeyLink(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		countLinks := func() (count float64) {
			for _, node := range f.listNodes() {
				count += f.readMetric(node, "rollcall_key_links{")
			}
			return count
		}
		before := countLinks()
		time.Sleep(time.Minute)
		if after := countLinks(); before == 0 || after != 0 {
			f.Errorf("there were %v ends of key links after the joins, and are %v a minute later", before, after)
		}
	})
}

// The senders of a large call ask for no report on the keys for a joiner, so a new link epoch would make them repeat those.
func TestFailoverMakesNoSenderRepeatItsKeys(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		f.devices[0].hangUp()
		for index := range 140 {
			f.startDevice(deviceOptions{server: index % 2, nodeIndex: (1 - index%2) * (1 + index/2%4), id: fmt.Sprint("member", index)}).waitJoined()
		}
		time.Sleep(20 * time.Second)
		countBundles := func() (count float64) {
			for _, node := range append([]*Server{f.Servers[serverB]}, f.nodes[1:]...) {
				count += f.readMetric(node, `rollcall_device_messages_total{kind="key_bundle"`)
			}
			return count
		}
		before := countBundles()
		f.nodes[0].CutPower()
		time.Sleep(8 * time.Second)
		if count := countBundles() - before; before == 0 || count != 0 {
			f.Errorf("the devices sent %v bundles before the failover, and %v after it", before, count)
		}
	})
}

// TestKeyRouteSchedules cuts paths that only keys need: between two nodes that do not lead, and from a node that only serves devices
// to another server. The checker is not told of them, so it grants no exemption.
func TestKeyRouteSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, SeveralNodes)
			s.Faults, s.Servers.EdgeCounts = nil, []int{2}
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts}, func(f *fixture) {
				var injector sync.WaitGroup
				defer injector.Wait()
				injector.Go(func() {
					g, nodes := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}, f.Servers[serverA].Nodes
					for endsAt := time.Now().Add(s.Duration.ToDuration()); time.Until(endsAt) > 30*time.Second; {
						time.Sleep(g.drawSeconds(1, 8).ToDuration())
						first, second := nodes[len(nodes)-1-g.IntN(2)], selectOne(g, f.listNodes()...)
						if second.isLeader(f.Context()) && second.Nodes[0] == nodes[0] {
							continue
						}
						if g.IntN(2) == 0 {
							first, second = second, first
						}
						selectOne(g, f.Network.Cut, f.Network.CutOneWay)(first.Name, second.Name)
						time.Sleep(g.drawSeconds(0.1, 20).ToDuration())
						f.Network.Heal(first.Name, second.Name)
					}
				})
				f.verifyScenario(s)
			})
		})
	}
}

func TestKeysOfALargeCallSurviveFaultsOfTheirRoutes(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const pause = `{"at_s": 26, "kind": "pause", "servers": [0], "for_s": 8, "node": `
	for name, faults := range map[string]string{
		"a site and the peer's leader": pause + `"leader"}, ` + pause + `"follower"}, ` + pause + `6}, {"at_s": 26, "kind": "kill", "servers": [1], "node": "leader", "for_s": 8}`,
		"a failover behind a relay":    `{"at_s": 8, "kind": "partition", "servers": [0], "from": [1], "for_s": 40}, ` + pause + `"leader"}`,
		"a slow link":                  `{"at_s": 10, "kind": "slow_link", "servers": [0], "mbit_s": 0.064, "for_s": 30}`,
	} {
		t.Run(name, func(t *testing.T) {
			simulateScenarioFile(t, `{"seed": 1, "duration_s": 55, "servers": {"count": 3, "node_counts": [5, 3], "edge_counts": [3]}, "network": {"round_trip_ms": 80},
				"call_groups": [{"count": 1, "devices": 140, "servers": [0, 1, 2],
					"phases": [{"at_s": 0, "action": "join", "over_s": 5}, {"at_s": 10, "action": "churn", "mean_stay_s": 200, "over_s": 30}]}],
				"faults": [`+faults+`]}`)
		})
	}
}

// lossyUplink discards its writes once isStalled is set, as if every TCP retransmission were lost. Reads still work.
type lossyUplink struct {
	net.Conn
	isStalled atomic.Bool
}

func (c *lossyUplink) Write(chunk []byte) (int, error) {
	if c.isStalled.Load() {
		return len(chunk), nil
	}
	return c.Conn.Write(chunk)
}

// joinWithLossyUplink returns a sender, and a function that stalls the uplink of its latest connection only.
func (f *fixture) joinWithLossyUplink() (sender *device, stallUplink func()) {
	var latest atomic.Pointer[lossyUplink]
	sender = f.startDevice(deviceOptions{id: "sender", wrapConnection: func(connection net.Conn) net.Conn {
		wrapped := &lossyUplink{Conn: connection}
		latest.Store(wrapped)
		return wrapped
	}}).waitJoined()
	return sender, func() { latest.Load().isStalled.Store(true) }
}

// P5. The joiner's key requests must not hide from the sender that its keep-alives are unanswered. An earlier stall lengthens
// the sender's silence timeout, and the delay varies the phase of its keep-alives.
func TestSenderWithAStalledUplinkRedialsDespiteKeyRequests(t *testing.T) {
	for _, hasEarlierStall := range []bool{false, true} {
		for delay := 15 * time.Second; delay < 19*time.Second; delay += 250 * time.Millisecond {
			t.Run(fmt.Sprintf("earlier_stall=%t,delay=%v", hasEarlierStall, delay), func(t *testing.T) {
				simulateRoom(t, 1, func(f *fixture) {
					sender, stallUplink := f.joinWithLossyUplink()
					if hasEarlierStall {
						stallUplink()
					}
					time.Sleep(delay)
					stallUplink()
					receiver := f.join(serverA, "receiver")
					f.waitUntil(10*time.Second, func() error { return verifyMedia([]*device{sender}, []*device{receiver}) })
				})
			})
		}
	}
}

// P5. Roster changes and keys keep arriving at the sender, at several rates and phases of its keep-alives.
func TestSenderWithAStalledUplinkRedialsInABusyCall(t *testing.T) {
	for _, joinInterval := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 3 * time.Second} {
		for delay := 5 * time.Second; delay < 9*time.Second; delay += 700 * time.Millisecond {
			t.Run(fmt.Sprintf("join_interval=%v,delay=%v", joinInterval, delay), func(t *testing.T) {
				simulateRoom(t, 1, func(f *fixture) {
					sender, stallUplink := f.joinWithLossyUplink()
					time.Sleep(delay)
					stallUplink()
					deadline := time.Now().Add(10 * time.Second)
					receiver := f.join(serverA, "receiver")
					for index := 0; time.Until(deadline) > joinInterval; index++ {
						time.Sleep(joinInterval)
						f.join(serverA, fmt.Sprint("joiner", index))
					}
					f.waitUntil(time.Until(deadline), func() error { return verifyMedia([]*device{sender}, []*device{receiver}) })
				})
			})
		}
	}
}

// P5: the restart of the receiver's server hides the sender, so the receiver erases a key that the sender counts as delivered.
func requireErasedKeyWithinTheAllowance(t *testing.T, stopServers func(*fixture)) {
	const nonMirror = 4
	simulateRoom(t, 5, func(f *fixture) {
		sender, receiver := f.join(serverA, "sender"), f.join(nonMirror, "receiver")
		f.waitUntil(10*time.Second, f.verifyCall(sender, receiver))
		time.Sleep(10 * time.Second)
		stopServers(f)
		f.Servers[nonMirror].Crash()
		f.bootServers(nonMirror)
		time.Sleep(20 * time.Second)
		if count := receiver.countChanges(client.MemberRemoved, "sender"); count != 1 {
			f.Fatalf("the receiver removed the sender %d times, expected 1", count)
		}

		f.bootServers(serverA)
		startedAt := time.Now()
		f.waitUntil(2*limits.ConvergenceTimeout, f.verifyCall(sender, receiver))
		f.requireSameMembership(sender, receiver)
		if elapsed := time.Since(startedAt); elapsed > limits.ConvergenceTimeout {
			f.Errorf("the pair decrypted %v after the start, expected at most %v", elapsed, limits.ConvergenceTimeout)
		}
	})
}

func TestErasedKeyReturnsAfterACrashWithoutMirrors(t *testing.T) {
	requireErasedKeyWithinTheAllowance(t, func(f *fixture) {
		f.Servers[serverA].Crash()
		f.stopServers(serverB, serverC, serverD)
	})
}

func TestErasedKeyReturnsAfterARebootBesideWipedMirrors(t *testing.T) {
	requireErasedKeyWithinTheAllowance(t, func(f *fixture) {
		f.stopServers(serverA)
		for _, mirror := range []int{serverB, serverC, serverD} {
			f.restartServer(mirror, (*Server).WipeData)
		}
	})
}

// The hall is above the size from which keys are batched and acknowledgements are spaced. A member vanishes just before most unmutes.
func TestUnmuteInAHallWaitsForNoMember(t *testing.T) {
	slow.SkipIfShort(t)
	// Unprepared, the entry takes one device round trip of up to 60 ms, and the key another and half a round trip between servers.
	for prepare, limitMs := range map[int]float64{0: 60 + 60 + 20 + 30, 6: 0} {
		for _, roster := range []string{"full", "summary"} {
			t.Run(fmt.Sprintf("prepare=%d/%s", prepare, roster), func(t *testing.T) {
				s, err := scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "duration_s": 32, "servers": {"count": 2}, "network": {"round_trip_ms": 40},
					"call_groups": [{"count": 1, "devices": 300, "servers_per_call": 2, "sender_fraction": 0.01, "listener_roster": %q, "phases": [
						{"at_s": 0, "action": "join", "over_s": 3},
						{"at_s": 12, "action": "vanish", "count": 3, "over_s": 12},
						{"at_s": 15, "action": "speak", "count": 6, "over_s": 9, "gap_s": 7, "prepare_s": %d}]}]}`, roster, prepare))
				if err != nil {
					t.Fatal(err)
				}
				simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count}, func(f *fixture) {
					if unmutes := f.verifyScenario(s).UnmuteToDecrypt.Summarize(); unmutes.Count < 5*295 || unmutes.Max > limitMs {
						f.Errorf("the unmutes are %+v, expected at least %d pairs within %v ms", unmutes, 5*295, limitMs)
					}
				})
			})
		}
	}
}

func TestUpdateInAHallWaitsOnlyForRoundTrips(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 2, func(f *fixture) {
		var listeners []*device
		for index := range 300 {
			listeners = append(listeners, f.startDevice(deviceOptions{server: index % 2, id: fmt.Sprint("user", index), isListener: true}).waitJoined())
		}
		for _, speaker := range listeners[:5] {
			time.Sleep(time.Second)
			startedAt := time.Now()
			_, err := speaker.Update(f.Context(), true, nil)
			if elapsed := time.Since(startedAt); err != nil || elapsed > 200*time.Millisecond {
				f.Errorf("the Update took %v with the error %v, expected at most 200 ms", elapsed, err)
			}
		}
	})
}
