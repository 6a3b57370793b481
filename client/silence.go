package client

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// silenceTimeout is how long a keep-alive may go unanswered before a second connection is dialled.
	silenceTimeout = 2500 * time.Millisecond
	// maxSilenceTimeout bounds what the server's pace and the backoff add to it. P6: it leaves 1 s of limits.ResumeGrace.
	maxSilenceTimeout = 4 * time.Second
	// backoffDuration is how long the timeouts are longer after a silence. Its usual cause is packet loss, to which each
	// handshake adds.
	backoffDuration = 30 * time.Second
	// stallTimeout is the duration of a silence from which only a recent answer ends it. P6: after an outage, the server's TCP
	// can retransmit old frames seconds before the device's TCP leaves its own backoff.
	stallTimeout = 1500 * time.Millisecond
)

// silenceDetector decides when a connection is silent: if no byte follows a keep-alive in time, if the server writes
// without having received it, or if the server has not kept its heartbeat interval.
type silenceDetector struct {
	// lastInputAt is the clock.Time of the last received byte, or of the TCP handshake.
	lastInputAt atomic.Int64
	// unansweredAt is when the oldest keep-alive was queued that no received byte has followed, or zero.
	unansweredAt atomic.Int64
	// unreadAt is when the oldest keep-alive was queued that only unsolicited frames have followed, or zero.
	unreadAt atomic.Int64
	// isUplinkStalled is set once the server has lacked that keep-alive for the timeout, or a silence has lasted for stallTimeout.
	isUplinkStalled atomic.Bool
	// isHandlingFrame is set while the reader goroutine processes a frame. It is not reading then, so that time
	// must not count as silence.
	isHandlingFrame atomic.Bool
	// pace and heartbeatInterval are the time.Duration values that the server last stated.
	pace, heartbeatInterval atomic.Int64

	// The connector's mutex guards the fields below. backoff adds to the timeouts until backoffEndsAt.
	backoff       time.Duration
	backoffEndsAt clock.Time
	// networkChangedAt is the time of the last Client.NotifyNetworkChange, or zero.
	networkChangedAt clock.Time
}

func (d *silenceDetector) recordInput(now clock.Time) {
	d.lastInputAt.Store(int64(now))
	d.unansweredAt.Store(0)
}

// recordFrame follows the handling of a frame, which is nil for a heartbeat. An unsolicited frame leaves the timeout
// running, less the frame's own delay, since an answer may be behind it on a slow link.
func (d *silenceDetector) recordFrame(frame *pb.ServerFrame, writtenAt, now clock.Time) {
	d.recordInput(now)
	if unreadAt := clock.Time(d.unreadAt.Load()); frame.GetIsUnsolicited() && unreadAt != 0 {
		unreadDuration := max(writtenAt.Sub(unreadAt), 0)
		d.unansweredAt.Store(int64(now.Add(-unreadDuration)))
		d.isUplinkStalled.CompareAndSwap(false, unreadDuration >= d.getTimeout(unreadAt))
	} else if isLate := frame.GetStamp() != nil && now.Sub(writtenAt) > maxFrameAge; frame != nil && (!isLate || !d.isUplinkStalled.Load()) {
		d.unreadAt.Store(0)
		d.isUplinkStalled.Store(false)
	}
}

func (d *silenceDetector) getTimeout(keepAliveAt clock.Time) time.Duration {
	return min(silenceTimeout+2*time.Duration(d.pace.Load())+d.getBackoff(keepAliveAt), maxSilenceTimeout)
}

func (d *silenceDetector) getLastInputTime() clock.Time { return clock.Time(d.lastInputAt.Load()) }

func (d *silenceDetector) startBackoff(now clock.Time) {
	const span = maxSilenceTimeout - silenceTimeout
	d.backoff, d.backoffEndsAt = span-rand.N(span/2), now.Add(backoffDuration)
}

func (d *silenceDetector) getBackoff(at clock.Time) time.Duration {
	if at < d.backoffEndsAt {
		return d.backoff
	}
	return 0
}

// getSilenceTime returns when the connection counts as silent unless a byte arrives first.
func (d *silenceDetector) getSilenceTime(now clock.Time) clock.Time {
	if d.isUplinkStalled.Load() {
		return now
	}
	isHandlingFrame := d.isHandlingFrame.Load()
	silentAt, inputAt, unansweredAt := never, d.getLastInputTime(), clock.Time(d.unansweredAt.Load())
	if isHandlingFrame {
		inputAt, unansweredAt = now, 0
	}
	if unansweredAt != 0 {
		silentAt = unansweredAt.Add(d.getTimeout(unansweredAt))
	}
	if interval := time.Duration(d.heartbeatInterval.Load()); interval != 0 {
		silentAt = min(silentAt, inputAt.Add(interval+limits.HeartbeatMargin+d.getBackoff(inputAt)))
	}
	if d.networkChangedAt > inputAt {
		silentAt = min(silentAt, d.networkChangedAt.Add(limits.HeartbeatMargin))
	}
	return silentAt
}

// checkSilence reports whether a byte is overdue. It is not if unread data waits in socket: this process is then the one
// that is late, and another connection would only add to its work.
func (d *silenceDetector) checkSilence(now clock.Time, socket net.Conn) bool {
	if now >= d.getSilenceTime(now) && tcp.HasInput(socket) {
		d.recordInput(now)
	}
	return now >= d.getSilenceTime(now)
}

// progressConn treats any received byte as a sign that the connection is alive. It wraps the socket below TLS,
// because one TLS record can take seconds to arrive on a slow link.
type progressConn struct {
	net.Conn
	owner *connection
}

func (c progressConn) Read(chunk []byte) (int, error) {
	size, err := c.Conn.Read(chunk)
	c.owner.silence.recordInput(c.owner.owner.clock.Now())
	return size, err
}

// NotifyNetworkChange tells the client that the device has another network, or has one again. Each call and the lobby then
// test their connection, and dial another if it has not answered after 0.4 s. One without a connection dials at once.
func (c *Client) NotifyNetworkChange() {
	c.mutex.Lock()
	calls := slices.Clone(c.calls)
	c.mutex.Unlock()
	c.lobbyMutex.Lock()
	if c.lobby != nil {
		calls = append(calls, c.lobby.call)
	}
	c.lobbyMutex.Unlock()
	for _, call := range calls {
		call.connector.handleNetworkChange()
	}
}

// handleNetworkChange replaces the dials in progress, which may be on the old network.
func (c *connector) handleNetworkChange() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	c.cancelDials(now)
	c.congestion.reset()
	c.dialAt = now
	if c.active != nil && !c.isSilent.Load() {
		c.active.silence.networkChangedAt, c.keepAliveAt = now, now
	}
	c.wakeBy(now)
}
