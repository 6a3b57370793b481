package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordHungDials makes each dial of call get a TCP connection that never answers, and returns their addresses.
func recordHungDials(call *Call) <-chan string {
	addresses := make(chan string, 16)
	call.client.options.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
		addresses <- address
		dialled, _ := net.Pipe()
		return dialled, nil
	}
	return addresses
}

// loseConnection ends a connection to https://a.test that has delivered welcome.
func loseConnection(call *Call, welcome *pb.Welcome) {
	lost := call.connection
	lost.serverURL, welcome.UserId, welcome.HasStage = "https://a.test", "@own:a.test", true
	call.connector.activateConnection(lost)
	_ = deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Welcome{Welcome: welcome}})
	call.connector.forgetConnection(lost, net.ErrClosed)
}

func TestRedialAvoidsTheLostNodeUnderItsOwnURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		addresses := recordHungDials(call)
		call.client.addresses.Prefer("https://node1.test")
		loseConnection(call, &pb.Welcome{NodeUrls: []string{"https://node1.test/", "https://node2.test"}, OwnNodeUrl: "https://node1.test/"})
		actual := []string{<-addresses, <-addresses, <-addresses, <-addresses}
		if expected := []string{"node2.test:443", "node1.test:443", "node2.test:443", "a.test:443"}; !slices.Equal(actual, expected) {
			t.Errorf("the dials went to %q, expected %q", actual, expected)
		}
	})
}

func TestRedialSkipsAHungNodeThatAnotherCallHasMovedToTheFront(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		addresses := recordHungDials(call)
		loseConnection(call, &pb.Welcome{NodeUrls: []string{"https://node2.test", "https://node3.test"}})
		hungAddress := <-addresses
		synctest.Wait()
		for _, serverURL := range call.client.addresses.ListURLs()[:2] {
			call.client.addresses.Avoid(serverURL) // Two other calls dial.
		}
		if address := <-addresses; address == hungAddress || address == "a.test:443" {
			t.Errorf("the dial after the one to %s went to %s, expected the third node", hungAddress, address)
		}
	})
}

func TestOutageBetweenTwoTokenRefusalsEndsNoCall(t *testing.T) {
	call := newOfflineCall(t)
	defer call.Close()
	refusal, now := &ServerError{Code: pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED}, call.clock.Now()
	call.mutex.Lock()
	defer call.mutex.Unlock()
	_ = call.applyError(refusal, now)
	now = now.Add(time.Minute)
	for elapsed := time.Duration(0); elapsed <= limits.LeaseDelay; elapsed += time.Second {
		_ = call.applyError(refusal, now.Add(elapsed))
		if elapsed <= limits.LeaseDelay/2 && call.endErr != nil {
			t.Fatalf("the call ended %v after the outage", elapsed)
		}
	}
	if call.endErr == nil {
		t.Errorf("the call still runs after %v of refusals", limits.LeaseDelay)
	}
}

// The first redial reaches a hung node, and stays the oldest dial. The later ones need over connectTimeout for their TCP connection.
func TestRedialOutlastsASlowTokenFunction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenDelay = 2 * connectTimeout
		call := newOfflineCall(t)
		defer call.Close()
		addresses := recordHungDials(call)
		call.client.options.Token = func(ctx context.Context) (string, error) {
			select {
			case <-time.After(tokenDelay):
			case <-ctx.Done():
			}
			return "token", ctx.Err()
		}
		loseConnection(call, &pb.Welcome{NodeUrls: []string{"https://node2.test", "https://node3.test"}})
		<-addresses
		startedAt := time.Now()
		<-addresses
		if delay := time.Since(startedAt); delay > limits.HandshakeSpacing {
			t.Errorf("the second TCP connection followed the first after %v, expected at most %v", delay, limits.HandshakeSpacing)
		}
	})
}

// P8: after a reset, the first dials may reach every node of a hung minority.
func TestRedialAfterAResetPassesAHungMinorityInTime(t *testing.T) {
	for _, test := range []struct{ nodeCount, closedDialCount int }{{3, 0}, {5, 0}, {5, 1}, {7, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				call := newOfflineCall(t)
				defer call.Close()
				sockets := acceptRedials(call, test.nodeCount)
				startedAt := time.Now()
				for range test.closedDialCount {
					_ = (<-sockets).Close()
				}
				for range test.nodeCount/2 + 1 {
					<-sockets
				}
				if delay := time.Since(startedAt); delay > 9*time.Second {
					t.Errorf("the dial after the hung minority began %v after the reset, expected at most 9s", delay)
				}
				for remainingCount := test.nodeCount - (test.nodeCount/2 + 1); remainingCount > 0; remainingCount-- {
					<-sockets
					// Only the sweep may dial sooner than limits.HandshakeSpacing, and it does so as late as it can.
					if delay, earliest := time.Since(startedAt), sweepInterval-time.Duration(remainingCount)*sweepSpacing; delay < earliest {
						t.Errorf("with %d nodes left, a dial began %v after the reset, expected at least %v", remainingCount, delay, earliest)
					}
				}
				// Every node has a dial in progress now, as under an overload.
				startedAt = time.Now()
				<-sockets
				if spacing := time.Since(startedAt); spacing != limits.HandshakeSpacing {
					t.Errorf("the next dial followed after %v, expected %v", spacing, limits.HandshakeSpacing)
				}
			})
		})
	}
}

// The second dial may have reached a working node over a long round trip.
func TestEarlyRedialCancelsNoHandshakeInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := newOfflineCall(t)
		defer call.Close()
		sockets := acceptRedials(call, 5)
		<-sockets
		second := <-sockets
		startedAt := time.Now()
		_, _ = io.Copy(io.Discard, second)
		if duration := time.Since(startedAt); duration < limits.HandshakeSpacing {
			t.Errorf("the second dial was cancelled after %v, expected at least %v", duration, limits.HandshakeSpacing)
		}
	})
}

// acceptRedials resets the connection of call to a server of nodeCount nodes, and returns the server's socket of each later dial.
func acceptRedials(call *Call, nodeCount int) <-chan net.Conn {
	sockets := make(chan net.Conn, 16)
	call.client.options.Dial = func(context.Context, string, string) (net.Conn, error) {
		dialled, accepted := net.Pipe()
		sockets <- accepted
		return dialled, nil
	}
	welcome := &pb.Welcome{}
	for index := range nodeCount - 1 {
		welcome.NodeUrls = append(welcome.NodeUrls, fmt.Sprintf("https://node%d.test", index))
	}
	loseConnection(call, welcome)
	return sockets
}
