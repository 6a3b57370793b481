package simulation

import (
	"slices"
	"testing"
	"time"
)

// P2: waiting handshakes prolong the grace period after a restart, but no stay beyond 60 s.
func TestOverloadAfterARestartKeepsNoSilentDevice(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.limitPacketBudget(200)
		observers := []*device{f.join(serverA, "local"), f.join(serverB, "remote")}
		if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
			f.Fatalf("the join got %v", refusal)
		}
		deadline := time.Now().Add(time.Minute)
		time.Sleep(19 * time.Second)
		f.restartServer(serverA, func(*Server) error { time.Sleep(25 * time.Second); return nil })
		f.dialUntil(deadline, 500)
		defer time.Sleep(10 * time.Second) // The last dials must end.
		time.Sleep(time.Until(deadline))
		for index, observer := range observers {
			deviceIDs, err := f.readRoster(observer)
			f.requireNoError(err)
			if slices.Contains(deviceIDs, "silent") {
				f.Errorf("the roster on server %d has the silent device after 60 s", index)
			}
		}
	})
}
