package keyroute

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// holdTimeout is how long a peer's message waits for a member. It usually waits for one fsync.
	// P5: after a heal, an entry can take seconds, and asking for its key again would take up to 7 s more.
	holdTimeout = 10 * time.Second
	// maxHeldSize bounds the held messages of one peer, so that a flood delays only its own members.
	maxHeldSize = 16 << 20
	// heldOverheadSize is the memory of a held message beyond its encoded size.
	heldOverheadSize = 384
)

// heldMessage is a peer's bundle or request that arrived before the member that it needs: its
// author, or the recipient of a key. It is released or expires, once.
type heldMessage struct {
	call   *Call
	source *peer
	// prefix is that of the awaited member.
	prefix  uint64
	size    int64
	message atomic.Pointer[pb.KeyRouteMessage]
}

// heldSet is the held messages of a call, oldest first for each awaited prefix.
type heldSet struct {
	mutex    sync.Mutex
	byPrefix map[uint64][]*heldMessage
}

// hold keeps a copy of message until the member with prefix is added or attached. The caller holds
// c.mutex for reading, so that this cannot happen between its lookup and the call.
func (c *Call) hold(prefix uint64, source *peer, message *pb.KeyRouteMessage) {
	size := int64(proto.Size(message) + heldOverheadSize)
	if source.heldSize.Add(size) > maxHeldSize {
		source.heldSize.Add(-size)
		c.router.metrics.countDrop(dropHoldFull)
		return
	}
	held := &heldMessage{call: c, source: source, prefix: prefix, size: size}
	held.message.Store(proto.CloneOf(message))
	c.held.add(held)
	c.router.holdTimeouts.push(held)
}

// claim returns the message to the first caller, and nil to later ones.
func (h *heldMessage) claim() *pb.KeyRouteMessage {
	message := h.message.Swap(nil)
	if message != nil {
		h.source.heldSize.Add(-h.size)
	}
	return message
}

func (h *heldMessage) release() {
	if message := h.claim(); message != nil {
		_ = h.call.receiveFromMember(h.source, message, false) // an error is counted as a drop
	}
}

func (h *heldMessage) expire() {
	if h.claim() != nil {
		h.call.held.removeClaimed(h.prefix)
		h.call.router.metrics.countDrop(dropHoldTimeout)
	}
}

func (s *heldSet) add(held *heldMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPrefix == nil {
		s.byPrefix = map[uint64][]*heldMessage{}
	}
	s.byPrefix[held.prefix] = append(s.byPrefix[held.prefix], held)
}

func (s *heldSet) take(prefix uint64) []*heldMessage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.byPrefix[prefix]
	delete(s.byPrefix, prefix)
	return taken
}

// removeClaimed removes the oldest messages of prefix as long as they are claimed.
func (s *heldSet) removeClaimed(prefix uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := s.byPrefix[prefix]
	for len(remaining) > 0 && remaining[0].message.Load() == nil {
		remaining = remaining[1:]
	}
	if len(remaining) == 0 {
		delete(s.byPrefix, prefix)
	} else {
		s.byPrefix[prefix] = remaining
	}
}
