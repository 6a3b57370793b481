package simulation

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// expireLeaseDuringCut has server A replicate one more join and leave, and then cuts it off until the
// lease of absent has fired. It returns the membership that ended.
func (f *fixture) expireLeaseDuringCut(absent, other *device) client.MembershipID {
	f.Helper()
	f.join(serverA, "leaver").hangUp()
	f.waitUntil(10*time.Second, f.verifyCall(absent, other))
	departedID := absent.GetMembershipID()
	f.cutServer(serverA)
	absent.disconnect()
	time.Sleep(25 * time.Second)
	return departedID
}

// healAndRequireRejoin requires that absent returns to the call of other under a new membership.
func (f *fixture) healAndRequireRejoin(absent *device, departedID client.MembershipID, other *device) {
	f.Helper()
	f.Network.HealAll()
	f.waitUntil(10*time.Second, f.verifyCall(absent, other))
	if absent.GetMembershipID() == departedID {
		f.Error("the membership whose lease had fired was resumed")
	}
}

func TestLostLeaveWithoutAReporterRevivesNoMembership(t *testing.T) {
	const nonMirror = 3
	recoveries := map[string]func(*fixture){
		"wipe":     func(f *fixture) { f.restartServer(serverA, (*Server).WipeData) },
		"rollback": func(f *fixture) { f.restartServer(serverA, restoreFirstCopy) },
		"rollback that only a server of the room shows": func(f *fixture) {
			f.restartServer(serverA, restoreFirstCopy)
			f.Network.Heal("absent", f.Servers[serverA].Name)
			f.Network.Heal(f.Servers[nonMirror].Name, f.Servers[serverA].Name)
			for _, mirror := range f.Servers[serverB:nonMirror] {
				f.Network.Cut(mirror.Name, f.Servers[nonMirror].Name)
			}
			time.Sleep(15 * time.Second)
		},
		"rollback that a mirror shows late": func(f *fixture) {
			f.restartServer(serverA, restoreFirstCopy)
			f.Network.Heal("absent", f.Servers[serverA].Name)
			time.Sleep(6 * time.Second)
		},
		"crash after the restore": func(f *fixture) {
			f.restartServer(serverA, (*Server).WipeData)
			for _, mirror := range f.Servers[serverB:] {
				f.Network.Heal(mirror.Name, f.Servers[serverA].Name)
			}
			time.Sleep(4 * time.Second)
			f.restartServer(serverA, nil)
		},
	}
	for name, recoverServer := range recoveries {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 4, func(f *fixture) {
				absent, b := f.join(serverA, "absent"), f.join(nonMirror, "b")
				f.requireNoError(f.Servers[serverA].CopyData(0))
				departedID := f.expireLeaseDuringCut(absent, b)
				if _, leaveCounts := f.countCallEvents(); leaveCounts["absent"] != 1 {
					f.Fatalf("the device has %d leaves, expected 1", leaveCounts["absent"])
				}
				recoverServer(f)
				f.healAndRequireRejoin(absent, departedID, b)
				f.requireSameMembership(b)
			})
		})
	}
}

// The second start after the wipe serves before the room is loaded, and ends while the room's members may still resume.
func TestSlowLoadBetweenTwoCrashesForgetsNoDiskLoss(t *testing.T) {
	const loadDuration = 4 * time.Second
	simulate(t, Options{ServerCount: 4, RoundTrip: defaultRoundTrip, LoadDuration: loadDuration}, func(f *fixture) {
		f.createRoom()
		absent, b := f.join(serverA, "absent"), f.join(serverB, "b")
		departedID := f.expireLeaseDuringCut(absent, b)
		f.restartServer(serverA, (*Server).WipeData)
		for _, mirror := range f.Servers[serverB:] {
			f.Network.Heal(mirror.Name, f.Servers[serverA].Name)
		}
		time.Sleep(time.Second)
		f.restartServer(serverA, nil)
		time.Sleep(loadDuration + time.Second)
		f.restartServer(serverA, nil)
		f.healAndRequireRejoin(absent, departedID, b)
	})
}

