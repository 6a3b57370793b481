package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// shutdownLeaveTimeout replaces the deadline of a Leave whose context has ended before it is called.
const shutdownLeaveTimeout = 3 * time.Second

// JoinOptions configure a Call.
type JoinOptions struct {
	// IsSender lets the device encrypt. A listener distributes no keys, so it costs the call far less.
	IsSender bool
	// ApplicationData is at most 256 bytes that all members and their servers can read.
	ApplicationData []byte
	// PrefersSummary limits a listener's roster to the senders, the moderators, recorders and itself; see GetRosterSize and QueryRoster.
	// The roster is whole from the moment the device is a sender.
	PrefersSummary bool
	// OnMessage gets the other members' messages, one at a time and on a goroutine of its own. Their senders get a receipt
	// after it has returned. Without it, they get MessageUnsupported.
	OnMessage func(Message)
	Observer  *Observer
}

// Call is a device's participation in one call, across reconnections and rejoins. It is safe for
// concurrent use.
type Call struct {
	client    *Client
	clock     clock.Clock
	connector connector
	speaker
	messenger
	roomStateHolder
	stageHolder
	updateQueue
	diagnostician

	// mutex guards the fields below. It is held during cryptography, and never during I/O.
	mutex sync.Mutex
	// roomID is empty while the call belongs to a Lobby. It and the next three fields are set once, by StartJoin.
	roomID    string
	observer  Observer
	startedAt clock.Time
	// decidedAtUs is startedAt in Unix time.
	decidedAtUs int64
	// writeEpoch is the program's at startedAt, or nil.
	writeEpoch *pb.WriteEpoch
	// rejoinContext is the last one that the server has sent, or nil.
	rejoinContext []byte
	// lobby is set from Client.OpenLobby to the first snapshot.
	lobby *lobbyRoom
	// welcomed is the connection of the last Welcome.
	welcomed *connection
	// wasWelcomed is true once the server has accepted a token. tokenRefusedAt is when it last refused one since
	// it last accepted one, or zero, and tokenRefusalDuration how long it has been refusing them.
	wasWelcomed          bool
	tokenRefusedAt       clock.Time
	tokenRefusalDuration time.Duration
	prefersSummary       bool
	heldFrames           heldFrames
	queries              rosterQueries
	// entry is what the next Join states: the options, or the last acknowledged Update.
	entry *pb.Update
	// membership points to membershipStorage. It is nil until the user ID is known, and after Close.
	membership *membership
	// leftPrefixes has the ID prefixes of the last memberships whose leaves the device saw; see omitLeavers.
	leftPrefixes []uint64
	// connection is the newest one. Frames of any other are ignored.
	connection *connection
	// isSynchronized is true once connection has answered the Join with a roster, whose handles the ring uses.
	isSynchronized bool
	// move is nil unless a MoveRequest is being followed.
	move *nodeMove
	// keyCount counts the key records that connection has delivered.
	keyCount uint64
	// request is the one Join, Update or Leave in flight.
	request request
	// leave is nil until the hang-up begins.
	leave *operation
	// leaveWaiterCount counts the calls of Leave that still wait.
	leaveWaiterCount int
	// failure is set if the SDK hangs up by itself. It becomes endErr.
	failure error

	// endErr is non-nil once the call has ended.
	endErr     error
	lastReason pb.LeaveReason
	// lastRefusal is the last retryable refusal since the last snapshot.
	lastRefusal error
	state       State
	// changed is closed at the next change that waitUntil may wait for. It is nil without waiters.
	changed  chan struct{}
	watchers []*rosterWatcher
	// keysChanged wakes LiveKitKeys.Run after every input that can change a key. It is nil without that.
	keysChanged chan<- struct{}
	// sendDeadline is the end of the own key's validity as a clock.Time, or zero while the device must not send. LiveKitKeys.CanSend
	// reads it without mutex.
	sendDeadline atomic.Int64
	// membershipStorage embeds the membership in the Call, so that encrypting or decrypting a frame touches fewer
	// memory pages; see journal/decisions/speed/generator-speed.md.
	membershipStorage membership
}

// operation is an Update or a Leave.
type operation struct {
	// entry is nil if the Update repeats the last acknowledged entry. With keepsData, it repeats only its application data.
	entry     *pb.Update
	keepsData bool
	hand      pb.HandChange
	// cancellation is closed once the caller has stopped waiting. It is nil for the SDK's own operations.
	cancellation <-chan struct{}
	isSent       bool
	isDone       bool
	receipt      Receipt
	err          error
}

// Join joins the call of a room, and the room itself if the user may. It returns once the join is
// acknowledged, and retries until then or until ctx ends. If ctx ends first, Join returns at once,
// and the call hangs up in the background.
func (c *Client) Join(ctx context.Context, roomID string, options JoinOptions) (*Call, error) {
	call, err := c.StartJoin(roomID, options)
	if err != nil {
		return nil, err
	}
	if _, err := call.WaitJoined(ctx); err != nil {
		call.mutex.Lock()
		defer call.mutex.Unlock()
		call.abandon()
		return nil, err
	}
	return call, nil
}

