//go:build knownissues

package room

import (
	"flag"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// addAtOldParent adds body with parent, or at the heads with -omit-trigger. It may be rejected.
func (f *fixture) addAtOldParent(body *pb.Event, parent event.ID) {
	parents := []event.ID{parent}
	if *omitsTrigger {
		parents = f.listIDs(f.heads)
	}
	f.addEvent(f.buildEvent(body, parents...))
}

// P1, P4: the server has lost the ban with its disk, or is malicious.
func TestRetirementRevokesNoAcknowledgedBan(t *testing.T) {
	f := newFixture(t)
	f.KeyOrder = ascendingKeyOrder{}
	upgrade := f.send(NewUpgradeBody(creator, event.RoomVersion3))
	f.send(ban(moderator, member))
	f.addAtOldParent(retireKeys(moderator, 1), upgrade)
	f.expectMembership(member, membershipBan)
}

func TestFormerOwnerCannotTakeTheRoomBack(t *testing.T) {
	h := newHistory(t, event.RoomVersion4)
	h.sendTransfer(0, 4, h.base)
	if !*omitsTrigger {
		h.sendTransfer(0, 3, h.base)
	}
	h.expectOwner(4)
}

func TestModeratorWhoHasLeftCannotBan(t *testing.T) {
	f := newFixture(t)
	f.send(NewUpgradeBody(creator, event.RoomVersion3))
	upgrade := f.send(NewUpgradeBody(creator, event.RoomVersion4))
	f.send(leave(moderator))
	f.addAtOldParent(ban(moderator, member), upgrade)
	f.expectMembership(member, membershipJoin)
}

// An honest server refuses this invite itself.
func TestMemberWithoutALevelInvitesNobodyToALockedRoomOfVersion3(t *testing.T) {
	f := newFixture(t)
	f.send(NewUpgradeBody(creator, event.RoomVersion3))
	if *omitsTrigger {
		f.send(NewUpgradeBody(creator, event.RoomVersion4))
	}
	lock := f.send(setJoinRule(creator, inviteOnly))
	f.addEvent(f.buildEvent(invite(member, nonMember), lock))
	if f.GetMembership(nonMember) == membershipInvite {
		t.Error("a member of level 0 has invited an outsider")
	}
}
