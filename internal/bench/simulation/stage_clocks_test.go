package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// stageConflict is a right and a restriction of one user, which two moderators request on either side of a cut.
type stageConflict struct {
	sendLevel                     string
	isSilenced                    bool
	permit, restrict              func(f stageFixture, moderator *client.Services, userID string) error
	permittedRole, restrictedRole pb.StageRole
}

func newFloorRequest(duration time.Duration) func(stageFixture, *client.Services, string) error {
	return func(f stageFixture, moderator *client.Services, userID string) error {
		return getError(moderator.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: userID, KeepsOthers: true, DurationMs: uint32(duration.Milliseconds())}))
	}
}

func newSilenceRequest(isSilenced bool) func(stageFixture, *client.Services, string) error {
	return func(f stageFixture, moderator *client.Services, userID string) error {
		return f.setSilenced(moderator, userID, isSilenced)
	}
}

func takeAllFloors(f stageFixture, moderator *client.Services, _ string) error {
	return getError(moderator.Stage.TakeFloor(f.Context(), &pb.TakeFloorRequest{RoomId: f.roomID}))
}

var stageConflicts = map[string]stageConflict{
	"floor and silence":    {"50", false, newFloorRequest(0), newSilenceRequest(true), roleFloor, roleSilenced},
	"floor and revocation": {"50", false, newFloorRequest(0), takeAllFloors, roleFloor, pb.StageRole_STAGE_ROLE_AUDIENCE},
	"lifting and silence":  {"0", true, newSilenceRequest(false), newSilenceRequest(true), roleSpeaker, roleSilenced},
}

// simulateStageConflict calls request during a cut of serverB, whose wall clock is wrong by offset. It expects the role that request returns.
func simulateStageConflict(t *testing.T, conflict stageConflict, offset time.Duration, request func(f stageFixture, clerk *client.Services, userID string) pb.StageRole) {
	simulateStage(t, conflict.sendLevel, func(f stageFixture) {
		clerk, userID := newGuestFixture(f.fixture).addModerator(serverB, "clerk"), f.formatUserID(serverC, "resident")
		resident, observers := f.join(serverC, "resident"), []*device{f.join(serverA, "a"), f.join(serverB, "b")}
		if time.Sleep(time.Second); conflict.isSilenced {
			f.requireNoError(f.setSilenced(f.chair, userID, true))
		}
		time.Sleep(time.Second)
		f.requireNoError(f.Servers[serverB].SetClockOffset(offset))
		f.cutServer(serverB)
		expected := request(f, clerk, userID)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyRole(resident, expected, append(observers, resident)...)())
	})
}

// P9: no promise needs synchronised clocks.
func TestRestrictionOutlastsAnEarlierRightFromAFastClock(t *testing.T) {
	t.Parallel()
	for name, conflict := range stageConflicts {
		for _, hasRestart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasRestart=%t", name, hasRestart), func(t *testing.T) {
				simulateStageConflict(t, conflict, time.Hour, func(f stageFixture, clerk *client.Services, userID string) pb.StageRole {
					f.requireNoError(errors.Join(conflict.permit(f, clerk, userID), conflict.permit(f, clerk, userID)))
					time.Sleep(time.Second)
					if f.requireNoError(conflict.restrict(f, f.chair, userID)); hasRestart {
						f.Servers[serverA].Crash()
						f.requireNoError(f.Servers[serverA].Start())
					}
					return conflict.restrictedRole
				})
			})
		}
	}
}

func TestLaterRightOverridesARestrictionAcrossACut(t *testing.T) {
	t.Parallel()
	for name, conflict := range stageConflicts {
		for _, offset := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				simulateStageConflict(t, conflict, offset, newLaterRightRequest(conflict))
			})
		}
	}
}

func newLaterRightRequest(conflict stageConflict) func(stageFixture, *client.Services, string) pb.StageRole {
	return func(f stageFixture, clerk *client.Services, userID string) pb.StageRole {
		f.requireNoError(conflict.restrict(f, f.chair, userID))
		f.requireNoError(conflict.permit(f, clerk, userID))
		return conflict.permittedRole
	}
}

