package rooms

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/grant"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Stage applies the settings send_level and join_call_level, and the room's grants, to every entry. Package grant has the rules.
type Stage struct {
	room *Room
	// grants is nil until loadGrants, so a room without a stage or a hand reads none.
	grants *grant.Table
	// hasNoStoredGrants is store.Room.HasNoGrants at the load.
	hasNoStoredGrants bool
	// policy is nil after a change of the resolved state.
	policy *stagePolicy
	// isStale is set while roster.Entry.Stage may be out of date.
	isStale bool
	// isSuspended is isSuspensionDue as of the last Refresh.
	isSuspended bool
	// awaitsParents is set if a role may depend on a control parent of a grant that the graph lacks.
	awaitsParents bool
	// mayHaveInversion is set if a grant has been added, or the policy has changed, since repairInversions, or if that has left an inversion.
	mayHaveInversion bool
	// nextExpiryAt is zero if no grant will expire.
	nextExpiryAt elapsed.Time
	// wallDates has the grants that loadGrants has read.
	wallDates map[event.ID]time.Time
}

type stagePolicy struct {
	grant.Policy
	joinLevel int64
	// directory is the one that Moderators reflects.
	directory *directory.Directory
}

// noStagePolicy is shared by the rooms without either setting.
var noStagePolicy = &stagePolicy{joinLevel: roomgraph.LevelOff}

func hasStageSetting(settings roomgraph.Settings) bool {
	return settings.GetNumber(roomgraph.SendLevel) != roomgraph.LevelOff || settings.GetNumber(roomgraph.JoinCallLevel) != roomgraph.LevelOff
}

func (s *Stage) getPolicy() *stagePolicy {
	if s.policy != nil {
		return s.policy
	}
	r := s.room
	settings := r.GetSettings()
	if s.policy = noStagePolicy; !hasStageSetting(settings) {
		return s.policy
	}
	sendLevel, joinLevel := settings.GetNumber(roomgraph.SendLevel), settings.GetNumber(roomgraph.JoinCallLevel)
	state, levels, moderators := r.GetState(), map[string]int64{}, map[string]bool{}
	maps.Copy(levels, state.GetPowerLevels().GetUsers())
	for _, userID := range state.ListModerators() {
		levels[userID] = settings.GetUserLevel(userID)
		moderators[userID] = state.GetMembership(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_BAN && !r.IsRevoked(event.GetServerName(userID))
	}
	s.policy = &stagePolicy{grant.Policy{HasStage: sendLevel != roomgraph.LevelOff, SendLevel: sendLevel, Levels: levels, Moderators: moderators, GetLevelAt: s.getLevelAt, HasLostGrants: s.hasLostGrants}, joinLevel, r.table.Directory.Get()}
	return s.policy
}

// Exists reports whether the room has a send_level.
func (s *Stage) Exists() bool { return s.getPolicy().HasStage }

// getLevelAt is grant.Policy.GetLevelAt. Until the graph has parentIDs, it returns the present level.
func (s *Stage) getLevelAt(userID string, parentIDs [][]byte) int64 {
	settings := s.room.GetSettings()
	if len(parentIDs) == 0 || !settings.Graph.HasAllEvents(parentIDs) {
		s.awaitsParents = true
		return settings.GetUserLevel(userID)
	}
	return settings.GetUserLevelAt(userID, parentIDs)
}

// hasLostGrants is grant.Policy.HasLostGrants. A missing parent may follow the demotion, so the grant is suspended until it arrives.
func (s *Stage) hasLostGrants(userID string, parentIDs [][]byte) bool {
	state := s.room.GetState()
	hasLost := roomgraph.Endings{Graph: state, ParentIDs: parentIDs}.HasLostGrants(userID)
	s.awaitsParents = s.awaitsParents || hasLost && !state.HasAllEvents(parentIDs)
	return hasLost
}

// observeUpdate follows each update of the graph. An event that is revoked on arrival changes no state, but can authorise a grant,
// end it, or be its parent.
func (s *Stage) observeUpdate(changes []roomgraph.Change, mayChangeAuthority, hasAttached bool) {
	state, isAffected := s.room.GetState(), mayChangeAuthority || hasAttached && s.awaitsParents
	for _, change := range changes {
		isAffected = isAffected || change.Type != roomgraph.TypeCallRemoval && (change.Type != roomgraph.TypeMember || state.WasModerator(change.UserID))
	}
	if isAffected {
		s.policy, s.awaitsParents = nil, false
	}
	if !isAffected && !hasAttached || s.grants == nil && !s.Exists() {
		return
	}
	authorized := s.loadGrants().AuthorizeSenders(state.WasModerator)
	for _, current := range authorized {
		s.observeAuthorizedGrant(current.Event)
	}
	if isAffected || len(authorized) > 0 {
		s.isStale, s.mayHaveInversion = true, true
		s.room.MarkDirty()
	}
	if slices.ContainsFunc(authorized, func(current *grant.Grant) bool { return grant.ChangesGuestBan(current.CallGrant) }) {
		s.applyGuestBans()
	}
}

// getExclusion is the stage's part of Room.GetExclusion.
func (s *Stage) getExclusion(entry *roster.Entry) pb.LeaveReason {
	switch policy := s.getPolicy(); {
	case policy.Levels[entry.UserID] < policy.joinLevel:
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case policy.HasStage && !entry.Content.EnforcesStage && entry.Origin == s.room.Own.Entries:
		return pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED // The device rejoins, and the refusal names its SDK.
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// CheckJoin refuses a device whose entry getExclusion would hide.
func (s *Stage) CheckJoin(userID string, enforcesStage bool, request roomsync.Request) error {
	var refusal *apierror.Error
	switch r, policy := s.room, s.getPolicy(); {
	case policy.HasStage && !enforcesStage:
		refusal = apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "room %s has a stage (send_level), which an SDK of release 0.3 cannot enforce: upgrade the application's SDK", r.ID)
	case policy.Levels[userID] < policy.joinLevel:
		refusal = apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "the call of room %s is closed: %s has power level %d, and join_call_level is %d", r.ID, userID, policy.Levels[userID], policy.joinLevel).
			WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_CALL_CLOSED})
	default:
		return nil
	}
	return cmp.Or(s.room.CheckIdle(), s.room.RequireOperation(roomsync.RefuseJoin, request), error(refusal))
}

