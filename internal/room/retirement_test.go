package room

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ascendingKeyOrder gives each server the keys 0, 1, 2 and so on, in that order.
type ascendingKeyOrder struct{}

func (ascendingKeyOrder) IsEarlierKey(_ string, earlierID, laterID uint32) bool {
	return earlierID < laterID
}

func setSigningKey(body *pb.Event, keyID uint32) *pb.Event {
	body.KeyId = keyID
	return body
}

// retireKeys returns the retirement of the key before signingID.
func retireKeys(sender string, signingID uint32) *pb.Event {
	return &pb.Event{Sender: sender, KeyId: signingID, Content: &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{StolenKeyId: signingID - 1}}}
}

// newRetirementFixture returns an upgraded room in which the moderator has banned the member, and that ban.
func newRetirementFixture(t failer) (*fixture, event.ID) {
	f := newFixture(t)
	f.KeyOrder = ascendingKeyOrder{}
	f.send(NewUpgradeBody(creator, event.RoomVersion3))
	return f, f.send(ban(moderator, member))
}

func unbanMember() *pb.Event { return setIntent(kick(moderator, member), intentUnban, "") }

func TestRetirementKeepsItsAncestorsAndRevokesOtherEvents(t *testing.T) {
	f, banned := newRetirementFixture(t)
	rejoined := f.sendAt(join(member), f.sendAt(unbanMember(), banned))
	f.expectMembership(member, membershipJoin)
	retirement := f.sendAt(retireKeys(moderator, 1), banned)
	f.expectMembership(member, membershipBan)
	f.sendAt(setName(creator, "merged"), retirement, rejoined)
	f.expectMembership(member, membershipBan)

	expectError(t, f.addEvent(f.buildEvent(unbanMember(), retirement)).Rejection, "has retired its signing key 00000000")
	if f.PermitsExclusion(ban(moderator, nonMember), Authority{}) || f.PermitsEvent(invite(moderator, nonMember), Authority{}) {
		t.Error("an unattached event under the retired key is permitted")
	}
	f.send(setSigningKey(unbanMember(), 1))
	f.expectMembership(member, membershipLeave)
}

func TestRetirementIsAuthorized(t *testing.T) {
	f, _ := newRetirementFixture(t)
	expectError(t, f.Authorize(retireKeys(nonMember, 1)), "has no membership")
	retirements := Retirements{f.Graph}
	f.send(setSigningKey(retirements.BuildRetirement("c", 0), 1)) // Its only user is banned.
	expectError(t, f.Authorize(retireKeys(member, 1)), "are retired already")
	expectError(t, f.Authorize(retireKeys(member, 0)), "has retired its signing key")
	expectError(t, f.Authorize(setSigningKey(retireKeys(member, 1), 2)), "are retired already")
	expectError(t, f.Authorize(setSigningKey(retireKeys(member, 2), 1)), "does not precede the signing key")
	if retirements.IsRetired("b", 0) || !retirements.IsRetired("c", 0) || retirements.IsRetired("c", 1) {
		t.Error("the retirement must apply to the key of its own origin alone")
	}
	earlier := newFixture(t)
	earlier.KeyOrder = ascendingKeyOrder{}
	expectError(t, earlier.Authorize(retireKeys(moderator, 1)), "needs room version 3")
}

func TestRetirementAtOldParentsRevokesNoHistory(t *testing.T) {
	for name, isThief := range map[string]bool{"after a rollback": false, "by the thief of the second key": true} {
		t.Run(name, func(t *testing.T) {
			f, banned := newRetirementFixture(t)
			upgrade := f.events[len(f.events)-2].ID
			if isThief {
				f.sendAt(retireKeys(moderator, 2), banned)
			} else {
				f.sendAt(retireKeys(moderator, 1), banned)
			}
			f.sendAt(retireKeys(moderator, 1), upgrade)
			f.expectMembership(member, membershipBan)
		})
	}
}

func TestRetirementRevokesNoEventUnderAKeyAfterTheStolenOne(t *testing.T) {
	f, parentID := newRetirementFixture(t)
	f.send(setSigningKey(ban(moderator, nonMember), 1))
	f.sendAt(setSigningKey(retireKeys(moderator, 1), 2), parentID)
	f.expectMembership(nonMember, membershipBan)
	if retirements := (Retirements{f.Graph}); !retirements.IsRetired("b", 0) || retirements.IsRetired("b", 1) {
		t.Error("expected key 0 to be retired, and key 1 not to be")
	}
}

func TestSurplusHeadsHideNoRetirement(t *testing.T) {
	f, banned := newRetirementFixture(t)
	f.maxOriginHeadCount = 1
	retirement := f.sendAt(retireKeys(moderator, 1), banned)
	for createdAtMs := int64(0); slices.Contains(f.listIDs(f.heads), retirement); createdAtMs++ {
		f.sendAt(setTimestamp(unbanMember(), createdAtMs), banned)
	}
	f.expectMembership(member, membershipBan)
}

