package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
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

var outages = map[string]func(*fixture){
	"restart": func(f *fixture) { f.restartServer(serverA, nil) },
	"pause":   func(f *fixture) { f.pauseServer(serverA, 30*time.Second) },
}

func (f *fixture) pauseServer(server int, duration time.Duration) {
	f.requireNoError(f.Servers[server].Pause())
	time.Sleep(duration)
	f.requireNoError(f.Servers[server].Resume())
}

func TestHandshakeThatOutlastsTheGracePeriodKeepsTheMembership(t *testing.T) {
	// No lease is overdue when these end, so the server is ready during its grace period.
	interruptions := map[string]func(*fixture){
		"pause within the lease": func(f *fixture) { f.pauseServer(serverA, 14*time.Second) },
		"pause within the link timeout": func(f *fixture) {
			time.Sleep(12 * time.Second)
			f.pauseServer(serverA, 2*time.Second)
		},
	}
	maps.Copy(interruptions, outages)
	for name, interruptServer := range interruptions {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				a.disconnect()
				interruptServer(f)
				time.Sleep(5 * time.Second)
				// The TCP handshake takes 0.48 s, and the upgrade and the Join over 1.1 s more.
				f.Network.SetConditions(a.hostName, f.Servers[serverA].Name, memnet.Conditions{Latency: 240 * time.Millisecond, BytesPerSecond: 2000})
				f.Network.HealAll()
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a)
			})
		})
	}
}

func TestUnauthenticatedConnectionsDelayNeitherReadinessNorALeave(t *testing.T) {
	for _, test := range []struct {
		name, request string
		duration      time.Duration
	}{
		{"early idle connections", "", 4 * time.Second},
		{"health checks", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", time.Minute},
		{"incomplete requests", "GET /v1/device", time.Minute},
	} {
		for name, interruptServer := range outages {
			t.Run(fmt.Sprint(test.name, " after a ", name), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					a := f.join(serverA, "a")
					f.join(serverA, "absent").disconnect()
					interruptServer(f)
					ctx, cancel := context.WithTimeout(f.Context(), test.duration)
					var sender sync.WaitGroup
					defer sender.Wait()
					defer cancel()
					sender.Go(func() { f.sendRequests(ctx, test.request) })
					returnedAt := time.Now()
					time.Sleep(time.Second)
					f.requireNoError(f.Servers[serverA].WaitUntilReady(1200 * time.Millisecond))
					f.waitUntil(9200*time.Millisecond-time.Since(returnedAt), f.verifyCall(a))
				})
			})
		}
	}
}

// sendRequests writes request to a new connection to serverA every 100 ms, and closes each after 800 ms.
func (f *fixture) sendRequests(ctx context.Context, request string) {
	var sockets [8]net.Conn
	for index := 0; ctx.Err() == nil; index = (index + 1) % len(sockets) {
		if sockets[index] != nil {
			sockets[index].Close()
		}
		if socket, err := f.Servers[serverA].dialAPI(ctx, "tcp", ""); err == nil {
			sockets[index] = socket
			_, _ = socket.Write([]byte(request)) // It fails only after the test has ended.
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestRepeatedHangUpDoesNotDelayReadiness(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "absent").disconnect()
		f.restartServer(serverA, nil)
		startedAt := time.Now()
		time.Sleep(time.Second)
		for leaver := f.connectRawDevice(serverA, "leaver"); leaver.request(f.newLeave(1)) != nil; time.Sleep(100 * time.Millisecond) {
			if elapsed := time.Since(startedAt); elapsed > 2200*time.Millisecond {
				f.Fatalf("the hang-up is still refused %v after the start", elapsed)
			}
		}
	})
}

func TestKeyThatAPeerDroppedInAShortOutageIsRepeatedAtItsEnd(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		// In another room, server C gets server A's renewals, and a device delays server A's readiness.
		f.join(serverC, "c")
		f.join(serverA, "absent").disconnect()
		f.createRoom()
		f.join(serverA, "a")
		f.join(serverB, "earlier").hangUp()
		time.Sleep(2 * time.Second)
		for _, restarted := range f.Servers[:serverC] {
			restarted.Crash()
			f.requireNoError(restarted.Start())
		}
		// Server B lists no member of server A until that renews, so it cannot deliver their keys.
		b := f.join(serverB, "b")
		f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
		time.Sleep(1500 * time.Millisecond)
		if len(b.getObservations().keys) == 0 {
			f.Error("b has no key 1.5 s after its sender's server became ready")
		}
	})
}

