package account

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Each writer knows a random subset of the earlier rules, and has a random clock. The model denies access if and only if
// a denial is no other rule's ancestor.
func TestAccessHistoryMatchesTheCausalModel(t *testing.T) {
	const ruleCount = 8
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var rules []*pb.AccessRule
		var denialMask, replacedMask uint
		for index, hour := range random.Perm(ruleCount) {
			var known accessHistory
			for knownIndex, rule := range rules {
				if random.IntN(3) == 0 {
					known, replacedMask = known.mergeHistory(decodeAccessHistory(rule)), replacedMask|1<<knownIndex
				}
			}
			isDenied := random.IntN(2) == 0
			if isDenied {
				denialMask |= 1 << index
			}
			rules = append(rules, known.addDecision(isDenied, int64(hour+1)*3_600_000).encodeRule(accessKey{}))
		}
		var merged accessHistory
		for _, index := range random.Perm(2 * ruleCount) {
			merged = merged.mergeHistory(decodeAccessHistory(rules[index%ruleCount]))
		}
		if actual, expected := merged.encodeRule(accessKey{}).IsDenied, denialMask&^replacedMask != 0; actual != expected {
			t.Fatalf("seed %d: is_denied is %t, expected %t after %v", seed, actual, expected, rules)
		}
	}
}

func TestAccessHistoryIsBoundedAndRevivesNoDenial(t *testing.T) {
	legacy := decodeAccessHistory(&pb.AccessRule{IsDenied: true, Revision: 5})
	history := decodeAccessHistory(&pb.AccessRule{Revision: 10})
	earlier := []accessHistory{legacy}
	for index := range int64(maxReplacedIDCount + 10) {
		history = history.addDecision(true, index)
		earlier = append(earlier, history)
	}
	history = history.addDecision(false, 1)
	for index, replayed := range earlier {
		if history = history.mergeHistory(replayed); len(history.denialIDs) > 0 || len(history.replacedIDs) != maxReplacedIDCount {
			t.Fatalf("after rule %d: denials %v and %d replaced IDs, expected none and %d", index, history.denialIDs, len(history.replacedIDs), maxReplacedIDCount)
		}
	}
}

// A clock that was ahead gave the rule of version 0.2 a revision above the local decision.
func TestRuleOfVersion02FollowsALocalDecisionOnlyInADeeperSegment(t *testing.T) {
	local := &pb.AccessRule{IsDenied: true, LocalDecision: &pb.AccessDecision{Id: 10, LogDepth: 3}}
	for depth, expected := range map[uint64]bool{2: true, 3: true, 4: false} {
		if actual := isLocalDecisionLater(local, decodeAccessHistory(&pb.AccessRule{Revision: 100, LogDepth: depth})); actual != expected {
			t.Errorf("depth %d: isLocalDecisionLater is %t, expected %t", depth, actual, expected)
		}
	}
}

// The reinstatement of version 0.2 has the highest revision. Each rule is replayed twice, in a random order.
func TestReinstatementOfVersion02LiftsNoSuspensionWithAnID(t *testing.T) {
	const depth = 5
	suspension := accessHistory{logDepth: depth}.addDecision(true, 10)
	legacySuspension := decodeAccessHistory(&pb.AccessRule{IsDenied: true, Revision: 10, LogDepth: depth})
	for name, test := range map[string]struct {
		rules              []accessHistory
		reinstatementDepth uint64
		isDenied           bool
	}{
		"shallower segment":         {[]accessHistory{suspension}, depth - 1, true},
		"equal depth":               {[]accessHistory{suspension}, depth, true},
		"deeper segment":            {[]accessHistory{suspension}, depth + 1, true},
		"segment after a restore":   {[]accessHistory{suspension}, 1 << 60, false},
		"lifted on its own branch":  {[]accessHistory{suspension, suspension.addDecision(false, 20)}, depth, false},
		"suspension of version 0.2": {[]accessHistory{legacySuspension}, depth, false},
	} {
		rules := append(slices.Clone(test.rules), decodeAccessHistory(&pb.AccessRule{Revision: 1000, LogDepth: test.reinstatementDepth}))
		for seed := range uint64(100) {
			var merged *pb.AccessRule
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * len(rules)) {
				merged = decodeAccessHistory(merged).mergeHistory(rules[index%len(rules)]).encodeRule(accessKey{})
			}
			if merged.IsDenied != test.isDenied {
				t.Fatalf("%s, seed %d: is_denied is %t, expected %t", name, seed, merged.IsDenied, test.isDenied)
			}
		}
	}
}
