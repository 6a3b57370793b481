package keyroute

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	ownName, peerName = "own.test", "peer.test"
	routedRoomID      = "!room"
	bundleReportID    = 77
	senderNumber      = 99
	wireDelay         = 5 * time.Millisecond

	attached = pb.ClaimState_CLAIM_STATE_ATTACHED
	detached = pb.ClaimState_CLAIM_STATE_DETACHED
	removed  = pb.ClaimState_CLAIM_STATE_REMOVED
)

// testWire runs the deliveries of both directions of a connection in order, each after wireDelay, until it is cut.
type testWire struct {
	// connecting is held until both ends exist.
	connecting sync.Mutex
	mutex      sync.Mutex
	isCut      bool
	queue      []func()
	closeEnds  func()
}

func (w *testWire) deliver(handle func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queue = append(w.queue, handle); len(w.queue) == 1 {
		time.AfterFunc(wireDelay, w.drain)
	}
}

func (w *testWire) drain() {
	w.connecting.Lock()
	defer w.connecting.Unlock()
	w.mutex.Lock()
	queue, isCut := w.queue, w.isCut
	w.queue = nil
	w.mutex.Unlock()
	for _, handle := range queue {
		if !isCut {
			handle()
		}
	}
}

// cut drops what is in transit, and tells neither end.
func (w *testWire) cut() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isCut = true
}

func (w *testWire) close() {
	w.cut()
	w.closeEnds()
}

// testNode is a Router whose edge collects its messages.
type testNode struct {
	*Router
	address string
	// streams has the wires that this node has dialled, by address.
	streams map[string]*testWire

	inboxMutex sync.Mutex
	messages   []*pb.KeyRouteMessage
	lossCount  int
	// rivalNumbers has the arguments of ReportRivalClaim.
	rivalNumbers []uint64
}

func (n *testNode) takeMessages() (messages []*pb.KeyRouteMessage) {
	time.Sleep(10 * wireDelay)
	n.inboxMutex.Lock()
	defer n.inboxMutex.Unlock()
	messages, n.messages = n.messages, nil
	return messages
}

func (n *testNode) getLossCount() int {
	n.inboxMutex.Lock()
	defer n.inboxMutex.Unlock()
	return n.lossCount
}

func (n *testNode) claimMember(number uint64, state pb.ClaimState) {
	n.SetClaim(routedRoomID, number, state, n.options.Clock.Now())
	time.Sleep(2 * wireDelay)
}

// routerFixture has a server of three nodes, and a peer of one node with a key link to the first.
type routerFixture struct {
	*testing.T
	ctx     context.Context
	clock   clock.Clock
	nodes   [3]*testNode
	peer    *testNode
	keyLink *testWire
}

func (f *routerFixture) startNode(serverName, address string) *testNode {
	n := &testNode{address: address, streams: map[string]*testWire{}}
	n.Router = NewRouter(RouterOptions{
		ServerName: serverName, HasOtherNodes: serverName == ownName, Clock: f.clock, RequestKeyLink: func(string) {},
		Deliver: func(_ string, payload []byte, _ clock.Time) error {
			n.inboxMutex.Lock()
			defer n.inboxMutex.Unlock()
			return DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
				n.messages = append(n.messages, proto.CloneOf(message))
				return nil
			})
		},
		ReportRivalClaim: func(_ string, prefix uint64) {
			n.inboxMutex.Lock()
			defer n.inboxMutex.Unlock()
			n.rivalNumbers = append(n.rivalNumbers, prefix)
		},
		ReportLoss: func(string) {
			n.inboxMutex.Lock()
			defer n.inboxMutex.Unlock()
			n.lossCount++
		},
	})
	go n.Run(f.ctx)
	return n
}

func (f *routerFixture) connectNodes(dialer, acceptor *testNode) {
	w, keepTime := &testWire{}, func(at clock.Time) clock.Time { return at }
	w.connecting.Lock()
	defer w.connecting.Unlock()
	var client *Client
	node := dialer.AddNode(acceptor.address, func(envelope *pb.KeyEnvelope) {
		w.deliver(func() { client.HandleEnvelope(envelope, keepTime) })
	})
	client = acceptor.AddClient(func(envelope *pb.KeyEnvelope) {
		w.deliver(func() {
			if err := node.HandleEnvelope(envelope, keepTime); err != nil {
				f.Error(err)
			}
		})
	})
	w.closeEnds = sync.OnceFunc(func() { node.Close(); client.Close() })
	dialer.streams[acceptor.address] = w
}

