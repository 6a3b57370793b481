package core

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/room"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var acm = []string{"a", "c", "m"}

// rotateKey publishes a new key of s and the theft of the previous one, and returns a server that has only that.
func (s *testServer) rotateKey() (thief *testServer) {
	f := s.federation
	thief = &testServer{federation: f, name: s.name, key: s.key}
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	rotate := func() error {
		s.key = privateKey
		raised := must(f.holder.Get().RaiseMinimumRoomVersion(f.authority, event.RoomVersion4))
		return f.holder.Install(must(must(raised.RotateKey(f.authority, s.name, publicKey)).ReportStolenKeys(f.authority, s.name)).Encode())
	}
	if s.stop == nil {
		must(0, rotate())
	} else {
		must(0, s.engine.stage(rotate))
	}
	return thief
}

// startRoomWithABan returns a room of a, c and m in which the moderator @u:c has banned @troll:m.
func (f *testFederation) startRoomWithABan() string {
	roomID := f.shareRoom(acm...)
	must(f.servers["a"].engine.SetPowerLevel(context.Background(), roomID, "@owner:a", "@u:c", 50))
	time.Sleep(time.Second)
	f.servers["c"].applyMemberAction("u", roomID, "@troll:m", requests.ActionBan)
	time.Sleep(time.Second)
	return roomID
}

// forgeUnban has m give a the join of @u:c and its unban of @troll:m under the key of thief, and that user's join on top.
func (f *testFederation) forgeUnban(thief *testServer, roomID string, parents []event.ID) {
	stolen, unban := thief.newForger(roomID), event.NewMemberBody("@u:c", "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")
	unban.Intent = pb.Intent_INTENT_UNBAN
	joined := stolen.signEvent(event.NewMemberBody("@u:c", "@u:c", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""), parents...)
	unbanned := stolen.signEvent(unban, joined.ID)
	entered := f.servers["m"].newForger(roomID).signEvent(event.NewMemberBody("@troll:m", "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, ""), unbanned.ID)
	must(0, f.injectEvents("m", "a", roomID, joined, unbanned, entered))
}

func TestRetiredKeyCannotLiftABan(t *testing.T) {
	for name, prepare := range map[string]func(f *testFederation, roomID string){
		"in a loaded room": func(*testFederation, string) {},
		"in an idle room":  func(f *testFederation, _ string) { f.waitForUnloading(acm...) },
		"in a room that the server has left": func(f *testFederation, roomID string) {
			f.servers["c"].leaveRoom("u", roomID)
			f.waitForUnloading(acm...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, acm, func(f *testFederation) {
				a, c := f.servers["a"], f.servers["c"]
				roomID := f.startRoomWithABan()
				oldHeads := a.listHeads(roomID)
				prepare(f, roomID)
				thief := c.rotateKey()
				time.Sleep(5 * time.Second)
				c.crash()
				f.forgeUnban(thief, roomID, oldHeads)
				f.forgeUnban(thief, roomID, a.listHeads(roomID))
				if !a.isExcluded(roomID, "@troll:m") {
					t.Fatal("events under the retired key have lifted the ban")
				}

				c.start()
				time.Sleep(10 * time.Second)
				must(0, c.joinRoom("u", roomID))
				time.Sleep(5 * time.Second)
				c.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
				c.applyMemberAction("u", roomID, "@troll:m", requests.ActionUnban)
				time.Sleep(time.Second)
				a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE)
			})
		})
	}
}

// The server of a banned former moderator signs a retirement at the parents of that moderator's ban of another user.
func TestRetirementWithoutATheftReportLiftsNoBan(t *testing.T) {
	runFederation(t, acm, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.startRoomWithABan()
		oldHeads, oldKeyID := a.listHeads(roomID), event.ComputeKeyID(c.key.Public().(ed25519.PublicKey))
		c.applyMemberAction("u", roomID, "@spammer:m", requests.ActionBan)
		time.Sleep(time.Second)
		a.applyMemberAction("owner", roomID, "@u:c", requests.ActionBan)
		time.Sleep(time.Second)
		c.crash()
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		c.key = privateKey
		raised := must(f.holder.Get().RaiseMinimumRoomVersion(f.authority, event.RoomVersion4))
		must(0, f.holder.Install(must(raised.RotateKey(f.authority, "c", publicKey)).Encode()))
		content := &pb.Event_KeyRetirement{KeyRetirement: &pb.KeyRetirement{StolenKeyId: oldKeyID}}
		retirement := c.newForger(roomID).signEvent(&pb.Event{Sender: "@u:c", Content: content}, oldHeads...)
		if err := f.injectEvents("m", "a", roomID, retirement); !errors.Is(err, directory.ErrUnreportedTheft) {
			t.Errorf("the retirement gave %v, expected ErrUnreportedTheft", err)
		}
		time.Sleep(time.Second)
		a.expectMembership(roomID, "@spammer:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)

		// The refusal is not final: the same event counts under a directory with the report.
		must(0, f.holder.Install(must(f.holder.Get().ReportStolenKeys(f.authority, "c")).Encode()))
		must(0, f.injectEvents("m", "a", roomID, retirement))
		time.Sleep(time.Second)
		if !inspectRoom(a, roomID, func(r *rooms.Room) bool { return room.Retirements{Graph: r.GetState()}.IsRetired("c", oldKeyID) }) {
			t.Errorf("key %08x is not retired after the report", oldKeyID)
		}
	})
}

