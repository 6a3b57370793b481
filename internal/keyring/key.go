package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

const (
	pairwiseLabel = "rollcall.v1 pairwise key"
	stepBitCount  = keyrecord.StepBitCount
	// agreementGroupSize is the number of members for each index of Options.RunBatch.
	agreementGroupSize = 32
)

// Index names a key of one sender: its generation times 65,536 plus its ratchet step. It is the
// SFrame key ID.
type Index uint64

// GetGeneration returns the generation, which starts at 1 and grows with each rotation.
func (i Index) GetGeneration() uint64 { return uint64(i >> stepBitCount) }

// GetStep returns how often the generation's random key was ratcheted.
func (i Index) GetStep() int { return int(uint16(i)) }

func (i Index) String() string { return fmt.Sprintf("%d.%d", i.GetGeneration(), i.GetStep()) }

// Key is an SFrame base key of cipher suite 4. The SFrame metadata of its frames is Sender.
type Key struct {
	Sender event.MembershipID
	Index  Index
	Secret [32]byte
	// ValidUntil is the time from which the key must not be used. For a received key it is far in
	// the future until the key is superseded or its sender leaves.
	ValidUntil clock.Time
}

// String omits the secret.
func (k Key) String() string { return fmt.Sprintf("key %v of %v", k.Index, k.Sender) }

// Decrypt tries the key on frame, after ratcheting a copy to the frame's step. It applies no policy:
// not ValidUntil, no replay window, and no comparison of generations. It therefore shows what
// whoever kept the key can read.
func (k Key) Decrypt(frame []byte) ([]byte, error) {
	header, _, err := sframe.ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	stepCount := Index(header.KeyID).GetStep() - k.Index.GetStep()
	if stepCount > maxLookAhead {
		return nil, ErrMissingKey
	}
	secret := ratchetSecret(k.Secret, stepCount)
	return sframe.NewCipher(header.KeyID, secret[:]).Open(nil, k.Sender[:], frame)
}

func ratchetSecret(secret [32]byte, stepCount int) [32]byte {
	for range stepCount {
		sframe.RatchetKey(secret[:])
	}
	return secret
}

// ComputePublicKey returns the X25519 public key of privateKey.
func ComputePublicKey(privateKey [32]byte) (publicKey [32]byte) {
	x25519.KeyGen((*x25519.Key)(&publicKey), (*x25519.Key)(&privateKey))
	return publicKey
}

// agreeKey returns the HKDF extraction of an X25519 agreement. isValid is false if publicKey has low order.
func agreeKey(privateKey, publicKey *[32]byte) (secret kdf.Key, isValid bool) {
	var shared x25519.Key
	defer clear(shared[:])
	if !x25519.Shared(&shared, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return secret, false
	}
	return kdf.Extract(shared[:]), true
}

// aesKey encrypts media keys: in one direction between two memberships, or for one bucket.
type aesKey [16]byte

type agreementState uint8

const (
	agreementNotStarted agreementState = iota
	agreementQueued
	agreementComplete
	// agreementFailed means that the public key has low order, so the shared secret is public.
	agreementFailed
)

// queueAgreement adds a member to the next runAgreements, unless it has been added before.
func (r *Ring) queueAgreement(queue []*member, peer *member) []*member {
	if peer.agreement != agreementNotStarted {
		return queue
	}
	peer.agreement = agreementQueued
	return append(queue, peer)
}

func (r *Ring) runAgreements(queue []*member) {
	r.runInGroups(queue, func(group []*member) {
		for _, peer := range group {
			if secret, isValid := agreeKey(&r.options.PrivateKey, &peer.PublicKey); isValid {
				peer.deriveKeys(&r.options, &secret)
			} else {
				peer.agreement = agreementFailed
			}
		}
	})
}

// runInGroups calls run for disjoint parts of peers, possibly concurrently.
func (r *Ring) runInGroups(peers []*member, run func(group []*member)) {
	if len(peers) > 0 {
		r.options.RunBatch((len(peers)+agreementGroupSize-1)/agreementGroupSize, func(index int) {
			run(peers[index*agreementGroupSize : min((index+1)*agreementGroupSize, len(peers))])
		})
	}
}

func (m *member) deriveKeys(own *Options, secret *kdf.Key) {
	m.sendKey = derivePairwiseKey(secret, own.RoomID, &own.ID, &m.ID)
	m.receiveKey = derivePairwiseKey(secret, own.RoomID, &m.ID, &own.ID)
	m.agreement = agreementComplete
}

func derivePairwiseKey(secret *kdf.Key, roomID string, senderID, recipientID *event.MembershipID) aesKey {
	info := append(make([]byte, 0, 512), pairwiseLabel...)
	info = append(binary.BigEndian.AppendUint16(info, uint16(len(roomID))), roomID...)
	info = append(append(info, senderID[:]...), recipientID[:]...)
	output := kdf.Expand(secret, info)
	return aesKey(output[:])
}

func (k *aesKey) newCipher() cipher.AEAD {
	return requireValue(cipher.NewGCM(requireValue(aes.NewCipher(k[:]))))
}

func (k *aesKey) newBucketCipher() cipher.AEAD {
	return requireValue(cipher.NewGCMWithTagSize(requireValue(aes.NewCipher(k[:])), keyrecord.BucketTagSize))
}

// keyUse names one of the keys that the ring shares with a member.
type keyUse int

const (
	useSend keyUse = iota
	useReceive
	useBucket
	keyUseCount
)

func (m *member) newKeyCipher(use keyUse) cipher.AEAD {
	switch use {
	case useSend:
		return m.sendKey.newCipher()
	case useReceive:
		return m.receiveKey.newCipher()
	default:
		return m.bucketKey.newBucketCipher()
	}
}

// getKeyCipher returns the cipher for keys to or from peer. It is cached only in a large call, which rotates
// every few seconds, because AES key expansion costs more than one encryption; see journal/decisions/keys/sdk-memory.md.
func (r *roster) getKeyCipher(peer *member, use keyUse) cipher.AEAD {
	if r.GetMemberCount() <= maxSmallCallSize {
		r.keyCiphers = nil
		return peer.newKeyCipher(use)
	}
	for len(r.keyCiphers) <= int(peer.slot) {
		r.keyCiphers = extendTable(r.keyCiphers)
	}
	cached := &r.keyCiphers[peer.slot][use]
	if *cached == nil {
		*cached = peer.newKeyCipher(use)
	}
	return *cached
}

// keyNonce is a key index after four bytes, which are 1 for an enrolment and otherwise 0. An index names one secret
// for the life of a membership, and a member is enrolled at most once in a generation, so no key and nonce cover two
// plaintexts.
type keyNonce [12]byte

func newNonce(kind keyrecord.Kind, index Index) (nonce keyNonce) {
	if kind == keyrecord.Enrolment {
		nonce[3] = 1
	}
	binary.BigEndian.PutUint64(nonce[4:], uint64(index))
	return nonce
}

// requireValue unwraps a result that fails only for key sizes that this package never uses.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
