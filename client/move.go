package client

import (
	"context"
	"errors"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file follows a MoveRequest. The call uses its connection, the source, until the server has accepted a resume on the target, a
// connection to another node. A failure before that changes nothing, and is not repeated. See journal/decisions/interfaces/device-nodes.md.

// moveTimeout is the time from the dial after which a frame of the source ends the move. P6: without one, the server may have closed
// the source, and only the target keeps the lease of a device that does not read.
const moveTimeout = limits.HandshakeSpacing

var (
	errMoveAbandoned = errors.New("the move to another node was abandoned")
	errMoved         = errors.New("the call has moved to another node")
)

// nodeMove is a move before its switch. The call's mutex guards it.
type nodeMove struct {
	call           *Call
	source, target *connection
	// requestID is zero until the resume of membershipID is sent.
	requestID    uint32
	membershipID MembershipID
	// welcome is nil unless it has come before the switch.
	welcome *pb.Welcome
	// stopWatch keeps the end of source from closing target.
	stopWatch func() bool
}

// startMove needs c.mutex.
func (c *Call) startMove(now clock.Time) {
	// The frame with this request may be the first since the timeout of the previous move.
	if c.move.checkTimeout(now); c.move != nil {
		return
	}
	move := &nodeMove{call: c, source: c.connection, target: c.connector.newMoveTarget(c.connection)}
	move.stopWatch = context.AfterFunc(move.source.ctx, func() { move.target.close(errMoveAbandoned) })
	if c.move = move; c.observer.MoveStarted != nil {
		c.observer.MoveStarted()
	}
	c.connector.goroutines.Go(func() {
		if move.target.dial() != nil || !move.sendResume() {
			move.abandon()
			return
		}
		// A new goroutine frees the large stack of the TLS handshake.
		c.connector.goroutines.Go(func() {
			c.connector.endConnection(move.target, c.connector.readFrames(move.target))
			move.abandon()
		})
	})
}

// abandon does nothing after the switch.
func (move *nodeMove) abandon() {
	c := move.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.move == move {
		move.cancel()
	}
}

// cancel needs the call's mutex.
func (move *nodeMove) cancel() {
	move.target.close(errMoveAbandoned)
	move.finish(false)
}

func (move *nodeMove) finish(hasMoved bool) {
	c := move.call
	c.connector.setMoveTarget(nil)
	move.stopWatch()
	if c.move = nil; c.observer.MoveEnded != nil {
		c.observer.MoveEnded(hasMoved)
	}
}

// sendResume sends nothing if the source is no longer in use, or the application waits for the server.
func (move *nodeMove) sendResume() (isSent bool) {
	c := move.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.endErr != nil || c.move != move || c.connection != move.source || !c.isSynchronized {
		return false
	}
	if !c.request.isJoined || len(c.updates) > 0 || c.leave != nil || c.membership.firstKeyDeadline != 0 || len(c.outgoing) > 0 {
		return false
	}
	// The source's node delays its delivery reports for each key that stays unacknowledged there.
	move.source.acknowledgeKeys(c.keyCount, true)
	move.source.flush()
	if c.observer.JoinSent != nil {
		c.observer.JoinSent(c.membership.id, true)
	}
	c.request.id++
	move.requestID, move.membershipID = c.request.id, c.membership.id
	join := c.buildJoin(c.clock.Now())
	join.IsMove, join.RosterVersion = true, &pb.RosterVersion{} // The source goes on changing the roster.
	move.target.enqueue(&pb.ClientMessage{RequestId: move.requestID, Body: &pb.ClientMessage_Join{Join: join}})
	move.target.flush()
	c.connector.setMoveTarget(move.target)
	return true
}

// checkTimeout follows each frame of the connection in use. move may be nil.
func (move *nodeMove) checkTimeout(now clock.Time) {
	if move != nil && now.Sub(move.target.startedAt) >= moveTimeout {
		move.cancel()
	}
}

// applyTargetFrame switches if frame accepts the resume, and closes the target if it refuses that. It applies nothing else.
func (move *nodeMove) applyTargetFrame(frame *pb.ServerFrame) {
	for _, message := range frame.Messages {
		switch welcome := message.GetWelcome(); {
		case welcome != nil && welcome.UserId == move.call.client.GetUserID():
			move.welcome = welcome
		case (message.GetSnapshot() != nil || message.GetReply().GetReceipt() != nil) && move.switchToTarget():
			return
		case welcome != nil, message.GetSnapshot() != nil, message.GetReply() != nil, message.GetError() != nil, message.GetMembershipEnded() != nil:
			move.target.close(errMoveAbandoned)
		}
	}
}

// switchToTarget reports false unless the move has sent its resume, and both its connections are usable. move may be nil.
func (move *nodeMove) switchToTarget() bool {
	if move == nil || move.requestID == 0 {
		return false
	}
	c := move.call
	if c.endErr != nil || !c.connector.activateMoveTarget(move.source, move.target) {
		return false
	}
	move.finish(true)
	move.source.close(errMoved)
	c.connection, c.isSynchronized, c.keyCount, c.request = move.target, false, 0, request{id: c.request.id}
	if c.leave == nil && c.membership.id == move.membershipID {
		c.request = request{id: move.requestID, kind: requestJoin}
	}
	if move.welcome != nil {
		c.applyWelcome(move.welcome)
	}
	return true
}

// isMoving reports whether a missing roster is that of a move, which the application does not see.
func (c *Call) isMoving() bool {
	return c.connection != nil && c.connection.isMoveTarget && c.lastRefusal == nil
}

// newMoveTarget selects another node than that of source. A server's only URL is dialled again, since it may be a load balancer.
func (c *connector) newMoveTarget(source *connection) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	history := c.history.Append(append(c.addresses.ListAliases(source.serverURL), source.serverURL, source.ipAddress)...)
	target := &connection{isMoveTarget: true, owner: c, serverURL: c.addresses.ListURLs(history...)[0], history: history, startedAt: now, echo: clock.NewEcho(now)}
	target.ctx, target.close = context.WithCancelCause(c.ctx)
	// If this move fails, the next one selects another node.
	c.addresses.Avoid(append(c.addresses.ListAliases(target.serverURL), target.serverURL)...)
	return target
}

func (c *connector) setMoveTarget(target *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.moveTarget = target
}

// activateMoveTarget replaces source with target, unless either has ended or source is silent.
func (c *connector) activateMoveTarget(source, target *connection) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active != source || c.isSilent.Load() || source.ctx.Err() != nil || target.ctx.Err() != nil {
		return false
	}
	now := c.clock.Now()
	c.active = target
	c.addresses.Prefer(target.serverURL, target.ipAddress)
	target.silence.unansweredAt.Store(int64(now))
	c.wakeBy(target.silence.getSilenceTime(now))
	return true
}
