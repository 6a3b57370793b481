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
	errLateCommit    = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server or the reader was stalled, and the roster changes that had not been sent are out of date")
	errStalledCommit = apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "a write has not become durable within %v, so the server can report no change", limits.LinkTimeout)
	errOutdatedRead  = errors.New("inherited evidence became outdated during the commit of the first response")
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
	// withheld is read by iterations only while the stream's goroutine waits for them.
	withheld withheldAdditions

	mu      sync.Mutex
	changes []datedChange
	// err ends the stream.
	err error
}

func (w *watcher) enqueue(changes []datedChange) {
	w.mu.Lock()
	switch {
	case w.err != nil:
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
	for startedAt := s.rooms.Clock.Now(); ; {
		if err := streamRosters(ctx, s, request, startedAt, send); !errors.Is(err, errOutdatedRead) {
			return err
		}
	}
}

// streamRosters is one attempt of a WatchRosters that began at startedAt. It has sent nothing if it returns errOutdatedRead.
func streamRosters(ctx context.Context, s *Service, request *pb.WatchRostersRequest, startedAt clock.Time, send func(*pb.WatchRostersResponse) error) error {
	w := &watcher{
		roomIDs: make(rooms.Selection, len(request.GetRoomIds())), includesUpdates: request.GetIncludesUpdates(), available: make(chan struct{}, 1),
		awaited: make(map[string]map[string]*roster.Entry), withheld: withheldAdditions{},
	}
	for _, roomID := range request.GetRoomIds() {
		w.roomIDs[roomID] = true
	}
	var first firstResponse
	// The start also fails if ctx ends during the iteration that adds the watcher.
	defer func() {
		if first.released != nil {
			_ = s.host.Run(context.WithoutCancel(ctx), func() error { s.watchers.removeWatcher(w); return nil }) // A stopped engine notifies nobody.
		}
	}()
	if err := w.startWatch(ctx, s, &first, startedAt); err != nil {
		return err
	}
	now := s.rooms.Clock.Now()
	if isOutdated(first.readAt, now) {
		return errLateCommit
	}
	if isOutdated(first.inheritedEvidenceAt, now) {
		return errOutdatedRead
	}
	selected, withheld, err := w.withheld.selectChanges(first.listings, now)
	response := &pb.WatchRostersResponse{Changes: selected, AbsentMembers: append(first.absentMembers, withheld...)}
	first.listings, first.absentMembers = nil, nil
	for repeatAt := now; err == nil; {
		if err := send(response); err != nil {
			return err
		}
		timeout := limits.WatchKeepAliveInterval
		if len(w.withheld) > 0 {
			timeout = evidencePollInterval
			if now = s.rooms.Clock.Now(); now >= repeatAt {
				repeatAt, err = now.Add(evidencePollInterval), w.repeatAdditions(ctx, s)
			}
		}
		if err == nil {
			err = s.waitForChanges(ctx, w.available, timeout)
		}
		if err == nil {
			response, err = w.takeResponse(s.rooms.Clock)
		}
	}
	return err
}

// firstResponse is what a stream has read of its rooms.
type firstResponse struct {
	listings      []datedChange
	absentMembers []*pb.RosterChange
	readAt        clock.Time
	// inheritedEvidenceAt is the oldest evidence for which awaitsRenewal held, or readAt.
	inheritedEvidenceAt clock.Time
	// released is nil until the watcher is added. It is closed once the read is durable.
	released <-chan struct{}
}

// startWatch fills first and adds w, and returns once that is durable. It waits for recent evidence of every origin: up to cutOffWait,
// and after a failover of either server while awaitsRenewal holds (P8).
func (w *watcher) startWatch(ctx context.Context, s *Service, first *firstResponse, startedAt clock.Time) error {
	for {
		err := s.host.RunWithRosters(ctx, w.roomIDs, func() {
			now := s.rooms.Now
			first.inheritedEvidenceAt = now
			for _, r := range rooms.ListSelected(w.roomIDs, s.rooms.Loaded) {
				for _, o := range r.Origins {
					if o.Entries.CountShown() == 0 {
						continue
					}
					evidenceAt := getEvidenceTime(o, startedAt, now)
					isAwaited := awaitsRenewal(r, o, evidenceAt, startedAt, now)
					if isOutdated(evidenceAt, now) && (isAwaited || now.Sub(startedAt) < cutOffWait) {
						return
					}
					if isAwaited {
						first.inheritedEvidenceAt = min(first.inheritedEvidenceAt, evidenceAt)
					}
				}
			}
			for _, r := range rooms.ListSelected(w.roomIDs, s.rooms.Loaded) {
				s.appendRoster(w, first, &Room{r}, startedAt)
				s.rooms.RecordStep()
			}
			for roomID := range rooms.ListSelected(w.roomIDs, s.rooms.Loads) {
				s.appendStoredMembers(w, first, roomID)
			}
			for roomID, entries := range s.rooms.Deferred.ListRosters(w.roomIDs) {
				for index := range entries {
					first.listings = append(first.listings, datedChange{RosterChange: s.newListing(roomID, &entries[index]), evidenceAt: s.rooms.Now})
				}
			}
			s.watchers.addWatcher(w)
			first.released, first.readAt = s.rooms.Pipeline.GetReleased(), s.rooms.Now
		})
		if err != nil {
			return err
		}
		if first.released != nil {
			return s.host.Wait(ctx, first.released)
		}
		if err := waitForEvidence(ctx, s.host); err != nil {
			return err
		}
	}
}

// takeResponse must directly precede the write.
func (w *watcher) takeResponse(source clock.Clock) (*pb.WatchRostersResponse, error) {
	w.mu.Lock()
	changes, err := w.changes, w.err
	w.changes = nil
	w.mu.Unlock()
	if err != nil {
		return nil, err
	}
	selected, _, err := w.withheld.selectChanges(changes, source.Now())
	return &pb.WatchRostersResponse{Changes: selected}, err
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

func (s *Service) newRosterChange(roomID string, entry *roster.Entry, reason pb.LeaveReason) *pb.RosterChange {
	return &pb.RosterChange{RoomId: roomID, MembershipId: entry.ID[:], UserId: entry.UserID, DeviceId: entry.Content.GetDeviceId(), LeaveReason: reason, ChangedAtUs: int64(s.rooms.Now)}
}

// newListing returns the change that puts entry on the roster, or updates it.
func (s *Service) newListing(roomID string, entry *roster.Entry) *pb.RosterChange {
	change := s.newRosterChange(roomID, entry, 0)
	change.IsSender, change.MaySend, change.IdentityKey = entry.IsSender(), entry.MaySend(), entry.Content.IdentityKey
	return change
}

func (s *Service) appendRoster(w *watcher, response *firstResponse, r *Room, startedAt clock.Time) {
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
	for _, o := range r.Origins {
		evidenceAt := getEvidenceTime(o, startedAt, s.rooms.Now)
		for entry := range o.Entries.ListEntries() {
			if entry.WasListed() {
				response.listings = append(response.listings, datedChange{RosterChange: s.newListing(r.ID, entry), evidenceAt: evidenceAt})
			}
		}
	}
}

// appendStoredMembers reports the members of a room that is still loading as absent. If they were
// omitted, the watcher would conclude that they had left.
func (s *Service) appendStoredMembers(w *watcher, response *firstResponse, roomID string) {
	stored, err := s.rooms.GetStore().ReadRoomWithoutGraph(store.HashRoomID(roomID))
	s.rooms.CheckStore(err)
	for _, live := range stored.LiveEntries {
		s.appendAbsentMember(w, response, roomID, &roster.Entry{ID: live.MembershipID, UserID: live.Body.Sender, Content: live.Body.GetCallEntry()})
	}
}

func (s *Service) appendAbsentMember(w *watcher, response *firstResponse, roomID string, entry *roster.Entry) {
	response.absentMembers = append(response.absentMembers, s.newRosterChange(roomID, entry, 0))
	if w.awaited[roomID] == nil {
		w.awaited[roomID] = make(map[string]*roster.Entry)
	}
	w.awaited[roomID][string(entry.ID[:])] = entry
}

// expireAwaitedMembers follows the changes of a room. Once the room has caught up, it reports the absent members of
// other servers that have not returned as expired. One of this server is awaited until its resume or its leave, for which
// the roster has no change if it was already hidden.
func (s *Service) expireAwaitedMembers(w *watcher, roomID string, changes []datedChange) {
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
	var expired []datedChange
	for key, entry := range awaited {
		reason := pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED
		if event.GetServerName(entry.UserID) == s.rooms.ServerName {
			if r.Own.Entries.Find(entry.ID) != nil {
				continue
			}
			reason = cmp.Or(r.FindLeaveReason(entry.ID), reason)
		}
		delete(awaited, key)
		expired = append(expired, datedChange{RosterChange: s.newRosterChange(roomID, entry, reason)})
	}
	if len(awaited) == 0 {
		delete(w.awaited, roomID)
	}
	if len(expired) > 0 {
		s.rooms.Pipeline.AddEffect(func() { w.enqueue(expired) })
	}
}

func (s *Service) notifyWatchers(roomID string, changes []roster.Change) {
	watchers := s.watchers.listWatchers(roomID)
	if len(watchers) == 0 {
		return
	}
	var encoded []datedChange
	r := s.rooms.Loaded[roomID]
	needsUpdates := slices.ContainsFunc(watchers, func(w *watcher) bool { return w.includesUpdates })
	for _, change := range changes {
		switch isListed := change.Entry.IsListed(); {
		case change.LeaveReason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED && !change.IsListingChange:
			// Only devices were shown this absent member. It is still awaited, until its resume or its leave.
		case change.IsRemoval(), change.IsListingChange && !isListed:
			encoded = append(encoded, datedChange{RosterChange: s.newRosterChange(roomID, change.Entry, cmp.Or(change.LeaveReason, pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED))})
		case change.IsListingChange, isListed && needsUpdates && change.IsUpdate:
			listing := s.newListing(roomID, change.Entry)
			listing.IsUpdate = !change.IsListingChange
			encoded = append(encoded, datedChange{RosterChange: listing, evidenceAt: r.FindOrigin(change.Entry.Origin.Source.Name).GetEvidenceTime(s.rooms.Now, true)})
		}
	}
	for _, w := range watchers {
		s.expireAwaitedMembers(w, roomID, encoded)
	}
	if len(encoded) == 0 {
		return
	}
	s.rooms.Pipeline.AddEffect(func() {
		now := s.rooms.Clock.Now()
		for _, change := range encoded {
			change.ChangedAtUs = int64(now)
		}
	})
	for _, w := range watchers {
		s.rooms.Pipeline.AddEffect(func() { w.enqueue(encoded) })
	}
}
