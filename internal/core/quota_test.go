package core

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

const testControlQuota = 512

// signChain returns count joins of one unit each. Each is the parent of the next.
func (g *forger) signChain(count int, parents ...event.ID) (chain []*event.Event) {
	for range count {
		chain = append(chain, g.signJoins(1, parents...)...)
		parents = []event.ID{chain[len(chain)-1].ID}
	}
	return chain
}

func (f *testFederation) expectSameGraph(roomID string, serverNames []string, expectedMemberCount int) {
	f.t.Helper()
	for _, name := range serverNames {
		if count := f.servers[name].countMembers(roomID); count != expectedMemberCount {
			f.t.Errorf("%s has %d members, expected %d", name, count, expectedMemberCount)
		}
		if !slices.Equal(f.servers[name].listHeads(roomID), f.servers[serverNames[0]].listHeads(roomID)) {
			f.t.Errorf("%s and %s have different heads", name, serverNames[0])
		}
	}
}

func TestOriginIsSuspendedJustAboveItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		a := f.servers["a"]
		// The join of @u:m is the first unit.
		chain := f.servers["m"].newForger(roomID).signChain(4*testControlQuota, a.listHeads(roomID)...)
		memberCount, eventCount := a.countMembers(roomID), a.countEvents()
		must(0, f.injectEvents("m", "a", roomID, chain[:testControlQuota-1]...))
		time.Sleep(5 * time.Second)
		f.expectSameGraph(roomID, abm[:2], memberCount+testControlQuota-1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b", "@u:m")

		must(0, f.injectEvents("m", "a", roomID, chain[testControlQuota-1]))
		time.Sleep(5 * time.Second)
		f.expectSameGraph(roomID, abm[:2], memberCount-1)
		f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")

		must(0, f.injectEvents("m", "a", roomID, chain...))
		if count := a.countEvents() - eventCount; count != testControlQuota {
			t.Errorf("%v events were stored, expected %d", count, testControlQuota)
		}
	})
}

// Each server is sent another chain, below the quota. Server a builds on its own during a partition.
func TestServersAgreeOnASuspendedOriginWhicheverEventsTheyHold(t *testing.T) {
	setControlQuota(t, testControlQuota)
	for _, participants := range [][]string{abm, {"m", "a", "b"}} {
		runFederation(t, []string{"a", "b", "c", "m"}, func(f *testFederation) {
			roomID, devices := f.startCall(participants)
			f.muteServer("m")
			f.cut("a", "b")
			a, b := f.servers["a"], f.servers["b"]
			const chainLength = testControlQuota * 3 / 4
			memberCount := a.countMembers(roomID)
			for _, name := range abm[:2] {
				must(0, f.injectEvents("m", name, roomID, f.servers["m"].newForger(roomID).signChain(chainLength, b.listHeads(roomID)...)...))
			}
			a.join("late", roomID)
			time.Sleep(time.Second)
			f.connect("a", "b")
			time.Sleep(5 * time.Second)
			f.expectSameGraph(roomID, abm[:2], memberCount+chainLength+1)

			f.servers["m"].crash()
			b.crash()
			b.start()
			devices[slices.Index(participants, "b")].connect(true)
			time.Sleep(limits.ResumeGrace)
			f.servers["c"].join("u", roomID)
			time.Sleep(10 * time.Second)
			f.expectSameGraph(roomID, abc, memberCount+chainLength+2)
			f.expectRoster(roomID, abc, "@late:a", "@u:a", "@u:b", "@u:c")

			link := f.getLink("a", "b")
			link.configure(func() { link.sentSize = 0 })
			f.servers["c"].join("v", roomID)
			time.Sleep(10 * time.Second)
			link.configure(func() {
				if link.sentSize > 20<<10 {
					t.Errorf("a sent b a further %d bytes in 10 s", link.sentSize)
				}
			})
		})
	}
}

// Server b holds the parent outside its graph when the event that builds on it arrives.
func TestStoredEventOfASuspendedOriginAttachesForItsChild(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abm, func(f *testFederation) {
		roomID, _ := f.startCall(abm)
		f.muteServer("m")
		f.muteServer("a")
		b := f.servers["b"]
		memberCount := b.countMembers(roomID)
		chain := f.servers["m"].newForger(roomID).signChain(testControlQuota, b.listHeads(roomID)...)
		must(0, f.injectEvents("m", "b", roomID, chain[:100]...))
		must(0, f.injectEvents("m", "b", roomID, chain[100:]...))
		time.Sleep(time.Second)
		must(0, f.injectEvents("a", "b", roomID, f.servers["a"].newForger(roomID).signJoins(1, chain[9].ID)...))
		f.expectSameGraph(roomID, abm[1:2], memberCount+10+1)
	})
}

