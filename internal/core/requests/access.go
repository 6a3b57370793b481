package requests

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// SetAccess suspends a local user or revokes one device, or lifts that.
func (s *Service) SetAccess(ctx context.Context, request *pb.SetAccessRequest) (*pb.Receipt, error) {
	var result *pb.ModerationResult
	var saveCallbacks []func()
	change := func() (_ *event.Event, err error) {
		if err := s.rooms.Deferred.RequireNone(); err != nil {
			return nil, err
		}
		result, err = s.resolveAccessTarget(request)
		if err != nil {
			return nil, err
		}
		for _, userID := range result.UserIds {
			s.rooms.Calls.EndExcludedMembershipsOf(userID)
			previousCount := s.countPermittedMemberships(userID)
			saveCallbacks = append(saveCallbacks, s.rooms.Accounts.DecideAccess(userID, request.DeviceId, request.IsDenied))
			result.EndedMembershipCount += uint32(max(previousCount-s.countPermittedMemberships(userID), 0))
		}
		return nil, nil
	}
	if request.IsDenied {
		receipt, err := s.commitRequest(s.describeDenial(request.UserId, request.DeviceId).attachTo(ctx), change)
		return attachResult(receipt, result), err
	}
	receipt, missingMirrors, err := s.host.WriteToQuorum(ctx, func(finish func(*event.Event, error)) { finish(change()) })
	if err == nil && len(missingMirrors) == 0 {
		// If this fails, a lost denial outlasts the reinstatement, as it does after the loss of the disk.
		_ = s.host.Read(context.WithoutCancel(ctx), func() error {
			for _, markSaved := range saveCallbacks {
				markSaved()
			}
			return nil
		})
	}
	return attachResult(receipt, result), err
}

// resolveAccessTarget resolves the user ID in request. For a suspension or a revocation it searches the users who
// are in a room or have a stay, and for a reinstatement those who are denied access.
func (s *Service) resolveAccessTarget(request *pb.SetAccessRequest) (*pb.ModerationResult, error) {
	if request.DeviceId != "" {
		if err := event.ValidateDeviceID(request.DeviceId); err != nil {
			return nil, apierror.WrapInvalidArgument(err)
		}
	}
	isKnown, likelyIDs := s.isKnownUser, s.rooms.Calls.ListUsers()
	if !request.IsDenied {
		isKnown = func(userID string) bool { return s.rooms.Accounts.IsDenied(userID, request.DeviceId) }
		likelyIDs = s.rooms.Accounts.ListRuleUsers
	}
	result, err := resolveTarget(request.UserId, isKnown, likelyIDs)
	if err != nil {
		return nil, err
	}
	return result, s.checkAccessTarget(result.UserIds[0], request)
}

// checkAccessTarget refuses a user of another server. It also refuses to revoke a device ID that differs only in
// letter case from one that is in a call, which is probably a typing error.
func (s *Service) checkAccessTarget(userID string, request *pb.SetAccessRequest) error {
	if event.GetServerName(userID) != s.rooms.ServerName {
		return apierror.WrapInvalidArgument(fmt.Errorf("user %s is not a user of server %s", userID, s.rooms.ServerName))
	}
	var err error
	for _, deviceID := range s.rooms.Calls.ListDevices(userID) {
		switch {
		case deviceID == request.DeviceId:
			return nil
		case request.IsDenied && strings.EqualFold(deviceID, request.DeviceId):
			err = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "device %q is unknown, but %s differs only in case; device IDs must match exactly", request.DeviceId, deviceID)
		}
	}
	return err
}

func (s *Service) isKnownUser(userID string) bool {
	roomCount, err := s.rooms.GetStore().CountJoinedRooms(userID)
	s.rooms.CheckStore(err)
	if roomCount > 0 || len(s.rooms.Calls.ListDevices(userID)) > 0 {
		return true
	}
	hasStay, err := store.HasStay(s.rooms.GetStore(), userID)
	s.rooms.CheckStore(err)
	return hasStay
}

func (s *Service) countPermittedMemberships(userID string) (membershipCount int) {
	for _, deviceID := range s.rooms.Calls.ListDevices(userID) {
		if s.rooms.Accounts.CheckAccess(userID, deviceID) == nil {
			membershipCount++
		}
	}
	return membershipCount
}

// ListDenials returns the suspensions and revocations that are in force.
func (s *Service) ListDenials(ctx context.Context) (denials []*pb.AccessDenial, err error) {
	err = s.host.Read(ctx, func() error {
		denials = s.rooms.Accounts.ListDenials()
		return s.rooms.CheckReady()
	})
	slices.SortFunc(denials, func(a, b *pb.AccessDenial) int {
		return cmp.Or(cmp.Compare(a.UserId, b.UserId), cmp.Compare(a.DeviceId, b.DeviceId))
	})
	return denials, err
}

// LacksMembership reports whether a device is in no call. It fails if recovery may still return a membership of it.
func (s *Service) LacksMembership(ctx context.Context, userID, deviceID string) (bool, error) {
	isLacking := false
	err := s.host.Read(ctx, func() error {
		isLacking = !slices.Contains(s.rooms.Calls.ListDevices(userID), deviceID)
		switch {
		case !isLacking:
			return nil
		case !s.rooms.Calls.HasAllMemberships():
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server may still recover a membership of device %s", deviceID)
		}
		return s.rooms.CheckReady()
	})
	return err == nil && isLacking, err
}
