package simulation

import (
	"errors"
	"flag"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

var overloadSeedCount = flag.Int64("overload-seed-count", 1, "number of seeds of the busy hour")

// packetLimit is about three packets a second for each device of serverA, like 10,000 in scenarios/busy-hour-small.json.
const packetLimit = 1500

// smallBusyHour has about 700 devices, and takes a seed and the faults.
const smallBusyHour = `{"seed": %d, "duration_s": 50, "servers": {"count": 2, "zipf_s": 3.0}, "network": {"round_trip_ms": 40},
	"call_groups": [
		{"name": "meetings", "count": 30, "devices": {"min": 2, "max": 20, "mean": 6.6}, "servers_per_call": {"min": 1, "max": 2},
			"phases": [{"at_s": 0, "action": "join", "over_s": 10}]},
		{"name": "assemblies", "count": 5, "devices": 100, "servers_per_call": 2, "sender_fraction": 0.15,
			"phases": [{"at_s": 2, "action": "join", "over_s": 15}, {"at_s": 18, "action": "churn", "mean_stay_s": 100, "over_s": 10}]}],
	"faults": [%s]}`

func TestBusyHourAboveThePacketLimitKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("700 devices take minutes under the race detector")
	}
	for name, faults := range map[string]string{"no fault": "", "crash": `{"at_s": 16, "kind": "kill", "servers": [0], "for_s": 3}`} {
		for seed := *firstSeed; seed < *firstSeed+*overloadSeedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				s, err := scenario.Parse(fmt.Appendf(nil, smallBusyHour, seed, faults))
				if err != nil {
					t.Fatal(err)
				}
				simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count}, func(f *fixture) {
					host := f.Servers[serverA].host
					host.SetPacketLimit(packetLimit, packetLimit/20)
					f.verifyScenario(s)
					counts := host.CountPackets()
					f.Logf("%d of %d packets were dropped", counts.DroppedCount, counts.SentCount)
					if counts.DroppedCount == 0 {
						f.Errorf("expected the load to exceed %d packets a second", packetLimit)
					}
				})
			})
		}
	}
}

func TestOnlyADeviceInACallPassesTheConnectionLimitWithABareHello(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		time.Sleep(limits.LostJoinTimeout)
		readAnswer := func(d *rawDevice) *pb.ServerMessage {
			frame := new(pb.ServerFrame)
			f.requireNoError(readFrame(d.socket, frame))
			return frame.Messages[0]
		}
		first := f.connectRawDevice(serverA, "a")
		for range config.NewDefault().Limits.MaxConnectionsPerUser - 1 {
			readAnswer(f.connectRawDevice(serverA, "a"))
		}
		if answer := readAnswer(f.connectRawDevice(serverA, "a")); answer.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
			f.Errorf("the Hello of a device without a membership got %v, expected LIMIT_EXCEEDED", answer)
		}
		if refusal := first.request(f.newJoin(1)); refusal != nil {
			f.Fatalf("the join got %v", refusal)
		}
		second, resume := f.connectRawDevice(serverA, "a"), f.newJoin(1)
		if answer := readAnswer(second); answer.GetWelcome() == nil {
			f.Fatalf("the Hello before a resume got %v", answer)
		}
		resume.GetJoin().IsResume = true
		if refusal := second.request(resume); refusal != nil {
			f.Errorf("the resume got %v", refusal)
		}
	})
}

// sendBareHello connects as the device "a", and returns the refusal of its Hello, or nil.
func (f *fixture) sendBareHello() (*rawDevice, *pb.Error) {
	d, frame := f.connectRawDevice(serverA, "a"), new(pb.ServerFrame)
	f.requireNoError(readFrame(d.socket, frame))
	return d, frame.Messages[0].GetError()
}

func (f *fixture) reachConnectionLimit() {
	var dials sync.WaitGroup
	for range config.NewDefault().Limits.MaxConnectionsPerUser {
		dials.Go(func() {
			if _, refusal := f.sendBareHello(); refusal != nil {
				f.Errorf("a Hello within the limit got %v", refusal)
			}
		})
		time.Sleep(time.Millisecond)
	}
	dials.Wait()
}

func TestConnectionLimitHoldsAfterAStart(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.restartServer(serverA, nil)
		f.reachConnectionLimit()
		for _, expected := range []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED} {
			if _, refusal := f.sendBareHello(); refusal.GetCode() != expected {
				f.Errorf("the Hello above the limit got %v, expected %v", refusal, expected)
			}
			time.Sleep(limits.LostJoinTimeout)
		}
	})
}

