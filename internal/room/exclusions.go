package room

import (
	"hash/maphash"
	"math"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The values of removalDelta.user in an ExclusionIndex. Each prefix is combined with a hash of the user ID.
const (
	excludedUser keyIndex = iota
	excludedMembership
)

// ExclusionIndex counts the targets of bans, kicks and removals that apply to a call but have not been added to a
// Graph. It identifies users by a 64-bit hash with a random seed.
type ExclusionIndex struct {
	seed    maphash.Seed
	targets removalIndex
	// merge is the merge that CompactRuns has started and not finished, or nil.
	merge *runMerge
}

// NewExclusionIndex returns an empty index, whose owner must call ReleasePages.
func NewExclusionIndex(cache *paged.Cache) *ExclusionIndex {
	return &ExclusionIndex{seed: maphash.MakeSeed(), targets: removalIndex{cache: cache}}
}

// CountEvent adds body to the index if delta is +1, and removes it if delta is -1. It may evict pages from the
// cache.
func (x *ExclusionIndex) CountEvent(body *pb.Event, delta int) {
	if member := body.GetMember(); member != nil {
		x.targets.addCounts(excludedUser, []uint64{maphash.String(x.seed, member.UserId)}, int32(delta))
		return
	}
	removal := body.GetCallRemoval()
	userHash, prefixes := maphash.String(x.seed, removal.GetUserId()), make([]uint64, len(removal.GetMembershipPrefixes()))
	for i, prefix := range removal.GetMembershipPrefixes() {
		prefixes[i] = prefix ^ userHash
	}
	x.targets.addCounts(excludedMembership, prefixes, int32(delta))
}

// GetReason returns why a counted event ends the membership id of userID, or UNSPECIFIED.
func (x *ExclusionIndex) GetReason(userID string, id event.MembershipID) pb.LeaveReason {
	switch {
	case x.targets.contains(excludedUser, maphash.String(x.seed, userID)):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM
	case x.targets.contains(excludedMembership, id.GetPrefix()^maphash.String(x.seed, "")):
		return pb.LeaveReason_LEAVE_REASON_CALL_ENDED
	case x.targets.contains(excludedMembership, id.GetPrefix()^maphash.String(x.seed, userID)):
		return pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL
	}
	return pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
}

// CompactRuns does a bounded part of the merges that were too long for CountEvent, and reports whether more may remain.
func (x *ExclusionIndex) CompactRuns() bool {
	if x.merge == nil {
		x.merge = x.targets.startMerge(math.MaxUint32)
		if x.merge == nil {
			return false
		}
	}
	defer x.targets.cache.Trim()
	for range maxQuickMergeLength / 16 {
		hasAdvanced := x.targets.advanceMerge(x.merge)
		if !hasAdvanced {
			x.merge = nil
			break
		}
	}
	return true
}

// ReleasePages frees the index's space in the page file. The index is unusable afterwards.
func (x *ExclusionIndex) ReleasePages() {
	x.targets.Release()
	if x.merge != nil {
		x.merge.merged.Release()
	}
}
