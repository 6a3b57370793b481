package inbound

import (
	"cmp"
	"fmt"

	"github.com/rollcall/rollcall/internal/core/knocks"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxModeratorServerCount bounds KnockUpdateAnswer.moderator_servers: the creator and each user with a level can have its own.
const maxModeratorServerCount = limits.MaxPowerLevelCount + 1

func (r *receiver) handleKnocks(roomID string, message *pb.KnockMessage) error {
	err := cmp.Or(r.validateKnockUpdate(message.GetUpdate()), r.validateKnockDecisions(roomID, message.GetDecisions()))
	if count := len(message.GetUpdateAnswer().GetModeratorServers()); count > maxModeratorServerCount {
		err = fmt.Errorf("moderator_servers has %d names, limit is %d", count, maxModeratorServerCount)
	}
	if err != nil {
		return fmt.Errorf("knocks: %w", err)
	}
	return r.addRequest(message)
}

func validateUserOf(serverName, userID string) error {
	if event.ValidateUserID(userID) != nil || event.IsServerUserID(userID) || event.GetServerName(userID) != serverName {
		return fmt.Errorf("%.80q is not a user of server %s", userID, serverName)
	}
	return nil
}

// validateKnockUpdate accepts nil. It also sanitises the names.
func (r *receiver) validateKnockUpdate(update *pb.KnockUpdate) error {
	if length := len(update.GetAdded()) + len(update.GetRemovedUserIds()); length > knocks.MaxUpdateLength {
		return fmt.Errorf("an update has %d changes, limit is %d", length, knocks.MaxUpdateLength)
	}
	for index, knock := range update.GetAdded() {
		if err := validateUserOf(r.PeerName, knock.UserId); err != nil {
			return err
		}
		update.Added[index] = &pb.Knock{UserId: knock.UserId, Name: event.SanitizeName(knock.Name), Kind: knock.Kind, KnockedAtMs: knock.KnockedAtMs, LockId: knock.LockId}
	}
	return nil
}

// validateKnockDecisions accepts nil. It replaces each admission by one without unknown fields, since entries will carry it.
func (r *receiver) validateKnockDecisions(roomID string, message *pb.KnockDecisions) error {
	if message == nil {
		return nil
	}
	if count := len(message.Decisions); count > limits.MaxKnockDecisionCount {
		return fmt.Errorf("a message has %d decisions, limit is %d", count, limits.MaxKnockDecisionCount)
	}
	err := cmp.Or(validateUserOf(r.PeerName, message.ModeratorId), validateEventIDs("control_parents of decisions", message.ControlParents, limits.MaxControlParentCount))
	if err = cmp.Or(err, r.waitForQuota(len(message.Decisions))); err != nil {
		return err
	}
	for _, decision := range message.Decisions {
		if err := validateUserOf(r.ServerName, decision.UserId); err != nil {
			return err
		}
		stated := decision.Admission
		if stated == nil {
			continue
		}
		decision.Admission = &pb.Admission{ModeratorId: message.ModeratorId}
		if stated.LockId != nil {
			decision.Admission.LockId, decision.Admission.KeyId, decision.Admission.Signature = stated.LockId, stated.KeyId, stated.Signature
			if !event.VerifyAdmission(roomID, decision.UserId, decision.Admission, r.Directory.Get().LookupKeys(r.PeerName, stated.KeyId)) {
				return fmt.Errorf("the admission of %s has a bad signature", decision.UserId)
			}
		}
	}
	return nil
}