func TestEachOfSeveralPausesBeginsAGracePeriod(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		for range 2 {
			a.disconnect()
			outages["pause"](f)
			time.Sleep(time.Second)
			f.Network.HealAll()
			f.waitUntil(10*time.Second, f.verifyCall(a, b))
		}
		f.requireSameMembership(a)
	})
}

// P2, P6: the server runs for too little time to end a membership.
func TestSeriesOfPausesHidesASilentMemberFromTheDevicesOfItsServer(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b, silent := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "silent")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, silent))
		silent.disconnect()
		for silentAt := time.Now(); time.Since(silentAt) < 58*time.Second; time.Sleep(200 * time.Millisecond) {
			f.pauseServer(serverA, 1800*time.Millisecond)
		}
		if actual := a.listRoster(); slices.Contains(actual, "silent") {
			f.Errorf("58 s after the last keep-alive of silent, the roster of a is %v", actual)
		}
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(a, b, silent))
		f.requireSameMembership(a, b, silent)
		if count := b.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("b removed the live device %d times, expected 0", count)
		}
	})
}

// P6: between the pauses, the server runs for long enough to find the leases overdue. The device returns after 2 s of running time.
func TestSecondLongPauseHidesNoLiveMember(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		near, distant := f.join(serverA, "near"), f.join(serverA, "distant")
		f.waitUntil(10*time.Second, f.verifyCall(near, distant))
		f.Network.Cut("distant", f.Servers[serverA].Name)
		f.pauseServer(serverA, 50*time.Second)
		time.Sleep(500 * time.Millisecond)
		f.pauseServer(serverA, 10*time.Second)
		time.Sleep(1500 * time.Millisecond)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(f.verifyCall(near, distant)())
		f.requireSameMembership(near, distant)
		if count := near.countChanges(client.MemberRemoved, "distant"); count != 0 {
			f.Errorf("near removed the live device %d times, expected 0", count)
		}
	})
}

func TestNewJoinsDoNotExtendTheGracePeriodOfAReadyServer(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.join(serverB, "b")
		f.join(serverA, "absent").disconnect()
		time.Sleep(12 * time.Second)
		f.pauseServer(serverA, 2*time.Second)
		for index := range 46 {
			f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("joiner", index), isListener: true})
			time.Sleep(200 * time.Millisecond)
		}
		if b.countChanges(client.MemberRemoved, "absent") == 0 {
			f.Error("the absent device is still listed 9.2 s after the pause")
		}
	})
}

func TestMissingDeviceMutesNobodyAfterAPauseOrARestart(t *testing.T) {
	slow.SkipIfShort(t)
	content, err := os.ReadFile("../../../scenarios/missing-device.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		roundTrip scenario.Milliseconds
		hasWipe   bool
	}{{0, false}, {60, false}, {300, false}, {0, true}, {60, true}, {300, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s, err := scenario.Parse(content)
			if err != nil {
				t.Fatal(err)
			}
			s.Seed, s.Network.DeviceRoundTrip = *firstSeed, test.roundTrip
			// After a disk loss, the missing device's room is not listed until the grace period has ended.
			maxConvergence := limits.GracePeriod + 500*time.Millisecond
			if !test.hasWipe {
				s.Faults, maxConvergence = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.FaultWipe }), 3*time.Second
			}
			simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count}, func(f *fixture) {
				result, err := f.Play(f.Context(), s)
				f.requireNoError(err)
				report := result.MergeChecks()
				if len(report.ViolationsByRule) > 0 || report.Frames.Withheld > 0 || report.Frames.Sent == 0 {
					f.Errorf("violations %v and frames %+v, expected no violation and no withheld frame", report.ViolationsByRule, report.Frames)
				}
				if convergence := report.HealToConvergence.Summarize(); convergence.Max > float64(maxConvergence.Milliseconds()) {
					f.Errorf("convergence took %.0f ms, expected at most %v", convergence.Max, maxConvergence)
				}
			})
		})
	}
}

func TestShortCrashRotatesNoKeyInACallWhoseDevicesReturn(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		missing := f.join(serverA, "missing")
		f.createRoom()
		members := []*device{f.join(serverA, "a"), f.join(serverA, "late"), f.join(serverB, "b"), f.join(serverC, "c")}
		f.waitUntil(10*time.Second, f.verifyCall(members...))
		time.Sleep(5 * time.Second) // The deliveries are confirmed meanwhile.
		var keyCounts []int
		for _, member := range members {
			keyCounts = append(keyCounts, len(member.getObservations().keys))
		}
		missing.Close()
		members[1].disconnect()
		f.restartServer(serverA, func(*Server) error { time.Sleep(3 * time.Second); return nil })
		time.Sleep(1500 * time.Millisecond)
		f.Network.HealAll()
		f.requireThroughout(20*time.Second, func() error { return verifyMedia(members, members) })
		for index, member := range members {
			if count := len(member.getObservations().keys) - keyCounts[index]; count != 0 {
				f.Errorf("device %s received %d keys after the crash, expected 0", member.id, count)
			}
		}
	})
}

