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
		if !slices.Equal(f.GetHeads(), sortIDs(heads)[:MaxOriginHeadCount]) || len(must(listMembers(f.Graph))) != MaxOriginHeadCount+3 {
			t.Errorf("%d heads gave %d members and the heads %v", headCount, len(must(listMembers(f.Graph))), f.GetHeads())
		}
		for len(f.GetHeads()) > 1 {
			f.send(join(member))
		}
		if memberCount := len(must(listMembers(f.Graph))); memberCount != headCount+3 {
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

// addFloodHeads adds count heads of server d.
func (f *fixture) addFloodHeads(count int, parents []event.ID) {
	for range count {
		f.sendAt(join(fmt.Sprintf("@flood%d:d", len(f.events))), parents...)
	}
}

// addLastRankedChild adds a head of server d whose ID is above that of nearly every other event.
func (f *fixture) addLastRankedChild(parent event.ID) {
	for i := 0; ; i++ {
		if child := f.buildEvent(join(fmt.Sprintf("@child%d:d", i)), parent); child.ID.Compare(event.ID{0xff, 0xf0}) > 0 {
			f.addEvent(child)
			return
		}
	}
}

func TestSurplusHeadDoesNotHideABan(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	f.addFloodHeads(MaxOriginHeadCount, base)
	f.addLastRankedChild(f.sendAt(ban(moderator, member), base...))
	f.expectMembership(member, membershipBan)
}

// The moderator's second event cannot name all 65 heads, and the last of them is above the ban.
func TestSurplusHeadDoesNotHideABanBeforeALaterEvent(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	f.addLastRankedChild(f.sendAt(ban(moderator, member), base...))
	f.addFloodHeads(MaxOriginHeadCount-1, base)
	f.sendAt(join("@other:e"), base...)
	f.send(setName(moderator, "later"))
	f.addFloodHeads(MaxOriginHeadCount, base)
	f.expectMembership(member, membershipBan)
}

// The moderator's server lost the ban with its disk, and then wrote a deeper branch.
func TestSurplusHeadDoesNotHideABranchThatItsServerLost(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	f.addLastRankedChild(f.sendAt(ban(moderator, member), base...))
	f.sendAt(setName(moderator, "second"), f.sendAt(setName(moderator, "first"), base...))
	f.addFloodHeads(MaxOriginHeadCount, base)
	f.expectMembership(member, membershipBan)
}

// Server e has more events below surplus heads than are resolved, and the shallowest is above the ban.
func TestHiddenBranchesAreBoundedAndHideNoBan(t *testing.T) {
	f := newFixture(t)
	f.maxOriginHeadCount = 2
	base := f.GetHeads()
	f.addLastRankedChild(f.sendAt(join("@shallow:e"), f.sendAt(ban(moderator, member), base...)))
	parent := f.sendAt(join("@second:e"), f.sendAt(join("@first:e"), base...))
	for i := range 5 {
		f.addLastRankedChild(f.sendAt(join(fmt.Sprintf("@deep%d:e", i)), parent))
	}
	f.addFloodHeads(f.maxOriginHeadCount, base)
	f.expectMembership(member, membershipBan)
	if count, expected := len(f.listResolvedHeads()), 2*f.maxOriginHeadCount+1; count != expected {
		t.Errorf("%d events are resolved, expected %d", count, expected)
	}
}
