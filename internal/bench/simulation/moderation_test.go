package simulation

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestBanThatIsLiftedDuringAFailoverEndsNoLaterJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		moderatorID, userID := f.formatUserID(serverB, "b"), f.formatUserID(serverA, "joiner")
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: moderatorID, Level: 50})
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.nodes[0].Crash()
		rooms := f.newRoomClient(serverB, "b")
		_, banErr := rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
		_, unbanErr := rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
		f.requireNoError(errors.Join(banErr, unbanErr))
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		time.Sleep(10 * time.Second)
		f.requireNoError(joiner.verifyResumed())
		f.requireNoError(verifyDevices(joiner, f.devices[3])())
	})
}

func TestUnreachablePeerDelaysAJoinInAFailoverBriefly(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		f.nodes[0].CutPower()
		joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
		f.waitUntil(maxFailoverDuration+limits.RecoveryTimeout, joiner.verifyResumed)
	})
}

// P8: no leader serves for the 2 s for which it awaits serverB.
func TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		time.Sleep(limits.LinkTimeout + time.Second)
		var joiner *device
		for startedAt := time.Now(); time.Since(startedAt) < 9*time.Second; time.Sleep(500 * time.Millisecond) {
			leader := f.nodes[f.findLeaderIndex()]
			leader.Terminate()
			if joiner == nil {
				joiner = f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
			}
			f.requireNoError(errors.Join(leader.Start(), leader.WaitUntilReady(5*time.Second)))
		}
		f.requireNoError(joiner.verifyResumed())
	})
}

// requireCallEnd has a device join on serverB, which is cut off from serverA until healDelay has passed. It then ends the call on node.
func (f *fixture) requireCallEnd(node *Server, healDelay time.Duration) {
	for _, cut := range f.Servers[serverA].Nodes {
		f.Network.Cut(cut.Name, f.Servers[serverB].Name)
	}
	defer time.AfterFunc(healDelay, f.Network.HealAll).Stop()
	joiner := f.join(serverB, "joiner")
	rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: node.httpClient, Token: f.issueToken(serverA, creatorName)}, node.URL)
	f.waitUntil(10*time.Second, func() error {
		_, err := rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
		return err
	})
	f.waitUntil(5*time.Second, joiner.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
}

func TestCallEndAfterAFailoverEndsAnEarlierRemoteJoin(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.nodes[0].Crash()
		f.requireCallEnd(f.nodes[2], 0)
	})
}

func TestCallEndAfterAShortPauseEndsAnEarlierRemoteJoin(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		paused := f.Servers[serverA]
		f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
		f.requireNoError(paused.Pause())
		defer time.AfterFunc(1500*time.Millisecond, func() { _ = paused.Resume() }).Stop() // It cannot fail.
		f.requireCallEnd(paused, 1700*time.Millisecond)
	})
}

// No leader serves for the 2 s for which it awaits serverB. Each one gets an EndCall.
func TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoCallEnd(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		f.Servers[serverB].CutPower()
		time.Sleep(limits.LinkTimeout + time.Second)
		const seriesDuration = 15 * time.Second
		token := f.issueToken(serverA, creatorName)
		for startedAt := time.Now(); time.Since(startedAt) < seriesDuration; {
			previous := f.nodes[f.findLeaderIndex()]
			previous.Terminate()
			f.requireNoError(errors.Join(previous.Start(), previous.WaitUntilReady(5*time.Second)))
			leader := f.nodes[f.findLeaderIndex()]
			rooms := rollcallv1connect.NewRoomServiceClient(cluster.BearerClient{Client: leader.httpClient, Token: token}, leader.URL)
			go func() { _, _ = rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID}) }() // The next failover can fail it.
			time.Sleep(500 * time.Millisecond)
		}
		if f.devices[0].verifyResumed() == nil {
			f.Errorf("device a0 is still in the call after %v of EndCall requests", seriesDuration)
		}
	})
}

