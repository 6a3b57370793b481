package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/core"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// guestService implements GuestService.
type guestService struct {
	*server
	rates       *rateTable
	redemptions *redemptionCache
}

func newGuestService(s *server) guestService {
	return guestService{s, newRateTable(), newRedemptionCache(s.Clock)}
}

// admitLinkRequest charges a request by a link's holder to its creator. It reads outside the core, whose load the rates bound.
func (s guestService) admitLinkRequest(rate requestRate, roomID, linkID string) error {
	current, err := s.getRun()
	if err != nil {
		return err
	}
	var link *pb.GuestLinkRecord
	err = current.store.RunRead(func() (err error) {
		link, err = store.GuestRows{Store: current.store}.FindLink(roomID, linkID)
		return err
	})
	if err != nil { // The core's answer names the cause.
		link = nil
	}
	hasEnded := link.GetIsRevoked() || link.GetExpiresAtMs() <= s.Clock.WallTime().UnixMilli() || link.MaxUses != 0 && link.UseCount >= link.MaxUses
	return s.rates.admitShare(rate, sponsor{link.GetCreatorId(), hasEnded}, s.Clock.Now())
}

func (s guestService) admitKnockRequest(ctx context.Context, roomID string) error {
	userID := auth.GetIdentity(ctx).UserID
	if event.IsGuestUserID(userID) {
		return s.admitLinkRequest(knockRate, roomID, event.GetGuestLinkID(userID))
	}
	return s.rates.admitShare(knockRate, sponsor{userID: userID}, s.Clock.Now())
}

func (s guestService) describeLink(link *pb.GuestLinkRecord) *pb.GuestLink {
	return &pb.GuestLink{
		LinkId: link.LinkId, Secret: auth.ComputeLinkSecret(s.secrets.Load(), link.RoomId, link.LinkId), CreatorId: link.CreatorId,
		ExpiresAt: timestamppb.New(time.UnixMilli(link.ExpiresAtMs)), MaxUses: link.MaxUses, UseCount: link.UseCount, IsRevoked: link.IsRevoked,
	}
}

func (s guestService) CreateGuestLink(ctx context.Context, request *pb.CreateGuestLinkRequest) (*pb.CreateGuestLinkResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.CreateGuestLinkResponse, error) {
		link, receipt, err := e.Guests.CreateLink(ctx, userID, request)
		if err != nil {
			return nil, err
		}
		return &pb.CreateGuestLinkResponse{Link: s.describeLink(link), Receipt: receipt}, nil
	})
}

func (s guestService) ListGuestLinks(ctx context.Context, request *pb.ListGuestLinksRequest) (*pb.ListGuestLinksResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.ListGuestLinksResponse, error) {
		links, err := e.Guests.ListLinks(ctx, request.RoomId, userID)
		response := &pb.ListGuestLinksResponse{}
		for _, link := range links {
			response.Links = append(response.Links, s.describeLink(link))
		}
		return response, err
	})
}

func (s guestService) RevokeGuestLink(ctx context.Context, request *pb.RevokeGuestLinkRequest) (*pb.RevokeGuestLinkResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.RevokeGuestLinkResponse, error) {
		receipt, err := e.Guests.RevokeLink(ctx, request.RoomId, userID, request.LinkId)
		return &pb.RevokeGuestLinkResponse{Receipt: receipt}, err
	})
}

// RedeemGuestLink checks the secret first, so that a caller without a link uses none of the rates.
func (s guestService) RedeemGuestLink(ctx context.Context, request *pb.RedeemGuestLinkRequest) (*pb.RedeemGuestLinkResponse, error) {
	name := event.SanitizeName(request.Name)
	linkID, isValid := auth.VerifyLinkSecret(s.secrets.Load(), request.RoomId, request.Secret)
	if !isValid {
		return nil, requests.NewInvalidLinkError(request.RoomId)
	}
	if name == "" {
		return nil, apierror.New(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "name has no visible character")
	}
	return s.redemptions.redeemOnce(ctx, linkID, request, func() (*pb.RedeemGuestLinkResponse, error) {
		return s.createGuest(ctx, request.RoomId, linkID, name)
	})
}

