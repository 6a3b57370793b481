package sframe

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// MaxHeaderSize is the configuration byte, a key ID and a counter of 8 bytes each.
const MaxHeaderSize = 17

// extendedFlag marks a half of the configuration byte that holds a length instead of a value.
const extendedFlag = 0b1000

// Header is the plaintext prefix of a frame (RFC 9605, section 4.3).
type Header struct {
	KeyID, Counter uint64
}

// Append appends the encoding of h to destination.
func (h Header) Append(destination []byte) []byte {
	start := len(destination)
	destination, keyIDBits := appendField(append(destination, 0), h.KeyID)
	destination, counterBits := appendField(destination, h.Counter)
	destination[start] = keyIDBits<<4 | counterBits
	return destination
}

// ParseHeader returns the header at the start of frame and its size. It accepts only the shortest
// encoding of each field.
func ParseHeader(frame []byte) (header Header, size int, err error) {
	if len(frame) == 0 {
		return Header{}, 0, fmt.Errorf("%w: frame is empty", ErrMalformed)
	}
	rest := frame[1:]
	header.KeyID, rest, err = parseField(frame[0]>>4, rest)
	if err != nil {
		return Header{}, 0, fmt.Errorf("key ID: %w", err)
	}
	header.Counter, rest, err = parseField(frame[0]&0xf, rest)
	if err != nil {
		return Header{}, 0, fmt.Errorf("counter: %w", err)
	}
	return header, len(frame) - len(rest), nil
}

func appendField(destination []byte, value uint64) (extended []byte, configurationBits byte) {
	if value < extendedFlag {
		return destination, byte(value)
	}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], value)
	size := (bits.Len64(value) + 7) / 8
	return append(destination, encoded[8-size:]...), extendedFlag | byte(size-1)
}

func parseField(configurationBits byte, input []byte) (value uint64, rest []byte, err error) {
	if configurationBits < extendedFlag {
		return uint64(configurationBits), input, nil
	}
	size := int(configurationBits-extendedFlag) + 1
	if len(input) < size {
		return 0, nil, fmt.Errorf("%w: field has %d bytes, expected %d", ErrMalformed, len(input), size)
	}
	for _, digit := range input[:size] {
		value = value<<8 | uint64(digit)
	}
	if input[0] == 0 || value < extendedFlag {
		return 0, nil, fmt.Errorf("%w: value %d has a shorter encoding than %d bytes", ErrMalformed, value, size)
	}
	return value, input[size:], nil
}
