package keyring

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/rollcall/rollcall/internal/keyrecord"
)

// bucketAudit opens every ciphertext of one sender with the pairwise keys, as its recipients together could. It uses
// none of the ring's bucket state.
type bucketAudit struct {
	// holders has the devices for which each bucket key was encrypted, and keys the last such key of each device.
	holders map[aesKey][]*device
	keys    map[*device]aesKey
	// enrolledIndexes has the one key index with which each bucket key was sent.
	enrolledIndexes map[aesKey]Index
	plaintexts      map[nonceUse][]byte
	// recordCounts is indexed by keyrecord.Kind, and counts recipients.
	recordCounts [3]int
}

type nonceUse struct {
	key   aesKey
	nonce keyNonce
}

// openCiphertext fails the test if key and nonce have encrypted another plaintext. It follows proto/README.md.
func (a *bucketAudit) openCiphertext(t reporter, key aesKey, kind keyrecord.Kind, index Index, ciphertext []byte) []byte {
	use := nonceUse{key: key}
	binary.BigEndian.PutUint64(use.nonce[4:], uint64(index))
	if kind == keyrecord.Enrolment {
		use.nonce[3] = 1
	}
	keyCipher := key.newCipher()
	if kind == keyrecord.Bucket {
		keyCipher = key.newBucketCipher()
	}
	plaintext, err := keyCipher.Open(nil, use.nonce[:], ciphertext, nil)
	if earlier := a.plaintexts[use]; err != nil || earlier != nil && !bytes.Equal(earlier, plaintext) {
		t.Fatalf("a record of kind %d for key %v does not open, or repeats a nonce (error: %v)", kind, index, err)
	}
	a.plaintexts[use] = plaintext
	return plaintext
}

// auditBundle fails the test if anyone but the recipients of bundle can open it, or if its BucketUses misstate it.
func (f *federation) auditBundle(source *device, bundle Bundle) {
	a := &source.audit
	if a.holders == nil {
		*a = bucketAudit{holders: map[aesKey][]*device{}, keys: map[*device]aesKey{}, enrolledIndexes: map[aesKey]Index{}, plaintexts: map[nonceUse][]byte{}}
	}
	if err := bundle.Validate(uint64(bundle.Index), len(bundle.Recipients), len(bundle.Ciphertexts)); err != nil {
		f.t.Fatalf("%v", err)
	}
	cursor, enrolledByFingerprint := bundle.NewCursor(bundle.Ciphertexts), map[uint64][]uint32{}
	getFingerprint := func(key aesKey) uint64 {
		digest := sha256.Sum256(key[:])
		return binary.BigEndian.Uint64(digest[:])
	}
	for _, handle := range bundle.Recipients {
		target := f.devices[handle-1]
		kind, ciphertext := cursor.ReadNext()
		a.recordCounts[kind]++
		if kind != keyrecord.Plain && (!target.AcceptsBuckets || target.home.refusesBuckets || source.home.refusesBuckets) {
			f.t.Fatalf("device %d got a record of kind %d, which it or its path does not accept", handle, kind)
		}
		key := source.ring.findByHandle(handle).sendKey
		if kind == keyrecord.Bucket {
			key = a.keys[target]
		}
		switch plaintext := a.openCiphertext(f.t, key, kind, bundle.Index, ciphertext); kind {
		case keyrecord.Enrolment:
			key = aesKey(plaintext[len(seed{}):])
			if index, isKnown := a.enrolledIndexes[key]; isKnown && index != bundle.Index {
				f.t.Fatalf("the bucket key of %v was sent again with %v", index, bundle.Index)
			}
			a.keys[target], a.holders[key], a.enrolledIndexes[key] = key, append(a.holders[key], target), bundle.Index
			enrolledByFingerprint[getFingerprint(key)] = append(enrolledByFingerprint[getFingerprint(key)], handle)
		case keyrecord.Bucket:
			enrolledByFingerprint[getFingerprint(key)] = nil
			for _, holder := range a.holders[key] {
				if !slices.Contains(bundle.Recipients, holder.Handle) {
					f.t.Fatalf("P4: device %d can open key %v, of which it is no recipient", holder.Handle, bundle.Index)
				}
			}
		}
	}
	for _, use := range bundle.BucketUses {
		if expected, isUsed := enrolledByFingerprint[use.Fingerprint]; !isUsed || !slices.Equal(use.Enrolled, expected) {
			f.t.Fatalf("key %v states the bucket use %v, expected the enrolled handles %v", bundle.Index, use, expected)
		}
	}
	if len(bundle.BucketUses) != len(enrolledByFingerprint) {
		f.t.Fatalf("key %v states %d bucket uses, expected %d", bundle.Index, len(bundle.BucketUses), len(enrolledByFingerprint))
	}
}
