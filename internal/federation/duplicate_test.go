package federation

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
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

// startRankedCopy starts a process of original that has no link yet, and whose log epoch the test can raise.
func (f *testFederation) startRankedCopy(name, hostName string, instanceID, logEpoch uint64) (*testServer, *atomic.Uint64) {
	epoch := &atomic.Uint64{}
	epoch.Store(logEpoch)
	started := f.startInstance(name, hostName, f.directory, instanceID, func(options *Options) { options.GetLogEpoch = epoch.Load })
	started.isCopy, f.servers = true, append(f.servers, started)
	return started, epoch
}

// The site signs against the standby while that has an empty log. The proof is lost, or reaches the standby after its restore.
func TestEarlierProofDoesNotKeepTwoCopiesRunning(t *testing.T) {
	for variant := range 32 {
		index, siteID, siteEpoch, isProofKept, isRestored := variant&1, uint64(1+variant&2), uint64(1+variant>>2&1), variant&8 != 0, variant&16 != 0
		name := fmt.Sprintf("server %d, site ID %d, site epoch %d, proof kept %t, restored %t", index, siteID, siteEpoch, isProofKept, isRestored)
		t.Run(name, func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				const standbyID = 2
				original, peer := f.servers[index], f.servers[1-index]
				original.stop()
				f.servers = []*testServer{peer}
				// The standby answers at the address, so it also signs against a site with an equal epoch.
				site, _ := f.startRankedCopy(original.name, "site", siteID, siteEpoch)
				standby, standbyEpoch := f.startRankedCopy(original.name, original.name, standbyID, 1)
				if _, err := site.loadIdentity(); err != nil {
					t.Fatal(err)
				}
				change := &pb.LinkInstanceChange{ReplacedId: siteID, ReplacingId: standbyID, ReplacingLogEpoch: 1, ReplacedLogEpoch: siteEpoch}
				if proof := site.signDuplicateProof(change); isProofKept {
					peer.Network.mutex.Lock()
					peer.ensurePeer(original.name).duplicate = duplicateProof{change, proof, f.directory.GetVersion()}
					peer.Network.mutex.Unlock()
				}
				if isRestored {
					standbyEpoch.Store(3)
				}
				standby.Require(peer.name)
				time.Sleep(3 * time.Second)
				site.Require(peer.name)
				if time.Sleep(3 * time.Second); isRestored && !site.hasStoppedAsDuplicate.Load() {
					t.Error("the site still runs 3 s after its return beside a newer log")
				}
				time.Sleep(time.Minute)
				hasSiteStopped, hasStandbyStopped := site.hasStoppedAsDuplicate.Load(), standby.hasStoppedAsDuplicate.Load()
				if hasSiteStopped == hasStandbyStopped || isRestored && hasStandbyStopped {
					t.Errorf("the site has stopped: %t, the standby: %t; expected exactly one, and not a restored standby", hasSiteStopped, hasStandbyStopped)
				}
			})
		})
	}
}

func TestPeersThatDisagreeOnTheAddressStopExactlyOneCopy(t *testing.T) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		original, peers := f.servers[0], slices.Clone(f.servers[1:])
		original.stop()
		f.servers = slices.Clone(peers)
		lower, _ := f.startRankedCopy(original.name, original.name, 1, 1)
		higher, _ := f.startRankedCopy(original.name, "elsewhere", 2, 1)
		// Each peer holds the proof that one copy has signed against the other.
		for index, signer := range []*testServer{lower, higher} {
			if _, err := signer.loadIdentity(); err != nil {
				t.Fatal(err)
			}
			change := &pb.LinkInstanceChange{ReplacedId: uint64(1 + index), ReplacingId: uint64(2 - index), ReplacedLogEpoch: 1, ReplacingLogEpoch: 1}
			peers[index].Network.mutex.Lock()
			peers[index].ensurePeer(original.name).duplicate = duplicateProof{change, signer.signDuplicateProof(change), f.directory.GetVersion()}
			peers[index].Network.mutex.Unlock()
		}
		higher.Require(peers[0].name)
		lower.Require(peers[1].name)
		time.Sleep(proofLifetime)
		if !lower.hasStoppedAsDuplicate.Load() || higher.hasStoppedAsDuplicate.Load() {
			t.Errorf("the lower ID has stopped: %t, the higher: %t; expected only the lower", lower.hasStoppedAsDuplicate.Load(), higher.hasStoppedAsDuplicate.Load())
		}
	})
}