func TestCallEndAfterASecondPauseEndsAnEarlierRemoteJoin(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Second, 1500 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				paused := f.Servers[serverA]
				f.waitUntil(2*time.Second, f.verifyCall(f.join(serverA, "a"), f.join(serverB, "b")))
				f.pauseServer(serverA, 1500*time.Millisecond)
				time.Sleep(interval)
				f.requireNoError(paused.Pause())
				defer time.AfterFunc(1500*time.Millisecond, func() { _ = paused.Resume() }).Stop() // It cannot fail.
				f.requireCallEnd(paused, 1700*time.Millisecond)
			})
		})
	}
}

// serverB is down while a moderator on serverA ends the call, 2 s after one join was requested and 2 s before another.
func TestCallEndOfAPeerWithAWrongClockIsOrderedAgainstDelayedJoins(t *testing.T) {
	for _, offset := range []time.Duration{0, -4 * time.Second, 3 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				f.requireNoError(f.Servers[serverA].SetClockOffset(f.Servers[serverB].wallOffset + offset))
				var earlier, later *device
				f.restartServer(serverB, func(*Server) error {
					earlier = f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					time.Sleep(2 * time.Second)
					later = f.startDevice(deviceOptions{server: serverB, id: "later"})
					time.Sleep(2 * time.Second)
					return nil
				})
				f.waitUntil(15*time.Second, earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
				f.waitUntil(15*time.Second, f.verifyCall(later))
			})
		})
	}
}

// One server starts with a wrong clock, which is corrected before serverB enters the room for two delayed joins.
func TestClockThatIsCorrectedAfterTheStartMisordersNoDelayedJoin(t *testing.T) {
	for _, server := range []int{serverA, serverB} {
		for _, offset := range []time.Duration{-time.Minute, -5 * time.Second, time.Minute} {
			t.Run(fmt.Sprint("server ", server, ", ", offset), func(t *testing.T) {
				simulateRoom(t, 2, func(f *fixture) {
					f.requireNoError(f.Servers[1-server].SetClockOffset(0))
					f.restartServer(server, func(s *Server) error { return s.SetClockOffset(offset) })
					time.Sleep(4 * time.Second)
					f.requireNoError(f.Servers[server].SetClockOffset(0))
					f.Network.Cut("earlier", f.Servers[serverB].Name)
					f.Network.Cut("later", f.Servers[serverB].Name)
					earlier := f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					time.Sleep(2 * time.Second)
					later := f.startDevice(deviceOptions{server: serverB, id: "later"})
					time.Sleep(2 * time.Second)
					f.Network.HealAll()
					f.waitUntil(15*time.Second, earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
					f.waitUntil(15*time.Second, f.verifyCall(later))
				})
			})
		}
	}
}

func TestDelayedJoinUndoesNoCallEndOfALeaderWithAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					f.requireNoError(node.SetClockOffset(0))
					f.Network.Cut("delayed", node.Name)
				}
				f.requireNoError(f.nodes[0].SetClockOffset(offset))
				delayed := f.startDevice(deviceOptions{nodeIndex: 2, id: "delayed"})
				time.Sleep(2 * time.Second)
				f.endCall()
				f.nodes[0].Crash()
				time.Sleep(maxFailoverDuration)
				f.Network.HealAll()
				time.Sleep(15 * time.Second)
				if delayed.GetState().Phase == client.Joined {
					f.Fatalf("with an offset of %v, the delayed join was admitted", offset)
				}
				f.requireNoError(delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{})())
			})
		})
	}
}

