package runner

import (
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/netem"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

// runProxy gives each assigned link a loopback listener, which its server dials in place of the peer.
func runProxy(ctx context.Context, task *assignment, parent *parentConnection) error {
	federation, err := cluster.New(task.Federation)
	if err != nil {
		return err
	}
	s := task.Scenario
	schedule, seeds, nodes := parent.schedule, &plan.Plan{Scenario: s}, listNodes(s.Servers)
	paths := map[link]*netem.Path{}
	getPath := func(from, to fault.Node) *netem.Path {
		if paths[link{from, to}] == nil {
			random := seeds.NewRandom("jitter", slices.Index(nodes, from)*len(nodes)+slices.Index(nodes, to))
			paths[link{from, to}] = netem.NewPath(schedule.BuildNodeLinkTimeline(from, to), &parent.clock, random)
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
		target := getProcess(federation, l.To)
		address := target.FederationAddress
		if l.From.Server == l.To.Server {
			address = target.NodeAddress
		}
		emulated.DialTarget = func(ctx context.Context) (net.Conn, error) {
			return tcp.DialWith(ctx, dialer, "tcp", address)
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
		for _, f := range schedule.NodeFaults {
			_, err := f.WaitForTarget(ctx)
			if err != nil {
				return err
			}
			for direction, path := range paths {
				path.SetTimeline(schedule.BuildNodeLinkTimeline(direction.From, direction.To))
			}
		}
		return nil
	})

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
				if direction.From.Server != direction.To.Server {
					sentByteCounts[direction.From.Server] += boundary.sign * path.SentByteCount.Load()
				}
			}
		}
		parent.sendMessage(childMessage{IsDone: true, SentByteCounts: sentByteCounts})
		return nil
	})
	return group.Wait()
}