// Servers A and C have right clocks and stay connected. A repair of the restriction would have a greater stamp than the floor of server C.
func TestEarlierRightFromAFastClockEndsNoLaterFloor(t *testing.T) {
	t.Parallel()
	const duration = 3 * limits.ConvergenceTimeout
	for name, conflict := range stageConflicts {
		t.Run(name, func(t *testing.T) {
			simulateStage(t, conflict.sendLevel, func(f stageFixture) {
				guests, userID := newGuestFixture(f.fixture), f.formatUserID(serverA, "resident")
				clerk, deputy := guests.addModerator(serverB, "clerk"), guests.addModerator(serverC, "deputy")
				resident, observer := f.join(serverA, "resident"), f.join(serverB, "b")
				time.Sleep(time.Second)
				f.requireNoError(f.Servers[serverB].SetClockOffset(time.Hour))
				f.cutServer(serverB)
				f.requireNoError(conflict.permit(f, clerk, userID))
				time.Sleep(time.Second)
				f.requireNoError(conflict.restrict(f, f.chair, userID))
				time.Sleep(time.Second)
				expiresAt := time.Now().Add(duration)
				f.requireNoError(newFloorRequest(duration)(f, deputy, userID))
				f.Network.HealAll()
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(verifyRole(resident, roleFloor, resident, observer)())
				// The restriction applies again at the expiry, although server C revokes nothing.
				f.Servers[serverC].Crash()
				time.Sleep(time.Until(expiresAt) + 2*time.Second)
				f.requireNoError(verifyRole(resident, conflict.restrictedRole, resident, observer)())
			})
		})
	}
}

// Server A revokes its own floor at the expiry, which is after the other floor.
func TestExpiryOfAFloorEndsNoLaterFloorAcrossACut(t *testing.T) {
	simulateStageConflict(t, stageConflict{sendLevel: "50"}, 0, func(f stageFixture, clerk *client.Services, userID string) pb.StageRole {
		f.requireNoError(newFloorRequest(8*time.Second)(f, f.chair, userID))
		time.Sleep(time.Second)
		f.requireNoError(newFloorRequest(0)(f, clerk, userID))
		time.Sleep(10 * time.Second)
		return roleFloor
	})
}

// Three moderators decide on one user across moving cuts. The rule: after the heal, the last request holds if it is a restriction. With
// right clocks, as in even seeds, it holds in any case. No moderator repeats a request within a cut, since that would write nothing.
func TestStageClockSchedules(t *testing.T) {
	t.Parallel()
	requests := []struct {
		send          func(stageFixture, *client.Services, string) error
		isRestriction bool
		expectedRoles []pb.StageRole
	}{
		{newFloorRequest(0), false, []pb.StageRole{roleFloor}},
		{newSilenceRequest(false), false, []pb.StageRole{roleFloor, roleSpeaker}},
		{newSilenceRequest(true), true, []pb.StageRole{roleSilenced}},
		{takeAllFloors, true, []pb.StageRole{roleSilenced, roleSpeaker}},
	}
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateStage(t, "0", func(f stageFixture) {
				random, guests := rand.New(rand.NewPCG(uint64(seed), 36)), newGuestFixture(f.fixture)
				moderators := []*client.Services{f.chair, guests.addModerator(serverB, "clerk"), guests.addModerator(serverC, "deputy")}
				resident, userID := f.join(serverC, "resident"), f.formatUserID(serverC, "resident")
				observers := []*device{f.join(serverA, "a"), f.join(serverB, "b"), resident}
				for _, server := range f.Servers {
					f.requireNoError(server.SetClockOffset(time.Duration(seed%2*random.Int64N(7200)) * time.Second))
				}
				for round := range 6 {
					time.Sleep(time.Second)
					f.cutServer(random.IntN(len(f.Servers)))
					last := requests[0]
					for _, index := range random.Perm(len(requests) * len(moderators))[:1+random.IntN(6)] {
						last = requests[index%len(requests)]
						f.requireNoError(last.send(f, moderators[index/len(requests)], userID))
						time.Sleep(time.Second)
					}
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					member, _ := resident.GetMember(resident.GetMembershipID())
					if f.requireNoError(verifyRole(resident, member.StageRole, observers...)()); (last.isRestriction || seed%2 == 0) && !slices.Contains(last.expectedRoles, member.StageRole) {
						f.Fatalf("round %d: the role is %v, expected one of %v", round, member.StageRole, last.expectedRoles)
					}
				}
			})
		})
	}
}
