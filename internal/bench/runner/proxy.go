package runner

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/netem"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/cluster"
	"github.com/rollcall/rollcall/internal/tcp"
)

// runProxy gives each assigned link a loopback listener, which its server dials in place of the peer.
func runProxy(ctx context.Context, task *assignment, parent *parentConnection) error {
	federation, err := cluster.New(task.Federation)
	if err != nil {
		return err
	}
	s := task.Scenario
	schedule, seeds := fault.NewSchedule(s, s.Faults), &plan.Plan{Scenario: s}
	paths := map[link]*netem.Path{}
	getPath := func(from, to int) *netem.Path {
		if paths[link{from, to}] == nil {
			paths[link{from, to}] = netem.NewPath(schedule.BuildLinkTimeline(from, to), &parent.clock, seeds.NewRandom("jitter", from*s.Servers.Count+to))
		}
		return paths[link{from, to}]
	}

	group, ctx := errgroup.WithContext(ctx)
	ready := childMessage{IsReady: true}
	for _, l := range task.Links {
		emulated := &netem.Link{Outbound: getPath(l.From, l.To), Inbound: getPath(l.To, l.From)}
		listenConfig, dialer := &net.ListenConfig{KeepAlive: -1}, &net.Dialer{Timeout: time.Second}
		if emulated.Outbound.HasCap() {
			listenConfig.Control, dialer.Control = limitSocketBuffer, limitSocketBuffer
		}
		emulated.DialTarget = func(ctx context.Context) (net.Conn, error) {
			return tcp.DialWith(ctx, dialer, "tcp", federation.Servers[l.To].FederationAddress)
		}
		listener, err := listenConfig.Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		ready.LinkAddresses = append(ready.LinkAddresses, listener.Addr().String())
		group.Go(func() error { return emulated.Serve(ctx, tcp.NewListener(listener)) })
	}
	parent.sendMessage(ready)

	group.Go(func() error {
		<-parent.started
		sentByteCounts := map[int]int64{}
		for _, boundary := range []struct {
			at   time.Duration
			sign int64
		}{{s.MeasureFrom.ToDuration(), -1}, {s.Duration.ToDuration(), 1}} {
			if err := parent.clock.WaitUntil(ctx, boundary.at); err != nil {
				return err
			}
			for direction, path := range paths {
				sentByteCounts[direction.From] += boundary.sign * path.SentByteCount.Load()
			}
		}
		parent.sendMessage(childMessage{IsDone: true, SentByteCounts: sentByteCounts})
		return nil
	})
	return group.Wait()
}
