// Package edge serves the devices of one node: it keeps a replica of each roster, routes keys, and decides when
// each device is written to. The core (package core) owns the memberships. The two exchange only the ordered
// messages of edge.proto, so the core may be in this process or on another node, and may be replaced while the
// devices stay connected.
//
// A session is one connection of a device. The core attaches a session to its membership's outbox, which holds
// state instead of messages: the roster version that the device has, and the keys that it has not acknowledged. A
// write brings the device up to date, so delaying it saves work. The schedule (schedule.go) and the packet budget
// decide when to write, never what.
//
// An origin is a member's home server, and its confirmation is the time up to which all its leaves are known.
// Devices name members and origins by small integer handles, and servers name members by a prefix of the
// membership ID. P1 to P8 are the promises in docs/promises.md.
//
// Locks are taken in the order session.mutex, room.mutex, then any other. No method blocks on a socket.
package edge

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Options are the dependencies of an Edge. Only Registerer may be nil.
type Options struct {
	ServerName string
	// HasOtherEdges is set if the server has several nodes. Keys for the server's own members then go through the
	// router too, since their devices may be on another edge.
	HasOtherEdges bool
	// KeyRouter may be nil, and all payloads for other edges are then dropped.
	KeyRouter KeyRouter
	// DigestSalt is RosterDigests.salt. It should be equal on the nodes of a server.
	DigestSalt uint64
	Budget     *budget.Budget
	Clock      clock.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Edge lives as long as its process. It implements gateway.Backend, and is safe for concurrent use.
type Edge struct {
	options      Options
	metrics      *metrics
	keys, sealed *keyroute.Batcher
	self         *server
	// link is nil while there is no core.
	link           atomic.Pointer[Link]
	overload       overloadState
	capacity       connectionCapacity
	pendingResumes pendingResumes
	leases         leaseReplica
	lapsed         lapsedRooms
	// rostersFinalizedAt is the clock.Time of the last finalisation whose changes all rooms have.
	rostersFinalizedAt atomic.Int64
	// position is the CoreBatch.position of that finalisation.
	position atomic.Pointer[pb.BatchPosition]
	// gapStartedAt is the clock.Time of the previous core's last confirmation, until the gap has been logged.
	gapStartedAt atomic.Int64
	// promptReportAt is the clock.Time up to which the rate limit on prompt reports is used; see
	// promptReportSpacing.
	promptReportAt atomic.Int64

	// mutex guards the fields below.
	mutex        sync.RWMutex
	sessions     map[uint64]*session
	sessionCount uint64
	rooms        map[string]*room
	servers      map[string]*server
}

// server is one server of the federation, this one included.
type server struct {
	name         string
	keys, sealed *keyroute.Queue
	// confirmedAt is the clock.Time of its last renewal.
	confirmedAt atomic.Int64
	// renewedAt is the clock.Time of its last full renewal.
	renewedAt     atomic.Int64
	signedRenewal atomic.Pointer[pb.SignedRenewal]
	// acknowledgedSince is the clock.Time from which ServerRenewal.acknowledges_keys has been set, or zero.
	acknowledgedSince atomic.Int64
	// heldSize is the memory used by its held messages; see hold.go.
	heldSize atomic.Int64
	// backloggedUntil is the clock.Time until which it is sent no key request.
	backloggedUntil atomic.Int64
	// isOverloaded is its hint to slow the joins of shared rooms, and joinAt the clock.Time of the next one.
	isOverloaded atomic.Bool
	joinAt       atomic.Int64
	// isCutOff is that of the last ServerRenewal.
	isCutOff atomic.Bool
	// silentRooms has, as keys, the IDs of the rooms in which origin.silentSince may be set.
	silentRooms sync.Map
}

// New returns an Edge without a core.
func New(options Options) *Edge {
	e := &Edge{options: options, sessions: map[uint64]*session{}, rooms: map[string]*room{}, servers: map[string]*server{}}
	e.metrics = newMetrics(options.Registerer, e)
	e.keys, e.sealed = keyroute.NewBatcher(options.Clock, e.sendKeys), keyroute.NewBatcher(options.Clock, e.sendSealed)
	e.self = e.ensureServer(options.ServerName)
	return e
}

// Run reports overload until ctx ends.
func (e *Edge) Run(ctx context.Context) {
	for clock.WaitForTick(ctx, e.options.Clock, overloadCheckInterval) == nil {
		e.checkOverload()
	}
}

// OpenSession implements gateway.Backend.
func (e *Edge) OpenSession(device *pb.SessionOpen, connection gateway.Connection) (gateway.Session, error) {
	opened := &session{edge: e, device: device, userID: device.UserId, deviceID: device.DeviceId, connection: connection}
	e.mutex.Lock()
	e.sessionCount++
	opened.number, e.sessions[e.sessionCount] = e.sessionCount, opened
	e.mutex.Unlock()
	// Open the session at the core now. The core numbers sessions in that order, and never moves a membership to
	// an older one.
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	opened.ensureLink()
	return opened, nil
}

// IsDeviceListed reports whether a device of this server is in any roster. It visits every member.
func (e *Edge) IsDeviceListed(userID, deviceID string) bool {
	e.mutex.RLock()
	rooms := slices.Collect(maps.Values(e.rooms))
	e.mutex.RUnlock()
	return slices.ContainsFunc(rooms, func(r *room) bool { return r.hasLocalDevice(userID, deviceID) })
}

// CloseConnections sends cause to every device and closes its connection.
func (e *Edge) CloseConnections(cause error) {
	for _, open := range e.listSessions() {
		open.closeConnection(cause)
	}
}

// listSessions returns the open sessions, oldest first.
func (e *Edge) listSessions() (sessions []*session) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, number := range slices.Sorted(maps.Keys(e.sessions)) {
		sessions = append(sessions, e.sessions[number])
	}
	return sessions
}

func (e *Edge) findSession(number uint64) *session {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.sessions[number]
}

func (e *Edge) findRoom(roomID string) *room {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.rooms[roomID]
}

func (e *Edge) ensureRoom(roomID string) *room {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.rooms[roomID] == nil {
		e.rooms[roomID] = newRoom(e, roomID)
	}
	return e.rooms[roomID]
}

func (e *Edge) ensureServer(name string) *server {
	e.mutex.RLock()
	found := e.servers[name]
	e.mutex.RUnlock()
	if found != nil {
		return found
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.servers[name] == nil {
		e.servers[name] = &server{name: name, keys: e.keys.NewQueue(name), sealed: e.sealed.NewQueue(name)}
	}
	return e.servers[name]
}
