package room

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	creator   = "@creator:a"
	moderator = "@moderator:b"
	member    = "@member:c"
	nonMember = "@nonmember:d"

	public     = pb.JoinRule_JOIN_RULE_PUBLIC
	inviteOnly = pb.JoinRule_JOIN_RULE_INVITE

	intentNone    = pb.Intent_INTENT_UNSPECIFIED
	intentPromote = pb.Intent_INTENT_PROMOTE
	intentDemote  = pb.Intent_INTENT_DEMOTE
	intentUnban   = pb.Intent_INTENT_UNBAN
	intentKick    = pb.Intent_INTENT_KICK
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture builds a room and records its events in a topological order.
type fixture struct {
	*Graph
	t      failer
	events []*event.Event
}

// newEmptyFixture returns a room that has only its create event.
func newEmptyFixture(t failer) *fixture { return newEmptyFixtureOfVersion(t, event.RoomVersion) }

func newEmptyFixtureOfVersion(t failer, roomVersion uint32) *fixture {
	f := &fixture{t: t, Graph: NewGraph("")}
	create := f.buildEvent(&pb.Event{Sender: creator, Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: roomVersion}}})
	f.Graph = NewGraph(create.RoomID)
	f.addEvent(create)
	return f
}

// newFixture returns a public room with a creator, a moderator at level 50 and a member.
func newFixture(t failer) *fixture {
	f, levels := newEmptyFixture(t), setIntent(setUserLevels(creator, map[string]int64{moderator: 50}), intentPromote, moderator)
	f.send(join(creator))
	f.send(levels)
	f.send(setJoinRule(creator, public))
	f.send(join(moderator))
	f.send(join(member))
	return f
}

func (f *fixture) buildEvent(body *pb.Event, parents ...event.ID) *event.Event {
	f.t.Helper()
	body.RoomId, body.Origin = f.roomID, event.GetServerName(body.Sender)
	body.Incarnation, body.Sequence = make([]byte, len(event.Incarnation{})), uint64(len(f.events)+1)
	for _, parent := range parents {
		body.ControlParents = append(body.ControlParents, parent[:])
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(body)
	if err != nil {
		f.t.Fatalf("marshal: %v", err)
	}
	built, err := event.Decode(&pb.SignedEvent{Body: encoded})
	if err != nil {
		f.t.Fatalf("decode: %v", err)
	}
	return built
}

func (f *fixture) addEvent(added *event.Event) Result {
	f.t.Helper()
	result, err := f.Add(added)
	if err != nil {
		f.t.Fatalf("Add: %v", err)
	}
	f.events = append(f.events, added)
	return result
}

// sendAt adds an event with the given parents, which must be accepted.
func (f *fixture) sendAt(body *pb.Event, parents ...event.ID) event.ID {
	f.t.Helper()
	built := f.buildEvent(body, parents...)
	if rejection := f.addEvent(built).Rejection; rejection != nil {
		f.t.Fatalf("event %v is rejected: %v", body, rejection)
	}
	return built.ID
}

// send adds an event as an honest server does.
func (f *fixture) send(body *pb.Event) event.ID {
	f.t.Helper()
	if err := f.Prepare(body); err != nil {
		f.t.Fatalf("Prepare(%v): %v", body, err)
	}
	return f.sendAt(body)
}

func (f *fixture) expectMembership(userID string, expected pb.RoomMembership) {
	f.t.Helper()
	if actual := f.GetMembership(userID); actual != expected {
		f.t.Fatalf("membership of %s is %v, expected %v", userID, actual, expected)
	}
}

func replayGraph(t failer, events []*event.Event) *Graph {
	graph := NewGraph(events[0].RoomID)
	for _, replayed := range events {
		if _, err := graph.Add(replayed); err != nil {
			t.Fatalf("Add: %v", err)
		}
	}
	return graph
}

// listStateIDs returns the sorted events of state, without the create event.
func listStateIDs(graph *Graph, state stateSet) []event.ID {
	var indexes []nodeIndex
	graph.sets.visitDifference(0, state, 0, func(index nodeIndex) { indexes = append(indexes, index) })
	return graph.listIDs(indexes)
}

func sortIDs(ids []event.ID) []event.ID {
	return slices.SortedFunc(slices.Values(ids), event.ID.Compare)
}

func expectError(t failer, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func setMembership(sender, target string, membership pb.RoomMembership) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_Member{Member: &pb.RoomMember{UserId: target, Membership: membership}}}
}

func join(userID string) *pb.Event           { return setMembership(userID, userID, membershipJoin) }
func leave(userID string) *pb.Event          { return setMembership(userID, userID, membershipLeave) }
func invite(sender, target string) *pb.Event { return setMembership(sender, target, membershipInvite) }
func kick(sender, target string) *pb.Event   { return setMembership(sender, target, membershipLeave) }
func ban(sender, target string) *pb.Event    { return setMembership(sender, target, membershipBan) }

func setLevels(sender string, levels *pb.PowerLevels) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_PowerLevels{PowerLevels: levels}}
}

func setUserLevels(sender string, users map[string]int64) *pb.Event {
	return setLevels(sender, &pb.PowerLevels{Users: users})
}

func setJoinRule(sender string, rule pb.JoinRule) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: rule}}}
}

func setName(sender, name string) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_Name{Name: &pb.RoomName{Name: name}}}
}

func removeDevices(sender, target string, prefixes ...uint64) *pb.Event {
	return &pb.Event{Sender: sender, Content: &pb.Event_CallRemoval{CallRemoval: &pb.CallRemoval{UserId: target, MembershipPrefixes: prefixes}}}
}

func setIntent(body *pb.Event, intent pb.Intent, userID string) *pb.Event {
	body.Intent, body.IntentUserId = intent, []byte(userID)
	return body
}

func setTimestamp(body *pb.Event, createdAtMs int64) *pb.Event {
	body.CreatedAtMs = createdAtMs
	return body
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func listMembers(graph *Graph) (_ []*pb.RoomMember, err error) {
	var list MemberList
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = graph.ReadMemberPage(&list)
	}
	return list.SortMembers(), err
}
