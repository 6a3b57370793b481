package edge

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runLargeCall gives test one local sender in a call of 2,000, and a function that adds a remote listener.
func runLargeCall(t *testing.T, test func(c *testCall, sender *testDevice, addJoiner func())) {
	runCall(t, 0, func(c *testCall) {
		sender := c.addDevice("a")
		addJoiners := func(count int) {
			update := &pb.RoomUpdate{}
			for range count {
				update.Entries = append(update.Entries, c.newDevice("b", false).entry)
			}
			c.servers["a"].applyUpdate(update)
		}
		addJoiners(1999)
		time.Sleep(time.Second)
		test(c, sender, func() { addJoiners(1) })
	})
}

func TestEntryOfAJoinerWaitsForNoRoundOfTheWholeCall(t *testing.T) {
	runLargeCall(t, func(c *testCall, sender *testDevice, addJoiner func()) {
		for index := range 200 {
			addJoiner()
			if count := len(sender.waitForView(time.Millisecond).members); count != len(c.devices) {
				c.Fatalf("1 ms after join %d the sender has %d members, expected %d", index, count, len(c.devices))
			}
			time.Sleep(maxRoundInterval * time.Duration(index%2)) // They come in pairs.
		}
	})
}

func TestFastSeriesOfJoinsSharesRounds(t *testing.T) {
	runLargeCall(t, func(c *testCall, sender *testDevice, addJoiner func()) {
		earlierCount := len(sender.getView().frames)
		for range 1000 {
			addJoiner()
			time.Sleep(2 * time.Millisecond)
		}
		if count, limit := len(sender.getView().frames)-earlierCount, int(2*time.Second/maxRoundInterval)+2*promptJoinBurst; count > limit {
			c.Errorf("1,000 joins in 2 s caused %d writes to a sender, expected at most %d", count, limit)
		}
	})
}

func TestOnlyALateFirstKeyGetsARoundOfItsOwn(t *testing.T) {
	for keyDelay, isPrompt := range map[time.Duration]bool{maxRoundInterval / 2: false, lateKeyRoundCount * maxRoundInterval: true} {
		t.Run(keyDelay.String(), func(t *testing.T) {
			runLargeCall(t, func(c *testCall, member *testDevice, addJoiner func()) {
				joiner := c.newDevice("a", true)
				c.servers["a"].applyUpdate(&pb.RoomUpdate{Entries: []*pb.RoomEntry{joiner.entry}})
				joiner.connect(false)
				time.Sleep(keyDelay - time.Millisecond)
				addJoiner() // Its round starts a new interval.
				time.Sleep(time.Millisecond)
				joiner.sendBundle(1<<16, 1, member)
				if keys := member.waitForView(time.Millisecond).keys; (len(keys) == 1) != isPrompt {
					c.Errorf("1 ms after the bundle the member has the keys %v, expected isPrompt %t", keys, isPrompt)
				}
				if keys := member.waitForView(maxRoundInterval).keys; len(keys) != 1 {
					c.Errorf("after a round the member has the keys %v, expected one", keys)
				}
			})
		})
	}
}
