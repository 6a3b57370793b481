package keyroute

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// AcknowledgementInterval is the longest time from the arrival of an envelope to an answer on its connection.
	AcknowledgementInterval = 200 * time.Millisecond
	shardCount              = 64
)

// RouterOptions are the dependencies of a Router. The functions must not block.
type RouterOptions struct {
	ServerName string
	// HasOtherNodes is false for a server of one node, whose edge gets every payload whole.
	HasOtherNodes bool
	// Deliver gives this node's edge a payload of serverName. An error means that the server broke the protocol.
	Deliver func(serverName string, payload []byte, writtenAt clock.Time) error
	// ReportLoss tells this node's edge that payloads for serverName were given up.
	ReportLoss func(serverName string)
	// ReportRivalClaim tells this node's edge that keys for a member which is attached there may have gone to another node's outbox.
	ReportRivalClaim func(roomID string, prefix uint64)
	// RequestKeyLink asks for a link of the kind DialedLink. It is repeated every second while there are payloads.
	RequestKeyLink func(serverName string)
	Clock          clock.Clock
}

// Router moves the key messages of one node, and needs no leader. It lives as long as its process, and is safe for concurrent use.
//
// A payload for another server takes a link of this node, or else the leader's (peer.go). The node at the other end passes each
// message to the nodes that claim its recipients, and merges their reports (shard.go, nodes.go). It acknowledges the payload
// once those nodes have acknowledged their parts. Whatever a closed connection has not acknowledged is sent again, so a message
// can arrive twice or out of order.
//
// No lock is held during a call of Deliver, ReportLoss or ReportRivalClaim, so the edge may hold its own during SetClaim.
type Router struct {
	options RouterOptions
	// reports batches the merged reports.
	reports *Batcher
	shards  [shardCount]shard
	seed    maphash.Seed
	local   *Node
	claims  claimFeed
	// disruptedAt is the clock.Time of the start or of the last loss of a Node, after which claims may be missing.
	disruptedAt atomic.Int64

	// mutex guards the fields below.
	mutex  sync.RWMutex
	peers  map[string]*peer
	inlets map[*inlet]struct{}
	// nodes has the open Node of each address.
	nodes         map[string]*Node
	leaderAddress string
}

// NewRouter returns a Router without connections.
func NewRouter(options RouterOptions) *Router {
	r := &Router{options: options, seed: maphash.MakeSeed(), peers: map[string]*peer{}, inlets: map[*inlet]struct{}{}, nodes: map[string]*Node{}}
	r.reports = NewBatcher(options.Clock, r.sendReports)
	r.local = &Node{router: r}
	r.local.reportSlot.Store(localReportSlot)
	r.claims.clients = map[uint32]*Client{}
	r.disruptedAt.Store(int64(options.Clock.Now()))
	for index := range r.shards {
		r.shards[index].initialize(r)
	}
	return r
}

// Run sends acknowledgements and ends the waits that are over, until ctx ends.
func (r *Router) Run(ctx context.Context) {
	for roundCount := 0; clock.WaitForTick(ctx, r.options.Clock, AcknowledgementInterval) == nil; roundCount++ {
		r.mutex.RLock()
		inlets, peers := slices.Collect(maps.Keys(r.inlets)), slices.Collect(maps.Values(r.peers))
		r.mutex.RUnlock()
		for _, open := range inlets {
			open.sendAcknowledgements()
		}
		for _, p := range peers {
			p.retryPayloads()
		}
		if !r.options.HasOtherNodes {
			continue
		}
		for index := roundCount % 2; index < shardCount; index += 2 {
			r.shards[index].expireParts()
		}
		r.shards[roundCount%shardCount].expireClaims()
	}
}

// SendPayload takes ownership of a payload of this node's edge, and reports false if it dropped it. The edge must address its
// reports to its own server if that has other nodes. isAcknowledged is ServerRenewal.acknowledges_keys.
func (r *Router) SendPayload(serverName string, payload []byte, isAcknowledged bool) bool {
	destination := r.ensurePeer(serverName)
	if serverName != r.options.ServerName {
		return destination.sendPayload(&outboundPayload{payload: payload, isRetained: isAcknowledged})
	}
	routing := r.beginPass(r.options.Clock.Now())
	defer routing.finish()
	returned := map[uint32]*payloadBuilder{}
	err := DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		switch slot := message.ReportId >> reportNumberBitCount; {
		case message.Kind != pb.KeyRouteKind_KEY_ROUTE_KIND_REPORT:
			r.findShard(message.RoomId).receiveMessage(routing, destination, message, nil)
		case slot == localReportSlot:
			r.findShard(message.RoomId).receivePartReport(r.local, message)
		default:
			if returned[slot] == nil {
				returned[slot] = &payloadBuilder{}
			}
			returned[slot].addMessage(message)
		}
		return nil
	})
	for slot, reports := range returned {
		r.claims.returnReports(slot, reports.takePayloads())
	}
	return err == nil
}

// SetLeaderAddress names the node whose links carry the payloads for which this node has none. It may be this node.
func (r *Router) SetLeaderAddress(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leaderAddress = address
}

// findLeaderOutlet returns nil unless another node leads and is connected.
func (r *Router) findLeaderOutlet() *outlet {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if leader := r.nodes[r.leaderAddress]; leader != nil {
		return leader.outlet
	}
	return nil
}

// receivePayload passes a payload of source to its recipients' nodes, and holds delivery, which may be nil, until they have it.
func (r *Router) receivePayload(source *peer, payload []byte, writtenAt clock.Time, delivery *ticket) error {
	if !r.options.HasOtherNodes {
		return r.options.Deliver(source.name, payload, writtenAt)
	}
	routing := r.beginPass(writtenAt)
	defer routing.finish()
	return DecodePayload(payload, func(message *pb.KeyRouteMessage) error {
		r.findShard(message.RoomId).receiveMessage(routing, source, message, delivery)
		return nil
	})
}

func (r *Router) sendReports(serverName string, payload []byte) {
	if destination := r.ensurePeer(serverName); serverName == r.options.ServerName {
		_ = r.receivePayload(destination, payload, r.options.Clock.Now(), nil) // This Router has encoded it.
	} else {
		destination.sendPayload(&outboundPayload{payload: payload, isRetained: destination.hasEnvelopes.Load()})
	}
}

func (r *Router) findShard(roomID string) *shard {
	return &r.shards[maphash.String(r.seed, roomID)%shardCount]
}

func (r *Router) ensurePeer(name string) *peer {
	r.mutex.RLock()
	found := r.peers[name]
	r.mutex.RUnlock()
	if found != nil {
		return found
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peers[name] == nil {
		r.peers[name] = &peer{router: r, name: name, reports: r.reports.NewQueue(name)}
	}
	return r.peers[name]
}

func (r *Router) openInlet(send func(*pb.KeyEnvelope)) *inlet {
	opened := &inlet{send: send}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inlets[opened] = struct{}{}
	return opened
}

func (r *Router) closeInlet(closed *inlet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.inlets, closed)
}