func TestRollbackThatOnlyAServerOfTheRoomShowsRevivesNoMembership(t *testing.T) {
	const nonMirror = 3
	recoveries := map[string]func(*fixture){
		"the mirrors answer first": func(f *fixture) {
			f.degradeLinks(nonMirror, memnet.Conditions{Latency: 100 * time.Millisecond})
		},
		"a crash follows the catch-up": func(f *fixture) {
			f.Network.Heal(f.Servers[nonMirror].Name, f.Servers[serverA].Name)
			time.Sleep(5 * time.Second)
			f.restartServer(serverA, nil)
		},
	}
	for name, recoverServer := range recoveries {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 4, func(f *fixture) {
				absent, b := f.join(serverA, "absent"), f.join(nonMirror, "b")
				time.Sleep(5 * time.Second)
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.cutServer(serverB)
				f.cutServer(serverC)
				departedID := f.expireLeaseDuringCut(absent, b)
				f.restartServer(serverA, restoreFirstCopy)
				recoverServer(f)
				f.healAndRequireRejoin(absent, departedID, b)
			})
		})
	}
}

func TestLongOutageWithAnIntactDiskEndsNoMembership(t *testing.T) {
	preparations := map[string]func(*fixture){
		"one mirror is down": func(f *fixture) { f.Servers[serverC].CutPower() },
		"slow mirrors":       func(f *fixture) { f.degradeLinks(serverA, memnet.Conditions{Latency: 450 * time.Millisecond}) },
		"earlier wipe":       func(f *fixture) { f.restartServer(serverA, (*Server).WipeData) },
	}
	for name, prepareOutage := range preparations {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				prepareOutage(f)
				time.Sleep(10 * time.Second)
				f.restartServer(serverA, func(*Server) error { time.Sleep(time.Minute); return nil })
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

func TestLongOutageWithoutAMirrorEndsNoMembership(t *testing.T) {
	for name, serverCount := range map[string]int{"lone server": 1, "both mirrors are down": 3} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, serverCount, func(f *fixture) {
				a, b := f.join(serverA, "a"), f.join(serverA, "b")
				for _, mirror := range f.Servers[serverB:] {
					mirror.CutPower()
				}
				time.Sleep(10 * time.Second)
				if serverCount == 1 {
					f.Servers[serverA].CutPower()
				}
				f.Servers[serverA].Crash()
				time.Sleep(time.Minute)
				f.bootServers(serverA)
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.requireThroughout(30*time.Second, f.verifyCall(a, b))
				f.requireSameMembership(a, b)
			})
		})
	}
}

func TestShortOutageGivesNoKeyToAMemberThatHasNotResumed(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, leaver := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "leaver")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, leaver))
		f.cutServer(serverA)
		a.disconnect()
		leftAt := time.Now()
		leaver.hangUp()
		time.Sleep(time.Until(leftAt.Add(9 * time.Second)))
		f.restartServer(serverA, (*Server).WipeData)
		f.Network.HealAll()
		f.waitUntil(6*time.Second, a.verifyResumed)
		// No removal follows the confirmations of the short outage.
		f.Servers[serverA].CutPower()
		time.Sleep(time.Until(leftAt.Add(15 * time.Second)))
		f.requireThroughout(15*time.Second, func() error { return leaver.verifyLockout(a, b) })
		f.requireSameMembership(a, b)
	})
}

func TestDeviceThatResumesLateInAShortOutageGetsKeysAndIsNeverRemoved(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, late := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverA, "late")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, late))
		late.disconnect()
		a.disconnect()
		f.restartServer(serverA, func(*Server) error { time.Sleep(8 * time.Second); return nil })
		f.Network.Heal(a.hostName, f.Servers[serverA].Name)
		time.Sleep(4500 * time.Millisecond)
		f.requireNoError(a.verifyResumed())
		f.Network.HealAll()
		f.waitUntil(3*time.Second, f.verifyCall(a, b, late))
		f.requireThroughout(30*time.Second, f.verifyCall(a, b, late))
		f.requireSameMembership(a, b, late)
		if count := a.countChanges(client.MemberRemoved, "late"); count != 0 {
			f.Errorf("a removed the late device %d times, expected 0", count)
		}
	})
}

