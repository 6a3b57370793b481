package federation

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errClosedByPeer = errors.New("closed by the peer")

// inboundLane passes the messages of one lane from the reader to that lane's goroutine. The peer's
// credit bounds it, so the reader never waits for a Handler.
type inboundLane struct {
	// The reader owns these. While hasBegun is set, partial.Payload grows to its capacity.
	partial   Message
	hasBegun  bool
	begunCost int64
	// readable has capacity 1. It is nil until the lane's goroutine starts.
	readable chan struct{}

	consumedCost atomic.Int64

	mutex    sync.Mutex // guards messages
	messages []Message
}

// runReader reads frames until the session closes or fails.
func (s *session) runReader() error {
	c := s.reading // Only this goroutine changes s.reading.
	var dating clock.Dating
	for !s.isClosed.Load() {
		received, err := readFrame(c.reader)
		if err != nil {
			return fmt.Errorf("read: %w", err)
		}
		fields, now := received.fields, clock.Time(c.lastReadAt.Load())
		switch received.kind {
		case frameBegin:
			err = s.beginMessage(c, fields, dating)
		case frameContinue:
			err = s.readChunk(c, fields[0], fields[1])
		case frameControl:
			err = s.readControl(c, fields[0])
		case frameSwitch:
			c = s.waitForSuccessor()
		case frameStamp:
			dating = s.observeStamp(fields, now)
		default:
			err = s.applyFlowControl(received, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) observeStamp(fields [4]int64, now clock.Time) clock.Dating {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fields[2] != 0 {
		s.lastRequiredAt = max(s.lastRequiredAt, now)
	}
	return s.echo.ObserveStamp(&pb.Stamp{SentAtUs: fields[0], NotBeforeUs: fields[1]}, now)
}

// applyFlowControl handles a frameProbe, a frameAck or a frameCredit.
func (s *session) applyFlowControl(received frame, now clock.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if received.kind == frameProbe || s.hasQueuedMessage() {
		defer wakeGoroutine(s.writable)
	}
	switch fields := received.fields; received.kind {
	case frameProbe:
		s.pendingAck.number, s.pendingAck.receivedAt = fields[0], now
	case frameAck:
		return s.window.observeAck(fields[0], clock.Time(fields[1]), now)
	default:
		if fields[0] >= int64(laneCount) || fields[1] > s.outbound[fields[0]].begunCost {
			return fmt.Errorf("%w: credit %d for lane %d exceeds what was sent", errProtocol, fields[1], fields[0])
		}
		s.outbound[fields[0]].consumedCost = fields[1]
	}
	return nil
}

// hasQueuedMessage needs s.mutex.
func (s *session) hasQueuedMessage() bool {
	for lane := range s.outbound {
		if s.outbound[lane].getLength() > 0 {
			return true
		}
	}
	return false
}

// beginMessage handles a frameBegin in the write that batchDating dates. The message is dated by its
// Send, so time in the peer's queue counts as age.
func (s *session) beginMessage(c *connection, fields [4]int64, batchDating clock.Dating) error {
	laneIndex, size, age, chunkSize := fields[0], fields[1], fields[2], fields[3]
	if laneIndex >= int64(laneCount) || s.inbound[laneIndex].hasBegun {
		return fmt.Errorf("%w: a message cannot begin on lane %d", errProtocol, laneIndex)
	}
	if size > MaxMessageSize {
		return fmt.Errorf("%w: message has %d bytes, limit is %d", errProtocol, size, MaxMessageSize)
	}
	lane := &s.inbound[laneIndex]
	if lane.begunCost-lane.consumedCost.Load() >= laneCredit {
		return fmt.Errorf("%w: lane %s exceeds its credit of %d bytes", errProtocol, laneNames[laneIndex], laneCredit)
	}
	queuedAt := max(batchDating.PeerSentAt-clock.Time(age), 0)
	lane.partial = Message{
		Payload: make([]byte, 0, size),
		Dating:  clock.Dating{WrittenAt: batchDating.ConvertTime(queuedAt), PeerSentAt: queuedAt},
	}
	lane.hasBegun = true
	lane.begunCost += computeCost(int(size))
	return s.readChunk(c, laneIndex, chunkSize)
}

func (s *session) readChunk(c *connection, laneIndex, chunkSize int64) error {
	if laneIndex >= int64(laneCount) || !s.inbound[laneIndex].hasBegun {
		return fmt.Errorf("%w: no message has begun on lane %d", errProtocol, laneIndex)
	}
	lane := &s.inbound[laneIndex]
	payload := lane.partial.Payload
	if remainingSize := cap(payload) - len(payload); chunkSize > int64(remainingSize) {
		return fmt.Errorf("%w: chunk has %d bytes, but its message lacks only %d", errProtocol, chunkSize, remainingSize)
	}
	lane.partial.Payload = payload[:len(payload)+int(chunkSize)]
	if _, err := io.ReadFull(c.reader, lane.partial.Payload[len(payload):]); err != nil {
		return fmt.Errorf("read: %w", err)
	}
	s.peer.counters.receivedSizes[laneIndex].Add(chunkSize)
	if len(lane.partial.Payload) < cap(payload) {
		return nil
	}
	lane.mutex.Lock()
	lane.messages = append(lane.messages, lane.partial)
	lane.mutex.Unlock()
	lane.partial, lane.hasBegun = Message{}, false
	if lane.readable == nil {
		lane.readable = make(chan struct{}, 1)
		s.goroutines.Go(func() { s.runLane(Lane(laneIndex)) })
	}
	wakeGoroutine(lane.readable)
	return nil
}

// readControl handles a frameControl. It installs a directory before the reader continues, so the
// Handler can verify every later event.
func (s *session) readControl(c *connection, size int64) error {
	control := &pb.LinkControl{}
	if err := readControlPayload(c.reader, size, maxControlSize, control); err != nil {
		return err
	}
	if control.CloseReason != "" {
		return fmt.Errorf("%w: %.500q", errClosedByPeer, control.CloseReason)
	}
	if offered := control.Directory; offered != nil {
		s.mutex.Lock()
		s.peerDirectoryVersion = max(s.peerDirectoryVersion, offered.Version)
		s.mutex.Unlock()
		return s.network.installDirectory(offered.Content)
	}
	if change := control.PendingInstanceChange; change != nil {
		s.sendControl(&pb.LinkControl{InstanceVerdict: s.network.judgeInstanceChange(change)})
	}
	if verdict := control.InstanceVerdict; verdict != nil {
		s.network.recordInstanceVerdict(s.peer, verdict)
	}
	return s.network.handleRelayControl(s.peer, control)
}

// waitForSuccessor returns the connection after a frameSwitch, which can arrive before the verdict
// does. It returns nil if the session closes first.
func (s *session) waitForSuccessor() *connection {
	for {
		s.mutex.Lock()
		successor := s.reading.successor
		if successor != nil {
			s.silenceStart = max(s.silenceStart, clock.Time(s.reading.lastReadAt.Load()))
			advanceConnection(&s.reading)
		}
		s.mutex.Unlock()
		if successor != nil {
			return successor
		}
		select {
		case <-s.migrated:
		case <-s.closed:
			return nil
		}
	}
}

// runLane passes the messages of one lane to the Handler, and returns credit for them.
func (s *session) runLane(laneIndex Lane) {
	const maxIdleCapacity, maxBatchCost = 256, 256 << 10
	<-s.announced
	if s.instanceChecked != nil {
		select {
		case <-s.instanceChecked:
		case <-s.closed:
		}
	}
	lane := &s.inbound[laneIndex]
	var messages []Message
	var reportedCost int64
	for {
		select {
		case <-lane.readable:
		case <-s.closed:
			return
		}
		lane.mutex.Lock()
		messages, lane.messages = lane.messages, messages[:0]
		lane.mutex.Unlock()
		for rest := messages; len(rest) > 0; {
			if s.isClosed.Load() {
				return
			}
			count, cost := 0, int64(0)
			for ; count < len(rest) && cost < maxBatchCost; count++ {
				cost += computeCost(len(rest[count].Payload))
			}
			if err := s.handler.HandleMessages(s, laneIndex, rest[:count]); err != nil {
				s.Close(fmt.Errorf("lane %s: %w", laneNames[laneIndex], err))
			}
			clear(rest[:count])
			rest = rest[count:]
			if consumedCost := lane.consumedCost.Add(cost); consumedCost-reportedCost >= laneCredit/8 {
				reportedCost = consumedCost
				s.sendCredit(laneIndex, consumedCost)
			}
		}
		if cap(messages) > maxIdleCapacity {
			messages = nil
		}
	}
}

func (s *session) sendCredit(lane Lane, consumedCost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingFrames = appendFrame(s.pendingFrames, frameCredit, int64(lane), consumedCost)
	wakeGoroutine(s.writable)
}