func TestDelayedJoinUndoesNoKickFromAClockThatIsBehind(t *testing.T) {
	for _, offset := range []time.Duration{0, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				_, err := f.newRoomClient(serverB, "delayed").JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				f.requireNoError(f.Servers[serverA].SetClockOffset(f.Servers[serverB].wallOffset + offset))
				var delayed *device
				f.restartServer(serverB, func(*Server) error {
					delayed = f.startDevice(deviceOptions{server: serverB, id: "delayed"})
					time.Sleep(2 * time.Second)
					_, err := f.newRoomClient(serverA, creatorName).KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "delayed")})
					time.Sleep(2 * time.Second)
					return err
				})
				time.Sleep(15 * time.Second)
				if delayed.GetState().Phase == client.Joined {
					f.Fatalf("with an offset of %v, the delayed join undid the kick", offset)
				}
				denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: f.formatUserID(serverA, creatorName)}
				f.requireNoError(delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial)())
			})
		})
	}
}

// All clocks are right at the end of the call. serverA then restarts with a wrong one, while serverB is down.
func TestRestartWithAWrongClockMisdatesNoEarlierCallEnd(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.join(serverB, "b")
				rightOffset := f.Servers[serverB].wallOffset
				f.requireNoError(f.Servers[serverA].SetClockOffset(rightOffset))
				var earlier *device
				f.restartServer(serverB, func(*Server) error {
					earlier = f.startDevice(deviceOptions{server: serverB, id: "earlier"})
					time.Sleep(2 * time.Second)
					f.endCall()
					f.restartServer(serverA, func(s *Server) error { return s.SetClockOffset(rightOffset + offset) })
					time.Sleep(3 * time.Second)
					return nil
				})
				time.Sleep(15 * time.Second)
				if earlier.GetState().Phase == client.Joined {
					f.Fatalf("after a restart with an offset of %v, the delayed join was admitted", offset)
				}
				f.requireNoError(earlier.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{})())
			})
		})
	}
}

// The edge holds the Join through the election, which must not date its request after the end of the call.
func TestJoinThatAnEdgeHeldUndoesNoCallEnd(t *testing.T) {
	for crashDelay := time.Second; crashDelay < 4*time.Second; crashDelay += 500 * time.Millisecond {
		t.Run(crashDelay.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				for _, node := range f.nodes {
					f.Network.Cut("delayed", node.Name)
				}
				delayed := f.startDevice(deviceOptions{nodeIndex: 2, id: "delayed"})
				time.Sleep(200 * time.Millisecond)
				f.endCall()
				time.Sleep(crashDelay)
				f.nodes[0].Crash()
				f.Network.HealAll()
				f.waitUntil(15*time.Second, delayed.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
			})
		})
	}
}

func TestJoinDuringARebootFollowsAnEarlierCallEnd(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.endCall()
		var waiting *device
		f.restartServer(serverA, func(*Server) error {
			time.Sleep(time.Second)
			waiting = f.startDevice(deviceOptions{server: serverA, id: "waiting"})
			time.Sleep(time.Minute)
			return nil
		})
		f.waitUntil(15*time.Second, f.verifyCall(waiting))
	})
}

// The request waits for the roster of the stopped serverC. That wait ends during the pause, and the pause begins another.
func TestCallEndThatWaitsForTheRosterCompletesAfterAPause(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "moderator"), Level: 50})
		f.requireNoError(err)
		target := f.join(serverA, "target")
		f.waitUntil(5*time.Second, f.verifyCall(target, f.join(serverC, "c")))
		f.Servers[serverC].CutPower()
		time.Sleep(5 * time.Second)
		rooms, paused := f.newRoomClient(serverB, "moderator"), f.Servers[serverB]
		_, err = rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		results := make(chan error, 1)
		go func() {
			_, err := rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: f.roomID})
			results <- err
		}()
		time.Sleep(1500 * time.Millisecond)
		// The cut keeps the next renewal from preceding the first tick after the pause.
		f.Network.Cut(paused.Name, f.Servers[serverA].Name)
		f.pauseServer(serverB, 1800*time.Millisecond)
		time.Sleep(300 * time.Millisecond)
		f.Network.HealAll()
		f.requireNoError(<-results)
		f.waitUntil(5*time.Second, target.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{}))
	})
}

// eventSender is a federation.Handler that sends one frame on each link, and answers nothing.
type eventSender struct{ frame []byte }

