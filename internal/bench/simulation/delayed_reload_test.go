package simulation

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// R9: the Leave of the reload is lost, so the second tab replaces a live membership, which leaves no Expiry.
func TestRejoinOfAReloadFollowsOnlyAnEarlierJoinOfAnotherTab(t *testing.T) {
	for name, test := range map[string]struct{ isDelayed, isRestarted bool }{
		"delayed reload":               {isDelayed: true},
		"delayed reload and power cut": {isDelayed: true, isRestarted: true},
		"later reload":                 {},
		"later reload and power cut":   {isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				newDatedJoin := func(keyNumber int, decidedAt time.Time) *pb.ClientMessage {
					message := f.newJoin(keyNumber)
					message.GetJoin().AgeMs, message.GetJoin().DecidedAtUs = uint32(time.Since(decidedAt).Milliseconds()+1), decidedAt.UnixMicro()
					return message
				}
				if refusal := f.connectRawDevice(serverB, "a").request(newDatedJoin(1, time.Now())); refusal != nil {
					f.Fatal(refusal)
				}
				time.Sleep(time.Second)
				reloadedAt := time.Now()
				time.Sleep(time.Second)
				f.startSecondTab().hangUp()
				if test.isRestarted {
					f.restartServer(serverB, nil)
				}
				time.Sleep(5 * time.Second)
				expectedCount := 2
				if !test.isDelayed {
					reloadedAt, expectedCount = time.Now(), 3
				}
				rejoin := newDatedJoin(2, reloadedAt)
				rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
				f.requireNoError(f.connectRawDevice(serverB, "a").send(rejoin))
				time.Sleep(3 * time.Second)
				if entryCounts, _ := f.countCallEvents(); entryCounts["a"] != expectedCount {
					f.Errorf("device a has %d entries, expected %d", entryCounts["a"], expectedCount)
				}
			})
		})
	}
}

// The device's wall clock steps back after the join, and forward during the reload's dial, which inflates age_ms.
func TestRejoinOfAReloadFollowsItsOwnMembershipDespiteClockSteps(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		join := f.newJoin(1)
		join.GetJoin().AgeMs, join.GetJoin().DecidedAtUs = 1, time.Now().UnixMicro()
		page := f.connectRawDevice(serverB, "a")
		if refusal := page.request(join); refusal != nil {
			f.Fatal(refusal)
		}
		time.Sleep(time.Second)
		leave := f.newLeave(1)
		leave.GetLeave().MayRejoin = true
		f.requireNoError(page.send(leave))
		time.Sleep(time.Second)
		rejoin := f.newJoin(2)
		rejoin.GetJoin().IsRejoin, rejoin.GetJoin().PreviousPublicKey = true, newPublicKey(1)
		rejoin.GetJoin().AgeMs, rejoin.GetJoin().MinAgeMs, rejoin.GetJoin().DecidedAtUs = 60_000, 1, time.Now().Add(-time.Minute).UnixMicro()
		f.requireNoError(f.connectRawDevice(serverB, "a").send(rejoin))
		time.Sleep(3 * time.Second)
		if entryCounts, _ := f.countCallEvents(); entryCounts["a"] != 2 {
			f.Errorf("device a has %d entries, expected 2", entryCounts["a"])
		}
	})
}
