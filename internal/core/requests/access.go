package requests

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// accessKey names a device, or with an empty deviceID a user.
type accessKey struct{ userID, deviceID string }

// accessRule is the stored rule for an accessKey. The zero value denies nothing.
type accessRule struct {
	*pb.AccessRule
	// isRequested is set if a request of this run decided IsDenied. That is later than any replayed rule.
	isRequested bool
}

// checkAccess refuses a suspended user, and a revoked device unless deviceID is empty.
func (s *Service) checkAccess(userID, deviceID string) error {
	switch {
	case s.accessRules[accessKey{userID: userID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is suspended", userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_SUSPENDED})
	case s.accessRules[accessKey{userID, deviceID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "device %s of user %s is revoked", deviceID, userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_DEVICE_REVOKED})
	}
	return nil
}

// SetAccess suspends a local user or revokes one device, or lifts that.
func (s *Service) SetAccess(ctx context.Context, request *pb.SetAccessRequest) (*pb.Receipt, error) {
	var result *pb.ModerationResult
	receipt, err := s.commitRequest(ctx, func() (_ *event.Event, err error) {
		result, err = s.resolveAccessTarget(request)
		if err != nil {
			return nil, err
		}
		for _, userID := range result.UserIds {
			s.options.Calls.EndExcludedMembershipsOf(userID)
			previousCount := s.countPermittedMemberships(userID)
			key := accessKey{userID, request.DeviceId}
			s.decideAccess(key, request.IsDenied)
			result.EndedMembershipCount += uint32(max(previousCount-s.countPermittedMemberships(userID), 0))
		}
		return nil, nil
	})
	return attachResult(receipt, result), err
}

// resolveAccessTarget resolves the user ID in request. For a suspension or a revocation it searches the users who
// are in a room, and for a reinstatement those who are denied access.
func (s *Service) resolveAccessTarget(request *pb.SetAccessRequest) (*pb.ModerationResult, error) {
	if request.DeviceId != "" {
		if err := event.ValidateDeviceID(request.DeviceId); err != nil {
			return nil, apierror.WrapInvalidArgument(err)
		}
	}
	isKnown, likelyIDs := s.isInAnyRoom, s.options.Calls.ListUsers()
	if !request.IsDenied {
		isKnown = func(userID string) bool { return s.accessRules[accessKey{userID, request.DeviceId}].GetIsDenied() }
		var ruleUserIDs []string
		for key := range s.accessRules {
			ruleUserIDs = append(ruleUserIDs, key.userID)
		}
		likelyIDs = slices.Values(ruleUserIDs)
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
	if event.GetServerName(userID) != s.options.ServerName {
		return apierror.WrapInvalidArgument(fmt.Errorf("user %s is not a user of server %s", userID, s.options.ServerName))
	}
	var err error
	for _, deviceID := range s.options.Calls.ListDevices(userID) {
		switch {
		case deviceID == request.DeviceId:
			return nil
		case request.IsDenied && strings.EqualFold(deviceID, request.DeviceId):
			err = apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "device %q is unknown, but %s differs only in case; device IDs must match exactly", request.DeviceId, deviceID)
		}
	}
	return err
}

func (s *Service) isInAnyRoom(userID string) bool {
	roomCount, err := s.host.GetStore().CountJoinedRooms(userID)
	s.host.CheckStore(err)
	return roomCount > 0
}

func (s *Service) countPermittedMemberships(userID string) (membershipCount int) {
	for _, deviceID := range s.options.Calls.ListDevices(userID) {
		if s.checkAccess(userID, deviceID) == nil {
			membershipCount++
		}
	}
	return membershipCount
}

// ListDenials returns the suspensions and revocations that are in force.
func (s *Service) ListDenials(ctx context.Context) (denials []*pb.AccessDenial, err error) {
	err = s.host.Read(ctx, func() error {
		for _, rule := range s.accessRules {
			if rule.GetIsDenied() {
				denials = append(denials, &pb.AccessDenial{UserId: rule.UserId, DeviceId: rule.DeviceId, DeniedAtMs: slices.Max(decodeAccessHistory(rule.AccessRule).denialIDs)})
			}
		}
		return s.host.CheckReady()
	})
	slices.SortFunc(denials, func(a, b *pb.AccessDenial) int {
		return cmp.Or(cmp.Compare(a.UserId, b.UserId), cmp.Compare(a.DeviceId, b.DeviceId))
	})
	return denials, err
}

// decideAccess writes the rule of a request.
func (s *Service) decideAccess(key accessKey, isDenied bool) {
	history, wallTimeMs := decodeAccessHistory(s.accessRules[key].AccessRule), s.options.Clock.WallTime().UnixMilli()
	if s.options.GetLogDepth != nil {
		history.logDepth = max(history.logDepth, s.options.GetLogDepth())
	}
	rule := history.addDecision(isDenied, wallTimeMs).encodeRule(key)
	rule.LocalDecision = &pb.AccessDecision{Id: history.chooseID(wallTimeMs), LogDepth: history.logDepth}
	s.writeAccessRule(accessRule{AccessRule: rule, isRequested: true})
}

// replayAccessRule merges a rule of an earlier run into the present one.
func (s *Service) replayAccessRule(replayed *pb.AccessRule) {
	key := accessKey{replayed.UserId, replayed.DeviceId}
	current := s.accessRules[key]
	history, replayedHistory := decodeAccessHistory(current.AccessRule), decodeAccessHistory(replayed)
	mergedHistory := history.mergeHistory(replayedHistory)
	merged, isLater, apply := mergedHistory.encodeRule(key), current.isLaterThan(replayedHistory), s.writeAccessRule
	switch {
	case proto.Equal(merged, history.encodeRule(key)):
		return
	case isLater && merged.IsDenied != current.IsDenied:
		merged = mergedHistory.addDecision(current.IsDenied, s.options.Clock.WallTime().UnixMilli()).encodeRule(key)
	default:
		apply = s.storeAccessRule
	}
	if isLater {
		merged.LocalDecision = current.LocalDecision
	}
	apply(accessRule{AccessRule: merged, isRequested: current.isRequested})
}

// isLaterThan reports whether a request decided r after the store had lost replayed. Otherwise that rule follows r, or this
// store was itself lost for a time. A restore suggests the latter, and only a denial then stays in force.
func (r accessRule) isLaterThan(replayed accessHistory) bool {
	local := r.GetLocalDecision()
	return r.isRequested || local != nil && !replayed.knowsDecision(local) && (r.IsDenied || !replayed.isAfterRestore(local.LogDepth))
}

// writeAccessRule stores rule, and logs it unless the server is still recovering.
func (s *Service) writeAccessRule(rule accessRule) {
	s.storeAccessRule(rule)
	if s.host.CheckReady() == nil {
		logged := proto.CloneOf(rule.AccessRule)
		logged.LocalDecision = nil
		record := s.options.Pipeline.GetLogRecord(proto.Size(logged))
		record.AccessRules = append(record.AccessRules, logged)
	}
}

// storeAccessRule puts rule in force. The memberships that it denies end in the core's current batch.
func (s *Service) storeAccessRule(rule accessRule) {
	key := accessKey{rule.UserId, rule.DeviceId}
	s.accessRules[key] = rule
	s.options.Pipeline.GetWrites().PutAccessRule(rule.AccessRule)
	s.options.Calls.RecheckUser(rule.UserId)
	s.options.Calls.DisconnectDeniedDevices(rule.UserId)
}

// LacksMembership reports whether a device is in no call. It fails if recovery may still return a membership of it.
func (s *Service) LacksMembership(ctx context.Context, userID, deviceID string) (bool, error) {
	isLacking := false
	err := s.host.Read(ctx, func() error {
		isLacking = !slices.Contains(s.options.Calls.ListDevices(userID), deviceID)
		switch {
		case !isLacking:
			return nil
		case !s.options.Calls.HasAllMemberships():
			return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, 0, "the server may still recover a membership of device %s", deviceID)
		}
		return s.host.CheckReady()
	})
	return err == nil && isLacking, err
}
