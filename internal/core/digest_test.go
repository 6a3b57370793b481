package core

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/stream"
)

// Server m signs a second event under its first number, so that hashing its stream again takes 6 s.
func TestStaleDigestOfOneOriginDelaysNoOtherWork(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a := f.servers["a"]
		slow := a.restartWithSlowClock()
		roomID, _ := f.startCall([]string{"a", "m", "b"})
		forker := f.servers["m"].newForger(roomID)
		f.muteServer("a")
		must(0, f.injectEvents("m", "a", roomID, forker.signChain(2000, a.listHeads(roomID)...)...))
		forker.sequence = 0
		fork := forker.signJoins(1, a.listHeads(roomID)...)
		backlog := f.servers["b"].newForger(roomID).signChain(150, fork[0].ID)
		expectedCount := a.countMembers(roomID) + 1 + len(backlog)
		must(0, f.injectEvents("b", "a", roomID, backlog...))

		slow.step.Store(int64(time.Millisecond))
		must(0, f.injectEvents("m", "a", roomID, fork...))
		honest := inspectRoom(a, roomID, func(r *rooms.Room) *stream.Position {
			position := r.FindOrigin("b").Streams[0]
			position.Digest, position.Hashed = stream.Digest{}, 0
			return position
		})
		time.Sleep(time.Second)
		if count := a.countMembers(roomID); count != expectedCount {
			t.Errorf("the room has %d members, expected %d", count, expectedCount)
		}
		if inspectRoom(a, roomID, func(*rooms.Room) bool { return honest.IsDigestStale() }) {
			t.Error("the digest of server b is still stale")
		}
	})
}

// Server b is ahead in the continued control stream, with other events under the number of the ban.
func TestBanInAForkedControlStreamReachesAPeerThatIsAhead(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, devices := f.startCall(abc[:2])
		a := f.servers["a"]
		f.servers["b"].join("banned", roomID)
		a.writeAsRuns(roomID, stream.ReuseThreshold)
		backup := a.copyDisk()
		resumeAndBan := func(userIDs ...string) {
			devices[0].connect(true)
			time.Sleep(2 * limits.ResumeGrace)
			for _, userID := range userIDs {
				must(a.engine.ChangeMember(context.Background(), roomID, "@owner:a", userID, requests.ActionBan, ""))
			}
			time.Sleep(time.Second)
		}
		a.restartWithStreamIndex(0)
		resumeAndBan("@lost1:b", "@lost2:b", "@lost3:b")
		a.crash()
		a.disk = backup
		a.restartWithStreamIndex(0)
		a.isolate()
		resumeAndBan("@banned:b")

		f.connect("a", "b")
		time.Sleep(5 * time.Second)
		f.expectRoster(roomID, abc[:2], "@u:a", "@u:b")
		f.expectSameView(devices...)
	})
}
