package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

func (f *fixture) newOperatorClient(server int) rollcallv1connect.AdminServiceClient {
	endpoint := f.GetEndpoint(server)
	return inForceAdmin{rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL), f}
}

// acceptLoss lets the restore of server end without mirror.
func (f *fixture) acceptLoss(server, mirror int) {
	f.Helper()
	f.waitUntil(time.Second, func() error {
		_, err := f.newOperatorClient(server).AcceptLoss(f.Context(), &pb.AcceptLossRequest{ServerNames: []string{f.Servers[mirror].Name}})
		return err
	})
}

// suspendUser requires a mirrored receipt from serverA.
func (f *fixture) suspendUser(user string) {
	f.Helper()
	f.requireSuspension(user, true)
}

func (f *fixture) requireSuspension(user string, isMirrored bool) {
	f.Helper()
	response, err := f.newOperatorClient(serverA).SetAccess(f.Context(), &pb.SetAccessRequest{UserId: "@" + user + ":" + f.Servers[serverA].Name, IsDenied: true})
	if err != nil || response.GetReceipt().GetIsMirrored() != isMirrored {
		f.Fatalf("the suspension has the receipt %v and the error %v, expected is_mirrored %t", response.GetReceipt(), err, isMirrored)
	}
}

// serverD is the third mirror of serverA.
const serverD = 3

// stopServers and bootServers cut and restore the power.
func (f *fixture) stopServers(servers ...int) {
	for _, server := range servers {
		f.Servers[server].CutPower()
	}
}

func (f *fixture) bootServers(servers ...int) {
	for _, server := range servers {
		f.requireNoError(f.Servers[server].Start())
	}
}

// requireFirstDenialCount checks the first answer of serverA, which must come within 10 s.
func (f *fixture) requireFirstDenialCount(expected int) {
	f.Helper()
	f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
	listed, err := f.newOperatorClient(serverA).ListDenials(f.Context(), &pb.ListDenialsRequest{})
	if len(listed.GetDenials()) != expected || err != nil {
		f.Errorf("the server lists the denials %v with the error %v, expected %d", listed.GetDenials(), err, expected)
	}
}

// verifyWaitForMirror checks that serverA is unready, and that its reason and a failed health check name mirror.
func (f *fixture) verifyWaitForMirror(mirror int) func() error {
	return func() error {
		status, err := f.newOperatorClient(serverA).GetStatus(f.Context(), &pb.GetStatusRequest{})
		isNamed := slices.ContainsFunc(status.GetChecks(), func(check *pb.HealthCheck) bool {
			return check.Level == pb.HealthLevel_HEALTH_LEVEL_FAILED && strings.Contains(check.Detail, "accept-loss "+f.Servers[mirror].Name)
		})
		if status.GetIsReady() || !isNamed || !strings.Contains(status.GetUnreadyReason(), f.Servers[mirror].Name) {
			return errors.Join(err, fmt.Errorf("is_ready is %t with the checks %v, expected a wait for server %d", status.GetIsReady(), status.GetChecks(), mirror))
		}
		return nil
	}
}

