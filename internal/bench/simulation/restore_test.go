package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

func (f *fixture) newOperatorClient(server int) rollcallv1connect.AdminServiceClient {
	endpoint := f.GetEndpoint(server)
	return rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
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
	requireRestoreBesideARefill(t, 32_000)
}

func requireRestoreBesideARefill(t *testing.T, bitsPerSecond int) {
	simulateRoom(t, 2, func(f *fixture) {
		for index := range 500 {
			f.suspendUser(fmt.Sprint(strings.Repeat("user", 40), index))
		}
		a, b := f.join(serverA, "a"), f.join(serverB, "b")
		f.waitUntil(10*time.Second, f.verifyCall(a, b))
		f.degradeLinks(serverB, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: bitsPerSecond / 8})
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
