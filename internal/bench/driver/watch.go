package driver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/runclock"
	"github.com/rollcall/rollcall/internal/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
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
	endpoint := d.Environment.GetEndpoint(w.server)
	admin := rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}, endpoint.URL)
	request := &pb.WatchRostersRequest{RoomIds: slices.Collect(maps.Keys(w.calls))}
	for {
		if err := w.readStream(admin, request); err != nil {
			w.lastError.Store(&err)
		}
		if runclock.Sleep(d.ctx, retryInterval) != nil {
			return
		}
	}
}

func (w *watcher) readStream(admin rollcallv1connect.AdminServiceClient, request *pb.WatchRostersRequest) error {
	d := w.driver
	stream, err := admin.WatchRosters(d.ctx, request)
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
			if c := w.calls[change.GetRoomId()]; c != nil {
				c.recorder.addRecord(record{kind: recordServerChange, subject: w.server, at: now, membership: parseID(change.GetMembershipId()), reason: change.GetLeaveReason()})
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
	members := map[string][]check.MembershipID{}
	for _, change := range response.GetChanges() {
		members[change.GetRoomId()] = append(members[change.GetRoomId()], parseID(change.GetMembershipId()))
	}
	for roomID, c := range w.calls {
		c.recorder.addRecord(record{kind: recordServerSnapshot, subject: w.server, at: now, memberships: members[roomID]})
	}
}