func TestRetirementRevokesWhatAThiefSignedDuringACut(t *testing.T) {
	runFederation(t, acm, func(f *testFederation) {
		a, c := f.servers["a"], f.servers["c"]
		roomID := f.startRoomWithABan()
		c.isolate()
		c.applyMemberAction("u", roomID, "@spammer:m", requests.ActionBan)
		f.forgeUnban(c.rotateKey(), roomID, a.listHeads(roomID))
		must(0, a.joinRoom("late", roomID))
		time.Sleep(time.Second)
		f.connect("a", "c")
		time.Sleep(5 * time.Second)
		for _, server := range []*testServer{a, c} {
			server.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			server.expectMembership(roomID, "@spammer:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			server.expectMembership(roomID, "@late:a", pb.RoomMembership_ROOM_MEMBERSHIP_JOIN)
		}
	})
}

func TestKeyIsRetiredInEveryStoredRoomAndInLaterOnes(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a, b := f.servers["a"], f.servers["b"]
		a.limits.MaxRoomsPerUser, b.limits.MaxRoomsPerUser = 1000, 1000
		a.restart()
		b.restart()
		time.Sleep(10 * time.Second)
		var roomIDs []string
		for range 40 {
			roomIDs = append(roomIDs, f.shareRoom("a", "b"))
		}
		f.waitForUnloading("a", "b")
		keyID := event.ComputeKeyID(b.rotateKey().key.Public().(ed25519.PublicKey))
		time.Sleep(2 * tickInterval)
		b.restart()
		time.Sleep(10 * time.Second)
		roomIDs = append(roomIDs, f.shareRoom("a", "b"), f.shareRoom("b", "a"))
		f.waitForUnloading("a", "b")
		b.restart()
		time.Sleep(10 * time.Second)
		if count := b.engine.GetStatus().LoadedRoomCount; count != 0 {
			t.Errorf("a start after the scan has loaded %d rooms, expected none", count)
		}
		b.crash()
		for index, roomID := range roomIDs {
			if !inspectRoom(a, roomID, func(r *rooms.Room) bool { return room.Retirements{Graph: r.GetState()}.IsRetired("b", keyID) }) {
				t.Errorf("room %d lacks the retirement", index)
			}
		}
	})
}

// The operator has lost the key file, and with it the database, or restores a backup and rotates the key at once.
func TestRetirementWaitsForLostEvents(t *testing.T) {
	for name, hasBackup := range map[string]bool{"empty disk": false, "backup": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, acm, func(f *testFederation) {
				a, c := f.servers["a"], f.servers["c"]
				roomID := f.startRoomWithABan()
				backup := c.copyDisk()
				for range 2 * replication.MaxAnswerSize / largeRemovalSize { // The room returns in several pages.
					must(0, c.engine.update(func() error {
						removal := &pb.CallRemoval{MembershipPrefixes: make([]uint64, limits.MaxCallSize)}
						_, err := c.engine.rooms.Loaded[roomID].CommitEvent(&pb.Event{Sender: "@u:c", Content: &pb.Event_CallRemoval{CallRemoval: removal}})
						return err
					}))
				}
				c.applyMemberAction("u", roomID, "@spammer:m", requests.ActionBan)
				time.Sleep(time.Second)
				c.crash()
				thief := c.rotateKey()
				if hasBackup {
					c.disk = backup
					c.start()
					c.isolate()
					time.Sleep(time.Minute)
					f.connect("a", "c")
				} else {
					c.restartWithEmptyDisk()
				}
				time.Sleep(20 * time.Second)
				a.expectMembership(roomID, "@spammer:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
				f.forgeUnban(thief, roomID, a.listHeads(roomID))
				a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
			})
		})
	}
}

// No event of another server descends from the retirement, so the suspension of its origin would remove it from the graph.
func TestThiefThatExceedsTheQuotaRemovesNoRetirement(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, acm, func(f *testFederation) {
		a, c, roomID := f.servers["a"], f.servers["c"], f.startRoomWithABan()
		oldHeads, thief := a.listHeads(roomID), c.rotateKey()
		time.Sleep(5 * time.Second)
		c.crash()
		f.muteServer("m")
		f.forgeUnban(thief, roomID, oldHeads)
		must(0, f.injectEvents("m", "a", roomID, thief.newForger(roomID).signChain(2*testControlQuota, oldHeads...)...))
		time.Sleep(10 * time.Second)
		if !inspectRoom(a, roomID, func(r *rooms.Room) bool { return r.Control.Usage.IsSuspended("c") }) {
			t.Fatal("the thief's events have not suspended their origin")
		}
		a.expectMembership(roomID, "@troll:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN)
	})
}
