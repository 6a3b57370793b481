package federation

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// admitPeer authenticates the peer of c, and refuses release 0.3 and earlier.
func (n *Network) admitPeer(c *connection, current *directory.Directory) error {
	if err := c.authenticate(current, n.options.ServerName); err != nil {
		return err
	}
	hello := c.peerHello
	n.options.ElapsedSource.ObservePeer(hello.ServerName, decodeMeasurements(hello.PeerBoots), n.options.Clock.Now())
	var refusal error
	if hello.ProtocolVersion == 0 {
		refusal = fmt.Errorf("server %q runs release 0.3 or earlier (version %q); upgrade it to 0.4, or revoke it", hello.ServerName, hello.Version)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ensurePeer(hello.ServerName)
	if refusal != nil && p.releaseErr == nil {
		n.options.Logger.Warn("refusing the links of a server", "peer", p.name, "error", refusal)
	}
	p.version, p.releaseErr = hello.Version, refusal
	return refusal
}

// CheckReleases probes the other unrevoked servers until ctx ends, and fails if admitPeer refuses any. It does not need Run.
func (n *Network) CheckReleases(ctx context.Context) (err error) {
	names := n.options.Directory.Get().ListActive()
	var probes sync.WaitGroup
	for _, name := range names {
		if name != n.options.ServerName {
			probes.Go(func() { _, _ = n.probeAddresses(ctx, &pb.LinkHello{PeerName: name}, 0) }) // An unreachable server is refused when it returns.
		}
	}
	probes.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, name := range names {
		if p := n.peers[name]; p != nil {
			err = errors.Join(err, p.releaseErr)
		}
	}
	return err
}
