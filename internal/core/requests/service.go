// Package requests executes the requests of the HTTP API. It resolves their targets, builds their events and
// responses, and keeps the state that only they need: roster watchers and roster queries.
//
// That work runs in turns. A turn is the handling of one input by the core's event loop, which has exclusive
// access to the core's state. A room that is being loaded or resolved in the background returns a busy error, and
// the Host repeats the request once the room is idle.
package requests

import (
	"context"
	"crypto/ed25519"
	"iter"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/account"
	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/roomsync"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/clock"
	roomgraph "github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Host is the core, as requests see it. The first five methods may be called from any goroutine. The others may be
// called only during a turn, that is, from a function passed to one of the first four.
type Host interface {
	// Write calls start in a turn once the server is ready, and again if it fails with a busy error. start must
	// call finish, in that turn or a later one. Write returns the receipt for the event passed to finish, which
	// may be nil.
	Write(ctx context.Context, start func(finish func(*event.Event, error))) (*pb.Receipt, error)
	// Run calls change in a turn, and again if it fails with a busy error.
	Run(ctx context.Context, change func() error) error
	// Read is like Run, but returns only when all the state that read saw is durable.
	Read(ctx context.Context, read func() error) error
	// RunWithRosters calls change in a turn, once the rosters of the selected rooms no longer omit members that
	// are expected to return within seconds, as they do just after a restart, and allow roomsync.ListMembers.
	RunWithRosters(ctx context.Context, isSelected func(roomID string) bool, change func()) error
	// Wait reads from signal, unless ctx ends or the core stops first.
	Wait(ctx context.Context, signal <-chan struct{}) error

	GetTime() clock.Time
	CheckReady() error
	CheckLoad() error
	// CheckUnknownRooms returns a retryable error while a peer may be about to return a room that was lost with the disk.
	CheckUnknownRooms() error
	// GetStore returns the store with every write so far visible. CheckStore stops the core unless err is nil.
	GetStore() *store.Store
	CheckStore(err error)
	// FindRoom loads a room if needed. It returns nil for an unknown room, or with a busy error.
	FindRoom(roomID string) (*Room, error)
	ListRooms(isSelected func(roomID string) bool) iter.Seq[*Room]
	// ListLoadingRooms returns the IDs of the rooms that are being loaded in the background. ListRooms omits
	// those.
	ListLoadingRooms() iter.Seq[string]
	// CreateRoom commits the create event of a new room.
	CreateRoom(userID string) (*Room, *event.Event, error)
	// JoinRoom joins userID to the room, and calls finish in this turn or a later one. The event is nil if userID
	// is a member already.
	JoinRoom(ctx context.Context, roomID, userID string, finish func(*event.Event, error))
	// DeclineInvite is like JoinRoom, but commits the leave of an invited user.
	DeclineInvite(ctx context.Context, roomID, userID string, finish func(*event.Event, error))
	// SendToPeer sends message to serverName if a link to it is up, and reports whether one is.
	SendToPeer(serverName string, message *pb.ReplicationMessage) bool
}

// Room is a loaded room. It is valid until the end of the turn.
type Room struct {
	*replication.Room
	RoomHost
	Call    *call.Room
	Control *graph.Graph
}

// RoomHost is the core's part of a Room.
type RoomHost interface {
	GetExclusion(entry *roster.Entry) pb.LeaveReason
	// IsRevoked reports whether the directory excludes serverName.
	IsRevoked(serverName string) bool
	// CheckIdle returns a busy error while the resolved state may lack an acknowledged event.
	CheckIdle() error
	// CheckOperation returns a busy or a retryable error unless the room is complete enough for operation.
	CheckOperation(operation roomsync.Operation) error
	// CheckHistory returns a retryable error while the store is known to lack events of the room.
	CheckHistory() error
	// CheckRoster fails while the roster omits members that are expected back within seconds.
	CheckRoster() error
	// CommitEvent authorises, signs and applies body.
	CommitEvent(body *pb.Event) (*event.Event, error)
}

func (r *Room) getState() *roomgraph.Graph { return r.Control.GetState() }

// Options are the dependencies of a Service.
type Options struct {
	ServerName string
	Host       Host
	Calls      *call.Machine
	Accounts   *account.Table
	Erasures   *account.Erasures
	Pipeline   *commit.Pipeline
	Clock      clock.Clock
	// GetSigningKey returns the key from which that of the page tokens is derived.
	GetSigningKey func() ed25519.PrivateKey
}

// Service executes requests. Its exported methods are safe for concurrent use.
type Service struct {
	options    Options
	host       Host
	watchers   map[*watcher]struct{}
	queries    map[uint64]*rosterQuery
	queryCount uint64
}

// Hooks are what the core calls in its own turns.
type Hooks struct {
	// NotifyWatchers passes the roster changes of a room to its watchers, once the open batch is durable.
	NotifyWatchers func(roomID string, changes []roster.Change)
	// HandleRosterReport records the answer of the server serverName to a roster query.
	HandleRosterReport func(serverName string, report *pb.RosterReport)
}

// New returns a Service and its Hooks.
func New(options Options) (*Service, Hooks) {
	s := &Service{
		options: options, host: options.Host, watchers: make(map[*watcher]struct{}), queries: make(map[uint64]*rosterQuery),
	}
	return s, Hooks{s.notifyWatchers, s.handleRosterReport}
}
