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
