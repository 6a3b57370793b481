//go:build knownissues

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P5: the limit is below one packet for each device and second, because the simulation saves the packets of TLS.
func TestRestartUnderAShortPacketBudgetMutesNobody(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		pairs := f.joinPairs(150)
		f.Servers[serverA].host.SetPacketLimit(180, 9)
		f.restartServer(serverA, func(*Server) error { time.Sleep(limits.KeyValidity); return nil })
		time.Sleep(10 * time.Second)
		if err := verifyPairs(pairs)(); err != nil {
			f.Errorf("10 s after the start: %v", err)
		}
	})
}

// P3, P5: TestRestoreAndKeysOvertakeARefillAt32Kilobits, at half that rate.
func TestRestoreAndKeysOvertakeARefillAt16Kilobits(t *testing.T) {
	requireRestoreBesideARefill(t, 16_000, defaultRoundTrip)
}

// P5: 0.25 Mbit/s is what a call of three needs. The signatures of the past members' joins alone take 10.2 s.
func TestFirstJoinAfterManyPastMembersOnAThinLink(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip, MinimumRoomVersion: event.RoomVersion3}, func(f *fixture) {
		f.createRoom()
		f.addPastAttendees(5000)
		if duration := f.timeFirstJoin(250_000 / 8); duration > 10*time.Second {
			f.Errorf("the first join took %v, expected at most 10s", duration)
		}
	})
}

// P5 asks for 0.68 Mbit/s for these 900 pairs in each direction.
func TestRotationOnALinkOf32KilobitsLosesNoFrame(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		var senders []*device
		for index := range 60 {
			senders = append(senders, f.startDevice(deviceOptions{server: index % 2, id: fmt.Sprint("sender", index)}))
		}
		leaver, verifyFrames := f.join(serverA, "leaver"), func() error { return verifyMedia(senders, senders[:2]) }
		f.waitUntil(10*time.Second, verifyFrames)
		time.Sleep(10 * time.Second)
		f.degradeLinks(serverB, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 32_000 / 8})
		f.requireThroughout(10*time.Second, verifyFrames)
		leaver.hangUp()
		f.requireThroughout(20*time.Second, verifyFrames)
	})
}

// P5: the second rotation starts less than 7 s before its deadline.
func TestSlowReceiverMissesNoFrameAfterRepeatedHangUps(t *testing.T) { simulateSlowReceiver(t, 2) }

// P8: each remaining node can afford one write for each of its devices and second.
func TestDevicesOfALostNodeSettleInTimeUnderAShortPacketBudget(t *testing.T) {
	simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(f *fixture) {
		pairs, nodes := f.joinPairs(225), f.Servers[serverA].Nodes
		time.Sleep(limits.GracePeriod)
		for _, node := range nodes {
			node.host.SetPacketLimit(230, 11)
		}
		time.Sleep(10 * time.Second)
		f.requireNoError(verifyPairs(pairs)())
		nodes[0].CutPower()
		time.Sleep(10 * time.Second)
		if late := slices.DeleteFunc(slices.Concat(pairs...), func(member *device) bool { return member.verifyResumed() == nil }); len(late) > 0 {
			f.Errorf("%d devices have not resumed 10 s after the loss", len(late))
		}
	})
}

// P3, P5: each node can afford one write for each of its devices and second, and no node is lost.
func TestSuddenPacketLimitDisconnectsNoDevice(t *testing.T) {
	simulate(t, Options{ServerCount: 1, NodeCounts: []int{3}}, func(f *fixture) {
		members := slices.Concat(f.joinPairs(225)...)
		time.Sleep(limits.GracePeriod)
		for _, node := range f.Servers[serverA].Nodes {
			node.host.SetPacketLimit(230, 11)
		}
		time.Sleep(limits.ConvergenceTimeout)
		if count := countUnjoined(members); count > 0 {
			f.Errorf("%d devices are disconnected 10 s after the limit began", count)
		}
	})
}

// P1, P8: TestJoinOnADistantPeerSurvivesAFailover on a large server.
func TestJoinOnADistantPeerReachesADeferredRoom(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) { f.requireJoinAcrossAFailover(0, func() {}) })
}

// P1, P8: TestJoinOnADistantPeerSurvivesAFailover with slow fsyncs.
func TestJoinOnADistantPeerSurvivesASlowFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.requireJoinAcrossAFailover(0, func() {
			for _, node := range f.nodes[1:] {
				time.AfterFunc(5*time.Second, node.BeginDiskFault(DiskFault{SyncDelay: 500 * time.Millisecond}))
			}
		})
	})
}

// P5: the server can afford two packets a second for each member, but its kernel answers every dial.
func TestFloodOfJoinersMutesNoMember(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		pairs := f.joinPairs(50)
		time.Sleep(10 * time.Second)
		f.Servers[serverA].host.SetPacketLimit(200, 10)
		f.requireThroughout(20*time.Second, verifyPairs(pairs))
		f.createRoom()
		for index := range 1000 {
			f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true})
			time.Sleep(2 * time.Millisecond)
		}
		for range 30 {
			time.Sleep(time.Second)
			if err := verifyPairs(pairs)(); err != nil {
				f.Fatalf("during the flood: %v", err)
			}
		}
	})
}

// requireLockoutAfterHeal requires P4 for a device whose leave was recorded before leftAt.
func (f *fixture) requireLockoutAfterHeal(departed, sender *device, leftAt time.Time) {
	f.Helper()
	departedID := departed.GetMembershipID()
	f.Network.HealAll()
	time.Sleep(time.Until(leftAt.Add(15 * time.Second)))
	f.requireThroughout(20*time.Second, func() error {
		if err := departed.verifyLockout(sender); departed.GetMembershipID() == departedID {
			return err
		}
		return nil // The device has rejoined, and may decrypt again.
	})
}

