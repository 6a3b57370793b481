package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rollcall/rollcall/client/internal/codec"
	"github.com/rollcall/rollcall/client/internal/transport"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	never = keyring.Never

	// keepAliveJitter shortens each interval at random, so that devices that reconnected together drift apart.
	keepAliveJitter = 100 * time.Millisecond
	// keepAliveGrid aligns keep-alives on the server's clock. They then arrive in bursts, and the
	// server wakes once for a burst instead of once for each. A coarser grid overflows a limit on packets.
	keepAliveGrid = 20 * time.Millisecond
	// maxPace bounds the pace that a server can state. P5: a missing key is still requested within 10 s.
	maxPace = time.Second
	// firstRedialJitter spreads the first dial after a connection is lost.
	firstRedialJitter = 250 * time.Millisecond
	// dialSpacing is the time between two dials that get no answer from the server's host. P6: a server accepts a
	// connection at most this and 1.5 round trips after the device has a path to it.
	dialSpacing = limits.RedialInterval / 2
	// connectTimeout is the longest round trip of a connected device. No dial is replaced sooner after its TCP handshake has begun.
	connectTimeout = time.Second
	// firstDialSpacing replaces limits.HandshakeSpacing without a lease. An overloaded server ends a dial after 7 s.
	// P5: a dial that a host has lost with its power is replaced in time.
	firstDialSpacing = 8500 * time.Millisecond
	// hungDialTimeout is the silence of a dial that replaces limits.HandshakeSpacing while the server may have lost a further
	// node. P8: the kernel of a paused one accepts connections.
	hungDialTimeout = time.Second
	// nodeDialSpacing replaces dialSpacing before a URL that the call has not tried yet (RFC 8305).
	nodeDialSpacing = 250 * time.Millisecond
	// firstNodeDialSpacing replaces that before the first connection. A lost site has several of the URLs, and a joiner knows
	// none of them as lost. The first TCP connection cancels the other dials, so a needless one costs no TLS handshake.
	firstNodeDialSpacing = nodeDialSpacing / 2
	// handshakeTimeout ends a dial that no later one has replaced. None replaces the oldest.
	handshakeTimeout = 15 * time.Second
)

var (
	errSilent     = errors.New("the server did not answer a keep-alive in time")
	errSuperseded = errors.New("the server did not complete the handshake in time")

	noObserver Observer
)

// connectionHandler is the Call. The connector holds no lock when it calls a method.
type connectionHandler interface {
	// handleConnect runs when opened has become the active connection, with Hello queued.
	handleConnect(opened *connection)
	// handleFrame must keep only what codec.FrameDecoder.DecodeFrame leaves valid.
	handleFrame(source *connection, frame *pb.ServerFrame, dating clock.Dating)
	// handleDialError runs for each dial that fails by itself.
	handleDialError(err error)
	// handleTimer runs at the time of setTimer, and when the result of getFailure may have changed.
	handleTimer()
}

// connector keeps one call connected: it dials, sends keep-alives, detects silence and runs the
// call's timer. Its checks take no lock that cryptography or the application can hold, so neither
// delays a keep-alive.
type connector struct {
	options   *Options
	clock     clock.Clock
	addresses *transport.AddressBook
	observer  atomic.Pointer[Observer]
	handler   connectionHandler
	ctx       context.Context
	cancel    context.CancelFunc
	// goroutines counts the dials, the readers, the writers and the timer.
	goroutines sync.WaitGroup
	// isSilent is true while active has not answered in time.
	isSilent   atomic.Bool
	congestion congestionBackoff
	// resumeMark gives dials priority on the server. It is the last one received, or nil.
	resumeMark atomic.Pointer[pb.ResumeMark]

	// mutex guards the fields below. It may be taken under Call.mutex, and connection.mutex under it.
	mutex  sync.Mutex
	active *connection
	// previous is a silent connection that active replaced. It gets keep-alives until active has
	// been read from, because a device that only stops reading must keep its lease.
	previous *connection
	// moveTarget gets keep-alives from its resume until the end of its move.
	moveTarget *connection
	// dials are the handshakes in progress, oldest first: those of the last connectTimeout, and at most two more for each URL.
	dials []*connection
	// history has what the call has dialled or lost since a connection last answered.
	history transport.History
	sweep   sweep
	// mayHaveLease is true from a connection on, unless its Join is shed. Without a lease to lose, dials can be rare.
	mayHaveLease bool
	hasConnected bool
	// queuedDuration is how long the server has left this call's first dials without an answer.
	queuedDuration time.Duration
	// firstQueuedDialEndedAt is when queuedDuration last rose from zero.
	firstQueuedDialEndedAt clock.Time
	// cancelSignalWait ends awaitRedialSignal.
	cancelSignalWait func()
	// redialInterval is what the lost connection last stated, or zero. hasRedialPhase is set by the first refusal since.
	redialInterval time.Duration
	hasRedialPhase bool
	// lastErr is why the last connection or dial failed.
	lastErr                error
	dialAt, keepAliveAt    clock.Time
	timerAt, sleepingUntil clock.Time
	isTimerRunning         bool
	// silenceChangedAt is when runChecks last changed isSilent.
	silenceChangedAt clock.Time
	// stopSleep cancels the runChecks at sleepingUntil.
	stopSleep func()
}

