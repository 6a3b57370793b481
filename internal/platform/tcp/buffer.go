package tcp

import (
	"errors"
	"sync"
)

// maxBufferedSize bounds what TLS can add by itself for a peer that does not read.
const maxBufferedSize = 1 << 20

var (
	errBufferFull = errors.New("the connection has more than 1 MiB of unsent output")
	outputBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// outputBuffer holds the writes of a Conn until a flush, so that the TLS records of a frame take one
// system call, and so that a peer that does not read blocks no writer.
type outputBuffer struct {
	mutex     sync.Mutex // guards the fields below
	isEnabled bool
	// unsent is nil while empty.
	unsent *[]byte
	// beforeWrite may be nil.
	beforeWrite func()
}

// BufferWrites makes each later Write return at once. Its data is sent by TryFlush or Flush, which one goroutine at a time may call.
func (c *Conn) BufferWrites() {
	c.buffer.mutex.Lock()
	defer c.buffer.mutex.Unlock()
	c.buffer.isEnabled = true
}

// CallBeforeWrite has the next Write call notify, which must not block.
func (c *Conn) CallBeforeWrite(notify func()) {
	c.buffer.mutex.Lock()
	defer c.buffer.mutex.Unlock()
	c.buffer.beforeWrite = notify
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	b := &c.buffer
	b.mutex.Lock()
	if b.beforeWrite != nil {
		b.beforeWrite()
		b.beforeWrite = nil
	}
	if !b.isEnabled {
		b.mutex.Unlock()
		return c.writeAll(data)
	}
	defer b.mutex.Unlock()
	if b.unsent == nil {
		b.unsent = outputBuffers.Get().(*[]byte)
	}
	if len(*b.unsent)+len(data) > maxBufferedSize {
		return 0, errBufferFull
	}
	*b.unsent = append(*b.unsent, data...)
	return len(data), nil
}

// TryFlush sends what the socket takes without blocking, and reports whether that was everything.
func (c *Conn) TryFlush() (isFlushed bool, err error) {
	b := &c.buffer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unsent == nil {
		return true, nil
	}
	size, err := c.tryWrite(*b.unsent)
	*b.unsent = (*b.unsent)[:copy(*b.unsent, (*b.unsent)[size:])]
	if len(*b.unsent) > 0 {
		return false, err
	}
	outputBuffers.Put(b.unsent)
	b.unsent = nil
	return true, err
}

// Flush blocks until the socket has taken everything that was written before the call.
func (c *Conn) Flush() error {
	b := &c.buffer
	b.mutex.Lock()
	unsent := b.unsent
	b.unsent = nil
	b.mutex.Unlock()
	if unsent == nil {
		return nil
	}
	_, err := c.writeAll(*unsent)
	*unsent = (*unsent)[:0]
	outputBuffers.Put(unsent)
	return err
}
