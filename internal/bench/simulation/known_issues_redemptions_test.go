//go:build knownissues

package simulation

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// TestRedemptionWithALostResponseTakesOneUse with a restart before the repetition.
func TestRedemptionWithALostResponseTakesOneUseAcrossARestart(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		link := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{MaxUses: 1})
		err := f.redeemWithLostResponse(link, func() {
			if !*omitsTrigger {
				f.Servers[serverA].Crash()
				if err := f.Servers[serverA].Start(); err != nil {
					f.Error(err)
				}
			}
		})
		if err != nil {
			f.Errorf("the only guest of the link is refused: %v", err)
		}
	})
}