func (f *routerFixture) connectServers(first *testNode, firstKind LinkKind, second *testNode, secondKind LinkKind) *testWire {
	w := &testWire{}
	w.connecting.Lock()
	defer w.connecting.Unlock()
	var ends [2]*PeerLink
	sendTo := func(index int) func([]byte) bool {
		return func(message []byte) bool {
			w.deliver(func() {
				if err := ends[index].HandleMessage(message, f.clock.Now()); err != nil {
					f.Error(err)
				}
			})
			return true
		}
	}
	ends[0] = first.AddPeerLink(second.options.ServerName, firstKind, sendTo(1), nil)
	ends[1] = second.AddPeerLink(first.options.ServerName, secondKind, sendTo(0), nil)
	w.closeEnds = sync.OnceFunc(func() { ends[0].Close(); ends[1].Close() })
	return w
}

// loseNode closes the streams from and to lost.
func (f *routerFixture) loseNode(lost *testNode) {
	for _, other := range f.nodes {
		if other != lost {
			lost.streams[other.address].close()
			other.streams[lost.address].close()
		}
	}
}

// runRouters has the members 1 and 2 on the second node, and 3 on the third, which leads. The routers must end without state.
func runRouters(t *testing.T, test func(*routerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &routerFixture{T: t, ctx: ctx, clock: clock.NewRuntime()}
		defer time.Sleep(time.Second)
		defer cancel()
		for index := range f.nodes {
			f.nodes[index] = f.startNode(ownName, fmt.Sprint("node", index))
			f.nodes[index].SetLeaderAddress("node2")
		}
		for _, dialer := range f.nodes {
			for _, acceptor := range f.nodes {
				if dialer != acceptor {
					f.connectNodes(dialer, acceptor)
				}
			}
		}
		f.peer = f.startNode(peerName, "")
		f.keyLink = f.connectServers(f.peer, DialedLink, f.nodes[0], AcceptedLink)
		f.connectServers(f.nodes[0], DialedLink, f.peer, AcceptedLink)
		f.nodes[1].claimMember(1, attached)
		f.nodes[1].claimMember(2, attached)
		f.nodes[2].claimMember(3, attached)
		time.Sleep(reconnectionTimeout)
		test(f)
		time.Sleep(partTimeout + holdTimeout + retentionTimeout)
		synctest.Wait()
		for _, n := range append(f.nodes[:], f.peer) {
			for _, p := range n.peers {
				if p.retainedSize.Load() != 0 || p.outboundSize != 0 {
					t.Errorf("%q keeps %d bytes from %s and %d for it", n.address, p.retainedSize.Load(), p.name, p.outboundSize)
				}
			}
		}
	})
}

func encodePayload(message *pb.KeyRouteMessage) []byte {
	var builder payloadBuilder
	builder.addMessage(message)
	return builder.takePayloads()[0]
}

// newBundle fills each ciphertext with the number of its target.
func newBundle(reportID uint32, targets ...uint64) *pb.KeyRouteMessage {
	senderID := event.MembershipID{7: senderNumber, 9: 1}
	bundle := &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: routedRoomID, MembershipId: senderID[:], ReportId: reportID, Targets: targets}
	for _, target := range targets {
		bundle.Ciphertexts = append(bundle.Ciphertexts, bytes.Repeat([]byte{byte(target)}, limits.KeyCiphertextSize)...)
	}
	return bundle
}

func (f *routerFixture) sendBundle(targets ...uint64) {
	f.peer.SendPayload(ownName, encodePayload(newBundle(bundleReportID, targets...)), true)
}

