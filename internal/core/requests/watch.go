package requests

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxWatchBacklog bounds the changes queued for one watcher, beyond its first response.
const maxWatchBacklog = 500_000

var (
	errSlowReader    = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the reader fell more than %d roster changes behind", maxWatchBacklog)
	errLateCommit    = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server was stalled, and the roster changes that it had not sent are out of date")
	errStalledCommit = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "a write has not become durable within %v, so the server can report no change", limits.LinkTimeout)
)

// watcher is the queue between the commit pipeline and one WatchRosters call.
type watcher struct {
	// roomIDs is empty to watch every room.
	roomIDs         rooms.Selection
	includesUpdates bool
	// available has a value when the fields below have changed.
	available chan struct{}
	// awaited has, by room ID and membership ID, the absent members that no change has named yet. Only iterations use it.
	awaited map[string]map[string]*roster.Entry

	mu      sync.Mutex
	changes []*pb.RosterChange
	// err ends the stream.
	err error
}

func (w *watcher) enqueue(changes []*pb.RosterChange, isOutdated bool) {
	w.mu.Lock()
	switch {
	case w.err != nil:
	case isOutdated:
		w.err = errLateCommit
	case len(w.changes) > maxWatchBacklog:
		w.err = errSlowReader
	default:
		for _, change := range changes {
			if w.includesUpdates || !change.IsUpdate {
				w.changes = append(w.changes, change)
			}
		}
	}
	w.mu.Unlock()
	select {
	case w.available <- struct{}{}:
	default:
	}
}

