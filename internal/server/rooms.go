package server

import (
	"context"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/core"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// roomService implements RoomService on the present run's engine.
type roomService struct{ *server }

// callAsUser runs handle for the authenticated caller.
func callAsUser[Result any](ctx context.Context, s roomService, handle func(e *core.Engine, userID string) (Result, error)) (result Result, err error) {
	current, err := s.getRun()
	if err != nil {
		return result, err
	}
	return handle(current.engine, auth.GetIdentity(ctx).UserID)
}

func (s roomService) changeMember(ctx context.Context, roomID, targetID string, action requests.MemberAction, reason string) (*pb.Receipt, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.Receipt, error) {
		return e.ChangeMember(ctx, roomID, userID, targetID, action, reason)
	})
}

func (s roomService) CreateRoom(ctx context.Context, request *pb.CreateRoomRequest) (*pb.CreateRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.CreateRoomResponse, error) {
		roomID, receipt, err := e.CreateRoom(ctx, userID, request.Name, request.JoinRule, request.RoomVersion)
		return &pb.CreateRoomResponse{RoomId: roomID, Receipt: receipt}, err
	})
}

func (s roomService) JoinRoom(ctx context.Context, request *pb.JoinRoomRequest) (*pb.JoinRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.JoinRoomResponse, error) {
		receipt, err := e.JoinRoom(ctx, request.RoomId, userID)
		return &pb.JoinRoomResponse{Receipt: receipt}, err
	})
}

func (s roomService) LeaveRoom(ctx context.Context, request *pb.LeaveRoomRequest) (*pb.LeaveRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.LeaveRoomResponse, error) {
		receipt, err := e.LeaveRoom(ctx, request.RoomId, userID)
		s.delayRemovalReceipt(ctx, err)
		return &pb.LeaveRoomResponse{Receipt: receipt}, err
	})
}

func (s roomService) InviteUser(ctx context.Context, request *pb.InviteUserRequest) (*pb.InviteUserResponse, error) {
	if err := s.checkInviteeServer(request.UserId); err != nil {
		return nil, err
	}
	if request.RingUntil != nil {
		return myRoomsService(s).inviteAndRing(ctx, request)
	}
	receipt, err := s.changeMember(ctx, request.RoomId, request.UserId, requests.ActionInvite, "")
	return &pb.InviteUserResponse{Receipt: receipt}, err
}

// checkInviteeServer refuses an invite that no user could accept. It leaves a malformed typedID to the engine.
func (s roomService) checkInviteeServer(typedID string) error {
	if loginIDs, _ := event.ListLoginIDs(typedID); len(loginIDs) > 0 {
		if serverName := event.GetServerName(loginIDs[0]); serverName != s.Config.ServerName && !s.Directory.IsActive(serverName) {
			return apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "server %q of user %.80q is not a member of the federation", serverName, typedID)
		}
	}
	return nil
}

func (s roomService) KickUser(ctx context.Context, request *pb.KickUserRequest) (*pb.KickUserResponse, error) {
	action := requests.ActionLeave
	if request.OnlyIfInvited {
		action = requests.ActionWithdrawInvite
	}
	receipt, err := s.changeMember(ctx, request.RoomId, request.UserId, action, request.Reason)
	s.delayRemovalReceipt(ctx, err)
	return &pb.KickUserResponse{Receipt: receipt}, err
}

func (s roomService) BanUser(ctx context.Context, request *pb.BanUserRequest) (*pb.BanUserResponse, error) {
	receipt, err := s.changeMember(ctx, request.RoomId, request.UserId, requests.ActionBan, request.Reason)
	return &pb.BanUserResponse{Receipt: receipt}, err
}

func (s roomService) UnbanUser(ctx context.Context, request *pb.UnbanUserRequest) (*pb.UnbanUserResponse, error) {
	receipt, err := s.changeMember(ctx, request.RoomId, request.UserId, requests.ActionUnban, "")
	s.delayRemovalReceipt(ctx, err)
	return &pb.UnbanUserResponse{Receipt: receipt}, err
}

