package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file judges requests by the rules of docs/rooms.md and internal/room/README.md. It shares no logic with the resolver.

// requestKind is ordered, for the kinds that set a membership, from the least restrictive to the most.
type requestKind int

const (
	requestUnban requestKind = iota
	requestInvite
	requestJoin
	requestLeave
	requestKick
	requestBan
	requestLevel
	requestJoinRule

	moderatorLevel = 50
	joinRuleKey    = "join rule"

	memberJoined  = int64(pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
	memberInvited = int64(pb.RoomMembership_ROOM_MEMBERSHIP_INVITE)
	memberBanned  = int64(pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	// memberAbsent is a user who has left, or has never been in the room.
	memberAbsent = 0
	rulePublic   = int64(pb.JoinRule_JOIN_RULE_PUBLIC)
	ruleInvite   = int64(pb.JoinRule_JOIN_RULE_INVITE)
)

type roomUser struct {
	server   int
	name, id string
}

func (u roomUser) getMemberKey() string { return "membership of " + u.id }
func (u roomUser) getLevelKey() string  { return "level of " + u.id }

// roomValues is a room's state. A missing key has the value 0.
type roomValues map[string]int64

// roomRequest is one request that sets key to value.
type roomRequest struct {
	kind           requestKind
	sender, target roomUser
	key            string
	value          int64

	sentAt, answeredAt time.Time
	err                error
	// side is that of the sender's server if a partition lasted from sentAt to answeredAt, and else 0.
	side int
	// isUnsaved is set if the answer was "in force here, not saved yet", for which err is nil.
	isUnsaved bool
	// isRepetition is the result of mayRepeatPendingWrite.
	isRepetition bool
}

func (r *roomRequest) String() string {
	kind := [...]string{"unban", "invite", "join", "leave", "kick", "ban", "level", "join rule"}[r.kind]
	return fmt.Sprintf("%s to %s: %s by %s sets the %s to %d, error %v",
		r.sentAt.Format("04:05.000"), r.answeredAt.Format("04:05.000"), kind, r.sender.id, r.key, r.value, r.err)
}

func (r *roomRequest) isAncestorOf(other *roomRequest) bool {
	return r.err == nil && r.sender.server == other.sender.server && r.answeredAt.Before(other.sentAt)
}

func (r *roomRequest) isAcrossPartitionFrom(other *roomRequest) bool {
	return r.side != 0 && other.side != 0 && r.side != other.side
}

// applyTo returns a copy of state with the value of r.
func (r *roomRequest) applyTo(state roomValues) roomValues {
	state = maps.Clone(state)
	state[r.key] = r.value
	return state
}

// isRestrictiveOver reports whether r is concurrent with other, which sets the same key, and wins.
func (r *roomRequest) isRestrictiveOver(other *roomRequest) bool {
	switch {
	case !r.isAcrossPartitionFrom(other):
		return false
	case r.kind == requestLevel:
		return r.value < other.value
	case r.kind == requestJoinRule:
		return r.value == ruleInvite && other.value == rulePublic
	}
	return r.kind > other.kind
}

// listPermissionKeys returns the keys on which the permission for r depends.
func (r *roomRequest) listPermissionKeys() []string {
	switch {
	case r.kind == requestJoin:
		return []string{r.key, joinRuleKey}
	case r.kind == requestLeave:
		return []string{r.key}
	case r.kind == requestInvite:
		return []string{r.key, r.sender.getMemberKey()}
	case r.sender.name == creatorName:
		return nil
	case r.kind == requestJoinRule:
		return []string{r.sender.getMemberKey(), r.sender.getLevelKey()}
	}
	return []string{r.sender.getMemberKey(), r.sender.getLevelKey(), r.target.getLevelKey()}
}

func (r *roomRequest) isForbiddenIn(state roomValues) bool {
	membership, level := state[r.sender.getMemberKey()], state[r.sender.getLevelKey()]
	switch {
	case r.kind == requestJoin:
		return membership == memberBanned || membership == memberAbsent && state[joinRuleKey] == ruleInvite
	case r.kind == requestLeave:
		return membership != memberJoined && membership != memberInvited
	case r.kind == requestInvite:
		return membership != memberJoined || state[r.key] == memberBanned
	case r.sender.name == creatorName:
		return false
	}
	isOutranked := r.kind != requestJoinRule && state[r.target.getLevelKey()] >= level
	return membership != memberJoined || level < moderatorLevel || isOutranked
}

// isRepeatedLevel reports whether a moderator sets the level that the target has. That is acknowledged at any rank, so that
// a promotion to the sender's own level can be retried.
func (r *roomRequest) isRepeatedLevel(state roomValues) bool {
	return r.kind == requestLevel && r.value == state[r.key] && state[r.sender.getMemberKey()] == memberJoined && state[r.sender.getLevelKey()] >= moderatorLevel
}

// mayRepeatPendingWrite reports whether history has the same restriction as r, which may have been written, and had no success before r was sent.
func (r *roomRequest) mayRepeatPendingWrite(history []*roomRequest) bool {
	earlier := slices.DeleteFunc(slices.Clone(history), func(other *roomRequest) bool {
		return other.kind != r.kind || other.sender != r.sender || other.key != r.key || other.value != r.value || !other.sentAt.Before(r.sentAt)
	})
	isRestriction := r.kind >= requestKick && (r.kind != requestJoinRule || r.value == ruleInvite)
	return isRestriction && slices.ContainsFunc(earlier, func(write *roomRequest) bool {
		return connect.CodeOf(write.err) != connect.CodeInvalidArgument && !slices.ContainsFunc(earlier, func(success *roomRequest) bool {
			return success.err == nil && !success.isUnsaved && !success.sentAt.Before(write.sentAt) && success.answeredAt.Before(r.sentAt)
		})
	})
}

// mayBeForbidden reports whether r is forbidden in state, or after any subsequence of changes.
func (r *roomRequest) mayBeForbidden(state roomValues, changes []*roomRequest) bool {
	if len(changes) == 0 {
		return r.isForbiddenIn(state)
	}
	return r.mayBeForbidden(state, changes[1:]) || r.mayBeForbidden(changes[0].applyTo(state), changes[1:])
}

// requestRound is the requests between two times at which all servers agree.
type requestRound struct {
	before roomValues
	// requests omits those that were refused for good.
	requests []*roomRequest
}

// listPermissionChanges returns the requests that may have changed the permission for r.
func (round requestRound) listPermissionChanges(r *roomRequest) []*roomRequest {
	return slices.DeleteFunc(slices.Clone(round.requests), func(other *roomRequest) bool {
		return other == r || r.isAncestorOf(other) || !slices.Contains(r.listPermissionKeys(), other.key)
	})
}

// isBinding reports whether r is acknowledged, and no concurrent request can have revoked it or its permission.
func (round requestRound) isBinding(r *roomRequest) bool {
	changes := round.listPermissionChanges(r)
	return r.err == nil && (!r.mayBeForbidden(round.before, changes) || !slices.ContainsFunc(changes, func(other *roomRequest) bool {
		return !other.isAncestorOf(r) || !round.isBinding(other)
	}))
}

// isRevoked reports whether a binding ban, kick, lock or change of a level across the partition forbids r, and no other
// request concerns the permission for r.
func (round requestRound) isRevoked(r *roomRequest) bool {
	changes := round.listPermissionChanges(r)
	if len(changes) != 1 {
		return false
	}
	revoker := changes[0]
	return revoker.kind >= requestKick && r.isAcrossPartitionFrom(revoker) && round.isBinding(revoker) && r.isForbiddenIn(revoker.applyTo(round.before))
}

// isKickOfBannedUser reports whether r is a kick whose target was banned before it, with no unban in the round. It lifts no ban, and
// is acknowledged only as the repetition of a kick that is still in force.
func (round requestRound) isKickOfBannedUser(r *roomRequest) bool {
	isUnban := func(other *roomRequest) bool { return other.key == r.key && other.kind == requestUnban }
	isEarlierBan := func(other *roomRequest) bool {
		return other.key == r.key && other.kind == requestBan && other.isAncestorOf(r) && round.isBinding(other)
	}
	return r.kind == requestKick && !slices.ContainsFunc(round.requests, isUnban) &&
		(round.before[r.key] == memberBanned || slices.ContainsFunc(round.requests, isEarlierBan))
}

// mayLackWrite reports whether r is a repetition that may have had nothing left to change. Such a request needs no permission.
func (round requestRound) mayLackWrite(r *roomRequest) bool {
	isInForce := func(value int64) bool { return value == r.value || r.kind == requestKick && value == memberBanned }
	return r.isRepetition && (isInForce(round.before[r.key]) || slices.ContainsFunc(round.requests, func(other *roomRequest) bool {
		return other != r && other.key == r.key && isInForce(other.value) && other.sentAt.Before(r.answeredAt)
	}))
}

// listAllowedValues returns the values that key may have after the round.
func (round requestRound) listAllowedValues(key string) (values []int64) {
	writes := slices.DeleteFunc(slices.Clone(round.requests), func(r *roomRequest) bool { return r.key != key || round.isKickOfBannedUser(r) })
	if !slices.ContainsFunc(writes, round.isBinding) {
		values = append(values, round.before[key])
	}
	for _, candidate := range writes {
		isOverridden := slices.ContainsFunc(writes, func(winner *roomRequest) bool {
			mayBeReplaced := slices.ContainsFunc(writes, func(other *roomRequest) bool {
				return other != winner && !other.isAncestorOf(winner) && (other.side == 0 || other.side == winner.side)
			})
			// The join of a joined user writes no event.
			mayLackEvent := winner.kind == requestJoin && round.before[key] == winner.value &&
				!slices.ContainsFunc(writes, func(other *roomRequest) bool { return other.value != winner.value && other.isAncestorOf(winner) })
			return round.isBinding(winner) && (candidate.isAncestorOf(winner) || winner.isRestrictiveOver(candidate) && !mayBeReplaced && !mayLackEvent)
		})
		if !isOverridden && !round.isRevoked(candidate) {
			values = append(values, candidate.value)
		}
	}
	return values
}

// verify checks the acknowledgements, and the state after the round, which must have every key.
func (round requestRound) verify(after roomValues) error {
	for _, r := range round.requests {
		if r.err == nil && r.isForbiddenIn(round.before) && !r.isRepeatedLevel(round.before) && !round.mayLackWrite(r) && len(round.listPermissionChanges(r)) == 0 {
			return fmt.Errorf("a forbidden request was acknowledged: %v", r)
		}
		if r.err == nil && round.isKickOfBannedUser(r) && !r.isRepetition {
			return fmt.Errorf("a kick of a banned user was acknowledged, although it repeats none: %v", r)
		}
	}
	for key, value := range after {
		if allowed := round.listAllowedValues(key); !slices.Contains(allowed, value) {
			return fmt.Errorf("the %s was %d and is %d, expected one of %v", key, round.before[key], value, allowed)
		}
	}
	return nil
}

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

func TestModerationModelRefusesAKickThatLiftsABan(t *testing.T) {
	creator, member := roomUser{serverA, creatorName, "creator"}, roomUser{serverB, "member", "member"}
	key := member.getMemberKey()
	newRequest := func(kind requestKind, second int64) *roomRequest {
		r := newRoomRequest(kind, creator, member, 0)
		r.sentAt, r.answeredAt = time.Unix(second, 0), time.Unix(second, 0)
		return r
	}
	ban, unban := newRequest(requestBan, 1), newRequest(requestUnban, 1)
	firstKick, repeatedKick, failedKick := newRequest(requestKick, 2), newRequest(requestKick, 2), newRequest(requestKick, 2)
	repeatedKick.isRepetition, failedKick.err = true, errors.New("banned already")
	for name, test := range map[string]struct {
		before   int64
		requests []*roomRequest
		allowed  []int64
	}{
		"a repetition after an earlier round's ban": {memberBanned, []*roomRequest{repeatedKick}, []int64{memberBanned}},
		"a repetition after this round's ban":       {memberJoined, []*roomRequest{ban, repeatedKick}, []int64{memberBanned}},
		"a repetition after an unban":               {memberBanned, []*roomRequest{unban, repeatedKick}, []int64{memberAbsent}},
		"a repetition after a join":                 {memberJoined, []*roomRequest{repeatedKick}, []int64{memberAbsent}},
		"a failed kick of a banned user":            {memberBanned, []*roomRequest{failedKick}, []int64{memberBanned}},
		"a first kick of a banned user":             {memberBanned, []*roomRequest{firstKick}, nil},
	} {
		round := requestRound{before: roomValues{key: test.before}, requests: test.requests}
		for _, value := range []int64{memberAbsent, memberInvited, memberJoined, memberBanned} {
			if err := round.verify(roomValues{key: value}); (err == nil) != slices.Contains(test.allowed, value) {
				t.Errorf("%s: the membership %d has the error %v, expected none only for %v", name, value, err, test.allowed)
			}
		}
	}
}

func TestModerationModelWaivesThePermissionOnlyOfAnUnsavedBanInForce(t *testing.T) {
	departed, target := roomUser{serverA, "departed", "departed"}, roomUser{serverB, "target", "target"}
	newBan := func(second int64, isUnsaved bool) *roomRequest {
		r := newRoomRequest(requestBan, departed, target, 0)
		r.sentAt, r.answeredAt, r.isUnsaved = time.Unix(second, 0), time.Unix(second, 0), isUnsaved
		return r
	}
	for name, test := range map[string]struct {
		history    []*roomRequest
		membership int64
		isAccepted bool
	}{
		"an unsaved ban in force":      {[]*roomRequest{newBan(1, true)}, memberBanned, true},
		"an unsaved ban that is gone":  {[]*roomRequest{newBan(1, true)}, memberJoined, false},
		"a saved ban":                  {[]*roomRequest{newBan(1, false)}, memberBanned, false},
		"a ban whose repetition saved": {[]*roomRequest{newBan(1, true), newBan(2, false)}, memberBanned, false},
		"no earlier ban":               {nil, memberBanned, false},
	} {
		ban := newBan(3, false)
		ban.isRepetition = ban.mayRepeatPendingWrite(test.history)
		round := requestRound{before: roomValues{ban.key: test.membership}, requests: []*roomRequest{ban}}
		if err := round.verify(nil); (err == nil) != test.isAccepted {
			t.Errorf("%s: the ban by a user outside the room has the error %v, expected its acceptance: %t", name, err, test.isAccepted)
		}
	}
}
