package federation

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// startCopy starts a second process of original on another host, which needs a link with peer.
func (f *testFederation) startCopy(original, peer *testServer, instanceID uint64) *testServer {
	second := f.startInstance(original.name, "elsewhere", f.directory, instanceID)
	second.isCopy, f.servers = true, append(f.servers, second)
	second.Require(peer.name)
	return second
}

func TestCopyThatIsNotAtTheAddressStops(t *testing.T) {
	for index := range 2 { // The server with the lower name arbitrates.
		for _, hasAddressMoved := range []bool{false, true} {
			t.Run(fmt.Sprint("server ", index, ", address moved: ", hasAddressMoved), func(t *testing.T) {
				runFederation(t, 2, func(t *testing.T, f *testFederation) {
					f.connectPair()
					first, peer := f.servers[index], f.servers[1-index]
					if hasAddressMoved {
						peer.installVersion(mustEdit(f.directory.ChangeAddress(authority, first.name, "elsewhere:1")))
						time.Sleep(time.Second)
					}
					kept, stopped := first, f.startCopy(first, peer, 0)
					if hasAddressMoved {
						kept, stopped, first.isCopy = stopped, kept, true
					}
					waitUntil(t, "the stop", 3*time.Second, stopped.hasStoppedAsDuplicate.Load)
					time.Sleep(2 * time.Second)
					upCount := peer.getUpCount(kept)
					time.Sleep(time.Minute)
					if !hasPath(kept, peer, direct) || peer.getUpCount(kept) != upCount || !kept.HasSeenDuplicate() {
						t.Errorf("the link came up %d more times and has the status %v; HasSeenDuplicate is %v", peer.getUpCount(kept)-upCount, peer.getPeerStatus(kept), kept.HasSeenDuplicate())
					}
					time.Sleep(duplicateAlertDuration)
					if kept.HasSeenDuplicate() {
						t.Error("HasSeenDuplicate still holds")
					}
				})
			})
		}
	}
}

func TestCopyTakesOverFromAnInstanceThatDoesNotAnswer(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		peer, first := f.connectPair()
		first.host.Pause()
		second := f.startCopy(first, peer, 0)
		waitUntil(t, "the takeover", 5*roundTrip, func() bool { return peer.getUpCount(second) == 2 })
		time.Sleep(time.Minute)
		if !hasPath(second, peer, direct) {
			t.Errorf("the link has the status %v", peer.getPeerStatus(second))
		}
	})
}

func TestProcessesWithOneInstanceIDNeverStopEachOther(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		peer, first := f.connectPair()
		second := f.startCopy(first, peer, first.options.InstanceID)
		time.Sleep(10 * time.Second)
		if second.hasStoppedAsDuplicate.Load() || first.HasSeenDuplicate() {
			t.Error("a node of the same server counted as a duplicate")
		}
	})
}

func TestDuplicateProofNeedsTheServersOwnKey(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		peer, server := f.servers[0], f.servers[1]
		change := &pb.LinkInstanceChange{ReplacedId: 1, ReplacingId: server.options.InstanceID}
		peer.Network.mutex.Lock()
		peer.ensurePeer(server.name).duplicate = duplicateProof{change, ed25519.Sign(deriveKey(peer.name), encodeDuplicateStatement(change)), f.directory.GetVersion()}
		peer.Network.mutex.Unlock()
		f.connectPair()
	})
}

func TestCopyWithTheNewerLogGoesOnAtAnyAddress(t *testing.T) {
	for index := range 2 { // The server with the lower name arbitrates.
		for _, isNewerFirst := range []bool{true, false} {
			t.Run(fmt.Sprint("server ", index, ", newer first: ", isNewerFirst), func(t *testing.T) {
				runFederation(t, 2, func(t *testing.T, f *testFederation) {
					original, peer := f.servers[index], f.servers[1-index]
					original.stop()
					f.servers = []*testServer{peer}
					start := func(hostName string, logEpoch uint64) *testServer {
						started := f.startInstance(original.name, hostName, f.directory, 0, func(options *Options) { options.GetLogEpoch = func() uint64 { return logEpoch } })
						started.isCopy, f.servers = true, append(f.servers, started)
						started.Require(peer.name)
						time.Sleep(3 * time.Second)
						return started
					}
					var newer, older *testServer
					if isNewerFirst {
						newer, older = start("standby", 2), start(original.name, 1)
					} else {
						older, newer = start(original.name, 1), start("standby", 2)
					}
					time.Sleep(time.Minute)
					if !older.hasStoppedAsDuplicate.Load() || newer.hasStoppedAsDuplicate.Load() || !hasPath(newer, peer, direct) {
						t.Errorf("the older copy has stopped: %t, the newer one: %t; the link has the status %v",
							older.hasStoppedAsDuplicate.Load(), newer.hasStoppedAsDuplicate.Load(), peer.getPeerStatus(newer))
					}
					if upCount := peer.getUpCount(newer); isNewerFirst && upCount != 1 {
						t.Errorf("the link came up %d times, expected the older copy never to replace it", upCount)
					}
				})
			})
		}
	}
}