func TestServerThatKnowsOfADiskLossWaitsForEveryMirror(t *testing.T) {
	slow.SkipIfShort(t)
	const nonMirror = 4
	losses := map[string]func(*fixture){
		"wipe": func(f *fixture) {
			f.bootServers(serverC, serverD)
			f.restartServer(serverA, (*Server).WipeData)
		},
		"rollback that the stale mirror shows": func(f *fixture) {
			f.bootServers(serverC, serverD)
			f.restartServer(serverA, restoreFirstCopy)
		},
		"rollback that the stale mirror shows late": func(f *fixture) {
			f.Servers[nonMirror].Crash()
			f.restartServer(serverA, restoreFirstCopy)
			f.overrideWait(f.Servers[serverA])
			time.Sleep(time.Minute)
			f.bootServers(serverC, serverD, nonMirror)
		},
		"rollback that a server of the room shows": func(f *fixture) {
			f.restartServer(serverA, restoreFirstCopy)
			f.overrideWait(f.Servers[serverA])
			time.Sleep(5 * time.Second)
			if f.Servers[serverA].WaitUntilReady(5*time.Second) == nil {
				f.Error("the server is ready although a peer has returned events that its disk lacked")
			}
			f.bootServers(serverC, serverD)
		},
	}
	for name, loseDisk := range losses {
		for _, isMirrorGone := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isMirrorGone=%t", name, isMirrorGone), func(t *testing.T) {
				simulateRoom(t, 5, func(f *fixture) {
					a, b := f.join(serverA, "a"), f.join(nonMirror, "b")
					f.requireNoError(f.Servers[serverA].CopyData(0))
					f.join(serverA, "leaver").hangUp()
					time.Sleep(time.Second)
					f.stopServers(serverC, serverD)
					f.requireSuspension("suspended", false)
					f.Servers[serverB].CutPower()
					loseDisk(f)
					f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
					f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
					if isMirrorGone {
						f.acceptLoss(serverA, serverB)
						f.requireFirstDenialCount(0)
					} else {
						f.requireNoError(f.Servers[serverB].Start())
						f.requireFirstDenialCount(1)
					}
					f.waitUntil(10*time.Second, f.verifyCall(a, b))
				})
			})
		}
	}
}

func TestRolledBackServerWaitsForDistantMirrors(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond, 990 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.suspendUser("suspended")
				f.degradeLinks(serverA, memnet.Conditions{Latency: roundTrip / 2})
				f.restartServer(serverA, restoreFirstCopy)
				f.requireFirstDenialCount(1)
			})
		})
	}
}

func TestLateEvidenceOfARollbackStopsEveryNode(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.requireNoError(node.CopyData(0))
		}
		f.suspendUser("first")
		time.Sleep(time.Second)
		f.Servers[serverC].CutPower()
		f.requireSuspension("second", false)
		f.Servers[serverB].CutPower()
		for _, node := range f.nodes {
			node.CutPower()
		}
		for _, node := range f.nodes {
			f.requireNoError(errors.Join(node.RestoreData(0), node.Start()))
		}
		f.overrideWait(f.nodes[0])
		time.Sleep(30 * time.Second)
		f.requireNoError(f.Servers[serverC].Start())
		f.waitUntil(15*time.Second, f.verifyWaitForMirror(serverB))
		f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
		f.requireNoError(f.Servers[serverB].Start())
		f.requireFirstDenialCount(2)
	})
}

// P3, P5: the restore of server B and its refill share one direction of the link.
func TestRestoreAndKeysOvertakeARefillAt32Kilobits(t *testing.T) {
	requireRestoreBesideARefill(t, 32_000, defaultRoundTrip)
}

func TestRestoreAndKeysOvertakeARefillAt32KilobitsOnALongPath(t *testing.T) {
	requireRestoreBesideARefill(t, 32_000, 400*time.Millisecond)
}

// Each handshake takes the link for 2 s, which is longer than the time between two dials.
func TestRestoreEndsAt16Kilobits(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.degradeLinks(serverB, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 16_000 / 8})
		f.restartServer(serverB, (*Server).WipeData)
		f.waitUntil(time.Minute, f.verifyCall(a, b, f.startDevice(deviceOptions{server: serverB, id: "joiner"})))
	})
}

func requireRestoreBesideARefill(t *testing.T, bitsPerSecond int, roundTrip time.Duration) {
	simulateRoom(t, 2, func(f *fixture) {
		for index := range 500 {
			f.suspendUser(fmt.Sprint(strings.Repeat("user", 40), index))
		}
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.degradeLinks(serverB, memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: bitsPerSecond / 8})
		f.restartServer(serverB, (*Server).WipeData)
		joiner := f.startDevice(deviceOptions{server: serverB, id: "joiner"})
		time.Sleep(10 * time.Second)
		if err := f.verifyCall(a, b, joiner)(); err != nil {
			f.Errorf("10 s after the start: %v", err)
		}
	})
}

