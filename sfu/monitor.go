package sfu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sfuticket"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

const (
	// retryDelay separates two watches, and two requests for the directory.
	retryDelay = 100 * time.Millisecond
	// refusalDelay replaces it after a failure that is not UNAVAILABLE, such as a wrong token.
	refusalDelay = 5 * time.Second
	// requestTimeout bounds a unary request. It covers a failover.
	requestTimeout = 5 * time.Second
	// The delay between two questions of WaitState doubles within this range.
	minQuestionDelay, maxQuestionDelay = 10 * time.Millisecond, 500 * time.Millisecond
	// maxQuestionRate is the rate per second, and the burst, of the questions of GetState.
	maxQuestionRate = 500
)

var (
	errNotStarted = errors.New("the server has not sent its rosters yet")
	// ErrQuestionRate is the Cause of a state that GetState has not asked the server for.
	ErrQuestionRate = fmt.Errorf("the roster lacks it, and clients are naming over %d such memberships a second", maxQuestionRate)
)

// MonitorOptions configure a Monitor.
type MonitorOptions struct {
	// Admin is client.Services.Admin, with the server's roster token and the URLs of all its nodes.
	Admin rollcallv1connect.AdminServiceClient
	// SFUURL is the audience of the tickets.
	SFUURL string
	// HandleChange may be nil. Run calls it when a member of the room may have left, or gained or lost the right to send.
	HandleChange func(roomID string)
	// HandleStatus may be nil. Run calls it with nil when a watch begins, and with the cause when one ends or fails.
	HandleStatus func(error)
}

// Monitor follows the rosters of one server, through its restarts and failovers. It is safe for concurrent use.
//
// It reports a membership as Left only if the server has evidence of that. A member that is merely missing from a roster is
// Unknown: its server may be cut off from this one, or this one may lag, or have no user in the room.
type Monitor struct {
	options         MonitorOptions
	verifiers       verifierCache
	questionLimiter *rate.Limiter

	mutex sync.Mutex // guards the fields below
	// watchErr is nil during a watch. listed then has the members of each room, and is nil otherwise.
	watchErr error
	listed   map[string]map[MembershipID]State
}

// Status says whether a membership is in its call.
type Status uint8

// The values of Status.
const (
	// Unknown justifies neither an admission nor an eviction.
	Unknown Status = iota
	Listed
	Left
)

func (s Status) String() string { return [...]string{"unknown", "listed", "left"}[s] }

// State is what the server knows of a membership.
type State struct {
	Status Status
	// UserID and MaySend are set if the status is Listed, and if it is Unknown for a hidden entry.
	UserID  string
	MaySend bool
	// LeaveReason is set if the status is Left, and Cause if it is Unknown.
	LeaveReason pb.LeaveReason
	Cause       error
}

// NewMonitor validates options. It does no I/O.
func NewMonitor(options MonitorOptions) (*Monitor, error) {
	if _, err := sfuticket.NormalizeURL(options.SFUURL); err != nil {
		return nil, fmt.Errorf("option SFUURL: %w", err)
	}
	return &Monitor{options: options, questionLimiter: rate.NewLimiter(maxQuestionRate, maxQuestionRate), watchErr: errNotStarted}, nil
}

// Run watches the rosters until ctx ends, and begins a new watch whenever one ends.
func (m *Monitor) Run(ctx context.Context) {
	for {
		err := m.watchRosters(ctx)
		m.mutex.Lock()
		m.watchErr, m.listed = err, nil
		m.mutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		m.reportStatus(err)
		delay := retryDelay
		if slices.Contains([]connect.Code{connect.CodeUnauthenticated, connect.CodeUnimplemented, connect.CodeResourceExhausted}, connect.CodeOf(err)) {
			delay = refusalDelay
		}
		if (clock.System{}).Sleep(ctx, delay) != nil {
			return
		}
	}
}

// CheckWatch returns why the Monitor is not receiving the rosters' changes, or nil.
func (m *Monitor) CheckWatch() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.watchErr
}

func (m *Monitor) reportStatus(err error) {
	if m.options.HandleStatus != nil {
		m.options.HandleStatus(err)
	}
}

func (m *Monitor) watchRosters(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Release 0.3 would ignore IncludesUpdates and omit the right to send. It refuses this request.
	if _, err := m.verifiers.getVerifier(ctx, m.options); err != nil {
		return err
	}
	stream, err := m.options.Admin.WatchRosters(ctx, &pb.WatchRostersRequest{IncludesUpdates: true})
	if err != nil {
		return fmt.Errorf("watch the rosters: %w", err)
	}
	defer stream.Close()
	for isFirst := true; stream.Receive(); isFirst = false {
		changedRooms := m.applyChanges(stream.Msg().Changes, isFirst)
		if isFirst {
			m.reportStatus(nil)
		}
		for roomID := range changedRooms {
			if m.options.HandleChange != nil {
				m.options.HandleChange(roomID)
			}
		}
	}
	return fmt.Errorf("watch the rosters: %w", cmp.Or(stream.Err(), errors.New("the server has closed the stream")))
}

