package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

func TestRoundTripsFromJoinToKeys(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	for name, test := range map[string]struct {
		userID        string
		hasLobby      bool
		expectedCount int
	}{
		"TCP, TLS, WebSocket, Hello and Join": {"", false, 5},
		"known user ID":                       {"@bob:server0.test", false, 4},
		"lobby":                               {"", true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				alice, options := f.joinSender(0, "alice"), f.newOptions(0, "bob")
				f.network.SetConditions("bob", "server0.test", memnet.Conditions{Latency: roundTrip / 2})
				options.UserID = test.userID
				device := requireValue(client.New(options))
				if test.hasLobby {
					lobby := device.Connect()
					defer lobby.Close()
					requireEqual(t, "user ID", requireValue(lobby.WaitConnected(t.Context())), "@bob:server0.test")
					time.Sleep(5 * time.Minute)
					requireEqual(t, "roster size before the join", len(alice.GetRoster()), 1)
				}
				start, keyDelays := time.Now(), make(chan time.Duration, 1)
				observer := &client.Observer{KeyReceived: func(client.Key) { keyDelays <- time.Since(start) }}
				defer requireValue(device.StartJoin(f.roomID, client.JoinOptions{Observer: observer})).Close()
				requireEqual(t, "round trip count", int(<-keyDelays/roundTrip), test.expectedCount)
			})
		})
	}
}

func TestJoinOutlivesItsLobbysConnection(t *testing.T) {
	for name, interrupt := range map[string]func(*testFederation, *client.Lobby){
		"closed lobby":     func(_ *testFederation, lobby *client.Lobby) { lobby.Close() },
		"reset connection": func(f *testFederation, _ *client.Lobby) { f.network.GetHost("bob").Crash() },
		"no interruption":  func(*testFederation, *client.Lobby) {},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				alice, device := f.joinSender(0, "alice"), requireValue(client.New(f.newOptions(1, "bob")))
				lobby := device.Connect()
				requireValue(lobby.WaitConnected(t.Context()))
				interrupt(f, lobby)
				call := requireValue(device.Join(t.Context(), f.roomID, client.JoinOptions{IsSender: true}))
				defer call.Close()
				lobby.Close()
				time.Sleep(time.Second)
				requireFrames(t, alice, testDevice{Call: call}, 20*time.Second)
			})
		})
	}
}

func TestLobbyReportsARefusedToken(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		options := f.newOptions(0, "alice")
		options.Token = client.NewStaticToken("wrong")
		lobby := requireValue(client.New(options)).Connect()
		defer lobby.Close()
		_, err := lobby.WaitConnected(t.Context())
		requireMessage(t, err, "ERROR_CODE_UNAUTHENTICATED")
	})
}

func TestTokenThatExpiresDuringACall(t *testing.T) {
	slow.SkipIfShort(t)
	for name, test := range map[string]struct {
		refresh  func(expired, fresh string, requestCount int32) (string, error)
		expected string
	}{
		"static":     {func(expired, _ string, _ int32) (string, error) { return expired, nil }, "ERROR_CODE_TOKEN_EXPIRED"},
		"signed out": {func(string, string, int32) (string, error) { return "", client.ErrSignedOut }, client.ErrSignedOut.Error()},
		"late refresh": {func(expired, fresh string, requestCount int32) (string, error) {
			return map[bool]string{true: expired, false: fresh}[requestCount < 8], nil
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				home, options := f.Servers[0], f.newOptions(0, "alice")
				expiring := requireValue(auth.IssueToken(home.Secrets, home.FormatUserID("alice"), time.Now().Add(time.Minute)))
				var requestCount atomic.Int32
				options.Token = func(context.Context) (string, error) {
					if count := requestCount.Add(1); count > 1 {
						return test.refresh(expiring, requireValue(home.IssueToken("alice")), count)
					}
					return expiring, nil
				}
				alice := f.joinWith(options, client.JoinOptions{})
				time.Sleep(10 * time.Minute)
				f.network.GetHost("alice").Crash()
				time.Sleep(25 * time.Second)
				if state := alice.GetState(); test.expected == "" {
					requireEqual(t, "state", state, client.State{Phase: client.Joined})
				} else {
					requireEqual(t, "phase", state.Phase, client.Ended)
					requireMessage(t, state.Err, test.expected)
				}
			})
		})
	}
}

