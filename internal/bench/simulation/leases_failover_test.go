package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// runFailoverSeries waits for delay, and then isolates each leader before its first commit, for at least duration. It returns the
// node that is still isolated.
func (f *nodeFixture) runFailoverSeries(delay, duration time.Duration) *Server {
	for _, node := range f.nodes {
		for _, other := range f.nodes {
			f.Network.SetConditions(node.Name, other.Name, memnet.Conditions{Latency: 20 * time.Millisecond})
		}
	}
	time.Sleep(delay)
	isolated := f.nodes[0]
	f.cutFromNodes(isolated)
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(5 * time.Millisecond) {
		if index := slices.IndexFunc(f.nodes, func(node *Server) bool { return node != isolated && node.isLeader(f.Context()) }); index >= 0 {
			// The other node has voted, and the new leader's first round of messages is still in transit.
			other := f.nodes[3-index-slices.Index(f.nodes, isolated)]
			f.cutFromNodes(f.nodes[index])
			f.Network.Heal(isolated.Name, other.Name)
			isolated = f.nodes[index]
			time.Sleep(500 * time.Millisecond) // The former leader learns that it no longer leads.
		}
	}
	return isolated
}

// verifyFailoverSeries begins a series of duration when a device has been silent for silence.
func (f *nodeFixture) verifyFailoverSeries(silence, duration time.Duration) {
	getStayDuration := f.startVanishingDevice(1, "vanished")
	f.runFailoverSeries(silence, duration)
	f.requireStayWithinLimits("vanished", getStayDuration())
	f.requireSameMembership(f.devices...)
}

// P2, P8: a majority is up throughout, so no grace period delays the leave beyond 30 s.
func TestSeriesOfFailoversExtendsNoLease(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, duration := range []time.Duration{limits.MaxHandoverAge + 500*time.Millisecond, 10 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, duration) })
		})
	}
}

// P2: the silent device's 30 s end within the series, where no leader commits. Its leave waits for no grace period.
func TestSeriesOfFailoversDelaysALeaveOnlyUntilItEnds(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		getStayDuration, vanishedAt := f.startVanishingDevice(1, "vanished"), time.Now()
		f.runFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second)
		limit := time.Since(vanishedAt) + maxFailoverDuration + time.Second
		if stayDuration := getStayDuration(); stayDuration > limit {
			f.Errorf("the device stayed for %v after its last keep-alive, expected at most %v", stayDuration, limit)
		}
		f.requireSameMembership(f.devices...)
	})
}

// P2, P6: every lease is overdue when the series ends.
func TestSeriesOfFailoversLongerThanALeaseEndsOnlyASilentMembership(t *testing.T) {
	slow.SkipIfShort(t)
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(time.Second, limits.LeaseDelay+4*time.Second) })
}

// verifyLiveDevicesInLongSeries powers off the node that a series of failovers isolates last. With hasMoves, every
// device must move to another node early in the series.
func verifyLiveDevicesInLongSeries(t *testing.T, hasMoves bool) {
	// Election timeouts are random, so a single series can end before or after the leases are due.
	for _, duration := range []time.Duration{22 * time.Second, 23 * time.Second, 24 * time.Second, 25 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				// Each node gets keep-alives at every phase of their interval.
				const deviceCount = 24
				var members []*device
				for index := range deviceCount {
					members = append(members, f.joinNode(index%len(f.nodes), fmt.Sprint("member", index)))
					time.Sleep(limits.KeepAliveInterval / deviceCount)
				}
				for index, member := range members {
					if hasMoves {
						f.Network.Cut(member.hostName, f.nodes[index%len(f.nodes)].Name)
					}
				}
				f.runFailoverSeries(0, duration).CutPower()
				for index, member := range members {
					f.Network.Heal(member.hostName, f.nodes[index%len(f.nodes)].Name)
				}
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(members...)
			})
		})
	}
}

// P6, P8: no leader replicates the keep-alives that the nodes receive.
func TestLongSeriesOfFailoversEndsNoLiveMembership(t *testing.T) {
	slow.SkipIfShort(t)
	verifyLiveDevicesInLongSeries(t, false)
}

