package requests

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReplacedIDCount bounds AccessRule.ReplacedIds. The lowest IDs beyond it raise ReplacedThroughId.
const maxReplacedIDCount = 1024

// accessHistory is what an AccessRule knows of the denials of one accessKey. It is an observed-remove set, so the order
// of a replay does not matter, and a denial outlasts a concurrent reinstatement. Its slices are never modified.
type accessHistory struct {
	revision, replacedThroughID int64
	denialIDs, replacedIDs      []int64
}

// decodeAccessHistory accepts a nil rule. A rule of version 0.2 does not say what its writer knew, so it replaces
// every denial below its revision.
func decodeAccessHistory(rule *pb.AccessRule) accessHistory {
	switch {
	case rule == nil:
		return accessHistory{}
	case rule.ReplacedThroughId != nil:
		return accessHistory{rule.Revision, rule.GetReplacedThroughId(), rule.DenialIds, rule.ReplacedIds}
	}
	history := accessHistory{revision: rule.Revision, replacedThroughID: rule.Revision - 1}
	if rule.IsDenied {
		history.denialIDs = []int64{rule.Revision}
	}
	return history
}

func (h accessHistory) encodeRule(key accessKey) *pb.AccessRule {
	return &pb.AccessRule{
		UserId: key.userID, DeviceId: key.deviceID, IsDenied: len(h.denialIDs) > 0, Revision: h.revision,
		DenialIds: h.denialIDs, ReplacedIds: h.replacedIDs, ReplacedThroughId: &h.replacedThroughID,
	}
}

// addDecision returns h with its denials replaced, and with a new one if isDenied.
func (h accessHistory) addDecision(isDenied bool, wallTimeMs int64) accessHistory {
	h = h.mergeHistory(accessHistory{revision: max(h.revision+1, wallTimeMs), replacedIDs: h.denialIDs})
	if isDenied {
		// The revision is no ID: after a clock that was ahead, two concurrent writers compute the same one.
		id := max(wallTimeMs, h.replacedThroughID+1)
		for h.isReplaced(id) {
			id++
		}
		h.denialIDs, h.revision = []int64{id}, max(h.revision, id)
	}
	return h
}

// mergeHistory returns the union of h and other, without the denials that either has replaced.
func (h accessHistory) mergeHistory(other accessHistory) accessHistory {
	merged := accessHistory{revision: max(h.revision, other.revision), replacedThroughID: max(h.replacedThroughID, other.replacedThroughID)}
	merged.replacedIDs = merged.listUnreplacedIDs(h.replacedIDs, other.replacedIDs)
	merged.denialIDs = merged.listUnreplacedIDs(h.denialIDs, other.denialIDs)
	for len(merged.replacedIDs) > maxReplacedIDCount && (len(merged.denialIDs) == 0 || merged.replacedIDs[0] < merged.denialIDs[0]) {
		merged.replacedThroughID, merged.replacedIDs = merged.replacedIDs[0], merged.replacedIDs[1:]
	}
	return merged
}

// listUnreplacedIDs returns the distinct IDs of first and second that h has not replaced, in ascending order.
func (h accessHistory) listUnreplacedIDs(first, second []int64) []int64 {
	ids := slices.DeleteFunc(slices.Concat(first, second), h.isReplaced)
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (h accessHistory) isReplaced(id int64) bool {
	_, isListed := slices.BinarySearch(h.replacedIDs, id)
	return isListed || id <= h.replacedThroughID
}
