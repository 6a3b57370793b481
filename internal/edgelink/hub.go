package edgelink

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const relaySweepInterval = 500 * time.Millisecond

// CoreLink is the core's end of the streams to one edge.
type CoreLink interface {
	ApplyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error
	Close()
}

// Core is what a Hub needs of the leader's run.
type Core struct {
	AttachEdge func(send func(*pb.CoreBatch)) CoreLink
	// SendKeys queues payload on a peer's key lane without blocking.
	SendKeys func(serverName string, payload []byte)
}

// Hub joins every edge to the core of one term. It reads the batches that pass, and so knows each membership's edge
// and keep-alives without a turn at the core. It is safe for concurrent use.
type Hub struct {
	options Options
	core    Core
	relay   *keyroute.Relay
	local   *edge.Link

	// mutex guards the fields below, and the sessions and renewedAtUs of each hubEdge.
	mutex sync.Mutex
	// unsent has the keep-alives since the last heartbeat.
	unsent *pb.KeepAliveTimes
	// edges has the linked ones, this node's included.
	edges map[*hubEdge]struct{}
}

type hubEdge struct {
	hub       *Hub
	core      CoreLink
	keys      *keyroute.RelayEdge
	sessions  map[uint64]*hubSession
	sendTimes func(*pb.KeepAliveTimes)
	// renewedAtUs is the server's last full renewal that the core has sent the edge.
	renewedAtUs int64
}

type hubSession struct {
	// id is set while the session is attached.
	id          event.MembershipID
	keepAliveAt clock.Time
}

// KeepTime is the conversion between two users of one clock.
func KeepTime(at clock.Time) clock.Time { return at }

// NewHub links this node's edge to a core that has not started yet.
func NewHub(options Options, core Core) *Hub {
	h := &Hub{options: options, core: core, unsent: &pb.KeepAliveTimes{}, edges: map[*hubEdge]struct{}{}}
	h.relay = keyroute.NewRelay(options.ServerName, options.Clock, core.SendKeys)
	attached := h.attachEdge(
		func(batch *pb.CoreBatch) {
			h.relay.ApplyRooms(batch)
			h.recordJoins(batch)
			h.local.ApplyBatch(batch, KeepTime)
		},
		// The edge counts a message that a server had no right to send.
		func(serverName string, payload []byte, writtenAt clock.Time) {
			_ = h.local.HandleKeys(serverName, payload, writtenAt)
		},
		func(list *pb.KeepAliveTimes) {
			now := options.Clock.Now()
			_ = options.KeepAlives.applyTimes(list, clock.Dating{WrittenAt: now, PeerSentAt: now}) // appendTime made the list.
		})
	h.local = options.Edge.Connect(edge.Core{
		SendBatch: func(batch *pb.EdgeBatch) { _ = attached.applyBatch(batch, KeepTime) }, // The core reports that it has stopped.
		SendKeys: func(serverName string, payload []byte) bool {
			return attached.keys.HandlePayload(serverName, payload) == nil
		},
	})
	return h
}

// Run serves the other nodes until ctx ends, and then unlinks all edges. Their devices stay connected.
func (h *Hub) Run(ctx context.Context) {
	defer h.local.Close(nil)
	var timers sync.WaitGroup
	defer timers.Wait()
	timers.Go(func() {
		for h.options.Clock.Sleep(ctx, heartbeatInterval) == nil {
			h.sendKeepAlives()
		}
	})
	timers.Go(func() {
		for h.options.Clock.Sleep(ctx, relaySweepInterval) == nil {
			h.relay.ExpireParts()
		}
	})
	h.options.Links.HandleConnections(ctx, link.PurposeEdge, func(accepted net.Conn) { h.serveFollower(ctx, accepted) })
}

// HandleKeys routes a payload of a peer's key lane. An error means that the peer broke the protocol.
func (h *Hub) HandleKeys(serverName string, payload []byte, writtenAt clock.Time) error {
	return h.relay.HandlePeerPayload(serverName, payload, writtenAt)
}

func (h *Hub) serveFollower(ctx context.Context, accepted net.Conn) {
	s, stop := startStream(ctx, accepted, h.options.Clock, 0, func(*stream) {})
	defer stop()
	// The first message is a heartbeat, whose time the answers echo. It may predate this call, so only echoes date the others.
	if _, _, err := s.readMessage(); err != nil {
		return
	}
	attached := h.attachEdge(
		func(batch *pb.CoreBatch) {
			s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: batch}})
		},
		s.sendKeys,
		func(list *pb.KeepAliveTimes) {
			s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_KeepAlives{KeepAlives: list}})
		})
	defer func() {
		attached.creditLostKeepAlives()
		attached.core.Close()
		attached.keys.Close()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.edges, attached)
	}()
	for {
		message, dating, err := s.readMessage()
		switch body := message.GetBody().(type) {
		case *pb.EdgeLinkMessage_EdgeBatch:
			err = attached.applyBatch(body.EdgeBatch, dating.ConvertTime)
		case *pb.EdgeLinkMessage_Keys:
			err = attached.keys.HandlePayload(body.Keys.ServerName, body.Keys.Payload)
		}
		if err != nil {
			return
		}
	}
}