func (f *routerFixture) expectMessage(n *testNode, expectedTargets ...uint64) *pb.KeyRouteMessage {
	f.Helper()
	messages := n.takeMessages()
	if len(messages) != 1 || !slices.Equal(messages[0].Targets, expectedTargets) {
		f.Fatalf("%q got %v, expected one message with the targets %v", n.address, messages, expectedTargets)
	}
	for index := range len(messages[0].Ciphertexts) / limits.KeyCiphertextSize {
		if ciphertext := messages[0].Ciphertexts[index*limits.KeyCiphertextSize:]; uint64(ciphertext[0]) != expectedTargets[index] {
			f.Fatalf("target %d has the ciphertext of %d", expectedTargets[index], ciphertext[0])
		}
	}
	return messages[0]
}

func (f *routerFixture) expectNoMessage(n *testNode) {
	f.Helper()
	if messages := n.takeMessages(); len(messages) > 0 {
		f.Fatalf("%q got %v, expected nothing", n.address, messages)
	}
}

func (n *testNode) sendReport(bundle *pb.KeyRouteMessage, unconfirmed ...uint64) {
	n.SendPayload(ownName, encodePayload(&pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT, RoomId: routedRoomID, MembershipId: bundle.MembershipId, ReportId: bundle.ReportId, Targets: unconfirmed,
	}), true)
}

func TestRouterMergesTheReportsOfAllNodes(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.nodes[0].claimMember(4, removed)
		f.nodes[0].claimMember(5, attached)
		f.sendBundle(1, 3, 2, 4, 5)
		f.nodes[1].sendReport(f.expectMessage(f.nodes[1], 1, 2), 2)
		f.nodes[0].sendReport(f.expectMessage(f.nodes[0], 5))
		f.expectNoMessage(f.peer)
		f.nodes[2].sendReport(f.expectMessage(f.nodes[2], 3))
		if report := f.expectMessage(f.peer, 2, 4); report.ReportId != bundleReportID {
			f.Errorf("the report has the ID %d, expected %d", report.ReportId, bundleReportID)
		}
	})
}

func TestReportReachesTheNodeOfALocalSender(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.nodes[0].claimMember(senderNumber, attached)
		f.nodes[0].SendPayload(ownName, encodePayload(newBundle(bundleReportID, 1, 2)), true)
		f.nodes[1].sendReport(f.expectMessage(f.nodes[1], 1, 2), 2)
		if report := f.expectMessage(f.nodes[0], 2); report.ReportId != bundleReportID {
			f.Errorf("the report has the ID %d, expected %d", report.ReportId, bundleReportID)
		}
	})
}

func TestKeysFollowTheDevicesOfALostNode(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.sendBundle(1, 2)
		f.expectMessage(f.nodes[1], 1, 2)
		f.loseNode(f.nodes[1])
		f.nodes[2].claimMember(1, attached)
		f.nodes[2].sendReport(f.expectMessage(f.nodes[2], 1))
		time.Sleep(reconnectionTimeout - time.Second)
		f.expectNoMessage(f.peer)
		time.Sleep(1500 * time.Millisecond)
		f.expectMessage(f.peer, 2)
	})
}

func TestKeyForADetachedOutboxAlsoReachesTheNextNode(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.nodes[1].claimMember(1, detached)
		f.sendBundle(1)
		f.expectMessage(f.nodes[1], 1)
		f.nodes[2].claimMember(1, attached)
		f.expectMessage(f.nodes[2], 1)
		f.expectNoMessage(f.nodes[1])
	})
}

func TestReportWaitsBrieflyForTheClaimOfAJoiner(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.sendBundle(6, 7)
		time.Sleep(claimTimeout / 2)
		f.nodes[1].claimMember(6, attached)
		f.nodes[1].sendReport(f.expectMessage(f.nodes[1], 6))
		time.Sleep(claimTimeout)
		f.expectMessage(f.peer, 7)
	})
}

func TestReportDoesNotWaitForAMemberThatHasLeft(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.nodes[2].claimMember(3, removed)
		f.sendBundle(3)
		f.expectMessage(f.peer, 3)
	})
}

func TestSilentEdgeConfirmsNobody(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.sendBundle(3)
		f.nodes[1].sendReport(f.expectMessage(f.nodes[2], 3)) // It is not the edge that was asked.
		f.expectNoMessage(f.peer)
		time.Sleep(partTimeout + time.Second)
		f.expectMessage(f.peer, 3)
	})
}

