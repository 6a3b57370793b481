package room

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// These are Matrix's rules, whose events have no intent.
func TestAuthRules(t *testing.T) {
	type users = map[string]int64
	type events = []*pb.Event
	configure := func(levels *pb.PowerLevels) *pb.Event {
		levels.Users = users{moderator: 50}
		return setLevels(creator, levels)
	}
	configureAsModerator := func(levels *pb.PowerLevels) *pb.Event {
		return setLevels(moderator, configure(levels).GetPowerLevels())
	}
	promoteMember := func() *pb.Event { return setUserLevels(creator, users{moderator: 50, member: 50}) }

	for _, test := range []struct {
		name string
		// events are sent in order after newFixture.
		events        events
		expectedError string
	}{
		{"join a public room", events{join(nonMember)}, ""},
		{"join for another user", events{setMembership(creator, nonMember, membershipJoin)}, "on behalf of"},
		{"join while banned", events{ban(moderator, nonMember), join(nonMember)}, "is banned"},
		{"join after an unban", events{ban(moderator, nonMember), kick(moderator, nonMember), join(nonMember)}, ""},
		{"join without an invite", events{setJoinRule(creator, inviteOnly), join(nonMember)}, "invite-only"},
		{"join with an invite", events{setJoinRule(creator, inviteOnly), invite(member, nonMember), join(nonMember)}, ""},
		{"join while joined", events{setJoinRule(creator, inviteOnly), join(member)}, ""},
		{"creator rejoins without an invite", events{setJoinRule(creator, inviteOnly), leave(creator), join(creator)}, "invite-only"},

		{"invite from outside", events{invite(nonMember, "@e:e")}, "not joined"},
		{"invite a joined user", events{invite(creator, member)}, "already joined"},
		{"invite a banned user", events{ban(creator, member), invite(creator, member)}, "is banned"},
		{"invite below the level", events{configure(&pb.PowerLevels{Invite: new(int64(1))}), invite(member, nonMember)}, "needs 1 to invite"},

		{"leave", events{leave(member)}, ""},
		{"decline an invite", events{invite(member, nonMember), leave(nonMember)}, ""},
		{"leave twice", events{leave(member), leave(member)}, "cannot leave"},
		{"leave while banned", events{ban(creator, member), leave(member)}, "cannot leave"},

		{"kick", events{kick(moderator, member)}, ""},
		{"kick below the level", events{kick(member, nonMember)}, "needs 50 to kick"},
		{"kick an equal", events{promoteMember(), kick(moderator, member)}, "not above"},
		{"kick after leaving", events{leave(moderator), kick(moderator, member)}, "not joined"},
		{"ban below the level", events{configure(&pb.PowerLevels{Ban: new(int64(51))}), ban(moderator, member)}, "needs 51 to ban"},
		{"ban an equal", events{promoteMember(), ban(moderator, member)}, "not above"},
		{"ban the creator", events{setUserLevels(creator, users{member: maxLevel}), ban(member, creator)}, "created the room"},
		{"unban below the ban level", events{configure(&pb.PowerLevels{Ban: new(int64(51))}), ban(creator, member), kick(moderator, member)}, "needs 51 to unban"},
		{"unban below the kick level", events{configure(&pb.PowerLevels{Kick: new(int64(51))}), ban(moderator, member), kick(moderator, member)}, "needs 51 to unban"},

		{"name", events{setName(moderator, "x")}, ""},
		{"name below state_default", events{setName(member, "x")}, "needs 50 to send m.room.name"},
		{"name at a lowered level", events{configure(&pb.PowerLevels{Events: users{TypeName: 0}}), setName(member, "x")}, ""},
		{"name at users_default", events{configure(&pb.PowerLevels{UsersDefault: new(int64(50))}), setName(member, "x")}, ""},
		{"join rules below a raised state_default", events{configure(&pb.PowerLevels{StateDefault: new(int64(51))}), setJoinRule(moderator, public)}, "needs 51"},

		{"promote to the own level", events{setUserLevels(moderator, users{moderator: 50, member: 50})}, ""},
		{"promote above the own level", events{setUserLevels(moderator, users{moderator: 50, member: 51})}, "too low"},
		{"promote oneself", events{setUserLevels(moderator, users{moderator: 51})}, "too low"},
		{"demote oneself", events{setUserLevels(moderator, users{})}, ""},
		{"demote an equal", events{promoteMember(), setUserLevels(moderator, users{moderator: 50})}, "not above"},
		{"list the creator", events{setUserLevels(creator, users{creator: 100})}, "must not list"},
		{"level above the range", events{setUserLevels(creator, users{member: maxLevel + 1})}, "outside"},
		{"level at the lower bound", events{setUserLevels(creator, users{member: -maxLevel})}, ""},
		{"level below the range", events{setUserLevels(creator, users{member: -maxLevel - 1})}, "outside"},
		{"raise a named level too far", events{configureAsModerator(&pb.PowerLevels{Ban: new(int64(51))})}, "too low"},
		{"remove a higher named level", events{configure(&pb.PowerLevels{Kick: new(int64(51))}), configureAsModerator(&pb.PowerLevels{})}, "too low"},
		{"keep a higher named level", events{configure(&pb.PowerLevels{Kick: new(int64(51))}), configureAsModerator(&pb.PowerLevels{Kick: new(int64(51))})}, ""},
		{"remove a higher event level", events{configure(&pb.PowerLevels{Events: users{TypeName: 51}}), configureAsModerator(&pb.PowerLevels{})}, "too low"},

		{"remove a member's device", events{removeDevices(moderator, member, 1)}, ""},
		{"remove an own device", events{removeDevices(moderator, moderator, 1)}, ""},
		{"end the call", events{removeDevices(moderator, "", 1)}, ""},
		{"end the call below the kick level", events{removeDevices(member, "", 1)}, "needs 50 to remove devices"},
		{"remove an equal's device", events{promoteMember(), removeDevices(moderator, member, 1)}, "not above"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.skipsIntents = true
			f.expectLastOutcome(test.events, test.expectedError)
		})
	}
}

