package simulation

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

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