// IsSilenced reports whether a silence of userID is in force, even if a floor hides it.
func (s *Stage) IsSilenced(userID string) bool {
	return s.Exists() && s.loadGrants().FindSilence(&s.getPolicy().Policy, userID, s.getTime()) != nil
}

// previewJoin returns what the stage would do with a join of userID.
func (s *Stage) previewJoin(userID string) (isClosed, forbidsSending bool) {
	policy := s.getPolicy()
	return policy.Levels[userID] < policy.joinLevel, policy.HasStage && !event.MaySend(s.loadGrants().DeriveStage(&policy.Policy, userID, 0, s.getTime()).Role)
}

func (s *Stage) loadGrants() *grant.Table {
	if s.grants == nil {
		// Only a loaded table writes these rows, so the open batch has none.
		var stored []store.CurrentGrant
		if !s.hasNoStoredGrants {
			var err error
			stored, err = store.ListCurrentGrants(s.room.table.Store, s.room.Hash)
			s.room.table.CheckStore(err)
		}
		s.grants, s.isStale, s.wallDates = &grant.Table{}, true, map[event.ID]time.Time{}
		for _, current := range stored {
			s.addGrant(current.Event)
			s.wallDates[current.Event.ID] = current.WallDate
		}
		s.markOverdueFloors()
	}
	return s.grants
}

func (s *Stage) addGrant(added *event.Event) (isAuthorized bool) {
	s.grants.Clock.AdvanceLimit(s.room.table.Clock.WallTime())
	isAuthorized = s.grants.Add(added, elapsed.Time(added.Signed.RemovalElapsedUs), s.room.GetState().WasModerator(added.Body.Sender))
	s.isStale, s.mayHaveInversion = s.isStale || isAuthorized, s.mayHaveInversion || isAuthorized
	return isAuthorized
}

