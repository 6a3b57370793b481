package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// A peer's link that passes through a follower is silent after that node's loss, until it times out and is dialled again.
func TestReceiptWaitsForAMirrorWhoseLinkPassedThroughALostFollower(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, peer := range f.Servers[serverB:] {
			f.Network.Cut(f.nodes[0].Name, peer.Name)
			f.Network.Cut(f.nodes[2].Name, peer.Name)
		}
		time.Sleep(3 * limits.LinkTimeout)
		if !f.devices[2].hangUp().IsMirrored {
			f.Fatal("no mirror has a link through the follower")
		}
		f.Network.HealAll()
		f.nodes[1].CutPower()
		if !f.devices[0].hangUp().IsMirrored {
			f.Error("the leave was acknowledged as unmirrored, although the server is connected to its mirrors")
		}
	})
}

// P5, P8: Raft's connections outlive a failover, and each edge needs a new one.
func TestFailoverNeedsNoDialBetweenNodes(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		for _, node := range f.nodes[1:] {
			node.isOutOfPorts.Store(true)
		}
		f.nodes[0].Crash()
		time.Sleep(2 * time.Second)
		for _, node := range f.nodes[1:] {
			f.requireNoError(node.WaitUntilReady(100 * time.Millisecond))
		}
		f.requireMediaDuringRotations(limits.LeaseDelay, f.devices...)
	})
}

// spareRefusingConnection fails the TLS hello of a spare connection.
type spareRefusingConnection struct{ net.Conn }

func (c spareRefusingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("rollcall-node-spare/")) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// P6: an edge without a link would answer keep-alives that extend no lease.
func TestEdgeThatCannotLinkToTheLeaderSendsItsDevicesAway(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		survivors := f.nodes[1:]
		for _, node := range survivors {
			node.Terminate()
			node.wrapConnection = func(dialed net.Conn) net.Conn { return spareRefusingConnection{dialed} }
			f.requireNoError(errors.Join(node.Start(), node.WaitUntilReady(5*time.Second)))
		}
		for _, node := range survivors {
			node.isOutOfPorts.Store(true)
		}
		f.nodes[0].Crash()
		time.Sleep(10 * time.Second)
		f.requireMediaDuringRotations(limits.LeaseDelay, f.devices...)
		f.requireSameMembership(f.devices...)
		for _, node := range survivors {
			isReady, isLeader := node.WaitUntilReady(time.Second) == nil, node.isLeader(f.Context())
			if isReady != isLeader {
				f.Errorf("node %s has isReady %v and isLeader %v, expected only the leader to be ready", node.Name, isReady, isLeader)
			}
		}
	})
}

// P8: a crash ends the edges' links at once, a second before the other nodes stop counting that leader as ready.
func TestFailoverClosesNoConnectionOfAnotherNode(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 100*time.Millisecond; offset += 20 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				var connectionCount atomic.Int64
				countConnection := func(opened net.Conn) net.Conn {
					connectionCount.Add(1)
					return opened
				}
				for _, nodeIndex := range []int{1, 2} {
					f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: fmt.Sprint("observer", nodeIndex), wrapConnection: countConnection}).waitJoined()
				}
				time.Sleep(offset)
				connectionCount.Store(0)
				f.nodes[0].Crash()
				time.Sleep(2 * maxFailoverDuration)
				if count := connectionCount.Load(); count > 0 {
					f.Errorf("the devices of the followers opened %d connections, expected 0", count)
				}
			})
		})
	}
}