// P6, P8: only the node that is lost last has seen the devices since they moved to it.
func TestLongSeriesOfFailoversEndsNoMembershipOfAMovedDevice(t *testing.T) {
	slow.SkipIfShort(t)
	verifyLiveDevicesInLongSeries(t, true)
}

// edgeRefusingConnection fails the TLS hello of each connection on which an edge could link to a leader.
type edgeRefusingConnection struct{ spareRefusingConnection }

func (c edgeRefusingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(link.PurposeEdge)) {
		return 0, net.ErrClosed
	}
	return c.spareRefusingConnection.Write(data)
}

// P2, P6: the third node has the leases, but lags in the log, and so cannot be elected.
func TestLeaderWhoseEdgeNeverLinkedTakesTheLeasesOfAnotherNode(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		restarted := f.nodes[1]
		restarted.Terminate()
		restarted.wrapConnection = func(dialed net.Conn) net.Conn { return edgeRefusingConnection{spareRefusingConnection{dialed}} }
		f.requireNoError(restarted.Start())
		time.Sleep(5 * time.Second)
		getStayDuration := f.startVanishingDevice(0, "vanished")
		time.Sleep(time.Second)
		f.Network.Cut(f.nodes[0].Name, f.nodes[2].Name)
		f.joinNode(0, "joiner")
		f.nodes[0].CutPower()
		f.requireStayWithinLimits("vanished", getStayDuration())
		if f.findLeaderNode() != restarted {
			f.Fatal("the restarted node does not lead")
		}
		f.requireSameMembership(f.devices...)
	})
}

// P2: the device's 30 s end within the series.
func TestLongSeriesOfFailoversExtendsNoLease(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) { f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second) })
}

// P2: the other server is connected only through a third one.
func TestLongSeriesOfFailoversExtendsNoLeaseBehindARelay(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes {
			f.Network.Cut(node.Name, f.Servers[serverB].Name)
		}
		time.Sleep(limits.ConvergenceTimeout)
		f.verifyFailoverSeries(limits.LeaseDelay-3*time.Second, 15*time.Second)
	})
}

// P2, P6: the devices of every node and of the other server lose the silent member once and in time, and no live one.
func TestRandomFailoverSeriesHideOnlyASilentMember(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for index := range 2 * *seedCount {
		seed, isRelayed := *firstSeed+index/2, index%2 == 1
		t.Run(fmt.Sprintf("seed=%d,is_relayed=%t", seed, isRelayed), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				silence := 9*time.Second + time.Duration(random.Int64N(int64(10*time.Second)))
				vanished := f.joinNode(random.IntN(len(f.nodes)), "vanished")
				if isRelayed {
					for _, node := range f.nodes {
						f.Network.Cut(node.Name, f.Servers[serverB].Name)
					}
					time.Sleep(limits.ConvergenceTimeout)
				}
				vanished.host.PowerOff()
				requireRemovals := func() {
					for _, member := range f.devices {
						if added, removed := member.countChanges(client.MemberAdded, "vanished"), member.countChanges(client.MemberRemoved, "vanished"); added != 1 || removed != 1 {
							f.Errorf("device %s has added the silent member %d times and removed it %d times, expected once each", member.id, added, removed)
						}
					}
				}
				defer time.AfterFunc(limits.MaxSilence, requireRemovals).Stop()
				f.runFailoverSeries(silence, limits.MaxSilence+time.Second-silence)
				f.Network.HealAll()
				f.waitUntil(20*time.Second, f.verifyCall(f.devices...))
				requireRemovals()
				f.requireSameMembership(f.devices...)
				for _, member := range f.devices[1:] {
					if count := member.countChanges(client.MemberRemoved, f.devices[0].id); count != 0 {
						f.Errorf("device %s has removed a live member %d times", member.id, count)
					}
				}
			})
		})
	}
}

// P3: a member that was hidden, and has resumed before any leader fired its lease, returns to every roster.
func TestLapsedMemberThatResumesIsShownAgain(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		frozen := f.joinNode(1, "frozen")
		frozen.host.Pause()
		defer time.AfterFunc(limits.MaxSilence-time.Second, frozen.host.Resume).Stop()
		f.runFailoverSeries(limits.LeaseDelay-3*time.Second, 18*time.Second)
		f.Network.HealAll()
		f.waitUntil(20*time.Second, f.verifyCall(append(f.devices, frozen)...))
		if count := f.devices[3].countChanges(client.MemberRemoved, "frozen"); count != 1 {
			f.Errorf("the other server has removed the member %d times, expected once", count)
		}
	})
}

