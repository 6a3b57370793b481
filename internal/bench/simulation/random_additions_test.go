package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// additionLog has the leaves of serverB's devices, and fails the test when a reader gains one too late.
type additionLog struct {
	*fixture
	mutex  sync.Mutex // guards leftAt
	leftAt map[string]time.Time
}

func (l *additionLog) recordRemoval(change client.RosterChange) {
	if change.Kind == client.MemberRemoved && change.Reason == pb.LeaveReason_LEAVE_REASON_HANG_UP {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.leftAt[change.Member.DeviceID] = time.Now()
	}
}

func (l *additionLog) checkAddition(readerName, deviceID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if leftAt, hasLeft := l.leftAt[deviceID]; hasLeft && time.Since(leftAt) > limits.RosterFreshness {
		l.Errorf("%s added device %s %v after its leave", readerName, deviceID, time.Since(leftAt))
	}
}

func (l *additionLog) startReader(options deviceOptions) *device {
	options.onChange = func(change client.RosterChange) {
		if change.Kind == client.MemberAdded {
			l.checkAddition("device "+options.id, change.Member.DeviceID)
		}
	}
	return l.startDevice(options)
}

// startStream follows serverA from now on, and returns a function that lists the stream's devices.
func (l *additionLog) startStream(name string) (listDevices func() []string) {
	var mutex sync.Mutex
	var listed []string
	applyChanges := func(changes []*pb.RosterChange, isFirst bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if isFirst {
			listed = nil
		}
		for _, change := range changes {
			wasListed := slices.Contains(listed, change.DeviceId)
			if change.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
				listed = slices.DeleteFunc(listed, func(id string) bool { return id == change.DeviceId })
			} else if listed = append(listed, change.DeviceId); wasListed {
				l.Errorf("%s added device %s twice", name, change.DeviceId)
			} else {
				l.checkAddition(name, change.DeviceId)
			}
		}
	}
	operator := l.newOperatorClient(serverA)
	l.runUntilCleanup(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if stream, err := operator.WatchRosters(ctx, &pb.WatchRostersRequest{}); err == nil {
				for isFirst := true; stream.Receive(); isFirst = false {
					applyChanges(stream.Msg().Changes, isFirst)
				}
				_ = stream.Close()
			}
		}
	})
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Sorted(slices.Values(listed))
	}
}

func (l *additionLog) startRosterRead() {
	rooms := l.newRoomClient(serverA, creatorName)
	l.runUntilCleanup(func(ctx context.Context) {
		response, _ := rooms.GetRoster(ctx, &pb.GetRosterRequest{RoomId: l.roomID}) // A refusal adds nobody.
		for _, entry := range response.GetEntries() {
			l.checkAddition("GetRoster", entry.DeviceId)
		}
	})
}

// beginRandomDelay delays serverA, or one of readers, without a cut between the servers.
func (f *nodeFixture) beginRandomDelay(random *rand.Rand, duration time.Duration, readers []*device) (end func()) {
	var ends []func()
	kind := random.IntN(4)
	if kind <= 1 {
		rate := 1 + random.IntN(400)
		for _, node := range f.nodes {
			node.SetReplicationRate(rate, federation.LaneEvents)
			ends = append(ends, func() { node.SetReplicationRate(0, federation.LaneEvents) })
		}
	}
	if kind == 1 || kind == 2 {
		syncDelay := time.Duration(random.Int64N(int64(min(duration, 8*time.Second))))
		for _, node := range f.nodes {
			ends = append(ends, node.BeginDiskFault(DiskFault{SyncDelay: syncDelay}))
		}
	}
	if paused := readers[random.IntN(len(readers))]; kind == 3 || random.IntN(2) == 0 {
		paused.host.Pause()
		ends = append(ends, paused.host.Resume)
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// P3: no device, stream or read of a server that is behind gains a member over 5 s after its leave, and all of them agree afterwards.
func TestAdditionAgeSchedules(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				log := &additionLog{fixture: f.fixture, leftAt: map[string]time.Time{}}
				witness := f.startDevice(deviceOptions{server: serverB, id: "witness", onChange: log.recordRemoval}).waitJoined()
				readers, streams := []*device{log.startReader(deviceOptions{id: "reader"})}, []func() []string{log.startStream("the first stream")}
				var members []*device
				for round := range 2 {
					for index := range 4 {
						members = append(members, f.join(serverB, fmt.Sprint("member", round, "-", index)))
					}
					duration := 6*time.Second + time.Duration(random.IntN(8000))*time.Millisecond
					lost := f.findLeaderNode()
					endDelay := f.beginRandomDelay(random, duration, readers)
					for step, endsAt := 0, time.Now().Add(duration); time.Now().Before(endsAt); step++ {
						name := fmt.Sprint(round, "-", step)
						switch action := random.IntN(6); {
						case action <= 1 && len(members) > 1:
							index := random.IntN(len(members))
							leaver := members[index]
							members = slices.Delete(members, index, index+1)
							f.runUntilCleanup(func(ctx context.Context) { _, _ = leaver.Leave(ctx) }) // The receipt can wait for a stalled mirror.
						case action <= 2:
							members = append(members, f.startDevice(deviceOptions{server: serverB, id: "joiner" + name}))
						case action == 3:
							isListener := random.IntN(3) == 0
							readers = append(readers, log.startReader(deviceOptions{nodeIndex: random.IntN(3), id: "reader" + name, isListener: isListener, prefersSummary: isListener}))
						case action == 4:
							streams = append(streams, log.startStream("stream "+name))
						default:
							log.startRosterRead()
						}
						time.Sleep(200*time.Millisecond + time.Duration(random.IntN(800))*time.Millisecond)
					}
					if random.IntN(2) == 0 {
						lost.Crash()
						endDelay()
						time.Sleep(limits.ConvergenceTimeout)
						f.requireNoError(lost.Start())
					} else {
						endDelay()
					}
					time.Sleep(limits.ConvergenceTimeout)
				}
				expected := witness.listRoster()
				slices.Sort(expected)
				for _, listDevices := range streams {
					if actual := listDevices(); !slices.Equal(actual, expected) {
						f.Errorf("a stream has %v, expected %v", actual, expected)
					}
				}
				for _, reader := range readers {
					actual := reader.listRoster()
					for _, member := range members {
						if !slices.Contains(actual, member.id) {
							f.Errorf("device %s lacks the live member %s", reader.id, member.id)
						}
					}
				}
			})
		})
	}
}
