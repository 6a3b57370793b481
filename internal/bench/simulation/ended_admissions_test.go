package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P9: a guest whom the guest rule has let in outlasts the change to knock, but nothing that ends another admission.
func TestDirectAdmissionEndsLikeAModerators(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"removal", "end of the call", "closing"} {
		t.Run(name, func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				f.changeSetting("guest_rule", "direct")
				guest := f.redeem(f.createLink(serverB, f.addModerator(serverB, "host"), &pb.CreateGuestLinkRequest{}), "guest")
				guest.startDevice().waitJoined()
				f.changeSetting("guest_rule", "knock")
				time.Sleep(time.Second)
				f.requireNoError(callExclusions[name](f, f.chair, guest.id))
				f.changeSetting("join_call_level", "")
				time.Sleep(time.Second)
				guest.requireRefusedJoin(denialMustKnock)
			})
		})
	}
}

// P3, P9: as TestReversedExclusionReturnsNeitherAGuestNorItsAdmission, for a guest of a public room and an account behind a lock.
func TestReversedExclusionReturnsNoOtherAdmittedUser(t *testing.T) {
	t.Parallel()
	for name, isAccount := range map[string]bool{"ban": false, "guest_rule": false, "admitter's demotion": true} {
		for _, isCut := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/cut=%t", name, isCut), func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					chair, deputy, host := f.join(serverA, creatorName), f.addModerator(serverA, "deputy"), f.addModerator(serverB, "host")
					user := f.redeem(f.createLink(serverB, host, &pb.CreateGuestLinkRequest{}), "user")
					if isAccount {
						f.changeSetting("knock_when_locked", "true")
						f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
						time.Sleep(time.Second)
						user = f.newKnocker(serverB, "user", "user")
					}
					f.admit(deputy, user.knock())
					visit := user.enter()
					id := visit.GetMembershipID()
					time.Sleep(limits.GracePeriod)
					if isCut {
						f.cutServer(serverB)
					} else {
						f.Servers[serverB].Crash()
					}
					f.requireNoError(guestExclusions[name](f, user.id, false))
					f.requireFinalReason(id, serverA)
					time.Sleep(time.Second)
					f.requireNoError(guestExclusions[name](f, user.id, true))
					if f.Network.HealAll(); !isCut {
						f.requireNoError(f.Servers[serverB].Start())
					}
					time.Sleep(15 * time.Second)
					if state := visit.GetState(); state.Phase != client.Ended {
						f.Errorf("the device has the state %+v, expected its end", state)
					}
					f.requireNoError(errors.Join(chair.verifyEndIsFinal("user"), f.verifyCall(chair)()))
					user.requireRefusedJoin(denialMustKnock)
				})
			})
		}
	}
}

// P9: the guest's server applies the ending before it learns of the demotion that revokes it.
func TestRevokedEndingReturnsNoAdmission(t *testing.T) {
	t.Parallel()
	for setting, value := range map[string]string{"guest_rule": "refused", "join_call_level": "50"} {
		for fault, changeDisk := range map[string]func(*Server) error{"restart": nil, "disk loss": (*Server).WipeData} {
			t.Run(setting+"/"+fault, func(t *testing.T) {
				simulateGuests(t, func(f guestFixture) {
					deputy := f.addModerator(serverB, "deputy")
					guest, _ := f.addGuest(f.createLink(serverC, f.addModerator(serverC, "host"), &pb.CreateGuestLinkRequest{}), "guest")
					time.Sleep(limits.GracePeriod)
					f.cutServer(serverA)
					f.requireNoError(errors.Join(f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 0), f.changeSettingAs(deputy, setting, value)))
					time.Sleep(time.Second)
					if setting == "guest_rule" {
						guest.requireRefusedJoin(pb.DenialCause_DENIAL_CAUSE_GUESTS_REFUSED)
					}
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
					guest.name = "second"
					guest.requireRefusedJoin(denialMustKnock)
					f.restartServer(serverC, changeDisk)
					time.Sleep(2 * limits.ConvergenceTimeout)
					guest.name = "third"
					guest.requireRefusedJoin(denialMustKnock)
					f.admit(f.chair, guest.knock())
					guest.enter()
				})
			})
		}
	}
}
