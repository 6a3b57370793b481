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
	refusal := checkRoomVersion(hello.ServerName, hello.Version, hello.RoomVersion, current.GetMinimumRoomVersion())
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ensurePeer(hello.ServerName)
	if refusal != nil && p.releaseErr == nil {
		n.options.Logger.Warn("refusing the links of a server", "peer", p.name, "error", refusal)
	}
	p.version, p.roomVersion, p.releaseErr = hello.Version, max(hello.RoomVersion, event.RoomVersion), refusal
	return refusal
}

func checkRoomVersion(serverName, release string, roomVersion, minimum uint32) error {
	switch {
	case roomVersion < event.RoomVersion3:
		return fmt.Errorf("server %q runs a release before 0.3 (version %q), which lacks room version %d; upgrade it to 0.3, or revoke it", serverName, release, event.RoomVersion3)
	case roomVersion < minimum:
		return fmt.Errorf("server %q (version %q) lacks room version %d, which the directory requires; upgrade it, or revoke it", serverName, release, minimum)
	}
	return nil
}

// CheckReleases probes the other unrevoked servers of next until ctx ends, and fails if admitPeer would refuse any under that
// directory. It does not need Run.
func (n *Network) CheckReleases(ctx context.Context, next *directory.Directory) (err error) {
	names := next.ListActive()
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
		if p := n.peers[name]; p != nil && p.roomVersion != 0 {
			err = errors.Join(err, checkRoomVersion(name, p.version, p.roomVersion, next.GetMinimumRoomVersion()))
		}
	}
	return err
}
