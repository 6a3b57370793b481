package federation

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	errIdle   = errors.New("neither server requires the link")
	errSilent = errors.New("link is silent")
)

// session implements Link. It owns a reader, a writer, and one goroutine for each lane that has
// received a message. It can move from one connection to another without losing a frame.
type session struct {
	network *Network
	peer    *peer
	handler Handler

	// writable and migrated have capacity 1, and wake the writer and the reader.
	writable, migrated chan struct{}
	// announced, closed and done are closed after HandleLinkUp, by Close, and after HandleLinkDown.
	announced, closed, done chan struct{}
	isClosed                atomic.Bool
	goroutines              sync.WaitGroup
	// instanceChecked is nil, or closed once the peer is not found to be a second copy of its server.
	instanceChecked <-chan struct{}

	inbound [laneCount]inboundLane
	// restrictionSource is the lane whose messages the Handler gets for LaneRestrictions.
	restrictionSource Lane

	// mutex guards the fields below. It is taken after Network.mutex, and never held across I/O.
	mutex sync.Mutex
	// reading and writing precede newest in its chain of successors only during a migration.
	reading, writing, newest *connection
	closeCause               error
	echo                     clock.Echo
	window                   sendWindow
	allowance                eventAllowance
	outbound                 [laneCount]outboundLane
	// pendingFrames are credit and control frames for the next write.
	pendingFrames []byte
	// pendingAck is the latest probe that is not answered yet, or zero.
	pendingAck struct {
		number     int64
		receivedAt clock.Time
	}
	peerDirectoryVersion uint64
	// sentRetained is the result of ListRetained at the last write.
	sentRetained      []*directory.Directory
	isHeartbeatDue    bool
	isRequiredLocally bool
	lastWriteAt       clock.Time
	lastRequiredAt    clock.Time
	// silenceStart is the earliest time from which silence counts.
	silenceStart clock.Time
}

func newSession(n *Network, p *peer, c *connection) *session {
	now := n.options.Clock.Now()
	s := &session{
		network: n, peer: p, handler: n.options.Handler,
		writable: make(chan struct{}, 1), migrated: make(chan struct{}, 1),
		announced: make(chan struct{}), closed: make(chan struct{}), done: make(chan struct{}),
		reading: c, writing: c, newest: c,
		echo:                 c.echo,
		peerDirectoryVersion: c.peerDirectoryVersion,
		isHeartbeatDue:       true,
		lastRequiredAt:       now,
		// The peer's first frame can take a round trip, which is about half of the handshake.
		silenceStart: now.Add(min(now.Sub(c.openedAt)/2, deadSilence)),
	}
	if c.peerHello.GetProtocolVersion() >= limits.RestrictionsLaneVersion {
		s.restrictionSource = LaneRestrictions
	}
	s.window.forgetCapacity()
	if c.verdict == nil {
		s.silenceStart = now // The arbiter's first frame comes with its verdict.
	}
	return s
}

// GetPeerName implements Link.
func (s *session) GetPeerName() string { return s.peer.name }

// GetProtocolVersion returns the LinkHello.protocol_version of the peer.
func (s *session) GetProtocolVersion() uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newest.peerHello.GetProtocolVersion()
}

// acknowledgesKeys is AcknowledgesKeys. Both ends compute the same result from the hellos.
func (s *session) acknowledgesKeys() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newest.peerHello.GetHasOtherNodes() || s.network.options.ConfirmLeadership != nil
}

