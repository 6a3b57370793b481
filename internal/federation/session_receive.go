package federation

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var errClosedByPeer = errors.New("closed by the peer")

// inboundLane passes the messages of one lane from the reader to that lane's goroutine. The peer's
// credit bounds it, so the reader never waits for a Handler.
type inboundLane struct {
	// Only the reader changes these. While hasBegun is set, partial.Payload grows to its capacity.
	partial   Message
	hasBegun  atomic.Bool
	begunCost int64
	// readable has capacity 1. It is nil until the lane's goroutine starts.
	readable chan struct{}

	consumedCost atomic.Int64
	// reportedCost is the last consumedCost that the lane's goroutine has reported to the peer.
	reportedCost int64

	mutex sync.Mutex // guards the fields below
	// messages includes those that the Handler is working on.
	messages []Message
	// scannedCost is the endCost of the last message that runRestrictions has passed on.
	scannedCost int64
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
	if laneIndex >= int64(laneCount) || s.inbound[laneIndex].hasBegun.Load() || Lane(laneIndex) == LaneRestrictions && s.restrictionSource != LaneRestrictions {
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
	lane.hasBegun.Store(true)
	lane.begunCost += computeCost(int(size))
	return s.readChunk(c, laneIndex, chunkSize)
}

func (s *session) readChunk(c *connection, laneIndex, chunkSize int64) error {
	if laneIndex >= int64(laneCount) || !s.inbound[laneIndex].hasBegun.Load() {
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
	lane.partial.ReceivedAt, lane.partial.endCost = clock.Time(c.lastReadAt.Load()), lane.begunCost
	lane.mutex.Lock()
	lane.messages = append(lane.messages, lane.partial)
	lane.mutex.Unlock()
	lane.partial = Message{}
	lane.hasBegun.Store(false)
	if s.wakeLane(Lane(laneIndex)); Lane(laneIndex) == s.restrictionSource {
		s.wakeLane(LaneRestrictions)
	}
	return nil
}

// wakeLane starts the goroutine of a lane at its first message.
func (s *session) wakeLane(laneIndex Lane) {
	lane := &s.inbound[laneIndex]
	if lane.readable == nil {
		lane.readable = make(chan struct{}, 1)
		if laneIndex == LaneRestrictions {
			s.goroutines.Go(s.runRestrictions)
		} else {
			s.goroutines.Go(func() { s.runLane(laneIndex) })
		}
	}
	wakeGoroutine(lane.readable)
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

func (s *session) waitUntilAnnounced() {
	<-s.announced
	if s.instanceChecked != nil {
		select {
		case <-s.instanceChecked:
		case <-s.closed:
		}
	}
}

// runLane passes the messages of one lane to the Handler, and returns credit for them.
func (s *session) runLane(laneIndex Lane) {
	s.waitUntilAnnounced()
	// A batch's credit returns at its end, and the peer measures the rate of LaneEvents by it.
	lane, costLimit := &s.inbound[laneIndex], min(getCreditSpacing(laneIndex, limits.ProtocolVersion), maxBatchCost)
	for !s.isClosed.Load() {
		lane.mutex.Lock()
		batch := selectBatch(lane.messages, costLimit)
		lane.mutex.Unlock()
		if len(batch) > 0 {
			s.handleBatch(laneIndex, batch)
			s.consumeMessages(laneIndex, len(batch))
			continue
		}
		select {
		case <-lane.readable:
		case <-s.closed:
			return
		}
	}
}

// selectBatch returns the shortest prefix of messages that reaches costLimit, or all of them.
func selectBatch(messages []Message, costLimit int64) []Message {
	count := 0
	for cost := int64(0); count < len(messages) && cost < costLimit; count++ {
		cost += computeCost(len(messages[count].Payload))
	}
	return messages[:count:count]
}

func (s *session) handleBatch(lane Lane, batch []Message) {
	if err := s.handler.HandleMessages(s, lane, batch); err != nil {
		s.Close(fmt.Errorf("lane %s: %w", laneNames[lane], err))
	}
}

// consumeMessages removes the first count messages of a lane, and returns their credit.
func (s *session) consumeMessages(laneIndex Lane, count int) {
	const maxIdleCapacity = 256
	lane := &s.inbound[laneIndex]
	lane.mutex.Lock()
	consumedCost := lane.messages[count-1].endCost
	lane.consumedCost.Store(consumedCost)
	switch clear(lane.messages[:count]); {
	case count < len(lane.messages):
		lane.messages = lane.messages[count:]
	case cap(lane.messages) <= maxIdleCapacity:
		lane.messages = lane.messages[:0]
	default:
		lane.messages = nil
	}
	lane.mutex.Unlock()
	if consumedCost-lane.reportedCost >= getCreditSpacing(laneIndex, limits.ProtocolVersion) {
		lane.reportedCost = consumedCost
		s.sendCredit(laneIndex, consumedCost)
	}
}

func (s *session) sendCredit(lane Lane, consumedCost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingFrames = appendFrame(s.pendingFrames, frameCredit, int64(lane), consumedCost)
	wakeGoroutine(s.writable)
}