// runVoterFailoverSeries is runFailoverSeries among the three voters, which the other nodes reach throughout.
func (f *nodeFixture) runVoterFailoverSeries(delay, duration time.Duration) {
	nodes := f.nodes
	f.nodes = nodes[:3]
	f.runFailoverSeries(delay, duration)
	f.nodes = nodes
	f.Network.HealAll()
}

// P2, P6: a node that only serves devices gets no keep-alives of the other nodes' devices, so its own replica shows them as lapsed.
func TestDeviceNodeHidesOnlyASilentMemberInAFailoverSeries(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, latency := range []time.Duration{0, 80 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				// The latency delays the fetch of a voter's leases, as their size does on a large server.
				for _, voter := range f.nodes[:3] {
					f.Network.SetConditions(voter.Name, f.nodes[3].Name, memnet.Conditions{Latency: latency})
					f.Network.SetConditions(f.nodes[3].Name, voter.Name, memnet.Conditions{Latency: latency})
				}
				time.Sleep(10 * time.Second)
				f.joinNode(1, "vanished").host.PowerOff()
				defer time.AfterFunc(limits.MaxSilence, func() {
					if count := f.devices[3].countChanges(client.MemberRemoved, "vanished"); count != 1 {
						f.Errorf("device %s has removed the silent member %d times, expected once", f.devices[3].id, count)
					}
				}).Stop()
				f.runVoterFailoverSeries(limits.LeaseDelay-3*time.Second, 14*time.Second)
				f.waitUntil(20*time.Second, f.verifyCall(f.devices...))
				for _, observer := range f.devices {
					for _, member := range f.devices {
						if count := observer.countChanges(client.MemberRemoved, member.id); count != 0 {
							f.Errorf("device %s has removed the live member %s %d times", observer.id, member.id, count)
						}
					}
				}
			})
		})
	}
}

// P6: one voter can learn the member's keep-alives only from the other voters.
func TestFailoverSeriesHidesNoLiveMemberOfANodeThatOneVoterCannotReach(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for voterIndex := range 3 {
		t.Run(fmt.Sprint("voter ", voterIndex), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				live := f.devices[3]
				for _, node := range f.nodes {
					if node != f.nodes[3] {
						f.Network.Cut(live.hostName, node.Name)
					}
				}
				f.Network.Cut(f.nodes[3].Name, f.nodes[voterIndex].Name)
				f.runVoterFailoverSeries(0, limits.LapseDelay+2*time.Second)
				time.Sleep(limits.LeaseDelay)
				f.requireSameMembership(live)
				for _, observer := range f.devices {
					if count := observer.countChanges(client.MemberRemoved, live.id); count != 0 {
						f.Errorf("device %s has removed the live member %d times", observer.id, count)
					}
				}
			})
		})
	}
}

// P3: a hidden member resumes on a voter between the next leader's first batch and the firing of its lease.
func TestDeviceNodeShowsALapsedMemberThatResumesElsewhere(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for offset := 150 * time.Millisecond; offset <= 1050*time.Millisecond; offset += 150 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				frozen := f.joinNode(1, "frozen")
				frozen.host.Pause()
				f.runVoterFailoverSeries(limits.LeaseDelay-3*time.Second, 11*time.Second)
				time.Sleep(offset)
				frozen.host.Resume()
				time.Sleep(5 * time.Second)
				f.waitUntil(10*time.Second, f.verifyCall(append(f.devices, frozen)...))
			})
		})
	}
}