func TestHonestServerStopsBelowItsQuota(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abc[:2], func(f *testFederation) {
		roomID, _ := f.startCall(abc[:2])
		a := f.servers["a"]
		// With @owner:a and @u:a, these are the most members whose leaves lower no limit.
		const userCount = testControlQuota/16 - 2
		// writeUntilRefused returns the server's usage at the refusal.
		writeUntilRefused := func(createBody func(userID string) *pb.Event) int {
			for index := range 2 * testControlQuota {
				err := a.engine.update(func() error {
					_, err := must(a.engine.rooms.FindRoom(roomID)).CommitEvent(createBody(fmt.Sprintf("@u%d:a", index%userCount)))
					return err
				})
				if err != nil {
					if apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
						t.Errorf("error is %v, expected LIMIT_EXCEEDED", err)
					}
					break
				}
			}
			return inspectRoom(a, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount("a") })
		}
		createJoin := func(userID string) *pb.Event {
			return event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
		}
		actual := []int{
			writeUntilRefused(func(string) *pb.Event { return createJoin("@u:a") }),
			writeUntilRefused(createJoin),
			writeUntilRefused(func(userID string) *pb.Event {
				return event.NewMemberBody("@owner:a", userID, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, "")
			}),
		}
		if expected := []int{testControlQuota * 9 / 64, testControlQuota / 2, testControlQuota * 7 / 8}; !slices.Equal(actual, expected) {
			t.Errorf("one user, all users and the moderator were refused at %v units, expected %v", actual, expected)
		}
		if _, err := a.engine.ChangeMember(context.Background(), roomID, "@owner:a", "@u:b", requests.ActionBan, ""); err == nil {
			t.Error("a request above the limit succeeded")
		}
		a.join("owner", roomID)
		time.Sleep(time.Second)
		f.expectRoster(roomID, abc[:2], "@owner:a", "@u:a", "@u:b")
	})
}

func TestModeratorsCannotUseUpTheReserveForModeration(t *testing.T) {
	setControlQuota(t, testControlQuota)
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		roomID := a.createRoom()
		commitEvent := func(body *pb.Event) error {
			return a.engine.update(func() error {
				_, err := must(a.engine.rooms.FindRoom(roomID)).CommitEvent(body)
				return err
			})
		}
		banUser := func(sender, target string) error {
			return commitEvent(event.NewMemberBody(sender, target, pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
		}
		var moderators []string
		for index := range 8 {
			userID := fmt.Sprintf("@moderator%d:a", index)
			moderators = append(moderators, userID)
			must(0, commitEvent(event.NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")))
			must(a.engine.SetPowerLevel(context.Background(), roomID, "@owner:a", userID, 50))
		}

		var actual []int
		for _, moderator := range moderators {
			for range testControlQuota {
				_ = banUser(moderator, "@target:a") // The usage shows how many were refused.
			}
			actual = append(actual, inspectRoom(a, roomID, func(r *rooms.Room) int { return r.Control.Usage.GetUnitCount("a") }))
		}
		if expected := []int{128, 192, 256, 320, 384, 384, 384, 384}; !slices.Equal(actual, expected) {
			t.Errorf("the moderators were refused at %v units, expected %v", actual, expected)
		}
		if err := banUser("@owner:a", moderators[0]); err != nil {
			t.Errorf("the creator cannot ban a moderator: %v", err)
		}
		if err := commitEvent(event.NewMemberBody(moderators[1], moderators[1], pb.RoomMembership_ROOM_MEMBERSHIP_LEAVE, "")); err != nil {
			t.Errorf("a moderator cannot leave: %v", err)
		}
	})
}

func TestPendingQuotaCoversUnloadedRooms(t *testing.T) {
	slow.SkipIfShort(t)
	names := []string{"a", "m"}
	runFederation(t, names, func(f *testFederation) {
		roomID, devices := f.startCall(names)
		for _, device := range devices {
			device.leave()
		}
		time.Sleep(time.Second)
		f.fillPendingQuota("a", roomID)
		a := f.servers["a"]
		expectCharge := func(phase string, expectedRoomCount int) {
			must(0, a.engine.stage(func() error {
				size := a.engine.graphs.GetPendingSize("m")
				if size < maxPendingSize || size > maxPendingSize+limits.MaxEventSize || len(a.engine.rooms.Loaded) != expectedRoomCount {
					t.Errorf("%s: %d bytes are charged with %d loaded rooms, expected %d and %d", phase, size, len(a.engine.rooms.Loaded), maxPendingSize, expectedRoomCount)
				}
				return nil
			}))
		}
		time.Sleep(3 * rooms.IdleTimeout)
		expectCharge("after the unload", 0)
		a.listHeads(roomID)
		expectCharge("after the next load", 1)
		time.Sleep(3 * rooms.IdleTimeout)
		f.servers["m"].crash()
		a.crash()
		a.start()
		expectCharge("after a restart", 1)
	})
}
