package federation

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errDialSuperseded = errors.New("another connection succeeded")

// peer is what a Network knows about one other server. Network.mutex guards all but name and counters.
type peer struct {
	name     string
	counters peerCounters
	// directoryErr is set while the server is revoked or not listed.
	directoryErr error
	// releaseErr is the result of admitPeer for the latest authenticated hello.
	releaseErr error

	// requireCount asks for a link on any path.
	requireCount int
	// interestUntil asks for a direct link, because it could be half of a relayed path.
	interestUntil clock.Time

	// session is the latest session, which may be closed. lastLinkNumber is its number, and
	// incarnation is that of the peer.
	session        *session
	lastLinkNumber uint64
	incarnation    uint64
	// instanceID is that of the latest session. duplicate is the latest proof against an instance, if any.
	instanceID uint64
	duplicate  duplicateProof
	// instanceChecks are the recent probes about a change of instance.
	instanceChecks []instanceCheck
	// consultations are the connections that wait for the verdict of the open link on their instance.
	consultations []*consultation
	// version is the release in the latest authenticated hello.
	version string
	// checkedDirectory is the directory under which session was last authenticated.
	checkedDirectory *directory.Directory
	// retiredKeySince is set while session runs under a key that is no longer current.
	retiredKeySince clock.Time
	lastError       string

	// hasOtherNodes is from the hello of the latest link.
	hasOtherNodes bool
	// hasResponded is set once a connection with the peer has completed TLS, or a relay has offered a path to it.
	hasResponded bool
	// hasRespondedDirectly is hasResponded for connections without a relay.
	hasRespondedDirectly bool
	// unansweredSince is the start of the present series of direct dials that have not completed TLS, or zero.
	unansweredSince clock.Time
	// socketCount selects the address of the next dialSocket.
	socketCount int

	direct, relayed dialSchedule
	search          relaySearch
	choice          pathChoice
	// lastQueryAt is when this peer was last sent a relay query. queriedTargets are those of its own
	// latest query, received at queriedAt, that have not been offered yet.
	lastQueryAt, queriedAt clock.Time
	queriedTargets         []*peer
	// refusableTargets are those of queriedTargets for which the peer awaits a refusal.
	refusableTargets []*peer
	// relayCount counts the connections that this server forwards for the peer.
	relayCount int

	// directoryVersion is the newest version that the peer is known to have.
	directoryVersion uint64
	// needsDirectory is set from a change of the directory until the peer is probed.
	needsDirectory bool
}

// dialSchedule holds the overlapping dials of one peer on one kind of path.
type dialSchedule struct {
	lastStartedAt clock.Time
	// roundCount rotates the order of the addresses, so that each gets the dial without a timer in turn.
	roundCount int
	// pending are the dials that have not finished TLS. They have sent no hello, so cancelling them
	// cannot close a connection that the peer has adopted.
	pending map[*dial]struct{}
	// heldUntil delays the next round while a dial runs whose TLS handshake was slow. A round takes 4 KB in each direction, so on a path
	// of under 32 kbit/s the rounds would keep each other from finishing.
	heldUntil clock.Time
}

type dial struct {
	cancel context.CancelCauseFunc
	// timer cancels the dial after overlappingDialTimeout. It is nil for one pending direct dial,
	// which lets a very slow path succeed, and for relayed dials, which follow an offer.
	timer *time.Timer
}

func (s *dialSchedule) isDue(now clock.Time) bool {
	return now.Sub(s.lastStartedAt) >= dialInterval && now >= s.heldUntil
}

func (s *dialSchedule) hasLongDial() bool {
	for d := range s.pending {
		if d.timer == nil {
			return true
		}
	}
	return false
}

func (s *dialSchedule) cancelDials() {
	for d := range s.pending {
		d.cancel(errDialSuperseded)
	}
}

// ensurePeer returns the entry of name. The caller holds n.mutex, as for every method in this file
// that does not take it.
func (n *Network) ensurePeer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{name: name}
		_, p.directoryErr = n.options.Directory.Get().GetActiveServer(name)
		n.peers[name] = p
	}
	return p
}

func (p *peer) getOpenSession() *session {
	if p.session == nil || p.session.isClosed.Load() {
		return nil
	}
	return p.session
}

func (p *peer) isNeeded(now clock.Time) bool { return p.requireCount > 0 || now < p.interestUntil }