// listRevokedEvents is the rule of README.md for the accepted events, written apart from the resolver.
func listRevokedEvents(events []*event.Event, isAccepted map[event.ID]bool) map[event.ID]bool {
	ancestors := map[event.ID]map[event.ID]bool{}
	for _, child := range events {
		ancestors[child.ID] = map[event.ID]bool{}
		for _, parent := range child.Body.ControlParents {
			ancestors[child.ID][event.ID(parent)] = true
			for id := range ancestors[event.ID(parent)] {
				ancestors[child.ID][id] = true
			}
		}
	}
	isRevoked := map[event.ID]bool{}
	// A retirement counts as signed with the key that follows its stolen key.
	getKeyID := func(signed *event.Event) uint32 {
		if retirement := signed.Body.GetKeyRetirement(); retirement != nil {
			return retirement.StolenKeyId + 1
		}
		return signed.Body.KeyId
	}
	for _, checked := range slices.SortedFunc(slices.Values(events), func(a, b *event.Event) int { return int(getKeyID(b)) - int(getKeyID(a)) }) {
		// isAncestorByKey has an element for each later key with a kept retirement.
		isAncestorByKey := map[uint32]bool{}
		for _, other := range events {
			if keyID := getKeyID(other); other.Body.GetKeyRetirement() != nil && isAccepted[other.ID] && !isRevoked[other.ID] &&
				other.Body.Origin == checked.Body.Origin && keyID > getKeyID(checked) {
				isAncestorByKey[keyID] = isAncestorByKey[keyID] || ancestors[other.ID][checked.ID]
			}
		}
		isRevoked[checked.ID] = slices.Contains(slices.Collect(maps.Values(isAncestorByKey)), false) && checked.Body.GetRoomUpgrade() == nil
	}
	return isRevoked
}

// generateRetirements adds random events under three keys of each server, and returns which events are accepted.
func (f *fixture) generateRetirements(random *rand.Rand) map[event.ID]bool {
	isAccepted, users := map[event.ID]bool{}, []string{creator, moderator, member, nonMember}
	for index := range 60 {
		sender, target := pick(random, users...), pick(random, users...)
		body := pick(random, join(sender), join(sender), leave(sender), ban(sender, target), invite(sender, target), NewUpgradeBody(sender, event.RoomVersion3),
			setIntent(kick(sender, target), pick(random, intentKick, intentUnban), ""), setJoinRule(sender, pick(random, public, inviteOnly)),
			f.BuildLevelChange(target, pick[int64](random, 0, 50)), retireKeys(sender, 1), retireKeys(sender, 2))
		body.Sender, body.KeyId, body.CreatedAtMs = sender, random.Uint32N(3), int64(index)
		var parents []event.ID
		for range 1 + random.IntN(3) {
			parents = append(parents, f.events[len(f.events)-1-random.IntN(min(len(f.events), pick(random, 3, 6, 60)))].ID)
		}
		built := f.buildEvent(body, parents...)
		isAccepted[built.ID] = f.addEvent(built).Rejection == nil
	}
	return isAccepted
}

func TestRetirementsResolveAlikeInEveryOrder(t *testing.T) {
	revokedCount := 0
	for seed := range uint64(1000) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		f.KeyOrder = ascendingKeyOrder{}
		f.send(NewUpgradeBody(creator, event.RoomVersion3))
		isAccepted := f.generateRetirements(random)
		expected, isRevoked := listStateIDs(f.Graph, f.current), listRevokedEvents(f.events, isAccepted)
		for id := range isAccepted {
			if isAccepted[id] && isRevoked[id] {
				revokedCount++
			}
		}
		if index := slices.IndexFunc(expected, func(id event.ID) bool { return isRevoked[id] }); index >= 0 {
			t.Fatalf("seed %d: the state has the revoked event %s", seed, expected[index])
		}
		snapshot, _ := f.StartSnapshot().EncodeChunk(maxSnapshotSize)
		findEvent := func(id event.ID) *event.Event {
			return f.events[slices.IndexFunc(f.events, func(candidate *event.Event) bool { return candidate.ID == id })]
		}
		shuffled := NewGraph(f.roomID)
		shuffled.KeyOrder = f.KeyOrder
		for pending := slices.Clone(f.events); len(pending) > 0; {
			index := random.IntN(len(pending))
			if _, isMissing := shuffled.FindMissingParent(pending[index]); !isMissing {
				must(shuffled.Add(pending[index]))
				pending = slices.Delete(pending, index, index+1)
			}
		}
		for name, other := range map[string]*Graph{"another order": shuffled, "the snapshot": must(RestoreGraph(f.roomID, snapshot, findEvent, nil, f.KeyOrder))} {
			if actual := listStateIDs(other, other.current); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: %s gives the state %s, expected %s", seed, name, fmt.Sprint(actual), fmt.Sprint(expected))
			}
		}
	}
	if revokedCount < 500 {
		t.Errorf("the graphs have %d accepted events that a retirement revokes, expected at least 500", revokedCount)
	}
}