// Each of the two servers is the other's mirror, so the refill of B and its restore share one direction of the link.
func TestRestoreAndKeysOvertakeARefillOnAThinLink(t *testing.T) {
	for name, fillLog := range map[string]func(*fixture){
		"few large records": func(f *fixture) { f.churnDevices(serverA, 1000) },
		"many small records": func(f *fixture) {
			for index := range 1500 {
				f.suspendUser(fmt.Sprint(strings.Repeat("user", 40), index))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				fillLog(f)
				f.createRoom()
				a, b := f.join(serverA, "a"), f.join(serverB, "b")
				f.waitUntil(10*time.Second, f.verifyCall(a, b))
				f.degradeLinks(serverB, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 128_000 / 8})
				f.restartServer(serverB, (*Server).WipeData)
				joiner := f.startDevice(deviceOptions{server: serverB, id: "joiner"})
				f.waitUntil(10*time.Second, f.verifyCall(a, b, joiner))
				f.waitUntil(2*time.Minute, func() error {
					status, err := f.newOperatorClient(serverA).GetStatus(f.Context(), &pb.GetStatusRequest{})
					if err == nil && status.Mirrors[0].LagRecordCount > 0 {
						return fmt.Errorf("the mirror lacks %d records", status.Mirrors[0].LagRecordCount)
					}
					return err
				})
			})
		})
	}
}

// rollBackBehindRelay requires that serverA recovers a suspension from mirrors that only the fifth server reaches.
func (f *fixture) rollBackBehindRelay(firstRoundTrip, secondRoundTrip time.Duration) {
	const relay = 4
	time.Sleep(3 * time.Minute) // The links that no server needs have closed.
	f.requireNoError(f.Servers[serverA].CopyData(0))
	f.suspendUser("suspended")
	f.degradeLinks(relay, memnet.Conditions{Latency: secondRoundTrip / 2})
	f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[relay].Name, memnet.Conditions{Latency: firstRoundTrip / 2})
	f.cutServer(serverA)
	f.Network.Heal(f.Servers[serverA].Name, f.Servers[relay].Name)
	f.restartServer(serverA, restoreFirstCopy)
	f.requireFirstDenialCount(1)
}

func TestRolledBackServerWaitsForMirrorsBehindARelay(t *testing.T) {
	slow.SkipIfShort(t)
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			simulateRoom(t, 5, func(f *fixture) { f.rollBackBehindRelay(roundTrip, roundTrip) })
		})
	}
	// Among eight servers, the fifth shares no log with serverA, which has to search for it.
	t.Run("the relay has no link", func(t *testing.T) {
		simulateRoom(t, 8, func(f *fixture) { f.rollBackBehindRelay(300*time.Millisecond, defaultRoundTrip) })
	})
}

func TestRolledBackServerWaitsForMirrorsBehindADistantRelay(t *testing.T) {
	slow.SkipIfShort(t)
	for _, serverCount := range []int{5, 8} {
		for _, firstRoundTrip := range []time.Duration{defaultRoundTrip, 490 * time.Millisecond, 750 * time.Millisecond, 940 * time.Millisecond} {
			t.Run(fmt.Sprint(serverCount, " servers, ", firstRoundTrip), func(t *testing.T) {
				simulateRoom(t, serverCount, func(f *fixture) { f.rollBackBehindRelay(firstRoundTrip, 980*time.Millisecond-firstRoundTrip) })
			})
		}
	}
}

// rollBackBesideAStaleMirror loses a suspension that only serverC has. serverA then reaches its other mirrors, but not serverC.
func (f *fixture) rollBackBesideAStaleMirror(roundTrip time.Duration) {
	f.requireNoError(f.Servers[serverA].CopyData(0))
	stale := []int{serverB, serverD}[:min(2, len(f.Servers)-2)]
	for _, mirror := range stale {
		f.Servers[mirror].Crash()
	}
	f.requireSuspension("suspended", false)
	f.restartServer(serverA, func(server *Server) error {
		f.bootServers(stale...)
		time.Sleep(3 * time.Minute)
		f.Network.SetConditions(server.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: roundTrip / 2})
		f.Network.Cut(server.Name, f.Servers[serverC].Name)
		return restoreFirstCopy(server)
	})
	f.requireFirstDenialCount(1)
}

