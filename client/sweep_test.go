package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordOutage resets a connection to a server of nodeCount nodes, and returns the times of the dials to each address within duration.
// getFault returns "refuses", "hangs" or "drops".
func recordOutage(t *testing.T, nodeCount int, roundTrip, duration time.Duration, getFault func(address string) string) map[string][]time.Duration {
	call, startedAt := newOfflineCall(t), time.Now()
	var mutex sync.Mutex
	dialTimes := map[string][]time.Duration{}
	call.client.options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		dialTime, fault := time.Since(startedAt), getFault(address)
		select {
		case <-time.After(roundTrip):
		case <-ctx.Done():
			return nil, ctx.Err() // A dial that is cancelled this early would not have reached a working node.
		}
		mutex.Lock()
		dialTimes[address] = append(dialTimes[address], dialTime)
		mutex.Unlock()
		switch fault {
		case "refuses":
			return nil, syscall.ECONNREFUSED
		case "drops":
			<-ctx.Done()
			return nil, ctx.Err()
		}
		dialled, _ := net.Pipe()
		return dialled, nil
	}
	welcome := &pb.Welcome{}
	for index := range nodeCount - 1 {
		welcome.NodeUrls = append(welcome.NodeUrls, fmt.Sprintf("https://node%d.test", index))
	}
	loseConnection(call, welcome)
	time.Sleep(duration)
	call.Close()
	synctest.Wait()
	return dialTimes
}

// P6 and P8: the node at a.test could start at any time.
func TestEachURLIsDialledInTimeWhateverTheOtherNodesDo(t *testing.T) {
	const duration = time.Minute
	for _, faults := range [][]string{{"refuses"}, {"hangs"}, {"drops"}, {"refuses", "hangs", "drops"}} {
		for _, nodeCount := range []int{2, 5, 16, 32} {
			for _, roundTrip := range []time.Duration{time.Millisecond, 900 * time.Millisecond} {
				t.Run(fmt.Sprint(faults, nodeCount, roundTrip), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						random, nodeFaults := rand.New(rand.NewPCG(1, 2)), map[string]string{"a.test:443": "refuses"}
						for index := range nodeCount - 1 {
							nodeFaults[fmt.Sprintf("node%d.test:443", index)] = faults[random.IntN(len(faults))]
						}
						dialTimes := recordOutage(t, nodeCount, roundTrip, duration, func(address string) string { return nodeFaults[address] })
						var previousTime time.Duration
						for _, dialTime := range append(dialTimes["a.test:443"], duration-roundTrip) {
							if gap := dialTime - previousTime; gap > limits.HandshakeSpacing {
								t.Fatalf("a.test had no dial for %v before %v, limit is %v", gap, dialTime, limits.HandshakeSpacing)
							}
							previousTime = dialTime
						}
					})
				})
			}
		}
	}
}

func TestSweepSparesAnOverloadedServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, duration = 16, 2 * time.Minute
		earlyCount, totalCount := 0, 0
		for _, dialTimes := range recordOutage(t, nodeCount, time.Millisecond, duration, func(string) string { return "hangs" }) {
			if totalCount += len(dialTimes); dialTimes[0] < 3500*time.Millisecond {
				earlyCount++
			}
		}
		if limit := nodeCount * int(duration/handshakeTimeout); earlyCount != 1 || totalCount > limit {
			t.Errorf("%d nodes were dialled within 3.5 s, and there were %d dials in all, expected 1 and at most %d", earlyCount, totalCount, limit)
		}
		t.Log(totalCount, "dials")
	})
}

// All devices of a server return within a second, so their handshakes wait.
func TestEndOfAnOutageCausesOneHandshakeAtFirst(t *testing.T) {
	for step := range 10 {
		synctest.Test(t, func(t *testing.T) {
			const handshakeDuration = 2 * time.Second
			outage, startedAt := 40*time.Second+time.Duration(step)*250*time.Millisecond, time.Now()
			handshakeCount := 0
			for _, dialTimes := range recordOutage(t, 5, time.Millisecond, outage+handshakeDuration, func(string) string {
				if time.Since(startedAt) < outage {
					return "drops"
				}
				return "hangs"
			}) {
				if dialTimes[len(dialTimes)-1] >= outage {
					handshakeCount++
				}
			}
			if handshakeCount != 1 {
				t.Errorf("%d nodes were dialled within %v of an outage of %v, expected 1", handshakeCount, handshakeDuration, outage)
			}
		})
	}
}

// P6: the server's TCP retransmits frames from an outage while the device's own TCP is still in its backoff.
func TestOldFramesDoNotEndALongSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		recordHungDials(call)
		connector, stalled := &call.connector, call.connection
		stalled.serverURL = "https://a.test"
		connector.activateConnection(stalled)
		lostAt := call.clock.Now()
		time.Sleep(10 * time.Second)
		for _, test := range []struct {
			name     string
			frame    *pb.ServerFrame
			delay    time.Duration
			isAnswer bool
		}{
			{"an old frame", &pb.ServerFrame{Stamp: &pb.Stamp{}}, 0, false},
			{"a heartbeat", nil, 0, false},
			{"an unsolicited frame", &pb.ServerFrame{Stamp: &pb.Stamp{}, IsUnsolicited: true}, time.Second, false},
			{"a recent answer", &pb.ServerFrame{Stamp: &pb.Stamp{}}, 9 * time.Second, true},
		} {
			connector.finishFrame(stalled, test.frame, lostAt.Add(test.delay))
			time.Sleep(time.Millisecond)
			if isHealthy, _ := connector.getFailure(); isHealthy != test.isAnswer {
				t.Errorf("after %s isHealthy is %t, expected %t", test.name, isHealthy, test.isAnswer)
			}
		}
	})
}
