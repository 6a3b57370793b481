package edgelink

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// CoreLink is the core's end of the streams to one edge.
type CoreLink interface {
	ApplyBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error
	SetFeedback(takeKeepAlives func() *pb.EdgeBatch, acknowledgeRequests func(handledCount uint64))
	Close()
}

// Core is what a Hub needs of the leader's run.
type Core struct {
	AttachEdge func(digests *pb.RosterDigests, send func(*pb.CoreBatch)) CoreLink
}

// Hub joins every edge to the core of one term. It is safe for concurrent use.
type Hub struct {
	options Options
	core    Core
	local   *edge.Link
	encoder roomEncoder

	mutex sync.Mutex // guards streams
	// streams has the latest stream of each linked follower, by its edge ID.
	streams map[uint64]*followerStream
}

type followerStream struct {
	// openedAt is on the follower's clock.
	openedAt clock.Time
	cancel   context.CancelFunc
	// detached is closed when the core no longer has the stream's sessions.
	detached chan struct{}
	// load is the last EdgeLinkMessage.load_percent.
	load atomic.Uint32
}

// KeepTime is the conversion between two users of one clock.
func KeepTime(at clock.Time) clock.Time { return at }

// NewHub links this node's edge to a core that has not started yet.
func NewHub(options Options, core Core) *Hub {
	return &Hub{options: options, core: core, local: ConnectLocalEdge(options.Edge, core, options.Edge.DigestRosters()), streams: map[uint64]*followerStream{}}
}

// ConnectLocalEdge links an edge to a core of the same process that has not started yet. digests may be nil.
func ConnectLocalEdge(local *edge.Edge, core Core, digests *pb.RosterDigests) (edgeLink *edge.Link) {
	attached := core.AttachEdge(digests, func(batch *pb.CoreBatch) { edgeLink.ApplyBatch(batch, KeepTime) })
	connected := make(chan struct{})
	defer close(connected)
	edgeLink = local.Connect(edge.Core{AcknowledgesRequests: true, SendBatch: func(batch *pb.EdgeBatch) {
		<-connected
		_ = attached.ApplyBatch(batch, KeepTime) // The core reports that it has stopped.
	}})
	attached.SetFeedback(edgeLink.TakeKeepAlives, edgeLink.AcknowledgeRequests)
	return edgeLink
}

// Run serves the other nodes until ctx ends, and then unlinks all edges. Their devices stay connected.
func (h *Hub) Run(ctx context.Context) {
	defer h.local.Close(nil)
	h.options.Links.HandleConnections(ctx, link.PurposeEdge, func(accepted net.Conn) { h.serveFollower(ctx, accepted) })
}

// GetFollowerLoad returns the number of linked followers, and the highest load that one of them states.
func (h *Hub) GetFollowerLoad() (linkedCount int, highestLoad uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, linked := range h.streams {
		highestLoad = max(highestLoad, linked.load.Load())
	}
	return len(h.streams), highestLoad
}

func (h *Hub) serveFollower(ctx context.Context, accepted net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, stop := startStream(ctx, accepted, h.options.Clock, 0, nil)
	defer stop()
	s.acknowledgeRequests(0)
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
	attached := h.core.AttachEdge(first.RosterDigests, func(batch *pb.CoreBatch) {
		s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: h.encoder.prepareBatch(batch)}})
	})
	defer attached.Close()
	batches := newInbox()
	attached.SetFeedback(batches.takeKeepAlives, s.acknowledgeRequests)
	var applier sync.WaitGroup
	defer applier.Wait()
	defer batches.close()
	applier.Go(func() {
		for batch := batches.takeBatch(); batch != nil; batch = batches.takeBatch() {
			_ = attached.ApplyBatch(batch, KeepTime) // The core reports that it has stopped.
		}
	})
	for {
		message, dating, err := s.readMessage()
		opened.load.Store(message.GetLoadPercent())
		if batch := message.GetEdgeBatch(); batch != nil {
			err = batches.addBatch(batch, dating.ConvertTime)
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
