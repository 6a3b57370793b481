package room

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newFixtureOfVersion is newFixture for another room version.
func newFixtureOfVersion(t failer, roomVersion uint32) *fixture {
	f := newEmptyFixtureOfVersion(t, roomVersion)
	for _, body := range []*pb.Event{join(creator), setIntent(setUserLevels(creator, map[string]int64{moderator: 50}), intentPromote, moderator), setJoinRule(creator, public), join(moderator), join(member)} {
		f.send(body)
	}
	return f
}

func newSettingBody(sender string, content *pb.RoomSetting) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_RoomSetting{RoomSetting: content}}
}

func setLevelSetting(sender, name string, level int64) *pb.Event {
	return newSettingBody(sender, &pb.RoomSetting{Name: name, Value: &pb.RoomSetting_Level{Level: level}})
}

func lockKeeping(sender string, userIDs ...string) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_JoinRules{JoinRules: BuildLock(7, slices.Values(userIDs))}}
}

func (f *fixture) expectSetting(name, expected string) {
	f.t.Helper()
	if actual := (Settings{f.Graph}).ListValues()[name]; actual != expected {
		f.t.Fatalf("setting %s is %q, expected %q", name, actual, expected)
	}
}

func TestAuthRulesOfVersion4(t *testing.T) {
	serverUser := event.FormatServerUserID("d")
	for name, test := range map[string]struct {
		roomVersion uint32
		earlier     []*pb.Event
		body        *pb.Event
		refusal     string
	}{
		"setting in version 3":           {3, nil, setLevelSetting(creator, "invite_level", 0), "needs room version 4"},
		"kept attendees in version 3":    {3, nil, lockKeeping(creator, nonMember), "needs room version 4"},
		"setting after an upgrade":       {3, []*pb.Event{NewUpgradeBody(member, 4)}, setLevelSetting(moderator, "invite_level", 50), ""},
		"upgrade of version 2":           {2, nil, NewUpgradeBody(creator, 4), "only a room of version 3"},
		"second upgrade":                 {4, nil, NewUpgradeBody(creator, 4), "only a room of version 3"},
		"upgrade by a non-member":        {3, nil, NewUpgradeBody(nonMember, 4), "not joined"},
		"setting by a member":            {4, nil, setLevelSetting(member, "later_level", 0), "needs 50"},
		"level above the sender's":       {4, nil, setLevelSetting(moderator, "later_level", 51), "needs 51"},
		"member's invite in version 3":   {3, nil, invite(member, nonMember), ""},
		"member's invite in version 4":   {4, nil, invite(member, nonMember), "needs 50 to invite"},
		"invite at the invite level":     {4, []*pb.Event{setLevelSetting(moderator, "invite_level", 0)}, invite(member, nonMember), ""},
		"invite below the invite level":  {4, []*pb.Event{setLevelSetting(creator, "invite_level", 51)}, invite(moderator, nonMember), "needs 51 to invite"},
		"invite by a server user":        {4, []*pb.Event{setLevelSetting(creator, "invite_level", 0), join(serverUser)}, invite(serverUser, nonMember), "can only join and leave"},
		"leave of a server user":         {4, []*pb.Event{join(serverUser)}, leave(serverUser), ""},
		"join of a kept attendee":        {4, []*pb.Event{lockKeeping(creator, nonMember)}, join(nonMember), ""},
		"join of another user":           {4, []*pb.Event{lockKeeping(creator, "@other:d")}, join(nonMember), "not invited"},
		"join of a kicked kept attendee": {4, []*pb.Event{lockKeeping(creator, nonMember), setIntent(kick(creator, nonMember), intentKick, "")}, join(nonMember), "not invited"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOfVersion(t, test.roomVersion)
			for _, body := range test.earlier {
				f.send(body)
			}
			if test.refusal == "" {
				f.send(test.body)
			} else {
				expectError(t, f.addEvent(f.buildEvent(test.body, f.GetHeads()...)).Rejection, test.refusal)
			}
		})
	}
}

func TestConcurrentSettingsResolveByNumberAndThenByTime(t *testing.T) {
	f := newFixtureOfVersion(t, event.RoomVersion4)
	base := f.GetHeads()
	setText := func(sender, text string) *pb.Event {
		return newSettingBody(sender, &pb.RoomSetting{Name: "later_url", Value: &pb.RoomSetting_Text{Text: text}})
	}
	f.sendAt(setTimestamp(setLevelSetting(creator, "invite_level", 40), 1), base...)
	f.sendAt(setTimestamp(setLevelSetting(moderator, "invite_level", 10), 2), base...)
	f.sendAt(setTimestamp(setText(moderator, "later"), 2), base...)
	f.sendAt(setTimestamp(setText(creator, "earlier"), 1), base...)
	f.expectSetting("invite_level", "40")
	f.expectSetting("later_url", "later")
	f.send(setLevelSetting(moderator, "invite_level", 0))
	f.expectSetting("invite_level", "0")
}

