package event

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// LastGrantKind is the greatest pb.GrantKind.
	LastGrantKind = pb.GrantKind_GRANT_KIND_GUEST_BAN
	// MaxStampUs bounds the stamp of a hand or a grant.
	MaxStampUs = 1 << 62
)

// MaySend reports whether receivers decrypt a sender with role.
func MaySend(role pb.StageRole) bool {
	return role == pb.StageRole_STAGE_ROLE_UNSPECIFIED || role == pb.StageRole_STAGE_ROLE_FLOOR
}

// MayDistributeKeys reports whether a member with role can be a sender.
func MayDistributeKeys(role pb.StageRole) bool {
	return MaySend(role) || role == pb.StageRole_STAGE_ROLE_NEXT
}

// JoinCallLevelName names the room setting that closes the call.
const JoinCallLevelName = "join_call_level"

// IsClosing reports whether body sets that setting above 0. Servers state the age of such an event, as of a removal.
func IsClosing(body *pb.Event) bool {
	setting := body.GetRoomSetting()
	return setting.GetName() == JoinCallLevelName && setting.GetLevel() > 0
}

// GetSubject returns the user whose personal data a call event is: the user of a grant, which may be "", or else the sender.
func GetSubject(body *pb.Event) string {
	if grant := body.GetCallGrant(); grant != nil {
		return grant.UserId
	}
	return body.Sender
}

func validateGrant(grant *pb.CallGrant) error {
	kinds := slices.Concat(grant.GrantedKinds, grant.RevokedKinds)
	for index, kind := range kinds {
		if kind < 1 || kind > LastGrantKind || slices.Contains(kinds[:index], kind) {
			return fmt.Errorf("grant kind %d is repeated, or outside 1 to %d", kind, LastGrantKind)
		}
	}
	var userError error
	if grant.UserId != "" {
		userError = ValidateUserID(grant.UserId)
	} else if len(grant.GrantedKinds) > 0 {
		userError = errors.New("a grant without a user_id can have only revoked_kinds")
	}
	return cmp.Or(userError, checkStamp("stamp_us", grant.StampUs), checkRange("duration_ms", grant.DurationMs, uint32(limits.MaxGrantDuration.Milliseconds())))
}

func checkStamp(field string, stampUs int64) error {
	if stampUs < 0 || stampUs > MaxStampUs {
		return fmt.Errorf("%s is %d, expected 0 to %d", field, stampUs, int64(MaxStampUs))
	}
	return nil
}
