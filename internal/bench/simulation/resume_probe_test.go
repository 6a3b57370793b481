package simulation

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// P2: after a restart, health checks carry the mark of another device.
func TestProbesKeepNoOtherSilentDevice(t *testing.T) {
	for name, interruptServer := range map[string]func(*fixture){
		"restart": outages["restart"],
		"pause":   func(f *fixture) { f.pauseServer(serverA, 1200*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 2, func(f *fixture) {
				observer := f.join(serverB, "observer")
				var mark atomic.Value
				f.startDevice(deviceOptions{id: "prober", wrapConnection: func(connection net.Conn) net.Conn {
					return &probingConnection{Conn: connection, probe: func(sent string) { mark.Store(sent) }}
				}}).waitJoined()
				f.restartServer(serverA, nil) // Only a redial has a mark.
				time.Sleep(10 * time.Second)
				if refusal := f.connectRawDevice(serverA, "silent").request(f.newJoin(1)); refusal != nil {
					f.Fatalf("the join got %v", refusal)
				}
				deadline := time.Now().Add(30 * time.Second)
				time.Sleep(18 * time.Second)
				interruptServer(f)
				for time.Until(deadline) > time.Second {
					time.Sleep(500 * time.Millisecond)
					f.probeServer(f.Network.GetHost(apiHostName), mark.Load().(string))
				}
				if mark.Load() == "" {
					f.Fatal("the redial has no resume mark")
				}
				time.Sleep(time.Until(deadline))
				deviceIDs, err := f.readRoster(observer)
				f.requireNoError(err)
				if slices.Contains(deviceIDs, "silent") {
					f.Error("the roster has the silent device after 30 s")
				}
			})
		})
	}
}
