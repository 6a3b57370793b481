package simulation

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *fixture) setSilenced(moderator *client.Services, userID string, isSilenced bool) error {
	_, err := moderator.Stage.SetSilenced(f.Context(), &pb.SetSilencedRequest{RoomId: f.roomID, UserId: userID, IsSilenced: isSilenced})
	return err
}

// P5, P9: the receiver gets the leave first, and so never gets the role. A modified client can still encrypt with its key.
func TestSpeakerWhoHangsUpAtItsRevocationIsRefusedInTime(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		receiver, speaker := f.joinListener(serverB, "receiver"), f.join(serverB, "speaker")
		f.giveFloor(speaker, 0)
		f.waitUntil(time.Second, verifyHeard(speaker, receiver))
		delayed, delayedError := speaker.Encrypt(nil)
		forged, forgedError := speaker.Encrypt(nil)
		f.requireNoError(errors.Join(delayedError, forgedError))
		f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 450 * time.Millisecond})
		revokedAt := time.Now()
		time.AfterFunc(400*time.Millisecond, func() { _, _ = speaker.Leave(f.Context()) })
		f.takeFloor()
		time.Sleep(time.Until(revokedAt.Add(5400 * time.Millisecond)))
		if _, err := receiver.Decrypt(delayed); err != nil {
			f.Errorf("5 s after the hang-up Decrypt returned %v, expected the frame", err)
		}
		time.Sleep(time.Until(revokedAt.Add(10 * time.Second)))
		if _, err := receiver.Decrypt(forged); err == nil || len(receiver.ExportReceiverKeys()) > 0 {
			f.Errorf("10 s after the revocation Decrypt returned %v and %d keys are exported, expected a refusal and no key", err, len(receiver.ExportReceiverKeys()))
		}
	})
}

func TestOnlyAHigherLevelEndsAModeratorsSilence(t *testing.T) {
	simulateStage(t, "0", func(f stageFixture) {
		moderators := newGuestFixture(f.fixture)
		deputy, peer, deputyID := moderators.addModerator(serverB, "deputy"), moderators.addModerator(serverC, "peer"), f.formatUserID(serverB, "deputy")
		silenced := f.join(serverB, "deputy")
		f.requireNoError(f.setSilenced(f.chair, deputyID, true))
		f.requireNoError(silenced.RaiseHand(f.Context()))
		time.Sleep(time.Second)
		for _, moderator := range []*client.Services{deputy, peer} {
			_, namedError := moderator.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: deputyID})
			_, nextError := moderator.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID})
			if code := getRefusal(nextError).GetCode(); code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
				f.Errorf("the request for the next speaker returned %v, expected NOT_FOUND for a queue with only a silenced user", nextError)
			}
			for index, err := range []error{namedError, f.setSilenced(moderator, deputyID, false)} {
				if code := getRefusal(err).GetCode(); code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
					f.Errorf("request %d returned %v, expected FORBIDDEN", index, err)
				}
			}
		}
		f.requireNoError(f.setSilenced(f.chair, deputyID, false))
		f.waitForRole(silenced, pb.StageRole_STAGE_ROLE_UNSPECIFIED)
		_, err := deputy.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: deputyID})
		f.requireNoError(err)
	})
}

// P9: the floor lasts 100 s, and each outage takes 30 of them. The wall clocks differ by hours.
func TestOutageNeitherExtendsNorShortensATimedFloor(t *testing.T) {
	t.Parallel()
	for _, servers := range [][]int{{serverA}, {serverB}, {serverC}, {serverA, serverB, serverC}} {
		for name, changeDisk := range map[string]func(*Server) error{"reboot": nil, "wipe": (*Server).WipeData, "snapshot": restoreFirstCopy} {
			if changeDisk != nil && len(servers) > 1 {
				continue
			}
			t.Run(fmt.Sprint(name, servers), func(t *testing.T) {
				simulateStage(t, "50", func(f stageFixture) {
					f.requireNoError(errors.Join(f.Servers[serverA].SetClockOffset(-time.Hour), f.Servers[serverC].SetClockOffset(time.Hour)))
					speaker := f.startDevice(newIntruderOptions(serverB, "speaker")).waitJoined()
					receivers := []*device{f.joinListener(serverA, "a"), f.joinListener(serverB, "b"), f.joinListener(serverC, "c")}
					f.requireNoError(f.Servers[servers[0]].CopyData(0))
					f.giveFloor(speaker, 100*time.Second)
					expiresAt := time.Now().Add(100 * time.Second)
					time.Sleep(10 * time.Second)
					for _, server := range servers {
						f.Servers[server].CutPower()
					}
					time.Sleep(30 * time.Second)
					for _, server := range servers {
						if changeDisk != nil {
							f.requireNoError(changeDisk(f.Servers[server]))
						}
						f.requireNoError(f.Servers[server].Start())
					}
					f.waitUntil(40*time.Second, verifyHeard(speaker, receivers...))
					f.requireThroughout(time.Until(expiresAt)-2*time.Second, verifyHeard(speaker, receivers...))
					time.Sleep(4 * time.Second)
					f.requireNoError(verifyRefused(speaker, receivers...)())
				})
			})
		}
	}
}

