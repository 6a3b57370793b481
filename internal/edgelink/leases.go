package edgelink

import (
	"context"
	"net"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A connection of link.PurposeLeases or link.PurposeKeepAlives is a stream on which the accepting node answers the first message with one CoreBatch.

// ServeLeases answers FetchLeases with the result of describeLeases, which may be nil, until ctx ends.
func ServeLeases(ctx context.Context, options Options, purpose link.Purpose, describeLeases func() *pb.LeaseUpdate) {
	options.Links.HandleConnections(ctx, purpose, func(accepted net.Conn) {
		s, stop := startStream(ctx, accepted, options.Clock, 0, nil)
		defer stop()
		_, _, err := s.readMessage()
		if err == nil {
			s.sendMessage(&pb.EdgeLinkMessage{Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: &pb.CoreBatch{Leases: describeLeases()}}})
		}
		// The dialer closes the connection when it has the answer.
		for err == nil {
			_, _, err = s.readMessage()
		}
	})
}

// FetchLeases returns the leases that the node at address offers, on this node's clock, or nil if it has none.
func FetchLeases(ctx context.Context, options Options, purpose link.Purpose, address string) (*pb.LeaseUpdate, error) {
	openedAt := options.Clock.Now()
	dialed, err := options.Links.Dial(ctx, address, purpose)
	if err != nil {
		return nil, err
	}
	s, stop := startStream(ctx, dialed, options.Clock, openedAt, &pb.EdgeLinkMessage{})
	defer stop()
	for {
		message, dating, err := s.readMessage()
		switch batch := message.GetCoreBatch(); {
		case err != nil:
			return nil, err
		case batch.GetLeases() != nil:
			return edge.ConvertLeases(batch.Leases, dating.ConvertTime), nil
		case batch != nil:
			return nil, nil
		}
	}
}
