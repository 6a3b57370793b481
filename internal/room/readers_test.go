package room

import (
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestReadFilterEndsAtTheExitOfAServer(t *testing.T) {
	f := newFixture(t)
	before := f.send(setName(creator, "before"))
	exit := f.send(ban(creator, member))
	after := f.send(setName(creator, "after"))
	f.send(ban(creator, "@other:c"))
	f.send(invite(creator, outsider))
	declined := f.send(leave(outsider))
	// The banned server extends a fork from before the ban, to a greater depth than any other event.
	backdated := before
	for range 5 {
		backdated = f.sendAt(join(member), f.sendAt(leave(member), backdated))
	}
	for index, check := range []struct {
		serverName string
		parents    []event.ID
		expected   bool
	}{
		{"c", []event.ID{f.events[1].ID}, true},
		{"c", []event.ID{before}, true},
		{"c", []event.ID{exit}, false},
		{"c", []event.ID{after}, false},
		{"c", []event.ID{backdated, declined}, false},
		{"c", []event.ID{{1}}, false},
		{"d", []event.ID{before}, false},
	} {
		call := &event.Event{Body: &pb.Event{}}
		for _, parent := range check.parents {
			call.Body.ControlParents = append(call.Body.ControlParents, parent[:])
		}
		if actual := f.BuildReadFilter(check.serverName)(call); actual != check.expected {
			t.Errorf("in check %d, isReadable is %t for server %s, expected %t", index, actual, check.serverName, check.expected)
		}
	}
}

func TestReadFilterHidesConcurrentEventsDatedAfterTheExit(t *testing.T) {
	for name, exit := range map[string]*pb.Event{"ban": ban(creator, member), "leave": leave(member)} {
		f := newFixture(t)
		before := f.send(setName(creator, "before"))
		f.send(exit)
		exitAtMs := f.events[len(f.events)-1].Body.CreatedAtMs
		// Neither a later leave on old parents nor a ban of a user who never joined moves the exit.
		futureDated := leave(member)
		futureDated.CreatedAtMs = exitAtMs + 1000
		f.sendAt(futureDated, before)
		f.send(ban(creator, "@other:c"))
		for _, check := range []struct {
			createdAtMs, confirmedAtMs int64
			expected                   bool
		}{{exitAtMs, 0, true}, {exitAtMs + 1, 0, false}, {exitAtMs, exitAtMs + 1, false}} {
			call := &event.Event{Body: &pb.Event{ControlParents: [][]byte{before[:]}, CreatedAtMs: check.createdAtMs, ConfirmedAtMs: check.confirmedAtMs}}
			if actual := f.BuildReadFilter("c")(call); actual != check.expected {
				t.Errorf("after a %s at %d ms, isReadable is %t for %+v", name, exitAtMs, actual, check)
			}
		}
	}
}

func TestUnbanDoesNotExtendTheReadFilter(t *testing.T) {
	f := newFixture(t)
	before := f.send(setName(creator, "before"))
	f.send(ban(creator, member))
	exitAtMs := f.events[len(f.events)-1].Body.CreatedAtMs
	futureDated, lifting := leave(member), kick(creator, member)
	futureDated.CreatedAtMs, lifting.CreatedAtMs = exitAtMs+1000, exitAtMs+2000
	f.sendAt(futureDated, before)
	lifting.Intent = intentUnban
	f.send(lifting)
	if f.BuildReadFilter("c")(&event.Event{Body: &pb.Event{ControlParents: [][]byte{before[:]}, CreatedAtMs: exitAtMs + 1}}) {
		t.Error("an event dated after the ban is readable")
	}
}