// applyGrant dates a new event with a CallGrant, and must precede its storage.
func (s *Stage) applyGrant(applied *event.Event) {
	t := s.room.table
	now := t.GetElapsedTime()
	datedAt := min(elapsed.Time(applied.Signed.RemovalElapsedUs), now)
	if datedAt <= 0 { // This server has just signed it, or the peer has not stated its elapsed clock yet.
		datedAt = now.Add(-max(t.Clock.WallTime().Sub(time.UnixMilli(applied.Body.CreatedAtMs)), 0))
	}
	applied.Signed.RemovalElapsedUs = int64(datedAt)
	t.RequestCheckpoints()
	s.loadGrants()
	t.GetWrites().PutCurrentGrant(s.room.Hash, store.GetEventKey(applied), t.Clock.WallTime().Add(datedAt.Sub(now)))
	if s.addGrant(applied) {
		s.observeAuthorizedGrant(applied)
	}
	s.deleteRemovedGrants()
	if grant.ChangesGuestBan(applied.Body.GetCallGrant()) {
		s.applyGuestBans()
	}
}

func (s *Stage) applyGuestBans() {
	s.room.applyExclusions()
	for _, o := range s.room.Origins {
		s.room.table.admitEligible(o)
	}
}

// FindGrant returns the grant that gives userID kind now, or nil. Its sender may be a former moderator.
func (s *Stage) FindGrant(kind pb.GrantKind, userID string) *grant.Grant {
	return s.loadGrants().FindGranted(kind, userID, s.getTime())
}

func (s *Stage) deleteRemovedGrants() {
	for _, removed := range s.grants.TakeRemoved() {
		store.DeleteCurrentGrant(s.room.table.GetWrites(), s.room.Hash, store.GetEventKey(removed.Event))
	}
}

// removeGrant follows the deletion of a grant. r may be nil.
func (r *Room) removeGrant(id event.ID) {
	if r != nil && r.Stage.grants != nil && r.Stage.grants.Remove(id) {
		r.Stage.isStale = true
		r.MarkDirty()
	}
}

// updateEntry follows each new content of an entry.
func (s *Stage) updateEntry(entry *roster.Entry) {
	policy, handUs := s.getPolicy(), entry.Content.HandRaisedAtUs
	if !policy.HasStage && (handUs == 0 || s.room.GetState().GetVersion() < event.RoomVersion4) {
		entry.SetStage(roster.Stage{})
		return
	}
	s.loadGrants().Clock.ObserveHand(handUs)
	stage := s.grants.DeriveStage(&policy.Policy, entry.UserID, handUs, s.getTime())
	if s.isSuspended && event.MaySend(stage.Role) {
		stage.Role = pb.StageRole_STAGE_ROLE_AUDIENCE
	}
	entry.SetStage(stage)
}

// suspensionDelay is the age of Roster.ConfirmationLimit from which nobody on a stage may send, since anyone may have lost that right.
// P9: the limit is up to 1 s after the restriction, and devices decrypt for 5 s more.
const suspensionDelay = 3 * time.Second

func (s *Stage) isSuspensionDue() bool {
	limit := s.room.Roster.ConfirmationLimit
	return limit != 0 && s.room.table.Now.Sub(limit) >= suspensionDelay && s.Exists()
}

// getTime does not fix the elapsed clock, which may yet learn of a downtime.
func (s *Stage) getTime() elapsed.Time { return s.room.table.ElapsedClock.PeekTimeAt(s.room.table.Now) }

func (s *Stage) isExpiryDue() bool { return s.nextExpiryAt != 0 && s.getTime() >= s.nextExpiryAt }