// attachEdge takes three functions that must not block.
func (h *Hub) attachEdge(sendBatch func(*pb.CoreBatch), sendKeys func(string, []byte, clock.Time), sendTimes func(*pb.KeepAliveTimes)) *hubEdge {
	attached := &hubEdge{hub: h, keys: h.relay.AddEdge(sendKeys), sessions: map[uint64]*hubSession{}, sendTimes: sendTimes}
	h.mutex.Lock()
	sendTimes(h.options.KeepAlives.listTimes())
	h.edges[attached] = struct{}{}
	h.mutex.Unlock()
	attached.core = h.core.AttachEdge(func(batch *pb.CoreBatch) {
		sendBatch(batch)
		attached.recordBatch(batch)
	})
	return attached
}

func (e *hubEdge) applyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error {
	h := e.hub
	h.mutex.Lock()
	for _, input := range batch.Inputs {
		if input.GetOpen() != nil {
			e.sessions[input.Session] = &hubSession{}
		} else if input.GetRequest().GetJoin() != nil {
			e.recordKeepAlive(input.Session, convertTime(clock.Time(input.WrittenAtUs)))
		}
	}
	for index := range min(len(batch.KeepAliveSessions), len(batch.KeepAliveTimesUs)) {
		e.recordKeepAlive(batch.KeepAliveSessions[index], convertTime(clock.Time(batch.KeepAliveTimesUs[index])))
	}
	for _, input := range batch.Inputs {
		if input.GetClose() != nil {
			delete(e.sessions, input.Session)
		}
	}
	h.mutex.Unlock()
	return e.core.ApplyBatch(batch, convertTime)
}

// recordKeepAlive needs the hub's mutex.
func (e *hubEdge) recordKeepAlive(number uint64, writtenAt clock.Time) {
	if session := e.sessions[number]; session != nil {
		session.keepAliveAt = max(session.keepAliveAt, writtenAt)
		if session.id != (event.MembershipID{}) {
			appendTime(e.hub.unsent, session.id, session.keepAliveAt)
		}
	}
}

func (e *hubEdge) recordBatch(batch *pb.CoreBatch) {
	e.hub.mutex.Lock()
	defer e.hub.mutex.Unlock()
	for _, renewal := range batch.Renewals {
		if renewal.ServerName == e.hub.options.ServerName {
			e.renewedAtUs = renewal.RenewedAtUs
		}
	}
	for _, output := range batch.Outputs {
		session, attachment := e.sessions[output.Session], output.GetAttachment()
		switch {
		case session == nil:
		case attachment != nil:
			session.id = event.MembershipID(attachment.MembershipId)
			e.keys.AttachMember(attachment.RoomId, session.id)
			e.recordKeepAlive(output.Session, 0)
		case output.GetDetachment() != nil:
			session.id = event.MembershipID{}
		}
	}
}

// recordJoins gives a time to each new membership, whose session may close before it is attached.
func (h *Hub) recordJoins(batch *pb.CoreBatch) {
	if batch.IsComplete {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, update := range batch.Rooms {
		for _, entry := range update.Entries {
			if id := event.MembershipID(entry.MembershipId); entry.ServerName == h.options.ServerName && !h.options.KeepAlives.isKnown(id) {
				appendTime(h.unsent, id, h.options.Clock.Now())
			}
		}
	}
}

// creditLostKeepAlives extends the leases of a lost edge's devices by lossCredit. The other nodes are not told, since the next
// leader adds it too.
func (e *hubEdge) creditLostKeepAlives() {
	batch := &pb.EdgeBatch{}
	e.hub.mutex.Lock()
	for number, session := range e.sessions {
		batch.KeepAliveSessions, batch.KeepAliveTimesUs = append(batch.KeepAliveSessions, number), append(batch.KeepAliveTimesUs, int64(session.keepAliveAt.Add(lossCredit)))
	}
	e.hub.mutex.Unlock()
	_ = e.core.ApplyBatch(batch, KeepTime) // A core that has stopped has no leases.
}

// sendKeepAlives is the leader's heartbeat.
func (h *Hub) sendKeepAlives() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for attached := range h.edges {
		h.unsent.RenewedAtUs = attached.renewedAtUs
		attached.sendTimes(h.unsent)
	}
	h.unsent.MembershipIds, h.unsent.TimesUs = h.unsent.MembershipIds[:0], h.unsent.TimesUs[:0]
}
