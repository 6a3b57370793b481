package federation

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// admitPeer authenticates the peer of c, and refuses a release that lacks the directory's minimum room version. It ignores
// has_older_nodes, which release 0.3 also sets while one of its nodes is down.
func (n *Network) admitPeer(c *connection, current *directory.Directory) error {
	if err := c.authenticate(current, n.options.ServerName); err != nil {
		return err
	}
	hello := c.peerHello
	n.options.ElapsedSource.ObservePeer(hello.ServerName, decodeMeasurements(hello.PeerBoots), n.options.Clock.Now())
	var refusal error
	switch minimum := current.GetMinimumRoomVersion(); {
	case hello.RoomVersion < event.RoomVersion3:
		refusal = fmt.Errorf("server %q runs a release before 0.3 (version %q), which lacks room version %d; upgrade it to 0.3, or revoke it", hello.ServerName, hello.Version, event.RoomVersion3)
	case hello.RoomVersion < minimum:
		refusal = fmt.Errorf("server %q (version %q) lacks room version %d, which directory version %d requires; upgrade it, or revoke it", hello.ServerName, hello.Version, minimum, current.GetVersion())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ensurePeer(hello.ServerName)
	if refusal != nil {
		if p.version = hello.Version; p.releaseErr == nil {
			n.options.Logger.Warn("refusing the links of a server", "peer", p.name, "error", refusal)
		}
	}
	p.releaseErr = refusal
	return refusal
}

// CheckReleases probes every other unrevoked server until ctx ends, and fails if admitPeer refuses any. It does not need Run.
func (n *Network) CheckReleases(ctx context.Context) (err error) {
	names := n.options.Directory.ListActive()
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
