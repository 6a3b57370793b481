package edge

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// holdTimeout is how long a key message from a server is held while a member that it names is not in the
	// roster. The wait is usually one fsync. After a partition an entry can take seconds, and requesting its key
	// again would take up to 7 s more (P5).
	holdTimeout = 10 * time.Second
	// holdSweepInterval is how late a held message may expire.
	holdSweepInterval = time.Second
	// maxHeldSize bounds the held messages of one server, so that a flood delays only its own members.
	maxHeldSize = 16 << 20
	// heldOverheadSize is the memory of a held message beyond its encoded size.
	heldOverheadSize = 384
)

// heldMessage is a bundle or a request that arrived before the roster entry of its author.
type heldMessage struct {
	source    *server
	message   *pb.KeyRouteMessage
	size      int64
	expiresAt clock.Time
}

// heldSet has the held messages of a room, oldest first for each awaited prefix.
type heldSet struct {
	byPrefix map[uint64][]heldMessage
	sweepAt  clock.Time
}

// holdMessage keeps a copy of message until the member with prefix is added.
func (r *room) holdMessage(prefix uint64, source *server, message *pb.KeyRouteMessage, now clock.Time) {
	size := int64(proto.Size(message) + heldOverheadSize)
	if source.heldSize.Load()+size > maxHeldSize {
		r.edge.metrics.countDrop(dropHoldFull)
		return
	}
	source.heldSize.Add(size)
	if r.held.byPrefix == nil {
		r.held = heldSet{byPrefix: map[uint64][]heldMessage{}, sweepAt: now.Add(holdTimeout)}
		r.wakeBy(r.held.sweepAt, now)
	}
	r.held.byPrefix[prefix] = append(r.held.byPrefix[prefix], heldMessage{source, proto.CloneOf(message), size, now.Add(holdTimeout)})
}

// releaseHeld routes the messages that wait for prefix.
func (r *room) releaseHeld(prefix uint64, now clock.Time) {
	released := r.held.byPrefix[prefix]
	delete(r.held.byPrefix, prefix)
	for _, held := range released {
		held.source.heldSize.Add(-held.size)
		_ = r.receiveMessage(held.source, held.message, now < held.expiresAt, now) // An error is counted as a drop.
	}
}

// expireHeld drops the held messages that have timed out, and returns when to call it again.
func (r *room) expireHeld(now clock.Time) (nextAt clock.Time) {
	if r.held.byPrefix == nil {
		return never
	}
	if now < r.held.sweepAt {
		return r.held.sweepAt
	}
	for prefix, messages := range r.held.byPrefix {
		for len(messages) > 0 && now >= messages[0].expiresAt {
			messages[0].source.heldSize.Add(-messages[0].size)
			r.edge.metrics.countDrop(dropHoldTimeout)
			messages = messages[1:]
		}
		r.held.byPrefix[prefix] = messages
		if len(messages) == 0 {
			delete(r.held.byPrefix, prefix)
		}
	}
	r.held.sweepAt = now.Add(holdSweepInterval)
	if len(r.held.byPrefix) == 0 {
		r.held = heldSet{sweepAt: never}
	}
	return r.held.sweepAt
}
