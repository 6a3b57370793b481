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
