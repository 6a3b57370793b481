package test

import (
	"context"
	"fmt"
	"runtime/debug"
	"testing"
)

// BenchmarkJoinRate times the joins of 14,000 users on open TLS connections of one server, into new calls of 7, without keys.
// With four servers, the others are its mirrors. Run it with -benchtime 5x.
func BenchmarkJoinRate(b *testing.B) {
	const deviceCount, callSize, outstandingCount = 14_000, 7, 512
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, serverCount := range []int{1, 4} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, serverCount)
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
