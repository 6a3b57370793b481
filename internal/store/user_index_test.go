package store

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func listPurgedRanges() (ranges []keyRange) {
	for _, prefix := range purgedPrefixes {
		ranges = append(ranges, newPrefixRange(prefix))
	}
	return ranges
}

func signTestEvent(t rapid.TB, roomIndex int, sequence uint64, body *pb.Event) *event.Event {
	body.RoomId, body.Origin, body.Incarnation, body.Sequence = fmt.Sprintf("!%042dA:a", roomIndex), "a", make([]byte, 16), sequence
	body.ControlParents, body.PreviousEvent = [][]byte{make([]byte, 32)}, make([]byte, 32)
	signed, err := event.Sign(body, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func newTestLeave(senderID string) *pb.Event {
	leave := &pb.CallLeave{DeviceId: "phone", PublicKey: make([]byte, event.PublicKeySize), Reason: pb.LeaveReason_LEAVE_REASON_HANG_UP}
	rand.Read(leave.PublicKey)
	return &pb.Event{Sender: senderID, Content: &pb.Event_CallLeave{CallLeave: leave}}
}

func applyTestBatch(t rapid.TB, s *Store, write func(*Batch)) {
	batch := s.NewBatch()
	write(batch)
	if err := s.Apply(batch); err != nil {
		t.Fatal(err)
	}
}

// The index lists what a scan finds, also with deletions, small pages, and events from before the index at each step of its migration.
func TestUserIndexMatchesAScan(t *testing.T) {
	users := []string{"@alice:a", "@Alice:a", "@bob:a"}
	rapid.Check(t, func(t *rapid.T) {
		s := openMemoryStore(t)
		var stored []*event.Event
		storeEvents := func(isIndexed bool) {
			for range rapid.IntRange(0, 12).Draw(t, "count") {
				sender, target := rapid.SampledFrom(users).Draw(t, "sender"), rapid.SampledFrom(users).Draw(t, "target")
				bodies := []*pb.Event{newTestLeave(sender), event.NewMemberBody(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")}
				added := signTestEvent(t, 0, uint64(len(stored)+1), bodies[rapid.IntRange(0, 1).Draw(t, "kind")])
				room := HashRoomID(added.RoomID)
				applyTestBatch(t, s, func(b *Batch) {
					if isIndexed {
						b.PutEvent(room, added)
					} else {
						b.putSignedEvent(encodeEventKey(room, added), added)
					}
					if added.Stream.Class == event.ClassCall && rapid.Bool().Draw(t, "isDeleted") {
						b.DeleteEvent(room, GetEventKey(added))
					}
				})
				stored = append(stored, added)
			}
		}
		storeEvents(false)
		applyTestBatch(t, s, func(b *Batch) { b.putRow([]byte(formatVersionKey), []byte(strconv.Itoa(6))) })
		if err := s.Migrate(time.Now()); err != nil {
			t.Fatal(err)
		}
		userID, room := rapid.SampledFrom(users).Draw(t, "user"), HashRoomID(fmt.Sprintf("!%042dA:a", 0))
		selectIDs := func(events []*event.Event) (ids []event.ID) {
			for _, listed := range events {
				if listed.Body.Sender == userID || listed.Body.GetMember().GetUserId() == userID {
					ids = append(ids, listed.ID)
				}
			}
			return ids
		}
		for isFinished := false; !isFinished; {
			storeEvents(true)
			var listed []*event.Event
			index, err := OpenUserIndex(s, HashUserID(userID), HashUserID(event.FoldUserID(userID)))
			for token := []byte{}; token != nil && err == nil; {
				var page []*event.Event
				page, token, err = index.ListEvents(room, token, rapid.IntRange(1, 5).Draw(t, "countLimit"), rapid.IntRange(1, 1000).Draw(t, "sizeLimit"))
				listed = append(listed, page...)
			}
			all, _, _ := s.ListEvents(room, nil, math.MaxInt, math.MaxInt)
			if actual, expected := selectIDs(listed), selectIDs(all); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("the index lists %v with the error %v, expected %v", actual, err, expected)
			}
			if !index.hasAll && userID == "@bob:a" && len(listed) != len(selectIDs(all)) {
				t.Fatalf("the finished index lists %d events, expected only the user's %d", len(listed), len(selectIDs(all)))
			}
			if isFinished, err = ContinueMigration(s); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// The scope outlasts a restart between the deletion and the request.
func TestScopedPurgeRemovesADeletedEventAndRewritesNoOtherRange(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openTestStore(t, disk)
	erased, unrelated := signTestEvent(t, 0, 1, newTestLeave("@alice:a")), []byte(rand.Text())
	room, unrelatedKey := HashRoomID(erased.RoomID), []byte{prefixLeave, 1}
	applyTestBatch(t, s, func(b *Batch) {
		b.PutEvent(room, erased)
		b.PutLiveEntry(room, erased)
		b.putRow(unrelatedKey, unrelated)
	})
	requireNoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	applyTestBatch(t, s, func(b *Batch) { b.deleteRow(encodeMembershipKey(prefixLive, room, erased.MembershipID)) })
	applyTestBatch(t, s, func(b *Batch) {
		b.DeleteEvent(room, GetEventKey(erased))
		b.PurgeMembership(room, erased.MembershipID, nil)
	})
	requireNoError(t, s.Sync())
	s = openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	ranges, _, err := readPurgeScope(s, false)
	requireNoError(t, err)
	if slices.ContainsFunc(ranges, func(r keyRange) bool {
		return bytes.Compare(r.Start, unrelatedKey) <= 0 && bytes.Compare(unrelatedKey, r.End) < 0
	}) {
		t.Errorf("the scope %q has the unrelated key", ranges)
	}
	if !hasTableWithValue(t, s, erased.Signed.Signature) {
		t.Fatal("no table has the event before the purge")
	}
	ctx, cancel := context.WithCancel(t.Context())
	timer, stopped := clock.NewRuntime(), make(chan error)
	go func() { stopped <- s.RunPurges(ctx, timer, nil) }()
	applyTestBatch(t, s, (*Batch).RequestScopedPurge)
	requireNoError(t, s.NewPurgeCheck().Wait(ctx, timer))
	cancel()
	requireNoError(t, <-stopped)
	if _, rowKeys, _ := readPurgeScope(s, false); hasTableWithValue(t, s, erased.Signed.Signature) || len(rowKeys) > 0 {
		t.Errorf("a table still has the event, or the %d rows of the scope remain", len(rowKeys))
	}
}