func TestJoinCompletesWhileADeviceIsMissingAfterALongOutage(t *testing.T) {
	outages := map[string]func(*fixture){
		"restart": func(f *fixture) {
			f.restartServer(serverA, func(*Server) error { time.Sleep(45 * time.Second); return nil })
		},
		"pause": func(f *fixture) { f.pauseServer(serverA, 45*time.Second) },
	}
	for name, interruptServer := range outages {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b, missing := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "missing")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, missing))
				missing.Close()
				interruptServer(f)
				returnedAt := time.Now()
				members := []*device{a, b, f.join(serverA, "joiner")}
				// P2: the missing device is on no server's roster, although it has no leave yet.
				verifyServers := func() (failure error) {
					for _, reader := range members[:2] {
						if roster, err := f.readRoster(reader); !slices.Equal(roster, []string{"a", "b", "joiner"}) {
							failure = errors.Join(failure, err, fmt.Errorf("the roster of server %d is %v", reader.server, roster))
						}
					}
					return failure
				}
				f.waitUntil(4*time.Second-time.Since(returnedAt), verifyServers)
				f.waitUntil(6*time.Second-time.Since(returnedAt), func() error { return verifyMedia(members, members) })
				f.requireThroughout(10*time.Second, verifyServers)
				f.requireNoError(f.verifyCall(members...)())
				if count := b.countChanges(client.MemberAdded, "missing"); count != 1 {
					f.Errorf("b added the missing device %d times, expected once", count)
				}
			})
		})
	}
}

// P2 and P6: each run ends before its grace period does, so no full renewal follows the first crash.
func TestCrashLoopKeepsReturningDevicesAndExtendsNoSilentOne(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, silent := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "silent")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, silent))
		silent.Close()
		for range 8 {
			f.restartServer(serverA, nil)
			time.Sleep(limits.GracePeriod - time.Second)
		}
		for _, reader := range []*device{a, b} {
			if roster, err := f.readRoster(reader); !slices.Equal(roster, []string{"a", "b"}) {
				f.Errorf("the roster of server %d is %v with the error %v, expected [a b]", reader.server, roster, err)
			}
		}
		f.requireSameMembership(a, b)
		f.requireNoError(verifyMedia([]*device{a, b}, []*device{a, b}))
	})
}

// P3: partial renewals add no absent member, so a server that lacks one needs the renewal that a third server has.
func TestRestartedPeerLearnsOfAnAbsentMemberFromAThirdServer(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c, late := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c"), f.join(serverA, "late")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c, late))
		late.disconnect()
		f.restartServer(serverA, nil)
		f.restartServer(serverB, nil)
		f.waitUntil(6*time.Second, func() error {
			if roster, err := f.readRoster(b); !slices.Contains(roster, "late") {
				return errors.Join(err, fmt.Errorf("the roster of server B is %v, expected the absent member too", roster))
			}
			return nil
		})
	})
}

// P3: the rollback is undetectable, and only the lack of a resume keeps the leaver off the roster.
func TestLostHangUpThatNoOtherServerShowsIsNotListedAgain(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverB, "b")
		f.createRoom()
		leaver := f.join(serverA, "leaver")
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverA)
		leaver.hangUp()
		f.restartServer(serverA, restoreFirstCopy)
		f.Network.HealAll()
		f.requireThroughout(limits.GracePeriod, func() error {
			if roster, _ := f.readRoster(leaver); len(roster) > 0 {
				return fmt.Errorf("the roster is %v, expected it to be empty or unavailable", roster)
			}
			return nil
		})
	})
}