// rollBackBehindAnIdleRelay is rollBackBesideAStaleMirror among eight servers. Only the fifth reaches serverC, and it has no link to serverA.
func (f *fixture) rollBackBehindAnIdleRelay(relayRoundTrip time.Duration) {
	const relay = 4
	for _, linked := range []int{serverB, serverD, 5, 6, 7} {
		f.Network.Cut(f.Servers[linked].Name, f.Servers[serverC].Name)
	}
	f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[relay].Name, memnet.Conditions{Latency: relayRoundTrip / 2})
	f.rollBackBesideAStaleMirror(defaultRoundTrip)
}

func TestRolledBackServerWaitsForOneMirrorBehindAnIdleRelay(t *testing.T) {
	for _, roundTrip := range []time.Duration{defaultRoundTrip, 150 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			simulateRoom(t, 8, func(f *fixture) { f.rollBackBehindAnIdleRelay(roundTrip) })
		})
	}
}

func TestRolledBackServerWaitsForOneMirrorBehindADistantRelay(t *testing.T) {
	slow.SkipIfShort(t)
	const relay = 4
	for _, firstRoundTrip := range []time.Duration{defaultRoundTrip, 350 * time.Millisecond, 490 * time.Millisecond, 750 * time.Millisecond, 900 * time.Millisecond, 940 * time.Millisecond} {
		for _, secondRoundTrip := range []time.Duration{defaultRoundTrip, 980*time.Millisecond - firstRoundTrip} {
			t.Run(fmt.Sprint(firstRoundTrip, " and ", secondRoundTrip), func(t *testing.T) {
				simulateRoom(t, 8, func(f *fixture) {
					f.Network.SetConditions(f.Servers[relay].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: secondRoundTrip / 2})
					f.rollBackBehindAnIdleRelay(firstRoundTrip)
				})
			})
		}
	}
}

// Among ten servers, the seventh shares no log with serverA or serverC, so both halves of the path need a new link.
func TestRolledBackServerWaitsForARelayWithoutLinks(t *testing.T) {
	slow.SkipIfShort(t)
	const relay = 6
	for _, firstRoundTrip := range []time.Duration{defaultRoundTrip, 490 * time.Millisecond, 940 * time.Millisecond} {
		t.Run(firstRoundTrip.String(), func(t *testing.T) {
			simulateRoom(t, 10, func(f *fixture) {
				f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[relay].Name, memnet.Conditions{Latency: firstRoundTrip / 2})
				f.Network.SetConditions(f.Servers[relay].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: (980*time.Millisecond - firstRoundTrip) / 2})
				for _, other := range []int{serverB, serverD, 4, 5, 7, 8, 9} {
					f.Network.Cut(f.Servers[other].Name, f.Servers[serverC].Name)
				}
				f.rollBackBesideAStaleMirror(defaultRoundTrip)
			})
		})
	}
}

func TestRefusalsEndTheWaitForADeadMirror(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 8, func(f *fixture) {
		time.Sleep(3 * time.Minute)
		f.cutServer(serverC)
		f.restartServer(serverA, nil)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(2750 * time.Millisecond))
	})
}

// P6: the distant server's refusal arrives last.
func TestRestartBesideADeadMirrorAndADistantServerKeepsMemberships(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 8, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.join(serverC, "c").hangUp()
		time.Sleep(3 * time.Minute)
		f.degradeLinks(5, memnet.Conditions{Latency: 470 * time.Millisecond})
		f.cutServer(serverC)
		f.restartServer(serverA, nil)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(8 * time.Second))
		f.waitUntil(2*time.Second, f.verifyCall(a, b))
		f.requireThroughout(30*time.Second, f.verifyCall(a, b))
		f.requireSameMembership(a, b)
	})
}

func TestRolledBackServerWaitsForOneMirrorBehindTheOther(t *testing.T) {
	for _, roundTrip := range []time.Duration{defaultRoundTrip, 300 * time.Millisecond, 490 * time.Millisecond, 750 * time.Millisecond, 940 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) { f.rollBackBesideAStaleMirror(roundTrip) })
		})
	}
}