// recordResponse notes that a connection through relayName, which may be empty, has completed TLS.
func (p *peer) recordResponse(relayName string) {
	p.hasResponded = true
	if relayName == "" {
		p.hasRespondedDirectly, p.unansweredSince = true, 0
	}
}

// isUnreachable reports whether the direct path to p has been silent for longer than that to a connected server can be.
func (p *peer) isUnreachable(now clock.Time) bool {
	if s := p.getOpenSession(); s != nil {
		if state := s.getState(now); state.newest.relayName == "" {
			return state.silence >= suspectSilence
		}
	}
	return p.directoryErr != nil || p.unansweredSince != 0 && now.Sub(p.unansweredSince) >= dialAnswerTimeout
}

// recordConnection notes that c now carries the link.
func (p *peer) recordConnection(c *connection) {
	p.recordResponse(c.relayName)
	p.hasOtherNodes = c.peerHello.HasOtherNodes
	p.checkedDirectory, p.lastQueryAt, p.version = nil, 0, c.peerHello.Version
	p.relayed.cancelDials()
	p.choice.nextDirectDialAt = 0
	if c.relayName == "" {
		p.direct.cancelDials()
		p.lastError = ""
	}
}

// checkSession closes the session of p if a timer or the directory ends it.
func (n *Network) checkSession(p *peer, current *directory.Directory, now clock.Time, hasStalled bool) {
	s := p.getOpenSession()
	if s == nil {
		return
	}
	if p.checkedDirectory != current {
		p.checkedDirectory = current
		switch err := s.getState(now).newest.authenticate(current, n.options.ServerName); {
		case err == nil:
			p.retiredKeySince = 0
		case !errors.Is(err, directory.ErrKeyNotCurrent):
			s.Close(err)
		case p.retiredKeySince == 0:
			p.retiredKeySince = now
		}
	}
	if p.retiredKeySince != 0 && now.Sub(p.retiredKeySince) >= retiredKeyTimeout {
		s.Close(fmt.Errorf("%w: the link did not move to the keys of directory version %d", directory.ErrKeyNotCurrent, current.GetVersion()))
	}
	if err := s.checkTimers(now, p.isNeeded(now), hasStalled); err != nil {
		s.Close(err)
	}
}

// handleSessionClose records why s closed, and redials at once. It takes n.mutex.
func (n *Network) handleSessionClose(s *session) {
	p, cause := s.peer, s.closeCause // The cause is constant once Close has returned.
	p.counters.closeCounts[classifyClose(cause)].Add(1)
	if n.carriesOnlyKeys {
		n.options.Logger.Debug("key link is down", "peer", p.name, "cause", formatReason(cause))
		return
	}
	n.options.Logger.Info("federation link is down", "peer", p.name, "cause", formatReason(cause))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p.session == s {
		p.lastError = formatReason(cause)
		n.startDials(p, n.options.Clock.Now())
	}
}

// startDials starts the dials of p that are due: at most one direct and one relayed round per dialInterval.
func (n *Network) startDials(p *peer, now clock.Time) {
	if n.ctx == nil || p.directoryErr != nil {
		return
	}
	s, relayName := p.getOpenSession(), ""
	var state sessionState
	if s != nil {
		state = s.getState(now)
		relayName = state.newest.relayName
	}
	seeksDirectPath := s == nil || relayName != "" && (now >= p.choice.nextDirectDialAt || state.silence >= suspectSilence)
	hasRetiredKey := s != nil && p.retiredKeySince != 0
	if p.direct.isDue(now) && (hasRetiredKey || p.isNeeded(now) && seeksDirectPath) {
		if p.unansweredSince == 0 || now.Sub(p.direct.lastStartedAt) > dialInterval+stallThreshold {
			p.unansweredSince = now
		}
		n.startDialRound(p, &p.direct, "", now)
	}
	if !p.relayed.isDue(now) {
		return
	}
	if s == nil && p.requireCount > 0 {
		relayName = p.search.selectRelay(now, nil)
	} else if s != nil && !hasRetiredKey {
		relayName = p.selectFasterRelay(state, now)
	}
	if relayName != "" {
		n.startDialRound(p, &p.relayed, relayName, now)
	}
}

// startDialRound dials every address at once, so that no dead node delays an answer beyond dialAnswerTimeout. A relay
// takes the addresses of p in turn, one for each connection.
func (n *Network) startDialRound(p *peer, schedule *dialSchedule, relayName string, now clock.Time) {
	for index := range n.countRoundDials(p.name, relayName) {
		n.startDial(p, schedule, relayName, schedule.roundCount+index, now)
	}
	schedule.roundCount++
}

