package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func hasEvent(events []*pb.HistoryEvent, eventID []byte) bool {
	return slices.ContainsFunc(events, func(listed *pb.HistoryEvent) bool { return bytes.Equal(listed.GetEventId(), eventID) })
}

func (f *fixture) requireSameMembership(members ...*device) {
	f.Helper()
	for _, member := range members {
		if reasons := member.getObservations().endReasons; len(reasons) > 0 {
			f.Errorf("device %s lost its membership: %v", member.id, reasons)
		}
	}
}

func TestAcknowledgementSurvivesPowerLossWithoutAnyOtherCopy(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		a, leaver := f.join(serverA, "a"), f.join(serverA, "leaver")
		receipt := leaver.hangUp()
		f.restartServer(serverA, nil)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
		if !hasEvent(f.listEvents(serverA, creatorName), receipt.EventID) {
			f.Error("the acknowledged leave is lost")
		}
		f.waitUntil(10*time.Second, f.verifyCall(a))
		f.requireSameMembership(a)
	})
}

func TestRestoredBackupRecoversLaterEventsAndRevivesNobody(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		leaver, b := f.join(serverA, "leaver"), f.join(serverB, "b")
		f.requireNoError(f.Servers[serverA].CopyData(0))
		leave := leaver.hangUp()
		a := f.join(serverA, "a")
		f.restartServer(serverA, restoreFirstCopy)
		later := f.startDevice(deviceOptions{id: "later"})
		f.waitUntil(10*time.Second, f.verifyCall(a, b, later))
		f.requireThroughout(time.Minute, f.verifyCall(a, b, later))
		f.requireSameMembership(a, b)
		if b.countChanges(client.MemberAdded, "leaver") != 1 || later.countChanges(client.MemberAdded, "leaver") != 0 {
			f.Error("the leaver was revived")
		}
		events := f.listEvents(serverA, creatorName)
		numbers := map[string]bool{}
		for _, listed := range events {
			body := listed.GetEvent()
			numbers[fmt.Sprintf("%s %x %d %d", body.GetOrigin(), body.GetIncarnation(), len(listed.GetMembershipId()), body.GetSequence())] = true
		}
		if peerCount := len(f.listEvents(serverB, "b")); !hasEvent(events, leave.EventID) || len(numbers) != len(events) || peerCount != len(events) {
			f.Errorf("server A has %d events under %d numbers and server B has %d, expected equal counts and the leave among them", len(events), len(numbers), peerCount)
		}
	})
}

