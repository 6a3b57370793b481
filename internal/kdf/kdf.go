// Package kdf is HKDF-SHA256 (RFC 5869) without a salt, for one block of output. It allocates nothing
// for the input sizes that keys use, whereas crypto/hkdf leaves 1 KB of garbage for each derivation,
// and a device in a large call makes tens of thousands. The tests compare it with crypto/hkdf.
package kdf

import (
	"crypto/sha256"
	"encoding/binary"
)

// Key is a pseudorandom key or a block of output. A shorter output is its prefix.
type Key = [sha256.Size]byte

// Extract returns the pseudorandom key of secret.
func Extract(secret []byte) Key { return computeHMAC(&Key{}, secret, nil) }

// Expand returns the first block of output for info.
func Expand(key *Key, info []byte) Key { return computeHMAC(key, info, []byte{1}) }

// computeHMAC returns HMAC-SHA256 (RFC 2104) of message followed by suffix.
func computeHMAC(key *Key, message, suffix []byte) Key {
	const innerPad, outerPad = 0x36, 0x5c
	var buffer [4 * sha256.BlockSize]byte
	block := buffer[:sha256.BlockSize]
	padKey(block, key, innerPad)
	inner := sha256.Sum256(append(append(block, message...), suffix...))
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
