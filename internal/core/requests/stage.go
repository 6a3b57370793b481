package requests

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	kindFloor   = pb.GrantKind_GRANT_KIND_FLOOR
	kindNext    = pb.GrantKind_GRANT_KIND_NEXT
	kindSilence = pb.GrantKind_GRANT_KIND_SILENCE
	kindHand    = pb.GrantKind_GRANT_KIND_HAND
)

// StageRequests executes the requests of StageService.
type StageRequests struct{ Service *Service }

// stageChange is a request that gives and revokes the same kinds for each of its users.
type stageChange struct {
	roomID, moderatorID string
	// typedID is empty for all users, or with takesNextHand for the owner of the first hand.
	typedID          string
	takesNextHand    bool
	granted, revoked []pb.GrantKind
	// revokedForAll is revoked first. It is an event of its own, so that it outlasts the erasure of the user.
	revokedForAll []pb.GrantKind
	durationMs    uint32
}

// GiveFloor executes request for moderatorID, as do the next three methods.
func (s StageRequests) GiveFloor(ctx context.Context, moderatorID string, request *pb.GiveFloorRequest) (*pb.Receipt, error) {
	if maxMs := limits.MaxGrantDuration.Milliseconds(); int64(request.DurationMs) > maxMs {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "duration_ms is %d, expected at most %d", request.DurationMs, maxMs)
	}
	change := stageChange{
		roomID: request.RoomId, moderatorID: moderatorID, typedID: request.UserId, takesNextHand: request.UserId == "",
		granted: []pb.GrantKind{kindFloor}, revoked: []pb.GrantKind{kindHand, kindNext}, durationMs: request.DurationMs,
	}
	if !request.KeepsOthers {
		change.revokedForAll = []pb.GrantKind{kindFloor}
	}
	return s.commitChange(ctx, change)
}

func (s StageRequests) TakeFloor(ctx context.Context, moderatorID string, request *pb.TakeFloorRequest) (*pb.Receipt, error) {
	ctx = s.Service.describeFloorRevocation(request.RoomId, moderatorID, request.UserId).attachTo(ctx)
	return s.commitChange(ctx, stageChange{roomID: request.RoomId, moderatorID: moderatorID, typedID: request.UserId, revoked: []pb.GrantKind{kindFloor}})
}

func (s StageRequests) SetSilenced(ctx context.Context, moderatorID string, request *pb.SetSilencedRequest) (*pb.Receipt, error) {
	if request.UserId == "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user_id is empty; raise send_level to silence everyone")
	}
	change := stageChange{roomID: request.RoomId, moderatorID: moderatorID, typedID: request.UserId, revoked: []pb.GrantKind{kindSilence}}
	if request.IsSilenced {
		ctx = s.Service.describeSilence(request.RoomId, moderatorID, request.UserId).attachTo(ctx)
		change.granted, change.revoked = change.revoked, []pb.GrantKind{kindFloor, kindHand, kindNext}
	}
	return s.commitChange(ctx, change)
}

func (s StageRequests) LowerHand(ctx context.Context, moderatorID string, request *pb.LowerHandRequest) (*pb.Receipt, error) {
	return s.commitChange(ctx, stageChange{roomID: request.RoomId, moderatorID: moderatorID, typedID: request.UserId, revoked: []pb.GrantKind{kindHand, kindNext}})
}

