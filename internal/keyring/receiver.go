package keyring

import (
	"time"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// supersededRetention is how long a generation decrypts after a later one has arrived. Its sender
	// uses it for at most limits.KeyValidity more, and the last frame takes up to 5 s (P5).
	supersededRetention = 20 * time.Second
	// departedRetention keeps the keys of a sender that left, for frames in flight and for a member
	// that returns after a short absence.
	departedRetention = 10 * time.Second
	// hiddenRetention replaces it for a member that may return. A server can hide one after 5 s of silence, but the member repeats
	// its confirmed keys only after an outage of limits.EntryTTL (P5).
	hiddenRetention = limits.EntryTTL
	// departedDecryptionDuration is the part of either in which they decrypt. P5: a frame takes up to 5 s. P9: a revocation that
	// arrives after the leave changes no role, and its 10 s began before that.
	departedDecryptionDuration = 5500 * time.Millisecond
	// maxHeldKeyCount bounds the memory for a sender that ignores minRotationSpacing. One that obeys it
	// draws 80 generations in supersededRetention.
	maxHeldKeyCount = 1024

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
	// At advanceAt, which may be Never, the steps below advanceIndex expire.
	advanceIndex Index
	advanceAt    clock.Time
	older        keyReference
	// cipherSlot indexes receiver.ciphers, and is zero without a cached cipher.
	cipherSlot int32
}

type receiver struct {
	// keys is a pool of list nodes without pointers. Element 0 is unused.
	keys    []heldKey
	freeKey keyReference
	// ciphers caches a cipher for each sender whose frames the application decrypts, so its size does not grow
	// with the call. Element 0 is unused.
	ciphers []cachedCipher
	// idleWindows has the replay windows of the held keys whose ciphers were dropped.
	idleWindows map[keyReference]trackTable[replayWindow]
	archive     replayArchive
	sweptAt     clock.Time
	// firstExpiryAt is a time before which no key and no departed member expires.
	firstExpiryAt clock.Time
	// checkedSlots has, by the first byte of a sender's ID, the cipher that decryptWithChecks last used, or zero.
	checkedSlots [256]uint8
}

func newReceiver() receiver {
	return receiver{keys: make([]heldKey, 1), ciphers: make([]cachedCipher, 1)}
}

// ReceiveKeys is ReceiveRecords for a frame without has_short_records, whose records have limits.KeyRecordSize bytes.
func (r *Ring) ReceiveKeys(now clock.Time, records []byte, observe func(Key)) {
	r.ReceiveRecords(now, keyrecord.ShortenRecords(records), observe)
}

// ReceiveRecords installs short key records, and calls observe, unless it is nil, for each that authenticates. Records
// of unknown handles are dropped: the server sends a key only after its sender's entry.
func (r *Ring) ReceiveRecords(now clock.Time, records []byte, observe func(Key)) {
	var queue []*member
	for record := range keyrecord.ListRecords(records) {
		if record.Kind == keyrecord.Bucket {
			continue
		}
		if source := r.findByHandle(record.Handle); source != nil && source.ID != r.options.ID {
			queue = r.queueAgreement(queue, source)
		}
	}
	r.runAgreements(queue)

	var opener recordOpener
	for record := range keyrecord.ListRecords(records) {
		source, index := r.findByHandle(record.Handle), Index(record.Index)
		if source == nil || source.agreement != agreementComplete && record.Kind != keyrecord.Bucket {
			continue
		}
		secret, isAuthentic := r.openRecord(&opener, source, record)
		if !isAuthentic {
			if record.Kind == keyrecord.Bucket && r.lacksGeneration(source, index) {
				// The device acknowledges the record anyway, so its sender will soon switch to a key that is missing here.
				source.requestableAt = 0
				r.requestKeys(now, source)
			}
			continue
		}
		r.installKey(now, source, index, &secret)
		if record.Kind != keyrecord.Bucket {
			r.installEarlierStep(source, index, &secret)
		}
		if observe != nil {
			observe(Key{Sender: source.ID, Index: index, Secret: secret, ValidUntil: Never})
		}
	}
}

