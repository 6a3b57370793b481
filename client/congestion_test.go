package client

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// resetCountingConn counts the requests to reset it.
type resetCountingConn struct {
	net.Conn
	count *atomic.Int32
}

func (c resetCountingConn) SetLinger(seconds int) error {
	if seconds == 0 {
		c.count.Add(1)
	}
	return nil
}

// countDials gives each dial of call a TCP connection after connectDelay, on which no handshake completes.
func countDials(call *Call, connectDelay time.Duration) (dialCount, resetCount *atomic.Int32) {
	dialCount, resetCount = new(atomic.Int32), new(atomic.Int32)
	call.client.options.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialCount.Add(1)
		select {
		case <-time.After(connectDelay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		dialled, _ := net.Pipe()
		return resetCountingConn{dialled, resetCount}, nil
	}
	return dialCount, resetCount
}

// recordLateFrames keeps the path of call congested for duration, with frames that answer nothing.
func recordLateFrames(call *Call, duration time.Duration) {
	for ; duration > 0; duration -= limits.RedialInterval / 2 {
		now := call.clock.Now()
		call.connector.congestion.recordFrame(0, now.Add(-2*time.Second), now)
		time.Sleep(limits.RedialInterval / 2)
	}
}

func TestDialsOnACongestedPathAreRarerThanKeepAlives(t *testing.T) {
	for _, nodeURLs := range [][]string{nil, {"https://node2.test", "https://node3.test"}} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 2 * time.Minute
			call := newOfflineCall(t)
			defer call.Close()
			dialCount, resetCount := countDials(call, 2500*time.Millisecond)
			loseConnection(call, &pb.Welcome{NodeUrls: nodeURLs})
			time.Sleep(time.Minute)
			dialCount.Store(0)
			time.Sleep(duration)
			if count, limit := dialCount.Load(), int32(duration/(2*limits.HandshakeSpacing))+1; count < 3 || count > limit {
				t.Errorf("%d further URLs: there were %d dials in %v, expected 3 to %d", len(nodeURLs), count, duration, limit)
			}
			if resetCount.Load() == 0 {
				t.Error("no replaced dial was reset")
			}
		})
	}
}

// P6: each case without isLasting ends in an outage, during which a server could start.
func TestOnlyRepeatedLateFramesSlowTheDials(t *testing.T) {
	const late, prompt = 2 * time.Second, 100 * time.Millisecond
	type answer struct{ delay, age time.Duration }
	for name, test := range map[string]struct {
		answers              []answer
		isRefused, isLasting bool
		minCount, maxCount   int32
	}{
		"slow server":             {[]answer{{late, prompt}, {late, prompt}, {late, prompt}}, false, false, 20, 21},
		"two late frames":         {[]answer{{late, late}, {late, late}}, false, false, 4, 4},
		"congestion":              {[]answer{{late, late}, {late, late}, {late, late}, {late, late}}, false, true, 1, 1},
		"outage after congestion": {[]answer{{late, late}, {late, late}, {late, late}, {late, late}}, false, false, 4, 4},
		"past congestion":         {[]answer{{late, late}, {late, late}, {late, late}, {prompt, prompt}}, false, false, 20, 21},
		"restart":                 {[]answer{{late, late}, {late, late}, {late, late}}, true, false, 10, 21},
	} {
		synctest.Test(t, func(t *testing.T) {
			call := newOfflineCall(t)
			defer call.Close()
			connector, active := &call.connector, call.connection
			for index, answered := range test.answers {
				readAt := call.clock.Now().Add(time.Duration(index-len(test.answers)) * limits.KeepAliveInterval)
				connector.congestion.recordFrame(readAt.Add(-answered.delay), readAt.Add(-answered.age), readAt)
			}
			var dialCount atomic.Int32
			call.client.options.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
				if dialCount.Add(1); test.isRefused {
					return nil, syscall.ECONNREFUSED
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}
			active.serverURL = "https://a.test"
			connector.activateConnection(active)
			if duration := silenceTimeout + 10*time.Second; test.isLasting {
				recordLateFrames(call, duration)
			} else {
				time.Sleep(duration)
			}
			if count := dialCount.Load(); count < test.minCount || count > test.maxCount {
				t.Errorf("%s: there were %d dials in 10 s of silence, expected %d to %d", name, count, test.minCount, test.maxCount)
			}
		})
	}
}

// P8: the congestion may be that of one node, and another may be lost.
func TestCongestionDelaysNoFirstDialToAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		dialCount, _ := countDials(call, time.Hour)
		call.client.addresses.SetNodeURLs([]string{"https://node2.test", "https://node3.test"})
		call.connector.congestion.level, call.connector.congestion.raisedAt = maxCongestionLevel, call.clock.Now()
		call.connection.serverURL = "https://a.test"
		call.connector.activateConnection(call.connection)
		recordLateFrames(call, silenceTimeout+10*time.Second)
		if count := dialCount.Load(); count != 2 {
			t.Errorf("there were %d dials in 10 s of silence, expected one to each of the 2 other nodes", count)
		}
	})
}
