package requests

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file has one function for each restriction of P1.

// newEffectIf returns nil unless isInForce is set.
func newEffectIf(isInForce bool, result *pb.ModerationResult) *effect {
	if !isInForce {
		return nil
	}
	return &effect{result}
}

// findUserEffect returns an effect if isInForce holds for each user of result, which is nil if the request's user ID is invalid.
func findUserEffect(result *pb.ModerationResult, isInForce func(userID string) bool) *effect {
	return newEffectIf(result != nil && !slices.ContainsFunc(result.UserIds, func(userID string) bool { return !isInForce(userID) }), result)
}

// resolveAnyUser returns the users that a moderator means by typedID, or nil.
func (r *Room) resolveAnyUser(typedID string) *pb.ModerationResult {
	result, _ := resolveTarget(typedID, func(userID string) bool {
		return r.getRelation(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
	}, slices.Values([]string(nil))) // The request itself reports the error.
	return result
}

// newRoomRestriction returns a restriction whose findEffect runs once the room allows operation. A repetition needs no
// authority, since its write had it.
func (s *Service) newRoomRestriction(roomID string, operation roomsync.Operation, key []any, findEffect func(*Room, elapsed.Time) *effect) restriction {
	return restriction{key: append(key, roomID), roomID: roomID, findEffect: func(writtenAt elapsed.Time) (*effect, error) {
		r, err := s.findRoom(roomID)
		if r == nil {
			return nil, err
		}
		if err := cmp.Or(r.CheckIdle(), r.CheckRequest(roomsync.UseState), r.CheckRequest(operation)); err != nil {
			return nil, err
		}
		return findEffect(r, writtenAt), nil
	}}
}

func newGrantRestriction(s *Service, roomID string, key []any, findEffect func(*Room, elapsed.Time) *effect) restriction {
	described := s.newRoomRestriction(roomID, roomsync.RemoveFromCall, key, findEffect)
	described.isGrant = true
	return described
}

// isRemoved reports whether a removal at writtenAt has left none of the selected devices in the call, or able to rejoin it. A
// device that has left since then has no entry, but may have joined after that removal, and have kept its admission or its right to rejoin.
func (r *Room) isRemoved(writtenAt elapsed.Time, isSelected func(*roster.Entry) bool) bool {
	return !r.Attendees.HasLeaveAfter(writtenAt) && r.countAdmittedEntries(isSelected) == 0
}

func selectDevices(userID, deviceID string) func(*roster.Entry) bool {
	return func(entry *roster.Entry) bool {
		return entry.UserID == userID && (deviceID == "" || entry.Content.DeviceId == deviceID)
	}
}

func (s *Service) describeBan(roomID, moderatorID, typedID, reason string) restriction {
	return s.newRoomRestriction(roomID, roomsync.UseState, []any{"ban", moderatorID, typedID, reason}, func(r *Room, _ elapsed.Time) *effect {
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.getRelation(userID) == pb.RoomMembership_ROOM_MEMBERSHIP_BAN })
	})
}

func (s *Service) describeKick(roomID, moderatorID, typedID, reason string) restriction {
	return s.newRoomRestriction(roomID, roomsync.UseState, []any{"kick", moderatorID, typedID, reason}, func(r *Room, _ elapsed.Time) *effect {
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool {
			return r.getRelation(userID) >= pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && !r.IsInRoom(userID) && r.countAdmittedEntries(selectDevices(userID, "")) == 0
		})
	})
}

func (s *Service) describeLock(roomID, moderatorID string) restriction {
	return s.newRoomRestriction(roomID, roomsync.UseState, []any{"lock", moderatorID}, func(r *Room, _ elapsed.Time) *effect {
		return newEffectIf(r.GetState().GetJoinRule() == pb.JoinRule_JOIN_RULE_INVITE, nil)
	})
}

func (s *Service) describeRemoval(roomID, moderatorID, typedID, deviceID string) restriction {
	return s.newRoomRestriction(roomID, roomsync.RemoveFromCall, []any{"removal", moderatorID, typedID, deviceID}, func(r *Room, writtenAt elapsed.Time) *effect {
		if s.Guests.hasKnockChangeSince(roomID, writtenAt) {
			return nil
		}
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.isRemoved(writtenAt, selectDevices(userID, deviceID)) })
	})
}

// describeOperatorRemoval takes an empty typedID for all of this server's members.
func (s *Service) describeOperatorRemoval(roomID, typedID, deviceID string) restriction {
	return s.newRoomRestriction(roomID, roomsync.UseState, []any{"operator's removal", typedID, deviceID}, func(r *Room, writtenAt elapsed.Time) *effect {
		if typedID == "" {
			isLocal := func(entry *roster.Entry) bool { return event.GetServerName(entry.UserID) == s.rooms.ServerName }
			return newEffectIf(r.isRemoved(writtenAt, isLocal), &pb.ModerationResult{IsKnownUser: true})
		}
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.isRemoved(writtenAt, selectDevices(userID, deviceID)) })
	})
}