// P4: the snapshot has all that the mirrors have, and the reboot clears the marker.
func TestSnapshotFromBeforeACutRevivesNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		departed, b := f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		f.requireNoError(f.Servers[serverA].CopyData(0))
		departed.disconnect()
		time.Sleep(limits.LeaseDelay + time.Second)
		if _, leaveCounts := f.countCallEvents(); leaveCounts["departed"] != 1 {
			f.Fatalf("the device has %d leaves, expected 1", leaveCounts["departed"])
		}
		f.restartServer(serverA, restoreFirstCopy)
		f.requireLockoutAfterHeal(departed, b, time.Now())
	})
}

// Only a stopped server has the update, and the rebooted one must list the member before its device resumes.
func TestSnapshotUndoesNoUpdate(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a, updater := f.join(serverA, "a"), f.join(serverA, "updater")
		f.leaveOnlyCopyOnServerB(func() {
			_, err := updater.Update(f.Context(), true, []byte("new"))
			f.requireNoError(err)
			time.Sleep(time.Second)
			updater.disconnect()
		})
		time.Sleep(limits.ResumeGrace)
		if count := a.countChanges(client.MemberUpdated, "updater"); count != 1 {
			f.Errorf("the member has had %d updates, expected 1", count)
		}
	})
}

// P6, if a disk loss counts as a restart.
func TestDiskLossWithALongOutageEndsNoMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.join(serverA, "a")
		f.restartServer(serverA, func(s *Server) error { time.Sleep(limits.LeaseDelay); return s.WipeData() })
		time.Sleep(limits.LeaseDelay)
		f.requireSameMembership(a)
	})
}

// P4: the server knows of its loss, but is back so soon that the removed device can prove a running lease.
func TestShortOutageWithADiskLossRevivesNoRemovedMembership(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		departed, b := f.join(serverA, "departed"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(departed, b))
		f.cutServer(serverA)
		departed.disconnect()
		_, err := f.newRoomClient(serverA, creatorName).RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "departed")})
		f.requireNoError(err)
		f.restartServer(serverA, (*Server).WipeData)
		f.requireLockoutAfterHeal(departed, b, time.Now())
	})
}

// The promises excuse the wait only until every mirror has been heard.
func TestNewServerReturnsFromADiskLossBeforeItsFirstCopy(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: 5 * time.Second}, func(f *fixture) {
		f.Servers[serverC].CutPower()
		f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2})
		f.restartServer(serverC, (*Server).WipeData)
		f.requireNoError(f.Servers[serverC].WaitUntilReady(10 * time.Second))
	})
}

// P8: the device receives nothing from any node, but its keep-alives arrive until its node is lost.
func TestDeviceThatCannotReceiveKeepsItsMembershipThroughANodeLoss(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		blocked := f.devices[1]
		for _, node := range f.nodes {
			f.Network.CutOneWay(node.Name, blocked.hostName)
		}
		time.Sleep(time.Second)
		f.nodes[1].CutPower()
		time.Sleep(30 * time.Second)
		f.Network.HealAll()
		time.Sleep(10 * time.Second)
		f.requireSameMembership(blocked)
	})
}

// P5: the server cannot tell a joiner's late dial from that of its absent device.
func TestJoinerOfABurstInAGracePeriodHasARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.limitPacketBudget(200)
		f.join(serverA, "absent").host.PowerOff()
		f.restartServer(serverA, nil)
		time.Sleep(3 * time.Second)
		f.verifyRetryHintsAtLatency(2*time.Millisecond, 490*time.Millisecond)
	})
}

// The case with a latency of 900 ms passes.
func TestJoinFromASlowLobbyFollowsAnotherTabsHangUp(t *testing.T) {
	for _, latency := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				sdk := f.newClient(serverB, "a")
				f.Network.SetConditions("a", f.Servers[serverB].Name, memnet.Conditions{Latency: latency})
				lobby := sdk.Connect()
				defer lobby.Close()
				_, err := lobby.WaitConnected(f.Context())
				f.requireNoError(err)
				f.startSecondTab().hangUp()
				call, err := sdk.Join(f.Context(), f.roomID, client.JoinOptions{})
				if err != nil {
					f.Fatalf("at a latency of %v, the later join failed: %v", latency, err)
				}
				call.Close()
			})
		})
	}
}

// P6: the gap is 12 s when the server stops, the outage lasts 9 s, and the device is back when the server is.
func TestOfflineDeviceKeepsItsMembershipThroughAShortDiskLoss(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, offline := f.Servers[serverA], f.join(serverA, "offline")
		offline.disconnect()
		time.Sleep(12 * time.Second)
		home.CutPower()
		f.requireNoError(home.WipeData())
		time.Sleep(9 * time.Second)
		f.Network.HealAll()
		f.requireNoError(home.Start())
		f.waitUntil(10*time.Second, f.verifyCall(offline))
		f.requireSameMembership(offline)
	})
}

// P5: TestJoinersGetInPromptlyAfterALongOverload, with all joiners in one call.
func TestJoinersOfOneCallRedialAfterALongOverload(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.requireRedialsAfterOverload(1) })
}

// P1, P5, P8: each pause exceeds the extended election timeout.
func TestRepeatedLongPausesOfLeadersDelayNothing(t *testing.T) {
	// This schedule alone passes in some orders of the goroutines.
	t.Run("2 s in 2.1 s", func(t *testing.T) { simulateLeaderPauses(t, 2, 2.1) })
	t.Run("1.9 s in 1.95 s", func(t *testing.T) { simulateLeaderPauses(t, 1.9, 1.95) })
}

// P6: as behind one proxy.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipAtTheAddressOfJoiners(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName, 7) })
}
