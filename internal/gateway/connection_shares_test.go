package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestGuestsOfOneAccountLeaveConnectionsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, expectedCount = 100, 72
		h, roomID := startHarness(t), event.FormatRoomID(event.ID{}, "a.example")
		h.gateway.SetConnectionLimit(limit)
		// connectGuest returns nil after a retryable refusal. Each guest has a link of its own.
		connectGuest := func(sponsorID string, isResume bool) *device {
			guestID := event.GenerateGuestUserID(event.GenerateGuestLinkID(), "a.example")
			token, err := auth.IssueGuestToken(h.secrets, roomID, guestID, sponsorID, "Guest", time.Now().Add(time.Hour))
			checkNoError(t, err)
			d := h.dial(binarySubprotocol)
			d.send(newHello(token, "phone"), &pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: roomID, IsResume: isResume}}})
			answer := d.receiveMessage()
			if answer.GetWelcome() == nil {
				if answer.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
					t.Fatalf("the answer to Hello is %v, expected UNAVAILABLE", answer)
				}
				checkNoError(t, d.conn.CloseNow())
				d = nil
			}
			synctest.Wait()
			return d
		}
		var accepted []*device
		for range limit {
			if d := connectGuest("@flooder:a.example", false); d != nil {
				accepted = append(accepted, d)
			}
		}
		if len(accepted) != expectedCount {
			t.Fatalf("the guests of one account have %d connections, expected %d", len(accepted), expectedCount)
		}
		checkNoError(t, accepted[0].conn.CloseNow())
		synctest.Wait()
		if connectGuest("@flooder:a.example", false) == nil {
			t.Error("a closed connection still counts")
		}
		if connectGuest("@flooder:a.example", true) == nil {
			t.Error("a resume is refused (P6)")
		}
		if connectGuest("@chair:a.example", false) == nil || !h.isConnectionAccepted() {
			t.Error("the guest of another account, or an account, is refused")
		}
	})
}
