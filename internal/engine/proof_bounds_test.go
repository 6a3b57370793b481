package engine

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// countProofNodes returns the number of nodes in the room's sets, and of those that have an event.
func (s *testServer) countProofNodes(roomID string) (nodeCount, eventCount int) {
	must(0, s.engine.stage(func() error {
		for _, set := range s.engine.findExclusionTable(roomID).sets {
			for index := proofIndex(1); index < set.nodes.Len(); index++ {
				if nodeCount++; set.nodes.At(index).hasEvent {
					eventCount++
				}
			}
		}
		return nil
	}))
	return nodeCount, eventCount
}

// injectFalseBans has server m send server a two quotas of unauthorised bans after gaps, and returns how many are kept.
func (f *testFederation) injectFalseBans(roomID string, isRelayed bool) int {
	for writer := f.servers["m"].newForger(roomID); int(writer.sequence) < 4*int(originControlQuota); {
		writer.sequence++
		if ban := writer.signEvent(newBan("@u:m", "@u:a"), event.ID{}); isRelayed {
			must(0, f.injectProof("m", "a", roomID, true, newLink(ban)))
		} else {
			must(0, f.injectEvents("m", "a", roomID, ban))
		}
	}
	_, eventCount := f.servers["a"].countProofNodes(roomID)
	return eventCount
}

func TestProofsOfAnOutsiderShareOneQuotaOverAllRooms(t *testing.T) {
	const quota, allowance = 256, 256 / 64
	setControlQuota(t, quota)
	for _, isRelayed := range []bool{false, true} {
		runFederation(t, []string{"a", "m"}, func(f *testFederation) {
			a := f.servers["a"]
			sharedID, _ := f.startCall([]string{"a", "m"})
			f.muteServer("m")
			expectKeptCount := func(phase, roomID string, expected int) {
				if actual := f.injectFalseBans(roomID, isRelayed); actual != expected {
					t.Errorf("isRelayed=%t, %s: %d bans are kept, expected %d", isRelayed, phase, actual, expected)
				}
			}
			firstID, loadingID := a.createPrivateRoom(), a.createPrivateRoom()
			expectKeptCount("first room", firstID, quota)
			expectKeptCount("second room", a.createPrivateRoom(), allowance)
			expectKeptCount("joined room", sharedID, quota)
			release := a.blockLoads()
			a.unloadAfterStart(loadingID)
			expectKeptCount("loading room", loadingID, allowance)
			a.unloadAfterStart(firstID)
			release()
			expectKeptCount("after the first room was unloaded", a.createPrivateRoom(), quota-2*allowance)

			roomID := a.createPrivateRoom()
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			invite := f.signUnattachable(roomID, newMemberEvent("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, newMemberEvent("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
			ban := f.signUnattachable(roomID, newBan("@u:m", "@target:a"))
			must(0, f.injectEvents("m", "a", roomID, ban))
			must(0, f.injectProof("m", "a", roomID, isRelayed, newLink(ban, nil, nil, join), newLink(join, nil, nil, invite), newLink(invite)))
			if time.Sleep(time.Second); !a.isExcluded(roomID, "@target:a") {
				t.Errorf("isRelayed=%t: a ban with a short proof does not apply at the quota", isRelayed)
			}
		})
	}
}

func TestReplacedProofsOfARelayedBanCountTowardsTheQuota(t *testing.T) {
	const quota = 64
	setControlQuota(t, quota)
	runFederation(t, []string{"a", "m"}, func(f *testFederation) {
		roomID, _ := f.startCall([]string{"a", "m"})
		link := newLink(f.signUnattachable(roomID, newBan("@u:m", "@u:a")))
		for range 4 * quota {
			link.AuthEventIds[0] = []byte(rand.Text() + rand.Text())[:len(event.ID{})]
			must(0, f.injectProof("m", "a", roomID, true, link))
			time.Sleep(tickInterval)
			inspectRoom(f.servers["a"], roomID, func(r *room) bool { r.control.exclusions.scheduleReviews(); return true })
			time.Sleep(tickInterval)
		}
		if nodeCount, _ := f.servers["a"].countProofNodes(roomID); nodeCount != 1+quota {
			t.Errorf("the set has %d nodes, expected %d", nodeCount, 1+quota)
		}
	})
}

// One check can decode power levels of 128 KiB, so the size of the proofs does not bound the time of their replay.
func TestSmallRoomWithStoredProofsLoadsInTheBackground(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		roomID, devices := f.startCall(abc[:2])
		devices[1].leave()
		must(0, f.injectEvents("a", "b", roomID, f.signUnattachable(roomID, newBan("@owner:a", "@target:b"))))
		time.Sleep(time.Second)
		isLoading := inspectRoom(b, roomID, func(r *room) bool {
			b.engine.unloadRoom(r)
			_, isLoading := b.engine.findRoomForPeer(b.engine.ensurePeer("a"), roomID)
			return isLoading
		})
		if isExcluded := b.isExcluded(roomID, "@target:b"); !isLoading || !isExcluded {
			t.Errorf("isLoading is %t and isExcluded is %t, expected both", isLoading, isExcluded)
		}
	})
}

func TestProofPageEndsAtItsTimeLimit(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		b := f.servers["b"]
		slow := b.restartWithSlowClock()
		roomID, _ := f.startCall(abc[:2])
		var ids [][]byte
		for index := range 100 {
			ban := f.signUnattachable(roomID, newBan("@owner:a", fmt.Sprintf("@%d:b", index)))
			must(0, f.injectEvents("a", "b", roomID, ban))
			ids = append(ids, ban.ID[:])
		}
		for step, maxCount := range map[time.Duration]int{10 * time.Millisecond: 11, time.Second: 1} {
			page := inspectRoom(b, roomID, func(r *room) *pb.ProofPage {
				slow.step.Store(int64(step))
				defer slow.step.Store(0)
				return b.engine.buildProofPage(r, ids, nil, maxPageSize)
			})
			if count := len(page.Links); count == 0 || count > maxCount || int(page.AnsweredCount) != count {
				t.Errorf("at %v for each link, the page has %d links and answered_count %d, expected 1 to %d of both", step, count, page.AnsweredCount, maxCount)
			}
		}
		time.Sleep(time.Second)
		relayedCount := inspectRoom(b, roomID, func(r *room) uint32 {
			slow.step.Store(int64(time.Second))
			defer slow.step.Store(0)
			recipient := r.findOrigin("a")
			recipient.relay = relayCursor{}
			b.engine.relayExclusions(recipient)
			return recipient.relay.sentCount
		})
		if relayedCount != 1 {
			t.Errorf("at 1 s for each link, the relayed page has %d links, expected 1", relayedCount)
		}
	})
}
