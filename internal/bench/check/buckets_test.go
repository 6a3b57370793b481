package check

import "testing"

// In each case the sender names only carol as a recipient of generation 3.
func TestBucketKeyGivesItsHoldersTheGeneration(t *testing.T) {
	const fingerprint = 7
	enrol := func(h *history, generation uint64, fingerprint float64, enrolled *participant) {
		h.alice.RecordBucketKey(h.now, newKeyIndex(generation, 0), uint64(fingerprint), []MembershipID{enrolled.id})
	}
	useBucket := func(h *history) {
		h.alice.RecordBucketKey(h.now, newKeyIndex(3, 0), fingerprint, nil)
		h.shareKey(h.alice, newKeyIndex(3, 0), h.carol)
	}
	sendAfterLeave := func(h *history) {
		h.advanceTo(20)
		h.leave(h.bob)
		h.advanceTo(36)
		h.alice.sendFrame(h.now, h.now, newKeyIndex(3, 0))
	}
	runBoundaryTests(t, []boundaryTest{
		{
			name: "leaver holds the bucket key", allowed: fingerprint + 1, forbidden: fingerprint, expected: []Rule{RuleKeyUsedAfterLeave},
			script: func(h *history, bobsFingerprint float64) {
				enrol(h, 2, bobsFingerprint, h.bob)
				useBucket(h)
				sendAfterLeave(h)
			},
		},
		{
			name: "leaver gets a bucket key after its use", allowed: fingerprint + 1, forbidden: fingerprint, expected: []Rule{RuleKeyUsedAfterLeave},
			script: func(h *history, bobsFingerprint float64) {
				useBucket(h)
				enrol(h, 4, bobsFingerprint, h.bob)
				sendAfterLeave(h)
			},
		},
		{
			name: "joiner gets a bucket key after its use", allowed: fingerprint + 1, forbidden: fingerprint, expected: []Rule{RuleEarlierKeyShared},
			script: func(h *history, joinersFingerprint float64) {
				useBucket(h)
				h.alice.sendFrame(h.now, h.now, newKeyIndex(3, 0))
				h.advanceTo(20)
				joiner := h.join("dave", 0)
				enrol(h, 4, joinersFingerprint, joiner)
			},
		},
	})
}