// growLog adds over sizeMiB to the log of serverA, by renames of other rooms. Each account stays within its rate limit.
func (f *fixture) growLog(sizeMiB int) {
	const renameCount, accountsPerMiB = 250, 6
	var group errgroup.Group
	for index := range sizeMiB * accountsPerMiB {
		rooms := f.newRoomClient(serverA, fmt.Sprint("clerk", index))
		group.Go(func() error {
			room, err := rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{})
			for count := 0; count < renameCount && err == nil; count++ {
				_, err = rooms.SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: room.RoomId, Name: fmt.Sprint(count, strings.Repeat("x", 245))})
			}
			return err
		})
	}
	f.requireNoError(group.Wait())
	time.Sleep(10 * time.Second)
}

// writeRecords has serverA acknowledge a ban, a suspension and a stay.
func (f *fixture) writeRecords(isMirrored bool) {
	f.Helper()
	ban, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")})
	if err != nil || ban.Receipt.IsMirrored != isMirrored {
		f.Fatalf("the ban has the receipt %v and the error %v, expected is_mirrored %t", ban.GetReceipt(), err, isMirrored)
	}
	f.requireSuspension("suspended", isMirrored)
	f.join(serverA, "visitor").hangUp()
	time.Sleep(time.Second)
}

// requireRecords requires that the first answer of serverA has the effects of writeRecords.
func (f *fixture) requireRecords() {
	f.Helper()
	f.requireNoError(f.Servers[serverA].WaitUntilReady(30 * time.Second))
	for _, user := range []string{"banned", "suspended"} {
		if _, err := f.newRoomClient(serverA, user).JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID}); connect.CodeOf(err) != connect.CodePermissionDenied {
			f.Errorf("JoinRoom of the %s user returned %v, expected a refusal", user, err)
		}
		if _, err := f.newClient(serverA, user).Join(f.Context(), f.roomID, client.JoinOptions{}); err == nil {
			f.Errorf("the %s user has joined the call", user)
		}
	}
	if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["visitor"] != 1 || leaveCounts["visitor"] != 1 {
		f.Errorf("the visitor has %d entries and %d leaves, expected 1 of each", entryCounts["visitor"], leaveCounts["visitor"])
	}
}

// startCompaction erases the user "former", who must have a stay.
func (f *fixture) startCompaction() {
	_, err := f.newOperatorClient(serverA).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: f.formatUserID(serverA, "former")})
	f.requireNoError(err)
}

func (f *fixture) setMirrorQuota(server int, size uint64) {
	f.Servers[server].mirrorQuota = size
	f.restartServer(server, nil)
	f.requireNoError(f.Servers[server].WaitUntilReady(10 * time.Second))
}

// P1, P4: serverC misses the records, and is the only mirror that runs after the disk loss. Among three servers, it is also
// needed for a mirrored receipt.
func TestRestoreEndsWithNoMirrorThatWasDownOrFull(t *testing.T) {
	slow.SkipIfShort(t)
	for _, holders := range [][]int{{serverB}, {serverB, serverD}} {
		for _, isFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("holders=%v/isFull=%t", holders, isFull), func(t *testing.T) {
				simulateRoom(t, 2+len(holders), func(f *fixture) {
					time.Sleep(time.Second)
					if isFull {
						f.setMirrorQuota(serverC, 1<<19)
						f.growLog(1)
					} else {
						f.stopServers(serverC)
					}
					f.writeRecords(len(holders) > 1)
					f.stopServers(append(holders, serverC)...)
					f.bootServers(serverC)
					f.restartServer(serverA, (*Server).WipeData)
					f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
					f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
					f.bootServers(holders...)
					f.requireRecords()
				})
			})
		}
	}
}

// P1: the late mirror's segment takes several chunks, and the compaction has superseded all of it but its last records.
func TestLateMirrorWithALongSegmentIsReplayedAfterACompaction(t *testing.T) {
	slow.SkipIfShort(t)
	t.Run("while the server runs", func(t *testing.T) { verifyReplayAfterACompaction(t, false) })
	t.Run("at its start", func(t *testing.T) { verifyReplayAfterACompaction(t, true) })
}

