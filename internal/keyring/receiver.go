package keyring

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/sframe"
)

const (
	// supersededRetention is how long a generation decrypts after a later one has arrived. Its sender
	// uses it for at most limits.KeyValidity more.
	supersededRetention = 15 * time.Second
	// departedRetention keeps the keys of a sender that left, for frames in flight and for a member
	// that returns after a short absence.
	departedRetention = 10 * time.Second
	maxHeldKeyCount   = 8
	replayWindowSize  = 64
	// maxIdleCipherCount is how many ciphers stay cached although no frame has used them lately.
	maxIdleCipherCount = 64

	// sweepInterval is how often expired keys are erased. They stop decrypting at their expiry.
	sweepInterval = 3 * time.Second
)

// keyReference indexes receiver.keys. Zero is the end of a list.
type keyReference int32

// heldKey is one generation of one sender, at the lowest step that can still be decrypted.
type heldKey struct {
	index     Index
	secret    [32]byte
	expiresAt clock.Time
	window    replayWindow
	older     keyReference
	// cipherSlot indexes receiver.ciphers, and is zero without a cached cipher.
	cipherSlot int32
}

// cachedCipher belongs to the newest step of a held key under which a frame authenticated.
type cachedCipher struct {
	cipher sframe.Cipher
	index  Index
	usedAt clock.Time
	owner  keyReference
}

type receiver struct {
	// keys is a pool of list nodes without pointers. Element 0 is unused.
	keys    []heldKey
	freeKey keyReference
	// ciphers follows the senders that the application decrypts, and not the size of the call. Element
	// 0 is unused.
	ciphers []cachedCipher
	sweptAt clock.Time
}

func newReceiver() receiver {
	return receiver{keys: make([]heldKey, 1), ciphers: make([]cachedCipher, 1)}
}

// ReceiveKeys installs whole key records of limits.KeyRecordSize bytes, and calls observe, unless it
// is nil, for each that authenticates. Records of unknown handles are dropped: the server sends a key
// only after its sender's entry.
func (r *Ring) ReceiveKeys(now clock.Time, records []byte, observe func(Key)) {
	records = records[:len(records)-len(records)%limits.KeyRecordSize]
	var queue []*member
	for record := range slices.Chunk(records, limits.KeyRecordSize) {
		if source := r.findByHandle(binary.BigEndian.Uint32(record)); source != nil && source.ID != r.options.ID {
			queue = r.queueAgreement(queue, source)
		}
	}
	r.runAgreements(queue)

	var scratch struct {
		nonce  keyNonce
		secret [32]byte
	}
	for record := range slices.Chunk(records, limits.KeyRecordSize) {
		source, index := r.findByHandle(binary.BigEndian.Uint32(record)), Index(binary.BigEndian.Uint64(record[4:]))
		if source == nil || source.agreement != agreementComplete {
			continue
		}
		scratch.nonce.setIndex(index)
		if _, err := source.receiveKey.newCipher().Open(scratch.secret[:0], scratch.nonce[:], record[12:], nil); err != nil {
			continue
		}
		r.installKey(now, source, index, &scratch.secret)
		if observe != nil {
			observe(Key{Sender: source.ID, Index: index, Secret: scratch.secret, ValidUntil: Never})
		}
	}
}

// installKey ignores a generation that is held or was dropped, so that a repeated record cannot
// reset a replay window.
func (r *Ring) installKey(now clock.Time, source *member, index Index, secret *[32]byte) {
	r.pruneKeys(now, source)
	if index.GetGeneration() <= source.droppedGeneration || r.findKey(source, index) != 0 {
		return
	}
	r.observeNewKey(now, source)
	installed := r.freeKey
	if installed == 0 {
		installed, r.keys = keyReference(len(r.keys)), extendTable(r.keys)
	}
	r.freeKey = r.keys[installed].older

	link, expiresAt := &source.newestKey, Never
	supersededExpiry := now.Add(supersededRetention)
	for *link != 0 && r.keys[*link].index > index {
		link, expiresAt = &r.keys[*link].older, supersededExpiry
	}
	r.keys[installed] = heldKey{index: index, secret: *secret, expiresAt: expiresAt, older: *link}
	for older := *link; older != 0; older = r.keys[older].older {
		r.keys[older].expiresAt = min(r.keys[older].expiresAt, supersededExpiry)
	}
	*link, source.pruneAt = installed, 0
	r.pruneKeys(now, source)
}

// findKey returns zero if the generation of index is not held.
func (r *Ring) findKey(source *member, index Index) keyReference {
	reference := source.newestKey
	for reference != 0 && r.keys[reference].index.GetGeneration() != index.GetGeneration() {
		reference = r.keys[reference].older
	}
	return reference
}

// pruneKeys drops the newest key that has expired or exceeds maxHeldKeyCount, and all older ones.
func (r *Ring) pruneKeys(now clock.Time, source *member) {
	if now < source.pruneAt {
		return
	}
	link := &source.newestKey
	source.pruneAt = Never
	for count := 0; *link != 0 && count < maxHeldKeyCount && now < r.keys[*link].expiresAt; count++ {
		source.pruneAt, link = min(source.pruneAt, r.keys[*link].expiresAt), &r.keys[*link].older
	}
	r.dropKeys(source, link)
}

