package core

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var repetitionSeedCount = flag.Int("repetition-seeds", 60, "the number of seeds of TestRandomForksOfVersion2KeepTheLastDecisions")

const joinRuleSubject, levelSubject = "the join rule", "the level of @other:a"

// describeDecision returns the value that body sets, and its subject, which is "" for content that is not checked.
func describeDecision(body *pb.Event) (subject, value string) {
	switch {
	case body.GetMember() != nil:
		return body.GetMember().UserId, body.GetMember().Membership.String()
	case body.GetJoinRules() != nil:
		return joinRuleSubject, body.GetJoinRules().JoinRule.String()
	case string(body.IntentUserId) == "@other:a":
		return levelSubject, fmt.Sprint(body.GetPowerLevels().GetUsers()["@other:a"])
	}
	return "", fmt.Sprint(body.GetPowerLevels().GetUsers())
}

// decisionHistory is the events of a room, parents first.
type decisionHistory struct {
	events    []*event.Event
	ancestors map[event.ID]map[event.ID]bool
}

func newDecisionHistory(events []*event.Event) *decisionHistory {
	history := &decisionHistory{ancestors: make(map[event.ID]map[event.ID]bool)}
	slices.SortStableFunc(events, func(a, b *event.Event) int { return cmp.Compare(a.Body.CreatedAtMs, b.Body.CreatedAtMs) })
	var addEvent func(id event.ID)
	addEvent = func(id event.ID) {
		if history.ancestors[id] != nil {
			return
		}
		added, ancestors := events[slices.IndexFunc(events, func(other *event.Event) bool { return other.ID == id })], map[event.ID]bool{id: true}
		for _, parent := range added.Body.ControlParents {
			addEvent(event.ID(parent))
			maps.Copy(ancestors, history.ancestors[event.ID(parent)])
		}
		history.events, history.ancestors[id] = append(history.events, added), ancestors
	}
	for _, added := range events {
		addEvent(added.ID)
	}
	return history
}

// listDecisions returns the events of subject that users have requested.
func (h *decisionHistory) listDecisions(subject string) []*event.Event {
	return slices.DeleteFunc(slices.Clone(h.events), func(listed *event.Event) bool {
		actual, _ := describeDecision(listed.Body)
		return actual != subject || listed.Body.RepeatedEvent != nil || listed.Body.GetMember().GetReason() == repetitionReason
	})
}

func (h *decisionHistory) hasConcurrentEvent(checked *event.Event, others []*event.Event) bool {
	return slices.ContainsFunc(others, func(other *event.Event) bool {
		return !h.ancestors[checked.ID][other.ID] && !h.ancestors[other.ID][checked.ID]
	})
}

// listPermittedValues returns the values of the decisions about subject that no irrevocable decision replaces. The
// moderators keep their authority, so only a concurrent decision about the user or the join rule can revoke one.
func (h *decisionHistory) listPermittedValues(subject string) (values []string) {
	decisions := h.listDecisions(subject)
	locks := slices.DeleteFunc(h.listDecisions(joinRuleSubject), func(rule *event.Event) bool {
		return rule.Body.GetJoinRules().JoinRule == pb.JoinRule_JOIN_RULE_PUBLIC
	})
	var candidates []*event.Event
	isRevocable, mayBeUnset := false, true
	for _, decision := range decisions {
		membership := decision.Body.GetMember().GetMembership()
		// A lock that revokes a join also drops the events that rest on it.
		isRevocable = decision.Body.GetMember() != nil && membership != pb.RoomMembership_ROOM_MEMBERSHIP_BAN &&
			(h.hasConcurrentEvent(decision, decisions) || (isRevocable || membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN) && h.hasConcurrentEvent(decision, locks))
		if !isRevocable {
			// A kick or a leave can follow a reverted ban, and does not lift it.
			keepsBans := membership == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE && decision.Body.Intent != pb.Intent_INTENT_UNBAN
			candidates = slices.DeleteFunc(candidates, func(other *event.Event) bool {
				return h.ancestors[decision.ID][other.ID] && (!keepsBans || other.Body.GetMember().GetMembership() != pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			})
			mayBeUnset = decision.Body.Intent != pb.Intent_INTENT_KICK && membership == pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE
		}
		candidates = append(candidates, decision)
	}
	for _, candidate := range candidates {
		_, value := describeDecision(candidate.Body)
		values = append(values, value)
	}
	if mayBeUnset {
		values = append(values, pb.RoomMembership_ROOM_MEMBERSHIP_UNSPECIFIED.String(), "0")
	}
	return values
}

// hasDecisionBeyond reports whether a decision about one of subjects is no ancestor of heads.
func (h *decisionHistory) hasDecisionBeyond(heads []event.ID, subjects ...string) bool {
	return slices.ContainsFunc(subjects, func(subject string) bool {
		return slices.ContainsFunc(h.listDecisions(subject), func(decision *event.Event) bool {
			return !slices.ContainsFunc(heads, func(head event.ID) bool { return h.ancestors[head][decision.ID] })
		})
	})
}

func (h *decisionHistory) logEvents(t *testing.T) {
	findIndex := func(id []byte) int {
		return slices.IndexFunc(h.events, func(other *event.Event) bool { return string(other.ID[:]) == string(id) })
	}
	for index, logged := range h.events {
		body := logged.Body
		var parents []int
		for _, parent := range body.ControlParents {
			parents = append(parents, findIndex(parent))
		}
		subject, value := describeDecision(body)
		t.Logf("%d %v %s: %s %s baseline=%t repeats=%d %.7s", index, parents, body.Sender, subject, value, body.IsBaseline, findIndex(body.RepeatedEvent), body.GetMember().GetReason())
	}
}

// sendRandomRequest sends a request of this server's moderator or guest. A refused one writes no event, and nor does
// a member's join, so joinHeads gets the heads at which each guest's last join was acknowledged.
func (s *testServer) sendRandomRequest(random *rand.Rand, roomID string, joinHeads map[string][]event.ID) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	moderatorID, guestID, targetID := s.getUserID("u"), s.getUserID("guest"), "@guest:"+abc[min(random.IntN(4), 1)]
	switch choice := random.IntN(12); choice {
	case 0, 1:
		_, _ = s.engine.SetJoinRule(ctx, roomID, moderatorID, []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE}[choice])
	case 2:
		_, _ = s.engine.SetPowerLevel(ctx, roomID, moderatorID, "@other:a", random.Int64N(10))
	case 3:
		_, _ = s.engine.SetRoomName(ctx, roomID, moderatorID, "renamed")
	case 4, 5:
		if _, err := s.engine.JoinRoom(ctx, roomID, guestID); err == nil {
			joinHeads[guestID] = s.listHeads(roomID)
		}
	case 6:
		_, _ = s.engine.LeaveRoom(ctx, roomID, guestID)
	default:
		actions := []requests.MemberAction{requests.ActionBan, requests.ActionUnban, requests.ActionUnban, requests.ActionLeave, requests.ActionInvite}
		_, _ = s.engine.ChangeMember(ctx, roomID, moderatorID, targetID, actions[choice-7], "")
	}
}

