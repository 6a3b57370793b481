package rooms

import (
	"bytes"
	"errors"
	"runtime"
	"slices"

	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxReplayedRoomCount is how many rooms the replay of a start loads before it unloads those without a call.
	maxReplayedRoomCount = 1024
	// minPrefetchPartSize is the fewest rooms for which a goroutine opens its own iterators.
	minPrefetchPartSize = 32
)

// LogRecord is a record of this server's own log.
type LogRecord struct {
	*pb.LogRecord
	DecodedEvents []*event.Event
}

// Prefetch reads, outside the event loop, the rooms and the tombstones that a group of records needs. It only saves time.
//
// Invariant: a room's rows change only while it is loaded. Before the server serves, only StartPrefetch unloads rooms, and none
// of a pending Prefetch. So a prefetched room is current unless the Table has loaded it meanwhile.
type Prefetch struct {
	Records []LogRecord
	// entryIDs has each room of the group, with the memberships of its call entries.
	entryIDs map[string][]event.MembershipID
	loads    []prefetchedRoom
	pins     []*store.Pin
}

type prefetchedRoom struct {
	id   string
	hash store.RoomHash
	// control is nil if the store has no event of the room.
	control *graph.Graph
	stored  store.Room
	err     error
}

// NewPrefetch needs no iteration.
func NewPrefetch(records []LogRecord) *Prefetch {
	return &Prefetch{Records: records, entryIDs: listEntryIDs(records)}
}

// StartPrefetch adds the rooms of finished, whose reads have ended, and returns the reads of p, which the caller runs concurrently
// on other goroutines. It needs an iteration without pending effects.
func (t *Table) StartPrefetch(finished, p *Prefetch) (reads []func()) {
	t.unloadReplayedRooms(finished, p)
	t.addPrefetchedRooms(finished)
	t.ApplyWrites()
	var memberships []store.RoomMembershipID
	for roomID, ids := range p.entryIDs {
		r := t.Loaded[roomID]
		if r == nil && !t.Loads[roomID] {
			p.loads = append(p.loads, prefetchedRoom{id: roomID, hash: store.HashRoomID(roomID)})
		}
		for _, id := range ids {
			if r != nil && r.leaves.mayContain(id) {
				memberships = append(memberships, store.RoomMembershipID{Room: r.Hash, ID: id})
			}
		}
	}
	slices.SortFunc(p.loads, func(a, b prefetchedRoom) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	parts := slices.Collect(slices.Chunk(p.loads, max(len(p.loads)/runtime.GOMAXPROCS(0)+1, minPrefetchPartSize)))
	p.pins = make([]*store.Pin, len(parts)+1)
	for index, part := range parts {
		reads = append(reads, func() { p.pins[index] = p.loadRooms(t, part) })
	}
	return append(reads, func() { p.pins[len(parts)] = t.Store.GetRowCache().PinLeaves(memberships) })
}

func listEntryIDs(records []LogRecord) map[string][]event.MembershipID {
	entryIDs := make(map[string][]event.MembershipID)
	addRoom := func(roomID string, ids ...event.MembershipID) { entryIDs[roomID] = append(entryIDs[roomID], ids...) }
	for _, record := range records {
		for _, listed := range record.DecodedEvents {
			if listed.Body.GetCallEntry() != nil {
				addRoom(listed.RoomID, listed.MembershipID)
			} else {
				addRoom(listed.RoomID)
			}
		}
		for _, marker := range record.FetchMarkers {
			addRoom(marker.RoomId)
		}
		for _, deletion := range record.Deletions {
			addRoom(deletion.RoomId)
		}
	}
	return entryIDs
}

// loadRooms needs no iteration.
func (p *Prefetch) loadRooms(t *Table, part []prefetchedRoom) *store.Pin {
	var memberships []store.RoomMembershipID
	reader := t.Store.NewRoomReader()
	defer reader.Close()
	for index := range part {
		room := &part[index]
		if room.control, room.stored, room.err = t.Graphs.LoadInline(reader, room.id); room.control != nil {
			for _, id := range p.entryIDs[room.id] {
				memberships = append(memberships, store.RoomMembershipID{Room: room.hash, ID: id})
			}
		}
	}
	return t.Store.GetRowCache().PinLeaves(memberships)
}

func (t *Table) addPrefetchedRooms(p *Prefetch) {
	for index, room := range p.loads {
		switch {
		case t.Loaded[room.id] != nil || t.Loads[room.id]:
			continue
		case errors.Is(room.err, graph.ErrNeedsJob):
			t.StartLoad(room.id, false)
		case room.err != nil:
			t.CheckStore(room.err)
		case room.control == nil:
			t.AddRoom(room.id, store.Room{}, t.Graphs.NewGraph(room.id))
		default:
			t.GetWrites().SetRoomActive(room.id, true)
			t.AddRoom(room.id, room.stored, room.control)
		}
		p.loads[index] = prefetchedRoom{}
		t.RecordStep()
	}
}

// unloadReplayedRooms keeps the memory of a replay independent of the server's history. It spares the rooms of pending.
func (t *Table) unloadReplayedRooms(pending ...*Prefetch) {
	if len(t.Loaded) < t.retainedRoomCount+maxReplayedRoomCount {
		return
	}
	t.retainedRoomCount = 0
	for _, r := range t.Loaded {
		switch {
		case slices.ContainsFunc(pending, func(p *Prefetch) bool { _, isNeeded := p.entryIDs[r.ID]; return isNeeded }):
		case r.Own.Entries.CountEntries() == 0 && !r.IsBlocked(roomsync.UseState) && r.Backlog.entry.userID == "" &&
			len(r.Backlog.fetchedAdmissions)+len(r.Backlog.writtenOffers) == 0 && !r.IsExchanging() && r.Control.CanClose():
			t.UnloadRoom(r)
		default:
			t.retainedRoomCount++
		}
	}
}

// Discard frees what the Table has not taken. It follows the reads, and needs no iteration.
func (p *Prefetch) Discard() {
	for _, pin := range p.pins {
		pin.Release()
	}
	for _, room := range p.loads {
		if room.control != nil {
			room.control.Discard()
		}
	}
}