func (s guestService) createGuest(ctx context.Context, roomID, linkID, name string) (*pb.RedeemGuestLinkResponse, error) {
	current, err := s.getRun()
	if err == nil {
		err = s.rates.admitRequest(linkRedemptionRate, linkID, s.Clock.Now())
	}
	if err == nil {
		err = s.admitLinkRequest(serverRedemptionRate, roomID, linkID)
	}
	if err != nil {
		return nil, err
	}
	expiresAt := s.Clock.WallTime().Add(limits.GuestTokenLifetime).Truncate(time.Second)
	response := &pb.RedeemGuestLinkResponse{UserId: event.GenerateGuestUserID(linkID, s.Config.ServerName), ExpiresAt: timestamppb.New(expiresAt)}
	var creatorID string
	if response.RoomName, creatorID, err = current.engine.Guests.RedeemLink(ctx, roomID, response.UserId); err != nil {
		return nil, err
	}
	response.Token, err = auth.IssueGuestToken(s.secrets.Load(), roomID, response.UserId, creatorID, name, expiresAt)
	return response, err
}

func (s guestService) WatchAdmission(ctx context.Context, request *pb.WatchAdmissionRequest) (*pb.WatchAdmissionResponse, error) {
	if err := s.admitKnockRequest(ctx, request.RoomId); err != nil {
		return nil, err
	}
	identity, timeout := auth.GetIdentity(ctx), limits.KnockPollTimeout
	if request.ReturnsAtOnce {
		timeout = 0
	}
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.WatchAdmissionResponse, error) {
		isAdmitted, err := e.Guests.WatchAdmission(ctx, request.RoomId, &pb.Knock{UserId: userID, Name: identity.Name, Kind: identity.Kind}, timeout)
		return &pb.WatchAdmissionResponse{IsAdmitted: isAdmitted}, err
	})
}

func (s guestService) WithdrawKnock(ctx context.Context, request *pb.WithdrawKnockRequest) (*pb.WithdrawKnockResponse, error) {
	if err := s.admitKnockRequest(ctx, request.RoomId); err != nil {
		return nil, err
	}
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.WithdrawKnockResponse, error) {
		return &pb.WithdrawKnockResponse{}, e.Guests.WithdrawKnock(ctx, request.RoomId, userID)
	})
}

func (s guestService) ListKnocks(ctx context.Context, request *pb.ListKnocksRequest) (*pb.ListKnocksResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.ListKnocksResponse, error) {
		return e.Guests.ListKnocks(ctx, userID, request)
	})
}

func (s guestService) AdmitKnocks(ctx context.Context, request *pb.AdmitKnocksRequest) (*pb.AdmitKnocksResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.AdmitKnocksResponse, error) {
		count, err := e.Guests.DecideKnocks(ctx, userID, request, true)
		return &pb.AdmitKnocksResponse{Count: count}, err
	})
}

func (s guestService) RefuseKnocks(ctx context.Context, request *pb.RefuseKnocksRequest) (*pb.RefuseKnocksResponse, error) {
	return callAsUser(ctx, roomService{s.server}, func(e *core.Engine, userID string) (*pb.RefuseKnocksResponse, error) {
		count, err := e.Guests.DecideKnocks(ctx, userID, request, false)
		return &pb.RefuseKnocksResponse{Count: count}, err
	})
}

// listKnockDecisions returns what the store has for an export.
func (s adminService) listKnockDecisions(userIDs []string) (decisions []*pb.DecisionRecord, err error) {
	err = s.readStore(func(r *run) error {
		for _, userID := range userIDs {
			stored, err := store.GuestRows{Store: r.store}.ListDecisions(store.HashUserID(userID))
			if decisions = append(decisions, stored...); err != nil {
				return err
			}
		}
		return nil
	})
	return decisions, err
}
