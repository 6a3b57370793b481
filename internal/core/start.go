package core

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxStartDelay is how long a start waits for background loads.
	maxStartDelay = time.Second
	// maxLoadGroupSize is the rooms that share a task. While devices reconnect, each task costs a pass of the scheduler.
	maxLoadGroupSize = 128
	// maxIdleAdoptionCount bounds the rooms that the idle time adds to one batch, since its finalisation and its release delay every join.
	maxIdleAdoptionCount = 512
	// urgentLeaseAge is the age of a lease from which its room is adopted at once, since a lease fires only in an adopted room.
	urgentLeaseAge = limits.MaxSilence / 2
	// urgencyCheckInterval adopts such a room before that lease is due (P2).
	urgencyCheckInterval = limits.LeaseDelay - urgentLeaseAge
	// urgentRenewalAge is the same for another server's renewal, since its entries expire only in an adopted room.
	urgentRenewalAge = limits.EntryTTL - limits.MaxSilence/2
	// urgentAdoptionDeadline is the time after a takeover's start by which the urgent rooms should be adopted. Other servers' members are
	// confirmed only in adopted rooms (P5), and streams of many rosters wait for them (P3). adoptionDeadline is that of the others.
	urgentAdoptionDeadline, adoptionDeadline = 4 * time.Second, limits.ConvergenceTimeout
	// scheduledAdoptionDuration is what the schedule allows for all rooms. It begins as late as the deadlines then permit, and
	// not before adoptionScheduleStart.
	scheduledAdoptionDuration, adoptionScheduleStart = 3500 * time.Millisecond, 1500 * time.Millisecond
)

// listDeferredRooms returns them in the order of their adoption, or nil if the engine has stopped.
func listDeferredRooms(e *Engine) (rooms []preload.Room) {
	_ = e.stage(func() error { rooms = e.rooms.Deferred.List(); return nil })
	preload.SortByUrgency(rooms)
	return rooms
}

// adoptRooms returns when none of rooms is deferred, or the engine has stopped. It reads and resolves in parallel the rooms that are
// not preloaded, since a restart mutes devices if it is slow.
func (e *Engine) adoptRooms(rooms []preload.Room) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for part := range slices.Chunk(rooms, min(len(rooms)/runtime.GOMAXPROCS(0)+1, maxLoadGroupSize)) {
		group.Go(func() error { return e.adoptRoomGroup(adoptionLane, part) })
	}
	return group.Wait()
}

// isAdoptionDue reports whether the adoption's next task precedes those of the other lanes, which with isIdle have none. At first the loop belongs to the
// resumes and joins that the failover has held up. Then the adoption keeps to a schedule, with up to half of the loop.
func (e *Engine) isAdoptionDue(isIdle bool) bool {
	deferred, age := &e.rooms.Deferred, e.loop.Now.Sub(e.options.StartedAt)
	isLate := func(share float64, deadline time.Duration) bool {
		return share > 0 && age >= adoptionScheduleStart && age+time.Duration(share*float64(scheduledAdoptionDuration)) > deadline
	}
	if isLate(deferred.GetUrgentShare(), urgentAdoptionDeadline) || isLate(deferred.GetRemainingShare(), adoptionDeadline) {
		return isIdle || e.loop.Now.Sub(e.adoptedAt) >= maxTaskDuration
	}
	return isIdle && (deferred.CountUnpublished() < maxIdleAdoptionCount || !e.recovery.IsServing())
}

// adoptRoomGroup reads the rooms that are not preloaded outside any iteration. An error stops the engine.
func (e *Engine) adoptRoomGroup(queue lane, rooms []preload.Room) error {
	errs := make([]error, len(rooms))
	reader := e.options.Store.NewRoomReader()
	for index := range rooms {
		if room := &rooms[index]; room.Graph == nil && !e.hasStopped() {
			room.Graph, room.Stored, errs[index] = e.graphs.LoadInline(reader, room.ID)
			e.rooms.Deferred.PrepareLoaded(room)
		} else {
			room.Graph = nil // Adopt takes the preloaded one.
		}
	}
	reader.Close()
	for start := 0; start < len(rooms); {
		runCount, _, err := e.submitGroup(task{lane: queue, needsCommit: true}, len(rooms)-start, func(index int) error {
			if room, err := &rooms[start+index], errs[start+index]; room.Graph != nil || err != nil {
				e.rooms.Deferred.AdoptLoaded(room, err)
			} else {
				e.rooms.Deferred.Adopt(room.ID)
			}
			rooms[start+index], e.adoptedAt = preload.Room{}, e.loop.Now
			return e.loop.Err
		})
		if err != nil {
			return err
		}
		start += runCount
	}
	return nil
}

func (e *Engine) hasStopped() bool {
	select {
	case <-e.stopped:
		return true
	default:
		return false
	}
}

