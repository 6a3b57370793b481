package rooms

import (
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// guestSweepInterval is the time between two sweeps for expired records, and guestSweepRowCount the rows of one tick.
	guestSweepInterval = 10 * time.Minute
	guestSweepRowCount = 256
)

// GuestRecords stores and logs this server's guest links, and the decisions on its users' knocks. A replay in
// any order undoes no revocation, no later decision, and no use of a link that has a token. A compaction keeps only the records of stored rows, so
// the row that ends a right stays for as long as a backup's or a mirror's older copy of that right could be valid.
type GuestRecords struct {
	table       *Table
	sweepCursor []byte
	nextSweepAt clock.Time
	// writerID is zero until the run's first CommitLink.
	writerID uint64
}

// getRows does not split the open batch, as a read for each join would. So each method here applies its own writes.
func (g *GuestRecords) getRows() store.GuestRows { return store.GuestRows{Store: g.table.Store} }

func (g *GuestRecords) getWallTimeMs() int64 { return g.table.Clock.WallTime().UnixMilli() }

// FindLink returns nil for an unknown link.
func (g *GuestRecords) FindLink(roomID, linkID string) *pb.GuestLinkRecord {
	link, err := g.getRows().FindLink(roomID, linkID)
	g.table.CheckStore(err)
	return link
}

// ListLinks returns the links of a room, in no order.
func (g *GuestRecords) ListLinks(roomID string) []*pb.GuestLinkRecord {
	links, err := g.getRows().ListLinks(roomID)
	g.table.CheckStore(err)
	return links
}

// CommitLink takes ownership of a new or changed link.
func (g *GuestRecords) CommitLink(link *pb.GuestLinkRecord) {
	if g.writerID == 0 {
		g.writerID = rand.Uint64() | 1 //nolint:gosec // It only has to differ between runs.
	}
	link.WriterId, link.Revision = g.writerID, link.Revision+1
	g.writeLink(link)
	g.table.ApplyWrites()
}

func (g *GuestRecords) writeLink(link *pb.GuestLinkRecord) {
	g.table.GetWrites().PutGuestLink(link)
	record := g.table.GetLogRecord(proto.Size(link))
	record.GuestLinks = append(record.GuestLinks, link)
}

// FindDecision returns the decision on the last knock of the local user userID, or nil if there is none or it has expired.
func (g *GuestRecords) FindDecision(roomID, userID string) *pb.DecisionRecord {
	userHash := store.HashUserID(userID)
	if stored := g.readDecision(userHash[:], roomID); stored != nil && !g.hasDecisionExpired(stored) {
		return stored
	}
	return nil
}

func (g *GuestRecords) readDecision(userHash []byte, roomID string) *pb.DecisionRecord {
	stored, err := g.getRows().FindDecision(userHash, roomID)
	g.table.CheckStore(err)
	return stored
}

// CommitDecisions stores decisions for local users. controlParents are the heads of the moderator's server.
func (g *GuestRecords) CommitDecisions(roomID string, controlParents [][]byte, decisions ...*pb.KnockDecision) {
	nowMs, reading := g.getWallTimeMs(), g.readElapsedClock()
	for _, decision := range decisions {
		userHash := store.HashUserID(decision.UserId)
		added := &pb.DecisionRecord{UserHash: userHash[:], RoomId: roomID, DecidedElapsedUs: reading, ExpiresAtMs: nowMs + limits.KnockRefusalLifetime.Milliseconds()}
		added.DecidedAtMs = max(nowMs, g.readDecision(userHash[:], roomID).GetDecidedAtMs()+1, g.table.Erasures.FindOwn(decision.UserId).GetBeforeMs())
		if decision.Admission != nil {
			added.Admission, added.ControlParents, added.ExpiresAtMs = decision.Admission, controlParents, nowMs+limits.AdmissionLifetime.Milliseconds()
		}
		g.table.GetWrites().PutKnockDecision(added)
		record := g.table.GetLogRecord(proto.Size(added))
		record.KnockDecisions = append(record.KnockDecisions, added)
		if g.table.Pipeline.IsLogRecordFull() {
			g.table.ApplyWrites()
		}
	}
	g.table.ApplyWrites()
}