// Close implements Link.
func (s *session) Close(cause error) {
	if cause == nil {
		cause = errors.New("closed by the server")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasClosed := s.isClosed.Swap(true)
	if wasClosed {
		return
	}
	s.closeCause = cause
	for lane := range s.outbound {
		s.peer.counters.dropCounts[lane][dropClosed].Add(int64(s.outbound[lane].getLength()))
		s.outbound[lane] = outboundLane{}
	}
	close(s.closed)
	// The deadline ends a blocked write. The writer then closes every connection.
	_ = s.writing.SetWriteDeadline(time.Now().Add(closeTimeout))
}

// run delivers the session to the Handler once previousDone, which may be nil, is closed.
func (s *session) run(previousDone <-chan struct{}) {
	defer close(s.done)
	s.goroutines.Go(s.runWriter)
	s.goroutines.Go(func() {
		s.Close(s.runReader())
		s.network.handleSessionClose(s)
	})
	if previousDone != nil {
		<-previousDone
	}
	if !s.isClosed.Load() {
		s.handler.HandleLinkUp(s)
		defer s.handler.HandleLinkDown(s)
	}
	close(s.announced)
	s.goroutines.Wait()
}

// migrateTo takes ownership of c, and continues the session on it.
func (s *session) migrateTo(c *connection) {
	s.mutex.Lock()
	// The arbiter starts a migration only after the last one ended on its side, so that this side
	// is at most one behind.
	isAccepted := !s.isClosed.Load() && (s.reading == s.newest || s.reading.successor == s.newest)
	if isAccepted {
		s.newest.successor, s.newest = c, c
		s.window.forgetCapacity()
	}
	s.mutex.Unlock()
	if !isAccepted {
		c.Close()
		s.Close(fmt.Errorf("%w: a migration began before two earlier ones ended", errProtocol))
	}
	wakeGoroutine(s.writable)
	wakeGoroutine(s.migrated)
}

// advanceConnection moves one direction, s.reading or s.writing, to its successor. The caller holds
// s.mutex.
func advanceConnection(direction **connection) {
	previous := *direction
	*direction = previous.successor
	previous.switchCount++
	if previous.switchCount == 2 {
		previous.Close()
	}
}

// sessionState is a snapshot of a session.
type sessionState struct {
	newest      *connection
	isMigrating bool
	silence     time.Duration
	// offeredRoundTrip is the worst of the recent ones. The others are those of sendWindow.
	offeredRoundTrip                                          time.Duration
	roundTrip, peakRoundTrip, pendingRoundTrip, baseRoundTrip time.Duration
	windowSize                                                int64
	queueSizes                                                laneSizes
	peerDirectoryVersion                                      uint64
}

func (s *session) getState(now clock.Time) sessionState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := sessionState{
		newest: s.newest, isMigrating: s.reading != s.newest || s.writing != s.newest, silence: s.getSilence(now),
		roundTrip: s.window.roundTrip, windowSize: s.window.size, peerDirectoryVersion: s.peerDirectoryVersion,
		peakRoundTrip: s.window.getPeakRoundTrip(now), pendingRoundTrip: s.window.getPendingRoundTrip(s.silenceStart, now), baseRoundTrip: s.window.baseRoundTrip,
	}
	state.offeredRoundTrip = max(state.pendingRoundTrip, s.window.longPeak.getValue(now))
	for lane := range s.outbound {
		state.queueSizes[lane] = s.outbound[lane].queuedCost
	}
	return state
}

func (s *session) getSilence(now clock.Time) time.Duration {
	return now.Sub(max(clock.Time(s.reading.lastReadAt.Load()), s.silenceStart))
}

// checkTimers schedules heartbeats, and returns why the session must close, if it must. After a local
// stall the reader has yet to see what arrived meanwhile, so hasStalled restarts the timers.
func (s *session) checkTimers(now clock.Time, isRequired, hasStalled bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasStalled {
		s.silenceStart = max(s.silenceStart, now.Add(-heartbeatInterval))
	}
	s.isRequiredLocally = isRequired
	if isRequired {
		s.lastRequiredAt = now
	}
	if s.getSilence(now) >= deadSilence {
		// In a starved process, the reader can wait for a thread while these timers run.
		if silence, isKnown := getInputSilence(s.reading); isKnown {
			s.silenceStart = max(s.silenceStart, now.Add(-silence))
		}
	}
	if silence := s.getSilence(now); silence >= deadSilence {
		return fmt.Errorf("%w: nothing received for %v", errSilent, silence.Round(tickInterval))
	}
	if now.Sub(s.lastRequiredAt) >= idleTimeout {
		return errIdle
	}
	if now.Sub(s.lastWriteAt) >= heartbeatInterval || s.network.options.Directory.Get().GetVersion() > s.peerDirectoryVersion {
		s.isHeartbeatDue = true
		wakeGoroutine(s.writable)
	}
	s.sampleAllowance(now)
	return s.window.checkProgress(s.silenceStart, now)
}

// sendControl queues a relay query or offer. Both are repeated, so a blocked writer skips them.
func (s *session) sendControl(control *pb.LinkControl) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pendingFrames) < maxBatchSize {
		s.pendingFrames = appendControl(s.pendingFrames, control)
		wakeGoroutine(s.writable)
	}
}

func wakeGoroutine(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
