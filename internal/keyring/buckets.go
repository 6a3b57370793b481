package keyring

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/kdf"
	"github.com/rollcall/rollcall/internal/keyrecord"
)

// A bucket is a few members of one origin that share a key for this sender's rotations, which then need one
// ciphertext for all of them. See journal/decisions/keys/bucket-keys.md.
//
// A bucket key is random, and its holders are fixed when it is drawn: it is never ratcheted or sent again. It is used
// only when a generation is drawn, and only if each holder is a recipient of that generation anyway and has confirmed
// its enrolment. So a generation has the same holders as without buckets (P4, P7), and each of them can open it (P5).

const (
	seedLabel = "rollcall.v1 seed"
	// A new bucket has up to the size in this range that minimises the traffic; see chooseBucketSize.
	minBucketSize, maxBucketSize = 4, 16
	// firstBucketSize applies to the first generation, before which the sender has counted no leaves.
	firstBucketSize = 9
)

// seed is the random value from which step 0 of a generation is derived, if that generation goes to buckets.
type seed [16]byte

func (s *seed) deriveSecret(senderID *event.MembershipID, index Index) [32]byte {
	secret := kdf.Extract(s[:])
	info := append(append(make([]byte, 0, 64), seedLabel...), senderID[:]...)
	return kdf.Expand(&secret, binary.BigEndian.AppendUint64(info, index.GetGeneration()))
}

// BucketUse tells an observer what the holders of a bucket key can derive.
type BucketUse struct {
	// Fingerprint is the start of the key's SHA-256.
	Fingerprint uint64
	// Enrolled has the handles of the members for which the bundle encrypts that key. If it is empty, the bundle encrypts
	// its seed under that key instead.
	Enrolled []uint32
}

type bucket struct {
	key         aesKey
	fingerprint uint64
	size        int
	// holders is scratch space of one rotation: the recipients that are known to have key.
	holders []*member
}

// enrolment is the bucket of one member. Zero is none.
type enrolment struct {
	bucketNumber uint32
	// enrolmentReportID is the report that will confirm the enrolment, or zero.
	enrolmentReportID    uint32
	isEnrolmentConfirmed bool
}

// bucketTable has a sender's buckets. A member's number that it lacks is that of a dissolved bucket.
type bucketTable struct {
	byNumber   map[uint32]*bucket
	lastNumber uint32
	// drawn is the generation that the present Poll has drawn from seed, or nil. No later bundle uses seed, so no key and
	// nonce encrypt two plaintexts, and no joiner gets step 0.
	drawn      *generation
	seed       seed
	targetSize int
}

// chooseBucketSize returns the size that minimises the traffic if departedCount members leave between two rotations.
// A member costs 28 / size bytes in its bucket, and about twice 28 whenever another holder leaves.
func chooseBucketSize(memberCount, departedCount int) int {
	size := maxBucketSize
	for size > minBucketSize && 2*departedCount*size*size > memberCount {
		size--
	}
	return size
}

// acceptsBuckets reports whether target and the path to it take the records of buckets.
func (r *roster) acceptsBuckets(target *member) bool {
	return target.AcceptsBuckets && !r.origins[target.originIndex].refusesBuckets
}

// seedGeneration derives the secret of a new generation from its first 16 bytes, if it will go to buckets. Otherwise it
// dissolves all buckets. previous, which may be nil, was the newest generation.
func (r *Ring) seedGeneration(created, previous *generation) (isSeeded bool) {
	table := &r.buckets
	if r.GetMemberCount() <= maxSmallCallSize || !r.acceptsBuckets(&r.members[r.ownSlot]) {
		table.byNumber = nil
		return false
	}
	table.seed, table.targetSize = seed(created.secret[:]), firstBucketSize
	if previous != nil {
		table.targetSize = chooseBucketSize(r.GetMemberCount(), previous.departedCount)
	}
	created.secret = table.seed.deriveSecret(&r.options.ID, created.index)
	return true
}

