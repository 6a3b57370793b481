package federation

import (
	"context"
	"sync"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P2: the paths to a dead server are held until handshakeTimeout, and there are more of them than maxLapseRelayCount.
func TestLapseReportIsRelayedBesideOneForADeadServer(t *testing.T) {
	runFederation(t, maxLapseRelayCount+8, func(t *testing.T, f *testFederation) {
		reporter, dead := f.servers[0], f.servers[1]
		f.servers[2].stop()
		recipient := f.startInstance(f.servers[2].name, f.servers[2].name, f.directory, 0, func(options *Options) {
			options.HandleLapseReport = func(string, *pb.LapseReport) error { return nil }
		})
		f.servers[2] = recipient
		f.Cut(reporter.name, recipient.name)
		dead.host.Pause()
		defer dead.host.Resume()
		var reports sync.WaitGroup
		defer reports.Wait()
		reports.Go(func() { _ = reporter.ReportLapses(t.Context(), dead.name, &pb.LapseReport{}) }) // It times out.
		time.Sleep(lapseRelayDelay + lapseRelayPeriod)
		ctx, cancel := context.WithTimeout(t.Context(), lapseRelayDelay+lapseRelayPeriod)
		defer cancel()
		if err := reporter.ReportLapses(ctx, recipient.name, &pb.LapseReport{}); err != nil {
			t.Error(err)
		}
	})
}
