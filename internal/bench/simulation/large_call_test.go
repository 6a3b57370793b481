package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/test/slow"
)

// Only a call of over 128 members has buckets, merged replies and early rotations. Each seed's first call becomes one,
// with few senders and steady churn, and may have lobbies, summaries and speakers too.
func TestLargeCallSchedules(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/4, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, []Profile{SingleDisk, SeveralNodes}[seed%2])
			group := &s.CallGroups[0]
			group.Devices, group.SenderFraction = scenario.Distribution{Min: 170, Max: 170, Mean: 170}, 0.05
			group.Phases = []scenario.Phase{
				{Action: scenario.ActionJoin, Fraction: 1, Over: 5, Arrival: scenario.ArrivalPoisson},
				{At: 5, Action: scenario.ActionChurn, Fraction: 1, MeanStay: 400, VanishFraction: 0.2, Over: s.Duration - 5, Arrival: scenario.ArrivalPoisson},
			}
			s.CallGroups = s.CallGroups[:1]
			AddLobbies(s)
			AddDeviceNodes(s)
			AddSpeeches(s)
			for index := range group.Phases {
				if phase := &group.Phases[index]; phase.Action == scenario.ActionSpeak {
					phase.Fraction = 0.02
				}
			}
			simulate(t, Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts}, func(f *fixture) {
				// Only a rotation sends bucket records, and only a leave causes one.
				if report := f.verifyScenario(s); report.Checks[check.P4] < 100 {
					f.Errorf("the run checked P4 %d times, expected at least 100", report.Checks[check.P4])
				}
			})
		})
	}
}

func TestSlowReceiverMissesNoFrameInTheRotationOfALargeCall(t *testing.T) {
	slow.SkipIfShort(t)
	simulateSlowReceiver(t, 1)
}

// P5: the receiver is attached, and answers in time, but its link needs about 8 s for the keys of one rotation.
func simulateSlowReceiver(t *testing.T, leaverCount int) {
	simulateRoom(t, 1, func(f *fixture) {
		var senders []*device
		for index := range 130 {
			senders = append(senders, f.startDevice(deviceOptions{id: fmt.Sprint("sender", index)}))
		}
		receiver := f.startDevice(deviceOptions{id: "slow", isListener: true})
		leavers := []*device{f.join(serverA, "first"), f.join(serverA, "second")}
		verifyFrames := func() error { return verifyMedia(senders, []*device{receiver}) }
		f.waitUntil(10*time.Second, verifyFrames)
		time.Sleep(10 * time.Second)
		f.Network.SetConditions(receiver.hostName, f.Servers[serverA].Name, memnet.Conditions{Latency: deviceLatency, BytesPerSecond: 650})
		for _, leaver := range leavers[:leaverCount] {
			leaver.hangUp()
			f.requireThroughout(time.Second, verifyFrames)
		}
		f.requireThroughout(20*time.Second, verifyFrames)
	})
}
