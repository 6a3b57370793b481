// Package sframe implements the SFrame frame format of RFC 9605 with its two AES-GCM cipher suites
// and the sender-key ratchet. It keeps no counters and no replay state: the caller must never seal
// two frames under one key ID and counter.
package sframe

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/kdf"
)

const (
	// TagSize is the size of the authentication tag that ends each frame.
	TagSize   = 16
	nonceSize = 12
)

var (
	// ErrMalformed means that a frame has no valid header.
	ErrMalformed = errors.New("malformed SFrame header")
	// ErrAuthentication means that a frame was not sealed with this key and metadata.
	ErrAuthentication = errors.New("frame failed authentication")
)

// Suite is a cipher suite, numbered as in the IANA registry. Methods panic on any other value than
// the two constants.
type Suite uint16

// The supported cipher suites.
const (
	AES128GCMSHA256 Suite = 4
	AES256GCMSHA512 Suite = 5
)

// getSizes returns the sizes of the suite's hash and of its AEAD key.
func (s Suite) getSizes() (hashSize, keySize int) {
	switch s {
	case AES128GCMSHA256:
		return sha256.Size, 16
	case AES256GCMSHA512:
		return sha512.Size, 32
	}
	panic(fmt.Sprintf("sframe: cipher suite is %d, expected 4 or 5", s))
}

// hashBlock has room for the output of either suite's hash.
type hashBlock [sha512.Size]byte

// extractSecret is HKDF-Extract without a salt.
func (s Suite) extractSecret(baseKey []byte) (secret hashBlock) {
	if s == AES256GCMSHA512 {
		return hashBlock(requireValue(hkdf.Extract(sha512.New, bytes.Clone(baseKey), nil)))
	}
	*(*kdf.Key)(secret[:]) = kdf.Extract(baseKey)
	return secret
}

// expandSecret returns the first block of HKDF-Expand. The branch for suite 5 clones its inputs, because otherwise
// they would escape to the heap for suite 4 too.
func (s Suite) expandSecret(secret *hashBlock, info []byte) (output hashBlock) {
	if s == AES256GCMSHA512 {
		return hashBlock(requireValue(hkdf.Expand(sha512.New, bytes.Clone(secret[:]), string(info), len(output))))
	}
	*(*kdf.Key)(output[:]) = kdf.Expand((*kdf.Key)(secret[:]), info)
	return output
}

// RatchetKey replaces baseKey, which has the size of the suite's hash, by that of the next step
// (RFC 9605, section 5.1).
func (s Suite) RatchetKey(baseKey []byte) {
	hashSize, _ := s.getSizes()
	next := s.expandSecret(new(s.extractSecret(baseKey)), []byte("SFrame 1.0 Ratchet"))
	copy(baseKey[:hashSize], next[:])
}

// Cipher seals and opens the frames of one key ID. It is safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	keyID uint64
	salt  [nonceSize]byte
}

// NewCipher derives the key and salt of keyID from baseKey (RFC 9605, section 4.4.2).
func (s Suite) NewCipher(keyID uint64, baseKey []byte) Cipher {
	_, keySize := s.getSizes()
	secret := s.extractSecret(baseKey)
	expandLabel := func(label string) hashBlock {
		info := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), label...), keyID)
		return s.expandSecret(&secret, binary.BigEndian.AppendUint16(info, uint16(s)))
	}
	key, salt := expandLabel("SFrame 1.0 Secret key "), expandLabel("SFrame 1.0 Secret salt ")
	return Cipher{aead: requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key[:keySize])))), keyID: keyID, salt: [nonceSize]byte(salt[:])}
}

// Seal appends a frame to destination, which must not overlap plaintext. The frame authenticates
// metadata but does not contain it.
func (c Cipher) Seal(destination []byte, counter uint64, metadata, plaintext []byte) []byte {
	start := len(destination)
	destination = slices.Grow(destination, MaxHeaderSize+len(plaintext)+TagSize)
	destination = Header{KeyID: c.keyID, Counter: counter}.Append(destination)
	scratch := inputBuffers.Get().(*inputBuffer)
	defer inputBuffers.Put(scratch)
	nonce, additionalData := c.buildInputs(scratch, counter, destination[start:], metadata)
	return c.aead.Seal(destination, nonce, plaintext, additionalData)
}

// Open appends the plaintext of frame to destination, which must not overlap frame.
func (c Cipher) Open(destination, metadata, frame []byte) ([]byte, error) {
	header, headerSize, err := ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	scratch := inputBuffers.Get().(*inputBuffer)
	defer inputBuffers.Put(scratch)
	nonce, additionalData := c.buildInputs(scratch, header.Counter, frame[:headerSize], metadata)
	plaintext, err := c.aead.Open(destination, nonce, frame[headerSize:], additionalData)
	if err != nil || header.KeyID != c.keyID {
		return nil, ErrAuthentication
	}
	return plaintext, nil
}

// inputBuffer holds a nonce, a header and 32 bytes of metadata. Buffers are pooled, because a local one would
// escape to the heap through cipher.AEAD.
type inputBuffer [nonceSize + MaxHeaderSize + 32]byte

var inputBuffers = sync.Pool{New: func() any { return new(inputBuffer) }}

// buildInputs returns the AEAD nonce and additional data, in scratch if they fit.
func (c Cipher) buildInputs(scratch *inputBuffer, counter uint64, header, metadata []byte) (nonce, additionalData []byte) {
	inputs := append(append(append(scratch[:0], c.salt[:]...), header...), metadata...)
	binary.BigEndian.PutUint64(inputs[4:], binary.BigEndian.Uint64(inputs[4:])^counter)
	return inputs[:nonceSize], inputs[nonceSize:]
}

// requireValue unwraps a result that fails only for sizes that the suites never use.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
