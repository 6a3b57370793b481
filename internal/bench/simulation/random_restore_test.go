package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// roomLogSize is about how many bytes writeRoom adds to the log.
const roomLogSize = 4000

// mirroredHistory changes the mirrors and the disk of serverA at random, and records what that server has acknowledged
// as mirrored. Only serverA is in the rooms, so no peer can return their events.
type mirroredHistory struct {
	*fixture
	random *rand.Rand
	// eventIDs is by room ID.
	eventIDs    map[string][][]byte
	denialCount int
	roomCount   int
	isDown      map[int]bool
	// isRevoked is set once serverC is.
	isRevoked, hasLostDisk bool
	// isWiped allows serverA to wait for every mirror, and mayWait for a quorum. isOld is set from its rollback until every peer has been up.
	isWiped, mayWait, isOld bool
	// hasRestarted is set if serverA has started since the last requireMirroredEvents.
	hasRestarted bool
	// isCheckedAtEveryStep is set for only some seeds, since requireMirroredEvents leaves no room idle.
	isCheckedAtEveryStep bool
}

// writeRoom creates a room with a stay and a ban, suspends a user, and may erase that user.
func (h *mirroredHistory) writeRoom() {
	h.createRoom()
	erased := fmt.Sprint("erased", h.roomCount)
	h.roomCount++
	h.join(serverA, erased).hangUp()
	if leave := h.join(serverA, "kept").hangUp(); leave.IsMirrored {
		h.eventIDs[h.roomID] = append(h.eventIDs[h.roomID], leave.EventID)
	}
	ban, err := h.newRoomClient(serverA, creatorName).BanUser(h.Context(), &pb.BanUserRequest{RoomId: h.roomID, UserId: h.formatUserID(serverA, "kept")})
	h.requireNoError(err)
	if ban.Receipt.IsMirrored {
		h.eventIDs[h.roomID] = append(h.eventIDs[h.roomID], ban.Receipt.EventId)
	}
	suspension, err := h.newOperatorClient(serverA).SetAccess(h.Context(), &pb.SetAccessRequest{UserId: h.formatUserID(serverA, erased), IsDenied: true})
	h.requireNoError(err)
	if suspension.Receipt.IsMirrored {
		h.denialCount++
	}
	if h.random.IntN(2) == 0 {
		h.eraseUser(h.roomCount - 1)
	}
}

// eraseUser erases the suspended user of the room with the index roomIndex, which compacts the log.
func (h *mirroredHistory) eraseUser(roomIndex int) {
	_, err := h.newOperatorClient(serverA).EraseUser(h.Context(), &pb.EraseUserRequest{UserId: h.formatUserID(serverA, fmt.Sprint("erased", roomIndex))})
	h.requireNoError(err)
}

func (h *mirroredHistory) toggleServer(server int) {
	switch {
	case server == serverC && h.isRevoked:
		return
	case h.isDown[server]:
		h.requireNoError(h.Servers[server].Start())
	default:
		h.Servers[server].CutPower()
	}
	h.isDown[server] = !h.isDown[server]
}

// setQuota restarts server with a quota of size bytes, or with the default if size is 0.
func (h *mirroredHistory) setQuota(server int, size uint64) {
	h.Servers[server].mirrorQuota = size
	if !h.isDown[server] {
		h.restartServer(server, nil)
	}
}

// drawQuota returns about half to three times the present size of serverA's log.
func (h *mirroredHistory) drawQuota() uint64 {
	return uint64(h.roomCount * roomLogSize * (5 + h.random.IntN(25)) / 10)
}

// replaceMirror revokes serverC, if serverB can take over its records first. Otherwise that would be a second disk loss.
func (h *mirroredHistory) replaceMirror() {
	if h.isRevoked || h.isDown[serverB] {
		return
	}
	if h.Servers[serverB].mirrorQuota != 0 {
		h.setQuota(serverB, 0)
		time.Sleep(5 * time.Second) // That restart begins an allowance of 10 s in all.
	}
	time.Sleep(5 * time.Second)
	h.cluster.Directory = h.revokeServerC() // A simulated server saves no directory, and starts with this one.
	_, err := h.newOperatorClient(serverA).PublishDirectory(h.Context(), &pb.PublishDirectoryRequest{Directory: h.cluster.Directory.Encode()})
	h.requireNoError(err)
	if !h.isDown[serverC] {
		h.toggleServer(serverC)
	}
	h.isRevoked = true
}