// forgetSeed ends the use of buckets for the generation that was drawn last.
func (t *bucketTable) forgetSeed() { t.drawn, t.seed = nil, seed{} }

// keepIntactBuckets dissolves each bucket that has a holder which is not among candidates or has not confirmed its
// enrolment. It also dissolves a small one that can merge with other members of its origin. It returns the remaining
// buckets, by their first holder, and the candidates that are in none.
func (t *bucketTable) keepIntactBuckets(candidates []*member, originCount int) (kept []*bucket, loose []*member) {
	ownBuckets := make([]*bucket, len(candidates))
	for index, candidate := range candidates {
		if own := t.byNumber[candidate.bucketNumber]; own != nil && candidate.isEnrolmentConfirmed {
			ownBuckets[index], own.holders = own, append(slices.Grow(own.holders, own.size-len(own.holders)), candidate)
		}
	}
	isIntact := func(own *bucket) bool { return own != nil && len(own.holders) == own.size }
	hasLooseMember := make([]bool, originCount)
	for index, candidate := range candidates {
		if !isIntact(ownBuckets[index]) {
			hasLooseMember[candidate.originIndex] = true
		}
	}
	t.byNumber = make(map[uint32]*bucket, len(t.byNumber))
	for index, candidate := range candidates {
		switch own := ownBuckets[index]; {
		case !isIntact(own) || 3*own.size <= t.targetSize && hasLooseMember[own.holders[0].originIndex]:
			loose = append(loose, candidate)
		case own.holders[0] == candidate:
			kept, t.byNumber[candidate.bucketNumber] = append(kept, own), own
		}
	}
	return kept, loose
}

// sealForBuckets appends the bucket records and enrolments of the generation that was just drawn to bundle, which has
// no recipient yet. It returns the recipients that need a plain record.
func (r *Ring) sealForBuckets(bundle *Bundle, recipients []*member) (others []*member) {
	table, candidates := &r.buckets, make([]*member, 0, len(recipients))
	for _, recipient := range recipients {
		if r.acceptsBuckets(recipient) {
			candidates = append(candidates, recipient)
		} else {
			others = append(others, recipient)
		}
	}
	kept, loose := table.keepIntactBuckets(candidates, len(r.origins))
	nonce := newNonce(keyrecord.Bucket, bundle.Index)
	for _, used := range kept {
		for _, holder := range used.holders {
			bundle.Recipients = append(bundle.Recipients, holder.Handle)
		}
		bundle.BucketSizes, used.holders = append(bundle.BucketSizes, uint32(len(used.holders))), nil
		bundle.Ciphertexts = used.key.newBucketCipher().Seal(bundle.Ciphertexts, nonce[:], table.seed[:], nil)
		bundle.BucketUses = append(bundle.BucketUses, BucketUse{Fingerprint: used.fingerprint})
	}
	r.enrolMembers(bundle, loose)
	return others
}

// enrolMembers divides the loose members of each origin evenly into new buckets, in their order.
func (r *Ring) enrolMembers(bundle *Bundle, loose []*member) {
	// An origin's open bucket takes members until it is full. remainingCount members are for the later ones.
	type packing struct {
		remainingCount, useIndex int
		number                   uint32
		open                     *bucket
	}
	table, packings := &r.buckets, make([]packing, len(r.origins))
	for _, enrolled := range loose {
		packings[enrolled.originIndex].remainingCount++
	}
	nonce, plaintext := newNonce(keyrecord.Enrolment, bundle.Index), make([]byte, len(seed{})+len(aesKey{}))
	copy(plaintext, table.seed[:])
	for _, enrolled := range loose {
		home := &packings[enrolled.originIndex]
		if home.open == nil || len(bundle.BucketUses[home.useIndex].Enrolled) == home.open.size {
			bucketCount := (home.remainingCount + table.targetSize - 1) / table.targetSize
			table.lastNumber++
			home.open, home.number, home.useIndex = drawBucket(home.remainingCount/bucketCount, r.options.FillRandom), table.lastNumber, len(bundle.BucketUses)
			home.remainingCount -= home.open.size
			table.byNumber[home.number], bundle.BucketUses = home.open, append(bundle.BucketUses, BucketUse{Fingerprint: home.open.fingerprint})
		}
		use := &bundle.BucketUses[home.useIndex]
		use.Enrolled, bundle.Recipients = append(use.Enrolled, enrolled.Handle), append(bundle.Recipients, enrolled.Handle)
		enrolled.enrolment = enrolment{bucketNumber: home.number, enrolmentReportID: bundle.ReportID}
		copy(plaintext[len(seed{}):], home.open.key[:])
		bundle.Ciphertexts = enrolled.sendKey.newCipher().Seal(bundle.Ciphertexts, nonce[:], plaintext, nil)
	}
	bundle.EnrolmentCount = uint32(len(loose))
	clear(plaintext)
}

