package edge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/gateway"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxMessagesSize bounds the answers that wait for a device which sends requests and does not read.
	maxMessagesSize = 4 << 20
	// maxUnattachedMessagesSize applies without a membership, since an account can have many such connections.
	maxUnattachedMessagesSize = 64 << 10
	// defaultSegmentSize applies where the socket states none.
	defaultSegmentSize = 1448
)

var errOverflow = apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the device has left too many answers unread; reconnect and resume")

// sessionOutput is the part of a session that decides and makes its writes.
type sessionOutput struct {
	// messages is encoded messages of a ServerFrame. The first leadingSize bytes precede the roster.
	messages    []byte
	leadingSize int
	// needsConfirmations is set by a keep-alive, and confirmedAt is when the last one was answered.
	needsConfirmations bool
	confirmedAt        clock.Time
	// keyCount is the key records written to the connection.
	keyCount uint64
	// writeTasks is indexed by budget.Class.
	writeTasks [budget.Update + 1]writeTask
	// isBlocked is set while a write waits for the socket.
	isBlocked bool
	// mayHaveLateAddition is set from the encoding of a frame that may add a member until checkAdditionFlushed.
	mayHaveLateAddition bool
	// lastCreatedAt is when the last frame was created. The frame of Close repeats it, since it has no newer roster.
	lastCreatedAt clock.Time
	// timerAt is when the earliest timer of writeWithin fires, or zero.
	timerAt     clock.Time
	segmentSize int
	// The limiters bound the packets that the device's own input causes.
	acknowledgementLimiter, answerLimiter clock.Allowance
}

// writeTask is a session's one entry in a queue of the budget. Its session is nil while it is not queued.
type writeTask struct{ session *session }

// frameBuffers is a pool, so that an idle session holds no buffer.
var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// frameBuffer collects one frame.
type frameBuffer struct {
	gateway.Frame
	// scratch has the body of a message until its size is known.
	scratch []byte
	kind    writeKind
}

// Send implements gateway.Session.
func (s *session) Send(message *pb.ServerMessage, maxDelay time.Duration) {
	now := s.edge.options.Clock.Now()
	s.mutex.Lock()
	isOverflow := len(s.messages) > maxMessagesSize || s.outbox == nil && len(s.messages) > maxUnattachedMessagesSize
	if !s.isClosed && !isOverflow {
		s.messages = appendMessage(s.messages, message)
		isAllowed := s.answerLimiter.TrySpend(now, costPerPacket, packetBurst)
		if !isAllowed {
			maxDelay = max(maxDelay, minKeepAliveSpacing)
		}
		s.writeWithin(maxDelay, now)
	}
	s.mutex.Unlock()
	if isOverflow {
		s.closeConnection(errOverflow)
	}
}

func appendMessage(frame []byte, message *pb.ServerMessage) []byte {
	frame, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(wire.AppendHeader(frame, wire.MessagesField, proto.Size(message)), message)
	if err != nil {
		panic("edge: a validated string is not UTF-8: " + err.Error())
	}
	return frame
}

// writeWithin requests a write after maxDelay, unless another one has taken the session's messages by then.
func (s *session) writeWithin(maxDelay time.Duration, now clock.Time) {
	dueAt := now.Add(maxDelay)
	if maxDelay == gateway.NoWrite || (s.timerAt != 0 && s.timerAt <= dueAt) {
		return
	}
	s.timerAt = dueAt
	clock.AfterFunc(s.edge.options.Clock, maxDelay, func() {
		s.mutex.Lock()
		isDue := s.timerAt == dueAt
		s.mutex.Unlock()
		if isDue {
			s.requestWrite(budget.Key, dueAt)
		}
	})
}

// requestWrite writes now if the budget allows, and otherwise queues one write. The caller must not hold s.mutex.
func (s *session) requestWrite(class budget.Class, now clock.Time) {
	s.mutex.Lock()
	isQueued := slices.ContainsFunc(s.writeTasks[:class+1], func(task writeTask) bool { return task.session != nil })
	if !isQueued {
		s.writeTasks[class].session = s
	}
	s.mutex.Unlock()
	if !isQueued {
		s.edge.options.Budget.Submit(class, 1, &s.writeTasks[class], now)
	}
}

// Run implements budget.Task. The budget has charged one packet already, so Run charges only the difference.
func (t *writeTask) Run() {
	s := t.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.session = nil
	s.edge.options.Budget.Spend(s.writeFrame(s.edge.options.Clock.Now()) - 1)
}

// HandleWritable implements gateway.Session.
func (s *session) HandleWritable() {
	s.mutex.Lock()
	wasBlocked := s.isBlocked
	s.isBlocked = false
	s.checkAdditionFlushed()
	s.mutex.Unlock()
	if wasBlocked {
		s.requestWrite(budget.Key, s.edge.options.Clock.Now())
	}
}

// writeFrame sends whatever the device lacks, and returns the number of packets. It needs s.mutex.
func (s *session) writeFrame(now clock.Time) (packetCount int) {
	if s.isClosed {
		return 0
	}
	frame := frameBuffers.Get().(*frameBuffer)
	defer frameBuffers.Put(frame)
	frame.Frame, frame.kind = gateway.Frame{Messages: append(frame.Messages[:0], s.messages[:s.leadingSize]...)}, writeAnswer
	s.isBlocked = !s.connection.IsWritable()
	if s.outbox != nil {
		s.outbox.room.fillFrame(s, frame, now)
	} else if s.needsConfirmations {
		frame.appendBody(deltaField, nil)
	}
	if s.isBlocked {
		return 0
	}
	s.appendLobbyRoster(frame, now)
	if s.needsConfirmations {
		s.confirmedAt, frame.kind, frame.AnswersKeepAlive = now, writeKeepAlive, true
	}
	frame.Messages = append(frame.Messages, s.messages[s.leadingSize:]...)
	s.messages, s.leadingSize, s.needsConfirmations, s.timerAt = nil, 0, false, 0
	size := len(frame.Messages) + len(frame.Keys)
	if size == 0 && !frame.NeedsAcknowledgement {
		return 0
	}
	packetCount = s.countPackets(size)
	frame.Pace, frame.RedialInterval = time.Duration(s.edge.overload.pace.Load()), time.Duration(s.edge.overload.redialInterval.Load())
	s.edge.metrics.countWrite(frame.kind, packetCount)
	s.edge.options.Budget.ObserveWrite(s.userID, s.connection, now)
	s.lastCreatedAt = cmp.Or(frame.CreatedAt, now)
	s.connection.Write(frame.Frame)
	s.checkAdditionFlushed()
	frame.Keys = nil
	return packetCount
}

func (s *session) countPackets(size int) int {
	if size < defaultSegmentSize {
		return 1
	}
	if s.segmentSize == 0 {
		s.segmentSize = max(s.connection.ReadCounters().SegmentSize, defaultSegmentSize)
	}
	return 1 + size/s.segmentSize
}