func (s *Service) describeCallEnd(roomID, moderatorID string, closesCall bool) restriction {
	return s.newRoomRestriction(roomID, roomsync.RemoveFromCall, []any{"end of the call", moderatorID, closesCall}, func(r *Room, writtenAt elapsed.Time) *effect {
		needsClosing := closesCall && r.GetSettings().GetNumber(roomgraph.JoinCallLevel) < roomgraph.ModeratorLevel
		isEmpty := r.isRemoved(writtenAt, func(*roster.Entry) bool { return true }) && !s.Guests.hasKnockChangeSince(roomID, writtenAt)
		return newEffectIf(isEmpty && !needsClosing && !r.Stage.HasAnyFloor(), &pb.ModerationResult{})
	})
}

func (s *Service) describeSilence(roomID, moderatorID, typedID string) restriction {
	return newGrantRestriction(s, roomID, []any{"silence", moderatorID, typedID}, func(r *Room, _ elapsed.Time) *effect {
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool {
			return r.Stage.IsSilenced(userID) && r.Stage.FindGrant(kindFloor, userID) == nil
		})
	})
}

// describeFloorRevocation takes an empty typedID for all users.
func (s *Service) describeFloorRevocation(roomID, moderatorID, typedID string) restriction {
	return newGrantRestriction(s, roomID, []any{"floor", moderatorID, typedID}, func(r *Room, _ elapsed.Time) *effect {
		if typedID == "" {
			return newEffectIf(!r.Stage.HasAnyFloor(), &pb.ModerationResult{IsKnownUser: true})
		}
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.Stage.FindGrant(kindFloor, userID) == nil })
	})
}

// describeDemotion also covers a level that the user has already, since another moderator's demotion to it may not be saved.
func (s *Service) describeDemotion(roomID, moderatorID, typedID string, level int64) restriction {
	described := s.newRoomRestriction(roomID, roomsync.UseState, []any{"demotion", moderatorID, typedID, level}, func(r *Room, _ elapsed.Time) *effect {
		return findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.GetSettings().GetUserLevel(userID) == level })
	})
	described.isTightening = func() bool {
		r, _ := s.findJoinedRoom(roomID, moderatorID) // The request itself reports the error.
		return r == nil || findUserEffect(r.resolveAnyUser(typedID), func(userID string) bool { return r.GetSettings().GetUserLevel(userID) < level }) == nil
	}
	return described
}

// restrictingSettings are those whose greater numbers are restrictions.
var restrictingSettings = map[string]*roomgraph.Setting{
	roomgraph.JoinCallLevel.Name: roomgraph.JoinCallLevel, roomgraph.SendLevel.Name: roomgraph.SendLevel, roomgraph.GuestRule.Name: roomgraph.GuestRule,
}

// describeTightening covers the present value as describeDemotion does, unless that admits every user of the default level.
func (s *Service) describeTightening(roomID, moderatorID string, setting *roomgraph.Setting, value string) restriction {
	number := setting.ParseNumber(value) // The key has value, since an invalid one has the number of the default.
	described := s.newRoomRestriction(roomID, roomsync.UseState, []any{"setting", moderatorID, setting.Name, value}, func(r *Room, _ elapsed.Time) *effect {
		return newEffectIf(r.GetSettings().GetNumber(setting) == number, nil)
	})
	described.isTightening = func() bool {
		r, _ := s.findJoinedRoom(roomID, moderatorID) // The request itself reports the error.
		if r == nil {
			return true
		}
		present := r.GetSettings().GetNumber(setting)
		return roomgraph.Attendance{Graph: r.GetState()}.HasHadSecondUser() && (number > present || number == present && number > 0)
	}
	return described
}

func (s *Service) describeLinkRevocation(roomID, moderatorID, linkID string) restriction {
	return restriction{key: []any{"link", moderatorID, linkID, roomID}, findEffect: func(elapsed.Time) (*effect, error) {
		return newEffectIf(s.rooms.GuestRecords.FindLink(roomID, linkID).GetIsRevoked(), nil), nil
	}}
}

// describeDenial is a suspension, or the revocation of deviceID.
func (s *Service) describeDenial(typedID, deviceID string) restriction {
	return restriction{key: []any{"denial", typedID, deviceID}, findEffect: func(elapsed.Time) (*effect, error) {
		if err := s.rooms.Deferred.RequireNone(); err != nil {
			return nil, err
		}
		isDenied := func(userID string) bool { return s.rooms.Accounts.IsDenied(userID, deviceID) }
		result, _ := resolveTarget(typedID, func(userID string) bool { return isDenied(userID) || s.isKnownUser(userID) }, slices.Values([]string(nil)))
		return findUserEffect(result, isDenied), nil
	}}
}

func (s *Service) describeErasure(userIDs []string, newestEventMs int64) restriction {
	return restriction{key: []any{"erasure", userIDs}, findEffect: func(elapsed.Time) (*effect, error) {
		return newEffectIf(!slices.ContainsFunc(userIDs, func(userID string) bool {
			decisions, err := store.GuestRows{Store: s.rooms.GetStore()}.ListDecisions(store.HashUserID(userID))
			s.rooms.CheckStore(err)
			return s.rooms.Erasures.FindOwn(userID).GetBeforeMs() <= newestEventMs || len(decisions) > 0 || s.rooms.Notices.HasErasable(userID)
		}), nil), nil
	}}
}