// The leaver's server loses the leave too, so the renewal that lists it again is first-hand.
func TestDeviceIgnoresALeaverThatItsRolledBackServerListsAgain(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		leaver, b, c := f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(leaver, b, c))
		f.cutServer(serverC)
		f.requireNoError(errors.Join(f.Servers[serverA].CopyData(0), f.Servers[serverB].CopyData(0)))
		leaver.disconnect()
		f.waitUntil(limits.MaxSilence, func() error {
			if b.countChanges(client.MemberRemoved, "leaver") == 0 {
				return errors.New("b has not removed the leaver")
			}
			return nil
		})
		f.restartServer(serverA, func(s *Server) error {
			f.restartServer(serverB, restoreFirstCopy)
			return restoreFirstCopy(s)
		})
		f.Network.HealAll()
		f.waitUntil(15*time.Second, func() error {
			if roster, err := f.readRoster(b); !slices.Contains(roster, "leaver") {
				return errors.Join(err, errors.New("server B does not list the leaver"))
			}
			return nil
		})
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(b.verifyResumed())
		leaver.Close() // It has resumed, as in the known issue snapshot-revives-a-membership.
		f.waitUntil(limits.MaxSilence, f.verifyCall(b, c))
		if count := b.countChanges(client.MemberAdded, "leaver"); count != 1 {
			f.Errorf("b added the leaver %d times, expected once", count)
		}
	})
}

func TestLeaveFromALateMirrorPrecedesTheNextRenewal(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		leaver, b := f.join(serverA, "leaver"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(leaver, b))
		f.cutServer(serverB)
		leaver.hangUp()
		f.waitUntil(40*time.Second, f.verifyCall(b))
		f.Servers[serverC].CutPower()
		f.restartServer(serverA, (*Server).WipeData)
		f.Network.HealAll()
		f.acceptLoss(serverA, serverC)
		// Server A has restored the join from B, and waits for the leaver to resume.
		time.Sleep(4500 * time.Millisecond)
		f.requireNoError(f.Servers[serverC].Start())
		time.Sleep(10 * time.Second)
		if count := b.countChanges(client.MemberAdded, "leaver"); count != 1 {
			f.Errorf("b added the leaver %d times, expected once", count)
		}
	})
}

func TestLateResumesCostTheEarlierDevicesNoSnapshot(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		var snapshotCount atomic.Int32
		countSnapshots := func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				if message.GetSnapshot() != nil {
					snapshotCount.Add(1)
				}
			}
			return true
		}
		members := []*device{f.startDevice(deviceOptions{id: "a", filterFrame: countSnapshots}).waitJoined(), f.join(serverB, "b")}
		for index := range 10 {
			members = append(members, f.join(serverA, fmt.Sprint("late", index)))
		}
		f.waitUntil(10*time.Second, f.verifyCall(members...))
		for _, late := range members[2:] {
			late.disconnect()
			time.Sleep(70 * time.Millisecond)
		}
		f.Servers[serverA].Crash()
		f.requireNoError(f.Servers[serverA].Start())
		// The call has stopped waiting for the late devices.
		time.Sleep(5300 * time.Millisecond)
		snapshotCount.Store(0)
		f.Network.HealAll()
		f.waitUntil(5*time.Second, f.verifyCall(members...))
		time.Sleep(time.Second)
		if count := snapshotCount.Load(); count != 0 {
			f.Errorf("10 late resumes gave the first device %d snapshots, expected 0", count)
		}
	})
}

