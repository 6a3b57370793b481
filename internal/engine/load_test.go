package engine

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/clock"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/paged"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// controlHistory is the unsigned control events of a public room.
type controlHistory struct {
	roomID string
	events []*event.Event
}

// newControlHistory also returns the only head.
func newControlHistory() (*controlHistory, event.ID) { return newControlHistoryOf("@creator:a") }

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
	appended := must(event.Decode(&pb.SignedEvent{Body: encodeMessage(body)}))
	h.roomID, h.events = appended.RoomID, append(h.events, appended)
	return appended.ID
}

func (h *controlHistory) appendMember(sender, target string, membership pb.RoomMembership, parents ...event.ID) event.ID {
	return h.appendEvent(newMemberEvent(sender, target, membership, ""), parents...)
}

// appendBranch has a user of serverName join at head and invite inviteCount others, one after another.
// Each invite also names extraParents.
func (h *controlHistory) appendBranch(serverName string, inviteCount int, head event.ID, extraParents ...event.ID) {
	sender := "@sender:" + serverName
	head = h.appendMember(sender, sender, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	for i := range inviteCount {
		head = h.appendMember(sender, fmt.Sprintf("@user%d:%s", i, serverName), pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, slices.Concat(extraParents, []event.ID{head})...)
	}
}

func newForkedHistory(branchLength int) *controlHistory {
	h, base := newControlHistory()
	h.appendBranch("b", branchLength, base)
	h.appendBranch("c", branchLength, base)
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

func TestLoadOfALongForkIsLinear(t *testing.T) {
	measureLoad := func(branchLength int) uint64 {
		h := newForkedHistory(branchLength)
		return measureAllocatedSize(func() {
			if memberCount := len(must(listMembers(loadSmallGraph(h.roomID, "a", store.Room{ControlEvents: h.events}, nil).Graph))); memberCount != 2*branchLength+3 {
				t.Errorf("the room has %d members, expected %d", memberCount, 2*branchLength+3)
			}
		})
	}
	if shortSize, longSize := measureLoad(200), measureLoad(2000); longSize > 20*shortSize {
		t.Errorf("a fork of 10 times the length allocated %d times the bytes, expected at most 20", longSize/shortSize)
	}
}

func TestLoadOfRepeatedMergesWithAnOldEventIsLinear(t *testing.T) {
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		f.muteServer("m")
		a, writer := f.servers["a"], f.servers["m"].newForger(roomID)
		const eventCount = 1500
		oldHead, expectedCount := a.listHeads(roomID)[0], a.countMembers(roomID)+eventCount
		arrivalSize := measureAllocatedSize(func() {
			for head := oldHead; writer.sequence < eventCount; time.Sleep(10 * time.Millisecond) {
				invite := newMemberEvent("@u:m", fmt.Sprintf("@user%d:m", writer.sequence), pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, "")
				merge := writer.signEvent(invite, head, oldHead)
				must(0, f.injectEvents("m", "a", roomID, merge))
				head = merge.ID
			}
		})
		a.crash()
		loadSize := measureAllocatedSize(a.start)
		if memberCount := a.countMembers(roomID); memberCount != expectedCount {
			t.Errorf("the room has %d members, expected %d", memberCount, expectedCount)
		}
		// An event replays 750 others on average when it arrives. A load may repeat 128 of those.
		if loadSize > arrivalSize/4 {
			t.Errorf("the restart allocated %d bytes, expected at most a quarter of the %d at arrival", loadSize, arrivalSize)
		}
	})
}

