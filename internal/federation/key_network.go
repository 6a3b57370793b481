package federation

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/scrape"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// maxAcceptedKeyLinkCount bounds the key links from one server. Each of its nodes has one, and two while it replaces that.
const maxAcceptedKeyLinkCount = 128

var (
	errNoKeyLinks  = errors.New("this node takes no key links now")
	errSlowKeyLink = fmt.Errorf("the round trip of the direct path is at least %v", maxKeyLinkRoundTrip)
)

// KeyHandler gets the messages of one key link.
type KeyHandler interface {
	// HandleMessage takes ownership of message. An error closes the link.
	HandleMessage(message []byte, writtenAt clock.Time) error
	// HandleSealed is HandleMessage for LaneSealed.
	HandleSealed(message []byte, writtenAt clock.Time) error
	// Close follows the last message.
	Close()
}

// KeyOptions are what a KeyNetwork needs beyond Options. The functions must not block.
type KeyOptions struct {
	// AddLink is called for each new link, on which send queues a message for LaneKeys, and sendSealed for LaneSealed.
	AddLink func(peerName string, isDialed bool, send, sendSealed func(message []byte) bool) KeyHandler
	// IsAccepting reports whether this node should end the key links of peers. While it is false, they fail over to another node.
	IsAccepting func() bool
	// CountNodes returns the number of this server's nodes, whose links to one peer share the window of a single link.
	CountNodes func() int
}

// KeyNetwork keeps the key links of one node: further links, which carry only LaneKeys and LaneSealed, and need no leader at either end. A node
// dials one to each peer that it has keys for, and whichever of the peer's nodes gets the connection ends it. It is safe for
// concurrent use.
type KeyNetwork struct {
	options KeyOptions
	// network does the handshakes, and never runs.
	network    *Network
	goroutines sync.WaitGroup

	// mutex guards the fields below, and each keyDialer and keyLink. It precedes the mutex of network.
	mutex sync.Mutex
	// ctx is nil unless Run is running.
	ctx     context.Context
	links   map[*keyLink]struct{}
	dialers map[string]*keyDialer
	// acceptedCounts has the number of accepted links by peer name.
	acceptedCounts map[string]int
}

// keyLink is one open key link. It implements Handler for its session.
type keyLink struct {
	keys    *KeyNetwork
	session *session
	// dialer is nil for an accepted link.
	dialer  *keyDialer
	handler KeyHandler
	// sentAt is the clock.Time of the last message. unansweredSince is about that of the first since the last read, or zero.
	sentAt           atomic.Int64
	unansweredSince  clock.Time
	checkedDirectory *directory.Directory
}

// NewKeyNetwork returns a KeyNetwork that does nothing until Run. Of options it uses the server's identity, the directory, the
// addresses, Clock, Dial, Logger and Registerer.
func NewKeyNetwork(options Options, keyOptions KeyOptions) *KeyNetwork {
	k := &KeyNetwork{options: keyOptions, network: New(options), links: map[*keyLink]struct{}{}, dialers: map[string]*keyDialer{}, acceptedCounts: map[string]int{}}
	k.network.carriesOnlyKeys = true
	if options.Registerer != nil {
		options.Registerer.MustRegister(scrape.Collector(k.collectMetrics))
	}
	return k
}

// Run keeps the links until ctx ends, and returns after the last KeyHandler.Close.
func (k *KeyNetwork) Run(ctx context.Context) {
	timeSource := k.network.options.Clock
	k.mutex.Lock()
	k.ctx = ctx
	k.mutex.Unlock()
	for previous := timeSource.Now(); clock.WaitForTick(ctx, timeSource, tickInterval) == nil; {
		now := timeSource.Now()
		k.checkLinks(now, now.Sub(previous) > tickInterval+stallThreshold)
		previous = now
	}
	k.mutex.Lock()
	k.ctx = nil
	for open := range k.links {
		open.session.Close(errStopping)
	}
	k.mutex.Unlock()
	k.goroutines.Wait()
}