// P6: after a disk loss, the server knows of the membership only once its mirror is reachable.
func TestDeviceAboveTheConnectionLimitResumesAfterADiskLoss(t *testing.T) {
	t.Run("wipe", func(t *testing.T) {
		verifyResumeAboveLimit(t, (*Server).WipeData, 0, 3*time.Second, 7*time.Second, 10*time.Second)
	})
	t.Run("rollback", func(t *testing.T) {
		verifyResumeAboveLimit(t, restoreFirstCopy, 0, 3*time.Second, 5*time.Second, 7*time.Second)
	})
}

func verifyResumeAboveLimit(t *testing.T, changeDisk func(*Server) error, mirrorDelays ...time.Duration) {
	for _, mirrorDelay := range mirrorDelays {
		t.Run(mirrorDelay.String(), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				f.restartServer(serverA, func(s *Server) error { return s.CopyData(0) })
				time.Sleep(limits.LostJoinTimeout)
				if refusal := f.connectRawDevice(serverA, "a").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				f.Servers[serverB].CutPower()
				f.restartServer(serverA, changeDisk)
				time.AfterFunc(mirrorDelay, func() { f.requireNoError(f.Servers[serverB].Start()) })
				f.reachConnectionLimit()
				d, refusal := f.sendBareHello()
				for attempt := 0; attempt < 20 && refusal.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE; attempt++ {
					time.Sleep(time.Second)
					d, refusal = f.sendBareHello()
				}
				if refusal != nil {
					f.Fatalf("the Hello before a resume got %v", refusal)
				}
				resume := f.newJoin(1)
				resume.GetJoin().IsResume = true
				if refusal := d.request(resume); refusal != nil {
					f.Errorf("the resume got %v", refusal)
				}
			})
		})
	}
}

// The raw devices dial node 0, which becomes a follower and then loses both others.
func TestOnlyAMemberPassesTheConnectionLimitWithoutALeader(t *testing.T) {
	for name, isMember := range map[string]bool{"member": true, "lobby": false} {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				f.nodes[0].CutPower()
				time.Sleep(maxFailoverDuration)
				f.requireNoError(f.nodes[0].Start())
				time.Sleep(limits.LeaseDelay)
				if isMember {
					d := f.connectRawDevice(serverA, "a")
					if refusal := d.request(f.newJoin(1)); refusal != nil {
						f.Fatalf("the join got %v", refusal)
					}
					closeSocket(d.socket)
					time.Sleep(time.Second)
				}
				f.reachConnectionLimit()
				f.nodes[1].CutPower()
				f.nodes[2].CutPower()
				if _, refusal := f.sendBareHello(); isMember && refusal != nil || !isMember && refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					f.Errorf("with isMember=%t, the Hello above the limit got %v", isMember, refusal)
				}
			})
		})
	}
}

const joinersHostName = "joiners"

// limitPacketBudget restarts server A with max_packets_per_second set.
func (f *fixture) limitPacketBudget(packetsPerSecond int) {
	f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = packetsPerSecond
	f.restartServer(serverA, nil)
	time.Sleep(limits.GracePeriod)
}

// dialUntil starts dialerCount goroutines that dial server A without a resume mark or a backoff.
func (f *fixture) dialUntil(endsAt time.Time, dialerCount int) {
	joiners := f.Network.GetHost(joinersHostName)
	for range dialerCount {
		go func() {
			for ; time.Now().Before(endsAt) && f.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				if socket, err := f.dialWebSocket(joiners, serverA); err == nil {
					closeSocket(socket)
				}
			}
		}()
	}
}

// verifyUnmarkedResumesInAnOverload breaks the connections of devices whose proxies dial without a resume mark, like a browser
// without a wildcard domain. With an empty hostName, each has its own address. The joiners begin in waveCount waves, 1 s apart.
func (f *fixture) verifyUnmarkedResumesInAnOverload(hostName string, waveCount int) {
	f.limitPacketBudget(200)
	var members []*device
	var isOverloaded atomic.Bool
	for index := range 100 {
		var hasReconnected atomic.Bool
		endOneConnection := func(*pb.ServerFrame) bool { return !isOverloaded.Load() || hasReconnected.Swap(true) }
		options := deviceOptions{id: fmt.Sprint("member", index), hostName: hostName, isListener: true, filterFrame: endOneConnection}
		members = append(members, f.startDevice(options).waitJoined())
	}
	endsAt := time.Now().Add(45 * time.Second)
	for index := range waveCount {
		time.AfterFunc(time.Duration(index)*time.Second, func() { f.dialUntil(endsAt, 2000/waveCount) })
	}
	time.Sleep(8 * time.Second)
	isOverloaded.Store(true)
	time.Sleep(time.Until(endsAt) + 15*time.Second)
	f.requireSameMembership(members...)
}

