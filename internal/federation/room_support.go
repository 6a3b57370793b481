package federation

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RoomSupport is what this run knows of a server's support for event.LatestRoomVersion.
type RoomSupport uint8

// The values of RoomSupport.
const (
	// SupportUnknown lasts until the first hello, or the first failure of a probe.
	SupportUnknown RoomSupport = iota
	SupportUnreachable
	// SupportNone is a release that closes the link on an event of that version.
	SupportNone
	// SupportPartial is a server whose leader has that version, while another of its nodes may lack it.
	SupportPartial
	// SupportOutdated replaces SupportFull of a server without a link while another lacks it, and lasts until the next hello. The
	// server may have been rolled back meanwhile, which the earlier release does not announce.
	SupportOutdated
	SupportFull
)

func readRoomSupport(hello *pb.LinkHello) RoomSupport {
	switch {
	case hello.RoomVersion < event.LatestRoomVersion:
		return SupportNone
	case hello.HasOlderNodes:
		return SupportPartial
	}
	return SupportFull
}

// GetRoomSupport returns the support of the server name, which may be this one.
func (n *Network) GetRoomSupport(name string) RoomSupport {
	if name == n.options.ServerName {
		return readRoomSupport(&pb.LinkHello{RoomVersion: event.LatestRoomVersion, HasOlderNodes: n.hasOlderNodes()})
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p := n.peers[name]; p != nil {
		return p.roomSupport
	}
	return SupportUnknown
}

func (n *Network) hasOlderNodes() bool {
	return n.options.HasOlderNodes != nil && n.options.HasOlderNodes()
}

// refreshOutdatedSupport applies SupportOutdated, and reports whether a server is known to lack SupportFull. The caller holds n.mutex.
func (n *Network) refreshOutdatedSupport() (isBlocked bool) {
	isBlocked = n.hadOlderNodes
	for _, p := range n.peers {
		isBlocked = isBlocked || p.directoryErr == nil && (p.roomSupport == SupportUnreachable || p.roomSupport == SupportNone || p.roomSupport == SupportPartial)
	}
	for _, p := range n.peers {
		if isBlocked && p.roomSupport == SupportFull && p.getOpenSession() == nil {
			p.roomSupport, p.supportProbedAt = SupportOutdated, 0
		}
	}
	return isBlocked
}

// probeRoomSupport probes at most one server whose support is unknown, partial or outdated, or that lacks a change of this
// server's, and each once in directoryProbeInterval. A server that is upgraded probes this one. The caller holds n.mutex.
func (n *Network) probeRoomSupport(now clock.Time) {
	if n.options.HasOlderNodes == nil {
		return
	}
	if hasOlderNodes := n.hasOlderNodes(); hasOlderNodes != n.hadOlderNodes {
		n.hadOlderNodes = hasOlderNodes
		for _, p := range n.peers {
			p.isOwedSupport, p.supportProbedAt = true, 0
		}
	}
	isBlocked := n.refreshOutdatedSupport()
	for _, p := range n.peers {
		isSettled := p.roomSupport == SupportFull || p.roomSupport == SupportOutdated && isBlocked
		isDue := p.supportProbedAt == 0 || now.Sub(p.supportProbedAt) >= directoryProbeInterval
		if p.directoryErr != nil || !isDue || p.roomSupport == SupportNone || (isSettled && !p.isOwedSupport) {
			continue
		}
		p.supportProbedAt, p.isOwedSupport = now, false
		ctx := n.ctx
		n.goroutines.Go(func() {
			_, err := n.probeServer(ctx, &pb.LinkHello{PeerName: p.name})
			n.mutex.Lock()
			defer n.mutex.Unlock()
			p.isOwedSupport = p.isOwedSupport || err != nil
			if err != nil && (p.roomSupport == SupportUnknown || p.roomSupport == SupportOutdated) {
				p.roomSupport = SupportUnreachable
			}
		})
		return
	}
}