// P3: only the mirrors have the leaver's join, and nobody has its leave.
func TestWipedServerListsNoAbsentMember(t *testing.T) {
	const nonMirror = 4
	simulateMemberRoom(t, 5, func(f *fixture) {
		missing, b := f.join(serverA, "missing"), f.join(nonMirror, "b")
		f.waitUntil(10*time.Second, f.verifyCall(missing, b))
		f.cutServer(nonMirror)
		leaver := f.join(serverA, "leaver")
		time.Sleep(time.Second)
		f.cutServer(serverA)
		leaver.hangUp()
		missing.Close()
		f.restartServer(serverA, (*Server).WipeData)
		f.Network.HealAll()
		time.Sleep(limits.MaxListingDelay)
		if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["leaver"] != 1 || leaveCounts["leaver"] != 0 {
			f.Fatalf("the leaver has %d entries and %d leaves, expected 1 and 0", entryCounts["leaver"], leaveCounts["leaver"])
		}
		f.requireThroughout(4*time.Second, func() error {
			if roster, err := f.readRoster(b); !slices.Equal(roster, []string{"b", "missing"}) {
				return errors.Join(err, fmt.Errorf("the roster of the peer is %v, expected [b missing]", roster))
			}
			if roster, err := f.readRoster(missing); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
				return errors.Join(err, fmt.Errorf("the roster of the wiped server is %v, expected UNAVAILABLE", roster))
			}
			return nil
		})
		f.waitUntil(limits.ConvergenceTimeout-limits.MaxListingDelay-4*time.Second, func() error {
			if roster, err := f.readRoster(missing); !slices.Equal(roster, []string{"b"}) {
				return errors.Join(err, fmt.Errorf("the roster of the wiped server is %v, expected [b]", roster))
			}
			return nil
		})
	})
}

// P2: waiting handshakes prolong the grace period after a restart, but no stay beyond 60 s.
func TestOverloadAfterARestartKeepsNoSilentDevice(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.limitPacketBudget(200)
		observers := []*device{f.join(serverA, "local"), f.join(serverB, "remote")}
		if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
			f.Fatalf("the join got %v", refusal)
		}
		deadline := time.Now().Add(time.Minute)
		time.Sleep(19 * time.Second)
		f.restartServer(serverA, func(*Server) error { time.Sleep(25 * time.Second); return nil })
		f.dialUntil(deadline, 500)
		defer time.Sleep(10 * time.Second) // The last dials must end.
		time.Sleep(time.Until(deadline))
		for index, observer := range observers {
			deviceIDs, err := f.readRoster(observer)
			f.requireNoError(err)
			if slices.Contains(deviceIDs, "silent") {
				f.Errorf("the roster on server %d has the silent device after 60 s", index)
			}
		}
	})
}

// P2: another account dials above its connection limit after a restart.
func TestRefusedHelloKeepsNoSilentDevice(t *testing.T) {
	for _, refusalCount := range []int{0, 16} {
		t.Run(fmt.Sprint(refusalCount, " refusals"), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				observer := f.join(serverB, "observer")
				time.Sleep(10 * time.Second)
				if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				deadline := time.Now().Add(30 * time.Second)
				time.Sleep(19 * time.Second)
				f.restartServer(serverA, nil)
				f.reachConnectionLimit()
				for range refusalCount {
					f.sendBareHello()
					time.Sleep(400 * time.Millisecond)
				}
				time.Sleep(time.Until(deadline))
				deviceIDs, err := f.readRoster(observer)
				f.requireNoError(err)
				if slices.Contains(deviceIDs, "silent") {
					f.Errorf("with refusalCount=%d, the roster has the silent device after 30 s", refusalCount)
				}
			})
		})
	}
}

// P2: after a restart, health checks carry the mark of another device.
func TestProbesKeepNoOtherSilentDevice(t *testing.T) {
	for name, interruptServer := range map[string]func(*fixture){
		"restart": outages["restart"],
		"pause":   func(f *fixture) { f.pauseServer(serverA, 1200*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				observer := f.join(serverB, "observer")
				var mark atomic.Value
				f.startDevice(deviceOptions{id: "prober", wrapConnection: func(connection net.Conn) net.Conn {
					return &probingConnection{Conn: connection, probe: func(sent string) { mark.Store(sent) }}
				}}).waitJoined()
				f.restartServer(serverA, nil) // Only a redial has a mark.
				time.Sleep(10 * time.Second)
				if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				deadline := time.Now().Add(30 * time.Second)
				time.Sleep(18 * time.Second)
				interruptServer(f)
				for time.Until(deadline) > time.Second {
					time.Sleep(500 * time.Millisecond)
					f.probeServer(f.Network.GetHost(apiHostName), mark.Load().(string))
				}
				if mark.Load() == "" {
					f.Fatal("the redial has no resume mark")
				}
				time.Sleep(time.Until(deadline))
				deviceIDs, err := f.readRoster(observer)
				f.requireNoError(err)
				if slices.Contains(deviceIDs, "silent") {
					f.Error("the roster has the silent device after 30 s")
				}
			})
		})
	}
}
