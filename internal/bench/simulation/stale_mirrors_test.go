package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// growLog adds over sizeMiB to the log of serverA, by renames of other rooms. Each account stays within its rate limit.
func (f *fixture) growLog(sizeMiB int) {
	const renameCount, accountsPerMiB = 250, 6
	var group errgroup.Group
	for index := range sizeMiB * accountsPerMiB {
		rooms := f.newRoomClient(serverA, fmt.Sprint("clerk", index))
		group.Go(func() error {
			room, err := rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{})
			for count := 0; count < renameCount && err == nil; count++ {
				_, err = rooms.SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: room.RoomId, Name: fmt.Sprint(count, strings.Repeat("x", 245))})
			}
			return err
		})
	}
	f.requireNoError(group.Wait())
	time.Sleep(10 * time.Second)
}

// writeRecords has serverA acknowledge a ban, a suspension and a stay.
func (f *fixture) writeRecords(isMirrored bool) {
	f.Helper()
	ban, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "banned")})
	if err != nil || ban.Receipt.IsMirrored != isMirrored {
		f.Fatalf("the ban has the receipt %v and the error %v, expected is_mirrored %t", ban.GetReceipt(), err, isMirrored)
	}
	f.requireSuspension("suspended", isMirrored)
	f.join(serverA, "visitor").hangUp()
	time.Sleep(time.Second)
}

// requireRecords requires that the first answer of serverA has the effects of writeRecords.
func (f *fixture) requireRecords() {
	f.Helper()
	f.requireNoError(f.Servers[serverA].WaitUntilReady(30 * time.Second))
	for _, user := range []string{"banned", "suspended"} {
		if _, err := f.newRoomClient(serverA, user).JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID}); connect.CodeOf(err) != connect.CodePermissionDenied {
			f.Errorf("JoinRoom of the %s user returned %v, expected a refusal", user, err)
		}
		if _, err := f.newClient(serverA, user).Join(f.Context(), f.roomID, client.JoinOptions{}); err == nil {
			f.Errorf("the %s user has joined the call", user)
		}
	}
	if entryCounts, leaveCounts := f.countCallEvents(); entryCounts["visitor"] != 1 || leaveCounts["visitor"] != 1 {
		f.Errorf("the visitor has %d entries and %d leaves, expected 1 of each", entryCounts["visitor"], leaveCounts["visitor"])
	}
}

// startCompaction erases the user "former", who must have a stay.
func (f *fixture) startCompaction() {
	_, err := f.newOperatorClient(serverA).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: f.formatUserID(serverA, "former")})
	f.requireNoError(err)
}

func (f *fixture) setMirrorQuota(server int, size uint64) {
	f.Servers[server].mirrorQuota = size
	f.restartServer(server, nil)
	f.requireNoError(f.Servers[server].WaitUntilReady(10 * time.Second))
}

// P1, P4: serverC misses the records, and is the only mirror that runs after the disk loss. Among three servers, it is also
// needed for a mirrored receipt.
func TestRestoreEndsWithNoMirrorThatWasDownOrFull(t *testing.T) {
	slow.SkipIfShort(t)
	for _, holders := range [][]int{{serverB}, {serverB, serverD}} {
		for _, isFull := range []bool{false, true} {
			t.Run(fmt.Sprintf("holders=%v/isFull=%t", holders, isFull), func(t *testing.T) {
				simulateRoom(t, 2+len(holders), func(f *fixture) {
					time.Sleep(time.Second)
					if isFull {
						f.setMirrorQuota(serverC, 1<<19)
						f.growLog(1)
					} else {
						f.stopServers(serverC)
					}
					f.writeRecords(len(holders) > 1)
					f.stopServers(append(holders, serverC)...)
					f.bootServers(serverC)
					f.restartServer(serverA, (*Server).WipeData)
					f.waitUntil(10*time.Second, f.verifyWaitForMirror(serverB))
					f.requireThroughout(time.Minute, f.verifyWaitForMirror(serverB))
					f.bootServers(holders...)
					f.requireRecords()
				})
			})
		}
	}
}

// P1: the late mirror's segment takes several chunks, and the compaction has superseded all of it but its last records.
func TestLateMirrorWithALongSegmentIsReplayedAfterACompaction(t *testing.T) {
	slow.SkipIfShort(t)
	t.Run("while the server runs", func(t *testing.T) { verifyReplayAfterACompaction(t, false) })
	t.Run("at its start", func(t *testing.T) { verifyReplayAfterACompaction(t, true) })
}

func verifyReplayAfterACompaction(t *testing.T, isRestarted bool) {
	simulateRoom(t, 3, func(f *fixture) {
		f.join(serverA, "former").hangUp()
		f.growLog(7)
		f.stopServers(serverC)
		f.writeRecords(false)
		f.stopServers(serverB)
		f.restartServer(serverA, (*Server).WipeData)
		f.bootServers(serverC)
		f.waitUntil(30*time.Second, f.verifyWaitForMirror(serverB))
		f.acceptLoss(serverA, serverB)
		f.requireNoError(f.Servers[serverA].WaitUntilReady(30 * time.Second))
		f.startCompaction()
		time.Sleep(time.Minute)
		erasure, err := f.newOperatorClient(serverA).GetErasure(f.Context(), &pb.GetErasureRequest{UserId: f.formatUserID(serverA, "former")})
		if !slices.Contains(erasure.GetConfirmedServers(), f.Servers[serverA].Name) {
			f.Fatalf("GetErasure returned %v and the error %v, expected the confirmation that follows the compaction", erasure, err)
		}

		if f.bootServers(serverB); isRestarted {
			f.restartServer(serverA, nil)
		}
		f.waitUntil(30*time.Second, f.verifyBan(serverA, creatorName, f.formatUserID(serverA, "banned")))
		f.requireRecords()
		f.restartServer(serverA, nil)
		f.requireRecords()
	})
}

// P1: serverC has the only current copy, and no quota for a second one. Its link makes a refill last for seconds.
func TestCompactionReleasesNoLastCopy(t *testing.T) {
	slow.SkipIfShort(t)
	simulateRoom(t, 3, func(f *fixture) {
		f.setMirrorQuota(serverC, 1_400_000)
		f.join(serverA, "former").hangUp()
		f.growLog(1)
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverC].Name, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 100_000})
		f.stopServers(serverB)
		f.writeRecords(false)
		f.startCompaction()
		time.Sleep(8 * time.Second)
		status, err := f.newOperatorClient(serverA).GetStatus(f.Context(), &pb.GetStatusRequest{})
		if checks := fmt.Sprint(status.GetChecks()); !strings.Contains(checks, "the only linked mirror") {
			f.Errorf("GetStatus returned the checks %s and the error %v, expected a compaction that waits for quota", checks, err)
		}
		f.Servers[serverA].CutPower()
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2})
		f.bootServers(serverB)
		f.restartServer(serverA, (*Server).WipeData)
		f.requireRecords()
	})
}
