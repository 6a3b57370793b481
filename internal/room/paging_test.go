package room

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/paged"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

type memoryPageFile struct {
	pages     map[uint32]*paged.Page
	readCount int
}

func (f *memoryPageFile) WritePage(slot uint32, page *paged.Page) { f.pages[slot] = page }

func (f *memoryPageFile) AwaitCapacity() error { return nil }

func (f *memoryPageFile) ReadPage(slot uint32, page *paged.Page) error {
	*page = *f.pages[slot]
	f.readCount++
	return nil
}

// enablePaging returns the page file of graph, and a cache that evicts a page two sweeps after its use.
func enablePaging(graph *Graph, maxPageCount int) (*memoryPageFile, *paged.Cache) {
	file := &memoryPageFile{pages: map[uint32]*paged.Page{}}
	cache := paged.NewCache(file, 1, maxPageCount)
	graph.EnablePaging(cache)
	return file, cache
}

func TestPagedGraphAgreesWithResidentGraph(t *testing.T) {
	slow.SkipIfShort(t)
	rapid.Check(t, func(t *rapid.T) {
		g := drawUpgradingGenerator(t)
		pagedGraph := replayGraph(t, g.events)
		file, cache := enablePaging(pagedGraph, rapid.SampledFrom([]int{0, 8, 1 << 20}).Draw(t, "maxPageCount"))
		var yield func()
		yield = func() {
			pagedGraph.Yield = nil
			cache.Trim()
			_, _ = pagedGraph.GetHeads(), pagedGraph.Authorize(ban(creator, member))
			cache.Trim()
			pagedGraph.Yield = yield
		}
		for range paged.PageSize / 8 { // The table of IDs doubles once.
			for range g.random.IntN(3) {
				cache.Sweep(2048)
			}
			added := g.generateEvent()
			pagedGraph.Yield = yield
			actual, err := pagedGraph.Add(added)
			pagedGraph.Yield = nil
			if expected := g.addEvent(added); err != nil || !slices.Equal(actual.Changes, expected.Changes) || (actual.Rejection == nil) != (expected.Rejection == nil) {
				t.Fatalf("Add = %v, %v, expected %v", actual, err, expected)
			}
		}
		if !maps.Equal(listRemovalCounts(pagedGraph), listRemovalCounts(g.Graph)) || !proto.Equal(pagedGraph.GetPowerLevels(), g.GetPowerLevels()) {
			t.Fatalf("the removals or the power levels differ")
		}
		isEqual := func(a, b *pb.RoomMember) bool { return proto.Equal(a, b) }
		if file.readCount == 0 || !slices.Equal(pagedGraph.GetHeads(), g.GetHeads()) || !slices.EqualFunc(must(listMembers(pagedGraph)), must(listMembers(g.Graph)), isEqual) {
			t.Fatalf("after %d page reads, the heads or the members differ", file.readCount)
		}
	})
}

func TestGraphIsRestoredWhileEachTrimEvictsAllPages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := drawGenerator(t)
		for range 30 {
			g.addEvent(g.generateEvent())
		}
		cache := paged.NewCache(&memoryPageFile{pages: map[uint32]*paged.Page{}}, 1, 0)
		restored, err := RestoreGraph(g.roomID, g.takeSnapshot(), newEventFinder(g.events), cache, nil)
		expectError(t, err, "")
		expectEqualGraphs(t, restored, g.Graph)
	})
}

func TestRefusedSnapshotReleasesItsPages(t *testing.T) {
	f, file := newFixture(t), &memoryPageFile{pages: map[uint32]*paged.Page{}}
	cache := paged.NewCache(file, 1, 1<<20)
	_, err := RestoreGraph(f.roomID, f.takeSnapshot(), newEventFinder(f.events[:3]), cache, nil)
	expectError(t, err, errMalformedSnapshot.Error())
	for range 3 {
		cache.Sweep(2048)
	}
	if len(file.pages) > 0 {
		t.Errorf("the cache evicted %d pages of the refused graph, expected 0", len(file.pages))
	}
}

func TestJoinReadsFewPagesOfAnEvictedGraph(t *testing.T) {
	f := newFixture(t)
	f.sendJoins(20_000, 10)
	file, cache := enablePaging(f.Graph, 1<<20)
	for range 20 {
		cache.Sweep(2048)
	}
	if f.send(join(nonMember)); file.readCount == 0 || file.readCount > 40 {
		t.Errorf("a join read %d of %d pages, expected 1 to 40", file.readCount, len(file.pages))
	}
	t.Logf("a join read %d of %d pages", file.readCount, len(file.pages))
}

func TestLongestKeyNameFitsInAPage(t *testing.T) {
	userID := strings.Repeat("u", limits.MaxUserIDSize)
	if size := len(formatRemovalKey(userID, userID)); size > paged.PageSize {
		t.Errorf("a key name can have %d bytes, expected at most %d", size, paged.PageSize)
	}
}
