package federation

import (
	"errors"
	"fmt"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	errReplaced = errors.New("replaced by a new link")
	errStopping = errors.New("server is stopping")
)

func (n *Network) isArbiterOf(peerName string) bool { return n.options.ServerName < peerName }

// arbitrateConnection decides whether the authenticated connection c becomes the link of its pair. The
// server with the lower name is the arbiter: it alone decides, so both ends choose the same one of
// any number of simultaneous connections.
func (n *Network) arbitrateConnection(c *connection, guard *socketGuard) error {
	if err := n.consultOpenLink(c); err != nil {
		return err
	}
	if n.isArbiterOf(c.peerHello.ServerName) {
		err := n.adoptConnection(c, guard, nil)
		if err != nil {
			return c.refuseRequest(err)
		}
		return nil
	}
	verdict, err := c.readVerdict()
	if err != nil {
		return err
	}
	return n.adoptConnection(c, guard, verdict)
}

// adoptConnection applies the arbiter's verdict, or makes one if verdict is nil.
func (n *Network) adoptConnection(c *connection, guard *socketGuard, verdict *pb.LinkVerdict) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx == nil {
		return errStopping
	}
	p := n.ensurePeer(c.peerHello.ServerName)
	if verdict == nil {
		verdict = n.computeVerdict(p, c)
		if verdict == nil {
			return errDuplicate
		}
		c.verdict = appendControl(nil, verdict)
	}
	current, isSameRun := p.getOpenSession(), p.incarnation == c.peerHello.Incarnation
	switch {
	case verdict.IsMigration && (current == nil || !isSameRun || verdict.LinkNumber != p.lastLinkNumber):
		return fmt.Errorf("link %d closed during its migration", verdict.LinkNumber)
	case !verdict.IsMigration && isSameRun && verdict.LinkNumber <= p.lastLinkNumber:
		return errDuplicate // A later verdict arrived first, on another connection.
	case !guard.releaseSocket():
		return errHandshakeTimeout
	case verdict.IsMigration:
		current.migrateTo(c)
	default:
		checked := n.checkInstanceChange(p, c)
		p.incarnation, p.lastLinkNumber = c.peerHello.Incarnation, verdict.LinkNumber
		n.startSession(p, c, checked)
	}
	p.recordConnection(c)
	n.options.Logger.Info("federation link is up", "peer", p.name, "relay", c.relayName, "is_migration", verdict.IsMigration)
	return nil
}

// computeVerdict returns the arbiter's verdict on c, or nil if the open link stays as it is.
func (n *Network) computeVerdict(p *peer, c *connection) *pb.LinkVerdict {
	current, hello := p.getOpenSession(), c.peerHello
	if current != nil && hello.Incarnation == p.incarnation {
		now := n.options.Clock.Now()
		state := current.getState(now)
		isKnownToPeer := hello.LinkNumber == p.lastLinkNumber
		isImprovement := p.choice.shouldLeaveRelay(state, c, now) ||
			state.newest.authenticate(n.options.Directory.Get(), n.options.ServerName) != nil
		switch {
		case isKnownToPeer && !hello.IsLinkOpen, state.silence >= suspectSilence:
			// The open link is dead.
		case p.choice.leaveSlowPath(state, c, now):
			// A migration would wait for what the slow path has queued.
		case !isImprovement, state.isMigrating:
			return nil
		case isKnownToPeer:
			return &pb.LinkVerdict{LinkNumber: p.lastLinkNumber, IsMigration: true}
		}
	}
	n.lastLinkNumber++
	return &pb.LinkVerdict{LinkNumber: n.lastLinkNumber}
}

// startSession replaces the session of p. The caller holds n.mutex.
func (n *Network) startSession(p *peer, c *connection, checked <-chan struct{}) {
	var previousDone <-chan struct{}
	if p.session != nil {
		p.session.Close(errReplaced)
		previousDone = p.session.done
	}
	s := newSession(n, p, c)
	s.instanceChecked = checked
	p.session, p.retiredKeySince, p.checkedDirectory = s, 0, nil
	n.goroutines.Go(func() { s.run(previousDone) })
}
