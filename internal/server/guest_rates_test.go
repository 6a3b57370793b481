package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

func TestOneSponsorLeavesARateForAnother(t *testing.T) {
	for _, rate := range []requestRate{serverRedemptionRate, knockRate} {
		rates, now := newRateTable(), clock.Time(0).Add(time.Hour)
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

// The flooders are served before the chair in each step. The chair sends 10 requests a second.
func TestSeveralSponsorsLeaveARateForAnother(t *testing.T) {
	const stepDuration, floodDuration = 100 * time.Millisecond, 2 * time.Minute
	for _, rate := range []requestRate{serverRedemptionRate, knockRate} {
		for _, flooderCount := range []int{1, 2, 3} {
			rates, startedAt, admittedCount := newRateTable(), clock.Time(0).Add(time.Hour), 0
			for now := startedAt; now.Sub(startedAt) <= floodDuration; now = now.Add(stepDuration) {
				for index := range flooderCount {
					for flooder := (sponsor{userID: fmt.Sprint("@flooder", index)}); rates.admitShare(rate, flooder, now) == nil; {
						admittedCount++
					}
				}
				if err := rates.admitShare(rate, sponsor{userID: "@chair"}, now); err != nil {
					t.Fatalf("after %v of %d flooders: %v", now.Sub(startedAt), flooderCount, err)
				}
			}
			if limit := rate.burst + rate.perSecond*int(floodDuration.Seconds()); admittedCount > limit || admittedCount < limit*3/4 {
				t.Errorf("%d flooders got %d %s, expected from 75%% to 100%% of %d", flooderCount, admittedCount, rate.subject, limit)
			}
		}
	}
}
