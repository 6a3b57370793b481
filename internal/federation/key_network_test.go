package federation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// keyNode is a KeyNetwork on a host of its own. It answers each message on an accepted link, as a key router does.
type keyNode struct {
	*KeyNetwork
	host                  *memnet.Host
	directory             *directory.Holder
	isRefusing            atomic.Bool
	openCount, addedCount atomic.Int32
	receivedSize          atomic.Int64
	// send is that of the latest dialled link.
	send atomic.Pointer[func([]byte) bool]
}

type keyNodeLink struct {
	node   *keyNode
	answer func([]byte) bool
}

func (l keyNodeLink) HandleMessage(message []byte, _ clock.Time) error {
	if l.answer != nil {
		l.node.receivedSize.Add(int64(len(message)))
		l.answer(nil)
	}
	return nil
}

func (l keyNodeLink) HandleSealed(message []byte, writtenAt clock.Time) error {
	return l.HandleMessage(message, writtenAt)
}

func (l keyNodeLink) Close() { l.node.openCount.Add(-1) }

// startKeyNode starts one of nodeCount nodes of the server name, which dials s01 at targetHosts.
func (f *testFederation) startKeyNode(t *testing.T, name, hostName string, nodeCount int, targetHosts ...string) *keyNode {
	node := &keyNode{host: f.GetHost(hostName), directory: directory.NewHolder(f.directory, nil)}
	node.KeyNetwork = NewKeyNetwork(Options{
		ServerName: name, Directory: node.directory, Clock: pausableClock{clock.NewRuntime(), node.host, 0}, Dial: node.host.Dial,
		GetSigningKeys:   func() []ed25519.PrivateKey { return []ed25519.PrivateKey{deriveKey(name), deriveKey(name + "-next")} },
		AddressOverrides: map[string]string{"s01": strings.Join(targetHosts, ":2 ") + ":2"},
	}, KeyOptions{
		IsAccepting: func() bool { return !node.isRefusing.Load() }, CountNodes: func() int { return nodeCount },
		AddLink: func(_ string, isDialed bool, send, _ func([]byte) bool) KeyHandler {
			node.openCount.Add(1)
			if node.addedCount.Add(1); isDialed {
				node.send.Store(&send)
				return keyNodeLink{node, nil}
			}
			return keyNodeLink{node, send}
		},
	})
	listener, err := node.host.Listen("tcp", ":2")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { node.Run(ctx) })
	tasks.Go(func() {
		for socket, err := listener.Accept(); !errors.Is(err, net.ErrClosed); socket, err = listener.Accept() {
			tasks.Go(func() {
				if other := node.DivertSocket(ctx, socket); other != nil {
					other.Close()
				}
			})
		}
	})
	t.Cleanup(func() {
		node.host.Resume()
		cancel()
		listener.Close()
		tasks.Wait()
	})
	return node
}

func (n *keyNode) sendMessage(size int) { (*n.send.Load())(make([]byte, size)) }

func TestKeyLinkPassesRefusingNodesAndLeavesASilentOne(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		leader, first, second := f.startKeyNode(t, "s01", "b0", 3), f.startKeyNode(t, "s01", "b1", 3), f.startKeyNode(t, "s01", "b2", 3)
		leader.isRefusing.Store(true)
		dialer := f.startKeyNode(t, "s00", "a0", 1, "b0", "b1", "b2")
		dialer.RequestLink("s01")
		time.Sleep(time.Second)
		if second.openCount.Load() == 1 {
			first, second = second, first
		}
		if leader.addedCount.Load() != 0 || first.openCount.Load() != 1 || second.openCount.Load() != 0 {
			t.Fatal("expected one link, with a node that accepts")
		}
		first.host.Pause()
		dialer.sendMessage(1)
		time.Sleep(1200 * time.Millisecond)
		if second.openCount.Load() != 1 || dialer.openCount.Load() != 1 {
			t.Fatalf("the other node has %d links and the dialer %d, expected one each", second.openCount.Load(), dialer.openCount.Load())
		}
		second.isRefusing.Store(true)
		leader.isRefusing.Store(false)
		time.Sleep(time.Second)
		if leader.openCount.Load() != 1 || second.openCount.Load() != 0 {
			t.Error("the link stays on a node that no longer accepts it")
		}
	})
}

// P1: the links of all nodes put no more into a slow path than one link does, and none is taken for lost.
func TestKeyLinksShareTheWindowOnASlowPath(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		const nodeCount, messageSize, messageCount = 5, 1 << 10, 20
		acceptor := f.startKeyNode(t, "s01", "b0", 1)
		var dialers []*keyNode
		for index := range nodeCount {
			dialers = append(dialers, f.startKeyNode(t, "s00", fmt.Sprint("a", index), nodeCount, "b0"))
			dialers[index].RequestLink("s01")
		}
		time.Sleep(time.Second)
		var flightSize int64
		for index, dialer := range dialers {
			f.SetConditions(fmt.Sprint("a", index), "b0", memnet.Conditions{Latency: roundTrip / 2, BytesPerSecond: 8000})
			for range messageCount {
				dialer.sendMessage(messageSize)
			}
			time.Sleep(time.Millisecond)
			dialer.network.mutex.Lock()
			flightSize += dialer.network.peers["s01"].counters.sentSizes[LaneKeys].Load()
			dialer.network.mutex.Unlock()
		}
		time.Sleep(5 * time.Second)
		if flightSize > initialWindowSize+1024 || acceptor.receivedSize.Load() != nodeCount*messageCount*messageSize || acceptor.addedCount.Load() != nodeCount {
			t.Errorf("%d bytes were sent at once, and %d arrived on %d links", flightSize, acceptor.receivedSize.Load(), acceptor.addedCount.Load())
		}
	})
}

func TestKeyLinkFollowsTheDirectory(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		acceptor, dialer := f.startKeyNode(t, "s01", "b0", 1), f.startKeyNode(t, "s00", "a0", 1, "b0")
		dialer.RequestLink("s01")
		time.Sleep(time.Second)
		rotated := mustEdit(f.directory.RotateKey(authority, "s00", derivePublicKey("s00-next")))
		for _, step := range []struct {
			directory         *directory.Directory
			expectedOpenCount int32
		}{{rotated, 1}, {mustEdit(rotated.RevokeServer(authority, "s00")), 0}} {
			if err := acceptor.directory.Merge(step.directory.Encode()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			if open, added := acceptor.openCount.Load(), acceptor.addedCount.Load(); open != step.expectedOpenCount || added != 2 {
				t.Errorf("version %d: %d of %d links are open, expected %d of 2", step.directory.GetVersion(), open, added, step.expectedOpenCount)
			}
		}
	})
}

// Such a proof would stop any run of the server whose ID the peer names.
func TestKeyNetworkSignsNoDuplicateProof(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		n := f.startKeyNode(t, "s01", "b0", 1).network
		if _, err := n.loadIdentity(); err != nil {
			t.Fatal(err)
		}
		if proof := n.signDuplicateProof(&pb.LinkInstanceChange{ReplacedId: n.incarnation, ReplacingId: f.servers[1].incarnation}); proof != nil {
			t.Error("it has signed one")
		}
	})
}