func TestLostDiskGetsBackARoomThatNoOtherServerIsIn(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"wipe": (*Server).WipeData, "rollback": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 4, func(f *fixture) {
				f.requireNoError(f.Servers[serverA].CopyData(0))
				a, b := f.join(serverA, "a"), f.join(serverA, "b")
				f.join(serverA, "leaver").hangUp()
				eventCount := len(f.listEvents(serverA, creatorName))
				f.restartServer(serverA, changeDisk)
				f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
				if actual := len(f.listEvents(serverA, creatorName)); actual != eventCount {
					f.Errorf("the first answer has %d events, expected %d", actual, eventCount)
				}
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

func TestEveryServerIsWipedInTurnDuringACall(t *testing.T) {
	simulateScenarioFile(t, `{
		"seed": 1, "duration_s": 110, "servers": {"count": 4}, "network": {"round_trip_ms": 40},
		"call_groups": [{"name": "calls", "count": 4, "devices": 4, "servers_per_call": {"min": 1, "max": 3}, "phases": [
			{"at_s": 0, "action": "join"}, {"at_s": 5, "action": "churn", "mean_stay_s": 60, "over_s": 90}]}],
		"faults": [
			{"at_s": 10, "kind": "wipe", "servers": [0], "for_s": 1}, {"at_s": 35, "kind": "wipe", "servers": [1], "for_s": 1},
			{"at_s": 60, "kind": "wipe", "servers": [2], "for_s": 1}, {"at_s": 85, "kind": "wipe", "servers": [3], "for_s": 1}]}`)
}

func TestReturningServerNeverAnswersFromAnOldRoster(t *testing.T) {
	stop := func(s *Server) error { s.CutPower(); return nil }
	outages := map[string]struct{ begin, end func(*Server) error }{
		"pause":    {(*Server).Pause, (*Server).Resume},
		"restart":  {stop, (*Server).Start},
		"rollback": {stop, func(s *Server) error { return errors.Join(restoreFirstCopy(s), s.Start()) }},
		"wipe":     {stop, func(s *Server) error { return errors.Join(s.WipeData(), s.Start()) }},
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				f.requireNoError(f.Servers[serverA].CopyData(0))
				a, b, leaver := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverB, "leaver")
				f.waitUntil(10*time.Second, f.verifyCall(a, b, leaver))
				// Devices come back sooner than links do.
				f.degradeLinks(serverA, memnet.Conditions{Latency: 80 * time.Millisecond})
				f.requireNoError(outage.begin(f.Servers[serverA]))
				time.Sleep(4 * time.Second)
				leaver.hangUp()
				joiner := f.join(serverB, "joiner")
				time.Sleep(6 * time.Second)
				f.requireNoError(outage.end(f.Servers[serverA]))
				for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(pollInterval) {
					roster, err := f.readRoster(a)
					if refusal := getRefusal(err); refusal != nil && refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || err == nil && !slices.Equal(roster, []string{"a", "b", "joiner"}) {
						f.Fatalf("%v after its return, the server answered %v with the error %v", time.Since(start), roster, err)
					}
				}
				f.waitUntil(5*time.Second, f.verifyCall(a, b, joiner))
				f.requireSameMembership(a, b)
			})
		})
	}
}

func TestFailingDiskAcknowledgesNothingAndTheCallCarriesOn(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.Servers[serverA].SetWriteError(cause)
				rooms := f.newRoomClient(serverA, creatorName)
				rename := &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "renamed"}
				joiner := f.startDevice(deviceOptions{id: "joiner"})
				f.requireThroughout(8*time.Second, func() error {
					if _, err := rooms.SetRoomName(f.Context(), rename); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_STORAGE_FAILED {
						return errors.Join(errors.New("expected STORAGE_FAILED"), err)
					}
					if joiner.GetState().Phase != client.Joining || b.countChanges(client.MemberAdded, "joiner") > 0 {
						return errors.New("a join that is on no disk was shown")
					}
					return nil
				})
				f.Servers[serverA].SetWriteError(nil)
				f.waitUntil(10*time.Second, f.verifyCall(a, b, joiner))
				f.requireSameMembership(a, b)
				_, err := rooms.SetRoomName(f.Context(), rename)
				f.requireNoError(err)
			})
		})
	}
}

func TestSlowDiskShedsJoinsAndTheRunningCallLosesNothing(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, other, b := f.join(serverA, "a"), f.join(serverA, "other"), f.join(serverB, "b")
		members := []*device{a, other, b}
		f.waitUntil(10*time.Second, f.verifyCall(members...))
		f.Servers[serverA].SetSyncDelay(3 * time.Second)
		// A join arrives every 500 ms. Those that are accepted keep the disk busy.
		refusals := make(chan *pb.Error, 80)
		for index := range cap(refusals) {
			joiner := f.connectRawDevice(serverA, fmt.Sprint("joiner", index))
			go func() { refusals <- joiner.request(f.newJoin(0)) }()
			f.requireThroughout(500*time.Millisecond, func() error { return verifyMedia(members, members) })
		}
		shedCount := 0
		for range cap(refusals) {
			if refusal := <-refusals; refusal.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE && refusal.GetRetryAfterMs() > 0 {
				shedCount++
			} else if refusal != nil {
				f.Errorf("a join got %v, expected UNAVAILABLE with a retry hint", refusal)
			}
		}
		if shedCount == 0 {
			f.Error("no join was shed")
		}
		f.Servers[serverA].SetSyncDelay(0)
		f.waitUntil(30*time.Second, f.verifyCall(members...))
		f.requireSameMembership(members...)
	})
}

