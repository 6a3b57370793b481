package room

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestAddRefusesUnattachableEvents(t *testing.T) {
	f := newFixture(t)
	unknown := event.ID{1}
	orphan := f.buildEvent(join(nonMember), unknown, f.GetHeads()[0], unknown)
	if missing, isMissing := f.FindMissingParent(orphan); !isMissing || missing != unknown {
		t.Errorf("the missing parent is %v, expected %v", missing, unknown)
	}
	if _, err := f.Add(orphan); !errors.Is(err, ErrMissingParent) || f.Has(orphan.ID) {
		t.Errorf("Add(orphan) = %v, expected ErrMissingParent and no insertion", err)
	}
	if _, err := NewGraph("!other:a").Add(f.events[0]); !errors.Is(err, ErrForeignEvent) {
		t.Errorf("Add(another room's event) = %v, expected ErrForeignEvent", err)
	}
	if result := f.addEvent(f.events[1]); len(result.Changes) != 0 || len(f.heads) != 1 {
		t.Errorf("a duplicate gave changes %v and %d heads", result.Changes, len(f.heads))
	}
}

func TestQueries(t *testing.T) {
	f := newFixture(t)
	f.send(setName(creator, "Council"))
	banned := ban(moderator, member)
	banned.GetMember().Reason = "spam"
	result := f.addEvent(f.buildEvent(banned, f.GetHeads()...))
	if expected := []Change{{TypeMember, member, membershipJoin, membershipBan}}; !slices.Equal(result.Changes, expected) {
		t.Errorf("changes are %v, expected %v", result.Changes, expected)
	}
	if members := must(listMembers(f.Graph)); len(members) != 3 || members[1].UserId != member || members[1].Reason != "spam" {
		t.Errorf("members are %v", members)
	}
	if !slices.Equal(f.ListServers(), []string{"a", "b"}) || f.HasServer("c") || !f.HasServer("a") {
		t.Errorf("servers are %v, expected a and b", f.ListServers())
	}
	f.GetPowerLevels().Users[moderator] = 0
	if f.GetName() != "Council" || f.GetJoinRule() != public || f.GetPowerLevels().Users[moderator] != 50 {
		t.Errorf("name %q, join rule %v, power levels %v", f.GetName(), f.GetJoinRule(), f.GetPowerLevels())
	}
}

