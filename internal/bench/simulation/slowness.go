package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Slowness is the state of a slow machine. Without one, computation takes no virtual time.
type Slowness struct {
	// IterationDuration is the time that the core needs for each input, and JoinDuration what a Join needs besides.
	IterationDuration, JoinDuration time.Duration
	// ReadDuration is the time that the process needs for each read of a connection. Its connections share one thread.
	ReadDuration time.Duration
	// SyncDuration is added to each fsync, as by SetSyncDelay.
	SyncDuration time.Duration
	// The process runs for RunDuration, and is paused for PauseDuration, in turn. Both are zero if it runs all the time.
	RunDuration, PauseDuration time.Duration
}

// BeginSlowness applies slowness, across restarts, until end is called. Those of one machine must not overlap.
func (s *Server) BeginSlowness(slowness Slowness) (end func()) {
	s.logger.Info("FAULT slow machine", "slowness", slowness)
	s.slowness.Store(&slowness)
	s.host.SetReadDuration(slowness.ReadDuration)
	s.disk.syncDelay.Add(int64(slowness.SyncDuration))
	ctx, cancel := context.WithCancel(context.Background())
	var pauses sync.WaitGroup
	pauses.Go(func() {
		for slowness.PauseDuration > 0 && (clock.System{}).Sleep(ctx, slowness.RunDuration) == nil {
			s.host.SetThrottled(true)
			_ = clock.System{}.Sleep(ctx, slowness.PauseDuration) // The next Sleep ends the loop.
			s.host.SetThrottled(false)
		}
	})
	return sync.OnceFunc(func() {
		s.logger.Info("FAULT the machine is fast again")
		cancel()
		pauses.Wait()
		s.disk.syncDelay.Add(-int64(slowness.SyncDuration))
		s.host.SetReadDuration(0)
		s.slowness.Store(nil)
	})
}

// newCoreDelay returns a hook for the event loop of running, which takes the time that selectDuration returns.
func (s *Server) newCoreDelay(running *process, selectDuration func(*Slowness) time.Duration) func() {
	return func() {
		if slowness := s.slowness.Load(); slowness != nil && selectDuration(slowness) > 0 {
			_ = running.clock.Sleep(running.ctx, selectDuration(slowness)) // The loop notices the end of its process.
		}
	}
}

// isMachineSlow reports whether a node of server has a Slowness, a slow disk or a packet limit.
func (f *Federation) isMachineSlow(server int) bool {
	return slices.ContainsFunc(f.Servers[server].Nodes, func(node *Server) bool {
		return node.slowness.Load() != nil || time.Duration(node.disk.syncDelay.Load()) > maxSyncDelay || node.identity.Config.Limits.MaxPacketsPerSecond > 0 || node.host.HasPacketLimit()
	})
}