func verifyReplayAfterACompaction(t *testing.T, isRestarted bool) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "former").hangUp()
		f.growLog(7)
		f.stopServers(serverC)
		f.writeRecords(false)
		f.stopServers(serverB)
		f.restartServer(serverA, (*Server).WipeData)
		f.bootServers(serverC)
		f.waitUntil(30*time.Second, f.verifyWaitForMirror(serverB))
		f.acceptLoss(serverA, serverB)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(30 * time.Second))
		f.startCompaction()
		time.Sleep(time.Minute)
		erasure, err := f.newOperatorClient(serverA).GetErasure(f.Context(), &pb.GetErasureRequest{UserId: f.formatUserID(serverA, "former")})
		if !slices.Contains(erasure.GetConfirmedServers(), f.Servers[serverA].Name) {
			f.Fatalf("GetErasure returned %v and the error %v, expected the confirmation that follows the compaction", erasure, err)
		}

		if f.bootServers(serverB); isRestarted {
			f.restartServer(serverA, nil)
		}
		f.waitUntil(30*time.Second, f.verifyBan(serverA, creatorName, f.formatUserID(serverA, "banned")))
		f.requireRecords()
		f.restartServer(serverA, nil)
		f.requireRecords()
	})
}

// P1: serverC has the only current copy, and no quota for a second one. Its link makes a refill last for seconds.
func TestCompactionReleasesNoLastCopy(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 3, func(f *fixture) {
		f.setMirrorQuota(serverC, 1_400_000)
		f.join(serverA, "former").hangUp()
		f.growLog(1)
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 100_000})
		f.stopServers(serverB)
		f.writeRecords(false)
		f.startCompaction()
		time.Sleep(8 * time.Second)
		status, err := f.newOperatorClient(serverA).GetStatus(f.Context(), &pb.GetStatusRequest{})
		if checks := fmt.Sprint(status.GetChecks()); !strings.Contains(checks, "the only linked mirror") {
			f.Errorf("GetStatus returned the checks %s and the error %v, expected a compaction that waits for quota", checks, err)
		}
		f.Servers[serverA].CutPower()
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2})
		f.bootServers(serverB)
		f.restartServer(serverA, (*Server).WipeData)
		f.requireRecords()
	})
}

// The missing device keeps the mark of the disk loss set. The join is committed after the restore, so no lost record concerns it.
func TestUnansweredJoinSurvivesACrashSoonAfterARestore(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home, sdk := f.Servers[serverA], f.newClient(serverA, "joiner")
		// A client that knows its user ID generates its key pair before it connects.
		earlier, err := sdk.Join(f.Context(), f.roomID, client.JoinOptions{})
		f.requireNoError(err)
		_, err = earlier.Leave(f.Context())
		f.requireNoError(err)
		f.join(serverA, "missing").disconnect()
		home.CutPower()
		f.requireNoError(home.WipeData())
		f.Network.GetHost("joiner").Crash() // The client's idle connection closes, so its first Join goes to the restored server.
		time.Sleep(time.Second)

		f.Network.SetConditions(home.Name, "joiner", memnet.Conditions{Latency: 200 * time.Millisecond}) // The power loss drops the answer in flight.
		var hasEnded atomic.Bool
		call, err := sdk.StartJoin(f.roomID, client.JoinOptions{Observer: &client.Observer{
			MembershipEnded: func(client.MembershipID, pb.LeaveReason) { hasEnded.Store(true) },
		}})
		f.requireNoError(err)
		f.Cleanup(call.Close)
		time.Sleep(20 * time.Second)
		f.requireNoError(home.Start())
		f.requireNoError(home.WaitUntilReady(10 * time.Second))
		f.waitUntil(5*time.Second, func() error {
			if entryCounts, _ := f.countCallEvents(); entryCounts["joiner"] != 2 {
				return fmt.Errorf("the entry counts are %v, expected 2 for the joiner", entryCounts)
			}
			return nil
		})
		home.CutPower()
		f.requireNoError(home.Start())
		_, err = call.WaitJoined(f.Context())
		f.requireNoError(err)
		if hasEnded.Load() {
			f.Error("device joiner lost its membership")
		}
	})
}
