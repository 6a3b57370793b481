package room

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// PendingState overlays the resolved state with authorised events that are not in the graph yet. Its zero
// value is empty. It shares memory with those events.
type PendingState struct {
	powerLevels *pb.Event
	joinRule    pb.JoinRule
	memberships map[string]pb.RoomMembership
}

// ShortenUserID returns a map key of at most sha256.Size bytes that is unique to userID.
func ShortenUserID(userID string) string {
	if len(userID) < sha256.Size {
		return userID
	}
	sum := sha256.Sum256([]byte(userID))
	return string(sum[:])
}

// checkPending reports whether the resolved state permits checked, by itself or under pending, and whether it does under pending.
func (g *Graph) checkPending(pending *PendingState, checked *action) (isPermitted, isPermittedUnderPending bool) {
	if g.nodes.Len() == 0 || checked.kind == kindCreate {
		return false, false
	}
	resolved := authState{
		powerLevels: g.selectPowerLevels(g.keys.At(powerLevelsKey).current, checked), joinRule: g.GetJoinRule(),
		senderMembership: g.GetMembership(checked.sender), targetMembership: g.GetMembership(checked.keyName),
	}
	overlaid := authState{
		powerLevels:      powerLevels{creator: g.creator, content: cmp.Or(pending.powerLevels.GetPowerLevels(), resolved.content)},
		joinRule:         cmp.Or(pending.joinRule, resolved.joinRule),
		senderMembership: cmp.Or(pending.memberships[ShortenUserID(checked.sender)], resolved.senderMembership),
		targetMembership: cmp.Or(pending.memberships[ShortenUserID(checked.keyName)], resolved.targetMembership),
	}
	// The sender's join may not be in memory. Assuming it grants nothing, since its origin could sign one.
	if sender := checked.sender; sender != checked.keyName && overlaid.checkJoin(&action{sender: sender, keyName: sender}) == nil {
		overlaid.senderMembership = membershipJoin
	}
	if overlaid.checkAction(checked) != nil {
		return overlaid != resolved && resolved.checkAction(checked) == nil, false
	}
	return true, true
}

// PermitsPending is AuthorizePending without a change of pending.
func (g *Graph) PermitsPending(pending *PendingState, body *pb.Event) bool {
	checked := describeBody(body)
	isPermitted, _ := g.checkPending(pending, &checked)
	return isPermitted
}

// IsFirstModeratorInvite reports whether AuthorizePending would add invite to pending, and its target has the level
// to kick or to ban but is neither invited nor joined.
func (g *Graph) IsFirstModeratorInvite(pending *PendingState, invite *pb.Event) bool {
	checked := describeBody(invite)
	if _, isPermittedUnderPending := g.checkPending(pending, &checked); !isPermittedUnderPending {
		return false
	}
	userID := checked.keyName
	if membership := cmp.Or(pending.memberships[ShortenUserID(userID)], g.GetMembership(userID)); membership == membershipInvite || membership == membershipJoin {
		return false
	}
	levels := g.selectPowerLevels(g.keys.At(powerLevelsKey).current, &checked)
	levels.content = cmp.Or(pending.powerLevels.GetPowerLevels(), levels.content)
	rules := authState{powerLevels: levels}
	return rules.checkLevel(userID, "moderate", min(rules.getKickLevel(), rules.getBanLevel())) == nil
}

// ListAuthority returns the events that make a joined user a moderator, in the order for AuthorizePending: up to
// levelsCountLimit changes of the power levels, back to the creator's last one, and then the user's invite.
func (g *Graph) ListAuthority(userID string, levelsCountLimit int) (ids []event.ID) {
	if userID == g.creator {
		return nil
	}
	for index := g.keys.At(powerLevelsKey).current; index != noNode && len(ids) < levelsCountLimit; index = g.nodes.At(index).auth[authPowerLevels] {
		if ids = append(ids, g.nodes.At(index).id); g.nodes.At(index).sender == g.findKey(g.creator) {
			break
		}
	}
	slices.Reverse(ids)
	if replaced := g.nodes.At(g.findCurrent(userID)).auth[authTarget]; g.nodes.At(replaced).getMembership() == membershipInvite {
		ids = append(ids, g.nodes.At(replaced).id)
	}
	return ids
}

// AuthorizePending reports whether the resolved state permits body, by itself or under pending. Only in the
// second case is body added to pending, or an invite could replace a pending join.
func (g *Graph) AuthorizePending(pending *PendingState, body *pb.Event) bool {
	checked := describeBody(body)
	if isPermitted, isPermittedUnderPending := g.checkPending(pending, &checked); !isPermittedUnderPending {
		return isPermitted
	}
	switch checked.kind {
	case kindPowerLevels:
		// A pushed change overtakes earlier ones.
		if !isEarlierEventOfSender(body, pending.powerLevels) {
			pending.powerLevels = body
		}
	case kindJoinRules:
		pending.joinRule = checked.content.(pb.JoinRule)
	case kindMember:
		if pending.memberships == nil {
			pending.memberships = make(map[string]pb.RoomMembership)
		}
		pending.memberships[ShortenUserID(checked.keyName)] = checked.membership
	}
	return true
}

// isEarlierEventOfSender is false if other is nil or has another sender, or one sender could block the others.
// Only events of different streams are ordered by their origin's wall clock.
func isEarlierEventOfSender(body, other *pb.Event) bool {
	if other.GetSender() != body.Sender {
		return false
	}
	if bytes.Equal(body.Incarnation, other.Incarnation) {
		return body.Sequence < other.Sequence
	}
	return body.CreatedAtMs < other.CreatedAtMs
}
