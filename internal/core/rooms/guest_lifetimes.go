package rooms

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file decides when a guest link or the decision on a knock ends (P9). A lifetime runs on the elapsed clock. The wall clock counts
// only for a record that precedes a downtime which nobody has measured, or that release 0.4 has written.

func (g *GuestRecords) readElapsedClock() int64 {
	g.table.RequestCheckpoints()
	return int64(g.table.GetElapsedTime())
}

func (g *GuestRecords) getAge(readingUs int64) time.Duration {
	return g.table.ElapsedClock.PeekTimeAt(g.table.Now).Sub(elapsed.Time(readingUs))
}

// hasExpired reports whether lifetime has passed since the reading startUs, which may be zero. expiresAtMs is that end on the wall clock.
func (g *GuestRecords) hasExpired(startUs int64, lifetime time.Duration, expiresAtMs int64) bool {
	isMeasured := elapsed.Time(startUs) > g.table.ElapsedClock.GetGapEnd()
	return startUs != 0 && g.getAge(startUs) >= lifetime || !isMeasured && g.getWallTimeMs() >= expiresAtMs
}

func getDecisionLifetime(decision *pb.DecisionRecord) time.Duration {
	if decision.Admission == nil {
		return limits.KnockRefusalLifetime
	}
	return limits.AdmissionLifetime
}

func (g *GuestRecords) hasDecisionExpired(decision *pb.DecisionRecord) bool {
	return g.hasExpired(decision.DecidedElapsedUs, getDecisionLifetime(decision), decision.ExpiresAtMs)
}

func (g *GuestRecords) getDecisionAge(decision *pb.DecisionRecord) time.Duration {
	if decision.DecidedElapsedUs == 0 {
		return g.table.Clock.WallTime().Sub(time.UnixMilli(decision.DecidedAtMs))
	}
	return g.getAge(decision.DecidedElapsedUs)
}

// HasLinkExpired reports whether the lifetime of link has ended.
func (g *GuestRecords) HasLinkExpired(link *pb.GuestLinkRecord) bool {
	return g.hasExpired(link.CreatedElapsedUs, time.Duration(link.LifetimeMs)*time.Millisecond, link.ExpiresAtMs)
}

// CommitExpiry must precede the report that link, which may be nil, has expired. If only the wall clock says so, it ends the lifetime on
// the elapsed clock too, so that a slower wall clock does not return the link.
func (g *GuestRecords) CommitExpiry(link *pb.GuestLinkRecord) {
	if link != nil && (link.CreatedElapsedUs == 0 || g.getAge(link.CreatedElapsedUs).Milliseconds() < link.LifetimeMs) {
		link.CreatedElapsedUs, link.LifetimeMs = g.readElapsedClock(), 0
		g.CommitLink(link)
	}
}

// newTombstone returns the row that replaces an obsolete link. Release 0.4 replays it as a link that is revoked and expired.
func (g *GuestRecords) newTombstone(link *pb.GuestLinkRecord) *pb.GuestLinkRecord {
	return &pb.GuestLinkRecord{RoomId: link.RoomId, LinkId: link.LinkId, IsRevoked: true, CreatedElapsedUs: g.readElapsedClock()}
}

// isObsolete reports whether a stored link, tombstone or decision may be deleted. A link stays while the tokens of its guests last. A tombstone
// or a refusal outlasts the right that it has replaced. The wall clock deletes no usable record that has a reading, since it may be corrected.
func (g *GuestRecords) isObsolete(record proto.Message) bool {
	isOlder := func(startUs int64, lifetime time.Duration, endMs int64) bool {
		return startUs != 0 && g.getAge(startUs) >= lifetime || startUs == 0 && g.getWallTimeMs() >= endMs
	}
	link, isLink := record.(*pb.GuestLinkRecord)
	if !isLink {
		decision := record.(*pb.DecisionRecord)
		return isOlder(decision.DecidedElapsedUs, limits.AdmissionLifetime, decision.ExpiresAtMs+(limits.AdmissionLifetime-getDecisionLifetime(decision)).Milliseconds())
	}
	if store.IsLinkTombstone(link) {
		return g.getAge(link.CreatedElapsedUs) >= limits.MaxGuestLinkLifetime
	}
	obsoleteAtMs := link.ExpiresAtMs + limits.GuestTokenLifetime.Milliseconds()
	return link.IsRevoked && g.getWallTimeMs() >= obsoleteAtMs ||
		isOlder(link.CreatedElapsedUs, time.Duration(link.LifetimeMs)*time.Millisecond+limits.GuestTokenLifetime, obsoleteAtMs)
}

// NewLink returns a link that is not stored yet.
func (a *Admissions) NewLink(creatorID string, lifetime time.Duration, maxUses uint32) *pb.GuestLinkRecord {
	r, records := a.room, &a.room.table.GuestRecords
	return &pb.GuestLinkRecord{
		RoomId: r.ID, LinkId: event.GenerateGuestLinkID(), CreatorId: creatorID, MaxUses: maxUses, LockId: a.GetGate().GetLockID(), ControlParents: r.GetState().ListHeadIDs(),
		ExpiresAtMs: records.getWallTimeMs() + lifetime.Milliseconds(), CreatedElapsedUs: records.readElapsedClock(), LifetimeMs: lifetime.Milliseconds(),
	}
}

// HasLinkLostAuthority reports whether the creator of link is no moderator, or has not been one throughout since the link's creation.
func (a *Admissions) HasLinkLostAuthority(link *pb.GuestLinkRecord) bool {
	return !a.HasAuthority(link.CreatorId) ||
		len(link.ControlParents) > 0 && roomgraph.Endings{Graph: a.room.GetState(), ParentIDs: link.ControlParents}.HasLostAuthority(link.CreatorId)
}

// reviewLinks revokes the links that have lost their authority, since a later event can revoke a demotion. It gives those of release
// 0.4 their control parents.
func (a *Admissions) reviewLinks() {
	r, records := a.room, &a.room.table.GuestRecords
	if a.hasReviewedLinks || r.GetState().GetVersion() < event.RoomVersion4 || !r.table.Recovery.IsServing() || r.Control.HasWork() || r.IsBlocked(roomsync.UseState) {
		return
	}
	a.hasReviewedLinks = true
	for _, link := range records.ListLinks(r.ID) {
		switch hasEnded := a.HasLinkLostAuthority(link); {
		case link.IsRevoked:
		case !hasEnded && len(link.ControlParents) == 0:
			link.ControlParents = r.GetState().ListHeadIDs()
			records.CommitLink(link)
		case !hasEnded:
		case r.IsBlocked(roomsync.RefuseJoin) || !r.GetState().HasAllEvents(link.ControlParents): // A missing event may revoke the demotion, or promote the creator.
			a.hasReviewedLinks = false
		default:
			link.IsRevoked, link.ExpiresAtMs = true, min(link.ExpiresAtMs, records.getWallTimeMs())
			records.CommitLink(link)
		}
	}
}
