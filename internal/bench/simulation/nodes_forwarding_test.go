package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
)

// simulateForwardedLink runs test once the link between two distant servers passes through forwarder, a follower of server A.
func simulateForwardedLink(t *testing.T, test func(f *fixture, forwarder *Server, members []*device)) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3}, RoundTrip: 900 * time.Millisecond}, func(f *fixture) {
		f.createRoom()
		nodes, members := f.Servers[serverA].Nodes, []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		for _, node := range nodes[:2] {
			for _, peer := range f.Servers[serverB:] {
				f.Network.Cut(node.Name, peer.Name)
			}
		}
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(f.verifyCall(members...)())
		test(f, nodes[2], members)
	})
}

// P1, P8: a new link and the exchange of events leave no time for the old one's timeout of 3 s.
func TestJoinOfAPeerArrivesAfterTheLossOfTheFollowerThatForwardedItsLink(t *testing.T) {
	simulateForwardedLink(t, func(f *fixture, forwarder *Server, members []*device) {
		// A near mirror acknowledges the join at once.
		f.Network.SetConditions(f.Servers[serverB].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: time.Millisecond})
		f.join(serverA, "earlier") // Its mirror's answer is the link's last message, from which the timeout counts.
		forwarder.CutPower()
		f.join(serverB, "joiner")
		f.waitUntil(5*time.Second, func() error {
			if !slices.Contains(members[0].listRoster(), "joiner") {
				return errors.New("the device of server A lacks the joiner")
			}
			return nil
		})
	})
}

func TestLinkOutlivesTheSlowFsyncsOfItsForwarder(t *testing.T) {
	simulateForwardedLink(t, func(f *fixture, forwarder *Server, _ []*device) {
		countLosses := func() int { return strings.Count(f.FormatLog(), "federation link is down") }
		previousCount := countLosses()
		defer forwarder.BeginDiskFault(DiskFault{SyncDelay: 5 * time.Second})()
		for index := range 5 {
			f.join(serverA, fmt.Sprint("joiner", index))
			time.Sleep(6 * time.Second)
		}
		if count := countLosses() - previousCount; count != 0 || previousCount == 0 {
			f.Errorf("%d losses of a link followed the first %d, expected none after at least one", count, previousCount)
		}
	})
}

// P8: neither leader reaches another server, so no peer's dial can replace the link, and no relay can.
func TestLeadersWithoutUplinksLinkThroughTheirFollowers(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{3, 3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		a := f.startDevice(deviceOptions{server: serverA, nodeIndex: 1, id: "a"}).waitJoined()
		b := f.startDevice(deviceOptions{server: serverB, nodeIndex: 1, id: "b"}).waitJoined()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b))
		for index, server := range f.Servers {
			for _, remote := range f.Servers[1-index].Nodes {
				f.Network.Cut(server.Nodes[0].Name, remote.Name)
			}
		}
		joiner := f.startDevice(deviceOptions{server: serverA, nodeIndex: 2, id: "joiner"}).waitJoined()
		f.waitUntil(limits.ConvergenceTimeout, f.verifyCall(a, b, joiner))
		f.requireThroughout(limits.LeaseDelay, f.verifyCall(a, b, joiner))
	})
}
