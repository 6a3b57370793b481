package account

import (
	"cmp"
	"slices"

	"github.com/rollcall/rollcall/internal/federation/mirror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxReplacedIDCount bounds AccessRule.ReplacedIds. The lowest IDs beyond it raise ReplacedThroughId.
const maxReplacedIDCount = 1024

// accessHistory is what an AccessRule knows of the denials of one accessKey. It is an observed-remove set, so the order
// of a replay does not matter, and a denial outlasts a concurrent reinstatement of the same restore epoch. Its
// slices are never modified.
type accessHistory struct {
	revision, replacedThroughID int64
	denialIDs, replacedIDs      []int64
	logDepth, acknowledgedDepth uint64
}

// decodeAccessHistory accepts a nil rule. A rule of version 0.2 does not say what its writer knew; its revision is a date.
func decodeAccessHistory(rule *pb.AccessRule) accessHistory {
	if rule == nil {
		return accessHistory{}
	}
	acknowledgedDepth := *cmp.Or(rule.AcknowledgedLogDepth, &rule.LogDepth)
	if rule.ReplacedThroughId != nil {
		return accessHistory{rule.Revision, rule.GetReplacedThroughId(), rule.DenialIds, rule.ReplacedIds, rule.LogDepth, acknowledgedDepth}
	}
	history := accessHistory{revision: rule.Revision, replacedThroughID: rule.Revision - 1, logDepth: rule.LogDepth, acknowledgedDepth: acknowledgedDepth}
	if rule.IsDenied {
		history.denialIDs = []int64{rule.Revision}
	}
	return history
}

func (h accessHistory) encodeRule(key accessKey) *pb.AccessRule {
	rule := &pb.AccessRule{
		UserId: key.userID, DeviceId: key.deviceID, IsDenied: len(h.denialIDs) > 0, Revision: h.revision,
		DenialIds: h.denialIDs, ReplacedIds: h.replacedIDs, ReplacedThroughId: &h.replacedThroughID, LogDepth: h.logDepth,
	}
	if h.acknowledgedDepth != h.logDepth {
		rule.AcknowledgedLogDepth = &h.acknowledgedDepth
	}
	return rule
}

// getLegacyDenialID returns the only ID that an unreplaced denial of version 0.2 can have in h.
func (h accessHistory) getLegacyDenialID() int64 { return h.replacedThroughID + 1 }

// chooseID returns the ID of the next decision. The revision is no ID: after a clock that was ahead, two concurrent writers
// compute the same one. The milliseconds separate them if that clock has set replacedThroughID.
func (h accessHistory) chooseID(wallTimeMs int64) int64 {
	id := wallTimeMs
	if id <= h.getLegacyDenialID() {
		id = h.getLegacyDenialID() + 1 + max(wallTimeMs%1000, 0)
	}
	for h.isReplaced(id) || slices.Contains(h.denialIDs, id) {
		id++
	}
	return id
}

// addDecision returns h with its denials replaced, and with a new one if isDenied. The ID of a reinstatement counts as
// replaced, so that later rules show whether their writers knew it.
func (h accessHistory) addDecision(isDenied bool, wallTimeMs int64) accessHistory {
	id := h.chooseID(wallTimeMs)
	added := accessHistory{revision: max(h.revision+1, id), replacedIDs: h.denialIDs, denialIDs: []int64{id}}
	if !isDenied {
		added.replacedIDs = slices.Concat(h.denialIDs, added.denialIDs)
	}
	return h.mergeHistory(added)
}

// hasRestoreBetween reports whether a restore follows a rule at earlierDepth, and precedes one at laterDepth.
func hasRestoreBetween(earlierDepth, laterDepth uint64) bool {
	return earlierDepth != 0 && mirror.GetRestoreEpoch(laterDepth) > mirror.GetRestoreEpoch(earlierDepth)
}

// knowsDecision reports whether a writer of h has replaced decision. Version 0.2 can have done so only in a deeper segment.
func (h accessHistory) knowsDecision(decision *pb.AccessDecision) bool {
	if !h.isUnlisted(decision.Id) {
		return h.isReplaced(decision.Id)
	}
	return h.logDepth == 0 || h.logDepth > decision.LogDepth || len(h.replacedIDs) >= maxReplacedIDCount
}

// mergeHistory returns the union of h and other, without the denials that either has replaced. A decision after a restore
// replaces all those before it, known or not, unless the original may still have been saving decisions beside the restored copy.
func (h accessHistory) mergeHistory(other accessHistory) accessHistory {
	switch {
	case hasRestoreBetween(other.logDepth, h.acknowledgedDepth):
		other = other.replaceAllExcept(h.denialIDs)
	case hasRestoreBetween(h.logDepth, other.acknowledgedDepth):
		h = h.replaceAllExcept(other.denialIDs)
	}
	merged := accessHistory{
		revision: max(h.revision, other.revision), replacedThroughID: max(h.replacedThroughID, other.replacedThroughID),
		logDepth: max(h.logDepth, other.logDepth), acknowledgedDepth: max(h.acknowledgedDepth, other.acknowledgedDepth),
	}
	merged.replacedIDs = merged.listUnreplacedIDs(h.replacedIDs, other.replacedIDs)
	merged.denialIDs = merged.listUnreplacedIDs(h.listSurvivingDenials(other), other.listSurvivingDenials(h))
	for len(merged.replacedIDs) > maxReplacedIDCount && (len(merged.denialIDs) == 0 || merged.replacedIDs[0] < merged.denialIDs[0]) {
		merged.replacedThroughID, merged.replacedIDs = max(merged.replacedThroughID, merged.replacedIDs[0]), merged.replacedIDs[1:]
	}
	return merged
}

// listSurvivingDenials returns the denials of h that no writer of other has replaced. A rule of version 0.2 has only its date,
// so it replaces only a denial of that version.
func (h accessHistory) listSurvivingDenials(other accessHistory) []int64 {
	return slices.DeleteFunc(slices.Clone(h.denialIDs), func(id int64) bool {
		return other.isReplaced(id) || other.isUnlisted(id) && (id == h.getLegacyDenialID() || len(other.replacedIDs) >= maxReplacedIDCount)
	})
}

// isUnlisted reports whether only replacedThroughID covers id.
func (h accessHistory) isUnlisted(id int64) bool {
	return id <= h.replacedThroughID && !h.isReplaced(id) && !slices.Contains(h.denialIDs, id)
}

// replaceAllExcept returns a history in which each listed ID of h is replaced, unless keptIDs has it.
func (h accessHistory) replaceAllExcept(keptIDs []int64) accessHistory {
	isKept := func(id int64) bool { return slices.Contains(keptIDs, id) }
	return accessHistory{revision: h.revision, replacedIDs: slices.DeleteFunc(slices.Concat(h.replacedIDs, h.denialIDs), isKept)}
}

// listUnreplacedIDs returns the distinct IDs of first and second that h has not replaced, in ascending order.
func (h accessHistory) listUnreplacedIDs(first, second []int64) []int64 {
	ids := slices.DeleteFunc(slices.Concat(first, second), h.isReplaced)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// isReplaced ignores replacedThroughID.
func (h accessHistory) isReplaced(id int64) bool {
	_, isListed := slices.BinarySearch(h.replacedIDs, id)
	return isListed
}