func (s roomService) SetRoomName(ctx context.Context, request *pb.SetRoomNameRequest) (*pb.SetRoomNameResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.SetRoomNameResponse, error) {
		receipt, err := e.SetRoomName(ctx, request.RoomId, userID, request.Name)
		return &pb.SetRoomNameResponse{Receipt: receipt}, err
	})
}

func (s roomService) SetJoinRule(ctx context.Context, request *pb.SetJoinRuleRequest) (*pb.SetJoinRuleResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.SetJoinRuleResponse, error) {
		receipt, err := e.SetJoinRule(ctx, request.RoomId, userID, request.JoinRule)
		return &pb.SetJoinRuleResponse{Receipt: receipt}, err
	})
}

func (s roomService) SetPowerLevel(ctx context.Context, request *pb.SetPowerLevelRequest) (*pb.SetPowerLevelResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.SetPowerLevelResponse, error) {
		receipt, err := e.SetPowerLevel(ctx, request.RoomId, userID, request.UserId, request.Level)
		return &pb.SetPowerLevelResponse{Receipt: receipt}, err
	})
}

func (s roomService) TransferRoom(ctx context.Context, request *pb.TransferRoomRequest) (*pb.TransferRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.TransferRoomResponse, error) {
		receipt, err := e.TransferRoom(ctx, request.RoomId, userID, request.UserId)
		return &pb.TransferRoomResponse{Receipt: receipt}, err
	})
}

func (s roomService) SetRoomSetting(ctx context.Context, request *pb.SetRoomSettingRequest) (*pb.SetRoomSettingResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.SetRoomSettingResponse, error) {
		receipt, err := e.SetRoomSetting(ctx, request.RoomId, userID, request.Name, request.Value)
		return &pb.SetRoomSettingResponse{Receipt: receipt}, err
	})
}

func (s roomService) UpgradeRoom(ctx context.Context, request *pb.UpgradeRoomRequest) (*pb.UpgradeRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.UpgradeRoomResponse, error) {
		receipt, err := e.UpgradeRoom(ctx, request.RoomId, userID)
		return &pb.UpgradeRoomResponse{Receipt: receipt}, err
	})
}

func (s roomService) RemoveFromCall(ctx context.Context, request *pb.RemoveFromCallRequest) (*pb.RemoveFromCallResponse, error) {
	if request.UserId == "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "user_id is empty; EndCall removes everyone")
	}
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.RemoveFromCallResponse, error) {
		receipt, err := e.RemoveFromCall(ctx, request.RoomId, userID, request.UserId, request.DeviceId)
		s.delayRemovalReceipt(ctx, err)
		return &pb.RemoveFromCallResponse{Receipt: receipt}, err
	})
}

func (s roomService) EndCall(ctx context.Context, request *pb.EndCallRequest) (*pb.EndCallResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.EndCallResponse, error) {
		receipt, err := requests.StageRequests{Service: e.Service}.EndCall(ctx, request.RoomId, userID, request.ClosesCall)
		s.delayRemovalReceipt(ctx, err)
		return &pb.EndCallResponse{Receipt: receipt}, err
	})
}

func (s roomService) GetRoom(ctx context.Context, request *pb.GetRoomRequest) (*pb.GetRoomResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.GetRoomResponse, error) {
		return e.GetRoomView(ctx, request.RoomId, userID, request.View)
	})
}

func (s roomService) GetRoster(ctx context.Context, request *pb.GetRosterRequest) (*pb.GetRosterResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.GetRosterResponse, error) {
		return e.GetRoster(ctx, request.RoomId, userID)
	})
}

func (s roomService) CompareRosters(ctx context.Context, request *pb.CompareRostersRequest) (*pb.CompareRostersResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.CompareRostersResponse, error) {
		digests, err := e.CompareRosters(ctx, request.RoomId, userID)
		return &pb.CompareRostersResponse{Digests: digests}, err
	})
}

func (s roomService) ListEvents(ctx context.Context, request *pb.ListEventsRequest) (*pb.ListEventsResponse, error) {
	return callAsUser(ctx, s, func(e *core.Engine, userID string) (*pb.ListEventsResponse, error) {
		return e.ListEvents(ctx, userID, request)
	})
}