func TestResumeWaitsForAMirrorThatAnswersLate(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		f.requireNoError(f.Servers[serverA].CopyData(0))
		a := f.join(serverA, "a")
		f.degradeLinks(serverA, memnet.Conditions{Latency: 450 * time.Millisecond})
		f.restartServer(serverA, restoreFirstCopy)
		f.waitUntil(10*time.Second, f.verifyCall(a))
		f.requireSameMembership(a)
	})
}

func TestResumeDuringRecoveryCountsAfterItsConnectionCloses(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		device := f.connectRawDevice(serverA, "a")
		join := f.newJoin(0)
		if refusal := device.request(join); refusal != nil {
			f.Fatal(refusal)
		}
		f.cutServer(serverA)
		f.restartServer(serverA, (*Server).WipeData)
		time.Sleep(time.Second)
		device, join.GetJoin().IsResume = f.connectRawDevice(serverA, "a"), true
		f.requireNoError(device.send(join))
		// A close that arrives with Hello fails the write of Welcome, and the server then discards unread input.
		time.Sleep(time.Millisecond)
		f.requireNoError(device.socket.CloseNow())
		f.Network.HealAll()
		time.Sleep(14 * time.Second)
		if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["a"] != 1 || leaveCounts["a"] != 0 {
			f.Errorf("14 s after its resume the device has %d entries and %d leaves, expected 1 and 0", entryCounts["a"], leaveCounts["a"])
		}
	})
}

func TestDeviceRejoinsWhenItsOnlyCopyIsLost(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.requireNoError(f.Servers[serverA].CopyData(0))
		a := f.join(serverA, "a")
		f.restartServer(serverA, restoreFirstCopy)
		f.waitUntil(10*time.Second, f.verifyCall(a))
	})
}

func TestKickedUserDoesNotRejoinAutomatically(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		a := f.join(serverA, "a")
		a.host.Pause()
		time.Sleep(30 * time.Second)
		_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: "@a:" + f.Servers[serverA].Name})
		f.requireNoError(err)
		a.host.Resume()
		denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: f.formatUserID(serverA, creatorName)}
		f.waitUntil(10*time.Second, a.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial))
	})
}

func TestWipedServerGetsBackTheEventsOfAServerThatLeftTheRoom(t *testing.T) {
	for _, idleTime := range []time.Duration{time.Second, 3 * time.Minute} {
		t.Run(fmt.Sprint(idleTime), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				f.join(serverB, "b")
				_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@b:" + f.Servers[serverB].Name})
				f.requireNoError(err)
				time.Sleep(idleTime)
				eventCount := len(f.listEvents(serverA, creatorName))
				f.restartServer(serverA, (*Server).WipeData)
				time.Sleep(10 * time.Second)
				if actual := len(f.listEvents(serverA, creatorName)); actual != eventCount {
					f.Errorf("server A has %d events, expected %d", actual, eventCount)
				}
			})
		})
	}
}

func TestWipedServerMeetsAServerThatEnteredWhileItWasDown(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		b := f.join(serverB, "b")
		f.Servers[serverB].CutPower()
		c := f.join(serverC, "c")
		time.Sleep(10 * time.Second)
		f.Servers[serverA].CutPower()
		f.requireNoError(errors.Join(f.Servers[serverB].WipeData(), f.Servers[serverB].Start()))
		f.acceptLoss(serverB, serverA)
		f.waitUntil(10*time.Second, func() error {
			if roster, err := f.readRoster(b); !slices.Contains(roster, c.id) {
				return errors.Join(err, fmt.Errorf("the roster of server B is %v, expected c in it", roster))
			}
			return nil
		})
	})
}

