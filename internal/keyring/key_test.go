package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// newTestRing returns the ring of member number, in a roster of senders 1 to memberCount. Rings draw
// the same media keys. Members 1 and 2 have real public keys.
func newTestRing(number byte, memberCount int) *Ring {
	ring := New(Options{RunBatch: runInOrder, RoomID: testRoomID, ID: event.MembershipID{number}, PrivateKey: [32]byte{1: number}, FillRandom: func([]byte) {}})
	snapshot := Update{Confirmations: []Confirmation{{Origin: 1, ConfirmedAt: clock.Epoch}}}
	for handle := 1; handle <= memberCount; handle++ {
		entry := Member{Handle: uint32(handle), Origin: 1, ID: event.MembershipID{byte(handle), byte(handle >> 8)}, PublicKey: [32]byte{9}, IsSender: true}
		if handle <= 2 {
			entry.PublicKey = ComputePublicKey([32]byte{1: byte(handle)})
		}
		snapshot.Members = append(snapshot.Members, entry)
	}
	ring.ApplySnapshot(clock.Epoch, snapshot)
	return ring
}

func countAuthenticated(ring *Ring, records []byte) (count int) {
	ring.ReceiveKeys(clock.Epoch, records, func(Key) { count++ })
	return count
}

func TestEachDirectionHasItsOwnKey(t *testing.T) {
	first, second := newTestRing(1, 2), newTestRing(2, 2)
	forward, backward := first.Poll(clock.Epoch).Bundles[0], second.Poll(clock.Epoch).Bundles[0]
	if bytes.Equal(forward.Ciphertexts[:32], backward.Ciphertexts[:32]) {
		t.Error("equal media keys under one index have equal ciphertexts in both directions")
	}
	if reflected, delivered := countAuthenticated(first, encodeRecord(2, forward, 0)), countAuthenticated(second, encodeRecord(1, forward, 0)); reflected != 0 || delivered != 1 {
		t.Errorf("%d reflected and %d delivered records authenticate, expected 0 and 1", reflected, delivered)
	}
}

func TestLowOrderPublicKeyGetsNoKey(t *testing.T) {
	ring := newTestRing(1, 2)
	ring.ApplyDelta(clock.Epoch, Update{Members: []Member{{Handle: 3, Origin: 1, ID: event.MembershipID{3}}}})
	if recipients := ring.Poll(clock.Epoch).Bundles[0].Recipients; !slices.Equal(recipients, []uint32{2}) {
		t.Errorf("recipients are %v, expected [2]", recipients)
	}
}

// sealRecords returns records of generations from member 1 to member 2.
func sealRecords(source *Ring, generations ...uint64) (records []byte) {
	source.Poll(clock.Epoch)
	for _, number := range generations {
		bundle := source.sealBundle(&generation{index: Index(number << stepBitCount), secret: [32]byte{byte(number)}}, []*member{source.findByHandle(2)}, false)
		records = append(records, encodeRecord(1, bundle, 0)...)
	}
	return records
}

func TestReceiverKeepsGenerationsByTimeInAnyOrder(t *testing.T) {
	receiver := newTestRing(2, 2)
	receiver.ReceiveKeys(clock.Epoch, sealRecords(newTestRing(1, 2), 9, 3, 10, 4, 8, 1, 5, 7, 6, 2, 1), nil)
	listGenerations := func(now clock.Time) (generations []uint64) {
		for _, key := range receiver.ExportReceiverKeys(now) {
			generations = append(generations, key.Index.GetGeneration())
		}
		return generations
	}
	if held := listGenerations(clock.Epoch.Add(limits.KeyValidity + maxFrameDelay)); !slices.Equal(held, []uint64{10, 9, 8, 7, 6, 5, 4, 3, 2, 1}) {
		t.Errorf("generations are %v, expected 10 down to 1", held)
	}
	if held := listGenerations(clock.Epoch.Add(supersededRetention)); !slices.Equal(held, []uint64{10}) {
		t.Errorf("generations are %v after the retention, expected [10]", held)
	}
}

func TestRepeatedRecordDoesNotReviveAFrame(t *testing.T) {
	source, receiver := newTestRing(1, 2), newTestRing(2, 2)
	record := encodeRecord(1, source.Poll(clock.Epoch).Bundles[0], 0)
	frame := requireValue(source.Encrypt(clock.Epoch, nil))
	for _, step := range []struct {
		delay    time.Duration
		expected error
	}{{0, nil}, {time.Second, ErrReplay}, {supersededRetention, ErrMissingKey}} {
		receiver.ReceiveKeys(clock.Epoch.Add(step.delay), append(sealRecords(source, 2), record...), nil)
		if _, err := receiver.Decrypt(clock.Epoch.Add(step.delay), source.options.ID, frame); !errors.Is(err, step.expected) {
			t.Errorf("Decrypt returned %v after %v, expected %v", err, step.delay, step.expected)
		}
	}
}

func TestKeyOfEarlierMembershipIsNotApplied(t *testing.T) {
	f := newFederation(t, 1, 0)
	receiver, earlier := f.joinDevice(0), f.joinDevice(0)
	f.advanceTime(time.Second)
	earlier.ring.HandleRequest(Request{Handles: []uint32{receiver.Handle}})
	delayed := earlier.ring.Poll(f.now).Bundles[0]
	f.removeDevice(earlier, false)
	later := f.joinDevice(0)
	f.advanceTime(time.Second)
	if keys := receiver.ring.receiveKeys(f.now, append(encodeRecord(earlier.Handle, delayed, 0), encodeRecord(later.Handle, delayed, 0)...)); len(keys) > 0 {
		t.Errorf("installed %v", keys)
	}
	requireResult(t, receiver, later, f, requireValue(later.ring.Encrypt(f.now, nil)), nil)
}

