package simulation

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// phoneLatency gives the round trip of 80 ms.
const phoneLatency = 40 * time.Millisecond

// startPhone returns a device on nodeIndex, and the number of TCP connections that it has opened.
func (f *nodeFixture) startPhone(nodeIndex int, id string) (*device, *atomic.Int32) {
	connectionCount := new(atomic.Int32)
	return f.startDevice(deviceOptions{nodeIndex: nodeIndex, id: id, latency: phoneLatency, wrapConnection: func(opened net.Conn) net.Conn {
		connectionCount.Add(1)
		return opened
	}}), connectionCount
}

// P8. Each device is in another phase of its keep-alives and heartbeats, and the last ones are still joining.
func TestDevicesOfALostFollowerAreServedWithinTwoSeconds(t *testing.T) {
	faults := map[string]func(*nodeFixture, *Server){
		"power loss": func(_ *nodeFixture, node *Server) { node.CutPower() },
		"crash":      func(_ *nodeFixture, node *Server) { node.Crash() },
		"pause":      func(f *nodeFixture, node *Server) { f.requireNoError(node.Pause()) },
	}
	for name, injectFault := range faults {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					random := rand.New(rand.NewPCG(seed, 0))
					var members []*device
					for index := range 10 {
						member, _ := f.startPhone(1, fmt.Sprint("phone", index))
						members = append(members, member)
						time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					}
					time.Sleep(time.Second + time.Duration(random.Int64N(int64(limits.KeepAliveInterval))))
					injectFault(f, f.nodes[1])
					// Its join is complete only with the key of each device that has moved.
					joiner := f.startDevice(deviceOptions{nodeIndex: 2, id: "joiner"})
					f.waitUntil(2*time.Second, verifyDevices(append(members, joiner)...))
					f.requireSameMembership(members...)
				})
			})
		}
	}
}

func TestHeartbeatsCauseNoDialAndDoNotHideABrokenUplink(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		member, connectionCount := f.startPhone(1, "phone")
		time.Sleep(20 * time.Second)
		if count := connectionCount.Load(); count != 1 {
			f.Fatalf("the device opened %d connections without a fault, expected 1", count)
		}
		f.Network.CutOneWay(member.hostName, f.nodes[1].Name)
		time.Sleep(7 * time.Second)
		if count := connectionCount.Load(); count != 2 {
			f.Errorf("the device opened %d connections by 7 s after the cut, expected 2", count)
		}
	})
}