func (s eventSender) HandleLinkUp(link federation.Link) { link.Send(federation.LaneEvents, s.frame) }
func (eventSender) HandleLinkDown(federation.Link)      {}
func (eventSender) HandleMessages(federation.Link, federation.Lane, []federation.Message) error {
	return nil
}

// sendUnattachableBan replaces serverC by a process with its key, which sends the other servers a ban whose parent does not exist.
func (f *fixture) sendUnattachableBan(senderID, targetID string) (stop func()) {
	hostile := f.Servers[serverC]
	hostile.CutPower()
	hostile.host.PowerOn()
	keys, ban := hostile.identity.Secrets.SigningKeys, event.NewMemberBody(senderID, targetID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
	ban.RoomId, ban.Origin, ban.Sequence = f.roomID, hostile.Name, 1
	ban.Incarnation, ban.ControlParents = make([]byte, len(event.Incarnation{})), [][]byte{make([]byte, len(event.ID{}))}
	rand.Read(ban.Incarnation)
	rand.Read(ban.ControlParents[0])
	signed, err := event.Sign(ban, keys[0])
	f.requireNoError(err)
	message := &pb.ReplicationMessage{RoomId: f.roomID, Body: &pb.ReplicationMessage_Events{Events: &pb.EventBatch{Events: []*pb.SignedEvent{signed.Signed}}}}
	network := federation.New(federation.Options{
		ServerName: hostile.Name, GetSigningKeys: func() []ed25519.PrivateKey { return keys }, Clock: f.newClock(hostile.host, 0), Dial: hostile.host.Dial,
		Directory: directory.NewHolder(f.cluster.Directory, func([]byte) error { return nil }),
		Handler:   eventSender{wire.Encode(&pb.ReplicationFrame{Messages: []*pb.ReplicationMessage{message}})},
	})
	listener, err := hostile.host.Listen("tcp", hostile.identity.FederationAddress)
	f.requireNoError(err)
	ctx, cancel := context.WithCancel(f.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- network.Run(ctx, listener) }()
	network.Require(f.Servers[serverA].Name)
	network.Require(f.Servers[serverB].Name)
	return func() {
		cancel()
		f.requireNoError(<-stopped)
	}
}

// P4 for a ban that may be true, and P5 for one that cannot be.
func TestUnprovedBanWithholdsFramesOnlyIfItsSenderWasAModerator(t *testing.T) {
	for name, wasModerator := range map[string]bool{"former moderator": true, "member": false} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, b, target := f.join(serverA, "a"), f.join(serverB, "b"), f.join(serverB, "target")
				f.join(serverC, "sender").hangUp()
				senderID := f.formatUserID(serverC, "sender")
				setLevel := func(callerName, userID string, level int64) {
					_, err := f.newRoomClient(serverA, callerName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: userID, Level: level})
					f.requireNoError(err)
				}
				if wasModerator {
					setLevel(creatorName, f.formatUserID(serverA, "a"), 100)
					setLevel(creatorName, senderID, 50)
					setLevel("a", senderID, 0) // No event could revoke the owner's demotion.
				}
				f.waitUntil(10*time.Second, f.verifyCall(a, b, target))
				defer f.sendUnattachableBan(senderID, f.formatUserID(serverB, "target"))()
				time.Sleep(15 * time.Second)
				if !wasModerator {
					f.requireThroughout(30*time.Second, f.verifyCall(a, b, target))
					return
				}
				f.requireThroughout(30*time.Second, func() error { return target.verifyLockout(a, b) })
				f.requireNoError(verifyMedia([]*device{a, b}, []*device{a, b}))
				if count := a.countChanges(client.MemberRemoved, "target") + b.countChanges(client.MemberRemoved, "target"); count != 0 {
					f.Errorf("the target was removed from %d rosters, expected none", count)
				}
			})
		})
	}
}