func (s StageRequests) commitChange(ctx context.Context, change stageChange) (*pb.Receipt, error) {
	var result *pb.ModerationResult
	receipt, err := s.Service.commitRequest(ctx, func() (committed *event.Event, err error) {
		r, err := s.Service.findJoinedRoom(change.roomID, change.moderatorID)
		if err != nil {
			return nil, err
		}
		// The stamp must exceed those of the other servers' grants and hands.
		if err := cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.RemoveFromCall)); err != nil {
			return nil, err
		}
		if result, err = change.selectUsers(r); err != nil {
			return nil, r.checkRefusal(err)
		}
		var grants []*pb.CallGrant
		if change.revokedForAll != nil {
			grants = append(grants, &pb.CallGrant{RevokedKinds: change.revokedForAll})
		}
		for _, userID := range result.UserIds {
			grants = append(grants, &pb.CallGrant{UserId: userID, GrantedKinds: change.granted, RevokedKinds: change.revoked, DurationMs: change.durationMs})
		}
		if len(result.UserIds) == 0 {
			grants = append(grants, &pb.CallGrant{RevokedKinds: change.revoked})
		}
		for _, content := range grants {
			if committed, err = r.Stage.CommitGrant(change.moderatorID, content); err != nil {
				return nil, err
			}
		}
		// Only a moderator's request makes a member NEXT. A raised hand alone would let anyone send keys to the whole call.
		if first := r.findFirstHand(); first != nil && first.Stage.Role == pb.StageRole_STAGE_ROLE_AUDIENCE {
			_, err = r.Stage.CommitGrant(change.moderatorID, &pb.CallGrant{UserId: first.UserID, GrantedKinds: []pb.GrantKind{kindNext}})
		}
		return committed, err
	})
	return attachResult(receipt, result), err
}

// selectUsers authorises the change, and returns its users. There are none if it is for all users.
func (c *stageChange) selectUsers(r *Room) (result *pb.ModerationResult, err error) {
	switch err := r.Stage.RequireVersion(); {
	case !r.isModerator(c.moderatorID):
		return nil, r.newNoModeratorError(c.moderatorID)
	case err != nil:
		return nil, err
	case len(c.granted) > 0 && !r.Stage.Exists():
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "room %s has no stage: set send_level first, to 0 if everyone else may send", r.ID)
	case c.takesNextHand:
		first := r.findFirstHand()
		if err := r.requireListedHands(first); err != nil {
			return nil, err
		}
		if first == nil {
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no hand is raised in room %s", r.ID)
		}
		return &pb.ModerationResult{UserIds: []string{first.UserID}, IsKnownUser: true}, c.checkCapacity(r)
	case c.typedID == "":
		return &pb.ModerationResult{IsKnownUser: true}, nil
	}
	if result, err = r.resolveMember(c.moderatorID, c.typedID, []pb.RoomMembership{pb.RoomMembership_ROOM_MEMBERSHIP_JOIN}); err != nil {
		return nil, err
	}
	if !result.IsKnownUser && slices.Contains(c.granted, kindFloor) {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q is not in room %s", c.typedID, r.ID)
	}
	for _, userID := range result.UserIds {
		if err := c.checkLevel(r, userID); err != nil {
			return nil, err
		}
	}
	return result, c.checkCapacity(r)
}

func (c *stageChange) checkCapacity(r *Room) error {
	changesSilence := slices.Contains(c.granted, kindSilence) || slices.Contains(c.revoked, kindSilence)
	return r.Stage.CheckCapacity(c.moderatorID, c.moderatorID == r.getOwnership().GetOwner(), changesSilence)
}

// checkLevel fails if the change would begin or end a silence of userID, unless the moderator has a higher level.
func (c *stageChange) checkLevel(r *Room, userID string) error {
	endsSilence := (slices.Contains(c.granted, kindFloor) || slices.Contains(c.revoked, kindSilence)) && r.Stage.IsSilenced(userID)
	if settings := r.GetSettings(); (endsSilence || slices.Contains(c.granted, kindSilence)) && settings.GetUserLevel(userID) >= settings.GetUserLevel(c.moderatorID) {
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "%s needs a power level above that of %s to begin or end that user's silence", c.moderatorID, userID)
	}
	return nil
}

// listHands returns the entries of the queue in no particular order.
func (r *Room) listHands() (raised []*roster.Entry) {
	r.Stage.Refresh()
	for entry := range r.Roster.ListEntries() {
		if entry.Stage.HandRaisedAtUs != 0 && entry.IsListed() {
			raised = append(raised, entry)
		}
	}
	return raised
}

