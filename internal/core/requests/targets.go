package requests

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// resolveTarget resolves typedID, a user ID as a moderator or an operator typed it. The candidates are
// event.ListLoginIDs(typedID). It returns those for which isKnown holds, or all of them if there is none.
//
// It fails if no candidate is known but a known ID differs only in case or encoding. It looks for such an ID among
// likelyIDs, and the lower-case and upper-case forms of typedID.
func resolveTarget(typedID string, isKnown func(userID string) bool, likelyIDs iter.Seq[string]) (*pb.ModerationResult, error) {
	loginIDs, err := event.ListLoginIDs(typedID)
	if err != nil {
		return nil, apierror.WrapInvalidArgument(err)
	}
	knownIDs := slices.DeleteFunc(slices.Clone(loginIDs), func(userID string) bool { return !isKnown(userID) })
	if len(knownIDs) > 0 {
		return &pb.ModerationResult{UserIds: knownIDs, IsKnownUser: true}, nil
	}
	localpart, serverName, _ := strings.Cut(loginIDs[0], ":")
	candidates := slices.AppendSeq([]string{strings.ToLower(loginIDs[0]), strings.ToUpper(localpart) + ":" + serverName}, likelyIDs)
	foldedID := event.FoldUserID(loginIDs[0])
	for _, candidate := range candidates {
		if event.FoldUserID(candidate) == foldedID && isKnown(candidate) {
			return nil, apierror.New(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "user %.80q is unknown, but %s differs only in case or encoding; user IDs must match exactly", typedID, candidate)
		}
	}
	return &pb.ModerationResult{UserIds: loginIDs}, nil
}

// commitModeration resolves typedID to the users whose room membership is one of relations, and commits the event
// that build returns for each. If there is no such user, it calls build for every candidate of resolveTarget, so
// build decides whether an unknown user is an error.
func (s *Service) commitModeration(ctx context.Context, roomID, userID, typedID string, relations []pb.RoomMembership,
	build func(r *Room, targetID string) (*pb.Event, error),
) (*pb.Receipt, error) {
	var result *pb.ModerationResult
	receipt, err := s.commitControls(ctx, roomID, userID, func(r *Room, commit func(*pb.Event, error) error) (err error) {
		isKnown := func(targetID string) bool { return slices.Contains(relations, r.getState().GetMembership(targetID)) }
		result, err = resolveTarget(typedID, isKnown, r.listCallUsers)
		if err != nil {
			return commit(nil, err)
		}
		isTarget := func(entry *roster.Entry) bool { return slices.Contains(result.UserIds, entry.UserID) }
		previousCount := r.countAdmittedEntries(isTarget)
		for _, targetID := range result.UserIds {
			if err := commit(build(r, targetID)); err != nil {
				return err
			}
		}
		result.EndedMembershipCount = uint32(max(previousCount-r.countAdmittedEntries(isTarget), 0))
		return nil
	})
	return attachResult(receipt, result), err
}

func attachResult(receipt *pb.Receipt, result *pb.ModerationResult) *pb.Receipt {
	if receipt != nil {
		receipt.Moderation = result
	}
	return receipt
}

// listCallUsers is an iter.Seq of the user of each entry.
func (r *Room) listCallUsers(yield func(string) bool) {
	for entry := range r.Roster.ListEntries() {
		if !yield(entry.UserID) {
			return
		}
	}
}

// countAdmittedEntries counts the selected entries that no ban, kick or removal excludes.
func (r *Room) countAdmittedEntries(isSelected func(*roster.Entry) bool) (entryCount int) {
	for entry := range r.Roster.ListEntries() {
		if isSelected(entry) && r.GetExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED {
			entryCount++
		}
	}
	return entryCount
}
