package edgelink

import (
	"context"
	"net"
	"sync"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A connection of link.PurposeLeases or link.PurposeKeepAlives is a stream on which the accepting node answers the first message,
// and each later one with requests_leases, with one CoreBatch. Like a Mesh, a server can have one for each ordered pair of nodes.

// ServeLeases answers FetchLeases with the result of describeLeases, which may be nil, until ctx ends.
func ServeLeases(ctx context.Context, options Options, purpose link.Purpose, describeLeases func() *pb.LeaseUpdate) {
	options.Links.HandleConnections(ctx, purpose, func(accepted net.Conn) {
		s, stop := startTimedStream(ctx, accepted, options.Clock, 0, nil, meshHeartbeatInterval)
		defer stop()
		for isFirst := true; ; isFirst = false {
			message, _, err := s.readMessage()
			if err != nil {
				return
			}
			if isFirst || message.RequestsLeases {
				s.sendMessage(&pb.EdgeLinkMessage{AcceptsLeaseRequests: true, Body: &pb.EdgeLinkMessage_CoreBatch{CoreBatch: &pb.CoreBatch{Leases: describeLeases()}}})
			}
		}
	})
}

// LeaseFetcher keeps the stream of each fetch for the next one, which then needs no TLS handshake. It is safe for concurrent use.
type LeaseFetcher struct {
	ctx     context.Context
	options Options
	purpose link.Purpose
	// idleStreams maps an address to a *leaseStream on which no fetch is running.
	idleStreams sync.Map
}

type leaseStream struct {
	*stream
	stop func()
}

// NewLeaseFetcher returns a LeaseFetcher whose streams end with ctx.
func NewLeaseFetcher(ctx context.Context, options Options, purpose link.Purpose) *LeaseFetcher {
	return &LeaseFetcher{ctx: ctx, options: options, purpose: purpose}
}

// FetchLeases returns the leases that the node at address offers, on this node's clock, or nil if it has none.
func (f *LeaseFetcher) FetchLeases(ctx context.Context, address string) (*pb.LeaseUpdate, error) {
	if idle, isFound := f.idleStreams.LoadAndDelete(address); isFound {
		// The node may have restarted, or closed the stream during a pause of this one.
		if leases, err := f.requestLeases(ctx, idle.(*leaseStream), address); err == nil {
			return leases, nil
		}
	}
	openedAt := f.options.Clock.Now()
	dialed, err := f.options.Links.Dial(ctx, address, f.purpose)
	if err != nil {
		return nil, err
	}
	s, stop := startTimedStream(f.ctx, dialed, f.options.Clock, openedAt, nil, meshHeartbeatInterval)
	return f.requestLeases(ctx, &leaseStream{s, stop}, address)
}

// requestLeases takes ownership of s.
func (f *LeaseFetcher) requestLeases(ctx context.Context, s *leaseStream, address string) (*pb.LeaseUpdate, error) {
	detach, isReusable := context.AfterFunc(ctx, s.stop), false
	defer func() {
		if !detach() || !isReusable {
			s.stop()
		} else if replaced, isFound := f.idleStreams.Swap(address, s); isFound {
			replaced.(*leaseStream).stop()
		}
	}()
	s.sendMessage(&pb.EdgeLinkMessage{RequestsLeases: true})
	for {
		message, dating, err := s.readMessage()
		isReusable = message.GetAcceptsLeaseRequests()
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

// CloseIdleStreams closes the streams on which no fetch is running.
func (f *LeaseFetcher) CloseIdleStreams() {
	for address := range f.idleStreams.Range {
		if idle, isFound := f.idleStreams.LoadAndDelete(address); isFound {
			idle.(*leaseStream).stop()
		}
	}
}
