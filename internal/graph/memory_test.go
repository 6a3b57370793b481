package graph

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph/graphtest"
	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// evictionTickCount ticks evict every page of these tests' graphs.
const evictionTickCount = 5 * idleSweepCount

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
	}{"removals": {graphtest.NewDistinctRemoval, 50}, "power levels": {newLargePowerLevels, 250}} {
		o := newTestOwner(t, nil)
		h, head := newControlHistory()
		for index := range test.eventCount {
			head = h.AppendEvent(test.newBody("@creator:a", index), head)
		}
		g := o.openGraph(h.RoomID)
		o.addEvents(g, h.Events...)
		if heads := g.current.GetHeads(); heads[0] != head {
			t.Errorf("%s: the last event was not accepted", name)
		}
		o.runTicks(evictionTickCount)
		if size := o.measureSize(g); size > sizeLimit {
			t.Errorf("%s: the graph retains %d KiB, expected at most %d", name, size>>10, sizeLimit>>10)
		}
	}
}

// One event keeps waiting, so the graph keeps its queues.
func TestWaitingRemovalsRetainOnlyTheirBodiesUntilAttached(t *testing.T) {
	slow.SkipIfShort(t)
	const eventCount = 50
	for isAttached, sizeLimit := range map[bool]int{false: 2*eventCount*largeRemovalSize + 2<<20, true: 1 << 20} {
		o := newTestOwner(t, nil)
		h, head := newControlHistory()
		appendOrphanChain(h, 1)
		parentID := h.AppendMember("@u:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
		parent := h.Events[len(h.Events)-1]
		for index := range eventCount {
			h.AppendEvent(graphtest.NewDistinctRemoval("@creator:a", index), parentID)
		}
		g := o.openGraph(h.RoomID)
		o.addEvents(g, slices.DeleteFunc(h.Events, func(listed *event.Event) bool { return listed == parent })...)
		if h.Events = nil; isAttached {
			o.addEvents(g, parent)
		}
		o.runTicks(2 * evictionTickCount)
		if size := o.measureSize(g); size > sizeLimit {
			t.Errorf("isAttached = %t: the graph retains %d KiB, expected at most %d", isAttached, size>>10, sizeLimit>>10)
		}
	}
}

// appendOrphanChain appends eventCount joins of server m, of which the first has a missing parent.
func appendOrphanChain(h *graphtest.History, eventCount int) {
	var head event.ID
	for index := range eventCount {
		userID := fmt.Sprintf("@user%d:m", index)
		head = h.AppendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	}
}

func TestIndexOfWaitingEventsLeavesMemory(t *testing.T) {
	const eventCount, sizeLimit = 40_000, 1 << 20
	o := newTestOwner(t, nil)
	h, _ := newControlHistory()
	appendOrphanChain(h, eventCount)
	h.StoreEvents(o.store)
	g := o.loadByJob(h.RoomID)
	o.runTicks(evictionTickCount)
	if count := g.current.waiting.count; count != eventCount {
		t.Fatalf("%d events wait, expected %d", count, eventCount)
	}
	if size := o.measureSize(g); size > sizeLimit {
		t.Errorf("the graph retains %d KiB, expected at most %d", size>>10, sizeLimit>>10)
	}
}

// Server n builds on a chain of server m, which arrives newest first. With the small quota, server m is suspended,
// and a load restores its events through their children.
func TestAwaitedEventsStayWithinTheMemoryBound(t *testing.T) {
	slow.SkipIfShort(t)
	maxPendingSize := NewTuning().MaxPendingSize
	chainSize, sizeLimit := 2*maxPendingSize, 2*maxPendingSize+8<<20 // Encoded and decoded.
	for _, quota := range []Quota{NewTuning().Quota, Quota(chainSize / UnitSize / 2)} {
		o := newTestOwner(t, func(tuning *Tuning, _ paged.File) { tuning.Quota = quota })
		h, head := newControlHistory()
		g := o.openGraph(h.RoomID)
		o.addEvents(g, h.Events...)
		h.Events = nil
		head = h.AppendMember("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
		for range chainSize / largeRemovalSize {
			head = h.AppendEvent(graphtest.NewDistinctRemoval("@u:m", 0), head)
		}
		h.AppendMember("@u:n", "@u:n", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
		first := h.Events[0]
		slices.Reverse(h.Events)
		o.addEvents(g, h.Events[:len(h.Events)-1]...)
		h.Events = nil
		for _, phase := range []string{"on arrival", "after a load"} {
			if size := o.measureSize(g); size > sizeLimit {
				t.Errorf("quota %d, %s: the graph retains %d KiB, expected at most %d", quota, phase, size>>10, sizeLimit>>10)
			}
			g = o.loadByJob(h.RoomID)
		}
		events, cachedSize := newScanner(g, func() {}), 0
		events.scanEvents(func(*event.Event) bool { return true })
		for _, cached := range events.events {
			cachedSize += len(cached.Signed.Body)
		}
		if o.addEvents(g, first); o.countMembers(g) != 3 || cachedSize > maxScanCacheSize {
			t.Errorf("quota %d: the room has %d members and a scan holds %d bytes, expected 3 and at most %d", quota, o.countMembers(g), cachedSize, maxScanCacheSize)
		}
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
	slow.SkipIfShort(t)
	const eventCount, cacheSize = 200, 4 << 20 // The graph has 92 MiB of pages.
	const sizeLimit = cacheSize + 44<<20       // Two write queues, and the page tables.
	file := &samplingPageFile{}
	o := newTestOwner(t, func(tuning *Tuning, stored paged.File) {
		file.File, tuning.Pages = stored, paged.NewCache(file, 1, cacheSize/paged.PageSize)
	})
	h, head := newControlHistory()
	removedID := event.MembershipID{1}
	for index := range eventCount {
		body := graphtest.NewDistinctRemoval("@creator:a", index)
		body.GetCallRemoval().MembershipPrefixes[0] = removedID.GetPrefix()
		head = h.AppendEvent(body, head)
	}
	g, initialSize := o.NewGraph(h.RoomID), readHeapSize()
	g.current.loadEvents(slices.Values(h.Events))
	size := max(file.peakHeapSize, readHeapSize()) - initialSize
	if t.Logf("the load added at most %d MiB", size>>20); size > sizeLimit {
		t.Errorf("expected at most %d MiB", sizeLimit>>20)
	}
	for _, added := range h.Events[len(h.Events)-eventCount:] {
		userID := added.Body.GetCallRemoval().UserId
		if reason := g.current.GetRemovalReason(userID, removedID); reason != pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_CALL {
			t.Fatalf("the exclusion of %s is %v, expected REMOVED_FROM_CALL", userID, reason)
		}
	}
}