func (c *connector) initialize(client *Client, handler connectionHandler) {
	*c = connector{
		options: &client.options, clock: client.options.Clock, addresses: client.addresses, handler: handler,
		timerAt: never, sleepingUntil: never, stopSleep: func() {}, cancelSignalWait: func() {},
	}
	c.observer.Store(&noObserver)
	c.ctx, c.cancel = context.WithCancel(context.Background())
}

// stop closes every connection. No goroutine is added to c.goroutines afterwards, except by one of them.
func (c *connector) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sleepingUntil = 0 // wakeBy then starts no timer.
	c.stopSleep()
	c.cancel()
}

// runChecks starts what is due, and sets the timer for its next run.
func (c *connector) runChecks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		now := c.clock.Now()
		c.sleepUntil(now, min(c.checkConnection(now), c.checkTimer(now)))
	}
}

// sleepUntil needs c.mutex. It starts a new timer, because resetting one makes the runtime scan all of them.
func (c *connector) sleepUntil(now, at clock.Time) {
	c.stopSleep()
	c.sleepingUntil, c.stopSleep = at, clock.AfterFunc(c.clock, at.Sub(now), c.runChecks)
}

// checkConnection sends the keep-alive and starts the dial that are due, and returns when to check again.
func (c *connector) checkConnection(now clock.Time) clock.Time {
	isSilent := c.active != nil && c.active.silence.checkSilence(now, c.active.raw)
	wasSilent := c.isSilent.Swap(isSilent)
	if wasSilent != isSilent {
		c.timerAt, c.keepAliveAt, c.silenceChangedAt = now, min(c.keepAliveAt, now.Add(limits.RedialInterval)), now
	}
	if isSilent && now.Sub(c.silenceChangedAt) >= stallTimeout {
		c.active.silence.isUplinkStalled.Store(true)
	}
	isHealthy := c.active != nil && !isSilent
	if wasSilent && isHealthy {
		c.active.silence.startBackoff(now)
	}
	if now >= c.keepAliveAt {
		for _, open := range [...]*connection{c.active, c.previous, c.moveTarget} {
			if open != nil {
				open.queueKeepAlive(now)
				open.flush()
			}
		}
		// Silence does not shorten the interval: its usual cause is an overloaded server or network.
		c.keepAliveAt = drawKeepAliveTime(now)
		if isHealthy {
			c.keepAliveAt = c.active.alignKeepAlive(c.keepAliveAt)
		}
	}
	if isHealthy {
		c.cancelDials(now)
		return min(c.keepAliveAt, c.active.silence.getSilenceTime(now))
	}
	return min(c.keepAliveAt, c.checkDials(now))
}

func drawKeepAliveTime(now clock.Time) clock.Time {
	return now.Add(limits.KeepAliveInterval - rand.N(keepAliveJitter))
}

