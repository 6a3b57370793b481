package account

import (
	"slices"
	"testing"
)

// The first rule of a restored server's run precedes every acknowledgement of that run.
func TestReinstatementAfterAnUnacknowledgedRuleReplacesOnlyOlderBranches(t *testing.T) {
	const restoredDepth = 1 << 40
	lost := accessHistory{logDepth: 1, acknowledgedDepth: 1}.addDecision(true, 9000)
	first := accessHistory{logDepth: restoredDepth}.addDecision(true, 1000)
	ofOtherCopy := accessHistory{logDepth: restoredDepth}.addDecision(true, 5000)
	unacknowledged := first.addDecision(false, 2000)
	acknowledged := unacknowledged
	acknowledged.acknowledgedDepth = restoredDepth
	for name, test := range map[string]struct {
		rules       []accessHistory
		expectedIDs []int64
	}{
		"lost rule first":  {[]accessHistory{lost, first, acknowledged}, nil},
		"lost rule second": {[]accessHistory{first, lost, acknowledged}, nil},
		"lost rule last":   {[]accessHistory{first, acknowledged, lost}, nil},
		"unacknowledged":   {[]accessHistory{lost, first, unacknowledged}, lost.denialIDs},
		"other copy":       {[]accessHistory{lost, first, ofOtherCopy, acknowledged}, ofOtherCopy.denialIDs},
	} {
		branches, merged := olderBranches{}, accessHistory{}
		for _, rule := range test.rules {
			merged = branches.mergeHistories(accessKey{}, merged, rule)
		}
		if !slices.Equal(merged.denialIDs, test.expectedIDs) {
			t.Errorf("%s: the denials are %v, expected %v", name, merged.denialIDs, test.expectedIDs)
		}
	}
}

// The replaced IDs of both branches together exceed maxReplacedIDCount, and the concurrent denial has the lowest ID.
func TestLongOlderBranchReplacesNoConcurrentDenial(t *testing.T) {
	const restoredDepth = 1 << 40
	lost, acknowledged := accessHistory{logDepth: 1, acknowledgedDepth: 1}, accessHistory{logDepth: restoredDepth, acknowledgedDepth: restoredDepth}
	for index := range int64(600) {
		lost, acknowledged = lost.addDecision(true, 10_000+index), acknowledged.addDecision(false, 20_000+index)
	}
	concurrent := accessHistory{logDepth: restoredDepth}.addDecision(true, 5000)
	branches, merged := olderBranches{}, accessHistory{}
	for _, rule := range []accessHistory{lost, concurrent, acknowledged} {
		merged = branches.mergeHistories(accessKey{}, merged, rule)
	}
	if !slices.Equal(merged.denialIDs, concurrent.denialIDs) {
		t.Errorf("the denials are %v, expected %v", merged.denialIDs, concurrent.denialIDs)
	}
}
