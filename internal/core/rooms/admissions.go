package rooms

import (
	"cmp"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Admissions applies moderators' answers to knocks in a room.
//
// The user's home server stores an admission until it expires, and copies it into each entry of that user. Every server judges an
// entry by the resolved state and by the admission that it carries (room.Attendance.IsEligibleWith). So the order of arrival does not
// matter, and a user who has left costs the other servers nothing. See journal/decisions/roster/guests.md.
type Admissions struct {
	room *Room
	// verified caches the checks of other servers' signatures. It may have memberships that have left.
	verified map[event.MembershipID]verifiedAdmission
	// hasReviewedLinks is cleared by each change that can end a link.
	hasReviewedLinks bool
	// hasRelease04Server is whether findRelease04Server had a result in the last reviewReleases.
	hasRelease04Server bool
}

type verifiedAdmission struct {
	admission *pb.Admission
	isValid   bool
}

// NewDenialError returns a FORBIDDEN error with a Denial.
func NewDenialError(cause pb.DenialCause, format string, arguments ...any) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, format, arguments...).WithDenial(&pb.Denial{Cause: cause})
}

// GetGate returns that of the resolved state.
func (a *Admissions) GetGate() roomgraph.Gate { return a.room.Attendees.getAttendance().GetGate() }

// HasAuthority reports whether userID may decide on knocks.
func (a *Admissions) HasAuthority(userID string) bool {
	return a.room.Attendees.getAttendance().HasAuthority(userID)
}

// IsGuest is false below room version 4, where release 0.3 lets any user have such an ID.
func (a *Admissions) IsGuest(userID string) bool {
	return event.IsGuestUserID(userID) && a.room.GetState().GetVersion() >= event.RoomVersion4
}

// isMember is false for a guest, whom a member event would exempt from the guest rule.
func (a *Admissions) isMember(userID string) bool {
	return a.room.GetState().GetMembership(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN && !a.IsGuest(userID)
}

// FindBan returns the ban of a guest by a grant, which only release 0.4 writes, or nil.
func (a *Admissions) FindBan(userID string) *pb.Denial {
	if !a.IsGuest(userID) {
		return nil
	}
	if ban := a.room.Stage.FindGrant(pb.GrantKind_GRANT_KIND_GUEST_BAN, userID); ban != nil {
		return &pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_BANNED, ModeratorId: ban.Body.Sender}
	}
	return nil
}

// isEntryInRoom is Room.IsInRoom for one entry.
func (a *Admissions) isEntryInRoom(entry *roster.Entry) bool {
	return a.isMember(entry.UserID) || a.isEntryEligible(entry) && a.room.Attendees.hasServerUser(roomgraph.GetServerUserID(entry.UserID))
}

func (a *Admissions) isEntryEligible(entry *roster.Entry) bool {
	attendance := a.room.Attendees.getAttendance()
	return attendance.IsEligibleWith(entry.UserID, entry.Content.Admission, func() bool { return a.verifySignature(entry) }) && attendance.FollowsGuestBan(entry.UserID, entry.ControlParents)
}

func (a *Admissions) verifySignature(entry *roster.Entry) bool {
	r, carried := a.room, entry.Content.Admission
	if entry.Origin == r.Own.Entries {
		return true // It was checked when it arrived.
	}
	if cached := a.verified[entry.ID]; cached.admission == carried {
		return cached.isValid
	}
	keys := r.table.Directory.Get().LookupKeys(event.GetServerName(carried.ModeratorId), carried.KeyId)
	if len(keys) == 0 {
		return false // A later directory may have the key.
	}
	if a.verified == nil || len(a.verified) > 2*a.countEntries() {
		a.verified = make(map[event.MembershipID]verifiedAdmission)
	}
	a.verified[entry.ID] = verifiedAdmission{carried, event.VerifyAdmission(r.ID, entry.UserID, carried, keys)}
	return a.verified[entry.ID].isValid
}

func (a *Admissions) countEntries() (entryCount int) {
	for _, origin := range a.room.Origins {
		entryCount += origin.Entries.CountEntries()
	}
	return entryCount
}