func TestCallRemovalFollowsResolvedState(t *testing.T) {
	f := newFixture(t)
	first, second := event.MembershipID{1}, event.MembershipID{2}
	expectReason := func(userID string, id event.MembershipID, expected pb.LeaveReason) {
		t.Helper()
		if actual := f.GetRemovalReason(userID, id); actual != expected {
			t.Fatalf("removal reason of %s is %v, expected %v", userID, actual, expected)
		}
	}
	f.send(removeDevices(creator, "", second.GetPrefix()))
	base := f.GetHeads()
	f.send(removeDevices(moderator, member, first.GetPrefix()))
	expectReason(member, first, pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL)
	expectReason(creator, first, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
	expectReason(member, second, pb.LeaveReason_LEAVE_REASON_CALL_ENDED)
	f.sendAt(setIntent(setUserLevels(creator, nil), intentDemote, moderator), base...) // A concurrent demotion revokes the removal.
	expectReason(member, first, pb.LeaveReason_LEAVE_REASON_UNSPECIFIED)
}

func TestBackdatedJoinLosesToBan(t *testing.T) {
	for _, createdAtMs := range []int64{math.MinInt64, 0, math.MaxInt64} {
		f := newFixture(t)
		base := f.GetHeads()
		f.send(ban(moderator, nonMember))
		f.sendAt(setTimestamp(join(nonMember), createdAtMs), base...)
		f.expectMembership(nonMember, membershipBan)
		f.send(setName(creator, "merged"))
		f.expectMembership(nonMember, membershipBan)
	}
}

func TestPreparedEventSupersedesSkewedPredecessor(t *testing.T) {
	for _, inviteTimestamp := range []int64{3_600_000, math.MaxInt64} {
		f := newFixture(t)
		f.send(setTimestamp(invite(member, nonMember), inviteTimestamp))
		joined := f.send(setTimestamp(join(nonMember), 1000))
		f.send(setTimestamp(leave(nonMember), 999))
		f.sendAt(setName(moderator, "fork"), joined)
		f.expectMembership(nonMember, membershipLeave)
	}
}

func TestRejectedChainIsNoHeadAndAcceptsChildren(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	parent := base[0]
	for range 10_000 {
		rejected := f.buildEvent(setName(nonMember, "x"), parent)
		expectError(t, f.addEvent(rejected).Rejection, "not joined")
		parent = rejected.ID
	}
	if !slices.Equal(f.GetHeads(), base) {
		t.Fatalf("heads are %v, expected %v", f.GetHeads(), base)
	}
	if child := f.sendAt(join(nonMember), parent); !slices.Equal(f.GetHeads(), []event.ID{child}) {
		t.Fatalf("heads are %v, expected %v", f.GetHeads(), child)
	}
	for index := range f.nodes.Len() - 1 {
		if !f.nodes.At(index).hasAcceptedDescendant {
			t.Fatalf("node %d is not marked, so the next child would traverse it again", index)
		}
	}
	// A second traversal would set the mark again.
	middle := f.nodes.Len() / 2
	f.nodes.At(middle).hasAcceptedDescendant = false
	if f.sendAt(join("@second:d"), parent); f.nodes.At(middle).hasAcceptedDescendant {
		t.Fatal("the second child traversed the rejected chain again")
	}
}

func TestDeepAuthChainResolves(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	for range 10_000 {
		f.send(leave(member))
		f.send(join(member))
	}
	f.sendAt(ban(moderator, member), base...)
	f.expectMembership(member, membershipBan)
}

func TestHonestEventIsValidAtAnyHeadCount(t *testing.T) {
	for _, headCount := range []int{limits.MaxControlParentCount, limits.MaxControlParentCount + 1, 500} {
		f := newFixture(t)
		base := f.events[3].ID // Before the moderator's join, so the flood's states lack it.
		banned := f.send(ban(moderator, member))
		for i := range headCount - 1 {
			f.sendAt(join(fmt.Sprintf("@flood%d:d%d", i, i/MaxOriginHeadCount)), base)
		}
		f.sendAt(join(nonMember), banned) // The honest events are now below a head of another server.
		if len(f.heads) != headCount || len(f.GetHeads()) != limits.MaxControlParentCount || len(must(listMembers(f.Graph))) != headCount+3 {
			t.Fatalf("%d heads gave %d parents and %d members", len(f.heads), len(f.GetHeads()), len(must(listMembers(f.Graph))))
		}
		f.send(ban(moderator, "@flood7:d0"))
		f.expectMembership("@flood7:d0", membershipBan)
		f.expectMembership(member, membershipBan)
	}
}

// State resolution v2.1 replays power events first, so a fork that predates a valid event exposes
// it to later restrictions. README.md lists this limit.
func TestOldForkReplaysJoinsUnderLaterJoinRule(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	f.send(join("@early:e"))
	f.send(setTimestamp(setJoinRule(creator, inviteOnly), 1))
	f.sendAt(join(nonMember), base...)
	f.expectMembership(member, membershipJoin)
	f.expectMembership(nonMember, membershipNone)
	f.expectMembership("@early:e", membershipNone)
}

// The join rule drops every join of the other branch.
func TestChangesOfOneEventAreBoundedAndKeepLocalJoins(t *testing.T) {
	const localCount = 100
	f := newFixture(t)
	f.LocalServer = "local"
	base := f.GetHeads()
	for index := range 2 * maxChangeCount {
		f.send(join(fmt.Sprintf("@user%d:remote", index)))
	}
	for index := range localCount {
		f.send(join(fmt.Sprintf("@user%d:local", index)))
	}
	f.send(join("@user:last"))
	counts := make(map[string]int)
	for _, change := range f.addEvent(f.buildEvent(setTimestamp(setJoinRule(creator, inviteOnly), 1), base...)).Changes {
		counts[event.GetServerName(change.UserID)]++
	}
	if counts["remote"] > maxChangeCount+1 || counts["local"] != localCount || counts["last"] != 1 || counts[""] != 1 {
		t.Errorf("the changes by server are %v, expected at most %d of remote, %d of local and 1 of each other", counts, maxChangeCount+1, localCount)
	}
}

func TestMemberListIsRefusedJustAboveItsLimit(t *testing.T) {
	f, reason := newFixture(t), strings.Repeat("r", 1<<20-memberOverhead-len("@user00:b")-100)
	for index := range maxMemberListSize>>20 + 1 {
		if index == maxMemberListSize>>20 {
			must(listMembers(f.Graph))
		}
		body := join(fmt.Sprintf("@user%02d:b", index))
		body.GetMember().Reason = reason
		f.insert(event.ID{byte(index)}, 0, describeBody(body), slices.Clone(f.heads))
	}
	_, err := listMembers(f.Graph)
	expectError(t, err, "exceeds 32 MiB")
}

func TestRepeatedPrepareRepeatsNoResolution(t *testing.T) {
	f := newFixture(t)
	base := f.GetHeads()
	for index := range limits.MaxControlParentCount + 1 {
		f.sendAt(join(fmt.Sprintf("@user:server%d", index)), base...)
	}
	var costs []int64
	for range 2 {
		previousCost := f.totalCost
		must(0, f.Prepare(join(nonMember)))
		costs = append(costs, f.totalCost-previousCost)
	}
	if costs[0] == 0 || costs[1] != 0 {
		t.Errorf("the two calls visited %v nodes, expected only the first to visit any", costs)
	}
}
