// Package bucketchoice is a prototype that compares buckets which each sender chooses with buckets which home servers assign.
package bucketchoice

import (
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/keyroute"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const period = 8500 * time.Millisecond

// target is a device, or a bucket that a server has assigned. Its padding stands for the other fields of an outbox.
type target struct {
	origin  uint32
	records []byte
	_       [400]byte
	// holders and isChanged are those of a bucket.
	holders   []uint32
	isChanged bool
}

type call struct {
	random                  *mathrand.Rand
	originCount, bucketSize int
	lastHandle              uint32
	members                 map[uint32]*target
	buckets                 []*target
	// targets has members by handle, and buckets by bucketBase plus their index.
	targets map[uint64]*target
	ring    *keyring.Ring
	now     clock.Time
}

const bucketBase = 1 << 32

func (c *call) addMember() keyring.Member {
	c.lastHandle++
	entry := keyring.Member{Handle: c.lastHandle, Origin: uint32(c.random.IntN(c.originCount)) + 1, IsSender: true, AcceptsBuckets: true}
	_, _ = rand.Read(entry.PublicKey[:])
	if entry.Handle > 1 {
		_, _ = rand.Read(entry.ID[:])
	}
	c.members[entry.Handle] = &target{origin: entry.Origin}
	c.targets[uint64(entry.Handle)] = c.members[entry.Handle]
	// A server prefers a bucket that needs a new key anyway, and otherwise takes its smallest.
	var best *target
	for _, bucket := range c.buckets {
		if bucket.origin == entry.Origin && len(bucket.holders) < c.bucketSize && (best == nil || !best.isChanged && (bucket.isChanged || len(bucket.holders) < len(best.holders))) {
			best = bucket
		}
	}
	if best == nil || !best.isChanged && 2*len(best.holders) >= c.bucketSize {
		best = &target{origin: entry.Origin}
		c.targets[bucketBase+uint64(len(c.buckets))], c.buckets = best, append(c.buckets, best)
	}
	best.holders, best.isChanged = append(best.holders, entry.Handle), true
	return entry
}

func (c *call) confirmOrigins(update keyring.Update) keyring.Update {
	for origin := range c.originCount {
		update.Confirmations = append(update.Confirmations, keyring.Confirmation{Origin: uint32(origin) + 1, ConfirmedAt: c.now})
	}
	update.WrittenAt = c.now
	return update
}

// rotateRing replaces members, and returns the real ring's next rotation.
func (c *call) rotateRing(leaveShare float64) *pb.KeyBundle {
	var update keyring.Update
	for _, handle := range slices.Sorted(maps.Keys(c.members)) {
		if handle > 1 && c.random.Float64() < leaveShare {
			delete(c.members, handle)
			update.Removals = append(update.Removals, keyring.Removal{Handle: handle})
			for _, bucket := range c.buckets {
				if index := slices.Index(bucket.holders, handle); index >= 0 {
					bucket.holders, bucket.isChanged = slices.Delete(bucket.holders, index, index+1), true
				}
			}
		}
	}
	for range update.Removals {
		update.Members = append(update.Members, c.addMember())
	}
	for c.ring.ApplyDelta(c.now, c.confirmOrigins(update)); ; c.ring.ApplyDelta(c.now, c.confirmOrigins(keyring.Update{})) {
		for _, bundle := range c.ring.Poll(c.now).Bundles {
			if !bundle.IsPlain() {
				origins := make([]uint32, c.originCount)
				for index := range origins {
					origins[index] = uint32(index) + 1
				}
				c.ring.HandleReport(bundle.ReportID, origins, nil)
				c.ring.Poll(c.now)
				return &pb.KeyBundle{
					KeyIndex: uint64(bundle.Index), Recipients: bundle.EncodeGaps(bundle.Recipients), Ciphertexts: bundle.Ciphertexts,
					BucketSizes: bundle.BucketSizes, EnrolmentCount: bundle.EnrolmentCount,
				}
			}
		}
		c.now = c.now.Add(time.Second)
	}
}

// planAssignedBundle names each unchanged bucket like one recipient, and enrols the holders of the others.
func (c *call) planAssignedBundle() *pb.KeyBundle {
	bundle := &pb.KeyBundle{KeyIndex: 1 << 16}
	var enrolled []uint32
	for index, bucket := range c.buckets {
		if bucket.isChanged {
			enrolled = append(enrolled, bucket.holders...)
		} else if len(bucket.holders) > 0 {
			bundle.Recipients, bundle.BucketSizes = append(bundle.Recipients, uint32(index)), append(bundle.BucketSizes, 1)
		}
		bucket.isChanged = false
	}
	bundle.Recipients, bundle.EnrolmentCount = append(bundle.Recipients, enrolled...), uint32(len(enrolled))
	bundle.Ciphertexts = make([]byte, 32*len(bundle.BucketSizes)+48*len(enrolled))
	_, _ = rand.Read(bundle.Ciphertexts)
	return bundle
}

type totals struct{ uploadSize, peerSize, insertionCount, seconds float64 }

// routeBundles splits, encodes, decodes and queues bundle for each of senderCount senders, and assembles the writes.
func (c *call) routeBundles(bundle *pb.KeyBundle, isAssigned bool, senderCount int, sum *totals) {
	sum.uploadSize += float64(proto.Size(bundle))
	keyroute.GetLayout(bundle).DecodeGaps(bundle.Recipients)
	parts, decoded, start := make([]pb.KeyRouteMessage, c.originCount+1), new(pb.KeyRouteMessage), time.Now()
	var encoded, write []byte
	for sender := range senderCount {
		cursor := keyroute.NewCursor(bundle)
		for _, handle := range bundle.Recipients {
			kind, ciphertext := cursor.ReadNext()
			key := uint64(handle)
			if isAssigned && kind == keyrecord.Bucket {
				key += bucketBase
			}
			part := &parts[c.targets[key].origin]
			part.Targets = append(part.Targets, key)
			keyroute.AppendCiphertext(part, kind, ciphertext)
		}
		for index := range parts {
			part := &parts[index]
			encoded, _ = proto.MarshalOptions{}.MarshalAppend(encoded[:0], part)
			_ = proto.Unmarshal(encoded, decoded)
			sum.peerSize += float64(len(encoded)+100) / float64(senderCount)
			sum.insertionCount += float64(len(decoded.Targets)) / float64(senderCount)
			cursor := keyroute.NewCursor(decoded)
			for _, key := range decoded.Targets {
				kind, ciphertext := cursor.ReadNext()
				queue := c.targets[key]
				queue.records = append(keyrecord.AppendHeader(queue.records, uint32(sender), kind, bundle.KeyIndex), ciphertext...)
			}
			part.Targets, part.Ciphertexts, part.BucketSizes, part.EnrolmentCount = part.Targets[:0], part.Ciphertexts[:0], part.BucketSizes[:0], 0
		}
		if (sender+1)%(senderCount/10) == 0 {
			for _, bucket := range c.buckets {
				for _, handle := range bucket.holders {
					own := c.members[handle]
					write, own.records = append(append(write[:0], bucket.records...), own.records...), own.records[:0]
				}
				bucket.records = bucket.records[:0]
			}
		}
	}
	sum.seconds += time.Since(start).Seconds()
}

func BenchmarkBucketChoice(b *testing.B) {
	for _, test := range []struct {
		name                                              string
		memberCount, senderCount, originCount, bucketSize int
		meanStay                                          time.Duration
	}{{"hall", 2000, 2000, 25, 12, 1800 * time.Second}, {"address", 20000, 100, 100, 7, 600 * time.Second}} {
		b.Run(test.name, func(b *testing.B) {
			const warmupCount, rotationCount = 40, 20
			options := keyring.Options{PrivateKey: [32]byte{1}, FillRandom: func(secret []byte) { _, _ = rand.Read(secret) }, RunBatch: func(count int, run func(int)) {
				for index := range count {
					run(index)
				}
			}}
			c := &call{
				random: mathrand.New(mathrand.NewPCG(1, 2)), originCount: test.originCount, bucketSize: test.bucketSize,
				members: map[uint32]*target{}, targets: map[uint64]*target{}, ring: keyring.New(options), now: clock.Epoch,
			}
			var snapshot keyring.Update
			for range test.memberCount {
				snapshot.Members = append(snapshot.Members, c.addMember())
			}
			c.ring.ApplySnapshot(c.now, c.confirmOrigins(snapshot))
			var sums [2]totals
			for rotation := range warmupCount + rotationCount {
				for index, bundle := range []*pb.KeyBundle{c.rotateRing(period.Seconds() / test.meanStay.Seconds()), c.planAssignedBundle()} {
					if rotation >= warmupCount {
						c.routeBundles(bundle, index == 1, test.senderCount, &sums[index])
					}
				}
			}
			for index, name := range []string{"sender", "server"} {
				b.ReportMetric(sums[index].uploadSize/rotationCount/period.Seconds(), name+"-upload-B/s")
				b.ReportMetric(sums[index].peerSize/rotationCount, name+"-peer-B/bundle")
				b.ReportMetric(sums[index].insertionCount/rotationCount, name+"-insertions/bundle")
				b.ReportMetric(sums[index].seconds/rotationCount/period.Seconds(), name+"-cores")
			}
		})
	}
}