// trickleConn delivers its input at 24 kbit/s, in TCP segments.
type trickleConn struct{ net.Conn }

func (c trickleConn) Read(buffer []byte) (int, error) {
	const segmentSize, bytesPerSecond = 1460, 3000
	size, err := c.Conn.Read(buffer[:min(len(buffer), segmentSize)])
	time.Sleep(time.Duration(size) * time.Second / bytesPerSecond)
	return size, err
}

func TestListenerOnASlowDownlinkJoinsALargeCall(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		// 150 entries with application data are larger than 400 without.
		const memberCount = 150
		for index := range memberCount {
			device := requireValue(client.New(f.newOptions(0, fmt.Sprint("member", index))))
			t.Cleanup(requireValue(device.Join(t.Context(), f.roomID, client.JoinOptions{ApplicationData: make([]byte, 256)})).Close)
		}
		var dialCount atomic.Int32
		options := f.newOptions(0, "alice")
		options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			raw, err := f.network.GetHost("alice").Dial(ctx, network, address)
			return trickleConn{raw}, err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		call, err := requireValue(client.New(options)).Join(ctx, f.roomID, client.JoinOptions{})
		if err != nil {
			t.Fatalf("after %d dials: %v", dialCount.Load(), err)
		}
		defer call.Close()
		requireEqual(t, "roster size", len(call.GetRoster()), memberCount+1)
		requireEqual(t, "dial count", dialCount.Load(), 1)
		time.Sleep(time.Second)
	})
}

// newNodeOptions gives server0.test three URLs. The device reaches the one with port n from the host "path<n>".
func (f *testFederation) newNodeOptions(name string, dial func(ctx context.Context, port string) (net.Conn, error)) client.Options {
	options := f.newOptions(0, name)
	options.ServerURL, options.FallbackURLs = "https://server0.test:1", []string{"https://server0.test:2", "https://server0.test:3"}
	options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		return dial(ctx, strings.TrimPrefix(address, "server0.test:"))
	}
	return options
}

func (f *testFederation) dialNode(ctx context.Context, port string) (net.Conn, error) {
	return f.network.GetHost("path"+port).Dial(ctx, "tcp", "server0.test:443")
}

func TestCallFailsOverToAnotherURLFirst(t *testing.T) {
	for name, loseNode := range map[string]func(*testFederation){
		"reset":   func(f *testFederation) { f.network.GetHost("path1").Crash() },
		"silence": func(f *testFederation) { f.network.Cut("path1", "server0.test") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				ports := make(chan string, 100)
				alice := f.joinWith(f.newNodeOptions("alice", func(ctx context.Context, port string) (net.Conn, error) {
					ports <- port
					return f.dialNode(ctx, port)
				}), client.JoinOptions{IsSender: true})
				bob := f.joinSender(1, "bob")
				requireEqual(t, "first port", <-ports, "1")
				loseNode(f)
				requireFrames(t, alice, bob, 30*time.Second)
				requireEqual(t, "count of redials", len(ports), 1)
				requireEqual(t, "whether the redial went to the lost node", <-ports == "1", false)
			})
		})
	}
}

