package edge

import (
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file has what the edge and the node's key router tell each other, and the rule for link epochs.

// KeyRouter is the edge's view of a keyroute.Router. No method blocks.
type KeyRouter interface {
	SendPayload(serverName string, payload []byte, isAcknowledged bool) bool
	SendSealed(serverName string, payload []byte)
	SetClaim(roomID string, prefix uint64, state pb.ClaimState, attachedAt clock.Time)
}

func (e *Edge) sendKeys(serverName string, payload []byte) {
	if router := e.options.KeyRouter; router == nil || !router.SendPayload(serverName, payload, e.ensureServer(serverName).acknowledgedSince.Load() != 0) {
		e.metrics.countDrop(dropPeerUnavailable)
	}
}

// sendReport sends the report on a bundle of home. On one of several edges, it goes to the node that has split the bundle.
func (e *Edge) sendReport(home *server, report *pb.KeyRouteMessage, canDefer bool) {
	if e.options.HasOtherEdges {
		home = e.self
	}
	e.sendToServer(home, report, canDefer)
}

// setClaim tells the other nodes where to send the keys of the member. It needs the room's mutex.
func (o *outbox) setClaim(state pb.ClaimState) {
	e := o.room.edge
	if e.options.KeyRouter == nil || !e.options.HasOtherEdges || o.room.outboxesByPrefix[o.id.GetPrefix()] != o {
		return
	}
	if state == pb.ClaimState_CLAIM_STATE_ATTACHED {
		o.attachedAt = e.options.Clock.Now()
	}
	e.options.KeyRouter.SetClaim(o.room.id, o.id.GetPrefix(), state, o.attachedAt)
}

// applyProtocol records what a renewal states about the link with s.
func (s *server) applyProtocol(renewal *pb.ServerRenewal, now clock.Time) {
	if renewal.ProtocolVersion == nil {
		return
	}
	if renewal.AcknowledgesKeys {
		s.acknowledgedSince.CompareAndSwap(0, int64(now))
	} else {
		s.acknowledgedSince.Store(0)
	}
}

// mayHaveLostKeys reports whether a new core or link ends an outage that the routers' retransmissions do not cover. It must precede
// the confirmation that follows the outage.
func (o *origin) mayHaveLostKeys(now clock.Time) bool {
	acknowledgedSince, confirmedAt := clock.Time(o.server.acknowledgedSince.Load()), o.getConfirmedAt()
	return acknowledgedSince == 0 || confirmedAt < acknowledgedSince || now.Sub(confirmedAt) >= keyroute.MaxCoveredOutage
}

// ReportKeyLoss gives serverName a new link epoch in every room, so that the senders repeat their unconfirmed keys.
func (e *Edge) ReportKeyLoss(serverName string) {
	e.mutex.RLock()
	rooms := make([]*room, 0, len(e.rooms))
	for _, r := range e.rooms {
		rooms = append(rooms, r)
	}
	e.mutex.RUnlock()
	for _, r := range rooms {
		r.mutex.Lock()
		if o := r.findOrigin(serverName); o != nil && o.memberCount > 0 {
			now := e.options.Clock.Now()
			r.version++
			o.linkEpoch, o.relinkedAt, o.version = o.linkEpoch+1, now, r.version
			r.scheduleNews(changeSummary{hasRelink: true}, now)
		}
		r.mutex.Unlock()
	}
}

// RequestUnconfirmedKeys makes, for an attached member, the conditional request to all senders that its device makes after a snapshot.
func (e *Edge) RequestUnconfirmedKeys(roomID string, prefix uint64) {
	r := e.findRoom(roomID)
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := r.outboxesByPrefix[prefix]
	if own == nil || own.session == nil {
		return
	}
	request := &pb.KeyRequest{IsConditional: true}
	for _, row := range r.byHandle {
		if row.member.isSender && row.prefix != prefix {
			request.Members = append(request.Members, row.handle)
		}
	}
	_ = own.routeRequest(request, e.options.Clock.Now()) // The device still asks at its first frame without a key.
}
