package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/limits"
)

// proto/README.md specifies sealed messages, and testdata/messages.json is the transcript that both SDKs pass.

const (
	messageKeyLabel = "rollcall.v1 message key"
	// The first word of a nonce.
	nonceForMember, nonceForModerators, nonceForReceipt = 0, 1, 2
	// maxSeenCount is how many later messages of one sender can overtake one that is still accepted.
	maxSeenCount = 256
	// maxMessageSenderCount bounds MessageWindows. Forgetting a sender would permit a replay, so further ones are refused.
	maxMessageSenderCount = 4 * limits.MaxCallSize
)

// MessageCipher seals the messages of a membership for one peer, and opens that peer's.
type MessageCipher struct{ outgoing, incoming cipher.AEAD }

// NewMessageCipher returns nil if publicKey has a small order.
func NewMessageCipher(own *Ring, peerID event.MembershipID, publicKey [32]byte) *MessageCipher {
	secret, isValid := ComputeSharedSecrets(&own.options.PrivateKey, [][32]byte{publicKey})[publicKey]
	if !isValid {
		return nil
	}
	deriveCipher := func(senderID, recipientID event.MembershipID) cipher.AEAD {
		key := kdf.Expand(&secret, slices.Concat([]byte(messageKeyLabel), senderID[:], recipientID[:]))
		block, _ := aes.NewCipher(key[:16]) // Neither call fails for this key size.
		derived, _ := cipher.NewGCM(block)
		return derived
	}
	return &MessageCipher{outgoing: deriveCipher(own.options.ID, peerID), incoming: deriveCipher(peerID, own.options.ID)}
}

func encodeNonce(purpose uint32, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, purpose), sequence)
}

func encodeMessageNonce(sequence uint64, isForModerators bool) []byte {
	if isForModerators {
		return encodeNonce(nonceForModerators, sequence)
	}
	return encodeNonce(nonceForMember, sequence)
}

// SealMessage must get each sequence with only one plaintext.
func (c *MessageCipher) SealMessage(sequence uint64, isForModerators bool, plaintext []byte) []byte {
	return c.outgoing.Seal(nil, encodeMessageNonce(sequence, isForModerators), plaintext, nil)
}

// OpenMessage authenticates a message of the peer, but does not detect a replay.
func (c *MessageCipher) OpenMessage(sequence uint64, isForModerators bool, ciphertext []byte) (plaintext []byte, isValid bool) {
	plaintext, err := c.incoming.Open(nil, encodeMessageNonce(sequence, isForModerators), ciphertext, nil)
	return plaintext, err == nil && len(plaintext) <= limits.MaxMessageSize
}

// CreateReceipt returns the tag for a message of the peer.
func (c *MessageCipher) CreateReceipt(sequence uint64) []byte {
	return c.outgoing.Seal(nil, encodeNonce(nonceForReceipt, sequence), nil, nil)
}

// VerifyReceipt reports whether the peer has created tag for the own message sequence.
func (c *MessageCipher) VerifyReceipt(sequence uint64, tag []byte) bool {
	_, err := c.incoming.Open(nil, encodeNonce(nonceForReceipt, sequence), tag, nil)
	return err == nil
}

// MessageVerdict says what to do with an authenticated message.
type MessageVerdict string

// The verdicts. Only a refused message gets no receipt.
const (
	MessageNew      MessageVerdict = "new"
	MessageRepeated MessageVerdict = "repeated"
	MessageRefused  MessageVerdict = "refused"
)

// MessageWindows has, for as long as a membership lasts, the greatest sequence numbers of each sender in ascending order. It must
// not be nil.
type MessageWindows map[event.MembershipID][]uint64

// RecordMessage returns MessageNew at most once for each senderID and sequence.
func (w MessageWindows) RecordMessage(senderID event.MembershipID, sequence uint64) MessageVerdict {
	seen := w[senderID]
	index, isSeen := slices.BinarySearch(seen, sequence)
	switch {
	case isSeen:
		return MessageRepeated
	case index == 0 && len(seen) == maxSeenCount, seen == nil && len(w) == maxMessageSenderCount:
		return MessageRefused
	}
	seen = slices.Insert(seen, index, sequence)
	w[senderID] = seen[max(len(seen)-maxSeenCount, 0):]
	return MessageNew
}