// P2: a lease fires only in an adopted room, and a large server needs 8 s to adopt all of them.
func TestLeaseInADeferredRoomFiresInTime(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, silence := range []time.Duration{13 * time.Second, limits.LeaseDelay + 3*time.Second} {
		t.Run(silence.String(), func(t *testing.T) {
			simulateNodesWith(t, Options{AdoptionDelay: 8 * time.Second}, func(f *nodeFixture) {
				// No device is on the leader, so no resume needs the room.
				f.devices[0].host.PowerOff()
				time.Sleep(limits.MaxSilence)
				getStayDuration := f.startVanishingDevice(1, "vanished")
				if silence > limits.LeaseDelay {
					// The loss of a node extends the lease by limits.LossCredit.
					time.Sleep(time.Second)
					f.nodes[2].CutPower()
					time.Sleep(4 * time.Second)
					f.requireNoError(f.nodes[2].Start())
					silence -= 5 * time.Second
				}
				time.Sleep(silence)
				f.nodes[0].CutPower()
				f.requireStayWithinLimits("vanished", getStayDuration())
			})
		})
	}
}

// The user's other devices are in a room that the new leader has yet to adopt, or to load.
func TestDeviceLimitCountsTheRoomsThatANewLeaderLacks(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]Options{"deferred": {AdoptionDelay: 8 * time.Second}, "loading": {LoadDuration: 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			simulateNodesWith(t, options, func(f *nodeFixture) {
				f.devices[0].hangUp()
				startDevice := func(id string) *device {
					return f.startDevice(deviceOptions{nodeIndex: 1, user: "many", id: id, isListener: true})
				}
				for index := range config.NewDefault().Limits.MaxDevicesPerUser - 1 {
					startDevice(fmt.Sprint("device", index)).waitJoined()
					time.Sleep(200 * time.Millisecond)
				}
				f.nodes[0].CutPower()
				time.Sleep(2 * time.Second)
				created, err := (&lostBranch{nodeFixture: f}).newRooms(f.nodes[1], creatorName).CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
				f.requireNoError(err)
				f.roomID = created.RoomId
				startDevice("last").waitJoined()
				excess := startDevice("excess")
				time.Sleep(time.Second)
				if state := excess.GetState(); state.Phase == client.Joined || state.Err == nil {
					f.Errorf("the device beyond max_devices_per_user has the state %+v, expected a refusal", state)
				}
			})
		})
	}
}

// stallingConnection returns no read before the time in stalledUntil, unless that is nil.
type stallingConnection struct {
	net.Conn
	stalledUntil *atomic.Pointer[time.Time]
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if until := c.stalledUntil.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return count, err
}

// P6: the device would not read a refusal, and so never repeat its resume. Its keep-alives reach a running node.
func TestDeviceThatStallsAfterAResumeBetweenTwoLeadersKeepsItsLease(t *testing.T) {
	const stallDuration = 2 * limits.LeaseDelay
	simulateNodes(t, func(f *nodeFixture) {
		var isArmed atomic.Bool
		var stalledUntil atomic.Pointer[time.Time]
		stalling := f.startDevice(deviceOptions{
			id:             "stalling",
			wrapConnection: func(connection net.Conn) net.Conn { return stallingConnection{connection, &stalledUntil} },
			onJoinSent: func() {
				if isArmed.Load() {
					stalledUntil.CompareAndSwap(nil, new(time.Now().Add(stallDuration)))
				}
			},
		}).waitJoined()
		isArmed.Store(true)
		f.nodes[0].Crash()
		time.Sleep(stallDuration + 10*time.Second)
		if count := f.devices[3].countChanges(client.MemberRemoved, stalling.id); count != 0 {
			f.Errorf("the device was removed %d times, expected 0", count)
		}
		f.requireNoError(stalling.verifyResumed())
	})
}

// P6, P8: TestShortOutageAfterACrashLoopHidesNoLiveMember, where the observer loses its leader during the outage, and the
// live device has not resumed since the last start.
func TestHandoverKeepsTheExpiryOfEachMember(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		home, observer, live := f.Servers[serverB], f.devices[1], f.devices[3]
		for index := range 8 {
			f.join(serverB, fmt.Sprint("silent", index)).Close()
			f.restartServer(serverB, func(*Server) error { time.Sleep(time.Second); return nil })
			time.Sleep(5 * time.Second)
		}
		f.requireNoError(live.verifyResumed())
		f.Network.Cut(live.hostName, home.Name)
		f.restartServer(serverB, func(*Server) error { return nil })
		time.Sleep(2 * time.Second)
		f.restartServer(serverB, func(*Server) error {
			f.Network.HealAll()
			f.nodes[0].CutPower()
			time.Sleep(limits.ConvergenceTimeout)
			return nil
		})
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(live.verifyResumed())
		if count := observer.countChanges(client.MemberRemoved, live.id); count != 0 {
			f.Errorf("the observer removed the live device %d times, expected 0", count)
		}
	})
}

