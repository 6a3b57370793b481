package room

import (
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestExitFilterEndsAtTheExitOfAServer(t *testing.T) {
	f := newFixture(t)
	before := f.send(setName(creator, "before"))
	exit := f.send(ban(creator, member))
	after := f.send(setName(creator, "after"))
	f.send(ban(creator, "@other:c"))
	f.send(invite(creator, nonMember))
	declined := f.send(leave(nonMember))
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
		if actual := f.BuildExitFilter(check.serverName)(call); actual != check.expected {
			t.Errorf("in check %d, mayPrecedeExit is %t for server %s, expected %t", index, actual, check.serverName, check.expected)
		}
	}
}
