package room

import (
	"iter"
	"slices"
	"sort"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Attendance reads whom the resolved state of a graph admits to the call without a join.
//
// An attendee is a user of a room of version 4 who has no member event, or only invites. A leave, kick or ban makes a user follow
// version 3 for good, so no later invite or unban revives an entry. The exception is an unbanned guest, who can have no member's join:
// see FollowsGuestBan.
//
// Invariant: whether an attendee is admitted depends only on the resolved state, never on the control parents of its entry.
// Earlier, concurrent and backdated entries can name the same parents.
type Attendance struct{ Graph *Graph }

// GetServerUserID returns the server user of the server of userID.
func GetServerUserID(userID string) string {
	return event.FormatServerUserID(event.GetServerName(userID))
}

// IsAttendee reports whether userID is an attendee, admitted or not.
func (a Attendance) IsAttendee(userID string) bool {
	g := a.Graph
	if g.GetVersion() < event.RoomVersion4 || event.IsServerUserID(userID) {
		return false
	}
	key := g.findKey(userID)
	index := g.keys.At(key).current
	if a.IsUnbannedGuest(userID) {
		index = noNode
	}
	for g.nodes.At(index).getMembership() == membershipInvite {
		g.countStep()
		index = g.nodes.At(index).auth[authTarget]
	}
	return index == noNode && (key == noKey || g.findRetained(key) == noNode)
}

// IsUnbannedGuest reports whether userID is a guest whose last member event lifts a ban.
func (a Attendance) IsUnbannedGuest(userID string) bool {
	if !event.IsGuestUserID(userID) {
		return false
	}
	current := *a.Graph.nodes.At(a.Graph.findCurrent(userID))
	return a.Graph.isUnban(&current)
}

// FollowsGuestBan is false if userID is an unbanned guest, and its entry or admission with the control parents parentIDs does not follow
// the ban. So an unban revives neither. A missing parent may follow it.
func (a Attendance) FollowsGuestBan(userID string, parentIDs [][]byte) bool {
	g := a.Graph
	return !a.IsUnbannedGuest(userID) || !g.HasAllEvents(parentIDs) || g.PrecedesEntry(g.GetRemovalEvent(userID).ID, parentIDs)
}

// IsEligible reports whether userID is an attendee whom an invite, the public join rule or the winning lock admits, provided
// that its server user is joined.
func (a Attendance) IsEligible(userID string) bool {
	g := a.Graph
	return a.IsAttendee(userID) &&
		(g.GetEnforcedJoinRule() == pb.JoinRule_JOIN_RULE_PUBLIC || g.GetMembership(userID) == membershipInvite || a.IsKeptByLock(userID))
}

// IsKeptByLock reports whether the winning join rules list userID.
func (a Attendance) IsKeptByLock(userID string) bool {
	return a.isKeptBy(a.Graph.keys.At(joinRulesKey).current, userID)
}

// keptAttendee has the hashes of an attendee's server name and user ID. A server can choose IDs until one has a listed hash,
// but only among its own users.
type keptAttendee [2]uint64

func hashKeptAttendee(salt uint64, userID string) keptAttendee {
	return keptAttendee{event.HashAttendee(salt, event.GetServerName(userID)), event.HashAttendee(salt, userID)}
}

// The indexes of the integers in the content of a join rule.
const (
	saltIndex = 1 + iota
	keptCountIndex
	firstKeptIndex
)

func encodeJoinRules(rules *pb.JoinRules) []byte {
	var attendees []keptAttendee
	for _, kept := range rules.GetKeptAttendees() {
		serverHash := event.HashAttendee(rules.Salt, kept.ServerName)
		for _, userHash := range kept.UserHashes {
			attendees = append(attendees, keptAttendee{serverHash, userHash})
		}
	}
	slices.SortFunc(attendees, func(a, b keptAttendee) int { return slices.Compare(a[:], b[:]) })
	encoded := appendIntegers(nil, uint64(rules.GetJoinRule()), rules.GetSalt(), uint64(len(attendees)))
	for _, attendee := range attendees {
		encoded = appendIntegers(encoded, attendee[:]...)
	}
	return encoded
}

// isKeptBy reports whether the join rules at index, which may be noNode, list userID.
func (a Attendance) isKeptBy(index nodeIndex, userID string) bool {
	g := a.Graph
	offset, isPresent := g.findContent(index)
	if !isPresent || g.readInteger(offset, keptCountIndex) == 0 {
		return false
	}
	expected := hashKeptAttendee(uint64(g.readInteger(offset, saltIndex)), userID)
	_, isListed := sort.Find(int(g.readInteger(offset, keptCountIndex)), func(i int) int {
		return slices.Compare(expected[:], []uint64{uint64(g.readInteger(offset, firstKeptIndex+2*i)), uint64(g.readInteger(offset, firstKeptIndex+2*i+1))})
	})
	return isListed
}

// PassesLock reports whether userID could enter if the unattached lock were added to the resolved state.
func (a Attendance) PassesLock(lock *pb.JoinRules, userID string) bool {
	membership := a.Graph.GetMembership(userID)
	return membership == membershipJoin || membership == membershipInvite || listsAttendee(lock, userID)
}

// listsAttendee is isKeptBy for an unattached event. rules may be nil.
func listsAttendee(rules *pb.JoinRules, userID string) bool {
	return slices.ContainsFunc(rules.GetKeptAttendees(), func(kept *pb.KeptAttendees) bool {
		return kept.ServerName == event.GetServerName(userID) && slices.Contains(kept.UserHashes, event.HashAttendee(rules.Salt, userID))
	})
}

const (
	// maxKeptListSize leaves room for the other fields of an event. It fits about 27,000 attendees.
	maxKeptListSize = limits.MaxEventSize - 4<<10
	// keptServerOverhead bounds the tags and lengths of one KeptAttendees.
	keptServerOverhead = 11
)

// BuildLock returns join rules that keep the first of userIDs, as many as fit in an event. userIDs may repeat a user.
func BuildLock(salt uint64, userIDs iter.Seq[string]) *pb.JoinRules {
	rules, size := &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_INVITE, Salt: salt}, 0
	servers, isListed := make(map[string]*pb.KeptAttendees), make(map[string]bool)
	for userID := range userIDs {
		if isListed[userID] {
			continue
		}
		serverName := event.GetServerName(userID)
		if size += event.AttendeeHashSize; servers[serverName] == nil {
			size += keptServerOverhead + len(serverName)
		}
		if size > maxKeptListSize {
			break
		}
		if servers[serverName] == nil {
			servers[serverName] = &pb.KeptAttendees{ServerName: serverName}
			rules.KeptAttendees = append(rules.KeptAttendees, servers[serverName])
		}
		isListed[userID], servers[serverName].UserHashes = true, append(servers[serverName].UserHashes, event.HashAttendee(salt, userID))
	}
	return rules
}
