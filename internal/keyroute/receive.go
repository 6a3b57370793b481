package keyroute

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// HandlePeerMessage routes a payload of peerName's key lane. An error means that the peer broke the
// protocol; the messages before the bad one have been routed. It does not retain payload.
func (r *Router) HandlePeerMessage(peerName string, payload []byte) error {
	source := r.getPeer(peerName)
	if source.isLocal {
		return errors.New("a key message cannot come from this server itself")
	}
	var message pb.KeyRouteMessage
	for len(payload) > 0 {
		encoded, size := protowire.ConsumeBytes(payload)
		if size < 0 {
			return fmt.Errorf("key message from %s: %w", peerName, protowire.ParseError(size))
		}
		payload = payload[size:]
		err := decodePeerMessage(encoded, &message)
		if err == nil {
			err = r.receive(source, &message)
		}
		if err != nil {
			return fmt.Errorf("key message from %s: %w", peerName, err)
		}
	}
	return nil
}

func (r *Router) receive(source *peer, message *pb.KeyRouteMessage) error {
	call := r.findCall(message.GetRoomId())
	switch {
	case call == nil:
		r.metrics.countDrop(dropUnknownCall)
		isBundle := message.GetKind() == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE
		if isBundle && message.GetReportId() != 0 && event.ValidateRoomID(message.GetRoomId()) == nil {
			// No recipient is attached, so none is awaited.
			source.send(newReportMessage(message.GetRoomId(), message.GetMembershipId(), message.GetReportId(), message.GetTargets()))
		}
		return nil
	case message.GetKind() == pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT:
		call.receiveReport(source, message)
		return nil
	default:
		return call.receiveFromMember(source, message, true)
	}
}

func (c *Call) receiveReport(source *peer, report *pb.KeyRouteMessage) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if endpoint := c.table.endpoints[event.MembershipID(report.GetMembershipId())]; endpoint != nil {
		endpoint.queueReport(source, report.GetReportId(), report.GetTargets())
	}
}

// receiveFromMember delivers a bundle or request that source sent for one of its members. canHold
// says whether it may wait for the roster.
func (c *Call) receiveFromMember(source *peer, message *pb.KeyRouteMessage, canHold bool) error {
	authorID := event.MembershipID(message.GetMembershipId())
	isBundle := message.GetKind() == pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE
	now := c.router.options.Clock.Now()
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	author := c.table.byID[authorID]
	switch {
	case c.table.isClosed:
		c.router.metrics.countDrop(dropUnknownCall)
	case author != nil && author.home != source:
		c.router.metrics.countDrop(dropWrongOrigin)
		return fmt.Errorf("membership %s is at home on %s", authorID, author.home.name)
	case author == nil || isBundle && !author.IsSender:
		if canHold {
			c.hold(authorID.GetPrefix(), source, message)
		} else {
			c.router.metrics.countDrop(dropAuthorAbsent)
		}
	case !author.limiter.allow(now, len(message.GetTargets()), remoteBurst):
		c.router.metrics.countDrop(dropRateLimited)
	default:
		c.deliver(author, message, now, canHold)
	}
	return nil
}