func (k *KeyNetwork) checkLinks(now clock.Time, hasStalled bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current, isAccepting := k.network.options.Directory.Get(), len(k.acceptedCounts) == 0 || k.options.IsAccepting()
	for open := range k.links {
		err := open.session.checkTimers(now, open.dialer != nil && now < open.dialer.neededUntil, hasStalled)
		if err == nil && open.checkedDirectory != current {
			// A link under a retired key is dialled again, and loses nothing.
			open.checkedDirectory, err = current, open.session.getState(now).newest.authenticate(current, k.network.options.ServerName)
		}
		switch {
		case err != nil:
			open.session.Close(err)
		case open.dialer == nil && !isAccepting:
			open.session.Close(errNoKeyLinks)
		case open.dialer != nil && now >= open.dialer.neededUntil:
			open.session.Close(errIdle)
		case open.dialer != nil && open.session.getState(now).baseRoundTrip >= maxKeyLinkRoundTrip:
			open.session.Close(errSlowKeyLink)
		}
	}
	for name, dialer := range k.dialers {
		if now < dialer.neededUntil {
			k.startKeyDial(dialer, now)
		} else if dialer.link == nil && dialer.pendingCount == 0 {
			delete(k.dialers, name)
		}
	}
}

// DivertSocket reads the start of an accepted connection, and serves it if it is a key link. Otherwise it returns a connection
// that still has those bytes. It returns nil if it has taken or closed socket.
func (k *KeyNetwork) DivertSocket(ctx context.Context, socket net.Conn) (other net.Conn) {
	ctx, finish := k.network.admitHandshake(ctx)
	defer finish()
	guard := guardSocket(ctx, socket)
	defer guard.Close()
	peeked, isKeyLink := peekProtocol(socket)
	if !isKeyLink {
		if guard.releaseSocket() {
			return peeked
		}
		return nil
	}
	if err := k.acceptLink(ctx, peeked, guard); err != nil {
		k.network.options.Logger.Debug("inbound key link failed", "address", socket.RemoteAddr(), "error", explainFailure(ctx, err))
	}
	return nil
}

func (k *KeyNetwork) acceptLink(ctx context.Context, socket net.Conn, guard *socketGuard) error {
	// Before TLS, the dialer fails over to another node two round trips sooner.
	if !k.options.IsAccepting() {
		return errNoKeyLinks
	}
	c, err := k.network.startTLS(socket, tls.Server)
	if err == nil {
		err = k.network.runAcceptorHandshake(ctx, c)
	}
	if err != nil {
		return err
	}
	c.verdict = appendControl(nil, &pb.LinkVerdict{})
	k.mutex.Lock()
	if k.acceptedCounts[c.peerHello.ServerName] >= maxAcceptedKeyLinkCount {
		err = fmt.Errorf("server %q has %d key links with this node, which is the limit", c.peerHello.ServerName, maxAcceptedKeyLinkCount)
	} else {
		_, err = k.startLink(c, guard, nil)
	}
	k.mutex.Unlock()
	if err != nil {
		return c.refuseRequest(err)
	}
	return nil
}

// startLink needs k.mutex.
func (k *KeyNetwork) startLink(c *connection, guard *socketGuard, dialer *keyDialer) (*keyLink, error) {
	if k.ctx == nil {
		return nil, errStopping
	}
	if !guard.releaseSocket() {
		return nil, errHandshakeTimeout
	}
	n, name := k.network, c.peerHello.ServerName
	n.mutex.Lock()
	started := &keyLink{keys: k, session: newSession(n, n.ensurePeer(name), c), dialer: dialer}
	n.mutex.Unlock()
	started.session.handler = started
	started.session.window.setShareCount(k.options.CountNodes())
	k.links[started] = struct{}{}
	if dialer == nil {
		k.acceptedCounts[name]++
	}
	k.goroutines.Go(func() {
		started.session.run(nil)
		k.mutex.Lock()
		defer k.mutex.Unlock()
		delete(k.links, started)
		switch {
		case dialer != nil && dialer.link == started:
			dialer.link = nil
			k.startKeyDial(dialer, n.options.Clock.Now())
		case dialer == nil:
			if k.acceptedCounts[name]--; k.acceptedCounts[name] == 0 {
				delete(k.acceptedCounts, name)
			}
		}
	})
	return started, nil
}

