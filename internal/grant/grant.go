// Package grant resolves the grants of one room, and derives each member's role on the stage. It is pure and not safe for
// concurrent use.
//
// A grant is a call event by which a moderator's own server gives a user an expiring right, or revokes it. So it needs neither
// the graph nor that user's server. For each kind and user, the grant with the greatest stamp wins. A grant without a user revokes
// for all users. The result depends only on the set of grants, not on their order of arrival.
//
// Only a grant of the same server supersedes another. So each server's checkpoint has all its revocations that can still matter,
// also for a peer that lacks the later grants of a third server. silences.go has the narrower rule for silences.
package grant

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxAge is how long a Table keeps a grant. A revocation thus outlasts what it has replaced, however late a server dates that.
const maxAge = 2 * limits.MaxGrantDuration

// Grant is an event with a CallGrant.
type Grant struct {
	*event.Event
	*pb.CallGrant
	// datedAt is an upper bound of when it was signed.
	datedAt elapsed.Time
	// IsOverdue ends the right early. The owner sets it if a downtime that the elapsed clock has missed may have used up the duration.
	IsOverdue bool
	// winCount is the number of kinds for which it is the winner of its origin.
	winCount int
}

func (g *Grant) getExpiryTime() elapsed.Time {
	return g.datedAt.Add(time.Duration(g.DurationMs) * time.Millisecond)
}

// GetDate returns an upper bound of when g was signed.
func (g *Grant) GetDate() elapsed.Time { return g.datedAt }

// HasExpired reports whether the duration of g has ended.
func (g *Grant) HasExpired(now elapsed.Time) bool { return g.IsOverdue || now >= g.getExpiryTime() }

// IsOld reports whether g can no longer decide a right, other than by lowering a hand.
func (g *Grant) IsOld(now elapsed.Time) bool { return now.Sub(g.datedAt) >= maxAge }

// follows reports whether g wins against other, which may be nil.
func (g *Grant) follows(other *Grant) bool {
	return other == nil || cmp.Or(cmp.Compare(g.StampUs, other.StampUs), g.ID.Compare(other.ID)) > 0
}

// originWinners is by kind and user ID. The winner for "" precedes all others of its kind.
type originWinners [event.LastGrantKind + 1]map[string]*Grant

// findWinner returns nil if no grant concerns kind and userID.
func (w *originWinners) findWinner(kind pb.GrantKind, userID string) *Grant {
	return cmp.Or(w[kind][userID], w[kind][""])
}

// Table has the grants that are not superseded. Its zero value is empty.
type Table struct {
	byID     map[event.ID]*Grant
	byPrefix map[uint64]*Grant
	// unauthorized has the part of byID whose senders are not known to have been moderators, or whose stamps exceed the limit of Clock.
	unauthorized    map[*Grant]bool
	winnersByOrigin map[string]*originWinners
	// silences has the winners of the kind SILENCE by user ID.
	silences                       map[string][]*Grant
	countsByOrigin, countsBySender map[string]int
	removed                        []*Grant
	// firstEarlyStampUs is zero, or at most the least stamp beyond that limit.
	firstEarlyStampUs int64
	// Clock has the stamps of all authorised grants.
	Clock Clock
}

// Add takes an event with a CallGrant, and reports whether it is authorised. isAuthorized is set if its sender is or was a moderator.
func (t *Table) Add(added *event.Event, datedAt elapsed.Time, isAuthorized bool) bool {
	if g := t.byID[added.ID]; g != nil {
		return !t.unauthorized[g]
	}
	if t.byID == nil {
		t.byID, t.unauthorized, t.countsByOrigin = map[event.ID]*Grant{}, map[*Grant]bool{}, map[string]int{}
		t.winnersByOrigin, t.silences = map[string]*originWinners{}, map[string][]*Grant{}
		t.byPrefix, t.countsBySender = map[uint64]*Grant{}, map[string]int{}
	}
	g := &Grant{Event: added, CallGrant: added.Body.GetCallGrant(), datedAt: datedAt}
	t.byID[added.ID], t.byPrefix[added.ID.GetPrefix()] = g, g
	t.countsByOrigin[added.Stream.Origin]++
	t.countsBySender[added.Body.Sender]++
	if isAuthorized && !t.deferIfEarly(g) {
		t.resolveGrant(g)
	} else {
		t.unauthorized[g] = true
	}
	return !t.unauthorized[g]
}

// AuthorizeSenders follows each attachment of control events. It returns the grants that it has authorised, in the order of their stamps.
func (t *Table) AuthorizeSenders(wasModerator func(userID string) bool) (authorized []*Grant) {
	t.firstEarlyStampUs = 0
	for g := range t.unauthorized {
		if wasModerator(g.Body.Sender) && !t.deferIfEarly(g) {
			delete(t.unauthorized, g)
			t.resolveGrant(g)
			authorized = append(authorized, g)
		}
	}
	slices.SortFunc(authorized, func(a, b *Grant) int { return cmp.Compare(a.StampUs, b.StampUs) })
	return authorized
}