// The restriction arrives while the resume waits for the only copy of its join.
func TestRestoredJoinPassesNoRestriction(t *testing.T) {
	t.Parallel()
	for name, restrict := range map[string]func(f guestFixture, userID string) error{
		"ban": func(f guestFixture, userID string) error {
			_, err := f.chair.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
			return err
		},
		"lock":    func(f guestFixture, _ string) error { f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE); return nil },
		"closing": func(f guestFixture, _ string) error { f.changeSetting("join_call_level", "50"); return nil },
		"knock":   func(f guestFixture, _ string) error { f.changeSetting("guest_rule", "knock"); return nil },
		"silence": func(f guestFixture, userID string) error { return f.setSilenced(f.chair, userID, true) },
		"none":    func(guestFixture, string) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				f.changeSetting("send_level", "0")
				f.changeSetting("guest_rule", "direct")
				chair, guest := f.join(serverA, creatorName), f.redeem(f.createChairLink(), "guest")
				var restored *device
				f.leaveOnlyCopyOnServerB(func() { restored = guest.startDevice().waitJoined() })
				f.requireNoError(f.Servers[serverA].WaitUntilReady(limits.LostJoinTimeout - time.Second))
				f.requireNoError(restrict(f, guest.id))
				time.Sleep(limits.LeaseDelay)
				switch addedCount := chair.countChanges(client.MemberAdded, "guest"); name {
				case "none":
					f.requireNoError(verifyHeard(restored, chair)())
					f.requireSameMembership(restored)
				case "silence":
					stageFixture(f).waitForRole(restored, pb.StageRole_STAGE_ROLE_SILENCED)
				default:
					if state := restored.GetState(); addedCount != 1 || state.Err == nil {
						f.Errorf("the guest was added %d times and has the state %+v, expected once and an end", addedCount, state)
					}
				}
			})
		})
	}
}

// P9: the chair's server no longer has its revocation as a current grant, since one of a stopped server has superseded it.
func TestSupersededRevocationReachesAServerThatWasCutOff(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		deputy := newGuestFixture(f.fixture).addModerator(serverB, "deputy")
		other, receiver, former := f.joinListener(serverA, "other"), f.joinListener(serverC, "receiver"), f.join(serverC, "former")
		f.giveFloor(former, 0)
		f.waitUntil(time.Second, verifyHeard(former, receiver))
		f.cutServer(serverC)
		for range 300 {
			f.giveFloor(other, 0)
		}
		time.Sleep(time.Second)
		_, err := deputy.Stage.TakeFloor(f.Context(), &pb.TakeFloorRequest{RoomId: f.roomID})
		f.requireNoError(err)
		f.Servers[serverB].CutPower()
		f.degradeLinks(serverC, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 16_000})
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if role := former.GetStage().Role; role != pb.StageRole_STAGE_ROLE_AUDIENCE {
			f.Errorf("the former speaker has the role %v, expected AUDIENCE", role)
		}
	})
}

// The silence is the only event of its server that the new one needs.
func TestSilenceBindsOnANewServerWithoutItsModeratorsServer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "left"} {
		t.Run(name, func(t *testing.T) {
			simulateStage(t, "0", func(f stageFixture) {
				deputy, a := newGuestFixture(f.fixture).addModerator(serverB, "deputy"), f.joinListener(serverA, "a")
				f.requireNoError(f.setSilenced(deputy, f.formatUserID(serverC, "heckler"), true))
				if name == "stopped" {
					f.Servers[serverB].CutPower()
				} else {
					_, err := deputy.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
					f.requireNoError(err)
				}
				time.Sleep(time.Minute)
				c, heckler := f.joinListener(serverC, "c"), f.startDevice(newIntruderOptions(serverC, "heckler")).waitJoined()
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(verifyRefused(heckler, a, c)())
			})
		})
	}
}

