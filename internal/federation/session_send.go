package federation

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errQueueFull = errors.New("send queue is full")

// batchBuffers lends write buffers, so that an idle link holds none.
var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

type outboundMessage struct {
	payload  []byte
	queuedAt clock.Time
}

func computeCost(payloadSize int) int64 { return int64(payloadSize) + messageOverhead }

// outboundLane is the send queue of one lane.
type outboundLane struct {
	// messages[headIndex:] are queued. Of the first, sentSize bytes are written if hasBegun is set.
	messages   []outboundMessage
	headIndex  int
	sentSize   int
	hasBegun   bool
	queuedCost int64
	// These are totals. begunCost-consumedCost is an upper bound of what waits for the peer's Handler.
	enqueuedCost, begunCost, consumedCost int64
	// hasDropped is set by the drop of a message from the open link, until TakeKeyLoss.
	hasDropped bool
}

func (l *outboundLane) getLength() int { return len(l.messages) - l.headIndex }

func (l *outboundLane) removeHead() {
	const maxIdleCapacity = 256
	l.queuedCost -= computeCost(len(l.messages[l.headIndex].payload))
	l.messages[l.headIndex] = outboundMessage{}
	l.headIndex++
	l.sentSize, l.hasBegun = 0, false
	if l.headIndex >= l.getLength() {
		l.messages, l.headIndex = slices.Delete(l.messages, 0, l.headIndex), 0
	}
	if len(l.messages) == 0 && cap(l.messages) > maxIdleCapacity {
		l.messages = nil
	}
}

// Send implements Link.
func (s *session) Send(lane Lane, payload []byte) bool {
	message := outboundMessage{payload: payload, queuedAt: s.network.options.Clock.Now()}
	reason, isQueued := s.enqueueMessage(lane, message)
	if isQueued {
		wakeGoroutine(s.writable)
		return true
	}
	s.peer.counters.dropCounts[lane][reason].Add(1)
	if reason != dropClosed && (lane <= LaneMirror || lane == LaneRestrictions) {
		s.Close(fmt.Errorf("%w: lane %s refused a message of %d bytes (%s)", errQueueFull, laneNames[lane], len(payload), dropReasonNames[reason]))
	}
	return false
}

// GetQueuedSize implements FlowController.
func (s *session) GetQueuedSize(lane Lane) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(s.outbound[lane].queuedCost)
}

func (s *session) enqueueMessage(lane Lane, message outboundMessage) (_ dropReason, isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue, cost := &s.outbound[lane], computeCost(len(message.payload))
	switch {
	case s.isClosed.Load():
		return dropClosed, false
	case len(message.payload) > MaxMessageSize:
		return dropTooLarge, false
	case queue.queuedCost+cost > maxQueueSize:
		queue.hasDropped = true
		return dropQueueFull, false
	}
	queue.messages = append(queue.messages, message)
	queue.queuedCost += cost
	queue.enqueuedCost += cost
	return 0, true
}

// runWriter writes whatever is due as soon as it is due. Messages that are queued during one write
// share the next.
func (s *session) runWriter() {
	defer s.closeConnections()
	for {
		if err := s.writeBatches(); err != nil {
			s.Close(fmt.Errorf("write: %w", err))
		}
		select {
		case <-s.writable:
		case <-s.closed:
			return
		}
	}
}

func (s *session) writeBatches() error {
	buffer := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(buffer)
	for {
		s.mutex.Lock()
		c, isSwitching := s.writing, s.writing.successor != nil
		batch, hasMore := s.buildBatch((*buffer)[:0], isSwitching)
		s.mutex.Unlock()
		if len(batch) == 0 {
			return nil
		}
		*buffer = batch
		if _, err := c.Write(batch); err != nil {
			return err
		}
		if isSwitching {
			s.mutex.Lock()
			advanceConnection(&s.writing)
			s.isHeartbeatDue = true
			s.mutex.Unlock()
		} else if !hasMore {
			return nil
		}
	}
}