// abandon hangs up in the background, for as long as a lease could run, and then closes the call. It needs c.mutex.
func (c *Call) abandon() {
	c.startLeave()
	stopTimer := clock.AfterFunc(c.clock, limits.LeaseDelay, c.Close)
	context.AfterFunc(c.connector.ctx, func() {
		stopTimer()
		c.Close()
	})
}

// StartJoin is like Join, but returns without waiting. The call keeps trying until it is refused, left or closed.
func (c *Client) StartJoin(roomID string, options JoinOptions) (*Call, error) {
	entry, err := newEntry(options.IsSender, options.ApplicationData)
	if err := cmp.Or(event.ValidateRoomID(roomID), err); err != nil {
		return nil, err
	}
	call := c.takeCall()
	defer call.mutex.Unlock()
	now := call.clock.Now()
	call.roomID, call.entry, call.startedAt, call.decidedAtUs = roomID, entry, now, call.clock.WallTime().UnixMicro()
	call.prefersSummary, call.inbox.onMessage = options.PrefersSummary, options.OnMessage
	call.writeEpoch = writeepoch.ProcessCounter.GetJoinEpoch(c.options.ServerURL)
	call.setObserver(options.Observer)
	c.mutex.Lock()
	c.calls = append(c.calls, call)
	c.mutex.Unlock()
	// Start the dial first, so that it overlaps the generation of the key pair.
	call.connector.runChecks()
	if userID := c.GetUserID(); userID != "" {
		call.startMembership(userID)
	}
	if call.connection != nil {
		// The connection of a Lobby may have died since its last keep-alive.
		call.connection.queueKeepAlive(now)
		call.advance(now)
		call.connector.runChecks()
	}
	return call, nil
}

// setObserver ignores nil. The connector gets a copy of its own, because it reads that without c.mutex.
func (c *Call) setObserver(observer *Observer) {
	if observer != nil {
		c.observer = *observer
		c.connector.observer.Store(new(*observer))
	}
}

func (c *Client) newCall() *Call {
	call := &Call{client: c, clock: c.options.Clock, entry: &pb.Update{}}
	call.speaker, call.messenger = speaker{call: call}, messenger{owner: call}
	call.stateOwner, call.queueOwner = call, call
	call.stageOwner, call.diagnosed = call, call
	call.connector.initialize(c, call)
	return call
}

func newEntry(isSender bool, applicationData []byte) (*pb.Update, error) {
	if len(applicationData) > limits.MaxApplicationDataSize {
		return nil, fmt.Errorf("application data has %d bytes, limit is %d", len(applicationData), limits.MaxApplicationDataSize)
	}
	return &pb.Update{IsSender: isSender, ApplicationData: bytes.Clone(applicationData)}, nil
}

// WaitJoined returns the receipt of the present membership, once the server has acknowledged it and the roster is complete.
func (c *Call) WaitJoined(ctx context.Context) (Receipt, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.waitUntil(ctx, func() bool {
		return c.membership != nil && c.membership.receipt != nil && !c.membership.hasLateMember()
	}); err != nil {
		return Receipt{}, fmt.Errorf("join %s: %w", c.roomID, err)
	}
	return c.membership.receipt.clone(), nil
}

// Update makes the device a sender or a listener and replaces its application data. Overlapping calls take effect in their order, also
// if ctx ends first. A listener becomes a sender once the members have its key,
// or after 5 s. StartSpeaking does not wait for that. A sender stops encrypting at once, even if the update fails.
func (c *Call) Update(ctx context.Context, isSender bool, applicationData []byte) (Receipt, error) {
	entry, err := newEntry(isSender, applicationData)
	if err != nil {
		return Receipt{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := &operation{entry: entry, cancellation: ctx.Done()}
	if err := c.queueUpdate(update); err != nil {
		return Receipt{}, fmt.Errorf("update: %w", err)
	}
	if c.isListening = !isSender; c.isListening {
		c.cancelStarts()
	}
	c.advance(c.clock.Now())
	// Encrypt checks the own roster entry, and the Reply can arrive before the delta that updates it. Wait for
	// both.
	if err := c.waitUntil(ctx, func() bool {
		return update.isDone && (update.err != nil || c.membership.canSend() == c.membership.isShownAsSender(c.entry))
	}); err != nil {
		return Receipt{}, fmt.Errorf("update: %w", err)
	}
	return update.receipt, update.err
}

// Leave stops encrypting at once, hangs up, and ends the call. It retries until ctx ends; the
// membership then expires with its lease. If ctx has ended already, as at an application's shutdown,
// it tries for 3 s. Decrypt and ExportReceiverKeys keep the keys that the device had, until they
// expire or Close is called.
func (c *Call) Leave(ctx context.Context) (Receipt, error) {
	if ctx.Err() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), shutdownLeaveTimeout)
		defer cancel()
	}
	defer func() {
		if c.connector.ctx.Err() != nil {
			c.connector.goroutines.Wait()
		}
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startLeave()
	c.leaveWaiterCount++
	err := c.waitUntil(ctx, func() bool { return c.leave.isDone })
	if c.leaveWaiterCount--; c.leaveWaiterCount == 0 {
		c.endCall(ErrLeft)
	}
	if err = cmp.Or(err, c.leave.err); err != nil {
		return Receipt{}, fmt.Errorf("leave: %w", err)
	}
	return c.leave.receipt.clone(), nil
}

