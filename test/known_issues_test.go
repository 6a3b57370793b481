//go:build knownissues

package test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/netem"
	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
)

// startNodeRelay forwards connections to targetAddress with a round trip of 100 ms, and holds their bytes while isCut.
func startNodeRelay(t *testing.T, targetAddress string, isCut func() bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	copyBytes := func(destination, source net.Conn) {
		defer destination.Close()
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			for isCut() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
				return
			}
		}
	}
	forwardConnection := func(accepted net.Conn) {
		target, err := netem.DialDelayed(t.Context(), t.Context(), 100*time.Millisecond, func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
		})
		if err != nil {
			accepted.Close()
			return
		}
		go copyBytes(target, accepted)
		copyBytes(accepted, target)
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forwardConnection(accepted)
		}
	}()
	return listener.Addr().String()
}

// P2: each new leader is cut off before its first commit, while a majority of the nodes is up.
func TestSilentDeviceLeavesAPeerOfThePreviousReleaseWhileNoLeaderLasts(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"peer of release 0.3": false, "upgraded peer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			north, south := startTwoOperators(t, buildPreviousRelease(t))
			north.installCurrentRelease()
			if isUpgraded {
				south.installCurrentRelease()
				south.restartServer()
			}
			roomID := north.runCommand("room", "create", "--public", "--as", "alice")
			nodes, addresses := growToThreeNodes(t, north)
			north.waitForOutput("3 nodes vote", "status")
			var isolatedIndex atomic.Int64
			isolatedIndex.Store(-1)
			for index, node := range nodes {
				overrides := map[string]string{}
				for otherIndex, address := range addresses {
					overrides[address] = startNodeRelay(t, address, func() bool { return slices.Contains([]int{index, otherIndex}, int(isolatedIndex.Load())) })
				}
				node.editConfig(func(c *config.Config) { c.Nodes.AddressOverrides = overrides })
				node.restartServer()
			}
			joinCall := func(home *operator, user string) *client.Call {
				device, err := client.New(client.Options{ServerURL: home.url, Token: client.NewStaticToken(home.runCommand("token", user)), DeviceID: user, TLSConfig: home.tlsConfig})
				requireSuccess(t, err)
				call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{})
				requireSuccess(t, err)
				t.Cleanup(call.Close)
				return call
			}
			observer := joinCall(south, "bob")
			leaderIndex := findLeaderIndex(t, north, addresses)
			joinCall(north, "alice").Close()
			silentAt := time.Now()
			time.Sleep(limits.LeaseDelay - 3*time.Second)
			if count := len(observer.GetRoster()); count != 2 {
				t.Fatalf("the roster has %d members before the failovers, expected 2", count)
			}

			countElections := func(node *operator) int { return strings.Count(readFile(t, node.process.LogPath), "this node leads") }
			electionCounts := []int{countElections(nodes[0]), countElections(nodes[1]), countElections(nodes[2])}
			for isolatedIndex.Store(int64(leaderIndex)); time.Since(silentAt) < limits.MaxSilence; time.Sleep(2 * time.Millisecond) {
				for index, node := range nodes {
					if count := countElections(node); count > electionCounts[index] {
						electionCounts[index] = count
						isolatedIndex.Store(int64(index))
					}
				}
			}
			if len(observer.GetRoster()) != 1 {
				t.Errorf("the %s lists the silent device after %v", name, limits.MaxSilence)
			}
		})
	}
}

// delayedReader is a connection with a slow downlink.
type delayedReader struct{ net.Conn }

func (c delayedReader) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(400 * time.Millisecond)
	return size, err
}

func TestJoinStaysAfterARemovalsReceiptFromThePreviousRelease(t *testing.T) {
	for name, isUpgraded := range map[string]bool{"home of release 0.3": false, "upgraded home": true} {
		t.Run(name, func(t *testing.T) {
			north, south := startTwoOperators(t, buildPreviousRelease(t))
			if isUpgraded {
				south.installCurrentRelease()
				south.restartServer()
			}
			roomID := north.runCommand("room", "create", "--public", "--as", "alice")
			south.runCommand("room", "join", roomID, "--as", "bob")
			device, err := client.New(client.Options{
				ServerURL: south.url, Token: client.NewStaticToken(south.runCommand("token", "bob")), DeviceID: "laptop", TLSConfig: south.tlsConfig,
				Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
					connection, err := new(net.Dialer).DialContext(ctx, network, address)
					return delayedReader{connection}, err
				},
			})
			requireSuccess(t, err)
			lobby := device.Connect()
			defer lobby.Close()
			_, err = lobby.WaitConnected(newStepContext(t))
			requireSuccess(t, err)

			north.runCommand("room", "end", roomID, "--as", "alice")
			call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{})
			if err != nil {
				t.Fatalf("the join after the receipt failed: %v", err)
			}
			call.Close()
		})
	}
}
