package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	roleAudience      = pb.StageRole_STAGE_ROLE_AUDIENCE
	denialLinkRevoked = pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED
)

func (f guestFixture) requireRefusedLink(link guestLink, expected pb.DenialCause) {
	f.Helper()
	_, err := f.tryRedeem(link, "refused")
	f.requireDenial(err, expected)
}

// P9: with a cut, the deputy's server learns of the loss only together with its reversal.
func TestRestoredModeratorRegainsNeitherFloorNorLink(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"demotion", "ban"} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/cut=%t", loss, isCut), func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					f.changeSetting("send_level", "50")
					deputy, deputyID := f.addModerator(serverB, "deputy"), f.formatUserID(serverB, "deputy")
					speaker := f.join(serverC, "speaker")
					observers := []*device{f.join(serverA, "a"), f.join(serverB, "b"), speaker}
					link := f.createLink(serverB, deputy, &pb.CreateGuestLinkRequest{})
					f.requireNoError(f.giveFloorTo(deputy, speaker.client.GetUserID()))
					f.waitUntil(time.Second, verifyRole(speaker, roleFloor, observers...))
					if isCut {
						f.cutServer(serverB)
					}
					if loss == "ban" {
						f.requireNoError(errors.Join(f.banUser(f.chair, deputyID), f.unbanUser(f.chair, deputyID)))
					} else {
						f.requireNoError(errors.Join(f.changeLevel(f.chair, deputyID, 0), f.changeLevel(f.chair, deputyID, 50)))
					}
					time.Sleep(time.Second)
					f.requireNoError(verifyRole(speaker, roleAudience, observers[serverA], speaker)())
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					_, err := deputy.Rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
					f.requireNoError(errors.Join(err, verifyRole(speaker, roleAudience, observers...)()))
					f.requireRefusedLink(link, denialLinkRevoked)

					f.redeem(f.createLink(serverB, deputy, &pb.CreateGuestLinkRequest{}), "guest")
					f.requireNoError(f.giveFloorTo(deputy, speaker.client.GetUserID()))
					f.waitUntil(time.Second, verifyRole(speaker, roleFloor, observers...))
				})
			})
		}
	}
}

// The deputy acts on a cut-off server, after its own demotion.
func TestRevokedEventEndsNeitherLinkNorAdmission(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		deputy, deputyID := f.addModerator(serverB, "deputy"), f.formatUserID(serverB, "deputy")
		f.requireNoError(f.changeLevel(f.chair, deputyID, 75))
		link := f.createLink(serverA, f.addModerator(serverA, "clerk"), &pb.CreateGuestLinkRequest{})
		guest, visit := f.addGuest(link, "guest")
		time.Sleep(limits.GracePeriod)
		f.cutServer(serverB)
		f.requireNoError(errors.Join(f.changeLevel(f.chair, deputyID, 0), f.changeLevel(deputy, f.formatUserID(serverA, "clerk"), 0),
			f.changeSettingAs(deputy, "guest_rule", "refused"), f.changeSettingAs(deputy, "join_call_level", "50")))
		f.Network.HealAll()
		time.Sleep(2 * limits.ConvergenceTimeout)
		f.redeem(link, "late")
		f.waitUntil(time.Second, f.verifyCall(visit, f.startDevice(deviceOptions{server: serverA, id: "second", user: guest.user}).waitJoined()))
	})
}

// A demotion that a higher moderator's concurrent one revokes has ended the floor and the link on the servers that it has reached.
func TestRevokedDemotionReturnsNeitherFloorNorLink(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		f.changeSetting("send_level", "50")
		deputy, clerk := f.addModerator(serverB, "deputy"), f.addModerator(serverC, "clerk")
		f.requireNoError(f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 75))
		observer, speaker := f.join(serverA, "a"), f.join(serverB, "speaker")
		time.Sleep(limits.GracePeriod)
		link := f.createLink(serverC, clerk, &pb.CreateGuestLinkRequest{})
		f.requireNoError(f.giveFloorTo(clerk, speaker.client.GetUserID()))
		f.waitUntil(time.Second, verifyRole(speaker, roleFloor, observer, speaker))
		f.cutServer(serverA)
		f.requireNoError(errors.Join(f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 0), f.changeLevel(deputy, f.formatUserID(serverC, "clerk"), 0)))
		f.waitUntil(time.Second, verifyRole(speaker, roleAudience, speaker))
		time.Sleep(time.Second)
		f.requireRefusedLink(link, denialLinkRevoked)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyRole(speaker, roleAudience, observer, speaker)())
		f.requireRefusedLink(link, denialLinkRevoked)
	})
}

