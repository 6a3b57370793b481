package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

// stutteringConn returns pieces of random sizes, and before each the temporary error of a socket without input.
type stutteringConn struct {
	net.Conn
	random               *rand.Rand
	isProbing, hasFailed bool
}

func (c *stutteringConn) Read(buffer []byte) (int, error) {
	if c.hasFailed = c.isProbing && !c.hasFailed; c.hasFailed {
		return 0, syscall.EAGAIN
	}
	return c.Conn.Read(buffer[:1+c.random.IntN(len(buffer))])
}

// Two connections alternate, so each gets the buffer that the other has released.
func TestTLSInputIsReleasedBetweenFrames(t *testing.T) {
	settings, random := newTLSSettings(t.TempDir()), rand.New(rand.NewPCG(1, 0))
	roots := writeCertificate(t, settings, "a.example")
	certificate, err := LoadCertificate(settings)
	checkNoError(t, err)
	var clients [2]*tls.Conn
	var sockets [2]*stutteringConn
	var readers [2]webSocketReader
	for index := range clients {
		near, far := net.Pipe()
		defer near.Close()
		clients[index], sockets[index] = tls.Client(near, &tls.Config{RootCAs: roots, ServerName: "a.example"}), &stutteringConn{Conn: far, random: random}
		server := tls.Server(sockets[index], &tls.Config{Certificates: []tls.Certificate{*certificate}, SessionTicketsDisabled: true})
		go func() { _ = clients[index].Handshake() }()
		checkNoError(t, server.Handshake())
		readers[index] = webSocketReader{input: bufio.NewReaderSize(server, readBufferSize), tls: newTLSInput(server)}
		if handshake := findHandshakeBuffer(server); handshake == nil || handshake.Cap() > 0 {
			t.Fatal("the buffer of the handshake was not freed")
		}
	}
	for round := range 200 {
		socket, reader := sockets[round%2], &readers[round%2]
		expected := bytes.Repeat([]byte{byte(round)}, 1+random.IntN(1<<random.IntN(16)))
		go func() { _, _ = clients[round%2].Write(expected) }()
		for socket.isProbing = true; reader.peekInput() != nil; {
			foreign := tlsInputBuffers.Get().(*tlsInputBuffer)
			clear(foreign[:])
			tlsInputBuffers.Put(foreign)
		}
		socket.isProbing = false
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(reader.input, actual); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("round %d: the input differs from the %d bytes that were written, with the error %v", round, len(expected), err)
		}
		socket.isProbing, socket.hasFailed = true, false
		if reader.peekInput() == nil || reader.tls.records == nil || reader.tls.records.Cap() > 0 {
			t.Fatalf("round %d: the idle connection has a buffer", round)
		}
	}
}