// loadActiveRooms adopts every room, and waits up to maxStartDelay for those that need a job.
func (e *Engine) loadActiveRooms() error {
	ctx, cancel := context.WithTimeout(context.Background(), maxStartDelay)
	defer cancel()
	startedAt := e.options.Clock.Now()
	if err := cmp.Or(e.adoptRooms(listDeferredRooms(e)), e.awaitLoads(ctx)); err != nil {
		// The engine has stopped. Unlike err, these wrap their cause, by which the caller recognises a failing disk.
		return cmp.Or(e.options.Store.GetError(), e.loop.StoreError, err)
	}
	e.options.Logger.Info("the active rooms have been loaded", "duration", e.options.Clock.Now().Sub(startedAt).Round(time.Millisecond), e.options.Metrics.describeLaneDurations())
	return nil
}

// completeTakeover adopts the deferred rooms once the edges have their first batches. It returns when the engine stops, at the latest.
// Meanwhile it keeps a link to every server, since any may share a room.
func (e *Engine) completeTakeover() {
	for _, name := range e.options.Directory.ListActive() {
		defer e.options.RequireLink(name)()
	}
	for isServing := false; !isServing; {
		var changed <-chan struct{}
		if e.stage(func() error { isServing, changed = e.recovery.IsServing(), e.rooms.ReadinessChanged; return nil }) != nil {
			return
		}
		if !isServing {
			_ = e.waitForSignal(context.Background(), changed) // The next stage reports a stop.
		}
	}
	rooms := listDeferredRooms(e)
	urgentCount := len(rooms)
	for urgentCount > 0 && rooms[urgentCount-1].IsLocal() {
		urgentCount--
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	checkedRooms := slices.Clone(rooms)
	e.takeover.Go(func() { adoptExpiringRooms(ctx, e, checkedRooms) })
	if e.options.AdoptionDelay > 0 {
		isDue := make(chan struct{})
		defer clock.AfterFunc(e.options.Clock, e.options.AdoptionDelay, func() { close(isDue) })()
		_ = e.waitForSignal(context.Background(), isDue) // adoptRooms reports a stop.
	}
	adoptAndLog := func(part []preload.Room, message string) {
		if e.adoptRooms(part) == nil && !e.hasStopped() {
			e.options.Logger.Info(message, "duration", e.options.Clock.Now().Sub(e.options.StartedAt).Round(time.Millisecond), e.options.Metrics.describeLaneDurations())
		}
	}
	adoptAndLog(rooms[:urgentCount], "the shared and changed rooms have been adopted")
	adoptAndLog(rooms[urgentCount:], "all rooms have been adopted")
}

// adoptExpiringRooms adopts each deferred room before a member of it is due for its removal (P2), however long the background
// takes. It begins with rooms, and returns when ctx ends.
func adoptExpiringRooms(ctx context.Context, e *Engine, rooms []preload.Room) {
	for {
		nextCheckAt := e.options.Clock.Now().Add(urgencyCheckInterval)
		rooms = slices.DeleteFunc(rooms, func(room preload.Room) bool { return ctx.Err() != nil || !e.hasUrgentEntry(room) })
		if e.adoptRoomGroup(controlLane, rooms) != nil || ctx.Err() != nil {
			return
		}
		_ = e.update(func() error { e.rooms.Deferred.MarkLeasesChecked(); return nil }) // The next adoption reports a stop.
		if e.options.Clock.Sleep(ctx, nextCheckAt.Sub(e.options.Clock.Now())) != nil {
			return
		}
		rooms = listDeferredRooms(e)
	}
}

// hasUrgentEntry needs no iteration.
func (e *Engine) hasUrgentEntry(room preload.Room) bool {
	if room.Graph == nil {
		err := e.options.Store.RunRead(func() (err error) { room.Stored, err = e.options.Store.ReadRoomWithoutGraph(room.Hash); return err })
		if err != nil {
			return true // The adoption reports it.
		}
	}
	now, published := e.options.Clock.Now(), sync.OnceValue(func() *pb.RoomUpdate { return e.options.GetPublishedRoom(room.ID) })
	return slices.ContainsFunc(room.Stored.LiveEntries, func(entry *event.Event) bool {
		if entry.Stream.Origin != e.options.ServerName {
			return slices.ContainsFunc(published().GetOrigins(), func(origin *pb.RoomOrigin) bool {
				return origin.ServerName == entry.Stream.Origin && now.Sub(clock.Time(origin.RenewedAtUs)) >= urgentRenewalAge
			})
		}
		keepAliveAt, isKnown := e.options.LeaseReplica.FindKeepAlive(entry.MembershipID)
		return isKnown && now.Sub(keepAliveAt) >= urgentLeaseAge
	})
}

// awaitLoads waits for the present loads until ctx ends. It fails only if the engine has stopped.
func (e *Engine) awaitLoads(ctx context.Context) error {
	var roomIDs []string
	_ = e.stage(func() error { roomIDs = slices.Collect(maps.Keys(e.rooms.Loads)); return nil })
	for _, roomID := range roomIDs {
		_ = e.updateWhenIdle(ctx, readLane, func() error { _, err := e.rooms.FindRoom(roomID); return err })
	}
	return e.stage(func() error { return nil })
}