func TestAbandonedAndResentWritesAreRefusedAfterAFailover(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		sendWrite := func(nodeIndex int, query string) error {
			ctx, call := connect.NewClientContext(f.Context())
			call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
			rooms := f.newNodeServices(nodeIndex, f.issueToken(serverA, creatorName)).Rooms
			_, err := rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
			return err
		}
		f.requireNoError(sendWrite(0, "epoch=1&request=2"))
		f.nodes[0].CutPower()
		time.Sleep(maxFailoverDuration)
		f.expectUnavailable("the abandoned write", sendWrite(1, "epoch=0&request=1"))
		f.expectUnavailable("the resent write", sendWrite(2, "epoch=1&request=2"))
		f.requireNoError(sendWrite(1, "epoch=1&request=3"))
	})
}

func TestAbandonedAndResentWritesAreRefusedAfterADiskLoss(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"wipe": (*Server).WipeData, "rollback": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				sendWrite := func(query string) error {
					ctx, call := connect.NewClientContext(f.Context())
					call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
					_, err := f.newRoomClient(serverA, creatorName).SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
					return err
				}
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.requireNoError(sendWrite("epoch=1&request=2"))
				for range 2 {
					f.restartServer(serverA, changeDisk)
					time.Sleep(20 * time.Second)
				}
				for _, query := range []string{"epoch=0&request=1", "epoch=1&request=2"} {
					if err := sendWrite(query); connect.CodeOf(err) != connect.CodeUnavailable {
						f.Errorf("the write with %s returned %v, expected unavailable", query, err)
					}
				}
				f.requireNoError(sendWrite("epoch=1&request=3"))
			})
		})
	}
}

// An SDK repeats a write after writeepoch.StaleHeader, so only a write that was never executed may get it.
func TestExecutedWriteIsNotReportedAsStaleAfterARestart(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		sendWrite := func(query string) error {
			ctx, call := connect.NewClientContext(f.Context())
			call.RequestHeader().Set("Rollcall-Write-Epoch", "client=page&"+query)
			_, err := f.newRoomClient(serverA, creatorName).SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: query})
			return err
		}
		f.requireNoError(sendWrite("epoch=0&request=1"))
		f.restartServer(serverA, func(*Server) error { return nil })
		time.Sleep(10 * time.Second)
		f.requireNoError(sendWrite("epoch=1&request=3"))
		for query, isStale := range map[string]bool{"epoch=0&request=1": false, "epoch=0&request=2": true} {
			err := sendWrite(query)
			if refusal, isRefused := errors.AsType[*connect.Error](err); !isRefused || (refusal.Meta().Get(writeepoch.StaleHeader) != "") != isStale {
				f.Errorf("the write with %s returned %v, expected a refusal with %s set: %t", query, err, writeepoch.StaleHeader, isStale)
			}
		}
	})
}

// The published theft reaches a running server of several nodes, which writes one retirement although it fails over.
func TestReportedTheftRetiresTheKeyOnceAndTheCallGoesOn(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		authority, name := f.cluster.DirectoryAuthority, f.nodes[0].Name
		rotated, err := f.cluster.Directory.RotateKey(authority, name, f.installNewKey())
		f.requireNoError(err)
		reported, err := rotated.ReportStolenKeys(authority, name)
		f.requireNoError(err)
		_, err = f.newOperatorClient(serverB).PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: reported.Encode()})
		f.requireNoError(err)
		verifyRetirement := func() error {
			events, err := f.readHistory(serverB)
			if count := len(slices.DeleteFunc(events, func(listed *pb.HistoryEvent) bool { return listed.Event.GetKeyRetirement() == nil })); count != 1 {
				return errors.Join(err, fmt.Errorf("the other server has %d retirements, expected 1", count))
			}
			return err
		}
		f.waitUntil(15*time.Second, verifyRetirement)
		f.restartLeader()
		time.Sleep(10 * time.Second)
		f.requireNoError(verifyRetirement())
		f.waitUntil(10*time.Second, f.verifyCall(append(f.devices, f.joinNode(0, "joiner"))...))
		f.requireSameMembership(f.devices...)
	})
}
