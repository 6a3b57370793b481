package engine

import (
	"context"
	"sync"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxWatchBacklog bounds the changes queued for one watcher, beyond its first response.
const maxWatchBacklog = 500_000

// watcher is the queue between the committer and one WatchRosters call.
type watcher struct {
	// roomIDs is empty to watch every room.
	roomIDs map[string]bool
	// available has a value when the fields below have changed.
	available chan struct{}

	mu            sync.Mutex
	changes       []*pb.RosterChange
	hasOverflowed bool
}

func (w *watcher) isWatching(r *room) bool { return len(w.roomIDs) == 0 || w.roomIDs[r.ID] }

func (w *watcher) enqueue(changes []*pb.RosterChange) {
	w.mu.Lock()
	if w.hasOverflowed = w.hasOverflowed || len(w.changes) > maxWatchBacklog; !w.hasOverflowed {
		w.changes = append(w.changes, changes...)
	}
	w.mu.Unlock()
	select {
	case w.available <- struct{}{}:
	default:
	}
}

// WatchRosters passes send every member of the rooms' rosters, and then each change, until ctx ends.
// Without roomIDs it watches every room.
func (e *Engine) WatchRosters(ctx context.Context, roomIDs []string, send func(*pb.WatchRostersResponse) error) error {
	w := &watcher{roomIDs: make(map[string]bool, len(roomIDs)), available: make(chan struct{}, 1)}
	for _, roomID := range roomIDs {
		w.roomIDs[roomID] = true
	}
	response := &pb.WatchRostersResponse{}
	var released <-chan struct{}
	err := e.updateWithRosters(ctx, w.isWatching, func() {
		for _, r := range e.rooms {
			if w.isWatching(r) {
				e.appendRoster(response, r)
			}
		}
		e.watchers[w], released = struct{}{}, e.pipeline.GetReleased()
	})
	if err != nil {
		return err
	}
	defer func() {
		_ = e.stage(func() error { delete(e.watchers, w); return nil }) // A stopped engine notifies nobody.
	}()
	if _, err := receive(ctx, e, released); err != nil {
		return err
	}
	for {
		if err := send(response); err != nil {
			return err
		}
		if _, err := receive(ctx, e, w.available); err != nil {
			return err
		}
		w.mu.Lock()
		hasOverflowed := w.hasOverflowed
		response, w.changes = &pb.WatchRostersResponse{Changes: w.changes}, nil
		w.mu.Unlock()
		if hasOverflowed {
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the reader fell more than %d roster changes behind", maxWatchBacklog)
		}
	}
}

func (e *Engine) newRosterChange(r *room, entry *roster.Entry, reason pb.LeaveReason) *pb.RosterChange {
	return &pb.RosterChange{RoomId: r.ID, MembershipId: entry.ID[:], UserId: entry.UserID, DeviceId: entry.Content.GetDeviceId(), LeaveReason: reason, ChangedAtUs: int64(e.now)}
}

func (e *Engine) appendRoster(response *pb.WatchRostersResponse, r *room) {
	for entry := range r.Own.Entries.ListEntries() {
		if !entry.WasListed() && r.Own.Entries.IsAbsent(entry) {
			response.AbsentMembers = append(response.AbsentMembers, e.newRosterChange(r, entry, 0))
		}
	}
	for entry := range r.Roster.ListPublished() {
		if entry.WasListed() {
			response.Changes = append(response.Changes, e.newRosterChange(r, entry, 0))
		}
	}
}

func (e *Engine) notifyWatchers(r *room, changes []roster.Change) {
	if len(e.watchers) == 0 || len(changes) == 0 {
		return
	}
	var encoded []*pb.RosterChange
	for _, change := range changes {
		if !change.IsListingChange && !change.IsRemoval() {
			continue
		}
		if change.IsUpdate && !change.Entry.IsListed() {
			change.LeaveReason = pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
		}
		encoded = append(encoded, e.newRosterChange(r, change.Entry, change.LeaveReason))
	}
	if len(encoded) == 0 {
		return
	}
	e.pipeline.AddEffect(func() {
		now := int64(e.options.Clock.Now())
		for _, change := range encoded {
			change.ChangedAtUs = now
		}
	})
	for w := range e.watchers {
		if w.isWatching(r) {
			e.pipeline.AddEffect(func() { w.enqueue(encoded) })
		}
	}
}