// P8: a server of five nodes may lose two, and the kernel of a paused one accepts connections.
func TestTwoLostNodesOfFiveDelayADeviceByUnderTenSeconds(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var pausedDialCount atomic.Int64
		connected := make(chan string, 100)
		options := f.newNodeOptions("alice", func(ctx context.Context, port string) (net.Conn, error) {
			if pausedDialCount.Add(-1) >= 0 {
				socket, _ := net.Pipe()
				return socket, nil
			}
			connected <- port
			return f.dialNode(ctx, port)
		})
		options.FallbackURLs = append(options.FallbackURLs, "https://server0.test:4", "https://server0.test:5")
		pausedDialCount.Store(2)
		startedAt := time.Now()
		f.joinWith(options, client.JoinOptions{})
		requireEqual(t, "whether the join took 10 s", time.Since(startedAt) >= 10*time.Second, false)

		// The device has just been answered, so it notices the loss as late as it can.
		pausedDialCount.Store(1)
		f.network.Cut("path"+<-connected, "server0.test")
		startedAt = time.Now()
		<-connected
		requireEqual(t, "whether the redial left under 1.5 s to resume", time.Since(startedAt) > 8500*time.Millisecond, false)
	})
}

// P6 counts from the last keep-alive that was sent, and limits.LossCredit allows for two that a lost node does not pass on.
func TestStaleConfirmationsAddNoKeepAliveBehindAnUnansweredOne(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keepAliveCount atomic.Int64
		f.joinWith(f.newOptions(0, "alice"), client.JoinOptions{IsSender: true, Observer: &client.Observer{KeepAliveSent: func() { keepAliveCount.Add(1) }}})
		f.joinSender(1, "bob")
		time.Sleep(10 * time.Second)
		f.network.Cut("alice", "server0.test")
		for keepAliveCount.Store(0); keepAliveCount.Load() == 0; {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2400 * time.Millisecond)
		requireEqual(t, "count of keep-alives before the silence timeout", keepAliveCount.Load(), 1)
	})
}

func TestJoinsAndRequestsSkipAFailedURL(t *testing.T) {
	for name, dialFailedNode := range map[string]func(context.Context) (net.Conn, error){
		"refused":    func(context.Context) (net.Conn, error) { return nil, errors.New("refused") },
		"unanswered": func(ctx context.Context) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
		"paused":     func(context.Context) (net.Conn, error) { socket, _ := net.Pipe(); return socket, nil },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				options := f.newNodeOptions("moderator", func(ctx context.Context, port string) (net.Conn, error) {
					if port == "1" {
						return dialFailedNode(ctx)
					}
					return f.dialNode(ctx, port)
				})
				f.joinWith(options, client.JoinOptions{})
				for _, request := range []*pb.CreateRoomRequest{{}, {Name: "room"}} {
					services := requireValue(client.NewServices(options))
					defer services.Close()
					roomID := requireValue(services.Rooms.CreateRoom(t.Context(), request)).RoomId
					start := time.Now()
					requireEqual(t, "name", requireValue(services.Rooms.GetRoom(t.Context(), &pb.GetRoomRequest{RoomId: roomID})).GetName(), request.Name)
					requireEqual(t, "whether the next request waited", time.Since(start) > time.Second, false)
				}
			})
		})
	}
}

func TestServerBehindAPathPrefix(t *testing.T) {
	serverURL, token, _, roomID, stop := startExampleServer()
	defer stop()
	proxy := httptest.NewTLSServer(http.StripPrefix("/city/calls", httputil.NewSingleHostReverseProxy(requireValue(url.Parse(serverURL)))))
	defer proxy.Close()
	tlsConfig := &tls.Config{RootCAs: proxy.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	for _, prefix := range []string{"/city/calls", "/city/calls/", "/city/calls//"} {
		options := client.Options{ServerURL: proxy.URL + prefix, Token: client.NewStaticToken(token), DeviceID: "laptop", TLSConfig: tlsConfig}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		call := requireValue(requireValue(client.New(options)).Join(ctx, roomID, client.JoinOptions{}))
		services := requireValue(client.NewServices(options))
		defer services.Close()
		requireEqual(t, "roster size", len(requireValue(services.Rooms.GetRoster(ctx, &pb.GetRosterRequest{RoomId: roomID})).Entries), 1)
		requireValue(call.Leave(ctx))
	}
}
