// Package kdf is HKDF-SHA256 (RFC 5869) without a salt, for one block of output. It allocates nothing
// for the input sizes that keys use, whereas crypto/hkdf leaves 1 KB of garbage for each derivation,
// and a device in a large call makes tens of thousands. The tests compare it with crypto/hkdf.
package kdf

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

// Key is a pseudorandom key or a block of output. A shorter output is its prefix.
type Key = [sha256.Size]byte

const innerPad, outerPad = 0x36, 0x5c

// The states of SHA-256 after the padded zero salt, which are half of an extraction's work.
var innerSaltState, outerSaltState = saveSaltState(innerPad), saveSaltState(outerPad)

func saveSaltState(pad byte) []byte {
	digest := sha256.New()
	digest.Write(bytes.Repeat([]byte{pad}, sha256.BlockSize))
	state, err := digest.(encoding.BinaryMarshaler).MarshalBinary()
	if err != nil {
		panic(err)
	}
	return state
}

// resumeHash returns the SHA-256 of the input that state has absorbed, followed by message.
func resumeHash(state, message []byte) (sum Key) {
	digest := sha256.New()
	if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(state); err != nil {
		panic(err)
	}
	digest.Write(message)
	digest.Sum(sum[:0])
	return sum
}

// Extract returns the pseudorandom key of secret.
func Extract(secret []byte) Key {
	inner := resumeHash(innerSaltState, secret)
	return resumeHash(outerSaltState, inner[:])
}

// Expand returns the first block of output for info, which is HMAC-SHA256 (RFC 2104) of info and the byte 1.
func Expand(key *Key, info []byte) Key {
	var buffer [4 * sha256.BlockSize]byte
	block := buffer[:sha256.BlockSize]
	padKey(block, key, innerPad)
	inner := sha256.Sum256(append(append(block, info...), 1))
	padKey(block, key, outerPad)
	return sha256.Sum256(append(block, inner[:]...))
}

func padKey(block []byte, key *Key, pad uint64) {
	pads := pad * 0x0101010101010101
	for offset := 0; offset < len(block); offset += 8 {
		word := pads
		if offset < len(key) {
			word ^= binary.NativeEndian.Uint64(key[offset:])
		}
		binary.NativeEndian.PutUint64(block[offset:], word)
	}
}