func TestWallClockNeitherEndsNorReturnsALinkOrAnAdmission(t *testing.T) {
	const denialExpired = pb.DenialCause_DENIAL_CAUSE_LINK_EXPIRED
	simulateGuests(t, func(f guestFixture) {
		brief, lasting := f.createLink(serverA, f.chair, &pb.CreateGuestLinkRequest{LifetimeSeconds: 30}), f.createChairLink()
		guest, visit := f.addGuest(lasting, "guest")
		visit.hangUp()
		f.requireNoError(f.Servers[serverA].SetClockOffset(2 * limits.MaxGuestLinkLifetime))
		f.redeem(brief, "early")
		f.requireNoError(f.Servers[serverA].SetClockOffset(limits.AdmissionLifetime))
		f.startDevice(deviceOptions{server: serverA, id: "second", user: guest.user}).waitJoined().hangUp()
		f.requireNoError(f.Servers[serverA].SetClockOffset(-time.Hour))
		time.Sleep(30 * time.Second)
		f.requireRefusedLink(brief, denialExpired)

		f.skipTime(serverA, limits.DefaultGuestLinkLifetime)
		f.requireRefusedLink(lasting, denialExpired)
		f.requireNoError(f.Servers[serverA].SetClockOffset(0))
		f.requireRefusedLink(lasting, denialExpired)
	})
}

// All servers lose power, so no elapsed clock counts the downtime.
func TestServersAgreeOnATimedFloorAfterAnUnmeasuredDowntime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		duration   time.Duration
		server     int
		offset     time.Duration
		changeDisk func(*Server) error
		expected   pb.StageRole
	}{
		"restored signer":         {30 * time.Second, serverA, 0, restoreFirstCopy, roleAudience},
		"restored listener":       {30 * time.Second, serverB, 0, restoreFirstCopy, roleAudience},
		"slow clock of a signer":  {30 * time.Second, serverA, -time.Hour, nil, roleAudience},
		"slow clock of another":   {30 * time.Second, serverB, -time.Hour, nil, roleAudience},
		"fast clock of a signer":  {10 * time.Minute, serverA, time.Hour, nil, roleAudience},
		"fast clock of another":   {10 * time.Minute, serverB, time.Hour, nil, roleFloor},
		"restore within the time": {10 * time.Minute, serverA, 0, restoreFirstCopy, roleFloor},
	} {
		t.Run(name, func(t *testing.T) {
			simulateStage(t, "50", func(f stageFixture) {
				observers := []*device{f.join(serverA, "a"), f.join(serverB, "speaker")}
				f.requireNoError(f.Servers[test.server].CopyData(0))
				f.giveFloor(observers[serverB], test.duration)
				time.Sleep(time.Second)
				for _, server := range f.Servers {
					server.CutPower()
				}
				time.Sleep(45 * time.Second)
				if f.requireNoError(f.Servers[test.server].SetClockOffset(test.offset)); test.changeDisk != nil {
					f.requireNoError(test.changeDisk(f.Servers[test.server]))
				}
				for _, server := range f.Servers {
					f.requireNoError(server.Start())
				}
				time.Sleep(limits.ConvergenceTimeout)
				speaker, newcomer := f.startDevice(deviceOptions{server: serverB, id: "second", user: "speaker"}).waitJoined(), f.join(serverC, "newcomer")
				listener := f.join(serverA, "listener")
				time.Sleep(time.Second)
				f.requireNoError(verifyRole(speaker, test.expected, listener, speaker, newcomer)())
				f.requireNoError(f.Servers[test.server].SetClockOffset(0))
				f.requireThroughout(limits.ConvergenceTimeout, verifyRole(speaker, test.expected, listener, speaker, newcomer))
			})
		})
	}
}
