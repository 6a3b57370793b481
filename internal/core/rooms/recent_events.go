package rooms

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// recentEventLifetime covers the time from the leases that fire in an outage to the peers' requests after it.
	recentEventLifetime = time.Minute
	// maxRecentEventSize bounds the encoded bytes of all rooms. The leaves and rejoins of 100,000 devices have about 75 MB.
	maxRecentEventSize = 96 << 20
)

// recentEvents has the last call events that this server has signed in each room with other servers. A peer that returns, or whose
// pushes were deferred, asks for those in every room at once, and a scan of the store for each would occupy the event loop.
//
// Invariant: a tail equals the stored events of its stream from its first sequence number on.
type recentEvents struct {
	byRoomID map[string]*streamTail
	size     int
}

type streamTail struct {
	stream        event.Stream
	firstSequence uint64
	events        []recentEvent
	last          *event.Event
}

type recentEvent struct {
	signed  *pb.SignedEvent
	size    int
	addedAt clock.Time
}

// addEvent must follow the storing of each own call event of a room. One without mayKeep ends the tail.
func (c *recentEvents) addEvent(added *event.Event, mayKeep bool, now clock.Time) {
	tail := c.byRoomID[added.RoomID]
	mayKeep = mayKeep && c.size < maxRecentEventSize
	if tail != nil && (!mayKeep || tail.stream != added.Stream || tail.firstSequence+uint64(len(tail.events)) != added.Body.Sequence) {
		c.dropRoom(added.RoomID)
		tail = nil
	}
	if !mayKeep {
		return
	}
	if tail == nil {
		if tail = (&streamTail{stream: added.Stream, firstSequence: added.Body.Sequence}); c.byRoomID == nil {
			c.byRoomID = make(map[string]*streamTail)
		}
		c.byRoomID[added.RoomID] = tail
	}
	size := proto.Size(added.Signed)
	tail.events, tail.last, c.size = append(tail.events, recentEvent{added.Signed, size, now}), added, c.size+size
}

// dropRoom must follow the deletion of a stored event.
func (c *recentEvents) dropRoom(roomID string) {
	if tail := c.byRoomID[roomID]; tail != nil {
		c.dropEvents(roomID, tail, len(tail.events))
	}
}

// dropOldEvents drops those that have reached recentEventLifetime.
func (c *recentEvents) dropOldEvents(now clock.Time) {
	for roomID, tail := range c.byRoomID {
		oldCount := 0
		for oldCount < len(tail.events) && now.Sub(tail.events[oldCount].addedAt) >= recentEventLifetime {
			oldCount++
		}
		c.dropEvents(roomID, tail, oldCount)
	}
	if len(c.byRoomID) == 0 {
		c.byRoomID = nil // An emptied map keeps its capacity.
	}
}

func (c *recentEvents) dropEvents(roomID string, tail *streamTail, count int) {
	for _, dropped := range tail.events[:count] {
		c.size -= dropped.size
	}
	if tail.events, tail.firstSequence = slices.Delete(tail.events, 0, count), tail.firstSequence+uint64(count); len(tail.events) == 0 {
		delete(c.byRoomID, roomID)
	}
}

// findTail returns nil unless the tail has every event of read after a sequence number.
func (c *recentEvents) findTail(roomID string, read event.Stream, after uint64) *streamTail {
	if tail := c.byRoomID[roomID]; tail != nil && tail.stream == read && after+1 >= tail.firstSequence {
		return tail
	}
	return nil
}

// readEvents is store.Store.ReadStream.
func (t *streamTail) readEvents(after uint64, sizeLimit int) (events []*pb.SignedEvent, size int) {
	for index := after + 1 - t.firstSequence; index < uint64(len(t.events)) && size < sizeLimit; index++ {
		events, size = append(events, t.events[index].signed), size+t.events[index].size
	}
	return events, size
}
