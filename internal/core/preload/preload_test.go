package preload

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/core/call"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func openStore() *store.Store {
	return must(store.Open(store.Options{Directory: "/data", FS: vfs.NewMem()}))
}

func newOptions(opened *store.Store) graph.Options {
	return graph.Options{ServerName: "a", Store: opened, Clock: clock.NewRuntime()}
}

// testRoom writes the rows of a public room.
type testRoom struct {
	store    *store.Store
	id       string
	hash     store.RoomHash
	head     event.ID
	sequence uint64
}

func createRoom(opened *store.Store, index int) *testRoom {
	r, creator := &testRoom{store: opened}, fmt.Sprintf("@creator%d:a", index)
	r.addControlEvent(&pb.Event{Sender: creator, Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.RoomVersion}}})
	r.addControlEvent(event.NewMemberBody(creator, creator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
	r.addControlEvent(&pb.Event{Sender: creator, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC}}})
	r.advancePosition()
	r.applyWrite(func(batch *store.Batch) { batch.SetRoomActive(r.id, true) })
	return r
}

func (r *testRoom) applyWrite(write func(*store.Batch)) {
	batch := r.store.NewBatch()
	write(batch)
	must(0, r.store.Apply(batch))
}

func (r *testRoom) newEvent(body *pb.Event) *event.Event {
	r.sequence++
	body.RoomId, body.Origin, body.Incarnation, body.Sequence = r.id, "a", make([]byte, len(event.Incarnation{})), r.sequence
	if r.id != "" {
		body.ControlParents = [][]byte{r.head[:]}
	}
	return must(event.Decode(&pb.SignedEvent{Body: wire.Encode(body)}))
}

func (r *testRoom) addControlEvent(body *pb.Event) {
	added := r.newEvent(body)
	r.id, r.hash, r.head = added.RoomID, store.HashRoomID(added.RoomID), added.ID
	r.applyWrite(func(batch *store.Batch) { batch.PutEvent(r.hash, added) })
}

func (r *testRoom) advancePosition() {
	r.sequence++
	r.applyWrite(func(batch *store.Batch) {
		batch.PutPosition(r.hash, &stream.Position{Stream: event.Stream{Origin: "a"}, Complete: r.sequence})
	})
}

// describeGraph is a ReviewFunc that names the heads of the graph.
func describeGraph(control *graph.Graph, _ []PreparedOrigin) Review {
	return Review{State: call.NewPublishedState(control.GetRoomID(), []string{fmt.Sprint(control.GetState().GetHeads())}, nil)}
}

func (r *testRoom) getMembershipID(deviceID string) event.MembershipID {
	return event.ComputeMembershipID(r.id, "@user:a", deviceID, make([]byte, event.PublicKeySize))
}

func (r *testRoom) addEntry(deviceID string) {
	key := make([]byte, event.PublicKeySize)
	added := r.newEvent(&pb.Event{Sender: "@user:a", Content: &pb.Event_CallEntry{CallEntry: &pb.CallEntry{
		DeviceId: deviceID, PublicKey: key, IdentityKey: key, IdentitySignature: slices.Concat(key, key),
		TtlMs: uint32(limits.EntryTTL.Milliseconds()), LeaseDelayMs: uint32(limits.LeaseDelay.Milliseconds()),
	}}})
	r.applyWrite(func(batch *store.Batch) { batch.PutLiveEntry(r.hash, added) })
}

func (r *testRoom) addLeave(deviceID string) {
	leave := r.newEvent(&pb.Event{Sender: "@user:a", Content: &pb.Event_CallLeave{CallLeave: &pb.CallLeave{
		DeviceId: deviceID, PublicKey: make([]byte, event.PublicKeySize), Reason: pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED,
	}}})
	r.applyWrite(func(batch *store.Batch) { batch.PutLeave(r.hash, leave) })
}

func describeRoom(described *Room) string {
	described.Graph.Open()
	text := fmt.Sprint(described.Graph.GetState().GetHeads())
	for _, position := range described.Stored.Positions {
		text += fmt.Sprint(" position ", position.Complete)
	}
	for _, entry := range described.Stored.LiveEntries {
		text += fmt.Sprint(" entry ", entry.ID)
	}
	return text + fmt.Sprint(" readers ", described.Stored.OpenReaders)
}