func TestDeviceThatCanReachItsServerAfterFiveSecondsKeepsItsMembership(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.Network.Cut(a.hostName, f.Servers[serverA].Name)
		f.restartServer(serverA, nil)
		time.Sleep(5 * time.Second)
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.requireSameMembership(a)
	})
}

func TestRollbackWithoutMirrorsRevivesNoMembershipThatADeviceSawEnd(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, absent := f.join(serverA, "a"), f.join(serverA, "absent")
		f.waitUntil(10*time.Second, f.verifyCall(a, absent))
		f.requireNoError(f.Servers[serverA].CopyData(0))
		departedID := absent.GetMembershipID()
		f.Network.Cut(absent.hostName, f.Servers[serverA].Name)
		f.waitUntil(30*time.Second, f.verifyCall(a))
		for _, mirror := range f.Servers[serverB:] {
			mirror.CutPower()
		}
		f.restartServer(serverA, restoreFirstCopy)
		f.overrideWait(f.Servers[serverA])
		f.healAndRequireRejoin(absent, departedID, a)
		f.requireSameMembership(a)
	})
}

func TestRollbackWithoutMirrorsRevivesNoMembershipThatASnapshotLacked(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, absent := f.join(serverA, "a"), f.join(serverA, "absent")
		f.waitUntil(10*time.Second, f.verifyCall(a, absent))
		f.requireNoError(f.Servers[serverA].CopyData(0))
		departedID := absent.GetMembershipID()
		f.Network.Cut(absent.hostName, f.Servers[serverA].Name)
		// The only reporter is disconnected when the lease fires.
		time.Sleep(14 * time.Second)
		a.host.Crash()
		f.Network.Cut(a.hostName, f.Servers[serverA].Name)
		time.Sleep(8 * time.Second)
		f.Network.Heal(a.hostName, f.Servers[serverA].Name)
		f.waitUntil(30*time.Second, f.verifyCall(a))
		time.Sleep(20 * time.Second)
		for _, mirror := range f.Servers[serverB:] {
			mirror.CutPower()
		}
		f.restartServer(serverA, restoreFirstCopy)
		f.overrideWait(f.Servers[serverA])
		f.healAndRequireRejoin(absent, departedID, a)
		f.requireSameMembership(a)
	})
}

func TestFalseDepartureReportsEndNoMembership(t *testing.T) {
	for _, isBanned := range []bool{false, true} {
		t.Run(fmt.Sprintf("isBanned=%t", isBanned), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a := f.join(serverA, "a")
				if isBanned {
					_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: "@reporter:" + f.Servers[serverA].Name})
					f.requireNoError(err)
				}
				time.Sleep(5 * time.Second)
				f.restartServer(serverA, nil)
				time.Sleep(2 * time.Second)
				reporter := f.connectRawDevice(serverA, "reporter")
				for index := range uint64(4) {
					join := f.newJoin(7)
					if index > 0 {
						join.GetJoin().DepartureProofs = []uint64{index - 1}
					}
					join.GetJoin().IsResume = true
					join.GetJoin().DepartedPrefixes = []uint64{a.GetMembershipID().GetPrefix()}
					f.requireNoError(reporter.send(join))
					time.Sleep(1400 * time.Millisecond)
				}
				if reasons := a.getObservations().endReasons; len(reasons) > 0 {
					f.Errorf("memberships ended with %v, expected none", reasons)
				}
			})
		})
	}
}

