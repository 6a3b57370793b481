package graph

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph/graphtest"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newConcurrentJoins has 25 servers write joins at once, each on top of the previous 25.
func newConcurrentJoins(joinCount int) *graphtest.History {
	const serverCount = 25
	h, head := newControlHistory()
	for parents := []event.ID{head}; len(h.Events) < joinCount; {
		var heads []event.ID
		for serverIndex := range serverCount {
			userID := fmt.Sprintf("@user%d:s%d", len(h.Events), serverIndex)
			heads = append(heads, h.AppendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, parents...))
		}
		parents = heads
	}
	return h
}

// BenchmarkAttachJoins adds 2,000 joins as a participant gets them, and as an entrant does. Each has its own iteration.
func BenchmarkAttachJoins(b *testing.B) {
	h := newConcurrentJoins(2000)
	byOrigin := slices.SortedStableFunc(slices.Values(h.Events), func(first, second *event.Event) int { return cmp.Compare(first.Stream.Origin, second.Stream.Origin) })
	for name, test := range map[string]struct {
		events             []*event.Event
		maxInlineUnitCount int
	}{"in order": {h.Events, math.MaxInt}, "by origin": {byOrigin, math.MaxInt}, "as a large room": {h.Events, 1}} {
		b.Run(name, func(b *testing.B) {
			o := newTestOwner(b, func(tuning *Tuning, _ paged.File) { tuning.MaxInlineUnitCount = test.maxInlineUnitCount })
			for b.Loop() {
				g := o.openGraph(h.RoomID)
				for _, added := range test.events {
					o.runIteration(func() { g.Add(added, FromPeer); g.TakeUpdate() })
				}
				o.runIteration(func() {
					if g.Close() {
						b.Fatal("events wait, expected none")
					}
				})
			}
		})
	}
}

func BenchmarkLoad(b *testing.B) {
	for name, h := range map[string]*graphtest.History{"2000 joins": newConcurrentJoins(2000), "20000 joins": newConcurrentJoins(20_000), "fork of 10000": newForkedHistory(5000)} {
		b.Run(name, func(b *testing.B) {
			o := newTestOwner(b, nil)
			h.StoreEvents(o.store)
			for b.Loop() {
				g := o.loadByJob(h.RoomID)
				o.runIteration(func() { g.Close() })
			}
		})
	}
}

// BenchmarkIterationDuringAResolution reports how long a read of a graph waits for its job.
func BenchmarkIterationDuringAResolution(b *testing.B) {
	o, h := newTestOwner(b, func(tuning *Tuning, _ paged.File) { tuning.MaxInlineTime = 0 }), newMergeHistory(20_000)
	h.StoreEvents(o.store)
	g := o.openGraph(h.RoomID)
	o.runIteration(func() {
		for _, added := range h.Events {
			g.Add(added, FromPeer)
		}
	})
	time.Sleep(time.Second)
	for b.Loop() {
		o.runIteration(func() {
			if !g.HasWork() {
				b.Fatal("the graph is idle, expected a resolution")
			}
		})
	}
}

// BenchmarkReview replays a proof of 10,000 events.
func BenchmarkReview(b *testing.B) {
	const eventCount = 10_000
	o := newTestOwner(b, nil)
	h, head := newControlHistory()
	h.AppendMember("@moderator:a", "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	g, attachedCount := o.openGraph(h.RoomID), len(h.Events)
	o.addEvents(g, h.Events...)
	h.AppendEvent(newPromotion("@creator:a", "@moderator:a"), event.ID{})
	for range eventCount - 1 {
		h.AppendEvent(newPromotion("@moderator:a", "@moderator:a"), event.ID{})
	}
	h.AppendMember("@moderator:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, event.ID{})
	set := g.exclusions.ensureSet(store.ProofSource{ServerName: "a"})
	for index := attachedCount; index < len(h.Events); index++ {
		authIDs := make([][]byte, room.AuthRoleCount)
		authIDs[room.RolePromotion] = h.Events[index-1].ID[:]
		set.addEvent(h.Events[index], index == len(h.Events)-1, authIDs)
	}
	for b.Loop() {
		o.runIteration(func() { g.acquire(); set.scheduleReview() })
		o.jobs.Wait()
	}
	if g.exclusions.applied == nil {
		b.Fatal("the ban does not apply")
	}
}
