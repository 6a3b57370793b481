package account

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// accessKey names a device, or with an empty deviceID a user.
type accessKey struct{ userID, deviceID string }

// CheckAccess refuses a suspended user, and a revoked device unless deviceID is empty.
func (t *Table) CheckAccess(userID, deviceID string) error {
	switch {
	case t.accessRules[accessKey{userID: userID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "user %s is suspended", userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_SUSPENDED})
	case t.accessRules[accessKey{userID, deviceID}].GetIsDenied():
		return apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "device %s of user %s is revoked", deviceID, userID).WithDenial(&pb.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_DEVICE_REVOKED})
	}
	return nil
}

// IsDenied reports whether the rule of exactly this device, or with an empty deviceID of the user, denies access.
func (t *Table) IsDenied(userID, deviceID string) bool {
	return t.accessRules[accessKey{userID, deviceID}].GetIsDenied()
}

// ListRuleUsers yields the user of each rule, lifted ones included.
func (t *Table) ListRuleUsers(yield func(userID string) bool) {
	for key := range t.accessRules {
		if !yield(key.userID) {
			return
		}
	}
}

// ListDenials returns the suspensions and revocations that are in force, in no order.
func (t *Table) ListDenials() (denials []*pb.AccessDenial) {
	for _, rule := range t.accessRules {
		if rule.GetIsDenied() {
			denials = append(denials, &pb.AccessDenial{UserId: rule.UserId, DeviceId: rule.DeviceId, DeniedAtMs: slices.Max(decodeAccessHistory(rule).denialIDs)})
		}
	}
	return denials
}

// DecideAccess writes the rule of a request. markSaved may be called in a later iteration, once a write quorum of mirrors has that rule.
func (t *Table) DecideAccess(userID, deviceID string, isDenied bool) (markSaved func()) {
	key := accessKey{userID, deviceID}
	history, wallTimeMs := decodeAccessHistory(t.accessRules[key]), t.options.Clock.WallTime().UnixMilli()
	if t.options.GetLogDepth != nil {
		depth, isAcknowledged := t.options.GetLogDepth()
		if history.logDepth = max(history.logDepth, depth); isAcknowledged {
			history.acknowledgedDepth = history.logDepth
		}
	}
	rule := history.addDecision(isDenied, wallTimeMs).encodeRule(key)
	rule.LocalDecision = &pb.AccessDecision{Id: history.chooseID(wallTimeMs), LogDepth: history.logDepth}
	t.storeAccessRule(rule)
	t.logAccessRule(rule)
	return func() {
		if t.accessRules[key] == rule {
			rule.LocalDecision.IsSaved = true
			t.options.Pipeline.GetWrites().PutAccessRule(rule)
			t.logAccessRule(rule)
		}
	}
}

// ReplayAccessRule merges a rule of an earlier run into the present one.
func (t *Table) ReplayAccessRule(replayed *pb.AccessRule) {
	key := accessKey{replayed.UserId, replayed.DeviceId}
	current := t.accessRules[key]
	history, replayedHistory := decodeAccessHistory(current), decodeAccessHistory(replayed)
	if t.replayEvidence[key] == nil {
		t.replayEvidence[key] = newReplayEvidence(current)
	}
	t.replayEvidence[key].addRule(replayedHistory, replayed.SavedReinstatement)
	mergedHistory := t.olderBranches.mergeHistories(key, history, replayedHistory)
	merged := mergedHistory.encodeRule(key)
	if proto.Equal(merged, history.encodeRule(key)) {
		return
	}
	if isLocalDecisionLater(current, replayedHistory) {
		if merged.IsDenied != current.IsDenied {
			merged = mergedHistory.addDecision(current.IsDenied, t.options.Clock.WallTime().UnixMilli()).encodeRule(key)
		}
		merged.LocalDecision, t.unloggedKeys[key] = current.LocalDecision, true
	}
	t.storeAccessRule(merged)
}

// MarkReplayed logs the decisions that have prevailed in the replay, so that they also prevail in a later replay.
func (t *Table) MarkReplayed() {
	for key, evidence := range t.replayEvidence {
		t.applySavedReinstatements(key, evidence)
	}
	clear(t.replayEvidence)
	for key := range t.unloggedKeys {
		t.logAccessRule(t.accessRules[key])
	}
	clear(t.unloggedKeys)
	clear(t.olderBranches)
}

// isLocalDecisionLater reports whether a request decided current, which may be nil, after the store had lost replayed. Otherwise
// that rule follows current, or this store was itself lost for a time. A denial stays in force in either case. A reinstatement that
// was saved is known to every later run, unless an operator has accepted its loss in a restore.
func isLocalDecisionLater(current *pb.AccessRule, replayed accessHistory) bool {
	local := current.GetLocalDecision()
	return local != nil && (current.IsDenied && !replayed.knowsDecision(local) || local.IsSaved && !replayed.mayFollowSaved(local))
}

func (t *Table) logAccessRule(rule *pb.AccessRule) {
	logged := proto.CloneOf(rule)
	if logged.LocalDecision.GetIsSaved() && !logged.IsDenied {
		logged.SavedReinstatement = logged.LocalDecision
	}
	logged.LocalDecision = nil
	record := t.options.Pipeline.GetLogRecord(proto.Size(logged))
	record.AccessRules = append(record.AccessRules, logged)
}

func (t *Table) storeAccessRule(rule *pb.AccessRule) {
	t.accessRules[accessKey{rule.UserId, rule.DeviceId}] = rule
	t.options.Pipeline.GetWrites().PutAccessRule(rule)
	t.options.EnforceAccess(rule.UserId)
}
