package driver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// watcher follows the rosters of one server, and reopens its stream whenever it breaks.
type watcher struct {
	driver *Driver
	server int
	// calls holds the driver's calls that use the server, by room ID.
	calls map[string]*call
	// opened is closed at the first response of the first stream.
	opened    chan struct{}
	hasOpened bool
	delays    delayEstimator
	lastError atomic.Pointer[error]
}

// startWatchers returns when every server of the driver's calls has an open stream.
func (d *Driver) startWatchers(ctx context.Context) error {
	watchers := map[int]*watcher{}
	for _, c := range d.calls {
		for _, server := range c.Servers {
			if watchers[server] == nil {
				watchers[server] = &watcher{driver: d, server: server, calls: map[string]*call{}, opened: make(chan struct{})}
			}
			watchers[server].calls[c.roomID] = c
		}
	}
	for _, w := range watchers {
		d.goroutines.Go(w.watchRosters)
	}
	for _, w := range watchers {
		select {
		case <-w.opened:
		case <-ctx.Done():
			cause := ctx.Err()
			if lastError := w.lastError.Load(); lastError != nil {
				cause = *lastError
			}
			return fmt.Errorf("watch the rosters of server %d: %w", w.server, cause)
		}
	}
	return nil
}

func (w *watcher) watchRosters() {
	d := w.driver
	request := &pb.WatchRostersRequest{RoomIds: slices.Collect(maps.Keys(w.calls))}
	for {
		if err := w.readStream(request); err != nil {
			w.lastError.Store(&err)
		}
		if runclock.Sleep(d.ctx, retryInterval) != nil {
			return
		}
	}
}

func (w *watcher) readStream(request *pb.WatchRostersRequest) error {
	d := w.driver
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	services, err := d.getServices(w.server)
	if err != nil {
		return err
	}
	stream, err := services.Admin.WatchRosters(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	if !stream.Receive() {
		return stream.Err()
	}
	w.recordSnapshot(stream.Msg())
	for stream.Receive() {
		now := d.Clock.GetElapsed()
		for _, change := range stream.Msg().GetChanges() {
			delay := w.delays.estimateDelay(now, change.GetChangedAtUs())
			if c := w.calls[change.GetRoomId()]; c != nil {
				c.recorder.addRecord(record{
					kind: recordServerChange, subject: w.server, at: now, delay: delay, membership: parseID(change.GetMembershipId()), reason: change.GetLeaveReason(),
				})
			}
		}
	}
	if d.ctx.Err() == nil {
		now := max(d.Clock.GetElapsed(), 0)
		d.updateResult(func(result *Result) { result.WatchStreamBreakCount++ })
		for _, c := range w.calls {
			c.recorder.addRecord(record{kind: recordServerStreamBreak, subject: w.server, at: now})
		}
	}
	return stream.Err()
}

func (w *watcher) recordSnapshot(response *pb.WatchRostersResponse) {
	if !w.hasOpened {
		// No device has joined yet, and the checker assumes empty rosters at time 0.
		w.hasOpened = true
		close(w.opened)
		return
	}
	now := max(w.driver.Clock.GetElapsed(), 0)
	if w.mayHaveAnotherClock(now) {
		w.delays = delayEstimator{}
	}
	var delay time.Duration
	// The snapshot's lack of these is no leave, which the stream reports when it is committed.
	for _, absent := range response.GetAbsentMembers() {
		if c := w.calls[absent.GetRoomId()]; c != nil {
			c.recorder.addRecord(record{kind: recordServerChange, subject: w.server, at: now, membership: parseID(absent.GetMembershipId()), reason: pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED})
		}
	}
	members := map[string][]check.MembershipID{}
	for _, change := range response.GetChanges() {
		delay = w.delays.estimateDelay(now, change.GetChangedAtUs())
		members[change.GetRoomId()] = append(members[change.GetRoomId()], parseID(change.GetMembershipId()))
	}
	for roomID, c := range w.calls {
		c.recorder.addRecord(record{kind: recordServerSnapshot, subject: w.server, at: now, delay: delay, memberships: members[roomID]})
	}
}

// mayHaveAnotherClock reports whether a stream that opens now may come from another process than the fastest change did.
func (w *watcher) mayHaveAnotherClock(now time.Duration) bool {
	d := w.driver
	return d.Plan.Scenario.Servers.GetNodeCount(w.server) > 1 || slices.ContainsFunc(slices.Concat(d.Schedule.Faults, d.ExternalSchedule.Faults), func(f fault.Interval) bool {
		return slices.Contains(f.Servers, w.server) && f.Start <= now && f.End >= w.delays.sampledAt
	})
}

// delayEstimator relates a server's clock to the run's by its fastest change, which arrived at sampledAt.
type delayEstimator struct {
	leastOffset, sampledAt time.Duration
	hasOffset              bool
}

// estimateDelay returns a lower bound of the time that a change took to arrive. It is zero for an undated change.
func (e *delayEstimator) estimateDelay(now time.Duration, changedAtMicroseconds int64) time.Duration {
	if changedAtMicroseconds == 0 {
		return 0
	}
	offset := now - time.Duration(changedAtMicroseconds)*time.Microsecond
	if !e.hasOffset || offset < e.leastOffset {
		e.leastOffset, e.sampledAt, e.hasOffset = offset, now, true
	}
	return offset - e.leastOffset
}
