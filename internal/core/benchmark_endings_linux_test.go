package core

import (
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/internal/core/requests"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const hallChair = "@chair:a"

// createUsedHall returns a public room whose call has been closed and opened ten times.
func createUsedHall(b *testing.B, e *Engine) string {
	roomID, _, err := e.CreateRoom(b.Context(), hallChair, "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
	must(0, err)
	for range 10 {
		must(requests.StageRequests{Service: e.Service}.EndCall(b.Context(), roomID, hallChair, true))
		must(e.SetRoomSetting(b.Context(), roomID, hallChair, "join_call_level", ""))
	}
	return roomID
}

// BenchmarkEndCall drives a real engine and store, without edge, peers or mirrors. Run it with -benchtime 1x.
func BenchmarkEndCall(b *testing.B) {
	const memberCount = 20_000
	for _, closesCall := range []bool{false, true} {
		b.Run(fmt.Sprint("closes_call=", closesCall), func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				e := startStandaloneEngine(b)
				roomID := createUsedHall(b, e)
				joinAndRaiseHands(b, e, roomID, memberCount)
				b.StartTimer()
				receipt := must(requests.StageRequests{Service: e.Service}.EndCall(b.Context(), roomID, hallChair, closesCall))
				if count := receipt.Moderation.EndedMembershipCount; count != memberCount {
					b.Fatalf("%d memberships have ended, expected %d", count, memberCount)
				}
				b.StopTimer()
			}
		})
	}
}