// P6, P8: a new leader waits 1 s for its rooms, and then serves without those that are still loading.
func TestHandoverKeepsTheMembersOfASlowRoom(t *testing.T) {
	t.Parallel()
	for _, loadDuration := range []time.Duration{1010 * time.Millisecond, 1100 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		for _, handoverCount := range []int{1, 2} {
			for _, isPeerPaused := range []bool{false, true} {
				t.Run(fmt.Sprintf("load=%v/handovers=%d/paused_peer=%t", loadDuration, handoverCount, isPeerPaused), func(t *testing.T) {
					simulateNodesWith(t, Options{LoadDuration: loadDuration}, func(f *nodeFixture) {
						if isPeerPaused {
							f.requireNoError(f.Servers[serverB].Pause())
						}
						for range handoverCount {
							leader := f.findLeaderNode()
							if isPeerPaused { // Only the nodes' memory then has the date of the peer's last renewal.
								f.pauseNodes(limits.MaxLeaderStall+500*time.Millisecond, leader)
							} else {
								leader.Terminate()
								f.requireNoError(leader.Start())
							}
							time.Sleep(1300 * time.Millisecond)
						}
						time.Sleep(limits.ConvergenceTimeout)
						if isPeerPaused {
							f.requireNoError(f.Servers[serverB].Resume())
						}
						f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(f.devices...))
						for _, observer := range f.devices {
							for _, member := range f.devices {
								if count := observer.countChanges(client.MemberRemoved, member.id); count != 0 {
									f.Errorf("device %s removed device %s %d times, expected 0", observer.id, member.id, count)
								}
							}
						}
					})
				})
			}
		}
	}
}

// P6: the device moves to the restarted node, and sends it a keep-alive every 4 s. No leader lasts until its first commit.
func TestLiveDeviceOfARestartedNodeStaysListedWhileNothingCommits(t *testing.T) {
	slow.SkipIfShort(t)
	simulateDeviceNodes(t, func(f *nodeFixture) {
		live, restarted := f.devices[3], f.nodes[3]
		for _, node := range f.nodes {
			if node != restarted {
				f.Network.Cut(live.hostName, node.Name)
			}
		}
		time.AfterFunc(time.Second, func() {
			restarted.Crash()
			f.requireNoError(restarted.Start())
		})
		f.runVoterFailoverSeries(0, limits.LapseDelay+2*time.Second)
		time.Sleep(limits.LeaseDelay)
		for _, observer := range f.devices {
			if observer.countChanges(client.MemberRemoved, live.id) > 0 {
				f.Fatalf("device %s has removed the live member", observer.id)
			}
		}
	})
}

// P8: a TLS handshake for each pair of nodes in each round starves a server of many nodes.
func TestNodesWithoutALeaderReuseTheirConnections(t *testing.T) {
	simulateDeviceNodes(t, func(f *nodeFixture) {
		var dialCount atomic.Int64
		counted := f.nodes[3]
		counted.Crash()
		counted.wrapConnection = func(dialed net.Conn) net.Conn { dialCount.Add(1); return dialed }
		f.requireNoError(counted.Start())
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(f.devices...))
		time.Sleep(limits.ConvergenceTimeout)
		for index, voter := range f.nodes[:3] {
			f.Network.Cut(voter.Name, f.nodes[(index+1)%3].Name)
		}
		time.Sleep(2 * limits.MaxHandoverAge)
		dialCount.Store(0)
		time.Sleep(limits.MaxSilence - 2*limits.MaxHandoverAge)
		if count := dialCount.Load(); count > int64(2*len(f.nodes)) {
			f.Errorf("a node without a leader opened %d connections, expected at most two for each of the %d nodes", count, len(f.nodes))
		}
	})
}