// HandleLinkUp implements Handler.
func (l *keyLink) HandleLinkUp(link Link) {
	l.handler = l.keys.options.AddLink(link.GetPeerName(), l.dialer != nil, func(message []byte) bool {
		l.sentAt.Store(int64(l.keys.network.options.Clock.Now()))
		return link.Send(LaneKeys, message)
	}, func(message []byte) bool { return link.Send(LaneSealed, message) })
}

// HandleMessages implements Handler.
func (l *keyLink) HandleMessages(_ Link, lane Lane, messages []Message) error {
	return PassKeyMessages(l.handler, lane, messages)
}

// PassKeyMessages gives handler the messages of LaneKeys or LaneSealed.
func PassKeyMessages(handler KeyHandler, lane Lane, messages []Message) error {
	handle := handler.HandleMessage
	if lane == LaneSealed {
		handle = handler.HandleSealed
	} else if lane != LaneKeys {
		return fmt.Errorf("%w: a key link carries no other lane", errProtocol)
	}
	for _, message := range messages {
		if err := handle(message.Payload, message.Dating.WrittenAt); err != nil {
			return err
		}
	}
	return nil
}

// HandleLinkDown implements Handler.
func (l *keyLink) HandleLinkDown(Link) { l.handler.Close() }

// measureWait returns for how long the peer has not answered a message, less one round trip. It needs the mutex, and a call at each tick.
func (l *keyLink) measureWait(now clock.Time) time.Duration {
	state := l.session.getState(now)
	readAt, sentAt := now.Add(-state.silence), clock.Time(l.sentAt.Load())
	if readAt >= l.unansweredSince {
		l.unansweredSince = 0
	}
	if l.unansweredSince == 0 && sentAt > readAt {
		l.unansweredSince = sentAt
	}
	if l.unansweredSince == 0 {
		return 0
	}
	return now.Sub(l.unansweredSince) - state.roundTrip
}

func (k *KeyNetwork) collectMetrics(sink scrape.Sink) {
	var dialedCount, acceptedCount int
	k.mutex.Lock()
	for open := range k.links {
		if open.dialer != nil {
			dialedCount++
		} else {
			acceptedCount++
		}
	}
	k.mutex.Unlock()
	const linkHelp = "Open key links of this node."
	sink.WithLabel("direction", "dialed").EmitGauge("rollcall_key_links", float64(dialedCount), linkHelp)
	sink.WithLabel("direction", "accepted").EmitGauge("rollcall_key_links", float64(acceptedCount), linkHelp)

	var sentSize, receivedSize, dropCount int64
	k.network.mutex.Lock()
	for _, p := range k.network.peers {
		counters := &p.counters
		sentSize, receivedSize = sentSize+counters.sentSizes[LaneKeys].Load(), receivedSize+counters.receivedSizes[LaneKeys].Load()
		dropCount += counters.dropCounts[LaneKeys][dropQueueFull].Load() + counters.dropCounts[LaneKeys][dropExpired].Load()
	}
	k.network.mutex.Unlock()
	sink.EmitCounter("rollcall_key_link_sent_bytes_total", sentSize, "Bytes written to key links, with chunk headers.")
	sink.EmitCounter("rollcall_key_link_received_bytes_total", receivedSize, "Payload bytes read from key links.")
	sink.EmitCounter("rollcall_key_link_dropped_messages_total", dropCount, "Messages for which a key link was too slow.")
}
