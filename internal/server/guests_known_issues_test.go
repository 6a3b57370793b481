//go:build knownissues

package server

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// TestOneSponsorLeavesARateForAnother with two flooders.
func TestTwoSponsorsLeaveARateForAThird(t *testing.T) {
	for _, rate := range []requestRate{serverRedemptionRate, knockRate} {
		rates, now := &rateTable{allowances: map[[2]string]clock.Allowance{}}, clock.Time(0).Add(time.Hour)
		for _, flooderID := range []string{"@first", "@second"} {
			for rates.admitShare(rate, sponsor{userID: flooderID}, now) == nil {
				continue
			}
		}
		if err := rates.admitShare(rate, sponsor{userID: "@chair"}, now); err != nil {
			t.Errorf("the first request of a third account is refused: %v", err)
		}
	}
}
