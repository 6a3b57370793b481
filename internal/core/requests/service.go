// Package requests executes the requests of the HTTP API. It resolves their targets, builds their events and
// responses, and keeps the state that only they need: roster watchers and roster queries.
//
// That work runs in iterations. An iteration is the handling of one input by the core's event loop, which has exclusive
// access to the core's state. A room that is being loaded or resolved in the background returns a busy error, and
// the Host repeats the request once the room is idle.
package requests

import (
	"context"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Host runs requests on the event loop. Its methods may be called from any goroutine, except the last two, which need an iteration.
type Host interface {
	// Write calls start in an iteration once the server is ready, and again if it fails with a busy error. start must
	// call finish, in that iteration or a later one. Write returns the receipt for the event passed to finish, which
	// may be nil.
	Write(ctx context.Context, start func(finish func(*event.Event, error))) (*pb.Receipt, error)
	// WriteToQuorum is Write, and also returns the mirrors that lack the log, unless enough of them have it.
	WriteToQuorum(ctx context.Context, start func(finish func(*event.Event, error))) (_ *pb.Receipt, missingMirrors []string, _ error)
	// Run calls change in an iteration, and again if it fails with a busy error.
	Run(ctx context.Context, change func() error) error
	// Read is like Run, but returns only when all the state that read saw is durable.
	Read(ctx context.Context, read func() error) error
	// RunWithRosters calls change in an iteration, once the rosters of the selected rooms no longer omit members that
	// are expected to return within seconds, as they do just after a restart, and allow roomsync.ListMembers.
	RunWithRosters(ctx context.Context, selection rooms.Selection, change func()) error
	// Wait reads from signal, unless ctx ends or the core stops first.
	Wait(ctx context.Context, signal <-chan struct{}) error

	// CheckHistory returns a retryable error while the store is known to lack events of the room.
	CheckHistory(*rooms.Room) error
	// CheckUnknownRooms returns a retryable error while a peer may be about to return a room that was lost with the disk.
	CheckUnknownRooms() error
}

// Room adds the checks of requests to a loaded room. It is valid until the end of the iteration.
type Room struct{ *rooms.Room }

// Service executes requests. Its exported methods are safe for concurrent use.
type Service struct {
	Guests     *GuestRequests
	rooms      *rooms.Table
	host       Host
	watchers   watcherIndex
	queries    map[uint64]*rosterQuery
	queryCount uint64
}

// Hooks are what the core calls in its own iterations.
type Hooks struct {
	// NotifyWatchers passes the roster changes of a room to its watchers, once the open batch is durable.
	NotifyWatchers func(roomID string, changes []roster.Change)
	// HandleRosterReport records the answer of the server serverName to a roster query.
	HandleRosterReport func(serverName string, report *pb.RosterReport)
}

// New returns a Service and its Hooks.
func New(table *rooms.Table, host Host) (*Service, Hooks) {
	s := &Service{
		rooms: table, host: host, queries: make(map[uint64]*rosterQuery),
	}
	s.Guests = newGuestRequests(s)
	return s, Hooks{s.notifyWatchers, s.handleRosterReport}
}

// findRoom is rooms.Table.FindRoom.
func (s *Service) findRoom(roomID string) (*Room, error) {
	r, err := s.rooms.FindRoom(roomID)
	if r == nil {
		return nil, err
	}
	return &Room{r}, nil
}