func TestTransferReordersSilencesAndLinks(t *testing.T) {
	simulateStage(t, "0", func(f stageFixture) {
		guests, successorID, creatorID := newGuestFixture(f.fixture), f.formatUserID(serverB, "successor"), f.formatUserID(serverA, creatorName)
		successor, link := guests.addModerator(serverB, "successor"), guests.createChairLink()
		former, owner, receiver := f.startDevice(newIntruderOptions(serverA, creatorName)).waitJoined(), f.join(serverB, "successor"), f.joinListener(serverC, "c")
		f.requireNoError(f.setSilenced(f.chair, successorID, true))
		_, err := f.chair.Rooms.TransferRoom(f.Context(), &pb.TransferRoomRequest{RoomId: f.roomID, UserId: successorID})
		f.requireNoError(err)
		f.waitUntil(2*time.Second, verifyHeard(owner, receiver))
		f.requireNoError(f.setSilenced(successor, creatorID, true))
		f.waitUntil(time.Second, verifyRefused(former, owner, receiver))
		for index, err := range []error{f.setSilenced(f.chair, creatorID, false), f.setSilenced(f.chair, successorID, true)} {
			if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
				f.Errorf("request %d of the former owner returned %v, expected FORBIDDEN", index, err)
			}
		}
		_, err = successor.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: creatorID})
		f.requireNoError(err)
		f.restartServer(serverA, (*Server).WipeData)
		time.Sleep(limits.ConvergenceTimeout)
		_, err = guests.tryRedeem(link, "late")
		guests.requireDenial(err, pb.DenialCause_DENIAL_CAUSE_LINK_REVOKED)
		f.requireNoError(errors.Join(verifyRefused(former, owner, receiver)(), verifyHeard(owner, receiver)()))
	})
}

// P4: the guest's own server learns of the ban late, and the banning server is gone by then.
func TestGuestBanLocksOutWithoutTheGuestsServer(t *testing.T) {
	t.Parallel()
	for name, changeDisk := range map[string]func(*Server) error{"reboot": nil, "wipe": (*Server).WipeData, "snapshot": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				clerk, c := f.addModerator(serverB, "clerk"), f.join(serverC, "c")
				guest, banned := f.addGuest(f.createChairLink(), "heckler")
				f.waitUntil(2*time.Second, f.verifyCall(c, banned))
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.cutServer(serverA)
				_, err := clerk.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: guest.id})
				f.requireNoError(err)
				f.Servers[serverB].CutPower()
				f.restartServer(serverA, func(s *Server) error {
					if f.Network.HealAll(); changeDisk == nil {
						return nil
					}
					return changeDisk(s)
				})
				time.Sleep(limits.KeyValidity)
				f.requireThroughout(limits.LeaseDelay, func() error { return banned.verifyLockout(c) })
				f.requireNoError(f.Servers[serverB].Start())
				time.Sleep(limits.ConvergenceTimeout)
				guest.requireRefusedJoin(denialBanned)
				if count := c.countChanges(client.MemberAdded, "heckler"); count != 1 {
					f.Errorf("the banned guest was added %d times, expected once", count)
				}
			})
		})
	}
}

// The guest's lease fires before the ban, so no entry of it is there to end.
func TestLiftedBanOfAGuestPermitsNoAutomaticRejoin(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		guest, banned := f.addGuest(f.createChairLink(), "heckler")
		banned.disconnect()
		time.Sleep(limits.MaxSilence)
		_, banError := f.chair.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: guest.id})
		_, unbanError := f.chair.Rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: guest.id})
		f.requireNoError(errors.Join(banError, unbanError))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if state := banned.GetState(); state.Err == nil {
			f.Errorf("the device has the state %+v, expected an end", state)
		}
		guest.requireRefusedJoin(denialMustKnock)
	})
}

// The moderator's server still lists the knock, which its own server has dropped.
func TestAdmissionOfAWithdrawnKnockCountsNobody(t *testing.T) {
	t.Parallel()
	for _, otherCount := range []uint32{0, 1} {
		t.Run(fmt.Sprint("other_count=", otherCount), func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				link, clerk := f.createChairLink(), f.addModerator(serverB, "clerk")
				f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 400 * time.Millisecond})
				ctx, withdraw := context.WithCancel(f.Context())
				f.redeem(link, "withdrawn").knockUntil(ctx)
				for range otherCount {
					f.redeem(link, "other").knock()
				}
				time.Sleep(2 * time.Second)
				withdraw()
				response, err := clerk.Guests.AdmitKnocks(f.Context(), &pb.AdmitKnocksRequest{RoomId: f.roomID, All: true})
				if err != nil || response.Count != otherCount {
					f.Errorf("AdmitKnocks returned %v and the error %v, expected the count %d", response, err, otherCount)
				}
			})
		})
	}
}