func TestReportedDeparturesAreBoundedAndCountOnlyAfterAStart(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		a, reporter, join := f.join(serverA, "a"), f.connectRawDevice(serverA, "reporter"), f.newJoin(0)
		reporter.request(join)
		time.Sleep(10 * time.Second)
		join.GetJoin().IsResume = true
		for count, expected := range map[int]pb.ErrorCode{limits.MaxDepartureCount: 0, limits.MaxDepartureCount + 1: pb.ErrorCode_ERROR_CODE_TOO_LARGE} {
			join.GetJoin().DepartedPrefixes = slices.Repeat([]uint64{a.GetMembershipID().GetPrefix()}, count)
			if refusal := reporter.request(join); refusal.GetCode() != expected {
				f.Errorf("a resume with %d departures got %v, expected %v", count, refusal, expected)
			}
		}
		time.Sleep(time.Second)
		f.requireSameMembership(a)
	})
}

func TestShortCrashMutesNobodyWhileADeviceIsMissing(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, missing := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "missing")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, missing))
		missing.Close()
		// Just before a keep-alive, the device's confirmations are at their oldest.
		time.Sleep(3500 * time.Millisecond)
		f.restartServer(serverA, func(*Server) error { time.Sleep(4 * time.Second); return nil })
		f.requireThroughout(20*time.Second, func() error {
			_, err := a.Encrypt(nil)
			return err
		})
		f.waitUntil(time.Second, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}

func TestShortOutageRevivesNoHangUpThatWasLostWithTheDisk(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, leaver := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "leaver")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, leaver))
		time.Sleep(2 * time.Second)
		f.cutServer(serverA)
		time.Sleep(4 * time.Second)
		leaver.hangUp()
		time.Sleep(time.Second)
		f.Servers[serverA].CutPower()
		f.Network.HealAll()
		f.requireNoError(errors.Join(f.Servers[serverA].WipeData(), f.Servers[serverA].Start()))
		time.Sleep(10 * time.Second)
		f.requireNoError(f.verifyCall(a, b)())
		if count := a.countChanges(client.MemberAdded, "leaver"); count != 1 {
			f.Errorf("a added the leaver %d times, expected once", count)
		}
	})
}

func TestEventOfAnAcceptedLossStopsNoLaterStart(t *testing.T) {
	const nonMirror = 4
	for name, isRolledBack := range map[string]bool{"plain restart": false, "another rollback": true} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 5, func(f *fixture) {
				f.join(nonMirror, "observer")
				time.Sleep(time.Second)
				f.Servers[serverC].CutPower()
				f.Servers[serverD].CutPower()
				f.join(serverA, "lost").hangUp()
				time.Sleep(time.Second)
				f.Servers[nonMirror].CutPower()
				f.Servers[serverB].CutPower()
				f.restartServer(serverA, (*Server).WipeData)
				f.requireNoError(f.Servers[serverC].Start())
				f.requireNoError(f.Servers[serverD].Start())
				f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
				f.acceptLoss(serverA, serverB)
				f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
				time.Sleep(time.Minute)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.Servers[serverA].CutPower()
				f.requireNoError(f.Servers[nonMirror].Start())
				time.Sleep(10 * time.Second)
				f.requireNoError(f.Servers[serverA].Start())
				time.Sleep(10 * time.Second)
				f.requireNoError(f.Servers[serverA].WaitUntilReady(time.Second))
				if isRolledBack {
					// Only the server of the room can show this one, and it returns the older events first.
					f.Servers[serverC].CutPower()
					f.Servers[serverD].CutPower()
					f.join(serverA, "newer").hangUp()
					time.Sleep(time.Second)
					f.Servers[serverA].CutPower()
					f.requireNoError(f.Servers[serverC].Start())
					f.requireNoError(f.Servers[serverD].Start())
					f.restartServer(serverA, restoreFirstCopy)
					f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
					f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
				}
			})
		})
	}
}

