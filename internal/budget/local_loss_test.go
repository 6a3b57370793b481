package budget

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestPacketsThatTheHostDropsItselfCountAsLost(t *testing.T) {
	b := New(Options{Clock: clock.NewRuntime()})
	for index := range 100 {
		b.ObserveWrite(fmt.Sprint(index), &countingSocket{tcp.Counters{IsRefusedLocally: index%5 == 0}}, clock.Epoch)
	}
	if share := b.losses.measureLoss(clock.Epoch.Add(lossDelay)); share == 0 {
		t.Error("the loss share is 0, expected the fifth of the sockets that could not send to count")
	}
}
