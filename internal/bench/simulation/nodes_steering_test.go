package simulation

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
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

const (
	connectionsMetric = "rollcall_gateway_connections "
	// moveDuration covers a joiner's first keep-alive and the move that follows it.
	moveDuration = 5 * time.Second
)

func simulateSteering(t *testing.T, test func(*nodeFixture)) {
	simulateNodesWith(t, Options{EdgeCounts: []int{1}, LeaderDeviceCount: 1}, test)
}

// countDevicesThatStay returns how many of four devices that join on leader are still there after the time of a move.
func (f *nodeFixture) countDevicesThatStay(leader *Server, prefix string) float64 {
	before := f.readMetric(leader, connectionsMetric)
	for index := range 4 {
		f.joinNode(slices.Index(f.nodes, leader), fmt.Sprint(prefix, index))
	}
	if count := f.readMetric(leader, connectionsMetric) - before; count != 4 {
		f.Errorf("the leader served %v joins, expected 4", count)
	}
	time.Sleep(moveDuration)
	return f.readMetric(leader, connectionsMetric) - before
}

func TestLeaderLeavesDevicesToHealthyNodes(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		if count := f.countDevicesThatStay(f.nodes[0], "steered"); count != 0 {
			f.Errorf("the leader kept %v devices, expected none", count)
		}
		f.nodes[3].CutPower()
		time.Sleep(moveDuration)
		if count := f.countDevicesThatStay(f.nodes[0], "kept"); count != 4 {
			f.Errorf("the leader kept %v devices while a node is lost, expected 4", count)
		}
	})
}

func TestNewLeaderMovesNoDeviceDuringItsTakeover(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		f.nodes[0].Crash()
		time.Sleep(3 * time.Second)
		f.requireNoError(f.nodes[0].Start())
		time.Sleep(3 * time.Second)
		leader := f.findLeaderNode()
		if count := f.countDevicesThatStay(leader, "early"); count != 4 {
			f.Errorf("the new leader kept %v devices, expected 4", count)
		}
		time.Sleep(5 * time.Second)
		if count := f.countDevicesThatStay(leader, "late"); count != 0 {
			f.Errorf("the leader kept %v devices after its takeover, expected none", count)
		}
	})
}

func TestLeaderKeepsTheDevicesOfALargeCall(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		for index := range 128 {
			f.startDevice(deviceOptions{server: serverB, id: fmt.Sprint("listener", index), isListener: true, prefersSummary: true}).waitJoined()
		}
		if count := f.countDevicesThatStay(f.nodes[0], "kept"); count != 4 {
			f.Errorf("the leader kept %v devices, expected 4", count)
		}
	})
}

// mover is a distant device that joins on the leader.
type mover struct {
	*device
	dialCount, joinCount, reconnectionCount atomic.Int32
}

// joinMover calls wrapTarget, unless it is nil, with the TCP connection of the move.
func (f *nodeFixture) joinMover(options deviceOptions, wrapTarget func(net.Conn) net.Conn) *mover {
	m := &mover{}
	options.id, options.latency, options.onJoinSent = "mover", 40*time.Millisecond, func() { m.joinCount.Add(1) }
	options.wrapConnection = func(connection net.Conn) net.Conn {
		if m.dialCount.Add(1) == 2 && wrapTarget != nil {
			return wrapTarget(connection)
		}
		return connection
	}
	m.device = f.startDevice(options).waitJoined()
	go func() {
		for state := range m.WatchState(f.Context()) {
			if state.Phase == client.Reconnecting {
				m.reconnectionCount.Add(1)
			}
		}
	}()
	f.waitUntil(time.Second, verifyDevices(append(slices.Clone(f.devices), m.device)...))
	return m
}

// requireUnnoticed rotates all keys during the move, and expects two dials and joinCount Joins of the device.
func (m *mover) requireUnnoticed(f *nodeFixture, joinCount int32) {
	f.Helper()
	f.requireMediaDuringRotations(3*moveDuration, append(slices.Clone(f.devices), m.device)...)
	actual := [...]int32{m.dialCount.Load(), m.joinCount.Load(), m.reconnectionCount.Load()}
	if expected := [...]int32{2, joinCount, 0}; actual != expected {
		f.Errorf("the counts of dials, Joins and phases Reconnecting are %v, expected %v", actual, expected)
	}
}

func TestMoveIsUnnoticed(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		f.joinMover(deviceOptions{}, nil).requireUnnoticed(f, 2)
		if count := f.readMetric(f.nodes[0], connectionsMetric); count != 0 {
			f.Errorf("the leader has %v connections, expected none", count)
		}
	})
}

func TestLobbyMovesOnlyAfterItsJoin(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		f.joinMover(deviceOptions{useLobby: func(*client.Lobby) { time.Sleep(2 * moveDuration) }}, nil).requireUnnoticed(f, 2)
	})
}

// filteredConnection drops each write for which shouldWrite returns false.
type filteredConnection struct {
	net.Conn
	shouldWrite func() bool
}