// checkDials starts the dial that the regular schedule or the sweep has made due, and returns when to check again.
func (c *connector) checkDials(now clock.Time) clock.Time {
	c.sweep.resume(now)
	regularAt := c.dialAt
	if count := len(c.dials); count > 0 && c.dials[count-1].isReached {
		regularAt = max(regularAt, c.getHandshakeDeadline(c.dials[count-1]))
	}
	sweepURL, sweepAt := c.sweep.findNextDial(c.listUncoveredURLs())
	if at := min(regularAt, sweepAt); now < at {
		return at
	}
	// If an answer is unread, this process is the one that is late, and another handshake would only add to its work.
	if slices.ContainsFunc(c.dials, func(dialled *connection) bool { return dialled.isReached && tcp.HasInput(dialled.raw) }) {
		return now.Add(sweepSpacing)
	}
	if c.active != nil {
		c.avoidNode(c.active)
	}
	urls := c.addresses.ListURLs(c.history...)
	dialled := &connection{owner: c, serverURL: urls[0], history: c.history, hasAlternative: len(urls) > 1, startedAt: now, replaceableAt: never, echo: clock.NewEcho(now)}
	if now >= sweepAt {
		dialled.serverURL, dialled.isSweepDial = sweepURL, true
	}
	if at := c.congestion.getEarliestDialTime(dialled.serverURL); now < at {
		return at
	}
	c.startDial(dialled, now)
	return c.checkDials(now)
}

// listUncoveredURLs returns the URLs for the sweep. A dial with a TCP connection covers its URL, since it completes when the node does run.
func (c *connector) listUncoveredURLs() []string {
	urls := c.addresses.ListURLs(c.history...)
	if len(urls) == 1 || !c.mayHaveLease && c.queuedDuration > 0 {
		return nil // The regular schedule dials an only URL in time, and a joiner must spare an overloaded server.
	}
	var covered []string
	for _, dialled := range c.dials {
		if dialled.isReached {
			covered = append(append(covered, dialled.serverURL), c.addresses.ListAliases(dialled.serverURL)...)
		}
	}
	return slices.DeleteFunc(urls, func(serverURL string) bool { return slices.Contains(covered, serverURL) })
}

// startDial also cancels the dials that next replaces.
func (c *connector) startDial(next *connection, now clock.Time) {
	for index, dialled := range c.dials {
		isReplaced := index > 0 && now >= dialled.replaceableAt && (!dialled.isReached || dialled.serverURL == next.serverURL)
		if isReplaced || now >= dialled.startedAt.Add(handshakeTimeout) {
			c.cancelDial(dialled)
			c.lastErr = errSuperseded
		}
	}
	c.cancelSignalWait()
	c.congestion.recordDial(next, now)
	c.avoidNode(next)
	c.sweep.lastDialAt, next.previouslyCoveredAt = now, c.sweep.coveredAt[next.serverURL]
	c.sweep.coverURLs(now, next.serverURL)
	next.ctx, next.close = context.WithCancelCause(c.ctx)
	c.dials, c.dialAt = append(c.dials, next), now.Add(dialSpacing)
	if c.hasUntriedURL() {
		c.dialAt = now.Add(nodeDialSpacing)
		if !c.hasConnected {
			c.dialAt = now.Add(firstNodeDialSpacing)
		}
	}
	c.goroutines.Go(func() { c.runDial(next) })
}

// avoidNode moves every known address of the node of tried to the back. Its own URL is last, so that aliases alternate.
func (c *connector) avoidNode(tried *connection) {
	addresses := append(c.addresses.ListAliases(tried.serverURL), tried.serverURL, tried.ipAddress)
	c.addresses.Avoid(addresses...)
	c.history = c.history.Append(addresses...)
}

// hasUntriedURL reports whether the server has a URL that the call has neither dialled nor lost since its last answer.
func (c *connector) hasUntriedURL() bool {
	return !slices.Contains(c.history, c.addresses.ListURLs(c.history...)[0])
}

// getHandshakeDeadline returns until when the regular schedule leaves the newest dial alone once it has its TCP connection.
func (c *connector) getHandshakeDeadline(newest *connection) clock.Time {
	isOnlyDial, lostNodeCount, minoritySize := len(c.dials) == 1, len(c.dials)-1, len(c.addresses.ListURLs())/2
	if c.active != nil {
		lostNodeCount++
	}
	// Heartbeats show that a single URL has several nodes, and its load balancer may select the lost one again.
	hasBalancer := minoritySize == 0 && c.active != nil && c.active.silence.heartbeatInterval.Load() != 0
	// A device whose connection was reset has time for one longer wait, and dials together with thousands of others.
	wasReset := c.mayHaveLease && c.active == nil && isOnlyDial
	isOutageNew := newest.startedAt < c.sweep.startedAt.Add(sweepInterval)
	switch {
	case isOutageNew && (lostNodeCount < minoritySize && !wasReset || hasBalancer && isOnlyDial):
		return min(newest.silence.getLastInputTime().Add(hungDialTimeout), newest.startedAt.Add(limits.HandshakeSpacing))
	case !c.mayHaveLease && !newest.hasAlternative:
		return newest.startedAt.Add(firstDialSpacing)
	}
	return newest.startedAt.Add(limits.HandshakeSpacing)
}