// P6.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipInAnOverload(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload("", 1) })
}

// P6: the resumes overtake the joiners that have waited for 3 s.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipInOneWaveOfJoiners(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName, 1) })
}

// P5: a shed join must complete once the overload has ended.
func TestJoinersGetInPromptlyAfterALongOverload(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.requireRedialsAfterOverload(100) })
}

// requireRedialsAfterOverload spreads 200 joiners over callCount calls.
func (f *fixture) requireRedialsAfterOverload(callCount int) {
	roomIDs := make([]string, callCount)
	for index := range roomIDs {
		if index > 0 {
			f.createRoom()
		}
		roomIDs[index] = f.roomID
	}
	f.limitPacketBudget(200)
	endsAt := time.Now().Add(70 * time.Second)
	f.dialUntil(endsAt, 3000)
	time.Sleep(10 * time.Second)
	joiners, hasDialed := make([]*device, 200), make([]atomic.Bool, 200)
	for index := range joiners {
		recordDial := func(connection net.Conn) net.Conn {
			hasDialed[index].Store(time.Now().After(endsAt))
			return connection
		}
		f.roomID = roomIDs[index%len(roomIDs)]
		joiners[index] = f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: true, wrapConnection: recordDial})
	}
	time.Sleep(time.Until(endsAt) + 17*time.Second) // The last of the other dials wait for 7 s.
	idleCount := 0
	for index, joiner := range joiners {
		if joiner.verifyResumed() != nil && !hasDialed[index].Load() {
			idleCount++
		}
	}
	if idleCount > 0 {
		f.Errorf("%d waiting joiners have not dialed 10 s after the overload", idleCount)
	}
}

// P5: a dial that is admitted at the end of its wait still needs its handshake, and the answer to its Join.
func TestJoinerHasARosterOrARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyTimelyRetryHints(20 * time.Millisecond) })
}

// P5: no later dial takes the slot of one that has waited too long.
func TestJoinerOfABurstHasARosterOrARetryHintInTime(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) { f.verifyTimelyRetryHints(2 * time.Millisecond) })
}

// verifyTimelyRetryHints starts 600 distant joiners, dialInterval apart.
func (f *fixture) verifyTimelyRetryHints(dialInterval time.Duration) {
	f.limitPacketBudget(200)
	f.verifyRetryHintsAtLatency(dialInterval, 400*time.Millisecond)
}

func TestJoinerOfABurstHasARetryHintInTimeAtTheLongestRoundTrip(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		f.limitPacketBudget(200)
		f.verifyRetryHintsAtLatency(2*time.Millisecond, 490*time.Millisecond)
	})
}

func (f *fixture) verifyRetryHintsAtLatency(dialInterval, latency time.Duration) {
	var lateCount atomic.Int32
	var checks sync.WaitGroup
	for index := range 600 {
		joiner := f.startDevice(deviceOptions{id: fmt.Sprint("joiner", index), isListener: index%10 > 0, latency: latency})
		checks.Go(func() {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				state := joiner.GetState()
				if _, hasHint := errors.AsType[*client.ServerError](state.Err); hasHint || state.Phase == client.Joined {
					return
				}
			}
			lateCount.Add(1)
		})
		time.Sleep(dialInterval)
	}
	checks.Wait()
	if lateCount.Load() > 0 {
		f.Errorf("%d joiners had neither a roster nor a retry hint after 10 s", lateCount.Load())
	}
}

// P5: the restart ends both of each joiner's pending dials at once, which is no evidence of an overload.
func TestJoinersOfALongPausedServerJoinSoonAfterItsRestart(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		home := f.Servers[serverA]
		f.requireNoError(home.Pause())
		var joiners []*device
		for index := range 8 {
			joiners = append(joiners, f.startDevice(deviceOptions{server: serverA, id: fmt.Sprint("joiner", index)}))
		}
		time.Sleep(33 * time.Second)
		home.Crash()
		f.requireNoError(home.Start())
		f.waitUntil(10*time.Second, f.verifyCall(joiners...))
	})
}
