package requests

import (
	"cmp"
	"context"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/admission"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// listAffectedServers returns the servers whose pending joins the event body can end.
func (r *Room) listAffectedServers(body *pb.Event) []string {
	if !admission.IsRemoval(body) {
		return nil
	}
	if targetID := cmp.Or(body.GetMember().GetUserId(), body.GetCallRemoval().GetUserId()); targetID != "" {
		return []string{event.GetServerName(targetID)}
	}
	return r.GetState().ListServers()
}

// waitForDelivery returns when each of serverNames has a removal that has been pushed. A server dates a removal late
// by its delay, so it could otherwise refuse a join that is requested after the receipt. That date is at most
// limits.MaxDatingError after committedAt, which bounds the wait.
func (s *Service) waitForDelivery(ctx context.Context, roomID string, serverNames []string, committedAt clock.Time) {
	serverNames = slices.DeleteFunc(serverNames, func(name string) bool { return name == s.rooms.ServerName })
	if len(serverNames) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, committedAt.Add(limits.MaxDatingError).Sub(s.rooms.Clock.Now()))
	defer cancel()
	// A query follows the push on the same lane, so its report confirms the push. The removal is durable whatever fails here.
	var query *rosterQuery
	_ = s.host.Run(context.WithoutCancel(ctx), func() error {
		if r, _ := s.findRoom(roomID); r != nil {
			query = s.startRosterQuery(r, append(slices.Compact(serverNames), s.rooms.ServerName))
		}
		return nil
	})
	if query == nil {
		return
	}
	_ = s.host.Wait(ctx, query.answered)
	isDelivered := false
	_ = s.host.Run(context.WithoutCancel(ctx), func() error {
		delete(s.queries, query.id)
		isDelivered = !slices.ContainsFunc(query.digests, func(digest *pb.RosterDigest) bool { return !digest.HasAnswered })
		return nil
	})
	if !isDelivered {
		_ = s.host.Wait(ctx, nil) // A server without a link gets the removal later, with the same error.
	}
}

// hangUpOwnDevice is RemoveFromCall for a device of userID, who needs no power level for that.
func (s *Service) hangUpOwnDevice(ctx context.Context, roomID, userID, deviceID string) (*pb.Receipt, error) {
	result := &pb.ModerationResult{UserIds: []string{userID}, IsKnownUser: true}
	receipt, err := s.commitRequest(ctx, func() (*event.Event, error) {
		r, err := s.findAdmittingRoom(roomID, userID)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(apierror.WrapInvalidArgument(event.ValidateDeviceID(deviceID)), r.CheckIdle(), r.checkRemovalTarget(userID, userID, deviceID, false)); err != nil {
			return nil, err
		}
		leave := s.rooms.Calls.HangUpDevice(r.Call, userID, deviceID, writeepoch.GetEpoch(ctx))
		if leave == nil {
			return nil, nil
		}
		result.EndedMembershipCount = 1
		return r.CommitRequest(leave)
	})
	return attachResult(receipt, result), err
}
