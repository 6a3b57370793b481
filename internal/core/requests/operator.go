package requests

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const recoveryPollInterval = 100 * time.Millisecond

// OperatorRequests executes the operator's requests about one call. None of them waits for another server of the room.
type OperatorRequests struct{ *Service }

func (s OperatorRequests) findStoredRoom(roomID string) (*Room, error) {
	if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateRoomID(roomID)), s.rooms.CheckReady()); err != nil {
		return nil, err
	}
	r, err := s.findRoom(roomID)
	if err == nil && r == nil {
		err = cmp.Or(s.host.CheckUnknownRooms(), error(apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %s has no room %s", s.rooms.ServerName, roomID)))
	}
	return r, err
}

func (s OperatorRequests) getControl() call.OperatorControl {
	return call.OperatorControl{Machine: s.rooms.Calls}
}

// waitForRecovery returns at once, except in the first seconds of a run whose disk may have lost events.
func (s OperatorRequests) waitForRecovery(ctx context.Context) error {
	for {
		mayRecover := false
		err := s.host.Run(ctx, func() error {
			mayRecover = s.getControl().MayRecoverMembers()
			return s.rooms.CheckReady()
		})
		if err != nil || !mayRecover {
			return err
		}
		if err := s.rooms.Clock.Sleep(ctx, recoveryPollInterval); err != nil {
			return err
		}
	}
}

// RemoveMembers is call.OperatorControl.RemoveMembers. typedID is empty, or a user ID as the operator typed it; see resolveTarget.
func (s OperatorRequests) RemoveMembers(ctx context.Context, roomID, typedID, deviceID string) (*pb.Receipt, error) {
	if err := s.waitForRecovery(ctx); err != nil {
		return nil, err
	}
	var result *pb.ModerationResult
	receipt, err := s.commitRequest(s.describeOperatorRemoval(roomID, typedID, deviceID).attachTo(ctx), func() (*event.Event, error) {
		r, err := s.findStoredRoom(roomID)
		if err != nil {
			return nil, err
		}
		result = &pb.ModerationResult{IsKnownUser: true}
		targetIDs := []string{""}
		if err = r.CheckIdle(); err == nil && typedID != "" {
			result, err = s.resolveLocalMember(r, typedID, deviceID)
			targetIDs = result.GetUserIds()
		}
		if err != nil {
			return nil, err
		}
		for _, targetID := range targetIDs {
			result.EndedMembershipCount += uint32(s.getControl().RemoveMembers(r.Call, targetID, deviceID, writeepoch.GetEpoch(ctx)))
		}
		return nil, nil
	})
	return attachResult(receipt, result), err
}

// resolveLocalMember accepts a user without an entry, since a device whose lease has fired is in no roster and could rejoin.
func (s OperatorRequests) resolveLocalMember(r *Room, typedID, deviceID string) (*pb.ModerationResult, error) {
	if deviceID != "" {
		if err := event.ValidateDeviceID(deviceID); err != nil {
			return nil, apierror.WrapInvalidArgument(err)
		}
	}
	result, err := resolveTarget(typedID, func(userID string) bool {
		return r.Attendees.IsInCall(userID) || r.getRelation(userID) != pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED
	}, r.listCallUsers)
	if err != nil {
		return nil, err
	}
	return result, s.checkAccessTarget(result.UserIds[0], &pb.SetAccessRequest{DeviceId: deviceID, IsDenied: true})
}

// HiddenMembers has, for each server of a room, the user of each entry that has left the roster because its renewals have stopped.
type HiddenMembers map[string][]string

// ListHiddenMembers also resolves typedID, which may be empty, among the users who have an entry.
func (s OperatorRequests) ListHiddenMembers(ctx context.Context, roomID, typedID string) (hidden HiddenMembers, userIDs []string, _ error) {
	err := s.host.Run(ctx, func() error {
		r, err := s.findStoredRoom(roomID)
		if err != nil {
			return err
		}
		hidden = HiddenMembers{}
		for _, o := range r.Origins {
			var users []string
			for entry := range o.Entries.ListEntries() {
				if o.Entries.CountShown() == o.Entries.CountEntries() {
					break
				}
				if !entry.IsShown() && r.GetExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
					users = append(users, entry.UserID)
				}
			}
			if o.IsParticipant || o.Entries.CountEntries() > 0 {
				hidden[o.Peer.Name] = users
			}
		}
		if typedID == "" {
			return nil
		}
		// An ID that differs only in case gets a hint, and folding all others would take long in a large call.
		var similarIDs []string
		result, err := resolveTarget(typedID, func(userID string) (isKnown bool) {
			for listedID := range r.listCallUsers {
				if isKnown = isKnown || listedID == userID; len(similarIDs) == 0 && strings.EqualFold(listedID, userID) {
					similarIDs = append(similarIDs, listedID)
				}
			}
			return isKnown
		}, func(yield func(string) bool) { slices.Values(similarIDs)(yield) })
		userIDs = result.GetUserIds()
		return err
	})
	return hidden, userIDs, err
}