// isUserEligible is isEntryEligible for a present or a next entry of userID. Only its home server knows whether an absent guest
// has an admission, so the others assume that it has.
func (a *Admissions) isUserEligible(userID string) bool {
	r, serverName := a.room, event.GetServerName(userID)
	switch {
	case !r.Attendees.getAttendance().IsAttendee(userID) || a.FindBan(userID) != nil:
		return false
	case a.mayEnter(userID):
		return true
	case event.IsGuestUserID(userID) && serverName != r.table.ServerName:
		return a.GetGate().GuestRule != roomgraph.GuestsAreRefused
	}
	if origin := r.FindOrigin(serverName); origin != nil {
		for entry := range origin.Entries.ListEntries() {
			if entry.UserID == userID && a.isEntryEligible(entry) {
				return true
			}
		}
	}
	return false
}

// mayEnter reports whether a new entry of userID would be eligible.
func (a *Admissions) mayEnter(userID string) bool {
	return a.room.Attendees.getAttendance().IsEligibleWith(userID, nil, nil) || a.findUsable(userID) != nil
}

// findUsable returns the stored admission of a local user, if a new entry needs one and would be eligible with it.
func (a *Admissions) findUsable(userID string) *pb.Admission {
	r, attendance := a.room, a.room.Attendees.getAttendance()
	if event.GetServerName(userID) != r.table.ServerName || !attendance.IsAttendee(userID) || attendance.IsEligibleWith(userID, nil, nil) || a.FindBan(userID) != nil {
		return nil
	}
	decision := r.table.GuestRecords.FindDecision(r.ID, userID)
	selected := a.selectAdmission(userID, decision.GetAdmission())
	if !attendance.IsEligibleWith(userID, selected, func() bool { return true }) || a.precedesLiftedBan(userID, decision) {
		return nil
	}
	// Without the moderator's heads, a removal may precede the admission.
	state, marker := r.GetState(), admission.ComputeDeviceKey(r.ID, userID, "").GetPrefix()
	if parents := decision.ControlParents; state.HasAllEvents(parents) &&
		(state.HasCallEndAfter(parents) || state.HasUserRemovalAfter(userID, []uint64{marker}, nil, parents) || a.hasEnded(userID, decision)) {
		return nil
	}
	return selected
}

// hasEnded reports whether a setting, an exit or a demotion has excluded userID since its admission, even if that was reversed or revoked.
func (a *Admissions) hasEnded(userID string, decision *pb.DecisionRecord) bool {
	endings := roomgraph.Endings{Graph: a.room.GetState(), ParentIDs: decision.ControlParents, WasApplied: func(id event.ID) bool {
		appliedAt, err := store.FindAppliedEnding(a.room.table.GetStore(), id)
		a.room.table.CheckStore(err)
		return appliedAt != 0 && appliedAt >= elapsed.Time(decision.DecidedElapsedUs)
	}}
	return a.IsGuest(userID) && endings.HasGuestRefusal() || endings.HasClosing(userID) || endings.HasExit(roomgraph.GetServerUserID(userID)) ||
		decision.Admission.LockId != nil && endings.HasLostAuthorityBehindLock(decision.Admission.ModeratorId)
}

// precedesLiftedBan keeps an unban from returning a guest's admission. The guest cannot knock before this server has the unban.
func (a *Admissions) precedesLiftedBan(userID string, decision *pb.DecisionRecord) bool {
	stage := &a.room.Stage
	age, isFound := stage.loadGrants().FindAge(pb.GrantKind_GRANT_KIND_GUEST_BAN, userID, stage.getTime())
	return isFound && a.room.table.GuestRecords.getDecisionAge(decision) > age ||
		!a.room.Attendees.getAttendance().FollowsGuestBan(userID, decision.ControlParents)
}

// AttachToEntry completes the body of a local user's event, if that is an entry.
func (a *Admissions) AttachToEntry(body *pb.Event) {
	if entry := body.GetCallEntry(); entry != nil && entry.Admission == nil {
		entry.Admission = a.signAdmission(body.Sender, a.findUsable(body.Sender))
	}
}

// CheckLink refuses the guests of link, which may be nil, unless they may knock now.
func (a *Admissions) CheckLink(link *pb.GuestLinkRecord) error {
	r, gate := a.room, a.GetGate()
	switch {
	case gate.GuestRule == roomgraph.GuestsAreRefused:
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_GUESTS_REFUSED, "room %s takes no guests, since its guest_rule is refused", r.ID)
	case link == nil:
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED, "room %s no longer has the guest link", r.ID)
	case link.IsRevoked:
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED, "guest link %s of room %s was revoked", link.LinkId, r.ID)
	case a.HasLinkLostAuthority(link):
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED, "the creator of guest link %s has ceased to be a moderator of room %s", link.LinkId, r.ID)
	case r.table.Accounts.IsDenied(link.CreatorId, ""): // Nobody else may be able to revoke the link.
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED, "the creator of guest link %s of room %s is suspended", link.LinkId, r.ID)
	case !gate.KnockWhenLocked && !gate.IsPassedBy(link.LockId):
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_NOT_INVITED, "room %s was locked after guest link %s was created", r.ID, link.LinkId)
	}
	return nil
}

