package server

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestOneSponsorLeavesARateForAnother(t *testing.T) {
	for _, rate := range []requestRate{serverRedemptionRate, knockRate} {
		rates, now := &rateTable{allowances: map[[2]string]clock.Allowance{}}, clock.Time(0).Add(time.Hour)
		for range 60 {
			for _, flooder := range []sponsor{{userID: "@flooder"}, {userID: "@flooder", hasLinkEnded: true}} {
				for rates.admitShare(rate, flooder, now) == nil {
					continue
				}
			}
			if err := rates.admitShare(rate, sponsor{userID: "@chair"}, now); err != nil {
				t.Fatal(err)
			}
			now = now.Add(time.Second)
		}
	}
}
