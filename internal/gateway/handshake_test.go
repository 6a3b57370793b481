package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/tcp"
)

func TestHandshakeSlotIsFreedByCompletionOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newHandshakeLimiter(make(semaphore, 1)), time.Now()
		hold := func(ctx context.Context) {
			checkNoError(t, limiter.holdSlot(ctx))
		}
		first, completeFirst := context.WithCancel(t.Context())
		hold(first)
		for range maxHandshakeCount - 1 {
			hold(t.Context())
		}
		time.AfterFunc(time.Millisecond, completeFirst)
		for _, expected := range []time.Duration{time.Millisecond, maxHandshakeSlotTime} {
			hold(t.Context())
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("admitted after %v, expected %v", elapsed, expected)
			}
		}
	})
}

func TestAbandonedConnectionGetsNoKeyExchange(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a close behind unread data")
	}
	listener, err := tcp.Listen("127.0.0.1:0")
	checkNoError(t, err)
	defer listener.Close()
	dialled, err := tcp.Dial(t.Context(), "tcp", listener.Addr().String())
	checkNoError(t, err)
	accepted, err := listener.Accept()
	checkNoError(t, err)
	defer accepted.Close()
	// The client writes its ClientHello, and gives up at its first read.
	checkNoError(t, dialled.SetReadDeadline(time.Unix(1, 0)))
	_ = tls.Client(dialled, &tls.Config{ServerName: "a.test"}).Handshake()
	checkNoError(t, dialled.Close())
	for !tcp.IsClosedByPeer(accepted) {
		time.Sleep(time.Millisecond)
	}
	err = tls.Server(accepted, &tls.Config{GetConfigForClient: newHandshakeLimiter(make(semaphore, 1)).admitHandshake}).HandshakeContext(t.Context())
	if !errors.Is(err, errAbandoned) {
		t.Errorf("the handshake ended with %v, expected %v", err, errAbandoned)
	}
}

func TestHandshakeHoldsAThreadOnlyUntilTheServersAnswer(t *testing.T) {
	listener, err := tcp.Listen("127.0.0.1:0")
	checkNoError(t, err)
	defer listener.Close()
	socket, err := tcp.Dial(t.Context(), "tcp", listener.Addr().String())
	checkNoError(t, err)
	defer socket.Close()
	limiter := newHandshakeLimiter(make(semaphore, 1))
	checkNoError(t, limiter.holdThread(t.Context(), socket))
	heldCount := len(limiter.keyExchanges)
	_, err = socket.Write([]byte{0})
	checkNoError(t, err)
	if heldCount != 1 || len(limiter.keyExchanges) != 0 {
		t.Errorf("%d threads are held before the answer and %d after it, expected 1 and 0", heldCount, len(limiter.keyExchanges))
	}
}

func TestMostThreadsAreReservedUntilTheServerIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyAt := time.Now().Add(time.Second)
		g := &Gateway{cpu: cpuQueues{keyExchanges: make(semaphore, 8)}, options: Options{Clock: clock.NewRuntime(), CheckReady: func() error {
			if time.Now().Before(readyAt) {
				return errStopping
			}
			return nil
		}}}
		go g.reserveThreadsUntilReady(t.Context())
		for _, expected := range []int{6, 0} {
			time.Sleep(700 * time.Millisecond)
			if count := len(g.cpu.keyExchanges); count != expected {
				t.Errorf("%d threads are reserved %v after readiness, expected %d", count, time.Since(readyAt), expected)
			}
		}
	})
}

func TestOnlyALeaderReservesThreads(t *testing.T) {
	for isFollowing, expected := range map[bool]int{false: 7, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := &Gateway{cpu: cpuQueues{keyExchanges: make(semaphore, 8)}, options: Options{
				Nodes: newFakeNodes(), Clock: clock.NewRuntime(), CheckReady: func() error { return errStopping }, IsFollowing: func() bool { return isFollowing },
			}}
			go g.reserveThreadsUntilReady(t.Context())
			if synctest.Wait(); len(g.cpu.keyExchanges) != expected {
				t.Errorf("isFollowing %t: %d threads are reserved, expected %d", isFollowing, len(g.cpu.keyExchanges), expected)
			}
		})
	}
}