func TestRandomForksOfVersion2KeepTheLastDecisions(t *testing.T) {
	// In seed 385 a lifted ban returns, and in seed 455 a ban and its unban are both undone.
	seeds := map[int]bool{385: true, 455: true}
	for seed := range *repetitionSeedCount {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFederation(t, abc, func(f *testFederation) { f.checkRandomForks(rand.New(rand.NewPCG(uint64(seed), 0))) })
		})
	}
}

func (f *testFederation) checkRandomForks(random *rand.Rand) {
	a := f.servers["a"]
	f.keepRoomVersion2()
	roomID := f.shareRoom(abc...)
	must(0, a.joinRoom("u", roomID))
	for _, name := range abc {
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:"+name, 60+20*random.Int64N(3)))
	}
	time.Sleep(time.Second)
	// With this history, version 2 also undoes bans and kicks of @guest:b; see startExclusionFork.
	if random.IntN(4) > 0 {
		b := f.servers["b"]
		must(0, b.joinRoom("guest", roomID))
		time.Sleep(time.Second)
		must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@guest:b", 50))
		time.Sleep(time.Second)
		must(b.engine.SetPowerLevel(context.Background(), roomID, "@guest:b", "@other:a", 10))
		for _, name := range abc[random.IntN(len(abc)):] {
			time.Sleep(time.Second)
			must(0, f.servers[name].joinRoom("member", roomID))
			f.servers[name].leaveRoom("u", roomID)
			must(0, f.servers[name].joinRoom("u", roomID))
		}
		time.Sleep(time.Second)
	}
	joinHeads := make(map[string][]event.ID)
	for range 10 + random.IntN(50) {
		switch server, choice := f.servers[abc[random.IntN(len(abc))]], random.IntN(20); {
		case server.stop == nil:
			if choice < 5 {
				server.start()
			}
		case choice < 3:
			f.connectAllExcept(server.name)
			time.Sleep(3 * time.Second)
		case choice == 3:
			f.connectAllExcept("")
		case choice == 4:
			server.crash()
			f.connectAllExcept("")
		default:
			server.sendRandomRequest(random, roomID, joinHeads)
		}
		time.Sleep([]time.Duration{time.Millisecond, 333 * time.Millisecond, 777 * time.Millisecond}[random.IntN(3)])
	}
	for _, name := range abc {
		if server := f.servers[name]; server.stop == nil {
			server.start()
		}
	}
	f.connectAllExcept("")
	time.Sleep(15 * time.Second)
	settledCount := a.countStoredEvents(roomID)
	for _, name := range abc {
		f.servers[name].restart()
		time.Sleep(time.Second)
		f.servers[name].listHeads(roomID) // A load starts a search for reverted events.
	}
	time.Sleep(15 * time.Second)
	history := newDecisionHistory(a.listHistory(roomID))
	for _, name := range abc {
		if actual := f.servers[name].countStoredEvents(roomID); actual != settledCount {
			f.t.Errorf("server %s has %d events, expected the %d that a had 15 s after the heal", name, actual, settledCount)
		}
		for _, subject := range []string{joinRuleSubject, levelSubject, "@guest:a", "@guest:b", "@guest:c", "@u:a", "@u:b", "@u:c"} {
			actual := inspectRoom(f.servers[name], roomID, func(r *room) string {
				switch subject {
				case joinRuleSubject:
					return r.getState().GetJoinRule().String()
				case levelSubject:
					return fmt.Sprint(r.getState().GetPowerLevels().GetUsers()["@other:a"])
				}
				return r.getState().GetMembership(subject).String()
			})
			expected := history.listPermittedValues(subject)
			if heads := joinHeads[subject]; heads != nil && !history.hasDecisionBeyond(heads, subject, joinRuleSubject) {
				expected = []string{pb.RoomMembership_ROOM_MEMBERSHIP_JOIN.String()}
			}
			if !slices.Contains(expected, actual) {
				f.t.Errorf("server %s: %s is %s, expected one of %v", name, subject, actual, expected)
			}
		}
	}
	if f.t.Failed() {
		history.logEvents(f.t)
	}
}
