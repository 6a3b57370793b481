package client

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: the notice of an expired lease can wait for the server's packet budget, and then follows the answer to a keep-alive.
func TestAnswerWithoutConfirmationsShowsNoHeldOwnMembership(t *testing.T) {
	call := newOfflineCall(t)
	call.mutex.Lock()
	call.membership.isOwnHeld = true
	call.mutex.Unlock()
	for expectedSize, delta := range []*pb.RosterDelta{{}, {Confirmations: []*pb.Confirmation{{Origin: 1, ConfirmedAtUs: 1}}}} {
		if err := deliverMessage(call, &pb.ServerMessage{Body: &pb.ServerMessage_Delta{Delta: delta}}); err != nil {
			t.Fatal(err)
		}
		if size := len(call.GetRoster()); size != expectedSize {
			t.Errorf("the roster has %d members after the delta {%v}, expected %d", size, delta, expectedSize)
		}
	}
}
