package test

import (
	"context"
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/cluster"
)

// BenchmarkJoinRate times the joins of 14,000 users on open TLS connections of one server, into new calls of 7, without keys.
// With four servers, the others are its mirrors. Run it with -benchtime 5x.
func BenchmarkJoinRate(b *testing.B) {
	const deviceCount, callSize, outstandingCount = 14_000, 7, 512
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, size := range []struct {
		serverCount, nodeCount int
		hasEventIndex          bool
	}{{1, 1, false}, {1, 1, true}, {4, 1, false}, {4, 3, false}} {
		b.Run(fmt.Sprintf("servers=%d,nodes=%d,index=%t", size.serverCount, size.nodeCount, size.hasEventIndex), func(b *testing.B) {
			f := newBenchmarkFixture(b, size.serverCount, make([]cluster.NodeOptions, size.nodeCount-1)...)
			if size.hasEventIndex {
				f.startEventIndex()
			}
			devices, roomIDs := make([]*minimalDevice, deviceCount), make([]string, deviceCount/callSize)
			f.runConcurrently(deviceCount, func(_ context.Context, index int) (err error) {
				devices[index], err = f.connectDevice(formatLocalpart(index))
				return err
			})
			for b.Loop() {
				b.StopTimer()
				f.runConcurrently(len(roomIDs), func(ctx context.Context, index int) (err error) {
					roomIDs[index], err = createRoom(ctx, f.newUser(f.home, fmt.Sprint("owner", index)))
					return err
				})
				b.StartTimer()
				f.runWithConcurrency(outstandingCount, deviceCount, func(_ context.Context, index int) error {
					return devices[index].joinCall(roomIDs[index%len(roomIDs)])
				})
				b.StopTimer()
				f.runWithConcurrency(outstandingCount, deviceCount, func(_ context.Context, index int) error {
					return devices[index].leaveCall(roomIDs[index%len(roomIDs)])
				})
				b.StartTimer()
			}
			shedCount := 0
			for _, device := range devices {
				shedCount += device.shedCount
			}
			b.ReportMetric(float64(b.N*deviceCount)/b.Elapsed().Seconds(), "joins/s")
			b.ReportMetric(float64(shedCount), "shed")
		})
	}
}
