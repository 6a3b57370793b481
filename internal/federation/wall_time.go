package federation

import (
	"context"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ReadWallTime probes the server name for its wall clock. It returns false if that server does not answer, or does
// not state its time.
func (n *Network) ReadWallTime(ctx context.Context, name string) (time.Time, bool) {
	hello, err := n.probeServer(ctx, &pb.LinkHello{PeerName: name})
	return time.UnixMilli(hello.GetWallTimeMs()), err == nil && hello.GetWallTimeMs() != 0
}

// computeWallOffset must be called when the peer's hello has been read. That was written between c.openedAt and now, so the
// offset of the peer's wall clock lies in a range. It returns the value in that range that is nearest to zero.
func (n *Network) computeWallOffset(c *connection) time.Duration {
	if c.peerHello.WallTimeMs == 0 {
		return 0 // Version 0.2 does not state its time.
	}
	minOffset := time.UnixMilli(c.peerHello.WallTimeMs).Sub(n.options.Clock.WallTime())
	if minOffset >= 0 {
		return minOffset
	}
	return min(minOffset+n.options.Clock.Now().Sub(c.openedAt)+time.Millisecond, 0)
}

// GetWallOffset implements WallOffsetReporter.
func (s *session) GetWallOffset() time.Duration { return s.wallOffset }