func (c *Call) startLeave() {
	if c.leave != nil {
		return
	}
	c.leave, c.request = &operation{}, request{id: c.request.id}
	c.revokeExportedKey()
	c.notifyWaiters()
	if c.endErr == nil && (c.membership == nil || !c.membership.isRequested) {
		c.leave.isDone = true
		c.endCall(ErrLeft)
	}
	now := c.clock.Now()
	c.connector.cancelRetryHint(now)
	c.advance(now)
}

// Close drops the connection and the keys without hanging up, and waits for the call's goroutines.
// Unless Leave came first, the membership stays in the roster until its lease expires.
func (c *Call) Close() {
	c.mutex.Lock()
	c.endCall(ErrClosed)
	c.membership, c.membershipStorage = nil, membership{}
	c.lobby = nil
	c.mutex.Unlock()
	c.connector.goroutines.Wait()
}

// Done is closed when the call has ended. GetState then says why.
func (c *Call) Done() <-chan struct{} { return c.connector.ctx.Done() }

// GetMembershipID returns the device's present membership, which changes on a rejoin. It is zero
// until the user ID is known, and after Close.
func (c *Call) GetMembershipID() MembershipID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.membership == nil {
		return MembershipID{}
	}
	return c.membership.id
}

// GetState returns the state now.
func (c *Call) GetState() State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeState(c.clock.Now())
}

// WatchState yields the state now and after each change, and stops after Ended or when ctx ends. A
// slow consumer skips intermediate states.
func (c *Call) WatchState(ctx context.Context) iter.Seq[State] {
	return func(yield func(State) bool) {
		last := c.GetState()
		for yield(last) && last.Phase != Ended {
			c.mutex.Lock()
			err := c.waitUntil(ctx, func() bool { return !c.computeState(c.clock.Now()).isEqual(last) })
			last = c.computeState(c.clock.Now())
			c.mutex.Unlock()
			if err != nil {
				return
			}
		}
	}
}

func (c *Call) computeState(now clock.Time) State {
	if c.endErr != nil {
		return State{Phase: Ended, Reason: c.lastReason, Err: c.endErr}
	}
	isHealthy, err := c.connector.getFailure()
	if c.membership == nil || !c.membership.hasSnapshot {
		return State{Phase: Joining, Reason: c.lastReason, IsMuted: c.entry.IsSender, Err: cmp.Or(err, c.lastRefusal)}
	}
	_, validUntil := c.membership.ring.GetSenderIndex()
	state := State{Phase: Joined, IsMuted: c.membership.ring.IsSender() && now >= validUntil}
	if !isHealthy || !c.isSynchronized && !c.isMoving() {
		state.Phase, state.Err = Reconnecting, cmp.Or(err, c.lastRefusal)
	} else if c.membership.hasLateMember() {
		state.Phase, state.Err = Reconnecting, errLateFrames
	}
	return state
}

// isEqual reports whether two states are equal. It compares errors by their text, because each failed dial returns
// a new value.
func (s State) isEqual(other State) bool {
	isSameErr := (s.Err == nil) == (other.Err == nil) && (s.Err == nil || s.Err.Error() == other.Err.Error())
	return s.Phase == other.Phase && s.IsMuted == other.IsMuted && s.Reason == other.Reason && isSameErr
}

// waitUntil releases c.mutex until isSatisfied returns true, the call ends or ctx ends.
func (c *Call) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for !isSatisfied() {
		if c.endErr != nil {
			return c.endErr
		}
		if err := context.Cause(ctx); err != nil {
			if last := c.computeState(c.clock.Now()).Err; last != nil {
				return fmt.Errorf("%w; last failure: %w", err, last)
			}
			return err
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return nil
}

func (c *Call) notifyWaiters() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// endCall ends the call with cause, unless it has ended already. It stops the goroutines without waiting for them.
func (c *Call) endCall(cause error) {
	if c.endErr != nil {
		return
	}
	c.endErr = cmp.Or(c.failure, cause)
	c.revokeExportedKey()
	c.connector.stop()
	c.notifyWaiters()
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.client.calls = removeElement(c.client.calls, c)
}

// removeElement returns a copy of list without element.
func removeElement[T comparable](list []T, element T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(candidate T) bool { return candidate == element })
}