// startConnectTimeout follows the token function and the DNS lookup of dialled, which may each take longer than connectTimeout.
func (c *connector) startConnectTimeout(dialled *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	dialled.replaceableAt = c.clock.Now().Add(connectTimeout)
}

// recordTCPConnection cancels the regular dials that have none yet, each of which would cost another handshake.
func (c *connector) recordTCPConnection(reached *connection, ipAddress string, hasAlternative bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reached.ctx.Err() != nil {
		return
	}
	reached.isReached, reached.ipAddress, reached.hasAlternative = true, ipAddress, reached.hasAlternative || hasAlternative
	now := c.clock.Now()
	reached.silence.recordInput(now)
	if reached.isMoveTarget {
		return
	}
	c.congestion.recordTCPConnection(reached, now)
	reached.replaceableAt = reached.startedAt.Add(limits.HandshakeSpacing)
	c.avoidNode(reached)
	for _, dialled := range c.dials {
		if !dialled.isReached && !dialled.isSweepDial {
			c.cancelDial(dialled)
			// P6: a dial that has had less than a round trip covers nothing, but the one before it still does.
			if now < dialled.replaceableAt {
				c.sweep.coveredAt[dialled.serverURL] = min(c.sweep.coveredAt[dialled.serverURL], dialled.previouslyCoveredAt)
			}
		}
	}
}

func (c *connector) cancelDial(dialled *connection) {
	dialled.close(errSuperseded)
	c.dials = removeElement(c.dials, dialled)
	if dialled.isReached {
		c.sweep.coverURLs(c.clock.Now(), dialled.serverURL)
	}
}

func (c *connector) cancelDials(now clock.Time) {
	for _, dialled := range c.dials {
		c.cancelDial(dialled)
	}
	c.sweep.pause(now)
}

// checkTimer runs the call's timer on its own goroutine, since that waits for the call's lock.
func (c *connector) checkTimer(now clock.Time) clock.Time {
	if c.isTimerRunning {
		return never
	}
	if now >= c.timerAt {
		c.timerAt, c.isTimerRunning = never, true
		c.goroutines.Go(func() {
			c.handler.handleTimer()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.isTimerRunning = false
			c.wakeBy(c.timerAt)
		})
	}
	return c.timerAt
}

// scheduleChecks has runChecks compute the time of its next run again.
func (c *connector) scheduleChecks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wakeBy(c.clock.Now())
}

// wakeBy needs c.mutex.
func (c *connector) wakeBy(at clock.Time) {
	if at < c.sleepingUntil {
		c.sleepUntil(c.clock.Now(), at)
	}
}

// setTimer replaces the time of the next handleTimer, unless that is due already.
func (c *connector) setTimer(now, at clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timerAt > now {
		c.timerAt = at
		c.wakeBy(at)
	}
}

var dnsLabelPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// setResumeMark counts a text that is no DNS label as empty. It could add headers to a dial, or exceed the size of an ALPN name.
func (c *connector) setResumeMark(mark *pb.ResumeMark) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mayHaveLease = mark.GetText() != ""
	if !dnsLabelPattern.MatchString(mark.GetText()) {
		mark = nil
	}
	c.resumeMark.Store(mark)
}

// postponeDial applies a server's retry hint. One of up to limits.RedialInterval concerns only its node, and does not delay the sweep.
func (c *connector) postponeDial(until clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialAt = max(c.dialAt, until)
	if until > c.clock.Now().Add(limits.RedialInterval) {
		c.sweep.startedAt = max(c.sweep.startedAt, until)
	}
}

// cancelRetryHint undoes postponeDial.
func (c *connector) cancelRetryHint(now clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if latest := now.Add(limits.RedialInterval); c.dialAt > latest {
		c.dialAt, c.sweep.startedAt = latest, min(c.sweep.startedAt, now)
		c.wakeBy(latest)
	}
}

