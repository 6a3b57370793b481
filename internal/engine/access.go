package engine

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// accessKey names a device, or with an empty deviceID a user.
type accessKey struct{ userID, deviceID string }

func (e *Engine) loadAccessRules() error {
	rules, err := e.options.Store.ListAccessRules()
	for _, rule := range rules {
		e.accessRules[accessKey{rule.UserId, rule.DeviceId}] = rule
	}
	return err
}

// checkAccess refuses a suspended user, and a revoked device unless deviceID is empty.
func (e *Engine) checkAccess(userID, deviceID string) error {
	switch {
	case e.accessRules[accessKey{userID: userID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is suspended", userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_SUSPENDED})
	case e.accessRules[accessKey{userID, deviceID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "device %s of user %s is revoked", deviceID, userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_DEVICE_REVOKED})
	}
	return nil
}

// SetAccess suspends a local user or revokes one device, or lifts that.
func (e *Engine) SetAccess(ctx context.Context, request *pb.SetAccessRequest) (*pb.Receipt, error) {
	err := event.ValidateUserID(request.UserId)
	if err == nil && event.GetServerName(request.UserId) != e.options.ServerName {
		err = fmt.Errorf("user %s is not a user of server %s", request.UserId, e.options.ServerName)
	}
	if err == nil && request.DeviceId != "" {
		err = event.ValidateDeviceID(request.DeviceId)
	}
	if err != nil {
		return nil, newInvalidArgumentError(err)
	}
	return e.commitRequest(ctx, func() (*event.Event, error) {
		// The wall clock lets a rule outrank one that this server has forgotten with its disk.
		revision := max(e.accessRules[accessKey{request.UserId, request.DeviceId}].GetRevision()+1, e.options.Clock.WallTime().UnixMilli())
		rule := &pb.AccessRule{UserId: request.UserId, DeviceId: request.DeviceId, IsDenied: request.IsDenied, Revision: revision}
		e.applyAccessRule(rule)
		record := e.getLogRecord(proto.Size(rule))
		record.AccessRules = append(record.AccessRules, rule)
		return nil, nil
	})
}

// applyAccessRule has the next seal end the memberships that the rule denies.
func (e *Engine) applyAccessRule(rule *pb.AccessRule) {
	key := accessKey{rule.UserId, rule.DeviceId}
	if rule.Revision <= e.accessRules[key].GetRevision() {
		return
	}
	e.accessRules[key] = rule
	e.getWrites().PutAccessRule(rule)
	for _, affected := range e.membershipsOf[rule.UserId] {
		affected.room.mayExcludeOwn = true
		e.markDirty(affected.room)
	}
}