// dropKeys erases the list that link starts.
func (r *Ring) dropKeys(source *member, link *keyReference) {
	for *link != 0 {
		dropped := *link
		source.droppedGeneration = max(source.droppedGeneration, r.keys[dropped].index.GetGeneration())
		*link = r.keys[dropped].older
		r.dropCipher(r.keys[dropped].cipherSlot)
		r.keys[dropped], r.freeKey = heldKey{older: r.freeKey}, dropped
	}
}

// dropCipher moves the last cipher into slot, unless that is zero.
func (r *receiver) dropCipher(slot int32) {
	if slot == 0 {
		return
	}
	last := len(r.ciphers) - 1
	r.keys[r.ciphers[last].owner].cipherSlot = slot
	r.keys[r.ciphers[slot].owner].cipherSlot = 0
	r.ciphers[slot] = r.ciphers[last]
	r.ciphers = slices.Delete(r.ciphers, last, last+1)
}

// Decrypt returns the plaintext of a frame of senderID. Only a frame that authenticates changes the
// keys. After ErrMissingKey, Poll may have a request to send.
func (r *Ring) Decrypt(now clock.Time, senderID event.MembershipID, frame []byte) ([]byte, error) {
	header, _, err := sframe.ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	slot, isKnown := r.slotsByID[senderID]
	if !isKnown || now >= r.members[slot].expiresAt {
		return nil, ErrUnknownSender
	}
	source, index := &r.members[slot], Index(header.KeyID)
	if source.IsBlocked {
		return nil, ErrBlockedSender
	}
	r.pruneKeys(now, source)
	reference := r.findKey(source, index)
	held := &r.keys[reference]
	// Frames often overtake a first key, so only retryMissingKeys requests that.
	if reference == 0 && index.GetGeneration() > source.droppedGeneration && !r.isKeyMissing(source) {
		r.requestKeys(now, source)
	}
	if reference == 0 || index < held.index || index-held.index > maxLookAhead {
		return nil, ErrMissingKey
	}
	if !held.window.isUnseen(header.Counter) {
		return nil, ErrReplay
	}

	var plaintext []byte
	if cached := &r.ciphers[held.cipherSlot]; held.cipherSlot != 0 && cached.index == index {
		cached.usedAt = now
		plaintext, err = cached.cipher.Open(nil, source.ID[:], frame)
	} else {
		plaintext, err = r.openWithNewCipher(now, reference, index, source.ID[:], frame)
	}
	if err == nil {
		held.window.markSeen(header.Counter)
	}
	return plaintext, err
}

// openWithNewCipher ratchets a held key to index, and keeps the result if frame authenticates.
func (r *receiver) openWithNewCipher(now clock.Time, reference keyReference, index Index, metadata, frame []byte) ([]byte, error) {
	// The held key stays one step behind the newest frame, for frames that were reordered.
	held := &r.keys[reference]
	keptIndex := max(held.index, index-1)
	keptSecret := ratchetSecret(held.secret, int(keptIndex-held.index))
	secret := ratchetSecret(keptSecret, int(index-keptIndex))
	cipher := suite.NewCipher(uint64(index), secret[:])
	plaintext, err := cipher.Open(nil, metadata, frame)
	if err != nil {
		return nil, err
	}
	held.index, held.secret = keptIndex, keptSecret
	if held.cipherSlot == 0 {
		held.cipherSlot, r.ciphers = int32(len(r.ciphers)), append(r.ciphers, cachedCipher{})
	}
	if cached := &r.ciphers[held.cipherSlot]; index > cached.index {
		*cached = cachedCipher{cipher: *cipher, index: index, usedAt: now, owner: reference}
	}
	return plaintext, nil
}

// ExportReceiverKeys returns every received key that Decrypt would use at now.
func (r *Ring) ExportReceiverKeys(now clock.Time) (keys []Key) {
	for slot := range r.members {
		source := &r.members[slot]
		if now >= source.expiresAt || source.IsBlocked {
			continue
		}
		r.pruneKeys(now, source)
		for reference := source.newestKey; reference != 0; reference = r.keys[reference].older {
			held := &r.keys[reference]
			keys = append(keys, Key{Sender: source.ID, Index: held.index, Secret: held.secret, ValidUntil: min(held.expiresAt, source.expiresAt)})
		}
	}
	return keys
}

func (r *Ring) sweepExpired(now clock.Time) {
	if now < r.sweptAt.Add(sweepInterval) {
		return
	}
	for slot := range r.members {
		if source := &r.members[slot]; now < source.expiresAt {
			r.pruneKeys(now, source)
		} else if source.expiresAt != 0 {
			r.freeMember(int32(slot))
		}
	}
	for slot := len(r.ciphers) - 1; slot > 0 && len(r.ciphers)-1 > maxIdleCipherCount; slot-- {
		if r.ciphers[slot].usedAt < r.sweptAt {
			r.dropCipher(int32(slot))
		}
	}
	r.sweptAt = now
}

// replayWindow remembers which of the last replayWindowSize counters authenticated.
type replayWindow struct {
	highest uint64
	// Bit i of seen stands for the counter highest - i.
	seen uint64
}

func (w *replayWindow) isUnseen(counter uint64) bool {
	return counter > w.highest || (w.highest-counter < replayWindowSize && w.seen>>(w.highest-counter)&1 == 0)
}

func (w *replayWindow) markSeen(counter uint64) {
	if counter > w.highest {
		w.highest, w.seen = counter, w.seen<<(counter-w.highest)
	}
	w.seen |= 1 << (w.highest - counter)
}