func drawBucket(size int, fillRandom func([]byte)) *bucket {
	drawn := &bucket{size: size}
	fillRandom(drawn.key[:])
	digest := sha256.Sum256(drawn.key[:])
	drawn.fingerprint = binary.BigEndian.Uint64(digest[:])
	return drawn
}

// receivedBucket has the two newest bucket keys that a sender has given this device.
type receivedBucket struct {
	// previousBucketKey opens a record that the enrolment of bucketGeneration has overtaken, as it can after the loss of a node.
	bucketKey, previousBucketKey aesKey
	// bucketGeneration is that of the record that last set or erased bucketKey.
	bucketGeneration                   uint64
	hasBucketKey, hasPreviousBucketKey bool
}

// recordOpener has the buffers of openRecord, which escape to the heap.
type recordOpener struct {
	nonce     keyNonce
	plaintext [32]byte
}

// openRecord returns the media key in a record of source, and keeps the bucket key of an enrolment if it is the newest.
func (r *roster) openRecord(opener *recordOpener, source *member, record keyrecord.Record) (secret [32]byte, isAuthentic bool) {
	index := Index(record.Index)
	var keyCipher cipher.AEAD
	switch {
	case record.Kind == keyrecord.Plain:
		keyCipher = r.getKeyCipher(source, useReceive)
	case record.Kind == keyrecord.Enrolment:
		keyCipher = source.receiveKey.newCipher()
	case source.hasPreviousBucketKey && index.GetGeneration() < source.bucketGeneration:
		keyCipher = source.previousBucketKey.newBucketCipher()
	case source.hasBucketKey:
		keyCipher = r.getKeyCipher(source, useBucket)
	default:
		return secret, false
	}
	opener.nonce = newNonce(record.Kind, index)
	if _, err := keyCipher.Open(opener.plaintext[:0], opener.nonce[:], record.Ciphertext, nil); err != nil {
		return secret, false
	}
	switch generation := index.GetGeneration(); {
	case record.Kind == keyrecord.Enrolment && generation > source.bucketGeneration:
		r.setBucketKey(source, receivedBucket{
			bucketKey: aesKey(opener.plaintext[len(seed{}):]), bucketGeneration: generation, hasBucketKey: true,
			previousBucketKey: source.bucketKey, hasPreviousBucketKey: source.hasBucketKey,
		})
	case record.Kind == keyrecord.Plain && generation >= source.bucketGeneration && source.hasBucketKey:
		// The sender has dissolved the bucket, whose other holders may leave.
		r.setBucketKey(source, receivedBucket{bucketGeneration: generation})
	}
	if record.Kind == keyrecord.Plain {
		return opener.plaintext, true
	}
	return (*seed)(opener.plaintext[:]).deriveSecret(&source.ID, index), true
}

func (r *roster) setBucketKey(source *member, received receivedBucket) {
	source.receivedBucket = received
	if int(source.slot) < len(r.keyCiphers) {
		r.keyCiphers[source.slot][useBucket] = nil
	}
}