func (c filteredConnection) Write(data []byte) (int, error) {
	if !c.shouldWrite() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestFailedMoveChangesNothing(t *testing.T) {
	for name, failWrite := range map[string]func(net.Conn){"hang": func(net.Conn) {}, "close": func(target net.Conn) { _ = target.Close() }} {
		for index, lostWrite := range []string{"upgrade", "resume"} {
			t.Run(name+" at the "+lostWrite, func(t *testing.T) {
				simulateSteering(t, func(f *nodeFixture) {
					var writeCount atomic.Int32
					f.joinMover(deviceOptions{}, func(target net.Conn) net.Conn {
						return filteredConnection{target, func() bool {
							isLost := int(writeCount.Add(1)) > index
							if isLost {
								failWrite(target)
							}
							return !isLost
						}}
					}).requireUnnoticed(f, int32(1+index))
					if count := f.readMetric(f.nodes[0], connectionsMetric); count != 1 {
						f.Errorf("the leader has %v connections, expected that of the device", count)
					}
				})
			})
		}
	}
}

// P6: the leader closes the old connection, but the device reads neither that nor the other node's answer.
func TestDeviceThatStopsReadingInAMoveKeepsItsLease(t *testing.T) {
	simulateSteering(t, func(f *nodeFixture) {
		var joinCount atomic.Int32
		var stalledUntil atomic.Int64
		reader := f.startDevice(deviceOptions{
			id:             "reader",
			wrapConnection: func(connection net.Conn) net.Conn { return stalledConnection{connection, &stalledUntil} },
			onJoinSent: func() {
				if joinCount.Add(1) == 2 {
					stalledUntil.Store(time.Now().Add(2 * limits.LeaseDelay).UnixNano())
				}
			},
		}).waitJoined()
		time.Sleep(moveDuration + 2*limits.LeaseDelay)
		f.waitUntil(10*time.Second, verifyDevices(append(slices.Clone(f.devices), reader)...))
		if reasons := reader.getObservations().endReasons; len(reasons) > 0 || stalledUntil.Load() == 0 {
			f.Errorf("the membership ended with %v after %d Joins, expected a move and no end", reasons, joinCount.Load())
		}
	})
}

// stalledConnection returns from no read before the Unix time in stalledUntil, in nanoseconds.
type stalledConnection struct {
	net.Conn
	stalledUntil *atomic.Int64
}

func (c stalledConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(time.Until(time.Unix(0, c.stalledUntil.Load())))
	return size, err
}

// P5, P6, P8: with 100 joins a second, the fault meets devices in each step of a move. The checker excuses none for its move.
func TestMovesSurviveTheLossOfANode(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	faults := map[string]string{"no fault": ""}
	for _, kind := range []string{"kill", "pause", "isolate", "partition"} {
		for _, node := range []string{"leader", "follower"} {
			faults[kind+" "+node] = fmt.Sprintf(`{"at_s": 19, "kind": %q, "servers": [0], "node": %q, "for_s": 25}`, kind, node)
		}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			s, err := scenario.Parse([]byte(`{"seed": 1, "duration_s": 50, "servers": {"count": 2, "node_counts": [3]},
				"network": {"round_trip_ms": 40, "device_round_trip_ms": 200},
				"call_groups": [{"count": 40, "devices": 8, "servers": [0, 1], "frames_per_s": 5, "phases": [
					{"at_s": 0, "action": "join", "count": 4}, {"at_s": 13.5, "action": "join", "over_s": 1.6, "arrival": "poisson"},
					{"at_s": 17, "action": "leave", "count": 2, "over_s": 3, "arrival": "poisson"}]}],
				"faults": [` + fault + `]}`))
			if err != nil {
				t.Fatal(err)
			}
			simulate(t, Options{Seed: s.Seed, ServerCount: 2, NodeCounts: s.Servers.NodeCounts, Scenario: s, LeaderDeviceCount: 1}, func(f *fixture) {
				if fault == "" {
					time.AfterFunc(25*time.Second, func() {
						if count := f.readMetric(f.Servers[serverA].Nodes[0], connectionsMetric); count != 0 {
							f.Errorf("the leader has %v connections, expected none", count)
						}
					})
				}
				// A target that is killed just after it has passed on the resume closes its connection before the leader closes the old one.
				if count := f.verifyScenario(s).UnplannedReconnectionCount; count != 0 && name != "kill follower" {
					f.Errorf("%d reconnections were unplanned, expected none", count)
				}
			})
		})
	}
}

// moveRace is a call in which mover has just written the resume of its move.
type moveRace struct {
	*nodeFixture
	mover        *device
	messageCount atomic.Int32
}

func simulateMoveRace(t *testing.T, targetLatency time.Duration, test func(*moveRace)) {
	simulateSteering(t, func(f *nodeFixture) {
		r, resumed := &moveRace{nodeFixture: f}, make(chan struct{})
		var joinCount atomic.Int32
		r.mover = f.startDevice(deviceOptions{
			id: "mover", latency: 40 * time.Millisecond, onMessage: func(client.Message) { r.messageCount.Add(1) },
			onJoinSent: func() {
				if joinCount.Add(1) == 2 {
					for _, node := range f.nodes[1:] {
						f.Network.SetConditions("mover", node.Name, memnet.Conditions{Latency: targetLatency})
					}
					close(resumed)
				}
			},
		}).waitJoined()
		<-resumed
		test(r)
	})
}

