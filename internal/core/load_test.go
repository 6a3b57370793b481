package core

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/core/preload"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// controlHistory is the unsigned control events of a public room.
type controlHistory struct {
	roomID string
	events []*event.Event
}

func newControlHistoryOf(creator string) (*controlHistory, event.ID) {
	h := &controlHistory{}
	head := h.appendEvent(&pb.Event{Sender: creator, Content: &pb.Event_Create{Create: &pb.RoomCreate{RoomVersion: event.RoomVersion}}})
	head = h.appendMember(creator, creator, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	return h, h.appendEvent(&pb.Event{Sender: creator, Content: &pb.Event_JoinRules{JoinRules: &pb.JoinRules{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC}}}, head)
}

func (h *controlHistory) appendEvent(body *pb.Event, parents ...event.ID) event.ID {
	body.RoomId, body.Origin = h.roomID, event.GetServerName(body.Sender)
	body.Incarnation, body.Sequence, body.CreatedAtMs = make([]byte, len(event.Incarnation{})), uint64(len(h.events)+1), int64(len(h.events))
	for _, parent := range parents {
		body.ControlParents = append(body.ControlParents, parent[:])
	}
	appended := must(event.Decode(&pb.SignedEvent{Body: wire.Encode(body)}))
	h.roomID, h.events = appended.RoomID, append(h.events, appended)
	return appended.ID
}

func (h *controlHistory) appendMember(sender, target string, membership pb.RoomMembership, parents ...event.ID) event.ID {
	return h.appendEvent(event.NewMemberBody(sender, target, membership, ""), parents...)
}

// storeEvents writes the history as an active room.
func (h *controlHistory) storeEvents(opened *store.Store) {
	writes, hash := opened.NewBatch(), store.HashRoomID(h.roomID)
	for _, stored := range h.events {
		writes.PutEvent(hash, stored)
		writes.PutPosition(hash, &stream.Position{Stream: stored.Stream})
	}
	writes.SetRoomActive(h.roomID, true)
	must(0, opened.Apply(writes))
}

// newDistinctRemoval returns a largest removal that replaces none with another index.
func newDistinctRemoval(sender string, index int) *pb.Event {
	removal, random := &pb.CallRemoval{UserId: fmt.Sprintf("@user%d:a", index)}, rand.New(rand.NewPCG(uint64(index), 0))
	for range limits.MaxCallSize {
		removal.MembershipPrefixes = append(removal.MembershipPrefixes, random.Uint64())
	}
	return &pb.Event{Sender: sender, Content: &pb.Event_CallRemoval{CallRemoval: removal}}
}

// loadEngine returns the Engine of server a, which has no peers and does not run.
func loadEngine(opened *store.Store, tuning *graph.Tuning) *Engine {
	runtimeClock := clock.NewRuntime()
	holder := directory.NewHolder(must(directory.Create(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))), nil)
	return must(New(Options{
		ElapsedClock: elapsed.NewSource(elapsed.Boot{}).StartClock(elapsed.Checkpoint{}, runtimeClock.Now()),
		ServerName:   "a", Directory: holder, Store: opened, GraphTuning: tuning, Mirror: absentMirror{},
		Limits: testLimits, Clock: runtimeClock, Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
		RequireLink: func(string) func() { return func() {} },
	}))
}

// The store has 100 rooms of 480 KiB of pages each, and the cap is 0.
func TestStartStopsWithTheErrorOfAFullPageFile(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && path.Base(operation.Path) == "graph-pages" {
			return syscall.ENOSPC
		}
		return nil
	}))
	opened := must(store.Open(store.Options{Directory: "data", FS: fileSystem}))
	defer opened.Close()
	tuning := graph.NewTuning()
	tuning.Pages = paged.NewCache(opened.GetPageFile(), 1, 0)
	loaded := loadEngine(opened, tuning)
	for roomIndex := range 100 {
		creator := fmt.Sprintf("@creator%d:a", roomIndex)
		h, head := newControlHistoryOf(creator)
		h.appendEvent(newDistinctRemoval(creator, 0), head)
		h.storeEvents(opened)
	}
	loaded.rooms.Deferred.SetRooms(must(preload.ListRooms(opened)))
	const maxLoadedCount = 75 // The two write queues hold the pages of 70 rooms.
	if err := loaded.loadActiveRooms(); !errors.Is(err, syscall.ENOSPC) || len(loaded.rooms.Loaded) > maxLoadedCount {
		t.Errorf("loadActiveRooms = %v after %d rooms, expected ENOSPC after at most %d", err, len(loaded.rooms.Loaded), maxLoadedCount)
	}
}

func BenchmarkRestart(b *testing.B) {
	newJoin := func(_ string, index int) *pb.Event {
		userID := fmt.Sprintf("@user%d:a", index)
		return event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
	}
	for _, shape := range []struct {
		name                  string
		roomCount, eventCount int
		newBody               func(string, int) *pb.Event
	}{{"small rooms", 10_000, 10, newJoin}, {"quota of removals", 1, 830, newDistinctRemoval}} {
		b.Run(shape.name, func(b *testing.B) {
			opened := must(store.Open(store.Options{Directory: b.TempDir()}))
			defer opened.Close()
			for roomIndex := range shape.roomCount {
				creator := fmt.Sprintf("@creator%d:a", roomIndex)
				h, head := newControlHistoryOf(creator)
				for index := range shape.eventCount {
					head = h.appendEvent(shape.newBody(creator, index), head)
				}
				h.storeEvents(opened)
			}
			var loaded *Engine
			var longestWait time.Duration
			for b.Loop() {
				loaded = loadEngine(opened, nil)
				for loadedCount := 0; loadedCount == 0; time.Sleep(time.Millisecond) {
					startedAt := time.Now()
					loadedCount = loaded.GetStatus().LoadedRoomCount
					longestWait = max(longestWait, time.Since(startedAt))
				}
			}
			b.ReportMetric(float64(longestWait.Milliseconds()), "ms/hold")
			time.Sleep(time.Second) // The page writes finish.
			loadedSize := readHeapSize()
			if len(loaded.rooms.Loaded) != shape.roomCount {
				b.Fatalf("%d rooms are loaded, expected %d", len(loaded.rooms.Loaded), shape.roomCount)
			}
			*loaded = Engine{}
			b.ReportMetric(float64(loadedSize-readHeapSize())/(1<<20), "MiB")
		})
	}
}
