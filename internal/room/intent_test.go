package room

import (
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestIncompleteIntentIsRejected(t *testing.T) {
	type users = map[string]int64
	type events = []*pb.Event
	changeLevels := func(intent pb.Intent, userID string, levels users) events {
		return events{setIntent(setUserLevels(creator, levels), intent, userID)}
	}
	promoteWith := func(levels *pb.PowerLevels) events {
		levels.Users = users{moderator: 60}
		return events{setIntent(setLevels(creator, levels), intentPromote, moderator)}
	}
	sendLeave := func(intent pb.Intent) *pb.Event { return setIntent(kick(moderator, member), intent, "") }

	for name, test := range map[string]struct {
		events        events
		expectedError string
	}{
		"promotion":                  {changeLevels(intentPromote, member, users{moderator: 50, member: 1}), ""},
		"demotion":                   {changeLevels(intentDemote, moderator, users{moderator: 49}), ""},
		"demotion to the default":    {changeLevels(intentDemote, moderator, nil), ""},
		"demotion below the default": {changeLevels(intentDemote, member, users{moderator: 50, member: -1}), ""},
		"no change":                  {changeLevels(intentNone, "", users{moderator: 50}), ""},
		"no intent":                  {changeLevels(intentNone, "", nil), "intent_user_id"},
		"no direction":               {changeLevels(intentNone, moderator, nil), "expected INTENT_DEMOTE"},
		"wrong direction":            {changeLevels(intentPromote, moderator, nil), "expected INTENT_DEMOTE"},
		"unknown direction":          {changeLevels(99, moderator, users{moderator: 51}), "expected INTENT_PROMOTE"},
		"intent without a change":    {changeLevels(intentPromote, moderator, users{moderator: 50}), "expected INTENT_UNSPECIFIED"},
		"second added user":          {changeLevels(intentPromote, moderator, users{moderator: 51, member: 1}), "entry of " + member},
		"second removed user":        {changeLevels(intentPromote, member, users{member: 1}), "entry of " + moderator},
		"users_default":              {promoteWith(&pb.PowerLevels{UsersDefault: new(int64(50))}), "default or required"},
		"state_default":              {promoteWith(&pb.PowerLevels{StateDefault: new(int64)}), "default or required"},
		"invite level":               {promoteWith(&pb.PowerLevels{Invite: new(int64(-1))}), "default or required"},
		"kick level":                 {promoteWith(&pb.PowerLevels{Kick: new(int64)}), "default or required"},
		"ban level":                  {promoteWith(&pb.PowerLevels{Ban: new(int64)}), "default or required"},
		"event level":                {promoteWith(&pb.PowerLevels{Events: users{TypePowerLevels: 0}}), "default or required"},

		"own leave":               {events{leave(member)}, ""},
		"kick":                    {events{sendLeave(intentKick)}, ""},
		"kick without an intent":  {events{sendLeave(intentNone)}, "expected INTENT_KICK"},
		"unban of a member":       {events{sendLeave(intentUnban)}, "expected INTENT_KICK"},
		"unban":                   {events{ban(creator, member), sendLeave(intentUnban)}, ""},
		"unban without an intent": {events{ban(creator, member), sendLeave(intentNone)}, "expected INTENT_UNBAN"},
		"kick of a banned user":   {events{ban(creator, member), sendLeave(intentKick)}, "expected INTENT_UNBAN"},
	} {
		t.Run(name, func(t *testing.T) {
			newFixture(t).expectLastOutcome(test.events, test.expectedError)
		})
	}
}

func TestFirstPowerLevelsNeedAnIntent(t *testing.T) {
	newEmptyFixture(t).expectLastOutcome([]*pb.Event{join(creator), setUserLevels(creator, map[string]int64{member: 50})}, "intent_user_id")
	newEmptyFixture(t).expectLastOutcome([]*pb.Event{join(creator), setLevels(creator, &pb.PowerLevels{Ban: new(int64)})}, "default or required")
}

// The backdated event is replayed first, and each later one differs from it by more than its intent.
func TestStateResolutionIgnoresIntents(t *testing.T) {
	f := newFixture(t)
	changeLevel := func(sender, userID string, level, createdAtMs int64) *pb.Event {
		body := f.BuildLevelChange(userID, level)
		body.Sender = sender
		return setTimestamp(body, createdAtMs)
	}
	base, backdated := f.GetHeads(), changeLevel(moderator, nonMember, 1, 1)
	f.send(changeLevel(moderator, member, 1, 10))
	f.send(changeLevel(creator, moderator, 0, 20))
	f.sendAt(backdated, base...)
	if actual, expected := f.GetPowerLevels().Users, (map[string]int64{member: 1}); !maps.Equal(actual, expected) {
		t.Errorf("the levels are %v, expected %v", actual, expected)
	}
}

func TestBuiltLevelChangeIsAccepted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawUpgradingGenerator(t)
		for range 40 {
			if body := g.generateBody(g.current); body.GetPowerLevels() != nil && g.Authorize(body) == nil {
				g.send(body)
			}
			userID, level := pick(g.random, g.users[1:]...), pick[int64](g.random, -1, 0, 0, 50)
			body := g.BuildLevelChange(userID, level)
			body.Sender = creator
			if g.send(body); g.GetPowerLevels().Users[userID] != level {
				t.Fatalf("the levels are %v, expected %d for %s", g.GetPowerLevels(), level, userID)
			}
		}
	})
}

