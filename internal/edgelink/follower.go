package edgelink

import (
	"context"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Options are what both ends need of their node.
type Options struct {
	Edge *edge.Edge
	// EdgeID is random, and constant while the process runs.
	EdgeID uint64
	Links  *link.Endpoint
	Clock  clock.Clock
	// Load is this node's EdgeLinkMessage.load_percent.
	Load *atomic.Uint32
	// ServesOnlyDevices is that of EdgeBatch.
	ServesOnlyDevices bool
}

// Follow links the edge to the core of the leader at address, until that link fails or ctx ends. The devices stay connected afterwards.
func Follow(ctx context.Context, options Options, address string) error {
	openedAt := options.Clock.Now()
	dialed, err := options.Links.Dial(ctx, address, link.PurposeEdge)
	if err != nil {
		return err
	}
	s, stop := startStream(ctx, dialed, options.Clock, openedAt, &pb.EdgeLinkMessage{EdgeId: options.EdgeID, RosterDigests: options.Edge.DigestRosters()})
	defer stop()
	s.load.Store(options.Load)
	// The leader answers when its core has loaded.
	message, dating, err := s.readMessage()
	if err != nil {
		return err
	}
	local := options.Edge.Connect(edge.Core{
		SendBatch: func(batch *pb.EdgeBatch) {
			batch.ServesOnlyDevices = options.ServesOnlyDevices
			s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_EdgeBatch{EdgeBatch: batch}})
		},
		AcknowledgesRequests: message.HandledRequestCount != nil,
	})
	defer local.Close(nil)
	for ; err == nil; message, dating, err = s.readMessage() {
		local.AcknowledgeRequests(message.GetHandledRequestCount())
		if batch := message.GetCoreBatch(); batch != nil {
			local.ApplyBatch(batch, dating.ConvertTime)
		}
	}
	return err
}
