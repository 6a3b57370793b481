//go:build knownissues

package simulation

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// P2: the server restarts late in a device's lease, and then gets only health checks with that device's mark.
func TestOwnProbesKeepNoDeviceBeyondMaxSilence(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		observer := f.join(serverB, "observer")
		var mark atomic.Value
		silent := f.startDevice(deviceOptions{id: "silent", wrapConnection: func(connection net.Conn) net.Conn {
			return &probingConnection{Conn: connection, probe: func(sent string) { mark.Store(sent) }}
		}}).waitJoined()
		silent.host.Crash()
		time.Sleep(2 * time.Second) // Only a redial has a mark.
		if mark.Load() == "" {
			f.Fatal("the redial has no resume mark")
		}
		silent.Close()
		deadline := time.Now().Add(limits.MaxSilence)
		time.Sleep(17500 * time.Millisecond)
		f.restartServer(serverA, nil)
		for time.Until(deadline) > time.Second {
			time.Sleep(500 * time.Millisecond)
			f.probeServer(f.Network.GetHost(apiHostName), mark.Load().(string))
		}
		time.Sleep(time.Until(deadline))
		deviceIDs, err := f.readRoster(observer)
		f.requireNoError(err)
		if slices.Contains(deviceIDs, "silent") {
			f.Errorf("the roster has the silent device after %v", limits.MaxSilence)
		}
	})
}
