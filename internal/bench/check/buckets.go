package check

import "time"

// A sender can encrypt a generation's seed under a bucket key instead of for each recipient. Whoever was ever sent that
// key then holds step 0, whatever recipients the sender has named, and whichever of the two was sent first.

// sharedBucket is one bucket key of a sender.
type sharedBucket struct {
	// holderIndexes has the memberships for which the key was encrypted.
	holderIndexes []int32
	// generationNumbers has the generations whose seeds were encrypted under it.
	generationNumbers []uint64
}

func (k *senderKeys) ensureBucket(fingerprint uint64) *sharedBucket {
	if k.buckets == nil {
		k.buckets = map[uint64]*sharedBucket{}
	}
	if k.buckets[fingerprint] == nil {
		k.buckets[fingerprint] = new(sharedBucket)
	}
	return k.buckets[fingerprint]
}

// RecordBucketKey records that the device encrypted the seed of keyIndex under the bucket key with fingerprint or, unless
// enrolled is empty, that seed and that key for each of enrolled.
func (d *Device) RecordBucketKey(now time.Duration, keyIndex, fingerprint uint64, enrolled []MembershipID) {
	c, sender := d.call, d.current.Load()
	keys := c.lockKeys(sender)
	if keys == nil {
		return
	}
	defer c.unlockKeys(sender, keys)
	shareSeed := func(number uint64, holderIndexes []int32) {
		const seedRank stepRank = 1
		shared := c.touchGeneration(sender, keys, number, now)
		for _, index := range holderIndexes {
			shared.holders.getPointer(int(index)).encrypted.lowerTo(seedRank)
		}
	}
	bucket := keys.ensureBucket(fingerprint)
	number, _ := splitKeyIndex(keyIndex)
	if len(enrolled) == 0 {
		bucket.generationNumbers = append(bucket.generationNumbers, number)
		shareSeed(number, bucket.holderIndexes)
		return
	}
	previousCount := len(bucket.holderIndexes)
	for _, id := range enrolled {
		// RecordKeysEncrypted reports an unknown recipient.
		if holder := c.findMembership(id); holder != nil {
			bucket.holderIndexes = append(bucket.holderIndexes, int32(holder.index))
		}
	}
	shareSeed(number, bucket.holderIndexes[previousCount:])
	for _, earlier := range bucket.generationNumbers {
		shareSeed(earlier, bucket.holderIndexes[previousCount:])
	}
}