// requireMirroredEvents loads every room.
func (h *mirroredHistory) requireMirroredEvents() {
	h.Helper()
	listed, err := h.newOperatorClient(serverA).ListDenials(h.Context(), &pb.ListDenialsRequest{})
	if len(listed.GetDenials()) < h.denialCount {
		h.Fatalf("the server has %d denials and the error %v, expected at least %d", len(listed.GetDenials()), err, h.denialCount)
	}
	for roomID, eventIDs := range h.eventIDs {
		h.roomID = roomID
		events := h.listEvents(serverA, creatorName)
		for _, eventID := range eventIDs {
			if !hasEvent(events, eventID) {
				h.Fatalf("room %s lacks the mirrored event %x", roomID, eventID)
			}
		}
	}
	h.hasRestarted = false
}

// loseDisk usually wipes serverA. It may roll that server back instead, or wipe another.
func (h *mirroredHistory) loseDisk() {
	switch kind, peer := h.random.IntN(8), h.drawPeer(); {
	case kind == 0 && !h.isDown[peer]:
		h.restartServer(peer, (*Server).WipeData)
	case kind < 3:
		h.restartServer(serverA, restoreFirstCopy)
		h.isOld = true
	default:
		h.restartServer(serverA, (*Server).WipeData)
		h.isWiped = true
	}
	h.hasLostDisk, h.hasRestarted = true, true
}

func (h *mirroredHistory) drawPeer() int { return serverB + h.random.IntN(len(h.Servers)-1) }

// isEveryPeerUp ignores a revoked server.
func (h *mirroredHistory) isEveryPeerUp() bool {
	return !h.isDown[serverB] && (!h.isDown[serverC] || h.isRevoked) && !h.isDown[serverC+1]
}

// waitForOwner reports whether serverA is ready. Only a server that has rebooted or lost its disk may wait, and only for a peer that is down.
func (h *mirroredHistory) waitForOwner() bool {
	if h.isOld && h.isEveryPeerUp() {
		time.Sleep(10 * time.Second) // The last mirror may return an unmirrored write, which restarts the run.
		h.isOld, h.isWiped = false, true
	}
	err := h.Servers[serverA].WaitUntilReady(10 * time.Second)
	if h.isEveryPeerUp() || !h.isWiped && !h.isOld && !h.mayWait {
		h.requireNoError(err)
	}
	h.mayWait = h.mayWait && err != nil
	return err == nil
}

func (h *mirroredHistory) runStep(step int) {
	isReady := h.waitForOwner()
	if isReady && (h.hasRestarted || h.isCheckedAtEveryStep) {
		h.requireMirroredEvents()
	}
	switch action := h.random.IntN(22); {
	case action < 6 && isReady && !h.isOld:
		h.writeRoom()
	case action < 11:
		h.toggleServer(h.drawPeer())
	case action < 14:
		h.setQuota(h.drawPeer(), h.drawQuota())
	case action == 14:
		if h.random.IntN(2) == 0 {
			h.Servers[serverA].Crash()
			h.bootServers(serverA)
		} else {
			h.restartServer(serverA, nil)
			h.mayWait = true
		}
		h.hasRestarted = true
	case action == 15 && isReady && !h.isOld:
		h.replaceMirror()
	case action == 16 && isReady && !h.isOld:
		h.eraseUser(h.random.IntN(h.roomCount))
	case action == 17 && !h.hasLostDisk:
		h.requireNoError(h.Servers[serverA].CopyData(0))
	case action < 20:
		time.Sleep(3 * time.Minute) // The rooms are unloaded.
	case step > 8 && !h.hasLostDisk:
		h.loseDisk()
	}
	time.Sleep([]time.Duration{0, defaultRoundTrip, 300 * time.Millisecond, 1500 * time.Millisecond}[h.random.IntN(4)])
}

// Mirror outages, quotas, compactions, restarts, a change of mirrors, idle times and one disk loss come in any order.
func TestRandomMirrorFaultsLoseNoEventOfAnIdleRoom(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const seedCountFactor = 3
	for seed := *firstSeed; seed < *firstSeed+seedCountFactor*(*seedCount); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulate(t, Options{Seed: seed, ServerCount: 4, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				h := &mirroredHistory{fixture: f, random: rand.New(rand.NewPCG(uint64(seed), 2)), eventIDs: map[string][][]byte{}, isDown: map[int]bool{}}
				h.isCheckedAtEveryStep = seed%seedCountFactor == 1
				h.writeRoom()
				f.requireNoError(f.Servers[serverA].CopyData(0))
				for step := 1; step <= 36; step++ {
					h.runStep(step)
				}
				if !h.hasLostDisk {
					h.loseDisk()
				}
				for server := serverB; server < len(f.Servers); server++ {
					if h.waitForOwner() {
						h.requireMirroredEvents()
					}
					if h.isDown[server] {
						h.toggleServer(server)
					}
				}
				h.waitForOwner()
				h.requireMirroredEvents()
				for server := serverB; server < len(f.Servers); server++ {
					if !h.isDown[server] {
						f.requireNoError(f.Servers[server].WaitUntilReady(10 * time.Second))
					}
				}
			})
		})
	}
}
