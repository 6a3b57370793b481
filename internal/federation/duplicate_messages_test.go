package federation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestMessagesOfACopyAreNeverDelivered(t *testing.T) {
	for index := range 2 { // The server with the lower name arbitrates.
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				f.connectPair()
				first, peer := f.servers[index], f.servers[1-index]
				second, sentCount := f.startCopy(first, peer, 0), 0
				waitUntil(t, "the stop", 3*time.Second, func() bool {
					if link := second.getLink(peer); link != nil && link.Send(LaneEvents, []byte("leave")) {
						sentCount++
					}
					return second.hasStoppedAsDuplicate.Load()
				})
				if delivered := peer.listDeliveries(LaneEvents); sentCount == 0 || len(delivered) > 0 {
					t.Errorf("the peer got %d of the copy's %d messages, expected none of several", len(delivered), sentCount)
				}
			})
		})
	}
}

// The nodes of a server keep their instance ID through a restart.
func TestStoppedInstanceServesOnceTheOtherIsGone(t *testing.T) {
	for _, hasAddressMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("address moved: ", hasAddressMoved), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				const instanceID = 7
				peer, first := f.connectPair()
				second := f.startCopy(first, peer, instanceID)
				waitUntil(t, "the stop", 3*time.Second, second.hasStoppedAsDuplicate.Load)
				first.stop()
				second.stop()
				if hasAddressMoved {
					peer.installVersion(mustEdit(f.directory.ChangeAddress(authority, first.name, "elsewhere:1")))
				} else {
					time.Sleep(15 * time.Second)
				}
				restarted := f.startCopy(first, peer, instanceID)
				time.Sleep(5 * time.Second)
				if restarted.hasStoppedAsDuplicate.Load() || !hasPath(restarted, peer, direct) {
					t.Errorf("the link has the status %v", peer.getPeerStatus(restarted))
				}
			})
		})
	}
}

// A copy of several nodes' disks has their instance ID, and each copy's leader is confirmed by its own majority.
func TestCopyOfSeveralNodesStops(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		const instanceID = 7
		peer, name := f.servers[0], f.servers[1].name
		f.servers[1].stop()
		startLeader := func(hostName string) *testServer {
			started := f.startInstance(name, hostName, f.directory, instanceID, func(options *Options) { options.ConfirmLeadership = func() error { return nil } })
			started.isCopy, f.servers = true, append(f.servers, started)
			started.Require(peer.name)
			return started
		}
		first := startLeader(name)
		time.Sleep(5 * time.Second)
		second := startLeader("elsewhere")
		waitUntil(t, "the stop", 3*time.Second, second.hasStoppedAsDuplicate.Load)
		time.Sleep(5 * time.Second)
		if first.hasStoppedAsDuplicate.Load() || !hasPath(first, peer, direct) {
			t.Errorf("the link has the status %v", peer.getPeerStatus(first))
		}
	})
}

func TestCopyIsDetectedPastLostNodes(t *testing.T) {
	for liveIndex := range 3 {
		t.Run(fmt.Sprint("live address ", liveIndex), func(t *testing.T) {
			runFederation(t, 2, func(t *testing.T, f *testFederation) {
				peer, first := f.connectPair()
				f.GetHost("off").PowerOff()
				addresses := slices.Insert([]string{"off:1", first.name + ":2"}, liveIndex, first.name+":1")
				peer.installVersion(mustEdit(f.directory.ChangeAddress(authority, first.name, addresses[0], addresses[1:]...)))
				time.Sleep(time.Second)
				second := f.startCopy(first, peer, 0)
				waitUntil(t, "the stop", 3*time.Second, func() bool {
					if link := second.getLink(peer); link != nil {
						link.Send(LaneEvents, []byte("leave"))
					}
					return second.hasStoppedAsDuplicate.Load()
				})
				if delivered := peer.listDeliveries(LaneEvents); len(delivered) > 0 {
					t.Errorf("the peer got %d of the copy's messages", len(delivered))
				}
			})
		})
	}
}
