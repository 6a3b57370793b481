package event

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// PublicKeySize is the size of a membership's X25519 public key.
	PublicKeySize = 32
	// maxSequence keeps arithmetic on sequence numbers from overflowing.
	maxSequence = 1 << 48
	// MaxSmallEventSize bounds every event that holds no list of users or memberships, so that
	// unknown fields cannot pad it without limit.
	MaxSmallEventSize = 8 << 10
)

// validateBody applies the rules that need no other event.
func validateBody(body *pb.Event) error {
	if err := ValidateUserID(body.Sender); err != nil {
		return fmt.Errorf("sender: %w", err)
	}
	if GetServerName(body.Sender) != body.Origin {
		return fmt.Errorf("sender %q is not a user of origin %.80q", body.Sender, body.Origin)
	}
	if body.Sequence == 0 || body.Sequence > maxSequence {
		return fmt.Errorf("sequence %d is outside 1 to %d", body.Sequence, uint64(maxSequence))
	}
	if len(body.PreviousEvent) != 0 {
		if err := checkSize("previous_event", body.PreviousEvent, len(ID{})); err != nil {
			return err
		}
	}
	return cmp.Or(checkSize("incarnation", body.Incarnation, len(Incarnation{})), validateParents(body), ValidateContent(body))
}

func validateParents(body *pb.Event) error {
	if body.GetCreate() != nil {
		if body.RoomId != "" || len(body.ControlParents) != 0 {
			return errors.New("a create event must have no room_id and no control_parents")
		}
		return nil
	}
	if count := len(body.ControlParents); count == 0 || count > limits.MaxControlParentCount {
		return fmt.Errorf("control_parents has %d IDs, expected 1 to %d", count, limits.MaxControlParentCount)
	}
	for _, parent := range body.ControlParents {
		if err := checkSize("a control parent", parent, len(ID{})); err != nil {
			return err
		}
	}
	return ValidateRoomID(body.RoomId)
}

// ValidateContent checks the content of body alone.
func ValidateContent(body *pb.Event) error {
	switch content := body.Content.(type) {
	case *pb.Event_Create:
		return checkRange("room_version", content.Create.RoomVersion, LatestRoomVersion)
	case *pb.Event_RoomUpgrade:
		if version := content.RoomUpgrade.RoomVersion; version < RoomVersion3 || version > LatestRoomVersion {
			return fmt.Errorf("room_version of an upgrade is %d, expected %d to %d", version, RoomVersion3, LatestRoomVersion)
		}
		return nil
	case *pb.Event_PowerLevels:
		return validatePowerLevels(content.PowerLevels)
	case *pb.Event_JoinRules:
		return cmp.Or(checkRange("join_rule", content.JoinRules.JoinRule, pb.JoinRule_JOIN_RULE_INVITE), validateKeptAttendees(content.JoinRules))
	case *pb.Event_KeyRetirement:
		return nil
	case *pb.Event_RoomSetting:
		return validateSetting(content.RoomSetting)
	case *pb.Event_Member:
		return cmp.Or(
			ValidateUserID(content.Member.UserId),
			checkRange("membership", content.Member.Membership, pb.RoomMembership_ROOM_MEMBERSHIP_BAN),
			checkLimit("reason", len(content.Member.Reason), limits.MaxReasonSize))
	case *pb.Event_Name:
		return checkLimit("name", len(content.Name.Name), limits.MaxRoomNameSize)
	case *pb.Event_CallRemoval:
		if content.CallRemoval.UserId == "" {
			return nil
		}
		return ValidateUserID(content.CallRemoval.UserId)
	case *pb.Event_CallEntry:
		return ValidateCallEntry(content.CallEntry)
	case *pb.Event_CallGrant:
		return validateGrant(content.CallGrant)
	case *pb.Event_CallLeave:
		return cmp.Or(
			ValidateDeviceID(content.CallLeave.DeviceId),
			checkSize("public_key", content.CallLeave.PublicKey, PublicKeySize),
			checkRange("reason", content.CallLeave.Reason, pb.LeaveReason_LEAVE_REASON_ACCESS_REVOKED))
	default:
		return errors.New("content is missing or of an unknown type")
	}
}

// ValidateCallEntry checks the fields of entry. It does not verify the identity signature, which
// proves something only to a device that has pinned the identity key.
func ValidateCallEntry(entry *pb.CallEntry) error {
	if int64(entry.TtlMs) != limits.EntryTTL.Milliseconds() || int64(entry.LeaseDelayMs) != limits.LeaseDelay.Milliseconds() {
		return fmt.Errorf("ttl_ms and lease_delay_ms are %d and %d, expected %d and %d",
			entry.TtlMs, entry.LeaseDelayMs, limits.EntryTTL.Milliseconds(), limits.LeaseDelay.Milliseconds())
	}
	return cmp.Or(
		ValidateDeviceID(entry.DeviceId),
		checkStamp("hand_raised_at_us", entry.HandRaisedAtUs),
		checkSize("public_key", entry.PublicKey, PublicKeySize),
		checkSize("identity_key", entry.IdentityKey, ed25519.PublicKeySize),
		checkSize("identity_signature", entry.IdentitySignature, ed25519.SignatureSize),
		checkLimit("application_data", len(entry.ApplicationData), limits.MaxApplicationDataSize))
}

func validatePowerLevels(levels *pb.PowerLevels) error {
	if count := len(levels.Users) + len(levels.Events); count > limits.MaxPowerLevelCount {
		return fmt.Errorf("power_levels has %d users and event types, limit is %d", count, limits.MaxPowerLevelCount)
	}
	for userID := range levels.Users {
		if err := ValidateUserID(userID); err != nil {
			return fmt.Errorf("power_levels: %w", err)
		}
	}
	return nil
}

func checkSize(field string, value []byte, expectedSize int) error {
	if len(value) != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", field, len(value), expectedSize)
	}
	return nil
}

func checkLimit(field string, size, limit int) error {
	if size > limit {
		return fmt.Errorf("%s has %d bytes, limit is %d", field, size, limit)
	}
	return nil
}

func checkRange[Enum ~int32 | ~uint32](field string, value, last Enum) error {
	if value < 1 || value > last {
		return fmt.Errorf("%s is %d, expected 1 to %d", field, value, last)
	}
	return nil
}
