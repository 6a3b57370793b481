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
	AttachEdge func(digests *pb.RosterDigests, send func(*pb.CoreBatch)) CoreLink
	// SendKeys queues payload on a peer's key lane without blocking.
	SendKeys func(serverName string, payload []byte)
}

// Hub joins every edge to the core of one term. It reads the batches that pass, and so routes each membership's keys to its edge
// without a turn at the core. It is safe for concurrent use.
type Hub struct {
	options Options
	core    Core
	relay   *keyroute.Relay
	local   *edge.Link

	mutex sync.Mutex // guards streams
	// streams has the latest stream of each linked follower, by its edge ID.
	streams map[uint64]*followerStream
}

type followerStream struct {
	// openedAt is on the follower's clock.
	openedAt clock.Time
	cancel   context.CancelFunc
	// detached is closed when the core and the relay no longer have the stream's sessions.
	detached chan struct{}
}

type hubEdge struct {
	core CoreLink
	keys *keyroute.RelayEdge

	mutex        sync.Mutex // guards openSessions
	openSessions map[uint64]bool
}

// KeepTime is the conversion between two users of one clock.
func KeepTime(at clock.Time) clock.Time { return at }

// NewHub links this node's edge to a core that has not started yet.
func NewHub(options Options, core Core) *Hub {
	h := &Hub{options: options, core: core, streams: map[uint64]*followerStream{}}
	h.relay = keyroute.NewRelay(options.ServerName, options.Clock, core.SendKeys)
	// The relay needs every member, so this edge states digests that match no room.
	digests := options.Edge.DigestRosters()
	digests.Salt++
	attached := h.attachEdge(digests,
		func(batch *pb.CoreBatch) {
			h.relay.ApplyRooms(batch)
			h.local.ApplyBatch(batch, KeepTime)
		},
		// The edge counts a message that a server had no right to send.
		func(serverName string, payload []byte, writtenAt clock.Time) {
			_ = h.local.HandleKeys(serverName, payload, writtenAt)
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, stop := startStream(ctx, accepted, h.options.Clock, 0, nil)
	defer stop()
	// The answers echo the time of the first message. It may predate this call, so only echoes date the others.
	first, dating, err := s.readMessage()
	if err != nil {
		return
	}
	opened := &followerStream{openedAt: dating.PeerSentAt, cancel: cancel, detached: make(chan struct{})}
	if !h.replaceStream(first.EdgeId, opened) {
		return
	}
	defer h.removeStream(first.EdgeId, opened)
	attached := h.attachEdge(first.RosterDigests, func(batch *pb.CoreBatch) {
		s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: batch}})
	}, s.sendKeys)
	defer attached.keys.Close()
	defer attached.core.Close()
	batches := newInbox()
	var applier sync.WaitGroup
	defer applier.Wait()
	defer batches.close()
	applier.Go(func() {
		for batch := batches.takeBatch(); batch != nil; batch = batches.takeBatch() {
			_ = attached.applyBatch(batch, KeepTime) // The core reports that it has stopped.
		}
	})
	for {
		message, dating, err := s.readMessage()
		switch body := message.GetBody().(type) {
		case *pb.EdgeLinkMessage_EdgeBatch:
			err = batches.addBatch(body.EdgeBatch, dating.ConvertTime)
		case *pb.EdgeLinkMessage_Keys:
			err = attached.keys.HandlePayload(body.Keys.ServerName, body.Keys.Payload)
		}
		if err != nil {
			return
		}
	}
}

// replaceStream ends the edge's earlier stream, whose close a cut may have lost. Its sessions would otherwise compete with their
// own resumes. It reports false if the edge has a later stream than opened.
func (h *Hub) replaceStream(edgeID uint64, opened *followerStream) bool {
	h.mutex.Lock()
	previous := h.streams[edgeID]
	isLatest := previous == nil || previous.openedAt < opened.openedAt
	if isLatest {
		h.streams[edgeID] = opened
	}
	h.mutex.Unlock()
	if isLatest && previous != nil {
		previous.cancel()
		<-previous.detached
	}
	return isLatest
}

func (h *Hub) removeStream(edgeID uint64, removed *followerStream) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.streams[edgeID] == removed {
		delete(h.streams, edgeID)
	}
	close(removed.detached)
}

// attachEdge takes two functions that must not block.
func (h *Hub) attachEdge(digests *pb.RosterDigests, sendBatch func(*pb.CoreBatch), sendKeys func(string, []byte, clock.Time)) *hubEdge {
	attached := &hubEdge{keys: h.relay.AddEdge(sendKeys), openSessions: map[uint64]bool{}}
	attached.core = h.core.AttachEdge(digests, func(batch *pb.CoreBatch) {
		sendBatch(batch)
		attached.routeAttachedMembers(batch)
	})
	return attached
}

func (e *hubEdge) applyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error {
	e.mutex.Lock()
	for _, input := range batch.Inputs {
		switch input.Body.(type) {
		case *pb.SessionInput_Open:
			e.openSessions[input.Session] = true
		case *pb.SessionInput_Close:
			delete(e.openSessions, input.Session)
		}
	}
	e.mutex.Unlock()
	return e.core.ApplyBatch(batch, convertTime)
}

// routeAttachedMembers ignores a closed session, so that the relay holds its keys for the device's next edge.
func (e *hubEdge) routeAttachedMembers(batch *pb.CoreBatch) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, output := range batch.Outputs {
		if attachment := output.GetAttachment(); attachment != nil && e.openSessions[output.Session] {
			e.keys.AttachMember(attachment.RoomId, event.MembershipID(attachment.MembershipId))
		}
	}
}
