package rooms

import (
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
)

// IdleTimeout is how long a room with an empty call stays in memory after its last use.
const IdleTimeout = time.Minute

// Room is a loaded room. It holds live state only; history stays in the store.
type Room struct {
	*replication.Room
	Call    *call.Room
	table   *Table
	Hash    store.RoomHash
	Control *graph.Graph
	leaves  leaveFilter
	// openReaders is store.Room.OpenReaders at the load.
	openReaders []string
	// isNew is set if the store had no row of the room at its load.
	isNew bool

	sync       roomsync.State
	Backlog    Backlog
	Attendees  Attendees
	Admissions Admissions
	Stage      Stage
	// undecidedExclusions has the entries of other servers that await their leaves.
	undecidedExclusions exclusionWait
	// powerEventCount is that of the graph at its last update.
	powerEventCount int
	// awaitingRevocation has the servers of which the hard limit has refused an event, until they are revoked.
	awaitingRevocation []string
	// suspectingServers has the servers for whose unproved exclusions an entry may be unconfirmed.
	suspectingServers []string
	listedRoom
	// earlyListedEntries is nil, or the room's part of DeferredRooms.ListRosters until the first publication.
	earlyListedEntries []roster.Entry
	// IsPublished is set once a finalisation has told the edges of the roster.
	IsPublished bool
	// lacksOwnRenewal is set from FinishRecovery until the next finalisation, whose renewal first shows the own entries.
	lacksOwnRenewal bool
	// hasFailedMigration is set if this server cannot write an event of commitMigration, for example for lack of quota.
	hasFailedMigration bool
	// hasFailedRetirement is the same for a key retirement. mayLackOwnEvents makes that wait for the peers' events.
	hasFailedRetirement, mayLackOwnEvents bool
	// nextPrefetchAt is when a lobby may bootstrap the room again.
	nextPrefetchAt clock.Time
	usedAt         clock.Time
	// inheritedAt is zero, or when the room took the previous leader's dates of the other servers.
	inheritedAt clock.Time
}

// EnsureOrigin adds the origin if the room lacks it.
func (r *Room) EnsureOrigin(serverName string) *replication.Origin {
	return r.table.Replication.EnsureOrigin(r.Room, serverName)
}

// MarkDirty has the open batch publish and replicate the room.
func (r *Room) MarkDirty() { r.table.Replication.MarkDirty(r.Room) }

// MarkUsed keeps the room loaded for IdleTimeout.
func (r *Room) MarkUsed() { r.usedAt = r.table.Now }

// IsCreated reports whether the server has the room's create event.
func (r *Room) IsCreated() bool { return r.GetState().GetCreator() != "" }

func (r *Room) markTimed() { r.table.timedRooms[r] = struct{}{} }

// PublishRoster passes the roster's changes to notifyWatchers and to the edges.
func (r *Room) PublishRoster(notifyWatchers func(roomID string, changes []roster.Change)) {
	r.lacksOwnRenewal = r.lacksOwnRenewal && !r.table.Recovery.IsServing()
	// The states that a replay passes through would hide members and show them again (P3). No device waits for a
	// removal from a room that was never published.
	if r.table.Recovery.IsServing() && (r.IsPublished || !r.hasPendingReplay()) {
		if !r.IsPublished {
			entryRetainer{r}.retainAbsentEntries()
		}
		r.IsPublished = true
		r.Stage.Refresh()
		changes := r.Roster.TakeChanges()
		if removals := takeEarlyRemovals(r); len(removals) > 0 {
			notifyWatchers(r.ID, removals)
		}
		notifyWatchers(r.ID, changes)
		r.table.Listings.observeRoster(r, changes)
		changes = append(changes, entryRetainer{r}.releaseEntries()...)
		r.table.Calls.PublishRoom(r.Call, append(changes, entryDecider{r}.decideEntries()...), r.TakeOriginChanges())
	}
}

// IsRevoked reports whether the directory excludes serverName.
func (r *Room) IsRevoked(serverName string) bool {
	return !r.table.Directory.IsActive(serverName)
}

// HasModerator reports whether serverName is active and has a moderator of the room.
func (r *Room) HasModerator(serverName string) bool {
	return !r.IsRevoked(serverName) && r.GetState().HasModerator(serverName)
}
