package transport

import (
	"bytes"
	"sync"
)

// frameBuffers keeps frame-sized buffers out of idle connections.
var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// TakeFrameBuffer returns an empty buffer from a pool.
func TakeFrameBuffer() *bytes.Buffer {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// ReleaseFrameBuffer returns buffer to the pool.
func ReleaseFrameBuffer(buffer *bytes.Buffer) { frameBuffers.Put(buffer) }