// BenchmarkJoinOfAPagedGraph includes the reads and the sweeps, but not the background writes.
func BenchmarkJoinOfAPagedGraph(b *testing.B) {
	for name, sweepCount := range map[string]int{"resident": 0, "evicted": 4} {
		b.Run(name, func(b *testing.B) {
			opened := must(store.Open(store.Options{Directory: b.TempDir()}))
			defer opened.Close()
			cache := paged.NewCache(opened.GetPageFile(), 1, maxGraphPageCount)
			const roomCount, joinCount = 200, 80
			h, head := newControlHistory()
			for i := range joinCount {
				userID := fmt.Sprintf("@user%d:a", i)
				head = h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
			}
			for b.Loop() {
				var graphs [roomCount]*controlGraph
				for i := range graphs {
					graphs[i] = newControlGraph(h.roomID)
					graphs[i].EnablePaging(cache)
				}
				for _, added := range h.events {
					for _, graph := range graphs {
						must(graph.Add(added))
					}
					for range sweepCount {
						cache.Sweep()
					}
					b.StopTimer()
					time.Sleep(20 * time.Millisecond) // The writes finish, so the reads reach the file.
					b.StartTimer()
				}
				for _, graph := range graphs {
					graph.ReleasePages()
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*roomCount*len(h.events)), "ns/event")
		})
	}
}

func BenchmarkLoadFork(b *testing.B) {
	for _, branchLength := range []int{500, 5000} {
		b.Run(fmt.Sprintf("events=%d", 2*branchLength), func(b *testing.B) {
			h := newForkedHistory(branchLength)
			for b.Loop() {
				loadSmallGraph(h.roomID, "a", store.Room{ControlEvents: h.events}, nil)
			}
		})
		b.Run(fmt.Sprintf("merges=%d", 2*branchLength), func(b *testing.B) {
			h, base := newControlHistory()
			h.appendBranch("b", 2*branchLength, base, base)
			stored := store.Room{ControlEvents: h.events}
			graph := newControlGraph(h.roomID)
			graph.loadEvents(slices.Values(h.events))
			snapshot, _ := graph.StartSnapshot().EncodeChunk(math.MaxInt)
			stored.GraphSnapshot = append(graph.encodeSnapshotPrefix(), snapshot...)
			for b.Loop() {
				loadSmallGraph(h.roomID, "a", stored, nil)
			}
		})
	}
}

// samplingPageFile records the largest heap size at every 65,536th page write.
type samplingPageFile struct {
	paged.File
	writeCount, peakHeapSize int
}

func (f *samplingPageFile) WritePage(slot uint32, page *paged.Page) {
	if f.writeCount++; f.writeCount%(1<<16) == 0 {
		f.peakHeapSize = max(f.peakHeapSize, readHeapSize())
	}
	f.File.WritePage(slot, page)
}

func TestLoadStaysWithinThePageCap(t *testing.T) {
	const eventCount, cacheSize = 200, 4 << 20 // The graph has 92 MiB of pages.
	const sizeLimit = cacheSize + 44<<20       // Two write queues, and the page tables.
	opened := must(store.Open(store.Options{Directory: t.TempDir()}))
	defer opened.Close()
	h, head := newControlHistory()
	removedID := event.MembershipID{1}
	for index := range eventCount {
		body := newDistinctRemoval("@creator:a", index)
		body.GetCallRemoval().MembershipPrefixes[0] = removedID.GetPrefix()
		head = h.appendEvent(body, head)
	}
	file, initialSize := &samplingPageFile{File: opened.GetPageFile()}, readHeapSize()
	graph := newControlGraph(h.roomID)
	graph.EnablePaging(paged.NewCache(file, 1, cacheSize/paged.PageSize))
	graph.loadEvents(slices.Values(h.events))
	size := max(file.peakHeapSize, readHeapSize()) - initialSize
	if t.Logf("the load added at most %d MiB", size>>20); size > sizeLimit {
		t.Errorf("expected at most %d MiB", sizeLimit>>20)
	}
	for _, added := range h.events[len(h.events)-eventCount:] {
		userID := added.Body.GetCallRemoval().UserId
		if reason := graph.getExclusion(userID, removedID); reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Fatalf("the exclusion of %s is %v, expected REMOVED_FROM_CALL", userID, reason)
		}
	}
}

// loadStoredGraph builds a graph as a background load does, but keeps all pages in memory.
func loadStoredGraph(opened *store.Store, roomID string) *controlGraph {
	e := &Engine{options: Options{ServerName: "a", Store: opened, Clock: clock.NewRuntime()}, largeLoads: loadScheduler{freeSlotCount: 1}}
	return (&graphLoader{engine: e, hash: store.HashRoomID(roomID), scheduler: &e.mediumLoads}).buildGraph(roomID)
}