// An edge outlives the process of another node, and so do the reports that it owes.
func TestReportForAnEarlierProcessConfirmsNobody(t *testing.T) {
	var earlierBundle *pb.KeyRouteMessage
	runRouters(t, func(f *routerFixture) {
		f.sendBundle(1)
		earlierBundle = f.expectMessage(f.nodes[1], 1)
	})
	runRouters(t, func(f *routerFixture) {
		f.sendBundle(2)
		f.expectMessage(f.nodes[1], 2)
		f.nodes[1].sendReport(earlierBundle)
		f.expectNoMessage(f.peer)
	})
}

func TestBundlesOfALargeCallAreReleasedWholeAndInOrder(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.loseNode(f.nodes[1])
		for index := range uint64(maxPromptTargetCount) {
			bundle := newBundle(bundleReportID, 1, 2)
			bundle.KeyIndex = index
			f.peer.SendPayload(ownName, encodePayload(bundle), true)
		}
		time.Sleep(2 * wireDelay)
		f.nodes[2].claimMember(1, attached)
		f.nodes[2].claimMember(2, attached)
		released := f.nodes[2].takeMessages()
		for index, bundle := range released {
			if len(bundle.Targets) != 2 || bundle.KeyIndex != uint64(index) {
				f.Fatalf("bundle %d is %v, expected that key index for both members", index, bundle)
			}
		}
		if len(released) != maxPromptTargetCount {
			f.Fatalf("%d bundles were released, expected %d", len(released), maxPromptTargetCount)
		}
	})
}

func TestNodeWithoutAKeyLinkUsesTheLinkOfItsLeader(t *testing.T) {
	for _, kind := range []LinkKind{PlainLink, CoreLink} {
		runRouters(t, func(f *routerFixture) {
			f.connectServers(f.nodes[2], kind, f.peer, kind)
			f.nodes[1].SendPayload(peerName, encodePayload(newBundle(0, 8, 9)), kind == CoreLink)
			f.expectMessage(f.peer, 8, 9)
			time.Sleep(time.Second)
			f.loseNode(f.nodes[2])
			f.connectServers(f.nodes[1], DialedLink, f.peer, AcceptedLink)
			f.expectNoMessage(f.peer)
		})
	}
}

func TestPayloadLeavesASilentLeaderForANewKeyLink(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.nodes[1].streams["node2"].cut()
		f.nodes[1].SendPayload(peerName, encodePayload(newBundle(0, 8, 9)), true)
		f.connectServers(f.nodes[1], DialedLink, f.peer, AcceptedLink)
		time.Sleep(routeChangeDelay + AcknowledgementInterval)
		f.expectMessage(f.peer, 8, 9)
	})
}

func TestEdgeLearnsOnlyOfPayloadsThatWereGivenUp(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{MaxCoveredOutage: 0, retentionTimeout + time.Second: 1} {
		runRouters(t, func(f *routerFixture) {
			f.keyLink.close()
			f.sendBundle(1)
			time.Sleep(outage)
			f.connectServers(f.peer, DialedLink, f.nodes[0], AcceptedLink)
			if deliveredCount := len(f.nodes[1].takeMessages()); f.peer.getLossCount() != expectedCount || deliveredCount != 1-expectedCount {
				f.Errorf("after %v there are %d losses and %d deliveries, expected %d and %d", outage, f.peer.getLossCount(), deliveredCount, expectedCount, 1-expectedCount)
			}
		})
	}
}

// The link stays open, and drops what it is given.
func TestEdgeLearnsOfALossOnAnOpenRouteOnceItsBacklogHasEnded(t *testing.T) {
	runRouters(t, func(f *routerFixture) {
		f.keyLink.cut()
		for range 2 {
			f.sendBundle(1)
			time.Sleep(retentionTimeout / 2)
		}
		for expectedCount := range 2 {
			time.Sleep(time.Second)
			if f.peer.takeMessages(); f.peer.getLossCount() != expectedCount {
				f.Errorf("there are %d losses after %d of 2 payloads were given up, expected %d", f.peer.getLossCount(), expectedCount+1, expectedCount)
			}
			time.Sleep(retentionTimeout / 2)
		}
	})
}

