package room

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const transferSeedCount = 100

func (h *history) listHeads() (heads []int) {
	for _, head := range h.heads {
		heads = append(heads, int(head))
	}
	return heads
}

func (h *history) sendTransfer(sender, target int, parents ...int) int {
	return h.sendLevel(sender, target, readValues(h.buildView(h.collectAncestors(parents)))[levelOffset+sender]+transferStep, parents...)
}

// isPinned reports whether the event at index sets the membership of a user to whom a descendant transfers the room.
func (h *history) isPinned(index int) bool {
	key, _ := h.steps[index].getEffect()
	return slices.ContainsFunc(h.steps, func(later *historyEvent) bool {
		return later.operation == opLevel && later.level > maxLevel && later.target == key && later.ancestors>>index&1 != 0
	})
}

func (h *history) expectOwner(expected int) {
	if h.t.Helper(); (Ownership{h.Graph}).GetOwner() != historyUsers[expected] {
		h.t.Fatalf("the owner is %s, expected %s", Ownership{h.Graph}.GetOwner(), historyUsers[expected])
	}
}

// Here owners fork and backdate too.
func TestRoomWithTransfersKeepsTheInvariants(t *testing.T) {
	demotedCount := 0
	for seed := range uint64(transferSeedCount) {
		h := generateHistory(t, event.RoomVersion4, seed)
		if _, err := h.findViolation(1); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		h.expectRevocations(seed)
		h.expectOrderIndependence(seed)
		values := readValues(h.Graph)
		levels := values[levelOffset:joinRuleOffset]
		if level := levels[slices.Index(historyUsers, Ownership{h.Graph}.GetOwner())]; level <= maxLevel || level != slices.Max(levels) {
			t.Fatalf("seed %d: the owner has level %d of %v, expected the highest and above %d", seed, level, levels, int64(maxLevel))
		}
		if levels[0] <= maxLevel {
			demotedCount++
		}
	}
	if demotedCount < transferSeedCount/20 {
		t.Errorf("the creator was demoted in %d graphs, expected at least %d", demotedCount, transferSeedCount/20)
	}
}

// The owner acts at all heads. Every other event has random parents at which its sender is no owner, and a random timestamp.
func TestNoModeratorDefeatsATransfer(t *testing.T) {
	for seed := range uint64(transferSeedCount) {
		h, random, owner := newHistory(t, event.RoomVersion4), rand.New(rand.NewPCG(seed, 4)), 0
		for attempt := 0; attempt < 400 && len(h.steps) < 40; attempt++ {
			step := historyEvent{
				operation: pick(random, opJoin, opLeave, opInvite, opKick, opBan, opBan, opUnban, opLevel, opLevel, opLevel, opLock, opUnlock),
				sender:    random.IntN(5), target: random.IntN(5), level: pick[int64](random, 0, 0, 50, 100, maxLevel), isVersion4: true,
			}
			parents, isByOwner := []int{3 + random.IntN(len(h.steps)-3)}, random.IntN(8) == 0
			if isByOwner {
				parents, step.sender = h.listHeads(), owner
			}
			if step.operation == opJoin || step.operation == opLeave {
				step.target = step.sender
			}
			if step.operation == opLeave && step.sender == owner {
				continue
			}
			values := readValues(h.buildView(h.collectAncestors(parents)))
			switch isInside := values[owner] == int64(membershipJoin) && values[step.target] == int64(membershipJoin); {
			case isByOwner && isInside && step.target != owner && random.IntN(2) == 0:
				h.sendTransfer(owner, step.target, parents...)
				owner = step.target
			case (isByOwner || values[levelOffset+step.sender] <= maxLevel) && step.isPermitted(values):
				h.addStep(step, random.Int64N(60), parents)
			}
			if actual := (Ownership{h.Graph}).GetOwner(); actual != historyUsers[owner] || h.GetMembership(actual) != membershipJoin {
				t.Fatalf("seed %d: the owner is %s with %v after event %d, expected %s", seed, actual, h.GetMembership(actual), len(h.steps)-1, historyUsers[owner])
			}
		}
		h.expectOrderIndependence(seed)
	}
}

func TestNewOwnerRemovesTheCreator(t *testing.T) {
	h := newHistory(t, event.RoomVersion4)
	transfer := h.sendTransfer(0, 4, h.base)
	expectError(t, h.Authorize(ban(historyUsers[1], creator)), "only a later owner")
	expectError(t, h.Authorize(ban(creator, historyUsers[4])), "only a later owner")
	_, err := Ownership{h.Graph}.BuildTransfer(creator, historyUsers[1])
	expectError(t, err, "only the owner")

	h.sendStep(opBan, 1, 0, h.sendLevel(4, 0, 0, transfer))
	h.sendStep(opBan, 0, 4, h.base)
	h.sendTransfer(0, 2, h.base)
	h.expectOwner(4)
	if moderators := h.ListModerators(); h.GetMembership(creator) != membershipBan || !slices.Equal(moderators, historyUsers[1:5]) || h.HasModerator("a") {
		t.Errorf("the creator has %v and the moderators are %v, expected a ban and %v", h.GetMembership(creator), moderators, historyUsers[1:5])
	}
}

