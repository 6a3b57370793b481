package room

import (
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The indexes of GuestRule.Choices.
const (
	GuestsEnterDirectly int64 = iota
	GuestsKnock
	GuestsAreRefused
)

var (
	// GuestRule says how the guests of links enter the call.
	GuestRule = &Setting{Name: "guest_rule", Kind: SettingChoice, Choices: []string{"direct", "knock", "refused"}, Default: GuestsKnock}
	// KnockWhenLocked lets accounts, and the guests of any link, knock at a locked or invite-only room.
	KnockWhenLocked = &Setting{Name: "knock_when_locked", Kind: SettingChoice, Choices: []string{"true", "false"}, Default: 1}
)

// Gate is the part of the resolved state that decides on knocks and admissions. It is comparable.
type Gate struct {
	GuestRule                 int64
	IsLocked, KnockWhenLocked bool
	// LockID is the salt of the winning lock. A repeated lock keeps it, and a lock after an unlock has a new one.
	LockID uint64
}

// GetGate returns that of the resolved state.
func (a Attendance) GetGate() Gate {
	g, settings := a.Graph, Settings(a)
	gate := Gate{GuestRule: settings.GetNumber(GuestRule), IsLocked: g.GetEnforcedJoinRule() != pb.JoinRule_JOIN_RULE_PUBLIC}
	if gate.IsLocked {
		gate.KnockWhenLocked = settings.GetValue(KnockWhenLocked) == "true"
		if offset, isPresent := g.findContent(g.keys.At(joinRulesKey).current); isPresent {
			gate.LockID = uint64(g.readInteger(offset, saltIndex))
		}
	}
	return gate
}

// GetLockID returns the lock_id of a new link or admission.
func (gate Gate) GetLockID() *uint64 {
	if !gate.IsLocked {
		return nil
	}
	return &gate.LockID
}

// IsPassedBy reports whether the room is public, or lockID, which may be nil, is that of its lock.
func (gate Gate) IsPassedBy(lockID *uint64) bool {
	return !gate.IsLocked || lockID != nil && *lockID == gate.LockID
}

// TakesKnock reports whether the attendee userID may knock. linkLockID is the lock_id of a guest's link.
func (gate Gate) TakesKnock(userID string, linkLockID *uint64) bool {
	if !event.IsGuestUserID(userID) {
		return gate.KnockWhenLocked
	}
	return gate.GuestRule != GuestsAreRefused && (gate.KnockWhenLocked || gate.IsPassedBy(linkLockID))
}

// HasAuthority reports whether userID has the level of a moderator, and has neither left the room nor been removed from it.
func (a Attendance) HasAuthority(userID string) bool {
	membership := a.Graph.GetMembership(userID)
	return membership != pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && membership != pb.RoomMembership_ROOM_MEMBERSHIP_BAN && Settings(a).GetUserLevel(userID) >= ModeratorLevel
}

// IsEligibleWith is IsEligible for an entry that carries admission, which may be nil. Like it, the result depends only on the
// resolved state. verifySignature is called only if the result depends on it.
//
// A guest always needs an admission. An admission also passes the lock that it names, while its moderator has authority.
func (a Attendance) IsEligibleWith(userID string, admission *pb.Admission, verifySignature func() bool) bool {
	if event.IsGuestUserID(userID) {
		if rule := Settings(a).GetNumber(GuestRule); admission == nil || rule == GuestsAreRefused || rule == GuestsKnock && admission.IsAutomatic {
			return false
		}
	}
	return a.IsEligible(userID) ||
		admission != nil && a.IsAttendee(userID) && a.GetGate().IsPassedBy(admission.LockId) && a.HasAuthority(admission.ModeratorId) && verifySignature()
}
