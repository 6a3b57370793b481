// Package edgelink joins the edges of all nodes to the core, which runs on the leader.
//
// The leader's Hub has its own edge, and a stream to each other node's, whose end is Follow. A stream carries the messages of
// edge.proto in one order, dated by echo. Keys pass between the nodes on the streams of a Mesh.
package edgelink

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// streamTimeout ends a silent stream.
	streamTimeout = 2 * time.Second
)

// stream is one end of the connection between an edge and the leader.
type stream struct {
	clock  clock.Clock
	reader *bufio.Reader
	writer *link.Writer
	// load, unless it is nil, is stated in each message.
	load atomic.Pointer[atomic.Uint32]

	// mutex guards the fields below, and keeps the stamps in order.
	mutex sync.Mutex
	echo  clock.Echo
	// handledCount, unless it is nil, is stated in each message. statedCount is its value in the last one.
	handledCount *uint64
	statedCount  uint64
}

// startStream sends first, unless it is nil, and then heartbeats. stop closes connection, as does the end of ctx.
func startStream(ctx context.Context, connection net.Conn, timeSource clock.Clock, openedAt clock.Time, first *pb.EdgeLinkMessage) (_ *stream, stop func()) {
	return startTimedStream(ctx, connection, timeSource, openedAt, first, heartbeatInterval)
}

// startTimedStream is startStream with a heartbeat in each interval.
func startTimedStream(
	ctx context.Context, connection net.Conn, timeSource clock.Clock, openedAt clock.Time, first *pb.EdgeLinkMessage, interval time.Duration,
) (_ *stream, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{clock: timeSource, reader: link.NewReader(link.WithTimeout(connection, streamTimeout)), writer: link.NewWriter(cancel), echo: clock.NewEcho(openedAt)}
	closeConnection := link.CloseWhenDone(ctx, connection)
	if first != nil {
		s.sendMessage(first)
	}
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		defer cancel()
		_ = s.writer.Run(ctx, connection) // The reader fails too.
	})
	goroutines.Go(func() {
		for timeSource.Sleep(ctx, interval) == nil {
			s.sendMessage(&pb.EdgeLinkMessage{})
		}
	})
	return s, func() {
		cancel()
		closeConnection()
		goroutines.Wait()
	}
}

// sendMessage stamps message and queues it without blocking.
func (s *stream) sendMessage(message *pb.EdgeLinkMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message.Stamp = s.echo.CreateStamp(s.clock.Now())
	if load := s.load.Load(); load != nil {
		message.LoadPercent = load.Load()
	}
	if s.handledCount != nil {
		message.HandledRequestCount, s.statedCount = s.handledCount, *s.handledCount
	}
	s.writer.Send(message)
}

// acknowledgeRequests raises EdgeLinkMessage.handled_request_count. It needs a message of its own only after half of the smallest window.
func (s *stream) acknowledgeRequests(handledCount uint64) {
	s.mutex.Lock()
	if s.handledCount == nil || handledCount > *s.handledCount {
		s.handledCount = &handledCount
	}
	isDue := *s.handledCount-s.statedCount >= edge.MinWindowSize/2
	s.mutex.Unlock()
	if isDue {
		s.sendMessage(&pb.EdgeLinkMessage{})
	}
}

func (s *stream) readMessage() (*pb.EdgeLinkMessage, clock.Dating, error) {
	message := &pb.EdgeLinkMessage{}
	if err := readLinkMessage(s.reader, message); err != nil {
		return nil, clock.Dating{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return message, s.echo.ObserveStamp(message.Stamp, s.clock.Now()), nil
}
