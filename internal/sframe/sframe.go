// Package sframe implements the SFrame frame format of RFC 9605 with cipher suite 4, AES_128_GCM_SHA256_128,
// and the sender-key ratchet. It keeps no counters and no replay state: the caller must never seal
// two frames under one key ID and counter.
package sframe

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/kdf"
)

const (
	// TagSize is the size of the authentication tag that ends each frame.
	TagSize   = 16
	nonceSize = 12
	keySize   = 16
	// cipherSuite is the number in the IANA registry.
	cipherSuite = 4
)

var (
	// ErrMalformed means that a frame has no valid header.
	ErrMalformed = errors.New("malformed SFrame header")
	// ErrAuthentication means that a frame was not sealed with this key and metadata.
	ErrAuthentication = errors.New("frame failed authentication")
)

// RatchetKey replaces baseKey, which has 32 bytes, by that of the next step (RFC 9605, section 5.1).
func RatchetKey(baseKey []byte) {
	*(*kdf.Key)(baseKey) = kdf.Expand(new(kdf.Extract(baseKey)), []byte("SFrame 1.0 Ratchet"))
}

// Cipher seals and opens the frames of one key ID. It is safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	keyID uint64
	salt  [nonceSize]byte
}

// NewCipher derives the key and salt of keyID from baseKey (RFC 9605, section 4.4.2).
func NewCipher(keyID uint64, baseKey []byte) Cipher {
	secret := kdf.Extract(baseKey)
	expandLabel := func(label string) kdf.Key {
		info := binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), label...), keyID)
		return kdf.Expand(&secret, binary.BigEndian.AppendUint16(info, cipherSuite))
	}
	key, salt := expandLabel("SFrame 1.0 Secret key "), expandLabel("SFrame 1.0 Secret salt ")
	block, _ := aes.NewCipher(key[:keySize]) // The key has a valid size.
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return Cipher{aead: aead, keyID: keyID, salt: [nonceSize]byte(salt[:])}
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
