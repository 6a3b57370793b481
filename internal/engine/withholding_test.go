package engine

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// lockoutDelay is the limit of P4.
const lockoutDelay = 15 * time.Second

func (d *testDevice) expectValidKey(phase string, isExpected bool) {
	f := d.server.federation
	f.t.Helper()
	confirmedAt := d.getView().homeConfirmation
	if age := f.clock.Now().Sub(confirmedAt); (age < limits.KeyValidity) != isExpected {
		f.t.Errorf("%s: the home server's confirmation of %s is %v old, expected a valid key to be %t", phase, d.userID, age, isExpected)
	}
}

// Server a has the creator but no device, so that its own confirmation limits no key.
func TestBanThatCannotApplyWithholdsConfirmations(t *testing.T) {
	for name, fillBudget := range map[string]func(*room){
		"not cached": func(r *room) { r.control.budget.sizes["a"] = maxCachedSize },
		"not stored": func(r *room) { r.findOrigin("a").peer.pendingSize = maxPendingSize },
	} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abm, func(f *testFederation) {
				roomID, devices := f.startCall(abm)
				devices[0].leave()
				time.Sleep(time.Second)
				b, sender := f.servers["b"], devices[1]
				inspectRoom(b, roomID, func(r *room) bool { fillBudget(r); return true })
				f.dropMessages("b", "a")
				f.dropMessages("b", "m")
				parent := f.servers["m"].newForger(roomID).signJoins(1, b.listHeads(roomID)...)[0]
				ban := f.servers["a"].newForger(roomID).signEvent(newMemberEvent("@owner:a", "@u:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""), parent.ID)
				must(0, f.injectEvents("a", "b", roomID, ban))
				time.Sleep(lockoutDelay)
				f.expectRoster(roomID, abm[1:2], "@u:b", "@u:m")
				sender.expectValidKey(name, false)

				must(0, f.injectEvents("a", "b", roomID, parent, ban))
				sender.expectValidKey(name+", then attached", true)
				f.expectRoster(roomID, abm[1:2], "@u:b")
				if age := f.clock.Now().Sub(sender.getView().removalConfirmedAt); age < limits.KeyValidity {
					t.Errorf("%s: the removal's confirmation is %v old, expected at least %v", name, age, limits.KeyValidity)
				}
			})
		})
	}
}

// The ban arrives before the promotion of its sender, and no review has run.
func TestUnreviewedBanOfANewModeratorCountsAsUnapplied(t *testing.T) {
	h, _ := newControlHistory()
	graph := loadControlGraph(h.roomID, "b", store.Room{ControlEvents: h.events}, nil, nil)
	graph.loadExclusions(&cacheBudget{sizes: map[string]int{}}, nil)
	addEvent := func(body *pb.Event) {
		h.appendEvent(body, event.ID{})
		graph.add(h.events[len(h.events)-1], false, hasUnlimitedTime)
	}
	expectState := func(phase string, isWithheld bool, exclusionCount int) {
		t.Helper()
		if actual := graph.waiting.hasUnappliedModeration("c") && graph.hasModerator("c"); actual != isWithheld || len(graph.exclusions) != exclusionCount {
			t.Errorf("%s: withholding is %t with %d exclusions, expected %t with %d", phase, actual, len(graph.exclusions), isWithheld, exclusionCount)
		}
	}
	addEvent(newMemberEvent("@moderator:c", "@first:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
	expectState("before the promotion", false, 0)
	addEvent(newPromotion("@creator:a", "@moderator:c"))
	expectState("after the promotion", true, 0)
	addEvent(newMemberEvent("@moderator:c", "@second:m", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
	expectState("after a later ban", true, 1)
	graph.advanceReview(hasUnlimitedTime)
	expectState("after the review", false, 2)
}

// Server a keeps renewing, but its answer or its ban does not arrive within the catch-up.
func TestUnfinishedCatchUpWithholdsConfirmations(t *testing.T) {
	for name, hasAnswered := range map[string]bool{"no answer": false, "slow fetch": true} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, abc[:2], func(f *testFederation) {
				roomID, devices := f.startCall(abc[:2])
				devices[0].leave()
				time.Sleep(time.Second)
				b, sender := f.servers["b"], devices[1]
				release := b.restartWithBlockedLoad(roomID)
				sender.connect(true)
				time.Sleep(2 * limits.ResumeGrace)
				ban := f.servers["a"].signNext(roomID, newMemberEvent("@owner:a", "@banned:b", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""))
				must(0, f.injectEvents("a", "b", roomID, ban))
				f.dropMessages("b", "a")
				release()
				inspectRoom(b, roomID, func(r *room) bool {
					if remote := r.findOrigin("a"); hasAnswered {
						remote.hasStated = true
						b.engine.raiseStatedMark(remote, ban)
					}
					return true
				})
				time.Sleep(maxRoomCatchUpDuration + time.Second)
				sender.expectValidKey(name, false)

				f.servers["a"].crash()
				time.Sleep(limits.RosterFreshness + 2*tickInterval)
				sender.expectValidKey(name+", then disconnected", true)
			})
		})
	}
}

func TestOnlyAModeratorsServerCausesWithholding(t *testing.T) {
	runFederation(t, abm, func(f *testFederation) {
		a, ctx := f.servers["a"], context.Background()
		roomID, devices := f.startCall(abm)
		devices[2].leave()
		time.Sleep(time.Second)
		writer := f.servers["m"].newForger(roomID)
		signBan := func() *event.Event {
			return writer.signEvent(newMemberEvent("@u:m", "@owner:a", pb.RoomMembership_ROOM_MEMBERSHIP_BAN, ""), event.ID{})
		}
		promotion, ban := writer.signEvent(newPromotion("@other:m", "@other:m"), event.ID{}), signBan()
		writer.sequence++ // The next event follows a gap.
		must(0, f.injectEvents("m", "a", roomID, promotion, ban, signBan()))
		expectValidKey := func(phase string, isExpected bool) {
			t.Helper()
			time.Sleep(lockoutDelay)
			devices[0].expectValidKey(phase, isExpected)
			f.expectRoster(roomID, abm[:2], "@u:a", "@u:b")
		}
		expectValidKey("without a moderator", true)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 49))
		expectValidKey("below the level", true)
		must(a.engine.SetPowerLevel(ctx, roomID, "@owner:a", "@u:m", 50))
		expectValidKey("with a moderator", false)
		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", ActionBan, ""))
		expectValidKey("after the moderator's ban", true)
		must(a.engine.ChangeMember(ctx, roomID, "@owner:a", "@u:m", ActionUnban, ""))
		expectValidKey("after the unban", false)
		f.revokeServer("m")
		expectValidKey("after the revocation", true)
	})
}
