package grant

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Whether a silence or its lifting counts depends on the levels, which can change later. So neither supersedes the other, and
// Table.silences has the latest of each for every sender and user.

func (g *Grant) isSilence() bool {
	return slices.Contains(g.GrantedKinds, pb.GrantKind_GRANT_KIND_SILENCE)
}

// resolveSilence is resolveGrant for the kind SILENCE.
func (t *Table) resolveSilence(g *Grant) {
	listed := t.silences[g.UserId]
	switch index := slices.IndexFunc(listed, func(other *Grant) bool {
		return other.Body.Sender == g.Body.Sender && other.isSilence() == g.isSilence()
	}); {
	case index < 0:
		t.silences[g.UserId] = append(listed, g)
	case g.follows(listed[index]):
		replaced := listed[index]
		listed[index] = g
		t.releaseWinner(replaced)
	default:
		return
	}
	g.winCount++
}

func (t *Table) removeSilence(g *Grant) {
	if listed := slices.DeleteFunc(t.silences[g.UserId], func(other *Grant) bool { return other == g }); len(listed) > 0 {
		t.silences[g.UserId] = listed
	} else {
		delete(t.silences, g.UserId)
	}
}

// FindSilence returns the latest silence of userID that is in force, or nil. A later floor hides it, but does not end it.
func (t *Table) FindSilence(policy *Policy, userID string, now elapsed.Time) (latest *Grant) {
	for _, g := range t.silences[userID] {
		if g.isSilence() && now < g.getExpiryTime() && g.follows(latest) && policy.isBinding(g) {
			latest = g
		}
	}
	isLifting := func(g *Grant) bool { return !g.isSilence() && g.follows(latest) && policy.mayOverrideSilence(g) }
	if latest == nil || slices.ContainsFunc(t.silences[userID], isLifting) || slices.ContainsFunc(t.silences[""], isLifting) {
		return nil
	}
	return latest
}

// RestoredSilence is a silence that is in force although Lifting, the latest lifting of its user, follows it.
type RestoredSilence struct{ Silence, Lifting *Grant }

// ListRestoredSilences returns those that the server origin has signed.
func (t *Table) ListRestoredSilences(policy *Policy, origin string, now elapsed.Time) (restored []RestoredSilence) {
	for userID, listed := range t.silences {
		var latest *Grant
		for _, candidates := range [2][]*Grant{listed, t.silences[""]} {
			for _, g := range candidates {
				if g.follows(latest) {
					latest = g
				}
			}
		}
		if latest.isSilence() {
			continue
		}
		if silence := t.FindSilence(policy, userID, now); silence != nil && silence.Stream.Origin == origin {
			restored = append(restored, RestoredSilence{silence, latest})
		}
	}
	return restored
}

// FindCallEndStamp returns the stamp of the last lifting for all users by senderID, or zero.
func (t *Table) FindCallEndStamp(senderID string) int64 {
	for _, g := range t.silences[""] {
		if g.Body.Sender == senderID {
			return g.StampUs
		}
	}
	return 0
}

// isBinding reports whether the user of silence is no moderator, or is below the level that its sender has, or had when it was signed.
func (p *Policy) isBinding(silence *Grant) bool {
	level, senderID := p.Levels[silence.UserId], silence.Body.Sender
	return !p.Moderators[silence.UserId] || level < p.Levels[senderID] || level < p.GetLevelAt(senderID, silence.Body.ControlParents)
}

// mayOverrideSilence reports whether the sender of a floor or a lifting outranks its user, or did when it was signed. A lifting for
// all users is the end of the call, which needs no rank.
func (p *Policy) mayOverrideSilence(g *Grant) bool {
	senderID, parentIDs := g.Body.Sender, g.Body.ControlParents
	return p.hasAuthority(g) &&
		(g.UserId == "" || p.Levels[g.UserId] < p.Levels[senderID] || p.GetLevelAt(g.UserId, parentIDs) < p.GetLevelAt(senderID, parentIDs))
}

// GetRestrictionEnd returns when a stored event stops being a silence, a guest's ban or the lifting of one, or zero for any other
// event. Deleting it earlier would lift the restriction, or restore it on a server that lacks the lifting.
func GetRestrictionEnd(stored *event.Event) elapsed.Time {
	content := stored.Body.GetCallGrant()
	if !ChangesRestriction(content) {
		return 0
	}
	return (&Grant{CallGrant: content, datedAt: elapsed.Time(stored.Signed.RemovalElapsedUs)}).getExpiryTime()
}

// ChangesRestriction reports whether content, which may be nil, begins or ends a silence or a guest's ban.
func ChangesRestriction(content *pb.CallGrant) bool {
	return changesKind(content, pb.GrantKind_GRANT_KIND_SILENCE) || ChangesGuestBan(content)
}

// ChangesGuestBan reports whether content begins or ends a guest's ban.
func ChangesGuestBan(content *pb.CallGrant) bool {
	return changesKind(content, pb.GrantKind_GRANT_KIND_GUEST_BAN)
}

func changesKind(content *pb.CallGrant, kind pb.GrantKind) bool {
	return slices.Contains(content.GetGrantedKinds(), kind) || slices.Contains(content.GetRevokedKinds(), kind)
}
