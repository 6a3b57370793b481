package requests

import (
	"cmp"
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
// likelyIDs, and the lower-case, upper-case and escaped forms of typedID.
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
	variants := []string{strings.ToLower(loginIDs[0]), strings.ToUpper(localpart) + ":" + serverName, event.MapUserID(localpart[1:], serverName)}
	candidates := slices.AppendSeq(variants, likelyIDs)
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
// build decides whether an unknown user is an error. build must change nothing, since it is called twice for a user.
func (s *Service) commitModeration(ctx context.Context, roomID, userID, typedID string, relations []pb.RoomMembership,
	build func(r *Room, targetID string) (*pb.Event, error),
) (*pb.Receipt, error) {
	var result *pb.ModerationResult
	findRoom := s.findJoinedRoom
	if typedID == userID {
		findRoom = s.findAdmittingRoom
	}
	receipt, err := s.commitControls(ctx, roomID, userID, findRoom, func(r *Room, commit func(*pb.Event, error) error) (err error) {
		result, err = r.resolveMember(userID, typedID, relations)
		if err == nil {
			result.UserIds, err = r.authorizeTargets(userID, result.UserIds, build)
		}
		if err != nil {
			return commit(nil, err)
		}
		isTarget := func(entry *roster.Entry) bool { return slices.Contains(result.UserIds, entry.UserID) }
		previousCount := r.countAdmittedEntries(isTarget)
		for index, targetID := range result.UserIds {
			body, err := build(r, targetID)
			hasCommitted := index > 0
			if err = commit(body, err); err == nil && body.GetPowerLevels() != nil && r.mayHaveAdmission(targetID) {
				hasCommitted, err = true, r.inviteAdmittedModerator(userID, targetID, commit)
			}
			if hasCommitted && apierror.IsFinal(err) { // A final refusal means that nothing has changed.
				return apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request may have taken effect for %s, and has failed for %s: %v", result.UserIds[0], targetID, err)
			}
			if err != nil {
				return err
			}
		}
		result.EndedMembershipCount = uint32(max(previousCount-r.countAdmittedEntries(isTarget), 0))
		return nil
	})
	return attachResult(receipt, result), err
}

// resolveMember is resolveTarget among the users whose room membership is one of relations, and whom userID may see.
func (r *Room) resolveMember(userID, typedID string, relations []pb.RoomMembership) (*pb.ModerationResult, error) {
	if typedID == userID {
		return &pb.ModerationResult{UserIds: []string{userID}, IsKnownUser: true}, nil
	}
	isModerator := r.isModerator(userID)
	return resolveTarget(typedID, func(targetID string) bool {
		member := &pb.RoomMember{Membership: r.getRelation(targetID)}
		return slices.Contains(relations, member.Membership) && (isModerator || targetID == userID || !hasEnteredRoom(member) ||
			r.countAdmittedEntries(func(entry *roster.Entry) bool { return entry.UserID == targetID }) > 0)
	}, r.listCallUsers)
}

// getRelation returns the membership of userID on which a moderator acts.
func (r *Room) getRelation(userID string) pb.RoomMembership {
	if r.GetState().HasRetainedBan(userID) || r.Admissions.FindBan(userID) != nil {
		return pb.RoomMembership_ROOM_MEMBERSHIP_BAN
	}
	if r.Attendees.IsKnown(userID) {
		return pb.RoomMembership_ROOM_MEMBERSHIP_JOIN
	}
	return r.GetState().GetMembership(userID)
}

// authorizeTargets returns those of targetIDs for which build returns an event, in the order in which to commit them. It fails
// if userID may not send one of these events, or with the first error of build if there is no event.
func (r *Room) authorizeTargets(userID string, targetIDs []string, build func(*Room, string) (*pb.Event, error)) (selectedIDs []string, _ error) {
	var buildError error
	for _, targetID := range targetIDs {
		body, err := build(r, targetID)
		if targetID != userID && !r.hasLevelFor(userID, body) { // err could reveal whether targetID has attended.
			return nil, r.newNoModeratorError(userID)
		}
		if err != nil {
			buildError = cmp.Or(buildError, err)
			continue
		}
		// The commit of a single event validates and authorises it.
		if body.Sender = userID; len(targetIDs) > 1 {
			if err := r.authorizeEvent(body); err != nil {
				return nil, err
			}
		}
		selectedIDs = append(selectedIDs, targetID)
	}
	if len(selectedIDs) == 0 {
		return nil, buildError
	}
	// An event about the sender can end the authority for the other.
	if selectedIDs[0] == userID {
		slices.Reverse(selectedIDs)
	}
	return selectedIDs, nil
}

func attachResult(receipt *pb.Receipt, result *pb.ModerationResult) *pb.Receipt {
	if receipt != nil {
		receipt.Moderation = cmp.Or(receipt.Moderation, result) // That of a repetition has one.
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

// countAdmittedEntries counts the selected entries that no ban, kick or removal excludes, and that are shown or can return.
func (r *Room) countAdmittedEntries(isSelected func(*roster.Entry) bool) (entryCount int) {
	for entry := range r.Roster.ListEntries() {
		if isSelected(entry) && r.GetExclusion(entry) == pb.LeaveReason_LEAVE_REASON_UNSPECIFIED && entry.ExcludedAt == 0 && (entry.IsListed() || !r.IsRevoked(event.GetServerName(entry.UserID))) {
			entryCount++
		}
	}
	return entryCount
}
