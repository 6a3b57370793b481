package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// mirroredHistory changes the mirrors and the disk of serverA at random, and records what that server has acknowledged
// as mirrored. Only serverA is in the rooms, so no peer can return their events.
type mirroredHistory struct {
	*fixture
	random *rand.Rand
	// eventIDs is by room ID.
	eventIDs    map[string][][]byte
	denialCount int
	isDown      map[int]bool
	// isRevoked is set once serverC is, which makes the fourth server a mirror.
	isRevoked, hasLostDisk bool
}

// writeRoom creates a room with a stay and a ban, suspends a user, and erases another one, which compacts the log.
func (h *mirroredHistory) writeRoom(step int) {
	h.createRoom()
	erased := fmt.Sprint("erased", step)
	h.join(serverA, erased).hangUp()
	if leave := h.join(serverA, "kept").hangUp(); leave.IsMirrored {
		h.eventIDs[h.roomID] = append(h.eventIDs[h.roomID], leave.EventID)
	}
	ban, err := h.newRoomClient(serverA, creatorName).BanUser(h.Context(), &pb.BanUserRequest{RoomId: h.roomID, UserId: h.formatUserID(serverA, "kept")})
	h.requireNoError(err)
	if ban.Receipt.IsMirrored {
		h.eventIDs[h.roomID] = append(h.eventIDs[h.roomID], ban.Receipt.EventId)
	}
	admin := h.newOperatorClient(serverA)
	suspension, err := admin.SetAccess(h.Context(), &pb.SetAccessRequest{UserId: h.formatUserID(serverA, erased), IsDenied: true})
	h.requireNoError(err)
	if suspension.Receipt.IsMirrored {
		h.denialCount++
	}
	if h.random.IntN(2) == 0 {
		_, err = admin.EraseUser(h.Context(), &pb.EraseUserRequest{UserId: h.formatUserID(serverA, erased)})
		h.requireNoError(err)
	}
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

// replaceMirror revokes serverC, if serverB can take over its records first.
func (h *mirroredHistory) replaceMirror() {
	if h.isRevoked || h.isDown[serverB] {
		return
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
}

func (h *mirroredHistory) loseDisk() {
	h.restartServer(serverA, (*Server).WipeData)
	h.hasLostDisk = true
}

func (h *mirroredHistory) runStep(step int) {
	isReady := h.Servers[serverA].WaitUntilReady(10*time.Second) == nil
	if isReady {
		h.requireMirroredEvents()
	} else if !h.hasLostDisk {
		h.Fatal("the server is not ready, although its disk is intact")
	}
	switch action := h.random.IntN(16); {
	case action < 5 && isReady:
		h.writeRoom(step)
	case action < 11:
		h.toggleServer(serverB + h.random.IntN(len(h.Servers)-1))
	case action == 11:
		h.restartServer(serverA, nil)
	case action == 12 && isReady:
		h.replaceMirror()
	case action == 13:
		time.Sleep(3 * time.Minute) // The rooms are unloaded.
	case step > 5 && !h.hasLostDisk:
		h.loseDisk()
	}
	time.Sleep(time.Duration(h.random.IntN(1500)) * time.Millisecond)
}

func TestRandomMirrorFaultsLoseNoEventOfAnIdleRoom(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulate(t, Options{Seed: seed, ServerCount: 4, RoundTrip: defaultRoundTrip}, func(f *fixture) {
				h := &mirroredHistory{fixture: f, random: rand.New(rand.NewPCG(uint64(seed), 2)), eventIDs: map[string][][]byte{}, isDown: map[int]bool{}}
				for _, s := range f.Servers {
					s.SetSyncDelay(0) // A purge syncs while it holds a mutex of Pebble's, so virtual time could not advance.
				}
				h.writeRoom(0)
				for step := 1; step <= 24; step++ {
					h.runStep(step)
				}
				if !h.hasLostDisk {
					h.loseDisk()
				}
				for server := serverB; server < len(f.Servers); server++ {
					if f.Servers[serverA].WaitUntilReady(5*time.Second) == nil {
						h.requireMirroredEvents()
					}
					if h.isDown[server] {
						h.toggleServer(server)
					}
				}
				f.requireNoError(f.Servers[serverA].WaitUntilReady(10 * time.Second))
				h.requireMirroredEvents()
			})
		})
	}
}