// FindLink returns the link of the local guest userID, or nil.
func (a *Admissions) FindLink(userID string) *pb.GuestLinkRecord {
	if !event.IsGuestUserID(userID) || event.GetServerName(userID) != a.room.table.ServerName {
		return nil
	}
	return a.room.table.GuestRecords.FindLink(a.room.ID, event.GetGuestLinkID(userID))
}

// authorizeGuest is Room.AuthorizeJoin for a guest, who never becomes a member.
func (a *Admissions) authorizeGuest(userID string) error {
	r := a.room
	switch {
	case !r.Attendees.getAttendance().IsAttendee(userID):
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "guest %s was banned or kicked from room %s", userID, r.ID).WithDenial(r.FindDenial(userID))
	case a.FindBan(userID) != nil:
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "guest %s is banned from room %s", userID, r.ID).WithDenial(a.FindBan(userID))
	case a.mayEnter(userID):
		return a.checkUnbannedGuest(userID)
	}
	return cmp.Or(a.checkUnbannedGuest(userID), a.CheckLink(a.FindLink(userID)), newMustKnockError(userID, r.ID))
}

// findDenial returns why the attendee userID may not enter, if that is a guest.
func (a *Admissions) findDenial(userID string) *pb.Denial {
	if a.IsGuest(userID) && a.room.Attendees.getAttendance().IsAttendee(userID) {
		if err := a.authorizeGuest(userID); err != nil {
			return apierror.Encode(err).Denial
		}
	}
	return nil
}

func newMustKnockError(userID, roomID string) error {
	return NewDenialError(pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK, "user %s needs a moderator's admission to room %s, and may knock for it", userID, roomID)
}

// IsKnockListed reports whether moderators see knock, and so can admit it.
func (a *Admissions) IsKnockListed(gate roomgraph.Gate, knock *pb.Knock) bool {
	r := a.room
	return gate.TakesKnock(knock.UserId, knock.LockId) && r.Attendees.getAttendance().IsAttendee(knock.UserId) &&
		!r.Control.HasWaitingExclusion(knock.UserId) && a.FindBan(knock.UserId) == nil
}

// AdmitDirectly stores the admission of a guest of link, and reports whether the guest rule gives one. CheckLink must have accepted link.
func (a *Admissions) AdmitDirectly(userID string, link *pb.GuestLinkRecord) bool {
	r, gate := a.room, a.GetGate()
	if gate.GuestRule != roomgraph.GuestsEnterDirectly || !gate.IsPassedBy(link.LockId) {
		return false
	}
	automatic := event.NewAdmission(r.ID, userID, link.CreatorId, true, gate.GetLockID(), r.table.GetSigningKey())
	r.table.GuestRecords.CommitDecisions(r.ID, r.GetState().ListHeadIDs(), &pb.KnockDecision{UserId: userID, Admission: automatic})
	return true
}

// CheckEntry loads or fetches a room. In this iteration or a later one, it passes finish the error that a join of userID would get
// from the room's state, or nil. The room is nil unless its copy is current.
func (t *Table) CheckEntry(roomID, userID string, request roomsync.Request, finish func(*Room, error)) {
	t.WithCurrentRoom(roomID, userID, func(r *Room, err error) {
		if err != nil {
			r = nil
		} else if err = cmp.Or(r.RequireOperation(roomsync.UseState, request), r.checkJoin(userID, request), r.checkWaitingExclusion(userID)); err == nil && !r.Admissions.isMember(userID) {
			err = r.AuthorizeJoin(userID)
		}
		if !t.EnqueueIfBusy(err, func() { t.CheckEntry(roomID, userID, request, finish) }) {
			finish(r, err)
		}
	})
}

// CheckRefusal fails if a moderator has recently refused the knock of the local user userID.
func (g *GuestRecords) CheckRefusal(roomID, userID string) error {
	if decision := g.FindDecision(roomID, userID); decision != nil && decision.Admission == nil {
		return NewDenialError(pb.DenialCause_DENIAL_CAUSE_KNOCK_REFUSED, "a moderator of room %s has refused the knock of user %s, who may knock again %v after that", roomID, userID, limits.KnockRefusalLifetime)
	}
	return nil
}