// installKey ignores a generation that is held or was dropped, so that a repeated record cannot
// reset a replay window.
func (r *Ring) installKey(now clock.Time, source *member, index Index, secret *[32]byte) {
	r.pruneKeys(now, source)
	if !r.lacksGeneration(source, index) {
		return
	}
	r.observeNewKey(now, source)
	installed := r.freeKey
	if installed == 0 {
		installed, r.keys = keyReference(len(r.keys)), extendTable(r.keys)
	}
	r.freeKey = r.keys[installed].older
	if windows, isArchived := r.archive.getState(source.ID).windowsByGeneration[index.GetGeneration()]; isArchived {
		r.idleWindows[installed] = windows
	}

	link, expiresAt := &source.newestKey, Never
	supersededExpiry := now.Add(supersededRetention)
	for *link != 0 && r.keys[*link].index > index {
		link, expiresAt = &r.keys[*link].older, supersededExpiry
	}
	r.keys[installed] = heldKey{index: index, secret: *secret, expiresAt: expiresAt, advanceAt: Never, older: *link}
	for older := *link; older != 0; older = r.keys[older].older {
		r.keys[older].expiresAt = min(r.keys[older].expiresAt, supersededExpiry)
	}
	*link, source.pruneAt = installed, 0
	r.pruneKeys(now, source)
	r.forgetChecks(&source.ID)
	r.firstExpiryAt = min(r.firstExpiryAt, source.pruneAt)
}

// installEarlierStep replaces a held generation's key with one of an earlier step, which a repetition has overtaken. The
// replay windows stay. Only the sender itself may do so, and not another holder of a bucket key.
func (r *Ring) installEarlierStep(source *member, index Index, secret *[32]byte) {
	if held := &r.keys[r.findKey(source, index)]; index < held.index {
		held.index, held.secret, held.advanceAt = index, *secret, Never
		r.forgetChecks(&source.ID)
	}
}

// lacksGeneration reports whether the generation of index is neither held nor dropped.
func (r *Ring) lacksGeneration(source *member, index Index) bool {
	return index.GetGeneration() > source.droppedGeneration && r.findKey(source, index) == 0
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

// dropKeys erases the key that link refers to, and all older keys of source.
func (r *Ring) dropKeys(source *member, link *keyReference) {
	for *link != 0 {
		dropped := *link
		source.droppedGeneration = max(source.droppedGeneration, r.keys[dropped].index.GetGeneration())
		*link = r.keys[dropped].older
		r.dropCipher(r.keys[dropped].cipherSlot)
		delete(r.idleWindows, dropped)
		r.keys[dropped], r.freeKey = heldKey{older: r.freeKey}, dropped
	}
}

// ExportReceiverKeys returns every received key that Decrypt would use at now.
func (r *Ring) ExportReceiverKeys(now clock.Time) (keys []Key) {
	for slot := range r.members {
		source := &r.members[slot]
		decryptableUntil, err := source.checkDecryption(now)
		if err != nil {
			continue
		}
		r.pruneKeys(now, source)
		for reference := source.newestKey; reference != 0; reference = r.keys[reference].older {
			held := &r.keys[reference]
			keys = append(keys, Key{Sender: source.ID, Index: held.index, Secret: held.secret, ValidUntil: min(held.expiresAt, decryptableUntil)})
		}
	}
	return keys
}

func (r *Ring) sweepExpired(now clock.Time) {
	if now < r.sweptAt.Add(sweepInterval) {
		return
	}
	if now >= r.firstExpiryAt {
		r.firstExpiryAt = Never
		for slot := range r.members {
			if source := &r.members[slot]; now < source.expiresAt {
				r.pruneKeys(now, source)
				r.firstExpiryAt = min(r.firstExpiryAt, source.expiresAt, source.pruneAt)
			} else if source.expiresAt != 0 {
				r.freeMember(int32(slot))
			}
		}
	}
	for slot := len(r.ciphers) - 1; slot > 0 && len(r.ciphers)-1 > maxIdleCipherCount; slot-- {
		if r.ciphers[slot].usedAt < r.sweptAt {
			r.dropCipher(int32(slot))
		}
	}
	r.sweptAt = now
}