// P3: after the disk loss, only the reporter has the leave, and it resumes after the server is ready.
func TestServerListsNoLeaverBeforeItsReporterResumes(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		reporter, leaver, b := f.join(serverA, "reporter"), f.join(serverA, "leaver"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(reporter, leaver, b))
		f.cutServer(serverA)
		leaver.hangUp()
		f.waitUntil(time.Second, func() error {
			if reporter.countChanges(client.MemberRemoved, "leaver") == 0 {
				return errors.New("the reporter has not removed the leaver")
			}
			return nil
		})
		reporter.disconnect()
		f.restartServer(serverA, func(s *Server) error { time.Sleep(6 * time.Second); return s.WipeData() })
		for _, mirror := range f.Servers[serverB:] {
			f.Network.Heal(mirror.Name, f.Servers[serverA].Name)
		}
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		time.Sleep(time.Second)
		rosterBeforeResume, err := f.readRoster(reporter)
		if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			f.requireNoError(err)
		}

		// The report ends the membership before the 9 s of the grace period do.
		f.Network.HealAll()
		f.waitUntil(4*time.Second, func() error { return f.verifyRosters(reporter, b) })
		if slices.Contains(rosterBeforeResume, "leaver") {
			f.Errorf("the server listed the leaver before the reporter resumed: roster %v", rosterBeforeResume)
		}
	})
}

// P3: no copy of the leave survives, so the server cannot tell the leaver from the member that resumes late (P6).
func TestJoinerIsShownNoMemberWhoseLeaveWasLost(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		early, late, leaver := f.join(serverA, "early"), f.join(serverA, "late"), f.join(serverA, "leaver")
		f.waitUntil(10*time.Second, f.verifyCall(early, late, leaver))
		early.disconnect()
		late.disconnect()
		f.cutServer(serverA)
		leaver.hangUp()
		f.restartServer(serverA, func(s *Server) error { time.Sleep(6 * time.Second); return s.WipeData() })
		f.Network.HealAll()
		late.disconnect()
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		time.AfterFunc(3*time.Second, f.Network.HealAll)

		requestedAt := time.Now()
		joiner := f.join(serverA, "joiner")
		f.waitUntil(10*time.Second-time.Since(requestedAt), f.verifyCall(early, late, joiner))
		if count := joiner.countChanges(client.MemberAdded, "leaver"); count != 0 {
			f.Errorf("the joiner added the leaver %d times, expected 0", count)
		}
		if count := early.countChanges(client.MemberRemoved, "late"); count != 0 {
			f.Errorf("a device removed the member that resumed late %d times, expected 0", count)
		}
	})
}

// P6: the report has no proof.
func TestFalseDepartureReportAfterADiskLossEndsNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(5 * time.Second))
		report := f.newJoin(0)
		report.GetJoin().IsResume, report.GetJoin().DepartedPrefixes = true, []uint64{a.GetMembershipID().GetPrefix()}
		f.requireNoError(f.connectRawDevice(serverA, "reporter").send(report))
		time.Sleep(limits.LeaseDelay)
		f.requireSameMembership(a)
	})
}

// P3: server B loses the leave, and reaches only servers that never had it.
func TestServerThatLostAPeersLeaveDoesNotListTheLeaverAgain(t *testing.T) {
	const serverD = 3
	simulateRoom(t, 4, func(f *fixture) {
		a, leaver, b, c, d := f.join(serverA, "a"), f.join(serverA, "leaver"), f.join(serverB, "b"), f.join(serverC, "c"), f.join(serverD, "d")
		f.waitUntil(10*time.Second, f.verifyCall(a, leaver, b, c, d))
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverB].CopyData(0))
		f.cutServer(serverC)
		f.cutServer(serverD)
		leaver.hangUp()
		verifyAbsence := func() error {
			if roster, _ := f.readRoster(b); slices.Contains(roster, "leaver") {
				return fmt.Errorf("server B lists the leaver: %v", roster)
			}
			return nil
		}
		f.waitUntil(time.Second, verifyAbsence)
		f.cutServer(serverA)
		f.restartServer(serverB, restoreFirstCopy)
		for _, first := range f.Servers[serverB:] {
			for _, second := range f.Servers[serverB:] {
				f.Network.Heal(first.Name, second.Name)
			}
		}
		f.requireThroughout(limits.ConvergenceTimeout, verifyAbsence)
		f.requireThroughout(10*time.Second, f.verifyCall(b, c, d))
		f.Network.HealAll()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c, d))
		f.requireSameMembership(a, b, c, d)
		if count := c.countChanges(client.MemberRemoved, "a"); count != 1 {
			f.Errorf("c removed device a %d times, expected 1", count)
		}
	})
}

