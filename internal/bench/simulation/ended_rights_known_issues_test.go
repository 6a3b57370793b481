//go:build knownissues

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P9: the guest's server applies the refusal before it learns of the demotion that revokes it.
func TestRevokedRefusalReturnsNoAdmission(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		deputy := f.addModerator(serverB, "deputy")
		guest, _ := f.addGuest(f.createLink(serverC, f.addModerator(serverC, "host"), &pb.CreateGuestLinkRequest{}), "guest")
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverA)
		f.requireNoError(errors.Join(f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 0), f.changeSettingAs(deputy, "guest_rule", "refused")))
		time.Sleep(time.Second)
		guest.requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_GUESTS_REFUSED)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if _, err := f.startDevice(deviceOptions{server: serverC, id: "second", user: guest.user}).WaitJoined(f.Context()); err == nil {
			f.Error("the removed guest has joined without a knock")
		}
	})
}
