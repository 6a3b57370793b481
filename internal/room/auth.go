package room

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// selectAuthKeys returns the state keys that authorise an event, indexed like authEvents.
func selectAuthKeys(checked *action, sender, key keyIndex) [len(authEvents{})]keyIndex {
	keys := [len(authEvents{})]keyIndex{authPowerLevels: powerLevelsKey, authSender: sender}
	if checked.kind == kindMember {
		keys[authTarget] = key
		if checked.membership == membershipJoin || checked.membership == membershipInvite {
			keys[authJoinRules] = joinRulesKey
		}
	}
	return keys
}

// CheckVersion fails if the create event states an earlier version than event.RoomVersion. Such a room accepts no other event.
func (g *Graph) CheckVersion() error {
	if g.creator == "" || g.roomVersion >= event.RoomVersion {
		return nil
	}
	return newForbiddenError("room %s has version %d, and only version %d and later are supported; use a new room", g.roomID, g.roomVersion, event.RoomVersion)
}

// authorizeAt checks a new event against state, the resolution of parents, and returns its auth
// events. It sets checked.followsCreate.
func (g *Graph) authorizeAt(checked *action, parents []nodeIndex, state stateSet) (authEvents, error) {
	checked.followsCreate = isCreateOnly(parents)
	auth := g.findAuthEvents(checked, state)
	if hasOtherRules, err := (Retirements{g}).authorizeByKey(checked, auth, state); !hasOtherRules {
		return auth, err
	}
	checked, err := Ownership{g}.adaptLevelChange(checked, state)
	if err != nil {
		return auth, err
	}
	if err := cmp.Or(g.CheckVersion(), g.checkRules(checked, auth, g.isVersion3(state)), checkVersion4(g, checked, auth, state)); err != nil {
		return auth, err
	}
	return auth, g.checkIntent(checked, auth, state)
}

func (g *Graph) findAuthEvents(checked *action, state stateSet) (auth authEvents) {
	for role, key := range selectAuthKeys(checked, g.findKey(checked.sender), g.findKey(checked.keyName)) {
		if state == g.current {
			auth[role] = g.keys.At(key).current
		} else {
			auth[role] = g.lookup(state, key)
		}
	}
	if g.isVersion3(state) {
		auth[authPowerLevels] = g.findLevelEvent(state, checked.sender)
		if checked.hasRankedTarget() {
			auth[authTargetLevel] = g.findLevelEvent(state, checked.getSubject())
		}
	}
	return auth
}

func isCreateOnly(parents []nodeIndex) bool { return len(parents) > 0 && slices.Max(parents) == noNode }

// checkRules applies the auth rules of Matrix room version 12.
func (g *Graph) checkRules(checked *action, auth authEvents, isVersion3 bool) error {
	rules := authState{
		senderMembership: g.nodes.At(auth[authSender]).getMembership(),
		targetMembership: g.nodes.At(auth[authTarget]).getMembership(),
	}
	if checked.assumesJoinedSender {
		if rules.senderMembership = membershipJoin; checked.keyName == checked.sender {
			rules.targetMembership = membershipJoin
		}
	}
	if checked.membership == membershipJoin {
		rules.joinRule, rules.isKeptByLock = g.readJoinRule(auth[authJoinRules]), Attendance{g}.isKeptBy(auth[authJoinRules], checked.sender)
	}
	if isVersion3 {
		rules.powerLevels = g.combineLevels(auth[authPowerLevels], checked.sender, checked.selectTargetLevels(auth, true), checked.getSubject())
		return rules.checkVersion3Rules(*checked)
	}
	rules.powerLevels = g.selectPowerLevels(auth[authPowerLevels], checked)
	return rules.checkAction(checked)
}

// authState is the content of an event's auth events.
type authState struct {
	powerLevels
	joinRule                           pb.JoinRule
	senderMembership, targetMembership pb.RoomMembership
	// isKeptByLock is set if the join rules list the sender of a join as an attendee.
	isKeptByLock bool
}

func (s *authState) checkAction(checked *action) error {
	sender := checked.sender
	switch {
	case checked.membership == membershipJoin:
		return s.checkJoin(checked)
	case checked.membership == membershipLeave && checked.keyName == sender:
		if s.senderMembership != membershipInvite && s.senderMembership != membershipJoin {
			return newForbiddenError("%s cannot leave a room without being joined or invited", sender)
		}
		return nil
	case s.senderMembership != membershipJoin:
		return newForbiddenError("%s is not joined to the room", sender)
	}

	switch checked.kind {
	case kindUpgrade, kindVersion4:
		return nil
	case kindSetting:
		return s.checkSetting(sender, checked.content.(*pb.RoomSetting))
	case kindMember:
		return s.checkModeration(sender, checked.keyName, checked.membership)
	case kindCallRemoval:
		err := s.checkLevel(sender, "remove devices from the call", s.getKickLevel())
		if target := checked.content.(*callRemoval).userID; err == nil && target != "" && target != sender {
			return s.checkRank(sender, target)
		}
		return err
	default:
		err := s.checkLevel(sender, "send "+checked.keyName, s.getEventLevel(checked.keyName))
		if err == nil && checked.kind == kindPowerLevels {
			return s.checkReplacement(sender, checked.content.(*pb.PowerLevels))
		}
		return err
	}
}

func (s *authState) checkJoin(checked *action) error {
	switch {
	case checked.sender != checked.keyName:
		return newForbiddenError("%s cannot join on behalf of %s", checked.sender, checked.keyName)
	case checked.followsCreate && checked.sender == s.creator:
		return nil
	case s.senderMembership == membershipBan:
		return newForbiddenError("%s is banned from the room", checked.sender)
	case s.joinRule == pb.JoinRule_JOIN_RULE_PUBLIC, s.senderMembership == membershipInvite, s.senderMembership == membershipJoin,
		s.isKeptByLock && s.senderMembership == membershipNone:
		return nil
	default:
		return newForbiddenError("the room is invite-only and %s is not invited", checked.sender)
	}
}

// checkModeration checks an invite, a kick, a ban or an unban by a joined sender.
func (s *authState) checkModeration(sender, target string, membership pb.RoomMembership) error {
	switch membership {
	case membershipInvite:
		switch s.targetMembership {
		case membershipJoin:
			return newForbiddenError("%s is already joined to the room", target)
		case membershipBan:
			return newForbiddenError("%s is banned from the room", target)
		default:
			return s.checkLevel(sender, "invite", s.content.GetInvite())
		}
	case membershipLeave:
		if s.targetMembership == membershipBan {
			return cmp.Or(s.checkLevel(sender, "unban", max(s.getBanLevel(), s.getKickLevel())), s.checkRank(sender, target))
		}
		return cmp.Or(s.checkLevel(sender, "kick", s.getKickLevel()), s.checkRank(sender, target))
	case membershipBan:
		return cmp.Or(s.checkLevel(sender, "ban", s.getBanLevel()), s.checkRank(sender, target))
	default:
		return newForbiddenError("membership %d is unknown", membership)
	}
}

func newForbiddenError(format string, arguments ...any) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, format, arguments...)
}