// checkPrepared compares the Prepared of each room, and all join records, with the store.
func checkPrepared(t *rapid.T, opened *store.Store, rooms Rooms, isEveryRoomPrepared bool) {
	reader, records := opened.NewRoomReader(), maps.Clone(rooms.JoinRecords)
	defer reader.Close()
	for _, room := range rooms.ByID {
		if room.Graph == nil {
			continue
		}
		stored := must(reader.ReadRoom(room.Hash, math.MaxInt))
		if room.Stored.HasNoGuestLinks != stored.HasNoGuestLinks || room.Stored.HasNoGrants != stored.HasNoGrants {
			t.Fatalf("the preloaded room is %+v, expected %+v", room.Stored, stored)
		}
		if room.Prepared == nil {
			if isEveryRoomPrepared {
				t.Fatalf("room %s is not prepared", room.ID)
			}
			continue
		}
		if actual, expected := room.Prepared.Review, describeGraph(room.Graph, nil); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the review is %+v, expected %+v", actual.State, expected.State)
		}
		entries := room.Prepared.Origins[0].Entries
		if !slices.EqualFunc(entries, stored.LiveEntries, func(a roster.Entry, b *event.Event) bool { return a.EventID == b.ID && a.UserID == b.Body.Sender }) {
			t.Fatalf("the prepared entries are %v, expected %v", entries, stored.LiveEntries)
		}
		for index, record := range room.joinRecords {
			if records[entries[index].ID] != nil {
				t.Fatalf("the join record of prepared entry %d is also in Rooms.JoinRecords", index)
			} else if record != nil {
				records[entries[index].ID] = record
			}
		}
	}
	if expected := must(reader.ReadJoinRecords()); rooms.ByID != nil && !maps.EqualFunc(records, expected, func(a, b *pb.JoinRecord) bool { return proto.Equal(a, b) }) {
		t.Fatalf("the join records are %v, expected %v", records, expected)
	}
}

// describeStore returns what a leader without preloaded rooms loads inline.
func describeStore(opened *store.Store) map[string]string {
	pool, reader, descriptions := graph.NewPool(newOptions(opened)), opened.NewRoomReader(), map[string]string{}
	defer pool.Close()
	defer reader.Close()
	for _, roomID := range must(opened.ListActiveRooms()) {
		if control, stored, _ := pool.LoadInline(reader, roomID); control != nil {
			descriptions[roomID] = describeRoom(&Room{Graph: control, Stored: stored})
		}
	}
	return descriptions
}

func stopLoader(loader *Loader) map[string]string {
	rooms, descriptions := loader.Stop(), map[string]string{}
	defer rooms.Pool.Close()
	for roomID, preloaded := range rooms.ByID {
		if preloaded.Graph != nil {
			descriptions[roomID] = describeRoom(preloaded)
		}
	}
	return descriptions
}

func exportStore(opened *store.Store) []byte {
	export := must(opened.StartExport())
	defer export.Close()
	var transfer bytes.Buffer
	must(0, export.WriteRows(&transfer))
	return transfer.Bytes()
}

func TestPreloadedRoomsEqualALoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			opened := openStore()
			defer opened.Close()
			rooms := []*testRoom{createRoom(opened, 0), createRoom(opened, 1)}
			rooms[0].addEntry("a")
			transfer := exportStore(opened)
			loader := Start(newOptions(opened), describeGraph)
			defer loader.Stop()
			for range rapid.IntRange(1, 12).Draw(t, "step_count") {
				time.Sleep(time.Duration(rapid.SampledFrom([]int{0, 1, 2, 3, 10}).Draw(t, "poll_count")) * pollInterval)
				r, deviceID := rapid.SampledFrom(rooms).Draw(t, "room"), rapid.StringMatching("[ab]").Draw(t, "device_id")
				isSet := rapid.Bool().Draw(t, "is_set")
				writes := map[string]func(){
					"create": func() { rooms = append(rooms, createRoom(opened, len(rooms))) },
					"member": func() {
						r.addControlEvent(event.NewMemberBody("@user:a", "@user:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
					},
					"position": r.advancePosition,
					"entry":    func() { r.addEntry(deviceID) },
					"leave":    func() { r.addLeave(deviceID) },
					"active":   func() { r.applyWrite(func(batch *store.Batch) { batch.SetRoomActive(r.id, isSet) }) },
					"backlog":  func() { r.applyWrite(func(batch *store.Batch) { batch.SetBacklogged(r.hash, r.head, true) }) },
					"range":    func() { r.applyWrite(func(batch *store.Batch) { batch.ClearBacklog(r.hash) }) },
					"reader": func() {
						limit := stream.ReadLimit{State: rapid.SampledFrom([]stream.ReadLimitState{stream.ReadLimitOpen, stream.ReadLimitClosed, stream.ReadLimitUnknown}).Draw(t, "state")}
						r.applyWrite(func(batch *store.Batch) { batch.PutReadLimit(r.hash, deviceID, limit) })
					},
					"record": func() {
						id := r.getMembershipID(deviceID)
						record := &pb.JoinRecord{MembershipId: id[:], UsedGraceMs: rapid.Uint32().Draw(t, "used_grace_ms")}
						r.applyWrite(func(batch *store.Batch) { batch.PutJoinRecord(record) })
					},
					"link": func() {
						r.applyWrite(func(batch *store.Batch) { batch.PutGuestLink(&pb.GuestLinkRecord{RoomId: r.id, LinkId: deviceID}) })
					},
					"grant": func() {
						r.applyWrite(func(batch *store.Batch) { batch.PutCurrentGrant(r.hash, store.EventKey{}, time.Now()) })
					},
					"import": func() {
						staged := must(opened.StageImport(bufio.NewReader(bytes.NewReader(transfer))))
						defer staged.Discard()
						must(0, staged.Install())
					},
				}
				writes[rapid.SampledFrom(slices.Sorted(maps.Keys(writes))).Draw(t, "write")]()
			}
			hasReloaded := rapid.Bool().Draw(t, "has_reloaded")
			if hasReloaded {
				time.Sleep(reloadDelay + time.Second)
			}
			checkPrepared(t, opened, loader.Stop(), hasReloaded)
			actual, expected := stopLoader(loader), describeStore(opened)
			if !hasReloaded {
				maps.DeleteFunc(expected, func(roomID, _ string) bool { return actual[roomID] == "" })
			}
			if !maps.Equal(actual, expected) {
				t.Fatalf("the preloaded rooms are %v, expected %v", actual, expected)
			}
		})
	})
}

func TestRoomStaysPreloadedWhileWritesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := openStore()
		defer opened.Close()
		unchanged, busy := createRoom(opened, 0), createRoom(opened, 1)
		loader := Start(newOptions(opened), describeGraph)
		for index := range 20 {
			busy.advancePosition()
			busy.addEntry(fmt.Sprint(index))
			userID := fmt.Sprintf("@user%d:a", index)
			busy.addControlEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			// A node truncates its log with a range deletion.
			busy.applyWrite(func(batch *store.Batch) { batch.DeleteLogEntries(0, 1) })
			time.Sleep(pollInterval / 2)
		}
		synctest.Wait()
		if actual := stopLoader(loader); actual[unchanged.id] == "" || !maps.Equal(actual, describeStore(opened)) {
			t.Errorf("the preloaded rooms are %v, expected %v", actual, describeStore(opened))
		}
	})
}

func TestRoomThatAnImportRemovesIsNotPreloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := openStore()
		defer opened.Close()
		transfer := exportStore(opened)
		loader := Start(newOptions(opened), describeGraph)
		removed := createRoom(opened, 0)
		staged := must(opened.StageImport(bufio.NewReader(bytes.NewReader(transfer))))
		defer staged.Discard()
		must(0, staged.Install())
		removed.advancePosition()
		time.Sleep(time.Second)
		if actual := stopLoader(loader); len(actual) != 0 {
			t.Errorf("the preloaded rooms are %v, expected none", actual)
		}
	})
}
