package simulation

import (
	"errors"
	"testing"
)

// Each case has one round across a partition, and the states after it that the model must accept and refuse.
func TestModerationModelRefusesLostAndRevokedRequests(t *testing.T) {
	creator, moderator := roomUser{serverA, creatorName, "creator"}, roomUser{serverB, "moderator", "moderator"}
	member, invitee := roomUser{serverC, "member", "member"}, roomUser{serverC, "invitee", "invitee"}
	before := roomValues{
		joinRuleKey: rulePublic, moderator.getLevelKey(): moderatorLevel,
		creator.getMemberKey(): memberJoined, moderator.getMemberKey(): memberJoined, member.getMemberKey(): memberJoined,
	}
	newRequest := func(side int, kind requestKind, sender, target roomUser, value int64) *roomRequest {
		r := newRoomRequest(kind, sender, target, value)
		r.side = side
		return r
	}
	lock, join := newRequest(1, requestJoinRule, creator, creator, ruleInvite), newRequest(2, requestJoin, invitee, invitee, 0)
	ban, failedBan := newRequest(2, requestBan, moderator, member, 0), newRequest(0, requestBan, moderator, member, 0)
	failedBan.err = errors.New("timeout")
	demotion, promotion := newRequest(1, requestLevel, creator, moderator, 0), newRequest(1, requestLevel, creator, moderator, 75)
	kick := newRequest(1, requestKick, creator, member, 0)
	for name, test := range map[string]struct {
		requests         []*roomRequest
		key              string
		allowed, refused int64
	}{
		"a join reverts a lock":               {[]*roomRequest{lock, join}, joinRuleKey, ruleInvite, rulePublic},
		"a lock keeps an uninvited join":      {[]*roomRequest{lock, join}, invitee.getMemberKey(), memberAbsent, memberJoined},
		"an unrelated join drops a ban":       {[]*roomRequest{ban, join}, member.getMemberKey(), memberBanned, memberJoined},
		"its sender's promotion drops a ban":  {[]*roomRequest{ban, promotion}, member.getMemberKey(), memberBanned, memberJoined},
		"a demotion keeps its target's ban":   {[]*roomRequest{ban, demotion}, member.getMemberKey(), memberJoined, memberBanned},
		"a kick lifts a ban":                  {[]*roomRequest{ban, kick}, member.getMemberKey(), memberBanned, memberAbsent},
		"a promotion undoes a demotion":       {[]*roomRequest{demotion, newRequest(2, requestLevel, creator, moderator, 75)}, moderator.getLevelKey(), 0, 75},
		"a repeated level undoes a promotion": {[]*roomRequest{newRequest(2, requestLevel, moderator, member, 0), newRequest(1, requestLevel, creator, member, 75)}, member.getLevelKey(), 75, 0},
		"two locks leave the room public":     {[]*roomRequest{lock, newRequest(2, requestJoinRule, moderator, creator, ruleInvite)}, joinRuleKey, ruleInvite, rulePublic},
		"a value that no request set":         {[]*roomRequest{failedBan}, member.getMemberKey(), memberJoined, memberInvited},
	} {
		round := requestRound{before: before, requests: test.requests}
		if err := round.verify(roomValues{test.key: test.allowed}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if round.verify(roomValues{test.key: test.refused}) == nil {
			t.Errorf("%s: the model accepts %d as the %s", name, test.refused, test.key)
		}
	}
	forbidden := requestRound{before: before, requests: []*roomRequest{newRequest(0, requestBan, member, moderator, 0)}}
	if forbidden.verify(nil) == nil {
		t.Error("the model accepts the acknowledgement of a ban by a member of level 0")
	}
}
