package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rollcall/rollcall/client/internal/codec"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// minStandbyDelay keeps the standby's handshake out of a join or a resume. It doubles with each lost standby.
	minStandbyDelay, maxStandbyDelay = time.Second, time.Minute
	// standbyKeepAliveInterval is below the server's idle timeout.
	standbyKeepAliveInterval = 40 * time.Second
)

// standbyState is a call's second connection, to another node, which says when the first one's node is lost.
// The connector's mutex guards it.
type standbyState struct {
	// nodeURL is that of the active connection's node, or empty.
	nodeURL    string
	connection *connection
	// dueAt is the time of the next dial, or of the connection's next keep-alive.
	dueAt clock.Time
	delay time.Duration
}

func (c *connector) setAnsweringNode(nodeURL string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetStandby(nodeURL)
}

func (c *connector) resetStandby(nodeURL string) {
	if c.standby.connection != nil {
		c.standby.connection.close(errSuperseded)
	}
	c.standby = standbyState{nodeURL: nodeURL, delay: minStandbyDelay, dueAt: c.clock.Now().Add(minStandbyDelay + rand.N(minStandbyDelay))}
	c.wakeBy(c.standby.dueAt)
}

// checkStandby returns when to call it again.
func (c *connector) checkStandby(now clock.Time) clock.Time {
	s := &c.standby
	urls := slices.DeleteFunc(c.addresses.ListURLs(), func(url string) bool { return url == s.nodeURL })
	switch {
	case s.nodeURL == "" || len(urls) == 0:
		return never
	case now < s.dueAt:
	case s.connection == nil:
		dialled := &connection{owner: c, serverURL: urls[rand.N(len(urls))], standbyFor: s.nodeURL, startedAt: now, echo: clock.NewEcho(now)}
		dialled.ctx, dialled.close = context.WithCancelCause(c.ctx)
		s.connection, s.dueAt = dialled, now.Add(standbyKeepAliveInterval)
		c.goroutines.Go(func() { c.runStandby(dialled) })
	case s.connection.isWelcomed.Load():
		s.connection.queueKeepAlive(now)
		s.connection.flush()
		s.dueAt = now.Add(standbyKeepAliveInterval)
	default:
		s.connection.close(errSuperseded)
		s.dueAt = never
	}
	return s.dueAt
}

func (c *connector) runStandby(dialled *connection) {
	err := dialled.dial()
	var welcome *pb.Welcome
	if err == nil {
		dialled.flush()
		welcome, err = dialled.awaitMove()
	}
	c.mutex.Lock()
	if s := &c.standby; s.connection == dialled {
		s.connection, s.delay = nil, min(2*s.delay, maxStandbyDelay)
		s.dueAt = c.clock.Now().Add(s.delay + rand.N(s.delay))
		c.wakeBy(s.dueAt)
	}
	c.mutex.Unlock()
	dialled.isWelcomed.Store(false)
	if err != nil || !c.activateConnection(dialled) {
		dialled.close(err)
		return
	}
	c.setAnsweringNode(welcome.GetOwnNodeUrl())
	c.endConnection(dialled, c.readFrames(dialled))
}

// awaitMove returns the connection's Welcome once its node has sent Move.
func (c *connection) awaitMove() (welcome *pb.Welcome, err error) {
	for isMoved := false; !isMoved && err == nil; {
		if err = c.socket.WaitForInput(); err != nil {
			break
		}
		decoder := codec.TakeDecoder()
		var frame *pb.ServerFrame
		frame, _, err = c.readFrame(decoder)
		c.isWelcomed.Store(true)
		for _, message := range frame.GetMessages() {
			if isMoved = isMoved || message.GetMove() != nil; message.GetWelcome() != nil {
				welcome = message.GetWelcome()
			}
		}
		decoder.Release()
	}
	return welcome, err
}
