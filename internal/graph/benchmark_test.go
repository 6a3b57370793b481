package graph

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/paged"
	"github.com/rollcall/rollcall/internal/room"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// newConcurrentJoins has 25 servers write joins at once, each on top of the previous 25.
func newConcurrentJoins(joinCount int) *controlHistory {
	const serverCount = 25
	h, head := newControlHistory()
	for parents := []event.ID{head}; len(h.events) < joinCount; {
		var heads []event.ID
		for serverIndex := range serverCount {
			userID := fmt.Sprintf("@user%d:s%d", len(h.events), serverIndex)
			heads = append(heads, h.appendMember(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, parents...))
		}
		parents = heads
	}
	return h
}

// BenchmarkAttachJoins adds 2,000 joins as a participant gets them, and as an entrant does. Each has its own iteration.
func BenchmarkAttachJoins(b *testing.B) {
	h := newConcurrentJoins(2000)
	byOrigin := slices.SortedStableFunc(slices.Values(h.events), func(first, second *event.Event) int { return cmp.Compare(first.Stream.Origin, second.Stream.Origin) })
	for name, test := range map[string]struct {
		events             []*event.Event
		maxInlineUnitCount int
	}{"in order": {h.events, math.MaxInt}, "by origin": {byOrigin, math.MaxInt}, "as a large room": {h.events, 1}} {
		b.Run(name, func(b *testing.B) {
			o := newTestOwner(b, func(tuning *Tuning, _ paged.File) { tuning.MaxInlineUnitCount = test.maxInlineUnitCount })
			for b.Loop() {
				g := o.openGraph(h.roomID)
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
	for name, h := range map[string]*controlHistory{"2000 joins": newConcurrentJoins(2000), "20000 joins": newConcurrentJoins(20_000), "fork of 10000": newForkedHistory(5000)} {
		b.Run(name, func(b *testing.B) {
			o := newTestOwner(b, nil)
			h.storeEvents(o.store)
			for b.Loop() {
				g := o.loadByJob(h.roomID)
				o.runIteration(func() { g.Close() })
			}
		})
	}
}

// BenchmarkIterationDuringAResolution reports how long a read of a graph waits for its job.
func BenchmarkIterationDuringAResolution(b *testing.B) {
	o, h := newTestOwner(b, func(tuning *Tuning, _ paged.File) { tuning.MaxInlineTime = 0 }), newMergeHistory(20_000)
	h.storeEvents(o.store)
	g := o.openGraph(h.roomID)
	o.runIteration(func() {
		for _, added := range h.events {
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
	h.appendMember("@moderator:a", "@moderator:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, head)
	g, attachedCount := o.openGraph(h.roomID), len(h.events)
	o.addEvents(g, h.events...)
	h.appendEvent(newPromotion("@creator:a", "@moderator:a"), event.ID{})
	for range eventCount - 1 {
		h.appendEvent(newPromotion("@moderator:a", "@moderator:a"), event.ID{})
	}
	h.appendMember("@moderator:a", "@u:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, event.ID{})
	set := g.exclusions.ensureSet(store.ProofSource{ServerName: "a"})
	for index := attachedCount; index < len(h.events); index++ {
		authIDs := make([][]byte, room.AuthRoleCount)
		authIDs[room.RolePromotion] = h.events[index-1].ID[:]
		set.addEvent(h.events[index], index == len(h.events)-1, authIDs)
	}
	for b.Loop() {
		o.runIteration(func() { g.acquire(); set.scheduleReview() })
		o.jobs.Wait()
	}
	if g.exclusions.applied == nil {
		b.Fatal("the ban does not apply")
	}
}
