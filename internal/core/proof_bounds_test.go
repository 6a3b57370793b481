package core

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// injectFalseBans has server m send server a two quotas of unauthorised bans after gaps, and returns how many are kept.
func (f *testFederation) injectFalseBans(roomID string, isRelayed bool) int {
	for writer := f.servers["m"].newForger(roomID); int(writer.sequence) < 4*int(controlQuota); {
		writer.sequence++
		if ban := writer.signEvent(newBan("@u:m", "@u:a"), event.ID{}); isRelayed {
			must(0, f.injectProof("m", "a", roomID, true, newLink(ban)))
		} else {
			must(0, f.injectEvents("m", "a", roomID, ban))
		}
	}
	return f.servers["a"].getGraphStats(roomID).ProofNodeCount
}

func TestProofsOfANonMemberShareOneQuotaOverAllRooms(t *testing.T) {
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
			firstID := a.createPrivateRoom()
			expectKeptCount("first room", firstID, quota)
			expectKeptCount("second room", a.createPrivateRoom(), allowance)
			expectKeptCount("joined room", sharedID, quota)
			a.unloadAfterStart(firstID)
			expectKeptCount("after the first room was unloaded", a.createPrivateRoom(), quota-allowance)

			roomID := a.createPrivateRoom()
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:m", 50))
			invite := f.signUnattachable(roomID, event.NewMemberBody("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_INVITE, ""))
			join := f.signUnattachable(roomID, event.NewMemberBody("@u:m", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""))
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
			f.servers["a"].rebuildGraph(roomID) // It reviews every proof.
			time.Sleep(tickInterval)
		}
		if nodeCount := f.servers["a"].getGraphStats(roomID).ProofNodeCount; nodeCount != 1+quota {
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
		isLoading := inspectRoom(b, roomID, func(r *rooms.Room) bool {
			b.engine.rooms.UnloadRoom(r)
			_, err := b.engine.rooms.FindRoom(roomID)
			return err != nil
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
			page := inspectRoom(b, roomID, func(r *rooms.Room) *pb.ProofPage {
				slow.step.Store(int64(step))
				defer slow.step.Store(0)
				return r.Control.AnswerProofRequest(&pb.ProofRequest{EventIds: ids})
			})
			if count := len(page.Links); count == 0 || count > maxCount || int(page.AnsweredCount) != count {
				t.Errorf("at %v for each link, the page has %d links and answered_count %d, expected 1 to %d of both", step, count, page.AnsweredCount, maxCount)
			}
		}
		time.Sleep(time.Second)
		relayedCount := inspectRoom(b, roomID, func(r *rooms.Room) int {
			slow.step.Store(int64(time.Second))
			defer slow.step.Store(0)
			return len(r.Control.BuildRelayPage("c", 1).Links)
		})
		if relayedCount != 1 {
			t.Errorf("at 1 s for each link, the relayed page has %d links, expected 1", relayedCount)
		}
	})
}
