package federation

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// propagateDirectory exchanges directories with servers that have no link with this one; links do so by
// themselves. After a change it probes each of them once, one per tick. Otherwise it probes a random
// one every directoryProbeInterval, which reaches servers that were down. The caller holds n.mutex.
func (n *Network) propagateDirectory(current *directory.Directory, now clock.Time) {
	isPeriodicProbeDue := now.Sub(n.lastDirectoryProbeAt) >= directoryProbeInterval
	var candidates []*peer
	for _, p := range n.peers {
		isUnlinked := p.directoryErr == nil && p.getOpenSession() == nil && !p.isNeeded(now)
		if isUnlinked && (isPeriodicProbeDue || p.needsDirectory && p.directoryVersion < current.GetVersion()) {
			candidates = append(candidates, p)
		}
	}
	if isPeriodicProbeDue {
		n.lastDirectoryProbeAt = now
	}
	if len(candidates) == 0 {
		return
	}
	p, ctx := candidates[rand.IntN(len(candidates))], n.ctx
	p.needsDirectory = false
	n.goroutines.Go(func() {
		if _, err := n.probeAddresses(ctx, &pb.LinkHello{PeerName: p.name}, dialInterval); err != nil {
			n.options.Logger.Debug("directory probe failed", "peer", p.name, "error", err)
		}
	})
}

// probeAddresses returns the first success of one probeNode for each address. Each begins after a failure, or after interval.
func (n *Network) probeAddresses(ctx context.Context, hello *pb.LinkHello, interval time.Duration) (*pb.LinkHello, error) {
	addresses, err := n.listAddresses(hello.PeerName)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make([]*pb.LinkHello, len(addresses)), make([]error, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		delayContext, endDelay := context.WithTimeout(ctx, interval)
		probes.Go(func() {
			defer endDelay()
			if answers[index], failures[index] = n.probeNode(ctx, proto.CloneOf(hello), address); failures[index] == nil {
				cancel()
			}
		})
		if <-delayContext.Done(); ctx.Err() != nil {
			break
		}
	}
	probes.Wait()
	if answer := cmp.Or(answers...); answer != nil {
		return answer, nil
	}
	return nil, failures[0]
}

// probeNode runs a handshake with a node of the server hello.PeerName, after which both have the newer directory.
// It returns that server's hello.
func (n *Network) probeNode(ctx context.Context, hello *pb.LinkHello, address string) (*pb.LinkHello, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, handshakeTimeout, errHandshakeTimeout)
	defer cancel()
	socket, err := n.options.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, explainFailure(ctx, err)
	}
	defer guardSocket(ctx, socket).Close()
	hello.Purpose = pb.LinkPurpose_LINK_PURPOSE_PROBE
	c, err := n.requestService(socket, hello)
	if err != nil {
		return nil, explainFailure(ctx, err)
	}
	n.recordProbe(c)
	return c.peerHello, nil
}

// recordProbe notes the directory and the release that the peer of the authenticated connection c has.
func (n *Network) recordProbe(c *connection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ensurePeer(c.peerHello.ServerName)
	p.directoryVersion, p.version = c.peerDirectoryVersion, c.peerHello.Version
}

// ReadWallTime probes the server name for its wall clock. It returns false if that server does not answer.
func (n *Network) ReadWallTime(ctx context.Context, name string) (time.Time, bool) {
	hello, err := n.probeAddresses(ctx, &pb.LinkHello{PeerName: name}, dialInterval)
	return time.UnixMilli(hello.GetWallTimeMs()), err == nil && hello.GetWallTimeMs() != 0
}