// Refresh brings roster.Entry.Stage up to date. It visits each entry once for all grants of a batch.
func (s *Stage) Refresh() {
	r := s.room
	if s.policy != nil && s.policy.HasStage && s.policy.directory != r.table.Directory.Get() {
		s.policy, s.isStale = nil, true
	}
	if s.isSuspended != s.isSuspensionDue() {
		s.isSuspended, s.isStale = !s.isSuspended, true
	}
	if s.markOverdueFloors(); s.isStale || s.isExpiryDue() {
		grants, oldestLoweredUs := s.loadGrants(), int64(math.MaxInt64)
		for entry := range r.Roster.ListEntries() {
			if s.updateEntry(entry); entry.Stage.HandRaisedAtUs != entry.Content.HandRaisedAtUs {
				oldestLoweredUs = min(oldestLoweredUs, entry.Content.HandRaisedAtUs)
			}
		}
		s.nextExpiryAt, s.isStale = grants.RemoveOld(s.getTime(), oldestLoweredUs), false
		s.deleteRemovedGrants()
	}
	if s.hasTimer() {
		r.markTimed()
	}
}

func (s *Stage) hasTimer() bool {
	return (s.nextExpiryAt != 0 || s.hasEarlyGrant() || s.room.Roster.ConfirmationLimit != 0 && s.Exists()) && s.room.Roster.Len() > 0
}

// runTimer reports whether it must be called again.
func (s *Stage) runTimer() bool {
	s.authorizeEarlyGrants()
	if s.markOverdueFloors() || s.isExpiryDue() || s.isSuspended != s.isSuspensionDue() {
		s.room.MarkDirty()
	}
	return s.hasTimer()
}

// RequireVersion fails in a room that can have neither hands nor grants.
func (s *Stage) RequireVersion() error {
	if version := s.room.GetState().GetVersion(); version < event.RoomVersion4 {
		return apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "room %s has version %d, and hands and the stage need version %d: upgrade the room", s.room.ID, version, event.RoomVersion4)
	}
	return nil
}

// changeHand is call.Room.ChangeHand.
func (s *Stage) changeHand(entry *roster.Entry, update *pb.Update) (raisedAtUs int64, err error) {
	switch update.Hand {
	case pb.HandChange_HAND_CHANGE_UNSPECIFIED:
		return entry.Content.HandRaisedAtUs, nil
	case pb.HandChange_HAND_CHANGE_LOWER:
		return 0, nil
	case pb.HandChange_HAND_CHANGE_RAISE:
		if err := s.RequireVersion(); err != nil {
			return 0, err
		}
		if s.updateEntry(entry); entry.Stage.HandRaisedAtUs != 0 {
			return entry.Stage.HandRaisedAtUs, nil
		}
		// A device has one Update in flight, so an entry that follows its last acknowledged one is from the first copy of this one.
		if update.IsRepetition && entry.Content.HandRaisedAtUs != 0 && string(entry.EventID[:]) != string(update.PreviousEventId) {
			return entry.Content.HandRaisedAtUs, nil
		}
		return s.loadGrants().Clock.NextStamp(s.room.table.Clock.WallTime()), nil
	}
	return 0, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "hand is %d, expected 0 to %d", update.Hand, pb.HandChange_HAND_CHANGE_LOWER)
}

// IsInUse reports whether the room has a stage or a grant.
func (s *Stage) IsInUse() bool {
	return s.Exists() || s.RequireVersion() == nil && !s.loadGrants().IsEmpty()
}

// CheckCapacity fails unless this server may sign a grant of moderatorID for one user.
func (s *Stage) CheckCapacity(moderatorID string, isOwner, changesSilence bool) error {
	if grants := s.loadGrants(); !grants.HasCapacity(moderatorID, isOwner, changesSilence) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "room %s has %d current grants of this server, and %s has no share left: take all floors and lower all hands, or wait for silences to age out after a day",
			s.room.ID, grants.Count(s.room.table.ServerName), moderatorID)
	}
	return nil
}

// CommitGrant stamps and commits content, whose duration defaults to the longest. moderatorID must be a moderator.
func (s *Stage) CommitGrant(moderatorID string, content *pb.CallGrant) (*event.Event, error) {
	content.StampUs = s.loadGrants().Clock.NextStamp(s.room.table.Clock.WallTime())
	content.DurationMs = cmp.Or(content.DurationMs, uint32(limits.MaxGrantDuration.Milliseconds()))
	return s.room.CommitEvent(&pb.Event{Sender: moderatorID, Content: &pb.Event_CallGrant{CallGrant: content}})
}
