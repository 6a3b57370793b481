package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const joinersHostName = "joiners"

// limitPacketBudget restarts server A with max_packets_per_second set.
func (f *fixture) limitPacketBudget(packetsPerSecond int) {
	f.Servers[serverA].identity.Config.Limits.MaxPacketsPerSecond = packetsPerSecond
	f.restartServer(serverA, nil)
	time.Sleep(limits.GracePeriod)
}

// dialUntil starts dialerCount goroutines that dial server A without a resume mark or a backoff.
func (f *fixture) dialUntil(endsAt time.Time, dialerCount int) {
	joiners := f.Network.GetHost(joinersHostName)
	for range dialerCount {
		go func() {
			for ; time.Now().Before(endsAt) && f.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				if socket, err := f.dialWebSocket(joiners, serverA); err == nil {
					closeSocket(socket)
				}
			}
		}()
	}
}

// verifyUnmarkedResumesInAnOverload breaks the connections of devices whose proxies dial without a resume mark, like a browser
// without a wildcard domain. With an empty hostName, each has its own address. The joiners begin in waveCount waves, 1 s apart.
func (f *fixture) verifyUnmarkedResumesInAnOverload(hostName string, waveCount int) {
	f.limitPacketBudget(200)
	var members []*device
	var isOverloaded atomic.Bool
	for index := range 100 {
		var hasReconnected atomic.Bool
		endOneConnection := func(*pb.ServerFrame) bool { return !isOverloaded.Load() || hasReconnected.Swap(true) }
		options := deviceOptions{id: fmt.Sprint("member", index), hostName: hostName, isListener: true, filterFrame: endOneConnection}
		members = append(members, f.startDevice(options).waitJoined())
	}
	endsAt := time.Now().Add(45 * time.Second)
	for index := range waveCount {
		time.AfterFunc(time.Duration(index)*time.Second, func() { f.dialUntil(endsAt, 2000/waveCount) })
	}
	time.Sleep(8 * time.Second)
	isOverloaded.Store(true)
	time.Sleep(time.Until(endsAt) + 15*time.Second)
	f.requireSameMembership(members...)
}

// P6.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipInAnOverload(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload("", 1) })
}

// P6: the resumes overtake the joiners that have waited for 3 s.
func TestDeviceWithoutAResumeMarkKeepsItsMembershipInOneWaveOfJoiners(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 1, func(f *fixture) { f.verifyUnmarkedResumesInAnOverload(joinersHostName, 1) })
}