// requestKeepAlive sends an extra keep-alive, unless it would only wait behind an unanswered one.
func (c *connector) requestKeepAlive(now clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active != nil && c.active.silence.unansweredAt.Load() != 0 {
		return
	}
	c.keepAliveAt = now
	c.wakeBy(now)
}

// getFailure reports whether there is a responsive connection, and otherwise the last failure.
func (c *connector) getFailure() (isHealthy bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.active == nil:
		return false, c.lastErr
	case c.isSilent.Load():
		return false, errSilent
	}
	return true, nil
}

// runDial leaves the connection to a new goroutine, which frees the large stack of the TLS handshake.
func (c *connector) runDial(dialled *connection) {
	err := dialled.dial()
	if err == nil && c.activateConnection(dialled) {
		c.goroutines.Go(func() { c.endConnection(dialled, c.readFrames(dialled)) })
		return
	}
	if err != nil && dialled.ctx.Err() == nil {
		c.handler.handleDialError(err)
	}
	_, isOverloaded := errors.AsType[*ServerError](err)
	keepsSocket := isOverloaded && dialled.raw != nil && dialled.detachSocket()
	c.endConnection(dialled, err)
	if keepsSocket {
		c.awaitRedialSignal(dialled.raw)
	}
}

// awaitRedialSignal ends the backoff if the server writes to socket, whose dial it has refused for an overload. It closes socket.
func (c *connector) awaitRedialSignal(socket net.Conn) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c.mutex.Lock()
	c.cancelSignalWait()
	c.cancelSignalWait = cancel
	c.mutex.Unlock()
	// A proxy's status 429 can have a body, which is no signal.
	input := make([]byte, len(limits.RedialSignal))
	if size, _ := socket.Read(input); string(input[:size]) != limits.RedialSignal {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ctx.Err() == nil {
		c.congestion.reset()
		c.dialAt = c.clock.Now()
		c.wakeBy(c.dialAt)
	}
}

func (c *connector) endConnection(dialled *connection, err error) {
	err = dialled.explainFailure(err)
	dialled.close(err)
	wasActive := c.forgetConnection(dialled, err)
	if observe := c.observer.Load().ConnectionDown; wasActive && observe != nil {
		observe(err)
	}
}

// activateConnection makes opened the active connection, unless its dial was cancelled.
func (c *connector) activateConnection(opened *connection) bool {
	c.mutex.Lock()
	if opened.ctx.Err() != nil {
		c.mutex.Unlock()
		return false
	}
	c.dials = removeElement(c.dials, opened)
	now := c.clock.Now()
	c.cancelDials(now)
	replaced := c.active
	c.mayHaveLease, c.hasConnected = true, true
	if replaced != nil {
		opened.silence.startBackoff(opened.startedAt)
	}
	if replaced != nil && replaced.isWelcomed.Load() && c.previous == nil {
		c.previous = replaced
	} else if replaced != nil {
		replaced.close(errSilent)
	}
	opened.silence.unansweredAt.Store(int64(now))
	opened.activatedAt = now
	c.isSilent.Store(false)
	// The call's Join extends the lease, so the first keep-alive can wait.
	c.active = opened
	if c.previous == nil {
		c.keepAliveAt = drawKeepAliveTime(now)
	}
	c.wakeBy(opened.silence.getSilenceTime(now))
	c.mutex.Unlock()

	observer := c.observer.Load()
	if replaced != nil && observer.ConnectionDown != nil {
		observer.ConnectionDown(errSilent)
	}
	if observer.ConnectionUp != nil {
		observer.ConnectionUp()
	}
	c.handler.handleConnect(opened)
	opened.flush()
	return true
}