// Any moderator can list users at the default level, and so use up limits.MaxPowerLevelCount.
func TestDefaultLevelRemovesAnEntryOfThatLevel(t *testing.T) {
	f := newFixture(t)
	f.send(setIntent(setUserLevels(moderator, map[string]int64{moderator: 50, member: 0}), intentNone, member))
	body := f.BuildLevelChange(member, 0)
	body.Sender = creator
	f.send(body)
	if actual, expected := f.GetPowerLevels().Users, (map[string]int64{moderator: 50}); !maps.Equal(actual, expected) {
		t.Errorf("the levels are %v, expected %v", actual, expected)
	}
}

// proofReplay checks the proofs that origin names against the resolved state of receiver.
type proofReplay struct {
	origin, receiver *Graph
	findEvent        func(event.ID) *event.Event
	isPermitted      map[event.ID]bool
}

func (r *proofReplay) collectAuthority(checked *event.Event) (authority Authority) {
	for role, id := range r.origin.ListAuthEvents(checked) {
		if id == nil || r.receiver.Has(event.ID(id)) {
			continue
		}
		named := r.findEvent(event.ID(id))
		if _, isChecked := r.isPermitted[named.ID]; !isChecked {
			r.isPermitted[named.ID] = r.receiver.PermitsEvent(named.Body, r.collectAuthority(named))
		}
		if r.isPermitted[named.ID] {
			authority[role] = named.Body
		}
	}
	return authority
}

// checkProofCompleteness builds a history without forks from any events that the auth rules accept. A receiver with
// any prefix of it must be able to apply each later ban, kick and removal.
func checkProofCompleteness(t *rapid.T) {
	g := newGenerator(t, rapid.Uint64().Draw(t, "seed"), 1, 1)
	g.upgradeInterval = rapid.SampledFrom([]int{0, 2, 200}).Draw(t, "upgradeInterval")
	prefixLength, isExclusion := len(g.events), map[event.ID]bool{}
	for range 400 {
		if body := g.generateBody(g.current); g.Authorize(body) == nil {
			sent := describeBody(body)
			isKick := sent.isKickOrUnban() && g.GetMembership(sent.keyName) != membershipBan
			if sent.isKickOrUnban() && isKick != (body.Intent == intentKick) {
				t.Fatalf("%v is accepted although isKick is %t", body, isKick)
			}
			isExclusion[g.send(body)] = isKick || sent.membership == membershipBan || sent.kind == kindCallRemoval
		}
	}
	replay := proofReplay{origin: g.Graph, receiver: replayGraph(t, g.events[:prefixLength]), findEvent: newEventFinder(g.events)}
	for ; prefixLength < len(g.events); prefixLength++ {
		replay.isPermitted = map[event.ID]bool{}
		for _, checked := range g.events[prefixLength:] {
			if isExclusion[checked.ID] && !replay.receiver.PermitsExclusion(checked.Body, replay.collectAuthority(checked)) {
				t.Fatalf("a receiver with %d events refuses %v", prefixLength, checked.Body)
			}
		}
		must(replay.receiver.Add(g.events[prefixLength]))
	}
}

func TestEveryAcceptedExclusionHasAProof(t *testing.T) { rapid.Check(t, checkProofCompleteness) }

func FuzzProofCompleteness(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkProofCompleteness)) }
