// Package memnet is an in-memory TCP-like network with latency, bandwidth, packet limits, cuts and host failures.
//
// It keeps no goroutine and waits only on channels and timers, so it runs on the virtual time of
// testing/synctest. Create the Network inside the bubble. Addresses are "host:port", where host is
// the name given to GetHost. Everything is safe for concurrent use.
package memnet

import (
	"sync"
	"time"
)

// DefaultBufferSize is the Conditions.BufferSize that zero stands for.
const DefaultBufferSize = 8 << 20

// Conditions describes one direction between two hosts.
type Conditions struct {
	// Latency is the one-way delay.
	Latency time.Duration
	// BytesPerSecond caps all connections together, which share one queue. Zero means no cap.
	BytesPerSecond int
	// BufferSize bounds the bytes of one connection that are written and not yet read.
	BufferSize int
}

// Network is a set of hosts.
type Network struct {
	// mutex guards the Network and all its hosts, paths, listeners and connections.
	mutex    sync.Mutex
	defaults Conditions
	hosts    map[string]*Host
	paths    map[[2]string]*path
}

// path is one direction between two hosts.
type path struct {
	conditions Conditions
	isCut      bool
	// busyUntil is when the last queued byte leaves a path that has a bandwidth cap.
	busyUntil time.Time
	pipes     map[*pipe]struct{}
}

// New returns a Network in which every pair of hosts starts with the conditions defaults.
func New(defaults Conditions) *Network {
	return &Network{defaults: defaults, hosts: map[string]*Host{}, paths: map[[2]string]*path{}}
}

// GetHost returns the host name, and creates it on first use.
func (n *Network) GetHost(name string) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.hosts[name] == nil {
		n.hosts[name] = &Host{network: n, name: name, listeners: map[int]*listener{}, conns: map[*conn]struct{}{}, lastPort: firstEphemeralPort}
	}
	return n.hosts[name]
}

// SetConditions applies conditions to later writes between hosts a and b, in both directions.
func (n *Network) SetConditions(a, b string, conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getPath(a, b).conditions, n.getPath(b, a).conditions = conditions, conditions
}

// CutOneWay silently holds everything from host from to host to, including what is in flight. Dials
// in either direction hang, but data on existing connections still flows the other way.
func (n *Network) CutOneWay(from, to string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	cutPath, now := n.getPath(from, to), time.Now()
	cutPath.isCut, cutPath.busyUntil = true, time.Time{}
	for p := range cutPath.pipes {
		p.holdSegments(now)
	}
}

// Cut is CutOneWay in both directions.
func (n *Network) Cut(a, b string) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// Heal ends the cuts between hosts a and b, and delivers what they held.
func (n *Network) Heal(a, b string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getPath(a, b).releaseSegments()
	n.getPath(b, a).releaseSegments()
}

// HealAll ends every cut.
func (n *Network) HealAll() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, healed := range n.paths {
		healed.releaseSegments()
	}
}

func (n *Network) getPath(from, to string) *path {
	key := [2]string{from, to}
	if n.paths[key] == nil {
		n.paths[key] = &path{conditions: n.defaults, pipes: map[*pipe]struct{}{}}
	}
	return n.paths[key]
}

func (p *path) releaseSegments() {
	p.isCut = false
	for held := range p.pipes {
		held.releaseSegments()
	}
}

// scheduleArrival queues size bytes, and returns when they arrive, or the zero time during a cut.
func (p *path) scheduleArrival(size int) time.Time {
	if p.isCut {
		return time.Time{}
	}
	departure := time.Now()
	if rate := p.conditions.BytesPerSecond; rate > 0 {
		if p.busyUntil.After(departure) {
			departure = p.busyUntil
		}
		departure = departure.Add(time.Duration(size) * time.Second / time.Duration(rate))
		p.busyUntil = departure
	}
	return departure.Add(p.conditions.Latency)
}

// condition is a condition variable of Network.mutex whose waits can time out.
type condition struct{ changed chan struct{} }

func (c *condition) wakeAll() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// waitForChange releases n.mutex until c is woken, done is closed, or the earliest of times that is
// not zero has come.
func (n *Network) waitForChange(c *condition, done <-chan struct{}, times ...time.Time) {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	n.mutex.Unlock()
	defer n.mutex.Lock()

	var earliest time.Time
	for _, candidate := range times {
		if !candidate.IsZero() && (earliest.IsZero() || candidate.Before(earliest)) {
			earliest = candidate
		}
	}
	var expired <-chan time.Time
	if !earliest.IsZero() {
		timer := time.NewTimer(time.Until(earliest))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-changed:
	case <-expired:
	case <-done:
	}
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }
