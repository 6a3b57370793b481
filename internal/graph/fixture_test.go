package graph

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph/graphtest"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// testOwner is the owner of a Pool on server a. It applies each Update's writes at once.
type testOwner struct {
	*Pool
	store        *store.Store
	storeOptions store.Options
	mutex        sync.Mutex
	err          error
}

// newTestOwner keeps the store on disk, so that its pages are not on the heap. configure may be nil.
func newTestOwner(t testing.TB, configure func(*Tuning, paged.File)) *testOwner {
	options := store.Options{Directory: t.TempDir()}
	o, tuning := &testOwner{store: must(store.Open(options)), storeOptions: options}, NewTuning()
	if configure != nil {
		configure(tuning, o.store.GetPageFile())
	}
	o.Pool = NewPool(Options{
		ServerName: "a", Store: o.store, Clock: clock.NewRuntime(), Tuning: tuning, RunIteration: o.runIteration, Observe: o.applyUpdate,
		FlushWrites: func() {}, Fail: func(err error) { o.err = err }, IsLinked: func(string) bool { return false },
	})
	t.Cleanup(func() {
		o.Close()
		o.store.Close()
	})
	return o
}

func (o *testOwner) runIteration(change func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	defer o.EndIteration()
	change()
}

func (o *testOwner) applyUpdate(g *Graph) {
	writes := o.store.NewBatch()
	for _, write := range g.TakeUpdate().Writes {
		write(writes)
	}
	must(0, o.store.Apply(writes))
}

// openGraph returns an empty graph.
func (o *testOwner) openGraph(roomID string) *Graph {
	g := o.NewGraph(roomID)
	o.runIteration(g.Open)
	return g
}

// addEvents stores and adds each event in its own iteration, and waits for the jobs.
func (o *testOwner) addEvents(g *Graph, events ...*event.Event) {
	(&graphtest.History{RoomID: g.roomID, Events: events}).StoreEvents(o.store)
	for _, added := range events {
		o.runIteration(func() {
			g.Add(added, FromPeer)
			if g.NeedsRebuild() {
				g.StartRebuild()
			}
			o.applyUpdate(g)
		})
	}
	o.jobs.Wait()
}

// loadByJob returns nil if the load has failed.
func (o *testOwner) loadByJob(roomID string) (loaded *Graph) {
	o.runIteration(func() {
		o.StartLoad(roomID, func(g *Graph, _ store.Room) {
			loaded = g
			g.Open()
		})
	})
	o.jobs.Wait()
	return loaded
}

func (o *testOwner) runTicks(count int) {
	for range count {
		o.runIteration(o.RunTimers)
	}
}

func (o *testOwner) countMembers(g *Graph) (count int) {
	o.runIteration(func() {
		var list room.MemberList
		for isComplete := false; !isComplete; {
			isComplete = must(g.GetState().ReadMemberPage(&list))
		}
		count = len(list.SortMembers())
	})
	return count
}

// measureSize closes g, which must be the only open graph, and returns the heap bytes that it retained. The store is closed
// meanwhile, because its page writes and flushes free megabytes in the background.
func (o *testOwner) measureSize(g *Graph) int {
	o.jobs.Wait()
	must(0, o.store.Close())
	sizeBefore := readHeapSize()
	o.runIteration(func() { g.Close() })
	size := sizeBefore - readHeapSize()
	o.store = must(store.Open(o.storeOptions))
	o.options.Store, o.pages = o.store, paged.NewCache(o.store.GetPageFile(), idleSweepCount, maxPageCount)
	return size
}

func readHeapSize() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// newControlHistory also returns the only head.
func newControlHistory() (*graphtest.History, event.ID) { return graphtest.NewHistory("@creator:a") }

// appendBranch has a user of serverName join at head and invite inviteCount others, one after another.
// Each invite also names extraParents.
func appendBranch(h *graphtest.History, serverName string, inviteCount int, head event.ID, extraParents ...event.ID) {
	sender := "@sender:" + serverName
	head = h.AppendMember(sender, sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	for i := range inviteCount {
		head = h.AppendMember(sender, fmt.Sprintf("@user%d:%s", i, serverName), pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, slices.Concat(extraParents, []event.ID{head})...)
	}
}

// largeRemovalSize is the size of the content of graphtest.NewDistinctRemoval.
const largeRemovalSize = 8 * limits.MaxCallSize

func newPromotion(sender, userID string) *pb.Event {
	levels := &pb.PowerLevels{Users: map[string]int64{userID: 50}}
	return &pb.Event{Sender: sender, Intent: pb.Intent_INTENT_PROMOTE, IntentUserId: []byte(userID), Content: &pb.Event_PowerLevels{PowerLevels: levels}}
}

// newMergeHistory has a branch whose every event also names the branch's base, and so replays the branch.
func newMergeHistory(mergeCount int) *graphtest.History {
	h, base := newControlHistory()
	appendBranch(h, "m", mergeCount, base, base)
	return h
}

func newForkedHistory(branchLength int) *graphtest.History {
	h, base := newControlHistory()
	appendBranch(h, "b", branchLength, base)
	appendBranch(h, "c", branchLength, base)
	return h
}

// measureAllocatedSize is a measure of work that, unlike time, does not depend on the machine's load.
// State resolution allocates for each event that it replays.
func measureAllocatedSize(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func (o *testOwner) loadInline(roomID string) (*Graph, store.Room, error) {
	reader := o.store.NewRoomReader()
	defer reader.Close()
	return o.LoadInline(reader, roomID)
}
