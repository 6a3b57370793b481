package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Pins race with the writes, as an edge's goroutine does with the event loop.
func TestRowCacheIsNeverStale(t *testing.T) {
	const userID, keyCount = "@u:a", 3
	rapid.Check(t, func(t *rapid.T) {
		s, err := Open(Options{Directory: "/store", FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		cache := s.NewRowCache()
		batch, expected, joinedRooms := s.NewBatch(), make(map[event.MembershipID]uint32), make(map[RoomHash]bool)
		var readers sync.WaitGroup
		pins := make(chan *Pin, 100)
		for step := range uint32(cap(pins)) {
			key := event.MembershipID{rapid.ByteMax(keyCount-1).Draw(t, "key")}
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				batch.PutExpiry(&pb.Expiry{DeviceKey: key[:], UserRemovalCount: step + 1})
				expected[key] = step + 1
			case 1:
				batch.DeleteExpiry(key[:])
				delete(expected, key)
			case 2:
				room := HashRoomID(fmt.Sprint(key))
				batch.SetRoomJoined(userID, room, !joinedRooms[room])
				if joinedRooms[room] = !joinedRooms[room]; !joinedRooms[room] {
					delete(joinedRooms, room)
				}
			case 3:
				apply := rapid.SampledFrom([]func(*Store, *Batch) error{(*Store).Apply, DeferApply}).Draw(t, "apply")
				if err := apply(s, batch); err != nil {
					t.Fatal(err)
				}
				batch = s.NewBatch()
			case 4:
				readers.Go(func() {
					pin := cache.PinJoins([]JoinKeys{{JoiningUserID: userID, Expiries: []event.MembershipID{key, {0}}}})[0]
					pin.DecodeExpiries()
					pins <- pin
				})
			case 5:
				if len(pins) > 0 {
					(<-pins).Release()
				}
			}
			if actual, err := cache.FindExpiry(key[:]); err != nil || actual.GetUserRemovalCount() != expected[key] {
				t.Fatalf("step %d: the cache has %v and the error %v, expected the count %d", step, actual, err, expected[key])
			}
			if bound, isKnown := cache.FindRoomCountBound(userID); isKnown && bound < len(joinedRooms) {
				t.Fatalf("step %d: the bound is %d, expected at least %d", step, bound, len(joinedRooms))
			}
		}
		readers.Wait()
		for len(pins) > 0 {
			(<-pins).Release()
		}
		if err := s.Apply(batch); err != nil || len(cache.rows) > 0 {
			t.Fatalf("the cache has %d rows without a pin, and the error is %v", len(cache.rows), err)
		}
	})
}

func TestRowCacheFollowsAPinnedWriteValue(t *testing.T) {
	s, err := Open(Options{Directory: "/store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	cache, digest := s.NewRowCache(), [32]byte{1}
	for value := uint64(1); value <= 2; value++ {
		batch := s.NewBatch()
		if _, err := s.RaiseWriteValue(func() *Batch { return batch }, digest, value); err != nil || s.Apply(batch) != nil {
			t.Fatalf("the write of %d failed: %v", value, err)
		}
		defer cache.PinJoins([]JoinKeys{{WriteDigest: digest[:]}})[0].Release()
		if actual := cache.FindWriteValue(digest[:]); actual != value {
			t.Errorf("the cache has the value %d, expected %d", actual, value)
		}
	}
}
