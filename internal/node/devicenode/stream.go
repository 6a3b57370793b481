// Package devicenode lets a node serve devices without voting or storing.
//
// Such a node keeps a stream to every voter. It reports itself there, and each voter lists it in a Registry, so no
// membership change is needed and a new leader knows it already. The voters' answers tell its Observer who leads. Both ends send
// their directory if the other's is older.
package devicenode

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// MaxCount bounds a server's nodes of this kind. With seven voters they fill the 32 node URLs that an SDK keeps.
	MaxCount = 25
	// reportInterval does not delay the news of a leader, which a voter sends at once.
	reportInterval = 200 * time.Millisecond
	// streamTimeout is that of an edge's stream, which therefore outlasts every pause that a leader's term does.
	streamTimeout = 2 * time.Second
)

// Options are what both ends need of their node.
type Options struct {
	Address   string
	Links     *link.Endpoint
	Directory *directory.Holder
	Clock     clock.Clock
	Logger    *slog.Logger
}

// stream is one end of the connection between a voter and a node that only serves devices.
type stream struct {
	options Options
	reader  *bufio.Reader
	writer  *link.Writer
	// directoryVersion is the newest that the other end has stated or been sent, or zero before its first message.
	directoryVersion atomic.Uint64
	// sentRetained belongs to the sender.
	sentRetained []*directory.Directory
}

// runStream passes each message of connection to handle, until either fails or ctx ends. Meanwhile another goroutine sends each
// result of awaitReport, which must wait between them and return when its context ends.
func runStream(ctx context.Context, options Options, connection net.Conn, awaitReport func(context.Context) *pb.DeviceNodeMessage, handle func(*pb.DeviceNodeMessage) bool) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer link.CloseWhenDone(ctx, connection)()
	s := &stream{options: options, reader: link.NewReader(link.WithTimeout(connection, streamTimeout)), writer: link.NewWriter(cancel)}
	tasks.Go(func() {
		defer cancel()
		_ = s.writer.Run(ctx, connection) // The reader fails too.
	})
	tasks.Go(func() {
		for ctx.Err() == nil {
			s.sendReport(awaitReport(ctx))
		}
	})
	for {
		message := &pb.DeviceNodeMessage{}
		if link.ReadMessage(s.reader, message) != nil {
			return
		}
		s.directoryVersion.Store(max(s.directoryVersion.Load(), message.DirectoryVersion))
		if content := message.Directory; content != nil {
			// Saving it may wait for the disk.
			tasks.Go(func() {
				if err := options.Directory.Merge(content); err != nil {
					options.Logger.Error("cannot install the directory of another node", "error", err)
				}
			})
		}
		if !handle(message) {
			return
		}
	}
}

// sendReport adds one directory that the other end lacks.
func (s *stream) sendReport(message *pb.DeviceNodeMessage) {
	current, known := s.options.Directory.Get(), s.directoryVersion.Load()
	retained := current.ListRetained()
	unsentIndex := slices.IndexFunc(retained, func(listed *directory.Directory) bool { return !slices.Contains(s.sentRetained, listed) })
	switch message.DirectoryVersion = current.GetVersion(); {
	case known != 0 && known < current.GetVersion():
		message.Directory = current.Encode()
		s.directoryVersion.Store(current.GetVersion())
	case unsentIndex >= 0:
		message.Directory, s.sentRetained = retained[unsentIndex].Encode(), append(s.sentRetained, retained[unsentIndex])
	}
	s.writer.Send(message)
}
