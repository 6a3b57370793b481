package room

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
)

func TestHeadsWithTheLowestIDsAreResolved(t *testing.T) {
	for _, headCount := range []int{MaxOriginHeadCount, MaxOriginHeadCount + 1, 500} {
		f := newFixture(t)
		base := f.GetHeads()
		var heads []event.ID
		for i := range headCount {
			heads = append(heads, f.sendAt(join(fmt.Sprintf("@flood%d:d", i)), base...))
		}
		if !slices.Equal(f.GetHeads(), sortIDs(heads)[:MaxOriginHeadCount]) || len(f.ListMembers()) != MaxOriginHeadCount+3 {
			t.Errorf("%d heads gave %d members and the heads %v", headCount, len(f.ListMembers()), f.GetHeads())
		}
		for len(f.GetHeads()) > 1 {
			f.send(join(member))
		}
		if memberCount := len(f.ListMembers()); memberCount != headCount+3 {
			t.Errorf("%d heads gave %d members after they were merged", headCount, memberCount)
		}
	}
}

func TestHeadSelectionDoesNotDependOnDeliveryOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawGenerator(t)
		g.maxOriginHeadCount = rapid.IntRange(1, 3).Draw(t, "maxOriginHeadCount")
		for range 80 {
			g.addEvent(g.generateEvent())
		}
		shuffled := NewGraph(g.roomID)
		shuffled.maxOriginHeadCount = g.maxOriginHeadCount
		for pending := slices.Clone(g.events); len(pending) > 0; {
			i := g.random.IntN(len(pending))
			if _, err := shuffled.Add(pending[i]); err == nil {
				pending = slices.Delete(pending, i, i+1)
			}
		}
		if !slices.Equal(listStateIDs(shuffled, shuffled.current), listStateIDs(g.Graph, g.current)) || !slices.Equal(shuffled.GetHeads(), g.GetHeads()) {
			t.Fatalf("the state or the heads depend on the order of delivery")
		}
	})
}

func TestSurplusHeadDoesNotHideABan(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	for i := range 1000 {
		f.sendAt(join(fmt.Sprintf("@flood%d:d", i)), base...)
	}
	// A head with an ID in the top sixteenth stays surplus throughout the test.
	addSurplusChild := func(parent event.ID) {
		for i := 0; ; i++ {
			if child := f.buildEvent(join(fmt.Sprintf("@cover%d:d", i)), parent); child.ID[0] >= 0xf0 {
				f.addEvent(child)
				return
			}
		}
	}
	addSurplusChild(f.sendAt(ban(moderator, member), base...))
	f.expectMembership(member, membershipBan)
	addSurplusChild(f.send(setName(moderator, "later")))
	f.expectMembership(member, membershipBan)
	if name := f.GetName(); name != "later" {
		t.Errorf("name is %q, expected the one below the surplus head", name)
	}
}