func TestBackdatedInviteIsRevokedInVersion4(t *testing.T) {
	for name, restriction := range map[string]*pb.Event{
		"raised invite level": setLevelSetting(creator, "invite_level", 51),
		"demotion":            setIntent(setUserLevels(creator, nil), intentDemote, moderator),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOfVersion(t, event.RoomVersion4)
			locked := f.send(setJoinRule(creator, inviteOnly))
			f.send(restriction)
			f.sendAt(join(nonMember), f.sendAt(invite(moderator, nonMember), locked))
			f.expectMembership(nonMember, membershipNone)
		})
	}
}

func TestBackdatedUpgradeChangesNoValue(t *testing.T) {
	f := newFixtureOfVersion(t, event.RoomVersion3)
	base := f.GetHeads()
	f.send(invite(member, nonMember))
	f.send(ban(creator, moderator))
	f.sendAt(NewUpgradeBody(moderator, event.RoomVersion4), base...)
	f.expectMembership(nonMember, membershipInvite)
	f.expectMembership(moderator, membershipBan)
	f.send(setLevelSetting(creator, "invite_level", 0))
}

func TestOnlyAnUnknownCriticalSettingIsUnsupported(t *testing.T) {
	f := newFixtureOfVersion(t, event.RoomVersion4)
	settings := Settings{f.Graph}
	f.send(setLevelSetting(creator, "optional_level", 5))
	f.send(newSettingBody(creator, &pb.RoomSetting{Name: "invite_level", Value: &pb.RoomSetting_Level{Level: 5}, IsCritical: true}))
	if err := settings.CheckSupport(); err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]*pb.RoomSetting{
		"later_rule":   {Name: "later_rule", Value: &pb.RoomSetting_Number{Number: 2}, IsCritical: true},
		"invite_level": {Name: "invite_level", Value: &pb.RoomSetting_Text{Text: "nobody"}, IsCritical: true},
	} {
		f.send(newSettingBody(creator, content))
		expectError(t, settings.CheckSupport(), name)
		expectError(t, Settings{replayGraph(t, f.events)}.CheckSupport(), name)
		f.send(must(settings.BuildChange(creator, name, "")))
		if err := settings.CheckSupport(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSettingValuesRoundTrip(t *testing.T) {
	choice := &Setting{Name: "rule", Kind: SettingChoice, Choices: []string{"open", "ask", "closed"}, Default: 1, IsCritical: true}
	text := &Setting{Name: "url", Kind: SettingText}
	for _, test := range []struct {
		setting         *Setting
		input, expected string
		isCritical      bool
	}{
		{InviteLevel, "", "50", false}, {InviteLevel, "0", "0", false}, {choice, "", "ask", false}, {choice, "closed", "closed", true}, {text, "", "", false}, {text, "0", "0", false},
	} {
		content := must(test.setting.parseValue(test.input))
		if actual := test.setting.formatValue(content); actual != test.expected || content.IsCritical != test.isCritical {
			t.Errorf("%s %q is %q with is_critical %t, expected %q and %t", test.setting.Name, test.input, actual, content.IsCritical, test.expected, test.isCritical)
		}
	}
	for setting, inputs := range map[*Setting][]string{InviteLevel: {"-1", "high", "9007199254740992"}, choice: {"1", "Open"}} {
		for _, input := range inputs {
			_, err := setting.parseValue(input)
			expectError(t, err, setting.Name)
		}
	}
}

func TestLockKeepsTheFirstAttendeesThatFitInAnEvent(t *testing.T) {
	f := newFixtureOfVersion(t, event.RoomVersion4)
	userIDs := make([]string, 30_000)
	for index := range userIDs {
		userIDs[index] = fmt.Sprintf("@user%d:server%d.example.org", index, index%100)
	}
	f.send(lockKeeping(creator, userIDs...))
	keptCount := slices.IndexFunc(userIDs, func(userID string) bool { return !Attendance{f.Graph}.IsEligible(userID) })
	if keptCount < limits.MaxCallSize || slices.ContainsFunc(userIDs[keptCount:], Attendance{f.Graph}.IsEligible) {
		t.Errorf("the lock keeps the first %d users, expected at least %d and no later one", keptCount, limits.MaxCallSize)
	}
}

func TestLockKeepsNoUserOfAnotherServerWithAListedHash(t *testing.T) {
	f, lock := newFixtureOfVersion(t, event.RoomVersion4), lockKeeping(creator, nonMember)
	lock.GetJoinRules().KeptAttendees[0].ServerName = "e"
	if f.send(lock); (Attendance{f.Graph}).IsEligible(nonMember) {
		t.Error("a hash that is listed for server e keeps a user of server d")
	}
}

func TestProofAuthorizesTheJoinOfAKeptAttendee(t *testing.T) {
	f, lock := newFixtureOfVersion(t, event.RoomVersion4), lockKeeping(creator, nonMember)
	f.send(setJoinRule(creator, inviteOnly))
	if f.PermitsEvent(join(nonMember), Authority{}) || !f.PermitsEvent(join(nonMember), Authority{RoleJoinRules: lock}) {
		t.Error("expected the join to be permitted only with the unattached lock that lists its user")
	}
	lockID := f.send(lock)
	if ids := f.ListAuthEvents(f.buildEvent(join(nonMember), lockID)); !f.PermitsEvent(join(nonMember), Authority{}) || !slices.Equal(ids[RoleJoinRules], lockID[:]) {
		t.Errorf("the auth events are %x, expected the attached lock to be named and to permit the join", ids)
	}
}

// drawVersion4Body returns an event that may or may not be permitted in view.
func drawVersion4Body(random *rand.Rand, view *Graph, userIDs []string) *pb.Event {
	sender, target := pick(random, userIDs...), pick(random, userIDs[1:]...)
	levelChange := view.BuildLevelChange(target, pick[int64](random, 0, 25, 50, 75))
	levelChange.Sender = sender
	return pick(random, join(sender), join(sender), invite(sender, target), invite(sender, target), ban(sender, target), setIntent(kick(sender, target), intentKick, ""),
		setIntent(kick(sender, target), intentUnban, ""), levelChange, setJoinRule(sender, public), lockKeeping(sender, target, pick(random, userIDs...)),
		setLevelSetting(sender, "invite_level", pick[int64](random, 0, 0, 25, 50, 75)), setLevelSetting(sender, "later_level", random.Int64N(60)), NewUpgradeBody(sender, event.RoomVersion4))
}

// resolveWithoutBase decides every event again, which a resolution avoids.
func resolveWithoutBase(g *Graph) []event.ID {
	r := resolution{Graph: g, ancestors: g.mergeAncestors(g.listResolvedHeads()), upgrades: upgradeSet{graph: g}, revokers: make(map[keyIndex][]nodeIndex)}
	decided := r.selectEvents()
	r.decideEvents(decided)
	state, _ := r.applyStatuses(decided)
	return listStateIDs(g, state)
}

func TestRandomHistoriesOfVersion4ResolveAlikeInEveryOrder(t *testing.T) {
	userIDs := []string{creator, moderator, member, nonMember, "@second:d", "@third:b", event.FormatServerUserID("d")}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 4))
		f := newFixtureOfVersion(t, pick[uint32](random, event.RoomVersion3, event.RoomVersion4))
		for baseCount := len(f.events); len(f.events) < baseCount+30; {
			recent := f.events[max(baseCount-1, len(f.events)-pick(random, 3, 6, 30)):]
			body := setTimestamp(drawVersion4Body(random, f.Graph, userIDs), random.Int64N(20))
			parents, _ := f.appendParents(nil, f.buildEvent(body, pick(random, recent...).ID, pick(random, recent...).ID))
			if checked := describeBody(body); getError(f.authorizeAt(&checked, parents, f.sets.freeze(f.resolveEvents(parents)))) == nil {
				f.sendAt(body)
			}
		}
		shuffled := NewGraph(f.roomID)
		for pending := slices.Clone(f.events); len(pending) > 0; {
			index := random.IntN(len(pending))
			if _, isMissing := shuffled.FindMissingParent(pending[index]); !isMissing {
				must(shuffled.Add(pending[index]))
				pending = slices.Delete(pending, index, index+1)
			}
		}
		expected := listStateIDs(f.Graph, f.current)
		if !slices.Equal(listStateIDs(shuffled, shuffled.current), expected) || !slices.Equal(resolveWithoutBase(f.Graph), expected) {
			t.Fatalf("seed %d: the state depends on the order of arrival, or on the base of a resolution", seed)
		}
		isDifferent := func(userID string) bool {
			return Attendance{shuffled}.IsEligible(userID) != Attendance{f.Graph}.IsEligible(userID)
		}
		if !maps.Equal(Settings{shuffled}.ListValues(), Settings{f.Graph}.ListValues()) || slices.ContainsFunc(userIDs, isDifferent) {
			t.Fatalf("seed %d: the settings or the attendees depend on the order of arrival", seed)
		}
	}
}

func getError[Value any](_ Value, err error) error { return err }
