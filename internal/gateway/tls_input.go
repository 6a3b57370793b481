package gateway

import (
	"bytes"
	"crypto/tls"
	"net"
	"reflect"
	"sync"
	"unsafe"
)

// A tls.Conn keeps its input buffers at their greatest size: 3.5 KB after a ClientHello, and 20 KB or more after a key
// bundle. It has no method that frees them, so tlsInput reaches three of its fields by reflection. With a Go release that
// changes them, it does nothing, and TestTLSInputIsReleasedBetweenFrames fails. See journal/decisions/speed/device-memory.md.

// tlsInputBuffer holds all but a large call's bundles. The connection replaces it with a larger one for those.
type tlsInputBuffer [4 << 10]byte

var tlsInputBuffers = sync.Pool{New: func() any { return new(tlsInputBuffer) }}

var (
	findRecordBuffer    = newTLSFieldAccessor[bytes.Buffer]("rawInput")
	findHandshakeBuffer = newTLSFieldAccessor[bytes.Buffer]("hand")
	findPlaintextReader = newTLSFieldAccessor[bytes.Reader]("input")
)

// newTLSFieldAccessor returns a function whose result is nil unless tls.Conn has a field with name and type.
func newTLSFieldAccessor[Field any](name string) func(*tls.Conn) *Field {
	field, isFound := reflect.TypeFor[tls.Conn]().FieldByName(name)
	if !isFound || field.Type != reflect.TypeFor[Field]() {
		return func(*tls.Conn) *Field { return nil }
	}
	return func(conn *tls.Conn) *Field { return (*Field)(unsafe.Add(unsafe.Pointer(conn), field.Offset)) }
}

// tlsInput lends a connection its input buffer while it has input. Only the connection's reader may use it, between
// reads, since nothing but tls.Conn.Read touches those fields after the handshake. The zero tlsInput does nothing.
type tlsInput struct {
	records   *bytes.Buffer
	plaintext *bytes.Reader
	// lent is nil while the connection has no buffer of the pool.
	lent *tlsInputBuffer
}

// newTLSInput also frees the buffer of the completed handshake.
func newTLSInput(socket net.Conn) tlsInput {
	conn, isTLS := socket.(*tls.Conn)
	if !isTLS || findRecordBuffer(conn) == nil || findPlaintextReader(conn) == nil {
		return tlsInput{}
	}
	if handshake := findHandshakeBuffer(conn); handshake != nil && handshake.Len() == 0 {
		*handshake = bytes.Buffer{}
	}
	return tlsInput{records: findRecordBuffer(conn), plaintext: findPlaintextReader(conn)}
}

func (t *tlsInput) lendBuffer() {
	if t.records != nil && t.records.Cap() == 0 {
		t.lent = tlsInputBuffers.Get().(*tlsInputBuffer)
		*t.records = *bytes.NewBuffer(t.lent[:0])
	}
}

// releaseBuffer does nothing while the connection has unread input, such as a part of a record.
func (t *tlsInput) releaseBuffer() {
	if t.records == nil || t.records.Len() > 0 || t.plaintext.Len() > 0 {
		return
	}
	*t.records, *t.plaintext = bytes.Buffer{}, bytes.Reader{}
	if t.lent != nil {
		tlsInputBuffers.Put(t.lent)
		t.lent = nil
	}
}