// expectLastOutcome sends bodies in order. Only the last may be refused.
func (f *fixture) expectLastOutcome(bodies []*pb.Event, expectedError string) {
	f.t.Helper()
	last := len(bodies) - 1
	for _, body := range bodies[:last] {
		f.send(proto.CloneOf(body))
	}
	expectError(f.t, f.Authorize(bodies[last]), expectedError)
	result := f.addEvent(f.buildEvent(proto.CloneOf(bodies[last]), f.GetHeads()...))
	expectError(f.t, result.Rejection, expectedError)
	if (len(result.Changes) == 1) != (expectedError == "") {
		f.t.Fatalf("changes are %v with rejection %v", result.Changes, result.Rejection)
	}
}

func TestRoomCreation(t *testing.T) {
	f := newEmptyFixture(t)
	create := f.events[0].Body
	expectError(t, NewGraph("").Prepare(create), "")
	expectError(t, NewGraph("").Prepare(join(creator)), "has no create event")
	expectError(t, f.Authorize(create), "already has a create event")
	expectError(t, f.Authorize(join(member)), "invite-only")
	expectError(t, f.Authorize(setName(creator, "x")), "not joined")
	f.send(join(creator))
	f.send(invite(creator, member))
	f.send(join(member))
	expectError(t, f.Authorize(setUserLevels(member, nil)), "needs 50")
	if f.GetCreator() != creator || f.GetJoinRule() != inviteOnly || f.GetName() != "" || len(f.GetPowerLevels().Users) != 0 {
		t.Fatal("a room without optional state events does not have the defaults")
	}
}

func TestRoomOfVersion1AcceptsNoEvent(t *testing.T) {
	f := newEmptyFixtureOfVersion(t, 1)
	f.expectLastOutcome([]*pb.Event{join(creator)}, "has version 1")

	// A snapshot of an earlier release has the join as accepted.
	earlier := newEmptyFixtureOfVersion(t, 1)
	earlier.roomVersion = 2
	earlier.send(join(creator))
	snapshot, _ := earlier.StartSnapshot().EncodeChunk(math.MaxInt)
	findEvent := func(id event.ID) *event.Event {
		return earlier.events[slices.IndexFunc(earlier.events, func(stored *event.Event) bool { return stored.ID == id })]
	}
	_, err := RestoreGraph(earlier.roomID, snapshot, findEvent, nil, nil)
	expectError(t, err, "inconsistent")
}
