// Package sframe implements the SFrame frame format of RFC 9605 with its two AES-GCM cipher suites
// and the sender-key ratchet. It keeps no counters and no replay state: the caller must never seal
// two frames under one key ID and counter.
package sframe

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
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

func (s Suite) getParameters() (newHash func() hash.Hash, hashSize, keySize int) {
	switch s {
	case AES128GCMSHA256:
		return sha256.New, sha256.Size, 16
	case AES256GCMSHA512:
		return sha512.New, sha512.Size, 32
	}
	panic(fmt.Sprintf("sframe: cipher suite is %d, expected 4 or 5", s))
}

// RatchetKey returns the base key of the step after baseKey (RFC 9605, section 5.1).
func (s Suite) RatchetKey(baseKey []byte) []byte {
	newHash, hashSize, _ := s.getParameters()
	return requireValue(hkdf.Key(newHash, baseKey, nil, "SFrame 1.0 Ratchet", hashSize))
}

// Cipher seals and opens the frames of one key ID. It is safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	keyID uint64
	salt  [nonceSize]byte
}

// NewCipher derives the key and salt of keyID from baseKey (RFC 9605, section 4.4.2).
func (s Suite) NewCipher(keyID uint64, baseKey []byte) *Cipher {
	newHash, _, keySize := s.getParameters()
	secret := requireValue(hkdf.Extract(newHash, baseKey, nil))
	suffix := string(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, keyID), uint16(s)))
	key := requireValue(hkdf.Expand(newHash, secret, "SFrame 1.0 Secret key "+suffix, keySize))
	salt := requireValue(hkdf.Expand(newHash, secret, "SFrame 1.0 Secret salt "+suffix, nonceSize))
	return &Cipher{aead: requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key)))), keyID: keyID, salt: [nonceSize]byte(salt)}
}

// Seal appends a frame to destination, which must not overlap plaintext. The frame authenticates
// metadata but does not contain it.
func (c *Cipher) Seal(destination []byte, counter uint64, metadata, plaintext []byte) []byte {
	start := len(destination)
	destination = slices.Grow(destination, MaxHeaderSize+len(plaintext)+TagSize)
	destination = Header{KeyID: c.keyID, Counter: counter}.Append(destination)
	nonce, additionalData := c.buildInputs(counter, destination[start:], metadata)
	return c.aead.Seal(destination, nonce, plaintext, additionalData)
}

// Open appends the plaintext of frame to destination, which must not overlap frame.
func (c *Cipher) Open(destination, metadata, frame []byte) ([]byte, error) {
	header, headerSize, err := ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	nonce, additionalData := c.buildInputs(header.Counter, frame[:headerSize], metadata)
	plaintext, err := c.aead.Open(destination, nonce, frame[headerSize:], additionalData)
	if err != nil || header.KeyID != c.keyID {
		return nil, ErrAuthentication
	}
	return plaintext, nil
}

// buildInputs returns the AEAD nonce and additional data, in one allocation.
func (c *Cipher) buildInputs(counter uint64, header, metadata []byte) (nonce, additionalData []byte) {
	inputs := slices.Concat(c.salt[:], header, metadata)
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