func (c *connector) readFrames(source *connection) error {
	for {
		if err := source.socket.WaitForInput(); err != nil {
			return err
		}
		decoder := codec.TakeDecoder()
		frame, dating, err := source.readFrame(decoder)
		if err != nil {
			return err
		}
		source.silence.isHandlingFrame.Store(true)
		isFirst := !source.isWelcomed.Swap(true)
		if frame.GetStamp() != nil {
			c.congestion.recordFrame(source.getRequestTime(frame, isFirst), dating.WrittenAt, c.clock.Now())
		}
		if isFirst || c.isSilent.Load() && !frame.GetIsUnsolicited() {
			c.recordAnswer(source)
			// P6: until it is echoed, the server dates frames by the WebSocket upgrade, which a slow dial may have read late.
			if now := c.clock.Now(); isFirst && now.Sub(source.startedAt) >= limits.KeepAliveInterval {
				c.requestKeepAlive(now)
			}
		}
		if frame != nil {
			c.handler.handleFrame(source, frame, dating)
		}
		c.finishFrame(source, frame, dating.WrittenAt)
		decoder.Release()
	}
}

// finishFrame passes a handled frame to the silence detector, and schedules the check that this makes due.
func (c *connector) finishFrame(source *connection, frame *pb.ServerFrame, writtenAt clock.Time) {
	detector := &source.silence
	if !c.isSilent.Load() && (!frame.GetIsUnsolicited() || detector.unreadAt.Load() == 0) {
		detector.recordFrame(frame, writtenAt, c.clock.Now())
		detector.isHandlingFrame.Store(false)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	detector.recordFrame(frame, writtenAt, c.clock.Now())
	detector.isHandlingFrame.Store(false)
	c.wakeBy(0)
}

// recordAnswer ends the search for a better connection once the active one has delivered a frame.
func (c *connector) recordAnswer(source *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if source != c.active {
		return
	}
	c.addresses.Prefer(source.serverURL, source.ipAddress)
	c.history = nil
	if c.previous != nil {
		c.previous.close(errSilent)
		c.previous = nil
	}
	if c.isSilent.Load() {
		c.wakeBy(0)
	}
}

// drawRedialDelay keeps the devices of a restarting server evenly spread over its redial interval.
func (c *connector) drawRedialDelay(refused *connection) time.Duration {
	switch {
	case c.redialInterval == 0 || refused.hasAlternative || refused.isReached:
		return limits.RedialInterval - rand.N(dialSpacing)
	case c.hasRedialPhase:
		return c.redialInterval
	}
	c.hasRedialPhase = true
	return rand.N(c.redialInterval)
}

func (c *connector) forgetConnection(ended *connection, cause error) (wasActive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	if remaining := removeElement(c.dials, ended); len(remaining) < len(c.dials) {
		c.dials, c.lastErr, c.timerAt = remaining, cause, now
		if ended.isReached {
			c.sweep.coverURLs(now, ended.serverURL)
		}
		if errors.Is(cause, syscall.ECONNREFUSED) {
			c.congestion.reset() // P6: the server is restarting.
		}
		// The path works, so the next dial is in time for a server that starts.
		if (ended.isReached || errors.Is(cause, syscall.ECONNREFUSED)) && !c.hasUntriedURL() {
			c.dialAt = max(c.dialAt, ended.startedAt.Add(c.drawRedialDelay(ended)))
		}
		// An overloaded server pays for each accept, so waiting joiners must dial less as they become more.
		if waited := now.Sub(ended.startedAt); !c.mayHaveLease && ended.isReached && waited > limits.HandshakeSpacing {
			// P5: the first such dial, and those that end with it, are no evidence of an overload. The restart of a paused
			// server ends them too, and so does a change of the network.
			if c.queuedDuration == 0 {
				c.firstQueuedDialEndedAt = now
			}
			c.queuedDuration += waited
			if now.Sub(c.firstQueuedDialEndedAt) > limits.RedialInterval {
				c.dialAt = max(c.dialAt, now.Add(rand.N(min(2*c.queuedDuration, limits.MaxFirstDialBackoff))))
			}
		}
	}
	if ended == c.previous {
		c.previous = nil
	}
	wasActive = ended == c.active
	if wasActive {
		c.active, c.lastErr, c.timerAt = nil, cause, now
		if ended.isWelcomed.Load() {
			c.congestion.reset() // P6, P8: the node may have ended.
		}
		c.redialInterval, c.hasRedialPhase = time.Duration(ended.redialInterval.Load()), false
		if c.ctx.Err() == nil {
			c.avoidNode(ended)
		}
		if len(c.dials) == 0 {
			c.dialAt = max(c.dialAt, now.Add(rand.N(firstRedialJitter)))
		}
	}
	c.wakeBy(now)
	return wasActive
}
