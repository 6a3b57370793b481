package federation

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
)

const (
	tlsRecordHeaderSize = 5
	tlsHandshakeRecord  = 22
	maxTLSRecordSize    = 16 << 10
)

// peekedSocket returns the bytes that were read from a socket, and then the rest.
type peekedSocket struct {
	net.Conn
	peeked []byte
}

func (s *peekedSocket) Read(buffer []byte) (int, error) {
	if len(s.peeked) == 0 {
		s.peeked = nil
		return s.Conn.Read(buffer)
	}
	size := copy(buffer, s.peeked)
	s.peeked = s.peeked[size:]
	return size, nil
}

// SetLinger implements lingeringSocket.
func (s *peekedSocket) SetLinger(seconds int) error {
	if socket, canLinger := s.Conn.(lingeringSocket); canLinger {
		return socket.SetLinger(seconds)
	}
	return nil
}

// peekProtocol reads the first TLS record of socket, which has the dialer's ALPN names in clear text. It only selects the
// handler, whose handshake checks the name. A read error recurs there.
func peekProtocol(socket net.Conn) (_ net.Conn, isKeyLink bool) {
	record := make([]byte, tlsRecordHeaderSize)
	size, err := io.ReadFull(socket, record)
	if bodySize := int(binary.BigEndian.Uint16(record[3:])); err == nil && record[0] == tlsHandshakeRecord && bodySize <= maxTLSRecordSize {
		record = append(record, make([]byte, bodySize)...)
		bodySize, _ = io.ReadFull(socket, record[size:])
		size += bodySize
	}
	return &peekedSocket{socket, record[:size]}, bytes.Contains(record[:size], []byte(keyProtocolName))
}