// requireListedHands fails while the devices' queue has a hand that listHands omits, because its device has yet to resume. That resume
// changes no queue_version, so a partial list would stay on display. Only the hands before lastEntry count, unless that is nil.
func (r *Room) requireListedHands(lastEntry *roster.Entry) error {
	isOmitted := func(entry *roster.Entry) bool {
		return entry.Stage.HandRaisedAtUs != 0 && !entry.IsListed() && (lastEntry == nil || roster.CompareHands(entry, lastEntry) < 0)
	}
	hasOmittedHand := slices.ContainsFunc(r.Call.RetainedEntries, isOmitted)
	if r.Own.Entries.GetAbsences() != nil {
		for entry := range r.Own.Entries.ListEntries() {
			hasOmittedHand = hasOmittedHand || entry.IsShown() && isOmitted(entry)
		}
	}
	if hasOmittedHand {
		return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "a member of room %s has a raised hand, and its device has yet to resume after an outage", r.ID)
	}
	return nil
}

// sortHands sorts by roster.CompareHands. It copies the times first, since a comparison of two entries costs two cache misses.
func sortHands(raised []*roster.Entry) {
	type hand struct {
		raisedAtUs int64
		entry      *roster.Entry
	}
	hands := make([]hand, len(raised))
	for index, entry := range raised {
		hands[index] = hand{entry.Stage.HandRaisedAtUs, entry}
	}
	slices.SortFunc(hands, func(a, b hand) int {
		if a.raisedAtUs == b.raisedAtUs {
			return roster.CompareHands(a.entry, b.entry)
		}
		return cmp.Compare(a.raisedAtUs, b.raisedAtUs)
	})
	for index := range hands {
		raised[index] = hands[index].entry
	}
}

// findFirstHand returns nil if the queue is empty.
func (r *Room) findFirstHand() *roster.Entry {
	if raised := r.listHands(); len(raised) > 0 {
		return slices.MinFunc(raised, roster.CompareHands)
	}
	return nil
}

// ListHands returns the queue to a member or an attendee.
func (s StageRequests) ListHands(ctx context.Context, userID string, request *pb.ListHandsRequest) (*pb.ListHandsResponse, error) {
	response := &pb.ListHandsResponse{}
	var incomplete error
	err := s.Service.readRoom(ctx, request.RoomId, userID, func(r *Room) {
		raised := r.listHands()
		sortHands(raised)
		incomplete, response.HandCount = cmp.Or(r.RequireRoster(true), r.requireListedHands(nil)), uint32(len(raised))
		response.Entries = make([]*pb.RosterEntry, min(response.HandCount, cmp.Or(request.Limit, response.HandCount)))
		wallTime := s.Service.rooms.Clock.WallTime()
		for index := range response.Entries {
			response.Entries[index] = s.Service.describeEntry(raised[index], wallTime)
		}
	})
	if err = cmp.Or(err, incomplete); err != nil {
		return nil, err
	}
	return response, nil
}

// EndCall ends every membership and every grant. With closesCall, it first raises join_call_level to that of a moderator.
func (s StageRequests) EndCall(ctx context.Context, roomID, userID string, closesCall bool) (*pb.Receipt, error) {
	ctx = s.Service.describeCallEnd(roomID, userID, closesCall).attachTo(ctx)
	result := &pb.ModerationResult{}
	receipt, err := s.Service.commitControls(ctx, roomID, userID, s.Service.findJoinedRoom, func(r *Room, commit func(*pb.Event, error) error) error {
		if err := r.CheckRequest(roomsync.RemoveFromCall); err != nil {
			return commit(nil, err)
		}
		result.EndedMembershipCount = max(result.EndedMembershipCount, uint32(r.countAdmittedEntries(func(*roster.Entry) bool { return true })))
		if settings := r.GetSettings(); closesCall && settings.GetNumber(roomgraph.JoinCallLevel) < roomgraph.ModeratorLevel {
			body, err := settings.BuildChange(userID, roomgraph.JoinCallLevel.Name, strconv.Itoa(roomgraph.ModeratorLevel))
			if err := commit(body, cmp.Or(r.Stage.RequireVersion(), err)); err != nil {
				return err
			}
		}
		err := commit(r.buildRemoval(userID, "", ""), nil)
		if err == nil && r.Stage.IsInUse() {
			_, err = r.Stage.CommitGrant(userID, &pb.CallGrant{RevokedKinds: []pb.GrantKind{kindFloor, kindNext, kindSilence, kindHand}})
		}
		return err
	})
	return attachResult(receipt, result), err
}