func FuzzReceive(f *testing.F) {
	source := newTestRing(1, 2)
	record := encodeRecord(1, source.Poll(clock.Epoch).Bundles[0], 0)
	genuine := requireValue(source.Encrypt(clock.Epoch, []byte("frame")))
	f.Add(record, genuine)
	f.Add(record[:limits.KeyRecordSize-1], genuine[:5])
	f.Fuzz(func(t *testing.T, records, frame []byte) {
		receiver := newTestRing(2, 2)
		receiver.ReceiveKeys(clock.Epoch, records, nil)
		receiver.ReceiveKeys(clock.Epoch, record, nil)
		if _, err := receiver.Decrypt(clock.Epoch, source.options.ID, frame); (err == nil) != bytes.Equal(frame, genuine) {
			t.Fatalf("Decrypt returned %v for %x", err, frame)
		}
	})
}

const benchmarkCallSize = 2000

// BenchmarkJoin is a joiner's work on one thread, from the snapshot to its bundle.
func BenchmarkJoin(b *testing.B) {
	for b.Loop() {
		newTestRing(1, benchmarkCallSize).Poll(clock.Epoch)
	}
}

// BenchmarkAdmitMember is what one join costs each other sender.
func BenchmarkAdmitMember(b *testing.B) {
	ring := newTestRing(1, benchmarkCallSize)
	ring.Poll(clock.Epoch)
	b.ReportAllocs()
	for handle := uint32(benchmarkCallSize + 1); b.Loop(); handle++ {
		id := event.MembershipID{byte(handle), byte(handle >> 8), byte(handle >> 16)}
		ring.ApplyDelta(clock.Epoch, Update{Members: []Member{{Handle: handle, Origin: 1, ID: id, PublicKey: [32]byte{9}}}})
		ring.Poll(clock.Epoch)
	}
}

// BenchmarkListenerRosterChange is what a leave and a join cost a listener.
func BenchmarkListenerRosterChange(b *testing.B) {
	for _, memberCount := range []uint32{100, 1000, 10_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			newEntry := func(handle uint32) Member {
				return Member{Handle: handle, Origin: handle % 40, ID: event.MembershipID{byte(handle), byte(handle >> 8), byte(handle >> 16), byte(handle >> 24)}}
			}
			ring, now := New(Options{RunBatch: runInOrder, ID: newEntry(1).ID}), clock.Epoch
			var snapshot Update
			for handle := range memberCount {
				snapshot.Members = append(snapshot.Members, newEntry(handle+1))
			}
			ring.ApplySnapshot(now, snapshot)
			for handle := uint32(2); b.Loop(); handle++ {
				// The roster is replaced every 10 s, so the sweeps of departed members are included.
				now = now.Add(10 * time.Second / time.Duration(memberCount))
				ring.ApplyDelta(now, Update{Removals: []Removal{{Handle: handle}}, Members: []Member{newEntry(handle + memberCount - 1)}})
				ring.Poll(now)
			}
		})
	}
}

// newRotation returns the records that a ring receives when every other member rotates.
func newRotation(ring *Ring, number uint64) (records []byte) {
	bundle := Bundle{Index: Index(number << stepBitCount)}
	nonce := newNonce(keyrecord.Plain, bundle.Index)
	for slot := 1; slot < len(ring.members); slot++ {
		peer := &ring.members[slot]
		bundle.Ciphertexts = peer.receiveKey.newCipher().Seal(nil, nonce[:], make([]byte, 32), nil)
		records = append(records, encodeRecord(peer.Handle, bundle, 0)...)
	}
	return records
}

// BenchmarkRotation is one device's share of a full rotation, and its memory with 3 keys of each sender.
func BenchmarkRotation(b *testing.B) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	ring, now := newTestRing(1, benchmarkCallSize), clock.Epoch
	ring.Poll(now)
	receiveRotation := func(records []byte) {
		count := 0
		now = now.Add(rotationPeriod)
		ring.ReceiveKeys(now, records, func(Key) { count++ })
		if count != benchmarkCallSize-1 {
			b.Fatalf("%d records authenticate, expected %d", count, benchmarkCallSize-1)
		}
	}
	for number := range uint64(3) {
		receiveRotation(newRotation(ring, number+1))
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportAllocs()
	for number := uint64(4); b.Loop(); number++ {
		b.StopTimer()
		records := newRotation(ring, number)
		b.StartTimer()
		ring.rotateGeneration(clock.Epoch)
		if count := len(ring.distributeKeys(clock.Epoch)[0].Recipients); count != benchmarkCallSize-1 {
			b.Fatalf("the bundle has %d recipients, expected %d", count, benchmarkCallSize-1)
		}
		receiveRotation(records)
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/benchmarkCallSize, "heap-B/member")
}

// BenchmarkFrame encrypts and decrypts 1,000 bytes.
func BenchmarkFrame(b *testing.B) {
	source, receiver, plaintext := newTestRing(1, benchmarkCallSize), newTestRing(2, benchmarkCallSize), make([]byte, 1000)
	receiver.ReceiveKeys(clock.Epoch, encodeRecord(1, source.Poll(clock.Epoch).Bundles[0], 0), nil)
	b.ReportAllocs()
	for b.Loop() {
		requireValue(receiver.Decrypt(clock.Epoch, source.options.ID, requireValue(source.Encrypt(clock.Epoch, plaintext))))
	}
}

func runInOrder(count int, run func(index int)) {
	for index := range count {
		run(index)
	}
}
