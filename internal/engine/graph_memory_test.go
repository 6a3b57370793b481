package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/stream"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newDistinctRemoval returns a largest removal that replaces none with another index.
func newDistinctRemoval(sender string, index int) *pb.Event {
	removal, random := &pb.CallRemoval{UserId: fmt.Sprintf("@user%d:a", index)}, rand.New(rand.NewPCG(uint64(index), 0))
	for range limits.MaxCallSize {
		removal.MembershipPrefixes = append(removal.MembershipPrefixes, random.Uint64())
	}
	return &pb.Event{Sender: sender, Content: &pb.Event_CallRemoval{CallRemoval: removal}}
}

// largePowerLevelsCount results of newLargePowerLevels have 6.7 MB together.
const largePowerLevelsCount = 250

// newLargePowerLevels promotes one more user than the result for the previous index.
func newLargePowerLevels(sender string, index int) *pb.Event {
	formatUserID := func(index int) string { return fmt.Sprintf("@%s%d:a", strings.Repeat("u", 200), index) }
	body := newPromotion(sender, formatUserID(index))
	for earlier := range index {
		body.GetPowerLevels().Users[formatUserID(earlier)] = 50
	}
	return body
}

func TestContentsOfAttachedEventsLeaveMemory(t *testing.T) {
	const sizeLimit = 1 << 20 // The events have 6 to 8 MB.
	for name, test := range map[string]struct {
		newBody    func(string, int) *pb.Event
		eventCount int
	}{"removals": {newDistinctRemoval, 50}, "power levels": {newLargePowerLevels, largePowerLevelsCount}} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				roomID, _ := f.startCall(abc[:2])
				f.muteServer("a")
				b, writer := f.servers["b"], f.servers["a"].newForger(roomID)
				for index := range test.eventCount {
					signed := writer.signEvent(test.newBody("@owner:a", index), b.listHeads(roomID)...)
					if must(0, f.injectEvents("a", "b", roomID, signed)); b.listHeads(roomID)[0] != signed.ID {
						t.Errorf("event %d was not accepted", index)
					}
				}
				time.Sleep(5 * pageIdleTimeout)
				size := b.measureGraphSize(roomID)
				if t.Logf("the graph retains %d KiB", size>>10); size > sizeLimit {
					t.Errorf("expected at most %d KiB", sizeLimit>>10)
				}
			})
		})
	}
}

// One event keeps waiting, so the graph keeps its queues.
func TestWaitingRemovalsRetainOnlyTheirBodiesUntilAttached(t *testing.T) {
	const eventCount = 50
	for isAttached, sizeLimit := range map[bool]int{false: 2*eventCount*largeRemovalSize + 2<<20, true: 1 << 20} {
		runFederation(t, abc[:2], func(f *testFederation) {
			roomID, _ := f.startCall(abc[:2])
			f.muteServer("a")
			a, b := f.servers["a"], f.servers["b"]
			writer, parent := a.newForger(roomID), a.newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
			must(0, f.injectEvents("a", "b", roomID, writer.signJoins(1, event.ID{})...))
			for index := range eventCount {
				must(0, f.injectEvents("a", "b", roomID, writer.signEvent(newDistinctRemoval("@owner:a", index), parent.ID)))
			}
			if isAttached {
				must(0, f.injectEvents("a", "b", roomID, parent))
			}
			time.Sleep(10 * pageIdleTimeout)
			size := b.measureGraphSize(roomID)
			if t.Logf("isAttached = %t: the graph retains %d KiB", isAttached, size>>10); size > sizeLimit {
				t.Errorf("expected at most %d KiB", sizeLimit>>10)
			}
		})
	}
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

// loadEngine returns the Engine of server a, which has no peers and does not run.
func loadEngine(opened *store.Store) *Engine {
	runtimeClock := clock.NewRuntime()
	return must(New(Options{
		ServerName: "a", Store: opened, Mirror: absentMirror{},
		Limits: testLimits, Clock: runtimeClock, Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
		RequireLink: func(string) func() { return func() {} },
	}))
}

func BenchmarkRestart(b *testing.B) {
	newJoin := func(_ string, index int) *pb.Event {
		userID := fmt.Sprintf("@user%d:a", index)
		return newMemberEvent(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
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
				loaded = loadEngine(opened)
				for loadedCount := 0; loadedCount == 0; time.Sleep(time.Millisecond) {
					startedAt := time.Now()
					loadedCount = loaded.GetStatus().LoadedRoomCount
					longestWait = max(longestWait, time.Since(startedAt))
				}
			}
			b.ReportMetric(float64(longestWait.Milliseconds()), "ms/hold")
			time.Sleep(time.Second) // The page writes finish.
			loadedSize := readHeapSize()
			if len(loaded.rooms) != shape.roomCount {
				b.Fatalf("%d rooms are loaded, expected %d", len(loaded.rooms), shape.roomCount)
			}
			*loaded = Engine{}
			b.ReportMetric(float64(loadedSize-readHeapSize())/(1<<20), "MiB")
		})
	}
}

// appendOrphanChain appends eventCount joins of server m, of which the first has a missing parent.
func (h *controlHistory) appendOrphanChain(eventCount int) {
	var head event.ID
	for index := range eventCount {
		userID := fmt.Sprintf("@user%d:m", index)
		head = h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	}
}

func TestIndexOfWaitingEventsLeavesMemory(t *testing.T) {
	const eventCount, sizeLimit = 40_000, 1 << 20
	opened := must(store.Open(store.Options{Directory: t.TempDir()}))
	defer opened.Close()
	h, _ := newControlHistory()
	h.appendOrphanChain(eventCount)
	h.storeEvents(opened)
	loaded := loadEngine(opened)
	loaded.loaders.Wait()
	for range 3 * pageIdleTimeout / tickInterval {
		loaded.graphPages.Sweep()
	}
	r := loaded.rooms[h.roomID]
	if count := r.control.waiting.count; count != eventCount {
		t.Fatalf("%d events wait, expected %d", count, eventCount)
	}
	must(0, opened.Close()) // The page writes finish.
	sizeBefore := readHeapSize()
	r.control = nil
	size := sizeBefore - readHeapSize()
	if t.Logf("the graph retains %d KiB", size>>10); size > sizeLimit {
		t.Errorf("expected at most %d KiB", sizeLimit>>10)
	}
	runtime.KeepAlive(loaded)
}