// WatchRosters passes send every member of the rooms' rosters, and then each change, until ctx ends.
// Without room IDs it watches every room. An empty response after the first is a keep-alive.
func (s *Service) WatchRosters(ctx context.Context, request *pb.WatchRostersRequest, send func(*pb.WatchRostersResponse) error) error {
	w := &watcher{roomIDs: make(rooms.Selection, len(request.GetRoomIds())), includesUpdates: request.GetIncludesUpdates(), available: make(chan struct{}, 1), awaited: make(map[string]map[string]*roster.Entry)}
	for _, roomID := range request.GetRoomIds() {
		w.roomIDs[roomID] = true
	}
	response := &pb.WatchRostersResponse{}
	var released <-chan struct{}
	var readAt clock.Time
	err := s.host.RunWithRosters(ctx, w.roomIDs, func() {
		for _, r := range rooms.ListSelected(w.roomIDs, s.rooms.Loaded) {
			s.appendRoster(w, response, &Room{r})
			s.rooms.RecordStep()
		}
		for roomID := range rooms.ListSelected(w.roomIDs, s.rooms.Loads) {
			s.appendStoredMembers(w, response, roomID)
		}
		for roomID, entries := range s.rooms.Deferred.ListRosters(w.roomIDs) {
			for index := range entries {
				response.Changes = append(response.Changes, s.newListing(roomID, &entries[index]))
			}
		}
		s.watchers.addWatcher(w)
		released, readAt = s.rooms.Pipeline.GetReleased(), s.rooms.Now
	})
	// RunWithRosters also fails if ctx ends during the iteration that adds the watcher.
	if released != nil {
		defer func() {
			_ = s.host.Run(context.WithoutCancel(ctx), func() error { s.watchers.removeWatcher(w); return nil }) // A stopped engine notifies nobody.
		}()
	}
	if err != nil {
		return err
	}
	if err := s.host.Wait(ctx, released); err != nil {
		return err
	}
	if isOutdatedAt(readAt, s.rooms.Clock.Now()) {
		return errLateCommit
	}
	for {
		if err := send(response); err != nil {
			return err
		}
		if err := s.waitForChanges(ctx, w.available, limits.WatchKeepAliveInterval); err != nil {
			return err
		}
		w.mu.Lock()
		err := w.err
		response, w.changes = &pb.WatchRostersResponse{Changes: w.changes}, nil
		w.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// waitForChanges also returns nil when a keep-alive is due. That says that the watcher is current, so it fails instead
// while a stalled commit may hold changes back.
func (s *Service) waitForChanges(ctx context.Context, changed <-chan struct{}, keepAliveInterval time.Duration) error {
	waitContext, cancel := context.WithTimeout(ctx, keepAliveInterval)
	defer cancel()
	if err := s.host.Wait(waitContext, changed); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if s.rooms.Pipeline.GetSyncDuration(s.rooms.Clock.Now()) >= limits.LinkTimeout {
		return errStalledCommit
	}
	return ctx.Err()
}

// isOutdatedAt reports whether a roster that was read at readAt is too old to send at now. A member may have left
// during a pause or a slow commit, and adding it that late would break P3. The watcher's stream ends instead, and
// its next stream begins with the current roster.
func isOutdatedAt(readAt, now clock.Time) bool { return now.Sub(readAt) >= limits.LinkTimeout }

func (s *Service) newRosterChange(roomID string, entry *roster.Entry, reason pb.LeaveReason) *pb.RosterChange {
	return &pb.RosterChange{RoomId: roomID, MembershipId: entry.ID[:], UserId: entry.UserID, DeviceId: entry.Content.GetDeviceId(), LeaveReason: reason, ChangedAtUs: int64(s.rooms.Now)}
}

// newListing returns the change that puts entry on the roster, or updates it.
func (s *Service) newListing(roomID string, entry *roster.Entry) *pb.RosterChange {
	change := s.newRosterChange(roomID, entry, 0)
	change.IsSender, change.MaySend, change.IdentityKey = entry.IsSender(), entry.MaySend(), entry.Content.IdentityKey
	return change
}

func (s *Service) appendRoster(w *watcher, response *pb.WatchRostersResponse, r *Room) {
	// While the room catches up, its roster hides members that may still have a running lease. They are reported
	// as absent, so that an SFU keeps forwarding for them.
	isCatchingUp := r.CheckRequest(roomsync.UseState) != nil
	for entry := range r.Roster.ListEntries() {
		isOwn := entry.Origin == r.Own.Entries
		switch {
		case entry.WasListed():
		case isOwn && (isCatchingUp || r.Own.Entries.IsAbsent(entry)), isCatchingUp && r.GetState().GetMembership(entry.UserID) != pb.RoomMembership_ROOM_MEMBERSHIP_BAN:
			s.appendAbsentMember(w, response, r.ID, entry)
		}
	}
	for entry := range r.Roster.ListPublished() {
		if entry.WasListed() {
			response.Changes = append(response.Changes, s.newListing(r.ID, entry))
		}
	}
}

// appendStoredMembers reports the members of a room that is still loading as absent. If they were
// omitted, the watcher would conclude that they had left.
func (s *Service) appendStoredMembers(w *watcher, response *pb.WatchRostersResponse, roomID string) {
	stored, err := s.rooms.GetStore().ReadRoomWithoutGraph(store.HashRoomID(roomID))
	s.rooms.CheckStore(err)
	for _, live := range stored.LiveEntries {
		s.appendAbsentMember(w, response, roomID, &roster.Entry{ID: live.MembershipID, UserID: live.Body.Sender, Content: live.Body.GetCallEntry()})
	}
}

func (s *Service) appendAbsentMember(w *watcher, response *pb.WatchRostersResponse, roomID string, entry *roster.Entry) {
	response.AbsentMembers = append(response.AbsentMembers, s.newRosterChange(roomID, entry, 0))
	if w.awaited[roomID] == nil {
		w.awaited[roomID] = make(map[string]*roster.Entry)
	}
	w.awaited[roomID][string(entry.ID[:])] = entry
}

// expireAwaitedMembers follows the changes of a room. Once the room has caught up, it reports the absent members of
// other servers that have not returned as expired. One of this server is awaited until its resume or its leave, for which
// the roster has no change if it was already hidden.
func (s *Service) expireAwaitedMembers(w *watcher, roomID string, changes []*pb.RosterChange) {
	awaited := w.awaited[roomID]
	if awaited == nil {
		return
	}
	for _, change := range changes {
		delete(awaited, string(change.MembershipId))
	}
	r, _ := s.findRoom(roomID)
	if r == nil || r.CheckRequest(roomsync.ReadEvents) != nil {
		return
	}
	var expired []*pb.RosterChange
	for key, entry := range awaited {
		reason := pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
		if event.GetServerName(entry.UserID) == s.rooms.ServerName {
			if r.Own.Entries.Find(entry.ID) != nil {
				continue
			}
			reason = cmp.Or(r.FindLeaveReason(entry.ID), reason)
		}
		delete(awaited, key)
		expired = append(expired, s.newRosterChange(roomID, entry, reason))
	}
	if len(awaited) == 0 {
		delete(w.awaited, roomID)
	}
	if len(expired) > 0 {
		s.rooms.Pipeline.AddEffect(func() { w.enqueue(expired, false) })
	}
}

func (s *Service) notifyWatchers(roomID string, changes []roster.Change) {
	watchers := s.watchers.listWatchers(roomID)
	if len(watchers) == 0 {
		return
	}
	var encoded []*pb.RosterChange
	needsUpdates := slices.ContainsFunc(watchers, func(w *watcher) bool { return w.includesUpdates })
	for _, change := range changes {
		switch isListed := change.Entry.IsListed(); {
		case change.LeaveReason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED && !change.IsListingChange:
			// Only devices were shown this absent member. It is still awaited, until its resume or its leave.
		case change.IsRemoval(), change.IsListingChange && !isListed:
			encoded = append(encoded, s.newRosterChange(roomID, change.Entry, cmp.Or(change.LeaveReason, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED)))
		case change.IsListingChange, isListed && needsUpdates && change.IsUpdate:
			listing := s.newListing(roomID, change.Entry)
			listing.IsUpdate = !change.IsListingChange
			encoded = append(encoded, listing)
		}
	}
	for _, w := range watchers {
		s.expireAwaitedMembers(w, roomID, encoded)
	}
	if len(encoded) == 0 {
		return
	}
	finalizedAt, isOutdated := s.rooms.Now, false
	s.rooms.Pipeline.AddEffect(func() {
		now := s.rooms.Clock.Now()
		isLate := isOutdatedAt(finalizedAt, now)
		for _, change := range encoded {
			change.ChangedAtUs = int64(now)
			isOutdated = isOutdated || isLate && !change.IsUpdate && change.LeaveReason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
		}
	})
	for _, w := range watchers {
		s.rooms.Pipeline.AddEffect(func() { w.enqueue(encoded, isOutdated) })
	}
}