// P1, P4: only serverB, which is down, has the suspension. A peer shows the rollback long after the start.
func TestLatePeerThatShowsARollbackMakesTheServerWait(t *testing.T) {
	const nonMirror = 4
	simulateRoom(t, 5, func(f *fixture) {
		f.join(nonMirror, "observer")
		f.join(serverA, "first").hangUp()
		time.Sleep(time.Second)
		f.Servers[serverC].Crash()
		f.Servers[serverD].Crash()
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.join(serverA, "lost").hangUp()
		f.requireSuspension("suspended", false)
		time.Sleep(time.Second)
		f.Servers[serverB].CutPower()
		f.Servers[nonMirror].Crash()
		f.restartServer(serverA, restoreFirstCopy)
		f.bootServers(serverC, serverD)
		time.Sleep(30 * time.Second)
		f.requireFirstDenialCount(0)

		f.requireNoError(f.Servers[nonMirror].Start())
		f.waitUntil(15*time.Second, f.verifyWaitForMirror(serverB))
		f.requireNoError(f.Servers[serverB].Start())
		f.requireFirstDenialCount(1)
	})
}

// revealRollbackLate lets server A learn of its rollback while it serves, so that it starts a new run to wait for the
// other mirror. It returns a device that has been offline for 12 s, since just before that.
func (f *fixture) revealRollbackLate() *device {
	f.requireNoError(f.Servers[serverA].CopyData(0))
	f.suspendUser("suspended")
	time.Sleep(time.Second)
	f.Servers[serverB].CutPower()
	f.Servers[serverC].CutPower()
	f.restartServer(serverA, restoreFirstCopy)
	f.overrideWait(f.Servers[serverA])
	time.Sleep(time.Minute)
	// Its join starts the lease, so the gap is under 15 s.
	offline := f.join(serverA, "offline")
	offline.disconnect()
	f.requireNoError(f.Servers[serverC].Start())
	time.Sleep(3 * time.Second)
	f.requireNoError(f.Servers[serverB].Start())
	time.Sleep(9 * time.Second)
	return offline
}

func TestLateEvidenceOfARollbackEndsNoRunningLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		offline := f.revealRollbackLate()
		f.Network.HealAll()
		f.waitUntil(10*time.Second, f.verifyCall(offline))
		f.requireSameMembership(offline)
	})
}

func TestLateEvidenceOfARollbackExtendsNoLease(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		offline := f.revealRollbackLate()
		expiredID := offline.GetMembershipID()
		time.Sleep(9 * time.Second) // The lease has 8 s left.
		f.healAndRequireRejoin(offline, expiredID, f.join(serverA, "other"))
	})
}

// P3, P4: only mirror C has the join. Server A refuses its resume, and gets the record from C later.
func TestLateRecordsReviveNoMembershipWhoseResumeWasRefused(t *testing.T) {
	verifyLateRecordOfAJoin(t, limits.LeaseDelay)
}

// P3, P6: the lease is proven, so server A restores the join instead.
func TestLateRecordsAddNoMembershipBesideARestoredOne(t *testing.T) { verifyLateRecordOfAJoin(t, 0) }

func verifyLateRecordOfAJoin(t *testing.T, outage time.Duration) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		f.cutServer(serverB)
		lost := f.join(serverA, "lost")
		lostID := lost.GetMembershipID()
		f.restartServer(serverA, func(s *Server) error {
			time.Sleep(outage)
			f.Network.HealAll()
			f.cutServer(serverC)
			return restoreFirstCopy(s)
		})
		time.Sleep(20 * time.Second)
		if hasRejoined := lost.GetMembershipID() != lostID; hasRejoined != (outage > 0) {
			f.Fatalf("hasRejoined is %t after an outage of %v", hasRejoined, outage)
		}
		f.Network.HealAll()
		f.requireThroughout(limits.ConvergenceTimeout, func() error {
			if roster := a.listRoster(); !slices.Equal(roster, []string{"a", "lost"}) {
				return fmt.Errorf("the roster of device a is %v, expected one membership of each device", roster)
			}
			return nil
		})
		f.requireNoError(f.verifyCall(a, lost)())
	})
}