// countRoundDials returns how many dials reach every address of the server name and of relayName, which may be empty.
func (n *Network) countRoundDials(name, relayName string) int {
	dialCount := 1
	for _, dialed := range []string{name, cmp.Or(relayName, name)} {
		if addresses, err := n.listAddresses(dialed); err == nil {
			dialCount = max(dialCount, len(addresses))
		}
	}
	return dialCount
}

func (n *Network) startDial(p *peer, schedule *dialSchedule, relayName string, addressIndex int, now clock.Time) {
	deadlineCtx, cancelDeadline := context.WithTimeoutCause(n.ctx, handshakeTimeout, errHandshakeTimeout)
	ctx, cancel := context.WithCancelCause(deadlineCtx)
	d := &dial{cancel: cancel}
	if relayName == "" && schedule.hasLongDial() {
		d.timer = time.AfterFunc(overlappingDialTimeout, func() { cancel(errHandshakeTimeout) })
	}
	if schedule.pending == nil {
		schedule.pending = map[*dial]struct{}{}
	}
	schedule.pending[d], schedule.lastStartedAt = struct{}{}, now
	p.hasResponded = p.hasResponded || relayName != ""
	p.counters.dialCounts[classifyPath(relayName)].Add(1)

	endPending := func() {
		if d.timer != nil {
			d.timer.Stop()
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(schedule.pending, d)
	}
	n.goroutines.Go(func() {
		defer cancelDeadline()
		err := explainFailure(ctx, n.dialLink(ctx, schedule, p.name, relayName, addressIndex, endPending))
		endPending()
		if errors.Is(err, errDuplicate) {
			n.recordDuplicateDial(p, relayName)
		} else if err != nil && !errors.Is(err, errDialSuperseded) {
			n.recordDialFailure(p, relayName, err)
		}
	})
}

// recordDuplicateDial delays the next direct dial if the arbiter has preferred a relay. It takes n.mutex.
func (n *Network) recordDuplicateDial(p *peer, relayName string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s, now := p.getOpenSession(), n.options.Clock.Now(); relayName == "" && s != nil && s.getState(now).newest.relayName != "" {
		p.choice.nextDirectDialAt = now.Add(alternativeDialInterval)
		p.lastError = "the direct path answers, but is or recently was too slow"
	}
}

// dialLink offers the server name a connection for the link, through relayName unless that is empty.
// It calls endPending before the hello, and runs without n.mutex.
func (n *Network) dialLink(ctx context.Context, schedule *dialSchedule, name, relayName string, addressIndex int, endPending func()) error {
	firstHop := name
	if relayName != "" {
		firstHop = relayName
	}
	socket, err := n.takeOrDialSocket(ctx, firstHop, addressIndex)
	if err != nil {
		return err
	}
	guard := guardSocket(ctx, socket)
	defer guard.Close()
	if relayName != "" {
		if socket, err = n.requestRelay(socket, name, relayName); err != nil {
			return err
		}
	}
	c, err := n.startTLS(socket, tls.Client)
	if err != nil {
		return err
	}
	endPending()
	n.mutex.Lock()
	n.ensurePeer(name).recordResponse(relayName)
	if now := n.options.Clock.Now(); now.Sub(c.openedAt) > dialInterval {
		schedule.heldUntil = now.Add(2 * deadSilence)
		schedule.cancelDials()
		defer func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			schedule.heldUntil = 0
		}()
	}
	n.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := n.runDialerHandshake(c, &pb.LinkHello{PeerName: name, Purpose: pb.LinkPurpose_LINK_PURPOSE_LINK, RelayName: relayName}); err != nil {
		return err
	}
	return n.arbitrateConnection(c, guard)
}

// recordDialFailure keeps err for ListPeers, unless a direct link is up. It takes n.mutex.
func (n *Network) recordDialFailure(p *peer, relayName string, err error) {
	n.options.Logger.Debug("federation dial failed", "peer", p.name, "relay", relayName, "error", err)
	if relayName != "" {
		err = fmt.Errorf("through relay %q: %w", relayName, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s := p.getOpenSession(); s == nil || relayName == "" && s.getState(n.options.Clock.Now()).newest.relayName != "" {
		p.lastError = formatReason(err)
	}
}
