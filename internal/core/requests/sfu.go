package requests

import (
	"cmp"
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/sfuticket"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// SFURequests executes the requests by which an SFU admits and evicts members.
type SFURequests struct{ Service *Service }

// BuildTicket returns the unsigned ticket for a live membership of userID.
func (q SFURequests) BuildTicket(ctx context.Context, userID string, request *pb.GetSfuTicketRequest) (ticket sfuticket.Ticket, err error) {
	ticket.RoomID, ticket.UserID = request.RoomId, userID
	if ticket.MembershipID, err = decodeMembershipID(request.MembershipId); err != nil {
		return ticket, err
	}
	if request.SfuUrl != "" {
		if ticket.Audience, err = sfuticket.NormalizeURL(request.SfuUrl); err != nil {
			return ticket, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "sfu_url: %v", err)
		}
	}
	err = q.Service.host.Read(ctx, func() error {
		r, err := q.Service.findAdmittingRoom(request.RoomId, userID)
		if err != nil {
			return err
		}
		entry := r.Own.Entries.Find(ticket.MembershipID)
		if entry == nil || entry.UserID != userID || r.GetExclusion(entry) != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "user %s has no membership %s in the call of room %s", userID, ticket.MembershipID, r.ID)
		}
		profile := event.ReadProfile(entry.Content)
		ticket.DeviceID, ticket.Name, ticket.Kind, ticket.MaySend = entry.Content.DeviceId, profile.Name, event.FormatKind(profile.Kind), entry.MaySend()
		if ticket.Audience = cmp.Or(ticket.Audience, r.GetSettings().GetValue(roomgraph.SFUURL)); ticket.Audience == "" {
			return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "neither the request nor room %s has an sfu_url; that setting needs room version %d, and the room has version %d",
				r.ID, event.RoomVersion4, r.GetState().GetVersion())
		}
		return nil
	})
	return ticket, err
}

// GetMembershipStates says of each membership whether it is in the roster, has ended, or neither is known.
func (q SFURequests) GetMembershipStates(ctx context.Context, request *pb.GetMembershipStatesRequest) (*pb.GetMembershipStatesResponse, error) {
	if count := len(request.MembershipIds); count > limits.MaxMembershipStateCount {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "membership_ids has %d elements, limit is %d", count, limits.MaxMembershipStateCount)
	}
	ids := make([]event.MembershipID, len(request.MembershipIds))
	err := apierror.WrapInvalidArgument(event.ValidateRoomID(request.RoomId))
	for index := 0; err == nil && index < len(ids); index++ {
		ids[index], err = decodeMembershipID(request.MembershipIds[index])
	}
	if err != nil {
		return nil, err
	}
	s, response := q.Service, &pb.GetMembershipStatesResponse{ServerName: q.Service.rooms.ServerName}
	err = s.host.Read(ctx, func() error {
		if err := s.rooms.CheckReady(); err != nil {
			return err
		}
		r, err := s.findRoom(request.RoomId)
		if r != nil {
			err = r.CheckRequest(roomsync.UseState)
		}
		if err != nil {
			return err
		}
		response.IsInRoom, response.States = r != nil && r.Own.IsParticipant, make([]*pb.MembershipState, len(ids))
		for index, id := range ids {
			if response.States[index] = (&pb.MembershipState{}); r != nil {
				r.describeMembership(id, response.States[index], s.rooms.Now)
			}
		}
		return nil
	})
	return response, err
}

func decodeMembershipID(encoded []byte) (id event.MembershipID, err error) {
	if len(encoded) != len(id) {
		return id, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a membership ID has %d bytes, expected %d", len(encoded), len(id))
	}
	return event.MembershipID(encoded), nil
}

func (r *Room) describeMembership(id event.MembershipID, state *pb.MembershipState, now clock.Time) {
	for _, origin := range r.Origins {
		if entry := origin.Entries.Find(id); entry != nil {
			state.UserId, state.MaySend, state.IsListed = entry.UserID, entry.MaySend(), entry.IsListed() && !isOutdated(origin.GetEvidenceTime(now, true), now)
			if !entry.IsShown() {
				state.LeaveReason = r.findFinalExclusion(entry)
			}
			return
		}
	}
	state.LeaveReason = r.FindLeaveReason(id)
}

// findFinalExclusion returns why the room has ended a hidden entry whose home server has not delivered its leave. It is
// UNSPECIFIED if the entry may be hidden only because this server lacks events or renewals.
func (r *Room) findFinalExclusion(entry *roster.Entry) pb.LeaveReason {
	if r.IsRevoked(event.GetServerName(entry.UserID)) {
		return pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED
	}
	reason := r.GetExclusion(entry)
	if reason == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED || reason == pb.LeaveReason_LEAVE_REASON_ENTRY_EXPIRED || r.CheckRequest(roomsync.RefuseJoin) != nil {
		return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
	}
	// An entry that was never shown may have overtaken the invite or the unban of its user.
	if wasShown := entry.GetHiddenReason() != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED; wasShown || r.GetState().HasAllEvents(entry.ControlParents) {
		return reason
	}
	return r.Control.GetExclusion(entry.UserID, entry.ID)
}
