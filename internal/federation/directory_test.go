package federation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/test/slow"
)

func TestKeyRotationKeepsTheLink(t *testing.T) {
	slow.SkipIfShort(t)
	for _, isRelayed := range []bool{false, true} {
		for index := range 4 {
			t.Run(fmt.Sprintf("relayed=%t,rotated=%d,publisher=%d", isRelayed, index%2, index/2), func(t *testing.T) {
				runFederation(t, 3, func(t *testing.T, f *testFederation) {
					a, b, path := f.servers[0], f.servers[1], direct
					if isRelayed {
						f.Cut(a.name, b.name)
						path = relayed
					}
					a.Require(b.name)
					waitForPath(t, a, b, path, 4*time.Second)
					verify := startSequences(t, a, b)
					name := f.servers[index%2].name
					f.servers[index/2].installVersion(mustEdit(f.directory.RotateKey(authority, name, derivePublicKey(name+"-next"))))
					time.Sleep(retiredKeyTimeout + time.Second)
					verify()
					expectUpCount(t, a, b, 1)
				})
			})
		}
	}
}

func TestRetiredKeyLosesItsLink(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		a.installVersion(mustEdit(f.directory.RotateKey(authority, b.name, derivePublicKey("held by another host"))))
		waitUntil(t, "down", retiredKeyTimeout+2*tickInterval, func() bool { return a.getLink(b) == nil })
		time.Sleep(10 * time.Second)
		if a.getUpCount(b) != 1 {
			t.Error("a retired key authenticated a new link")
		}
	})
}

func TestMessageDoesNotOvertakeDirectory(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		a, b := f.connectPair()
		a.installVersion(mustEdit(f.directory.RotateKey(authority, a.name, derivePublicKey("s00-next"))))
		a.getLink(b).Send(LaneEvents, nil)
		time.Sleep(roundTrip)
		if deliveries := b.listDeliveries(LaneEvents); len(deliveries) != 1 || deliveries[0].directoryVersion != 2 {
			t.Errorf("deliveries are %v, expected one under version 2", deliveries)
		}
	})
}

func TestPeerWithOlderDirectoryLearnsInHandshake(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprintf("rotated=%d,informed=%d", index%2, index/2), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				name := f.servers[index%2].name
				f.servers[index/2].installVersion(mustEdit(f.directory.RotateKey(authority, name, derivePublicKey(name+"-next"))))
				f.servers[0].Require("s01")
				waitForPath(t, f.servers[0], f.servers[1], direct, time.Second+tickInterval+4*roundTrip) // One dial may go to the directory alone.
			})
		})
	}
}

func TestNewServerIntroducesItself(t *testing.T) {
	runFederation(t, 1, func(t *testing.T, f *testFederation) {
		next := mustEdit(f.directory.AddServer(authority, directory.Server{Name: "new", Address: "new:1", CurrentKey: derivePublicKey("new")}))
		f.servers = append(f.servers, f.startServer("new", next))
		f.servers[1].Require("s00")
		waitForPath(t, f.servers[0], f.servers[1], direct, 4*roundTrip)
	})
}

func TestDirectoryReachesServersWithoutLinks(t *testing.T) {
	runFederation(t, 12, func(t *testing.T, f *testFederation) {
		late := f.servers[11]
		late.host.Pause()
		f.servers[0].installVersion(mustEdit(f.directory.ChangeAddress(authority, "s00", "s00:2")))
		isOutdated := func(s *testServer) bool { return s.options.Directory.Get().GetVersion() < 2 }
		waitUntil(t, "running servers", 1500*time.Millisecond, func() bool { return !slices.ContainsFunc(f.servers[:11], isOutdated) })
		late.stop()
		time.Sleep(2 * handshakeTimeout)
		late.host.Resume()
		f.servers[11] = f.startServer(late.name, f.directory)
		waitUntil(t, "restarted server", time.Second, func() bool { return !isOutdated(f.servers[11]) })
	})
}

func TestRevokedServerLosesItsLinks(t *testing.T) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		a, revoked, third := f.servers[0], f.servers[1], f.servers[2]
		f.Cut(a.name, revoked.name)
		a.Require(revoked.name)
		revoked.Require(third.name)
		waitForPath(t, a, revoked, relayed, 4*time.Second)
		third.installVersion(mustEdit(f.directory.RevokeServer(authority, revoked.name)))
		waitUntil(t, "down", tickInterval+roundTrip, func() bool { return a.getLink(revoked) == nil && third.getLink(revoked) == nil })
		f.HealAll()
		time.Sleep(10 * time.Second)
		if a.getUpCount(revoked) != 1 || third.getUpCount(revoked) != 1 {
			t.Error("a revoked server got a new link")
		}
		if cause := revoked.ListPeers()[1].LastError; !strings.Contains(cause, "revokes") {
			t.Errorf("the revoked server reports %q", cause)
		}
	})
}
