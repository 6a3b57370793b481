package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// P2: another account dials above its connection limit after a restart.
func TestRefusedHelloKeepsNoSilentDevice(t *testing.T) {
	for _, refusalCount := range []int{0, 16} {
		t.Run(fmt.Sprint(refusalCount, " refusals"), func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				observer := f.join(serverB, "observer")
				time.Sleep(10 * time.Second)
				if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				deadline := time.Now().Add(30 * time.Second)
				time.Sleep(19 * time.Second)
				f.restartServer(serverA, nil)
				f.reachConnectionLimit()
				for range refusalCount {
					f.sendBareHello()
					time.Sleep(400 * time.Millisecond)
				}
				time.Sleep(time.Until(deadline))
				deviceIDs, err := f.readRoster(observer)
				f.requireNoError(err)
				if slices.Contains(deviceIDs, "silent") {
					f.Errorf("with refusalCount=%d, the roster has the silent device after 30 s", refusalCount)
				}
			})
		})
	}
}
