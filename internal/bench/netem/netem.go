// Package netem emulates the network between servers on stream connections: delay with jitter,
// bandwidth caps and cuts.
//
// A cut behaves like dropped packets under TCP. Bytes and closes are held until it ends, nothing
// is reset, and a new connection makes no progress. Order is preserved on each connection.
package netem

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// Path is one direction between two servers. All their connections share its bandwidth cap.
type Path struct {
	timeline atomic.Pointer[fault.LinkTimeline]
	clock    *runclock.Clock
	// SentByteCount counts the bytes that the sending server has written.
	SentByteCount atomic.Int64

	mutex  sync.Mutex // guards the fields below
	random *rand.Rand
	// busyUntil is when the bytes accepted so far have passed the cap.
	busyUntil time.Duration
}

// NewPath returns a path that follows timeline and draws its jitter from random.
func NewPath(timeline fault.LinkTimeline, clock *runclock.Clock, random *rand.Rand) *Path {
	p := &Path{clock: clock, random: random, busyUntil: clock.GetElapsed()}
	p.SetTimeline(timeline)
	return p
}

// SetTimeline replaces the timeline by one with a further fault.
func (p *Path) SetTimeline(timeline fault.LinkTimeline) { p.timeline.Store(&timeline) }

// HasCap reports whether the path's bandwidth is capped at any time.
func (p *Path) HasCap() bool { return p.timeline.Load().HasCap() }

// transmitBytes accounts for byteCount bytes sent now. It returns how long they wait for the cap,
// and how long they then travel.
func (p *Path) transmitBytes(byteCount int) (queueing, delay time.Duration) {
	now := p.clock.GetElapsed()
	state := p.timeline.Load().GetState(now)
	p.SentByteCount.Add(int64(byteCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state.BytesPerSecond > 0 {
		// The sender's timer fires late, so it keeps a little credit or it would never reach the cap.
		const maxCredit = 2 * time.Millisecond
		p.busyUntil = max(p.busyUntil, now-maxCredit) + time.Duration(float64(byteCount)/state.BytesPerSecond*1e9)
		queueing = max(p.busyUntil-now, 0)
	}
	return queueing, state.Delay + time.Duration(p.random.Int64N(int64(state.Jitter)+1))
}

// getReadSize returns how much to read at once, so that a capped path sends in small packets.
func (p *Path) getReadSize() int {
	const packetSize, packetsPerSecond = 1460, 200
	rate := p.timeline.Load().GetState(p.clock.GetElapsed()).BytesPerSecond
	if rate == 0 {
		return maxReadSize
	}
	return min(max(int(rate/packetsPerSecond), packetSize), maxReadSize)
}

// waitUntilUncut blocks while the path is cut, and then for one delay if it was. It returns false
// if ctx ends first.
func (p *Path) waitUntilUncut(ctx context.Context) bool {
	for {
		now := p.clock.GetElapsed()
		uncutTime := p.timeline.Load().GetUncutTime(now)
		if uncutTime == now {
			return true
		}
		if !sleep(ctx, uncutTime-now+p.timeline.Load().GetState(uncutTime).Delay) {
			return false
		}
	}
}

// Link emulates the connections that one server opens to another.
type Link struct {
	// Outbound leads from the dialling server to the target, and Inbound leads back.
	Outbound, Inbound *Path
	DialTarget        func(context.Context) (net.Conn, error)
}

// Serve forwards every connection of listener until ctx ends, and closes listener.
func (l *Link) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return err
		}
		connections.Go(func() { l.Forward(ctx, connection) })
	}
}

// Forward connects dialer to the target, and returns when both are closed.
func (l *Link) Forward(ctx context.Context, dialer net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { dialer.Close() })

	// The TCP handshake needs one round trip. A dial that is abandoned meanwhile never arrives.
	_, outboundDelay := l.Outbound.transmitBytes(0)
	_, inboundDelay := l.Inbound.transmitBytes(0)
	outbound := newPipe(l.Outbound)
	handshakeContext, abandonHandshake := context.WithCancel(ctx)
	goroutines.Go(func() {
		outbound.readFrom(ctx, dialer)
		abandonHandshake()
	})
	if !sleep(ctx, outboundDelay+inboundDelay) || !l.Outbound.waitUntilUncut(handshakeContext) || !l.Inbound.waitUntilUncut(handshakeContext) {
		return
	}
	target, err := l.DialTarget(ctx)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })

	inbound := newPipe(l.Inbound)
	goroutines.Go(func() { inbound.readFrom(ctx, target) })
	goroutines.Go(func() {
		inbound.writeTo(ctx, dialer)
		cancel()
	})
	if sleep(ctx, outboundDelay) {
		outbound.writeTo(ctx, target)
	}
	// The target has now seen the close. The dialer may still read what is in flight.
	target.Close()
	<-ctx.Done()
}

// sleep returns false if ctx ends within duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	return runclock.Sleep(ctx, duration) == nil
}