// buildBatch appends the next write to batch, or nothing if none is due. The caller holds s.mutex.
func (s *session) buildBatch(batch []byte, isSwitching bool) (_ []byte, hasMore bool) {
	if s.isClosed.Load() {
		return nil, false
	}
	batch, s.writing.verdict = append(batch, s.writing.verdict...), nil
	if isSwitching {
		return appendFrame(batch, frameSwitch), true
	}
	now := s.network.options.Clock.Now()
	stamp, isRequired := s.echo.CreateStamp(now), int64(0)
	if s.isRequiredLocally {
		isRequired = 1
	}
	// A peer that states an absurd clock gets a clamped echo, not an invalid frame.
	batch = appendFrame(batch, frameStamp, stamp.SentAtUs, min(max(stamp.NotBeforeUs, 0), maxFrameField), isRequired)
	emptySize := len(batch)

	// Every queued message was signed under this directory or an older one, so none can overtake it.
	current := s.network.options.Directory.Get()
	if current.GetVersion() > s.peerDirectoryVersion {
		batch = appendControl(batch, &pb.LinkControl{Directory: createDirectoryMessage(current)})
		s.peerDirectoryVersion = current.GetVersion()
	}
	for _, retained := range current.ListRetained() {
		if !slices.Contains(s.sentRetained, retained) {
			batch = appendControl(batch, &pb.LinkControl{Directory: createDirectoryMessage(retained)})
		}
	}
	s.sentRetained = current.ListRetained()
	if s.pendingAck.number != 0 {
		batch = appendFrame(batch, frameAck, s.pendingAck.number, int64(s.pendingAck.receivedAt))
		s.pendingAck.number = 0
	}
	batch, s.pendingFrames = append(batch, s.pendingFrames...), nil

	sizeLimit := len(batch) + int(s.window.beginBatch(now))
	for _, lane := range lanesByPriority {
		batch = s.appendLane(batch, lane, sizeLimit, now)
	}
	if len(batch) == emptySize && !s.isHeartbeatDue {
		return nil, false
	}
	hasMore = len(batch) >= sizeLimit
	if number := s.window.endBatch(now); number != 0 {
		batch = appendFrame(batch, frameProbe, number)
	}
	s.isHeartbeatDue, s.lastWriteAt = false, now
	return batch, hasMore
}

// appendLane appends chunks of lane until its queue, its credit, the window or sizeLimit is exhausted.
func (s *session) appendLane(batch []byte, lane Lane, sizeLimit int, now clock.Time) []byte {
	queue := &s.outbound[lane]
	if queue.getLength() == 0 {
		return batch
	}
	startSize := len(batch)
	sizeLimit = startSize + int(min(int64(sizeLimit-startSize), s.window.getAllowance(lane)))
	for queue.getLength() > 0 {
		message := queue.messages[queue.headIndex]
		if (lane == LaneKeys || lane == LaneSealed) && !queue.hasBegun && now.Sub(message.queuedAt) > maxKeyQueueAge {
			s.peer.counters.dropCounts[lane][dropExpired].Add(1)
			queue.removeHead()
			queue.hasDropped = true
			continue
		}
		if len(batch) >= sizeLimit || !queue.hasBegun && queue.begunCost-queue.consumedCost >= laneCredit {
			break
		}
		chunk := message.payload[queue.sentSize:]
		chunk = chunk[:min(len(chunk), sizeLimit-len(batch))]
		if queue.hasBegun {
			batch = appendFrame(batch, frameContinue, int64(lane), int64(len(chunk)))
		} else {
			batch = appendFrame(batch, frameBegin, int64(lane), int64(len(message.payload)), int64(max(now-message.queuedAt, 0)), int64(len(chunk)))
			queue.hasBegun = true
			queue.begunCost += computeCost(len(message.payload))
		}
		batch = append(batch, chunk...)
		queue.sentSize += len(chunk)
		if queue.sentSize == len(message.payload) {
			queue.removeHead()
		}
	}
	s.window.recordSent(lane, int64(len(batch)-startSize))
	s.peer.counters.sentSizes[lane].Add(int64(len(batch) - startSize))
	return batch
}

// closeConnections tells the peer why the session closed, and closes every connection of it.
func (s *session) closeConnections() {
	s.mutex.Lock()
	writing, cause := s.writing, s.closeCause
	var connections []*connection
	for _, c := range []*connection{s.reading, s.writing} {
		for ; c != nil; c = c.successor {
			connections = append(connections, c)
		}
	}
	s.mutex.Unlock()

	if errors.Is(cause, errCongested) {
		writing.discardUnsent()
	}
	_ = writing.SetWriteDeadline(time.Now().Add(closeTimeout))
	_, _ = writing.Write(appendControl(writing.verdict, &pb.LinkControl{CloseReason: formatReason(cause)})) // The peer also notices the close or the silence.
	for _, c := range connections {
		c.Close()
	}
}