// Connections break with messages in transit, and the node that ends the key link is lost. Each key must reach its member's node.
func TestNoKeyIsLostWithAConnection(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		type step struct{ Kind, DelayMs int }
		steps := rapid.SliceOfN(rapid.Custom(func(random *rapid.T) step {
			return step{rapid.IntRange(0, 7).Draw(random, "kind"), rapid.SampledFrom([]int{0, 3, 7, 12, 250}).Draw(random, "delay")}
		}), 1, 30).Draw(random, "steps")
		var missing []string
		runRouters(t, func(f *routerFixture) {
			var keyCount uint64
			ingress := f.nodes[0]
			for _, next := range steps {
				time.Sleep(time.Duration(next.DelayMs) * time.Millisecond)
				switch next.Kind {
				case 0:
					f.keyLink.close()
					f.keyLink = f.connectServers(f.peer, DialedLink, ingress, AcceptedLink)
				case 1:
					ingress.streams["node1"].cut()
				case 2:
					ingress.streams["node1"].close()
					f.connectNodes(ingress, f.nodes[1])
				case 3:
					if ingress == f.nodes[0] {
						f.loseNode(ingress)
						f.keyLink.close()
						ingress = f.nodes[2]
						f.keyLink = f.connectServers(f.peer, DialedLink, ingress, AcceptedLink)
					}
				default:
					bundle := newBundle(uint32(next.Kind%2), 1, 3)
					bundle.KeyIndex, keyCount = keyCount, keyCount+1
					f.peer.SendPayload(ownName, encodePayload(bundle), true)
				}
			}
			ingress.streams["node1"].close()
			f.connectNodes(ingress, f.nodes[1])
			time.Sleep(time.Second)
			for _, n := range f.nodes[1:] {
				messages := n.takeMessages()
				for index := range keyCount {
					if !slices.ContainsFunc(messages, func(message *pb.KeyRouteMessage) bool { return message.KeyIndex == index }) {
						missing = append(missing, fmt.Sprintf("key %d on %s", index, n.address))
					}
				}
			}
		})
		if len(missing) > 0 {
			random.Fatalf("missing: %v", missing)
		}
	})
}

// BenchmarkRouter routes one sender's bundle for 480 members on five nodes, and their reports, in one room for each goroutine.
func BenchmarkRouter(b *testing.B) {
	const nodeCount, memberCount = 5, 480
	r := NewRouter(RouterOptions{ServerName: ownName, HasOtherNodes: true, Clock: clock.NewRuntime()})
	link := r.AddPeerLink(peerName, PlainLink, func([]byte) bool { return true }, func([]byte) bool { return true })
	b.RunParallel(func(iterations *testing.PB) {
		bundle := newBundle(bundleReportID)
		bundle.RoomId, bundle.Ciphertexts = rand.Text(), make([]byte, memberCount*limits.KeyCiphertextSize)
		var nodes []*Node
		var envelopes [nodeCount]*pb.KeyEnvelope
		for index := range nodeCount {
			nodes = append(nodes, r.AddNode(bundle.RoomId+fmt.Sprint(index), func(envelope *pb.KeyEnvelope) { envelopes[index] = envelope }))
		}
		for prefix := range uint64(memberCount) {
			bundle.Targets = append(bundle.Targets, prefix)
			r.findShard(bundle.RoomId).applyClaim(nodes[prefix%nodeCount], &pb.MemberClaim{RoomId: bundle.RoomId, Prefix: prefix, State: attached}, 1)
		}
		payload := encodePayload(bundle)
		for iterations.Next() {
			if err := link.HandleMessage(payload, 0); err != nil {
				b.Error(err)
			}
			for index, envelope := range envelopes {
				nodes[index].outlet.applyAcknowledgements([]uint64{envelope.Number})
				_ = DecodePayload(envelope.Payload, func(part *pb.KeyRouteMessage) error {
					part.Targets = nil
					r.findShard(part.RoomId).receivePartReport(nodes[index], part)
					return nil
				})
			}
		}
	})
}
