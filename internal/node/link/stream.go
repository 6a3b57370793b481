package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	// maxMessageSize exceeds the largest commit, and the rosters of a full server.
	maxMessageSize = 512 << 20
	// maxQueueSize ends a stream whose reader has stopped.
	maxQueueSize   = 256 << 20
	readBufferSize = 64 << 10
	// maxIdleBufferSize frees the buffer of a burst.
	maxIdleBufferSize = 1 << 20
)

var errQueueFull = errors.New("the other node does not read its messages")

// WithTimeout returns a connection whose reads and writes fail when one of them takes timeout.
func WithTimeout(opened net.Conn, timeout time.Duration) io.ReadWriter {
	return timedConnection{opened, timeout}
}

type timedConnection struct {
	opened  net.Conn
	timeout time.Duration
}

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.opened.SetReadDeadline(time.Now().Add(c.timeout)) // A failure shows in the read.
	return c.opened.Read(buffer)
}

func (c timedConnection) Write(buffer []byte) (int, error) {
	_ = c.opened.SetWriteDeadline(time.Now().Add(c.timeout))
	return c.opened.Write(buffer)
}

// NewReader buffers a connection for ReadMessage.
func NewReader(input io.Reader) *bufio.Reader { return bufio.NewReaderSize(input, readBufferSize) }

// ReadMessage reads one message of a Writer.
func ReadMessage(input *bufio.Reader, message proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: maxMessageSize}.UnmarshalFrom(input, message)
}

// ReadLargeMessage reads the next message without decoding it, if it has at least minSize bytes. Otherwise, and if its size is
// invalid, it returns nil and leaves the message to ReadMessage.
func ReadLargeMessage(input *bufio.Reader, minSize uint64) ([]byte, error) {
	var size uint64
	var headerSize int
	for peekSize := 1; headerSize == 0; peekSize++ {
		header, err := input.Peek(peekSize)
		if err != nil {
			return nil, err
		}
		size, headerSize = binary.Uvarint(header)
	}
	if size < minSize || size > maxMessageSize {
		return nil, nil
	}
	encoded := make([]byte, uint64(headerSize)+size)
	_, err := io.ReadFull(input, encoded)
	return encoded[headerSize:], err
}

// Writer queues messages, and writes all that are waiting at once. The reader gets a prefix of them.
type Writer struct {
	wakeup chan struct{}
	// abort ends Run, even during a write.
	abort func()

	mutex sync.Mutex // guards the fields below
	// sealed has the large buffers that precede queue, so that no later message copies them. sealedSize is their sum.
	sealed     [][]byte
	sealedSize int
	queue      []byte
	err        error
}

// NewWriter returns a Writer that calls abort, which must close the connection, when its queue overflows.
func NewWriter(abort func()) *Writer { return &Writer{wakeup: make(chan struct{}, 1), abort: abort} }

// Send encodes message and queues it. It never blocks.
func (w *Writer) Send(message proto.Message) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil && w.sealedSize+len(w.queue) > maxQueueSize {
		w.err = errQueueFull
	}
	if w.err == nil {
		w.queue = binary.AppendUvarint(w.queue, uint64(proto.Size(message)))
		w.queue, w.err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(w.queue, message)
	}
	if w.err != nil {
		w.sealed, w.queue = nil, nil
		w.abort()
	} else if len(w.queue) > maxIdleBufferSize {
		w.sealed, w.sealedSize, w.queue = append(w.sealed, w.queue), w.sealedSize+len(w.queue), nil
	}
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// Run writes to output until that fails or ctx ends. Later messages are dropped.
func (w *Writer) Run(ctx context.Context, output io.Writer) (err error) {
	var writing []byte
	for err == nil {
		select {
		case <-w.wakeup:
			w.mutex.Lock()
			sealed := w.sealed
			writing, w.queue, w.sealed, w.sealedSize, err = w.queue, writing[:0], nil, 0, w.err
			w.mutex.Unlock()
			for index := 0; index < len(sealed) && err == nil; index++ {
				_, err = output.Write(sealed[index])
			}
			if err == nil && len(writing) > 0 {
				_, err = output.Write(writing)
			}
			if cap(writing) > maxIdleBufferSize {
				writing = nil
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sealed, w.queue, w.err = nil, nil, err
	return err
}
