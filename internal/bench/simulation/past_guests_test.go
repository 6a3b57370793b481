package simulation

import (
	"flag"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

var pastGuestCount = flag.Int("past-guest-count", 1000, "past guests, and as many other attendees, of the room in which a server's first join is timed")

// addPastGuests has the chair admit guests of links in groups of 100, who then join the call and hang up.
func (f guestFixture) addPastGuests(guestCount int, links ...guestLink) {
	const groupSize = 100
	forEachGuest := func(guests []*pb.RedeemGuestLinkResponse, step func(index int, link guestLink) error) {
		var group errgroup.Group
		group.SetLimit(8)
		for index := range guests {
			group.Go(func() error { return step(index, links[index%len(links)]) })
		}
		f.requireNoError(group.Wait())
	}
	for addedCount := 0; addedCount < guestCount; addedCount += groupSize {
		guests := make([]*pb.RedeemGuestLinkResponse, min(groupSize, guestCount-addedCount))
		forEachGuest(guests, func(index int, link guestLink) (err error) {
			if guests[index], err = driver.RedeemGuestLink(f.Context(), f.Federation, link.server, f.roomID, link.Secret, "Resident"); err == nil {
				endpoint := f.GetEndpoint(link.server)
				knocker := rollcallv1connect.NewGuestServiceClient(cluster.BearerClient{Client: endpoint.HTTPClient, Token: guests[index].Token}, endpoint.URL)
				_, err = knocker.WatchAdmission(f.Context(), &pb.WatchAdmissionRequest{RoomId: f.roomID, ReturnsAtOnce: true})
			}
			return err
		})
		time.Sleep(time.Second)
		admitted, err := f.chair.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, All: true})
		if f.requireNoError(err); int(admitted.Count) != len(guests) {
			f.Fatalf("the chair has admitted %d guests after %d others, expected %d", admitted.Count, addedCount, len(guests))
		}
		forEachGuest(guests, func(index int, link guestLink) error {
			return driver.AttendCallWithToken(f.Context(), f.Federation, link.server, guests[index].UserId, guests[index].Token, f.roomID)
		})
	}
}

// P5. No end of the call and no expiry removes the admissions first.
func TestFirstJoinOfAServerAfterManyPastGuests(t *testing.T) {
	slow.SkipIfShort(t)
	simulateGuests(t, func(f guestFixture) {
		chairLink, clerkLink := f.createChairLink(), f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{})
		f.addPastAttendees(*pastGuestCount)
		eventCount := f.countControlEvents()
		f.addPastGuests(*pastGuestCount, chairLink, chairLink, clerkLink)
		if count := f.countControlEvents(); count != eventCount {
			f.Errorf("the room has %d control events, expected %d as before the guests", count, eventCount)
		}
		duration := f.timeFirstJoin()
		if f.Logf("the first join took %v with %d past guests and as many other attendees", duration, *pastGuestCount); duration > time.Second {
			f.Error("expected at most 1s")
		}
	})
}
