//go:build knownissues

package federation

import (
	"flag"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var omitsTrigger = flag.Bool("omit-trigger", false, "leave out the trigger of each known issue that supports it, whose test must then pass")

// The logs are equal, and the site has the higher ID. It has signed a proof against the standby, which no peer has got.
func TestLostProofLetsOnlyOneCopyServe(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		const siteID, standbyID = 3, 2
		original, peer := f.servers[0], f.servers[1]
		original.stop()
		f.servers = []*testServer{peer}
		site, _ := f.startRankedCopy(original.name, "site", siteID, 1)
		standby, _ := f.startRankedCopy(original.name, original.name, standbyID, 1)
		if _, err := site.loadIdentity(); err != nil {
			t.Fatal(err)
		}
		if !*omitsTrigger {
			site.signDuplicateProof(&pb.LinkInstanceChange{ReplacedId: siteID, ReplacingId: standbyID, ReplacingLogEpoch: 1, ReplacedLogEpoch: 1})
		}
		standby.Require(peer.name)
		time.Sleep(3 * time.Second)
		site.Require(peer.name)
		time.Sleep(10 * time.Second)
		if !site.hasStoppedAsDuplicate.Load() && !standby.hasStoppedAsDuplicate.Load() {
			t.Error("both copies still run 10 s after the site's return")
		}
	})
}

// P5: s02 reaches both ends promptly, but has a link with only one.
func TestLongPathTakesARelayThatHasNoLinkYet(t *testing.T) {
	runFederation(t, 3, func(t *testing.T, f *testFederation) {
		f.servers[2].Require("s00")
		if *omitsTrigger {
			f.servers[2].Require("s01")
		}
		a, b := f.connectPair()
		// A larger step is a silence, whose search makes s02 dial.
		for latency := 200 * time.Millisecond; latency <= 1400*time.Millisecond; latency += 200 * time.Millisecond {
			f.SetConditions(a.name, b.name, memnet.Conditions{Latency: latency})
			time.Sleep(2 * time.Second)
		}
		time.Sleep(30 * time.Second)
		if !hasPath(a, b, relayed) {
			t.Error("the link still has the long path")
		}
	})
}
