package gateway

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// isConnectionAccepted sends Hello as the user alice, with pipelined in the same frame.
func (h *harness) isConnectionAccepted(pipelined ...*pb.ClientMessage) bool {
	h.Helper()
	d := h.dial(binarySubprotocol)
	d.send(append([]*pb.ClientMessage{newHello(h.issueToken("alice", time.Hour), "phone")}, pipelined...)...)
	answer := d.receiveMessage()
	if answer.GetWelcome() == nil && answer.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
		h.Fatalf("the answer to Hello is %v", answer)
	}
	synctest.Wait()
	return answer.GetWelcome() != nil
}

func TestConnectionLimitLeavesRoomForAResumeOfEachMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) { o.Config.Limits.MaxConnectionsPerUser, o.Config.Limits.MaxDevicesPerUser = 2, 2 })
		for index, test := range []struct{ isResume, expected bool }{{false, true}, {false, true}, {false, false}, {true, true}, {true, true}, {true, false}} {
			if actual := h.isConnectionAccepted(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: test.isResume}}}); actual != test.expected {
				t.Errorf("connection %d with is_resume %v: accepted is %v", index, test.isResume, actual)
			}
		}
	})
}

// startNodes returns the gateways of three nodes, by address.
func startNodes(t *testing.T, changeLimits func(*config.Limits)) map[string]*harness {
	all, harnesses := map[string]*fakeNodes{"node0:1": newFakeNodes(), "node1:1": newFakeNodes(), "node2:1": newFakeNodes()}, map[string]*harness{}
	for address, nodes := range all {
		nodes.others = maps.Clone(all)
		delete(nodes.others, address)
		harnesses[address] = startHarness(t, func(o *Options) { o.Nodes = nodes; changeLimits(&o.Config.Limits) })
	}
	return harnesses
}

func TestConnectionLimitCountsEveryNode(t *testing.T) {
	const limit = 8
	for _, order := range []string{"012012012012", "000000000000", "000000001212", "001111122222", "000112222222"} {
		synctest.Test(t, func(t *testing.T) {
			harnesses := startNodes(t, func(bounds *config.Limits) { bounds.MaxConnectionsPerUser = limit })
			for index, node := range order {
				if isAccepted := harnesses[fmt.Sprintf("node%c:1", node)].isConnectionAccepted(); isAccepted != (index < limit) {
					t.Errorf("order %s: connection %d has accepted %v", order, index, isAccepted)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestLargeFramesOfOneAccountWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = maxAccountFrameMemory / limits.MaxClientFrameSize
		h := startHarness(t)
		// The network has no buffers, so a write returns only when the gateway has read it.
		startFrame := func(d *device, bufferedCount *atomic.Int32) {
			frame, err := d.conn.Writer(t.Context(), websocket.MessageBinary)
			checkNoError(t, err)
			go func() {
				if _, err := frame.Write(make([]byte, limits.MaxClientFrameSize/2)); err == nil {
					bufferedCount.Add(1)
				}
			}()
			synctest.Wait()
		}
		var devices []*device
		var ownCount, otherCount atomic.Int32
		for index := range 2 * expected {
			devices = append(devices, h.connect(binarySubprotocol, fmt.Sprint(index)))
			startFrame(devices[index], &ownCount)
		}
		h.connect(binarySubprotocol, "small").checkKeepAlive()
		other := h.dial(binarySubprotocol)
		other.send(newHello(h.issueToken("bob", time.Hour), "other"))
		other.receiveMessage()
		startFrame(other, &otherCount)
		if ownCount.Load() != expected || otherCount.Load() != 1 {
			t.Errorf("the gateway buffers %d frames of the account and %d of another, expected %d and 1", ownCount.Load(), otherCount.Load(), expected)
		}
		checkNoError(t, devices[0].conn.CloseNow())
		synctest.Wait()
		if ownCount.Load() != expected+1 {
			t.Errorf("the gateway has read %d frames after one connection closed, expected %d", ownCount.Load(), expected+1)
		}
	})
}

func TestRequestRateOfDevicesCountsEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, burst, secondCount = 10, 100, 30
		var sessions []*fakeSession
		var devices []*device
		for _, h := range startNodes(t, func(bounds *config.Limits) { bounds.RequestsPerSecond, bounds.RequestBurst = rate, burst }) {
			d := h.connect(binarySubprotocol, "phone")
			d.discardInput()
			devices, sessions = append(devices, d), append(sessions, h.getSession("phone"))
		}
		for range secondCount * rate {
			for _, d := range devices {
				d.send(&pb.ClientMessage{Body: &pb.ClientMessage_Update{Update: &pb.Update{}}})
				synctest.Wait()
			}
			time.Sleep(time.Second / rate)
		}
		acceptedCount := 0
		for _, session := range sessions {
			messageCount, _, _ := session.getState()
			acceptedCount += messageCount
		}
		// Each node may have one report's worth that the others do not know of.
		if expected := burst + secondCount*rate; acceptedCount < expected-rate || acceptedCount > expected+len(devices)*burst/reportsPerBurst {
			t.Errorf("the nodes accepted %d updates, expected about %d", acceptedCount, expected)
		}
	})
}

func (d *device) discardInput() {
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = d.conn.Read(d.Context())
		}
	}()
}
