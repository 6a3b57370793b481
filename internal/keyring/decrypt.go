package keyring

import (
	"math"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

// maxIdleCipherCount is how many ciphers stay cached although no frame has used them lately.
const maxIdleCipherCount = 64

// cachedCipher is the cipher for the newest ratchet step of a held key under which a frame has authenticated. It
// has everything needed to decrypt the next such frame, so that Decrypt need not look up the member or its keys.
type cachedCipher struct {
	senderID event.MembershipID
	index    Index
	// checkedUntil is when decryptWithChecks must run again, because the sender, one of its keys or a ratchet step
	// expires.
	checkedUntil clock.Time
	cipher       sframe.Cipher
	// windows move to receiver.idleWindows when the cipher is dropped.
	windows trackTable[replayWindow]
	usedAt  clock.Time
	owner   keyReference
	// secret is the base key of index. Deriving the next step from it takes one ratchet operation.
	secret [32]byte
}

// forgetChecks makes the next frame of senderID go through decryptWithChecks. It must run whenever
// the sender is blocked or removed, gets a key, or has a cipher dropped or moved.
func (r *receiver) forgetChecks(senderID *event.MembershipID) { r.checkedSlots[senderID[0]] = 0 }

// dropCipher removes the cached cipher in slot by moving the last one into its position. It does nothing if slot
// is zero.
func (r *receiver) dropCipher(slot int32) {
	if slot == 0 {
		return
	}
	last := len(r.ciphers) - 1
	dropped, moved := &r.ciphers[slot], &r.ciphers[last]
	r.forgetChecks(&dropped.senderID)
	r.forgetChecks(&moved.senderID)
	r.keys[moved.owner].cipherSlot = slot
	if r.idleWindows == nil {
		r.idleWindows = map[keyReference]trackTable[replayWindow]{}
	}
	r.keys[dropped.owner].cipherSlot, r.idleWindows[dropped.owner] = 0, dropped.windows
	*dropped = *moved
	r.ciphers = slices.Delete(r.ciphers, last, last+1)
}

// Decrypt returns the plaintext of a frame of senderID. Only a frame that authenticates changes the
// keys. After ErrMissingKey, Poll may have a request to send.
func (r *Ring) Decrypt(now clock.Time, senderID event.MembershipID, frame []byte) ([]byte, error) {
	header, _, err := sframe.ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	if slot := r.checkedSlots[senderID[0]]; slot != 0 {
		if cached := &r.ciphers[slot]; cached.index == Index(header.KeyID) && now < cached.checkedUntil && cached.senderID == senderID {
			return cached.openFrame(now, header, frame)
		}
	}
	return r.decryptWithChecks(now, &senderID, header, frame)
}

func (r *Ring) decryptWithChecks(now clock.Time, senderID *event.MembershipID, header sframe.Header, frame []byte) (plaintext []byte, err error) {
	slot := r.findSlotByID(senderID)
	if slot == noSlot {
		return nil, ErrUnknownSender
	}
	source, index := &r.members[slot], Index(header.KeyID)
	decryptableUntil, err := source.checkDecryption(now)
	if err != nil {
		return nil, err
	}
	r.pruneKeys(now, source)
	reference := r.findKey(source, index)
	held := &r.keys[reference]
	// A sender's first frames often arrive before its first key, so that key is requested only after a timeout, by
	// retryMissingKeys.
	if reference == 0 && index.GetGeneration() > source.droppedGeneration && r.isOtherSender(source) && !r.isKeyMissing(source) {
		// Frames cross a cut, and requests do not.
		if now <= r.origins[source.originIndex].confirmedAt.Add(maxRequestedOriginAge) {
			r.requestKeys(now, source)
		} else {
			source.postponeRequest(now)
		}
	}
	if reference == 0 {
		return nil, ErrMissingKey
	}
	held.dropExpiredSteps(now)
	if index < held.index || index-held.index > maxLookAhead {
		return nil, ErrMissingKey
	}
	if held.cipherSlot != 0 && r.ciphers[held.cipherSlot].index == index {
		plaintext, err = r.ciphers[held.cipherSlot].openFrame(now, header, frame)
	} else {
		plaintext, err = r.openWithNewCipher(now, senderID, reference, header, frame)
	}
	if err != nil {
		return nil, err
	}
	source.hasAuthenticatedFrame = true
	if index > held.index && held.advanceAt == Never {
		held.advanceIndex, held.advanceAt = index, now.Add(reorderRetention)
	}
	if cached := &r.ciphers[held.cipherSlot]; cached.index == index && held.cipherSlot <= math.MaxUint8 {
		r.checkedSlots[senderID[0]], cached.checkedUntil = uint8(held.cipherSlot), min(decryptableUntil, source.pruneAt, held.advanceAt)
	}
	return plaintext, nil
}

// dropExpiredSteps ratchets past the steps whose frames can no longer be in flight.
func (k *heldKey) dropExpiredSteps(now clock.Time) {
	if now >= k.advanceAt {
		k.index, k.secret, k.advanceAt = k.advanceIndex, ratchetSecret(k.secret, int(k.advanceIndex-k.index)), Never
	}
}

func (c *cachedCipher) openFrame(now clock.Time, header sframe.Header, frame []byte) ([]byte, error) {
	track, sequence := splitCounter(header.Counter)
	if !c.windows.getEntry(track).isAcceptable(now, sequence) {
		return nil, ErrReplay
	}
	c.usedAt = now
	plaintext, err := c.cipher.Open(nil, c.senderID[:], frame)
	if err == nil {
		c.windows.ensureEntry(track).markSeen(now, sequence)
	}
	return plaintext, err
}

// openWithNewCipher ratchets a copy of a held key to the step in header, and keeps the cipher if frame
// authenticates and no later step has one.
func (r *receiver) openWithNewCipher(now clock.Time, senderID *event.MembershipID, reference keyReference, header sframe.Header, frame []byte) ([]byte, error) {
	held, index := &r.keys[reference], Index(header.KeyID)
	created := cachedCipher{senderID: *senderID, index: index, windows: r.idleWindows[reference], owner: reference}
	baseIndex, baseSecret := held.index, held.secret
	if held.cipherSlot != 0 {
		cached := &r.ciphers[held.cipherSlot]
		created.windows = cached.windows
		if cached.index < index {
			baseIndex, baseSecret = cached.index, cached.secret
		}
	}
	created.secret = ratchetSecret(baseSecret, int(index-baseIndex))
	created.cipher = sframe.NewCipher(uint64(index), created.secret[:])
	plaintext, err := created.openFrame(now, header, frame)
	if err != nil {
		return nil, err
	}
	switch {
	case held.cipherSlot == 0:
		held.cipherSlot, r.ciphers = int32(len(r.ciphers)), append(r.ciphers, created)
		delete(r.idleWindows, reference)
	case index > r.ciphers[held.cipherSlot].index:
		r.ciphers[held.cipherSlot] = created
	default:
		r.ciphers[held.cipherSlot].windows = created.windows
	}
	return plaintext, nil
}
