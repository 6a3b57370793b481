package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/test/slow"
)

var pastAttendeeCount = flag.Int("past-attendee-count", 15_000, "past attendees of the room in which a server's first join is timed")

// thinLinkBytesPerSecond is 3.3 Mbit/s, which P5 requires for a hall of 2,000 senders.
const thinLinkBytesPerSecond = 3_300_000 / 8

// addPastAttendees has users of serverA and serverB, two to one, join the call and hang up.
func (f *fixture) addPastAttendees(attendeeCount int) {
	var group errgroup.Group
	group.SetLimit(8)
	for index := range attendeeCount {
		group.Go(func() error {
			return driver.AttendCall(f.Context(), f.Federation, []int{serverA, serverA, serverB}[index%3], fmt.Sprint("past", index), f.roomID)
		})
	}
	f.requireNoError(group.Wait())
}

// timeFirstJoin returns how long the first user of serverC takes over a thin link until it and a call of two decrypt each other.
func (f *fixture) timeFirstJoin() time.Duration {
	first, second := f.join(serverA, "first"), f.join(serverB, "second")
	time.Sleep(15 * time.Second)
	f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: thinLinkBytesPerSecond})
	startedAt := time.Now()
	members := []*device{first, second, f.startDevice(deviceOptions{server: serverC, id: "newcomer"})}
	for verifyMedia(members, members) != nil && time.Since(startedAt) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	duration := time.Since(startedAt)
	f.Logf("the first join took %v with %d past attendees", duration, *pastAttendeeCount)
	// The past attendees' events follow in the background.
	f.requireThroughout(20*time.Second, func() error { return verifyMedia(members, members) })
	return duration
}

// P5. A room of version 3 has a join of each past attendee, all of which a server fetches before its first user joins.
func TestFirstJoinOfAServerAfterManyPastAttendees(t *testing.T) {
	slow.SkipIfShort(t)
	for roomVersion, limit := range map[uint32]time.Duration{event.RoomVersion3: 10 * time.Second, event.RoomVersion4: time.Second} {
		t.Run(fmt.Sprint("version=", roomVersion), func(t *testing.T) {
			simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip, MinimumRoomVersion: roomVersion}, func(f *fixture) {
				f.createRoom()
				f.addPastAttendees(*pastAttendeeCount)
				if duration := f.timeFirstJoin(); duration > limit {
					f.Errorf("the first join took %v, expected at most %v", duration, limit)
				}
			})
		})
	}
}
