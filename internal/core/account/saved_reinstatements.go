package account

import (
	"slices"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Every run that starts after a reinstatement was saved knows it, unless an operator has accepted its loss. So a denial whose writers did
// not know it is the earlier decision, also if the store has lost both. See journal/bugs/recovery/lost-suspension-undoes-a-reinstatement.md.

// replayEvidence is what one replay has seen of the rules of one accessKey, the stored one included.
type replayEvidence struct {
	savedReinstatements []*pb.AccessDecision
	// historiesByDenial has each rule in which a denial was in force. Their union cannot show what the writers of one denial knew.
	historiesByDenial map[int64][]accessHistory
	// localDenialIDs are those of a denial that this store has decided.
	localDenialIDs []int64
}

func newReplayEvidence(stored *pb.AccessRule) *replayEvidence {
	e, history := &replayEvidence{historiesByDenial: map[int64][]accessHistory{}}, decodeAccessHistory(stored)
	if e.addRule(history, nil); stored.GetLocalDecision() != nil {
		e.localDenialIDs = history.denialIDs
	}
	return e
}

// addRule accepts a nil saved.
func (e *replayEvidence) addRule(history accessHistory, saved *pb.AccessDecision) {
	for _, id := range history.denialIDs {
		e.historiesByDenial[id] = append(e.historiesByDenial[id], history)
	}
	if saved != nil {
		e.savedReinstatements = append(e.savedReinstatements, saved)
	}
}

// precedesReinstatement reports whether the denial id precedes a saved reinstatement.
func (e *replayEvidence) precedesReinstatement(id int64) bool {
	histories := e.historiesByDenial[id]
	return len(histories) > 0 && !slices.Contains(e.localDenialIDs, id) && slices.ContainsFunc(e.savedReinstatements, func(saved *pb.AccessDecision) bool {
		return !slices.ContainsFunc(histories, func(history accessHistory) bool { return history.mayFollowSaved(saved) })
	})
}

// mayFollowSaved reports whether a writer of h may have decided after the saved reinstatement.
func (h accessHistory) mayFollowSaved(saved *pb.AccessDecision) bool {
	return h.knowsDecision(saved) || hasRestoreBetween(saved.LogDepth, h.logDepth)
}

// applySavedReinstatements must follow the whole replay, since any rule can show that a denial follows them.
func (t *Table) applySavedReinstatements(key accessKey, evidence *replayEvidence) {
	current := t.accessRules[key]
	if len(evidence.savedReinstatements) == 0 || current.GetLocalDecision() != nil {
		return
	}
	history := decodeAccessHistory(current)
	if earlierIDs := slices.DeleteFunc(slices.Clone(history.denialIDs), func(id int64) bool { return !evidence.precedesReinstatement(id) }); len(earlierIDs) > 0 {
		history, t.unloggedKeys[key] = history.mergeHistory(accessHistory{revision: history.revision + 1, replacedIDs: earlierIDs}), true
	}
	rule := history.encodeRule(key)
	if !rule.IsDenied { // It also decides against a denial of a later replay.
		rule.LocalDecision = evidence.savedReinstatements[len(evidence.savedReinstatements)-1]
	}
	t.storeAccessRule(rule)
}
