package room

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const serverCount = 40

func formatUserID(number int) string {
	return fmt.Sprintf("@user%05d:server%02d.example", number, number%serverCount)
}

// sendConcurrently adds count events. The author of each has not yet received the latest lag/2 to
// lag events, which keeps about 3/4 of lag heads open.
func (f *fixture) sendConcurrently(count, lag int, createBody func(int) *pb.Event) {
	random := rand.New(rand.NewPCG(1, 2))
	views := [][]event.ID{f.GetHeads()}
	for i := range count {
		view := views[max(0, len(views)-1-lag/2-random.IntN(lag/2+1))]
		f.sendAt(setTimestamp(createBody(i), int64(len(f.events))), view...)
		views = append(views, f.GetHeads())
	}
}

func (f *fixture) sendJoins(count, lag int) {
	f.sendConcurrently(count, lag, func(i int) *pb.Event { return join(formatUserID(i)) })
}

func (f *fixture) sendJoinsAndBans(count, lag int) {
	f.sendConcurrently(count, lag, func(i int) *pb.Event {
		if i%20 == 19 {
			return ban(moderator, formatUserID(i/2))
		}
		return join(formatUserID(i))
	})
}

// sendChain adds a linear fork, in which every banInterval-th event bans an earlier user.
func (f *fixture) sendChain(parents []event.ID, firstUser, count, banInterval int) {
	for i := range count {
		body := join(formatUserID(firstUser + i))
		if i%banInterval == banInterval-1 {
			body = ban(moderator, formatUserID((firstUser+i)%10_000))
		}
		parents = []event.ID{f.sendAt(setTimestamp(body, int64(len(f.events))), parents...)}
	}
}

// measureTail reports the time per Add of the events from index first on.
func measureTail(b *testing.B, f *fixture, first int) {
	for b.Loop() {
		b.StopTimer()
		graph := replayGraph(b, f.events[:max(first, 1)])
		b.StartTimer()
		for _, added := range f.events[first:] {
			if result, err := graph.Add(added); err != nil || result.Rejection != nil {
				b.Fatal(err, result.Rejection)
			}
		}
		if !slices.Equal(graph.GetHeads(), f.GetHeads()) || !slices.Equal(graph.ListServers(), f.ListServers()) {
			b.Fatal("the replay has other heads or servers")
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*(len(f.events)-first)), "ns/event")
	b.ReportMetric(float64(len(f.heads)), "heads")
}

func BenchmarkJoins(b *testing.B) {
	for _, shape := range []struct{ count, lag int }{{10_000, 0}, {1_000, 40}, {10_000, 40}, {100_000, 40}} {
		b.Run(fmt.Sprintf("users=%d/lag=%d", shape.count, shape.lag), func(b *testing.B) {
			f := newFixture(b)
			f.sendJoins(shape.count, shape.lag)
			measureTail(b, f, 0)
		})
	}
}

func BenchmarkJoinsAndBans(b *testing.B) {
	f := newFixture(b)
	f.sendJoinsAndBans(10_000, 40)
	measureTail(b, f, 0)
}

// BenchmarkPartition times the arrival of the other side's events in a room of 10,000 users.
func BenchmarkPartition(b *testing.B) {
	for _, shape := range []struct{ count, banInterval int }{{500, 5}, {5_000, 10_000}} {
		b.Run(fmt.Sprintf("events=%d/bans=%d", shape.count, shape.count/shape.banInterval), func(b *testing.B) {
			f := newFixture(b)
			f.sendJoins(10_000, 0)
			base := f.GetHeads()
			f.sendChain(base, 10_000, shape.count, shape.banInterval)
			first := len(f.events)
			f.sendChain(base, 25_000, shape.count, shape.banInterval)
			measureTail(b, f, first)
		})
	}
}

// BenchmarkHeadFlood times 2,048 events that all have the same parent.
func BenchmarkHeadFlood(b *testing.B) {
	for _, membership := range []pb.RoomMembership{membershipJoin, membershipInvite} {
		b.Run(membership.String(), func(b *testing.B) {
			f := newFixture(b)
			base := f.GetHeads()
			for i := range 32 * limits.MaxControlParentCount {
				body := join(formatUserID(i))
				if membership == membershipInvite {
					body = invite(member, formatUserID(i))
				}
				f.sendAt(body, base...)
			}
			measureTail(b, f, 0)
		})
	}
}

// BenchmarkMemory reports the live heap of graphs whose decoded events have been collected.
func BenchmarkMemory(b *testing.B) {
	readLiveBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	for _, shape := range []struct{ roomCount, joinCount, lag int }{{1, 15_000, 0}, {1, 15_000, 40}, {1_000, 9, 2}} {
		b.Run(fmt.Sprintf("joins=%d/lag=%d", shape.joinCount, shape.lag), func(b *testing.B) {
			var liveBytes int64
			for b.Loop() {
				graphs := make([]*Graph, shape.roomCount)
				before := readLiveBytes()
				for i := range graphs {
					f := newFixture(b)
					f.sendJoins(shape.joinCount, shape.lag)
					graphs[i] = f.Graph
				}
				liveBytes = (readLiveBytes() - before) / int64(len(graphs))
				b.ReportMetric(float64(liveBytes)/float64(graphs[0].nodes.Len()), "B/event")
			}
			b.ReportMetric(float64(liveBytes), "B/room")
		})
	}
}

var longForkLength = flag.Int("fork-length", 1<<17, "the number of events in BenchmarkLongFork")

// BenchmarkLongFork adds an event at the oldest parents of a paged room of bans, the costliest events to
// replay. It reports the longest time between two calls of Yield, and the peak of the live heap.
func BenchmarkLongFork(b *testing.B) {
	opened := must(store.Open(store.Options{Directory: b.TempDir()}))
	defer opened.Close()
	f := newFixture(b)
	f.EnablePaging(paged.NewCache(opened.GetPageFile(), 1, 256<<20/paged.PageSize))
	base, eventCount := slices.Clone(f.heads), 0
	insertBan := func(parents []nodeIndex) {
		eventCount++
		target := fmt.Sprintf("@user%d:b", eventCount)
		f.insert(sha256.Sum256([]byte(target)), 0, describeBody(ban(moderator, target)), slices.Clone(parents))
	}
	for range *longForkLength {
		insertBan(f.heads)
	}
	var longestGap time.Duration
	var peakSize uint64
	yieldedAt, sample := time.Now(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	f.Yield = func() {
		metrics.Read(sample)
		longestGap, peakSize, yieldedAt = max(longestGap, time.Since(yieldedAt)), max(peakSize, sample[0].Value.Uint64()), time.Now()
	}
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	for b.Loop() {
		insertBan(base)
		f.Yield()
	}
	b.ReportMetric(float64(longestGap.Milliseconds()), "ms/hold")
	b.ReportMetric(float64(peakSize>>20), "MiB")
}