func (r *moveRace) requireMoverStays() {
	r.Helper()
	members := append(slices.Clone(r.devices), r.mover)
	r.waitUntil(limits.ConvergenceTimeout, r.verifyCall(members...))
	time.Sleep(limits.LeaseDelay + limits.ConvergenceTimeout)
	r.requireNoError(r.verifyCall(members...)())
	r.requireSameMembership(r.mover)
}

var actionsDuringAMove = map[string]func(*moveRace){
	"update": func(r *moveRace) {
		data := []byte("updated")
		ctx, cancel := context.WithTimeout(r.Context(), limits.ConvergenceTimeout)
		defer cancel()
		_, err := r.mover.Update(ctx, true, data)
		r.requireNoError(err)
		verifyEntry := func() error {
			if member, _ := r.devices[1].GetMember(r.mover.GetMembershipID()); !bytes.Equal(member.ApplicationData, data) {
				return fmt.Errorf("the entry has the data %q, expected %q", member.ApplicationData, data)
			}
			return nil
		}
		r.waitUntil(time.Second, verifyEntry)
		r.requireThroughout(limits.HandshakeSpacing, verifyEntry)
		r.requireMoverStays()
	},
	"hang-up": func(r *moveRace) {
		r.mover.hangUp()
		r.waitUntil(2*time.Second, r.verifyCall(r.devices...))
		r.requireThroughout(limits.HandshakeSpacing, r.verifyCall(r.devices...))
	},
	"kick": func(r *moveRace) {
		_, err := r.newRoomClient(serverA, creatorName).KickUser(r.Context(), &pb.KickUserRequest{RoomId: r.roomID, UserId: r.formatUserID(serverA, "mover")})
		r.requireNoError(err)
		denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: r.formatUserID(serverA, creatorName)}
		r.waitUntil(limits.ConvergenceTimeout, r.mover.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial))
		r.requireThroughout(limits.HandshakeSpacing, r.verifyCall(r.devices...))
	},
	"another member's hang-up": func(r *moveRace) {
		leaver := r.devices[1]
		leaver.hangUp()
		r.devices = slices.Delete(r.devices, 1, 2)
		r.requireMoverStays()
		r.requireNoError(leaver.verifyLockout(r.mover))
	},
	"another member's join": func(r *moveRace) {
		r.devices = append(r.devices, r.joinNode(1, "joiner"))
		r.requireMoverStays()
	},
	"message": func(r *moveRace) {
		results, err := r.devices[1].SendMessage(r.Context(), []byte("text"), r.mover.GetMembershipID())
		r.requireNoError(err)
		r.requireMoverStays()
		if count := r.messageCount.Load(); results[0].Status != client.MessageDelivered || count != 1 {
			r.Errorf("the message has the status %q and arrived %d times, expected one delivery", results[0].Status, count)
		}
	},
}

// The source's latency is 40 ms, so an action commits before the resume, in its batch, or after it.
func TestActionsRaceWithAMove(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const targetLatency = 200 * time.Millisecond
	for name, runAction := range actionsDuringAMove {
		for _, lead := range []time.Duration{100 * time.Millisecond, 40 * time.Millisecond, 0} {
			t.Run(fmt.Sprintf("%s/lead=%v", name, lead), func(t *testing.T) {
				simulateMoveRace(t, targetLatency, func(r *moveRace) {
					time.Sleep(targetLatency - lead)
					runAction(r)
				})
			})
		}
	}
}

func (r *moveRace) cutOffTargets(duration time.Duration) {
	for _, node := range r.nodes[1:] {
		r.Network.Cut(r.mover.hostName, node.Name)
	}
	time.Sleep(duration)
	r.Network.HealAll()
}

// P6: the resume or its answer is in time for the target's edge, too late for it, or too late for the device.
func TestLateResumeOfAMoveCostsNoMembership(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const targetLatency = 40 * time.Millisecond
	for name, delayMove := range map[string]func(*moveRace, time.Duration){
		"paused followers": func(r *moveRace, delay time.Duration) { r.pauseNodes(delay, r.nodes[1:]...) },
		"paused leader":    func(r *moveRace, delay time.Duration) { r.pauseNodes(delay, r.nodes[0]) },
		"late resume":      (*moveRace).cutOffTargets,
		"late answer": func(r *moveRace, delay time.Duration) {
			time.Sleep(targetLatency + time.Millisecond)
			r.cutOffTargets(delay)
		},
	} {
		for _, delay := range []time.Duration{time.Second, 3 * time.Second, 7 * time.Second} {
			t.Run(fmt.Sprintf("%s/%v", name, delay), func(t *testing.T) {
				simulateMoveRace(t, targetLatency, func(r *moveRace) {
					delayMove(r, delay)
					r.requireMoverStays()
				})
			})
		}
	}
}