func (t *Table) resolveGrant(g *Grant) {
	t.Clock.latestUs = max(t.Clock.latestUs, g.StampUs)
	own := t.winnersByOrigin[g.Stream.Origin]
	if own == nil {
		own = &originWinners{}
		for kind := range own {
			own[kind] = map[string]*Grant{}
		}
		t.winnersByOrigin[g.Stream.Origin] = own
	}
	for _, kind := range slices.Concat(g.GrantedKinds, g.RevokedKinds) {
		if kind == pb.GrantKind_GRANT_KIND_SILENCE {
			t.resolveSilence(g)
			continue
		}
		winners := own[kind]
		if !g.follows(own.findWinner(kind, g.UserId)) {
			continue
		}
		if g.UserId != "" {
			t.replaceWinner(winners, g.UserId)
		} else {
			for userID, winner := range winners {
				if g.follows(winner) {
					t.replaceWinner(winners, userID)
				}
			}
		}
		winners[g.UserId] = g
		g.winCount++
	}
	if g.winCount == 0 {
		t.Remove(g.ID)
	}
}

func (t *Table) replaceWinner(winners map[string]*Grant, userID string) {
	if replaced := winners[userID]; replaced != nil {
		delete(winners, userID)
		t.releaseWinner(replaced)
	}
}

// releaseWinner drops replaced if it wins for no other kind.
func (t *Table) releaseWinner(replaced *Grant) {
	if replaced.winCount--; replaced.winCount == 0 {
		t.Remove(replaced.ID)
	}
}

// findWinner returns nil if no grant concerns kind and userID.
func (t *Table) findWinner(kind pb.GrantKind, userID string) (winner *Grant) {
	for _, winners := range t.winnersByOrigin {
		if g := winners.findWinner(kind, userID); g != nil && g.follows(winner) {
			winner = g
		}
	}
	return winner
}

// FindGranted returns the winner if it gives the right and has not expired, and otherwise nil. For a silence, use FindSilence.
func (t *Table) FindGranted(kind pb.GrantKind, userID string, now elapsed.Time) *Grant {
	if g := t.findWinner(kind, userID); g != nil && !g.HasExpired(now) && slices.Contains(g.GrantedKinds, kind) {
		return g
	}
	return nil
}

// FindAge returns how long ago kind was last given to userID or revoked, and whether it was.
func (t *Table) FindAge(kind pb.GrantKind, userID string, now elapsed.Time) (_ time.Duration, isFound bool) {
	if g := t.findWinner(kind, userID); g != nil {
		return now.Sub(g.datedAt), true
	}
	return 0, false
}

// Remove drops a grant, and reports whether the table had it. What it has superseded does not return.
func (t *Table) Remove(id event.ID) bool {
	g := t.byID[id]
	if g == nil {
		return false
	}
	delete(t.byID, id)
	delete(t.unauthorized, g)
	delete(t.byPrefix, id.GetPrefix())
	t.countsByOrigin[g.Stream.Origin]--
	if t.countsBySender[g.Body.Sender]--; t.countsBySender[g.Body.Sender] == 0 {
		delete(t.countsBySender, g.Body.Sender)
	}
	t.removeSilence(g)
	if own := t.winnersByOrigin[g.Stream.Origin]; own != nil {
		for _, winners := range own {
			if winners[g.UserId] == g {
				delete(winners, g.UserId)
			}
		}
	}
	t.removed = append(t.removed, g)
	return true
}

// RemoveOld drops the grants of maxAge. It keeps those from the stamp oldestLoweredUs on, since a hand would rise again without
// them. It returns when the next grant expires, or zero.
func (t *Table) RemoveOld(now elapsed.Time, oldestLoweredUs int64) (nextExpiryAt elapsed.Time) {
	for id, g := range t.byID {
		if expiresAt := g.getExpiryTime(); now < expiresAt && len(g.GrantedKinds) > 0 {
			nextExpiryAt = min(cmp.Or(nextExpiryAt, expiresAt), expiresAt)
		} else if g.IsOld(now) && g.StampUs < oldestLoweredUs {
			t.Remove(id)
		}
	}
	return nextExpiryAt
}

// ListFloors returns the winners that give the floor, expired or not.
func (t *Table) ListFloors() (floors []*Grant) {
	const kind = pb.GrantKind_GRANT_KIND_FLOOR
	for _, winners := range t.winnersByOrigin {
		for userID, g := range winners[kind] {
			if slices.Contains(g.GrantedKinds, kind) && t.findWinner(kind, userID) == g {
				floors = append(floors, g)
			}
		}
	}
	return floors
}

// TakeRemoved returns the grants that the table has dropped since the previous call.
func (t *Table) TakeRemoved() (removed []*Grant) {
	removed, t.removed = t.removed, nil
	return removed
}

// List yields the grants in no particular order.
func (t *Table) List() iter.Seq[*Grant] { return maps.Values(t.byID) }

// ListPrefixes returns the ID prefixes of the authorised grants.
func (t *Table) ListPrefixes() (prefixes []uint64) {
	for prefix, g := range t.byPrefix {
		if !t.unauthorized[g] {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// FindByPrefix returns the grant whose ID has prefix, or nil.
func (t *Table) FindByPrefix(prefix uint64) *Grant { return t.byPrefix[prefix] }

// IsEmpty reports whether the table has no grant.
func (t *Table) IsEmpty() bool { return len(t.byID) == 0 }

// Count returns the number of grants that the server origin has signed.
func (t *Table) Count(origin string) int { return t.countsByOrigin[origin] }
