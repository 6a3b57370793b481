package preload

import (
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A room is prepared after minPreparationDelay without a write, and preparationDelayPerEntry more for each live entry. So a call of
// any size costs a follower at most about 1% of a core.
const minPreparationDelay, preparationDelayPerEntry = 500 * time.Millisecond, time.Millisecond

// Prepared has what the adoption of a room derives from its rows, in contiguous memory. The event loop would otherwise have
// a cache miss in each event, join record and row of the graph. Any write to those rows discards it.
type Prepared struct {
	// Origins begins with this server.
	Origins []PreparedOrigin
	// Memberships has one for each entry of Origins[0].
	Memberships call.PreparedMemberships
	Review      Review
}

// PreparedOrigin has the live entries of one server.
type PreparedOrigin struct {
	ServerName string
	Entries    []roster.Entry
}

// Review is what a room's resolved state makes of its live entries. Its zero value leaves everything to the event loop.
type Review struct {
	// AdmitsEveryEntry is set if the room has no stage, and no entry is excluded or suspect.
	AdmitsEveryEntry bool
	// HasJoinedModerators is set if no local moderator is in the call as an attendee.
	HasJoinedModerators bool
	// HasOnlyOwnServer is set if this server is the room's only participant.
	HasOnlyOwnServer bool
	// State may be nil.
	State *call.PublishedState
}

// ReviewFunc is called within graph.Inspect.
type ReviewFunc func(control *graph.Graph, origins []PreparedOrigin) Review

// preparer keeps the Prepared of each preloaded room current. A Prepared owns the join records of its memberships.
type preparer struct {
	serverName string
	review     ReviewFunc
	// dueTimes has the preloaded rooms without a Prepared, and roomsByMembership the own memberships of the others.
	dueTimes          map[*Room]clock.Time
	roomsByMembership map[event.MembershipID]*Room
}

func (p *preparer) scheduleRoom(room *Room, now clock.Time) {
	if room.Graph != nil {
		p.dueTimes[room] = now.Add(minPreparationDelay + time.Duration(len(room.Stored.LiveEntries))*preparationDelayPerEntry)
	}
}

// discardPrepared returns the join records of room to rooms.
func (p *preparer) discardPrepared(rooms Rooms, room *Room) {
	delete(p.dueTimes, room)
	if room.Prepared == nil {
		return
	}
	for index, record := range room.joinRecords {
		id := room.Prepared.Origins[0].Entries[index].ID
		if delete(p.roomsByMembership, id); record != nil {
			rooms.JoinRecords[id] = record
		}
	}
	room.Prepared, room.joinRecords, room.isLocal = nil, nil, false
}

// PrepareEntries sets room.Prepared, except for its Memberships. If the pages of room.Graph cannot be read, it discards that instead.
func PrepareEntries(room *Room, serverName string, review ReviewFunc) {
	prepared := &Prepared{Origins: groupEntries(serverName, room.Stored.LiveEntries)}
	if graph.Inspect(room.Graph, func() { prepared.Review = review(room.Graph, prepared.Origins) }) {
		room.Prepared = prepared
	} else {
		room.Graph = nil
		room.discardGraph()
	}
}

func (p *preparer) prepareRoom(rooms Rooms, room *Room) {
	delete(p.dueTimes, room)
	if PrepareEntries(room, p.serverName, p.review); room.Graph == nil {
		return
	}
	prepared := room.Prepared
	own := prepared.Origins[0].Entries
	room.joinRecords = make([]*pb.JoinRecord, len(own))
	for index := range own {
		room.joinRecords[index], p.roomsByMembership[own[index].ID] = rooms.JoinRecords.Take(own[index].ID), room
	}
	room.isLocal = prepared.Review.HasOnlyOwnServer && prepared.Review.AdmitsEveryEntry &&
		!slices.ContainsFunc(room.Stored.Positions, func(position *stream.Position) bool { return position.Stream.Origin != p.serverName })
	prepared.Memberships = call.PrepareMemberships(own, room.joinRecords)
}

// groupEntries returns the value of Prepared.Origins. All entries share one allocation, and their user IDs another.
func groupEntries(serverName string, events []*event.Event) []PreparedOrigin {
	serverNames, eventsByOrigin, userIDSize := []string{serverName}, map[string][]*event.Event{serverName: nil}, 0
	for _, live := range events {
		listed, isKnown := eventsByOrigin[live.Stream.Origin]
		if !isKnown {
			serverNames = append(serverNames, live.Stream.Origin)
		}
		eventsByOrigin[live.Stream.Origin], userIDSize = append(listed, live), userIDSize+len(live.Body.Sender)
	}
	var userIDs strings.Builder
	userIDs.Grow(userIDSize)
	origins, entries := make([]PreparedOrigin, len(serverNames)), make([]roster.Entry, 0, len(events))
	for index, name := range serverNames {
		firstIndex := len(entries)
		for _, live := range eventsByOrigin[name] {
			entry, offset := roster.NewEntry(live), userIDs.Len()
			userIDs.WriteString(entry.UserID)
			entry.UserID = userIDs.String()[offset:]
			entries = append(entries, entry)
		}
		origins[index] = PreparedOrigin{name, slices.Clip(entries[firstIndex:])}
	}
	return origins
}
