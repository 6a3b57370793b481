package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The rule: whatever the guests of one account do, another account and a guest of its link can join, also after a restart.
func TestDeviceShareSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulate(t, Options{Seed: seed, ServerCount: 1}, func(base *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 43))
				maxDeviceCount := 14 + random.IntN(8)
				base.restartServer(serverA, func(s *Server) error { s.identity.Config.Limits.MaxDeviceCount = maxDeviceCount; return nil })
				base.requireNoError(base.Servers[serverA].WaitUntilReady(startupTimeout))
				base.createRoom()
				f := newGuestFixture(base)
				f.changeSetting("guest_rule", "direct")
				flooder := f.addModerator(serverA, "flooder")
				links := []guestLink{f.createLink(serverA, flooder, &pb.CreateGuestLinkRequest{}), f.createLink(serverA, flooder, &pb.CreateGuestLinkRequest{})}
				var joined []*device
				for round := range 2 {
					for number := 0; len(joined) < maxDeviceCount; number++ {
						guest := f.redeem(selectRandom(random, links), fmt.Sprint("guest", round, "-", number)).startDevice()
						ctx, cancel := context.WithTimeout(f.Context(), time.Second)
						_, err := guest.WaitJoined(ctx)
						if cancel(); err != nil {
							guest.Close()
							break
						}
						joined = append(joined, guest)
					}
					if len(joined) < maxDeviceCount/2 {
						f.Errorf("one account's guests have %d of %d devices, expected at least half", len(joined), maxDeviceCount)
					}
					others := []*device{f.redeem(f.createChairLink(), fmt.Sprint("other", round)).startDevice().waitJoined(), f.join(serverA, fmt.Sprint("ann", round))}
					leaverCount := random.IntN(len(joined))
					for _, leaver := range append(others, joined[:leaverCount]...) {
						leaver.hangUp()
					}
					if joined = joined[leaverCount:]; random.IntN(2) == 0 {
						f.restartServer(serverA, nil)
						time.Sleep(limits.ConvergenceTimeout)
					}
				}
			})
		})
	}
}

func TestOnlyUsableLinksCountAndAModeratorHasAShare(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		clerk := f.addModerator(serverA, "clerk")
		for range limits.MaxGuestLinkCount {
			f.redeem(f.createLink(serverA, clerk, &pb.CreateGuestLinkRequest{MaxUses: 1}), "guest")
			time.Sleep(100 * time.Millisecond) // The account's request rate.
		}
		var err error
		for err == nil {
			_, err = clerk.Guests.CreateGuestLink(f.Context(), &pb.CreateGuestLinkRequest{RoomId: f.roomID})
			time.Sleep(100 * time.Millisecond)
		}
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "share")
		f.createLink(serverA, f.addModerator(serverA, "deputy"), &pb.CreateGuestLinkRequest{})
		_, err = f.chair.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverA, "clerk")})
		f.requireNoError(err)
		for range limits.MaxGuestLinkCount - 1 {
			f.createChairLink()
			time.Sleep(100 * time.Millisecond)
		}
		_, err = f.chair.Guests.CreateGuestLink(f.Context(), &pb.CreateGuestLinkRequest{RoomId: f.roomID})
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, "64 usable")
	})
}