func TestTransferPinsTheMembershipOfItsTarget(t *testing.T) {
	h := newHistory(t, event.RoomVersion4)
	latentBan, demotion := h.sendStep(opBan, 2, 5, h.base), h.sendLevel(1, 2, 0, h.base)
	invitation := h.sendStep(opInvite, 5, 6, h.sendTransfer(0, 5, h.sendStep(opJoin, 5, 5, latentBan, demotion)))
	h.sendStep(opLock, 3, 3, h.base)
	h.sendLevel(1, 1, 0, h.base)
	h.expectOwner(5)
	if values := readValues(h.Graph); values[levelOffset+2] != 50 || values[5] != int64(membershipJoin) || !h.sets.contains(h.current, nodeIndex(invitation)) {
		t.Errorf("the state is %v, expected the demotion to be dropped, and the owner's join and invite to stay", values)
	}
	h.expectOrderIndependence(0)
}

func TestRetirementDropsTheTransferOfAThief(t *testing.T) {
	f, banned := newRetirementFixture(t)
	upgraded := f.sendAt(NewUpgradeBody(creator, event.RoomVersion4), banned)
	f.send(setIntent(kick(creator, member), intentUnban, ""))
	f.send(join(member))
	transfer := must(Ownership{f.Graph}.BuildTransfer(creator, member))
	transfer.Sender = creator
	f.send(transfer)
	f.send(ban(member, creator))
	f.expectMembership(creator, membershipBan)
	f.sendAt(retireKeys(creator, 1), upgraded)
	f.expectMembership(creator, membershipJoin)
	f.expectMembership(member, membershipBan)
	if owner := (Ownership{f.Graph}).GetOwner(); owner != creator {
		t.Errorf("the owner is %s, expected %s", owner, creator)
	}
}

// A server that has lost its disk and its mirrors can sign a second transfer.
func TestConcurrentTransfersLeaveAnOwner(t *testing.T) {
	h := newHistory(t, event.RoomVersion4)
	first, second := h.sendTransfer(0, 4, h.base), h.sendTransfer(0, 3, h.base)
	h.expectOwner(3)
	h.sendLevel(4, 0, 0, first)
	h.sendLevel(3, 0, 0, second)
	h.expectOwner(4)
}

func TestProofOfABanCoversATransfer(t *testing.T) {
	h := newHistory(t, event.RoomVersion4)
	receiver := h.buildView(h.collectAncestors([]int{h.base}))
	transfer := h.sendTransfer(0, 4, h.base)
	demotion := h.sendLevel(4, 0, 0, transfer)
	exclusion := h.sendStep(opBan, 1, 0, demotion)
	for _, step := range []struct{ checked, role, named int }{{demotion, RolePromotion, transfer}, {exclusion, RoleDemotion, demotion}} {
		var authority Authority
		checked, named := h.events[step.checked], h.events[step.named]
		if authority[step.role] = named.Body; event.ID(h.ListAuthEvents(checked)[step.role]) != named.ID {
			t.Errorf("the proof of event %d lacks event %d", step.checked, step.named)
		}
		if receiver.PermitsEvent(checked.Body, Authority{}) || !receiver.PermitsEvent(checked.Body, authority) {
			t.Errorf("event %d is not permitted exactly with event %d", step.checked, step.named)
		}
	}
	if !receiver.PermitsEvent(h.events[transfer].Body, Authority{}) {
		t.Error("the unattached transfer is not permitted")
	}
}

// Each verdict of version 3 is that of release 0.3.
func TestLevelsOfOwnersByRoomVersion(t *testing.T) {
	const user = "@u4:e"
	type users = map[string]int64
	promote, demote := pb.Intent_INTENT_PROMOTE, pb.Intent_INTENT_DEMOTE
	for _, test := range []struct {
		sender, target                   string
		intent                           pb.Intent
		levels                           users
		isValidVersion3, isValidVersion4 bool
	}{
		{creator, user, promote, users{user: creatorLevel + 2}, false, true},
		{creator, user, promote, users{user: creatorLevel + 4}, false, false},
		{creator, user, promote, users{user: creatorLevel}, false, false},
		{"@u1:b", user, promote, users{user: creatorLevel + 2}, false, false},
		{creator, creator, demote, users{creator: 0}, false, false},
		{creator, creator, promote, users{creator: creatorLevel + 2}, false, false},
		{"@u1:b", creator, 0, users{creator: 0}, true, false},
		{"@u1:b", creator, 0, nil, true, false},
		{"@u1:b", creator, 0, users{creator: creatorLevel}, false, true},
		{"@u1:b", user, promote, users{user: 1, creator: math.MaxInt64}, true, false},
		{"@u1:b", user, promote, users{user: 1, creator: creatorLevel}, false, true},
		{"@u1:b", user, promote, users{user: 1, creator: 0}, false, false},
	} {
		for version, isValid := range map[uint32]bool{event.RoomVersion3: test.isValidVersion3, event.RoomVersion4: test.isValidVersion4} {
			h, body := newHistory(t, version), setUserLevels(test.sender, test.levels)
			body.Intent, body.IntentUserId = test.intent, []byte(test.target)
			if err := h.Authorize(body); (err == nil) != isValid {
				t.Errorf("version %d, %+v: error = %v", version, test, err)
			} else if isValid {
				h.sendAt(body, h.events[h.base].ID)
			}
			if level := (Settings{h.Graph}).GetUserLevel(creator); level != creatorLevel {
				t.Errorf("version %d, %+v: the creator has level %d", version, test, level)
			}
		}
	}
}