func TestServersThatRestartTogetherHideNoMemberOnAThird(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		f.restartServer(serverA, func(*Server) error {
			f.restartServer(serverB, func(*Server) error { time.Sleep(3 * time.Second); return nil })
			time.Sleep(limits.ResumeGrace)
			return nil
		})
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, c))
		if count := c.countChanges(client.MemberRemoved, "a"); count != 0 {
			f.Errorf("c removed device a %d times, expected 0", count)
		}
	})
}

// P3: server B starts while a's entry is absent, and server A then restarts with the same absences.
func TestRestartedPeerGetsAnAbsentEntryAfterItsOriginRestartsAgain(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(10*time.Second, f.verifyCall(a, b, c))
		a.host.PowerOff()
		for _, server := range []int{serverA, serverB, serverA} {
			f.Servers[server].Crash()
			time.Sleep(300 * time.Millisecond)
			f.requireNoError(f.Servers[server].Start())
			time.Sleep(700 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		if roster, err := f.readRoster(b); !slices.Contains(roster, a.id) {
			f.Errorf("server B lists %v with the error %v, expected device a as on server C", roster, err)
		}
	})
}

// P3: server 1 admits a member while server 0 has no majority, and then dies. A bare majority of server 0 is elected 5.5 s before
// its start time, and refuses server 2's forwarded renewal of that member.
func TestBareMajorityAgreesInTimeOnTheMembersOfADeadPeer(t *testing.T) {
	t.Parallel()
	for _, downtimeSeconds := range []float64{16, 16.5, 17, 17.5} {
		t.Run(fmt.Sprintf("downtime=%vs", downtimeSeconds), func(t *testing.T) {
			simulateScenarioFile(t, fmt.Sprintf(`{"seed": 1, "duration_s": 75, "servers": {"count": 3, "node_counts": [3]}, "network": {"round_trip_ms": 40},
				"call_groups": [{"count": 1, "devices": 9, "servers_per_call": 3, "phases": [
					{"at_s": 0, "action": "join"}, {"at_s": 5, "action": "leave", "count": 1, "servers": [1]}, {"at_s": 15, "action": "join"}]}],
				"faults": [{"at_s": 12, "kind": "kill", "servers": [0], "node": "follower", "for_s": 45},
					{"at_s": 12.5, "kind": "kill", "servers": [0], "node": "leader", "for_s": %v},
					{"at_s": 20, "kind": "kill", "servers": [1], "for_s": 40}]}`, downtimeSeconds))
		})
	}
}

// P3: server B refuses the renewals from before its start. Server C must then hide the member too, although it hears server A in another room.
func TestPeersAgreeOnAServerThatRenewsOnlyOtherRooms(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, b, c := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverC, "c")
		f.waitUntil(5*time.Second, f.verifyCall(a, b, c))
		f.Servers[serverA].Crash()
		time.Sleep(time.Second)
		f.restartServer(serverB, nil)
		synctest.Wait() // Server B has read loadDuration.
		f.loadDuration = time.Minute
		f.requireNoError(f.Servers[serverA].Start())
		startedAt := time.Now()
		f.waitUntil(limits.ConvergenceTimeout, func() error {
			response, err := f.newRoomClient(serverA, creatorName).CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
			f.roomID = response.GetRoomId()
			return err
		})
		f.join(serverB, "otherB")
		f.join(serverC, "otherC")
		time.Sleep(time.Until(startedAt.Add(limits.ConvergenceTimeout)))
		if isOnB, isOnC := slices.Contains(b.listRoster(), a.id), slices.Contains(c.listRoster(), a.id); isOnB != isOnC {
			f.Errorf("is_listed is %t on a device of server B and %t on one of server C, expected the same", isOnB, isOnC)
		}
	})
}

// P3: leases fire in a cut and are lost with the disk, and a crash follows the restore. No smaller script has shown this seed's ghost.
func TestDeviceGainsNoLeaverAfterALostLeaseACrashAndASlowLoad(t *testing.T) {
	s := GenerateScenario(810026, SingleDisk)
	AddLobbies(s)
	AddDeviceNodes(s)
	AddSpeeches(s)
	simulateScenarioWith(t, s, Options{LoadDuration: 3700 * time.Millisecond})
}
