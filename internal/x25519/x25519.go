// Package x25519 computes X25519 (RFC 7748) for one private key and many public keys, as a device does when it joins a large call.
// On a processor with AVX-512 IFMA it computes laneCount results at once. See journal/decisions/keys/joiner-cpu-time.md.
package x25519

import "github.com/cloudflare/circl/dh/x25519"

// Key is a private key, a public key or a shared secret.
type Key = [32]byte

// ComputePublicKey returns the public key of privateKey.
func ComputePublicKey(privateKey *Key) (publicKey Key) {
	x25519.KeyGen((*x25519.Key)(&publicKey), (*x25519.Key)(privateKey))
	return publicKey
}

// ComputeSharedSecrets replaces each public key in keys by its shared secret with privateKey, which is all zeros
// if that public key has low order. Its duration depends only on len(keys).
func ComputeSharedSecrets(privateKey *Key, keys []Key) {
	for index := computeInLanes(privateKey, keys); index < len(keys); index++ {
		publicKey := x25519.Key(keys[index])
		x25519.Shared((*x25519.Key)(&keys[index]), (*x25519.Key)(privateKey), &publicKey)
	}
}