// applyChanges returns the rooms for MonitorOptions.HandleChange.
func (m *Monitor) applyChanges(changes []*pb.RosterChange, isFirst bool) map[string]bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isFirst {
		m.watchErr, m.listed = nil, make(map[string]map[MembershipID]State)
	}
	changedRooms := make(map[string]bool)
	for _, change := range changes {
		var id MembershipID
		copy(id[:], change.MembershipId)
		members := m.listed[change.RoomId]
		previous, wasListed := members[id]
		isRemoval := change.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED
		if isFirst || isRemoval || wasListed && previous.MaySend != change.MaySend {
			changedRooms[change.RoomId] = true
		}
		if isRemoval {
			if delete(members, id); len(members) == 0 {
				delete(m.listed, change.RoomId)
			}
			continue
		}
		if members == nil {
			members = make(map[MembershipID]State)
			m.listed[change.RoomId] = members
		}
		members[id] = State{Status: Listed, UserID: change.UserId, MaySend: change.MaySend}
	}
	return changedRooms
}

// GetStates returns the state of each of ids. It asks the server about those that the watch does not list.
func (m *Monitor) GetStates(ctx context.Context, roomID string, ids []MembershipID) []State {
	states := make([]State, len(ids))
	var missingIndexes []int
	m.mutex.Lock()
	members := m.listed[roomID]
	for index, id := range ids {
		if states[index] = members[id]; states[index].Status != Listed {
			missingIndexes = append(missingIndexes, index)
		}
	}
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for indexes := range slices.Chunk(missingIndexes, limits.MaxMembershipStateCount) {
		request := &pb.GetMembershipStatesRequest{RoomId: roomID}
		for _, index := range indexes {
			request.MembershipIds = append(request.MembershipIds, ids[index][:])
		}
		response, err := m.options.Admin.GetMembershipStates(ctx, request)
		if err == nil && len(response.States) != len(indexes) {
			err = fmt.Errorf("the response has %d states, expected %d", len(response.States), len(indexes))
		}
		for offset, index := range indexes {
			if err != nil {
				states[index].Cause = fmt.Errorf("the SFU's server cannot state the roster: %w", err)
			} else {
				states[index] = decodeState(roomID, response, response.States[offset])
			}
		}
	}
	return states
}

func decodeState(roomID string, response *pb.GetMembershipStatesResponse, encoded *pb.MembershipState) State {
	state := State{UserID: encoded.UserId, MaySend: encoded.MaySend}
	switch {
	case encoded.LeaveReason != pb.LeaveReason_LEAVE_REASON_UNSPECIFIED:
		return State{Status: Left, LeaveReason: encoded.LeaveReason}
	case !response.IsInRoom:
		return State{Cause: fmt.Errorf("the SFU's server %s is not in room %s; one of its users must be a member", response.ServerName, roomID)}
	case encoded.IsListed:
		state.Status = Listed
	case encoded.UserId != "":
		state.Cause = fmt.Errorf("the SFU's server %s has no current confirmation of the membership from its home server", response.ServerName)
	default:
		state.Cause = fmt.Errorf("the SFU's server %s has not received the membership from its home server", response.ServerName)
	}
	return state
}

// GetState is GetStates for one membership that a client has named. Its questions to the server have a rate limit, beyond which
// the state is Unknown, so that no client can load the server through the SFU.
func (m *Monitor) GetState(ctx context.Context, roomID string, id MembershipID) State {
	m.mutex.Lock()
	state := m.listed[roomID][id]
	m.mutex.Unlock()
	if state.Status == Listed {
		return state
	}
	if !m.questionLimiter.Allow() {
		return State{Cause: ErrQuestionRate}
	}
	return m.GetStates(ctx, roomID, []MembershipID{id})[0]
}

// WaitState repeats GetState until the state is not Unknown, or ctx ends. A device can reach the SFU before its entry reaches the
// server, so allow 5 s.
func (m *Monitor) WaitState(ctx context.Context, roomID string, id MembershipID) (state State) {
	for delay := minQuestionDelay; ; delay = min(2*delay, maxQuestionDelay) {
		next := m.GetState(ctx, roomID, id)
		if next.Status != Unknown {
			return next
		}
		if state.Cause == nil || !hasEnded(ctx) { // The end of ctx explains nothing.
			state = next
		}
		if (clock.System{}).Sleep(ctx, delay) != nil {
			return state
		}
	}
}

// hasEnded also covers a deadline that the server has noticed first.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && time.Until(deadline) < retryDelay
}