// GetNewestDecisionMs returns the greatest DecidedAtMs of the local user userID, which a clock that was ahead may have put after now.
func (g *GuestRecords) GetNewestDecisionMs(userID string) (newestMs int64) {
	decisions, err := g.getRows().ListDecisions(store.HashUserID(userID))
	g.table.CheckStore(err)
	for _, decision := range decisions {
		newestMs = max(newestMs, decision.DecidedAtMs)
	}
	return newestMs
}

// EraseDecisions deletes the decisions that erasure covers, also from the log.
func (g *GuestRecords) EraseDecisions(erasure *pb.Erasure) {
	decisions, err := g.getRows().ListDecisions(store.UserHash(erasure.UserHash))
	g.table.CheckStore(err)
	for _, decision := range decisions {
		if decision.DecidedAtMs < erasure.BeforeMs {
			g.table.GetWrites().DeleteKnockDecision(decision)
		}
	}
	g.table.GetWrites().SetLogNeedsCompaction(true) // The log also has the decisions that have expired.
	g.table.ApplyWrites()
}

// replayRecord must follow the replay of the record's erasures.
func (g *GuestRecords) replayRecord(record *pb.LogRecord) {
	for _, link := range record.GuestLinks {
		isDeleted, err := g.getRows().HasLinkTombstone(link)
		if g.table.CheckStore(err); isDeleted {
			continue
		}
		if stored := g.FindLink(link.RoomId, link.LinkId); stored != nil && !store.IsLinkTombstone(link) {
			link.MinUseCount = max(link.MinUseCount, stored.MinUseCount)
			if link.WriterId != stored.WriterId || link.Revision <= stored.Revision {
				link.MinUseCount = max(link.MinUseCount, stored.UseCount)
			}
			link.UseCount, link.IsRevoked, link.ExpiresAtMs = max(link.UseCount, link.MinUseCount), link.IsRevoked || stored.IsRevoked, min(link.ExpiresAtMs, stored.ExpiresAtMs)
			if stored.CreatedElapsedUs != 0 && (link.CreatedElapsedUs == 0 || stored.LifetimeMs <= link.LifetimeMs) {
				link.CreatedElapsedUs, link.LifetimeMs = stored.CreatedElapsedUs, stored.LifetimeMs
			}
			if len(stored.ControlParents) > 0 {
				link.ControlParents = stored.ControlParents
			}
		}
		g.table.GetWrites().PutGuestLink(link)
		g.table.ApplyWrites()
	}
	for _, decision := range record.KnockDecisions {
		if decision.DecidedAtMs > g.readDecision(decision.UserHash, decision.RoomId).GetDecidedAtMs() &&
			decision.DecidedAtMs >= g.table.Erasures.FindOwnByHash(store.UserHash(decision.UserHash)).GetBeforeMs() {
			g.table.GetWrites().PutKnockDecision(decision)
			g.table.ApplyWrites()
		}
	}
	for _, erasure := range record.Erasures {
		if erasure.Origin == g.table.ServerName {
			g.EraseDecisions(erasure)
		}
	}
}

func (g *GuestRecords) sweepExpired() {
	t := g.table
	if g.nextSweepAt == 0 {
		g.nextSweepAt = t.Now.Add(guestSweepInterval)
	}
	if t.Now < g.nextSweepAt || !t.Recovery.IsServing() {
		return
	}
	deleted, next, err := g.getRows().DeleteExpired(t.GetWrites, g.sweepCursor, guestSweepRowCount, g.isObsolete)
	t.CheckStore(err)
	for _, record := range deleted {
		// A tombstone without a reading has passed through release 0.4, and its age is unknown.
		if link, isLink := record.(*pb.GuestLinkRecord); isLink && (!store.IsLinkTombstone(link) || link.CreatedElapsedUs == 0) {
			g.writeLink(g.newTombstone(link))
		}
	}
	t.ApplyWrites()
	if g.sweepCursor = next; next == nil {
		g.nextSweepAt = t.Now.Add(guestSweepInterval)
	}
}
