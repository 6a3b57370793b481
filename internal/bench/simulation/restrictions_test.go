package simulation

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A ban or a silence has the durability of room state. random_restrictions_test.go checks the same under random faults.

const (
	roleSpeaker, roleFloor, roleSilenced = pb.StageRole_STAGE_ROLE_UNSPECIFIED, pb.StageRole_STAGE_ROLE_FLOOR, pb.StageRole_STAGE_ROLE_SILENCED
	// paddingCount updates of paddingSize bytes take over 30 s on a thinLink.
	paddingCount, paddingSize = 1200, 256
)

var defaultLink, thinLink = memnet.Conditions{Latency: defaultRoundTrip / 2}, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: 16_000}

// simulateRestrictions runs test in a room in which everyone may send.
func simulateRestrictions(t *testing.T, serverCount int, test func(guestFixture)) {
	simulateRoom(t, serverCount, func(f *fixture) {
		f.setSetting("send_level", "0")
		test(newGuestFixture(f))
	})
}

// verifyRole checks the role of subject on the roster of each observer.
func verifyRole(subject *device, expected pb.StageRole, observers ...*device) func() error {
	return func() error {
		for _, observer := range observers {
			roster := observer.GetRoster()
			if index := slices.IndexFunc(roster, func(member client.Member) bool { return member.DeviceID == subject.id }); index < 0 {
				return fmt.Errorf("the roster of %s lacks %s", observer.id, subject.id)
			} else if actual := roster[index].StageRole; actual != expected {
				return fmt.Errorf("%s has the role %v on the roster of %s, expected %v", subject.id, actual, observer.id, expected)
			}
		}
		return nil
	}
}

// verifyOnlyRole checks that observer has been told of subject, and never with another role.
func verifyOnlyRole(subject *device, expected pb.StageRole, observer *device) error {
	for _, change := range observer.getObservations().changes {
		if change.Member.DeviceID == subject.id && change.Member.StageRole != expected {
			return fmt.Errorf("%s was told of the role %v of %s, expected only %v", observer.id, change.Member.StageRole, subject.id, expected)
		}
	}
	return verifyRole(subject, expected, observer)()
}

// padHistory adds call events that do not compress to the stream of the server of d.
func (d *device) padHistory(eventCount int) {
	for range eventCount {
		data := make([]byte, paddingSize)
		rand.Read(data)
		_, err := d.Update(d.fixture.Context(), true, data)
		d.fixture.requireNoError(err)
		time.Sleep(100 * time.Millisecond)
	}
}

func (f guestFixture) banUser(moderator *client.Services, userID string) error {
	_, err := moderator.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: userID})
	return err
}

func (f guestFixture) unbanUser(moderator *client.Services, userID string) error {
	_, err := moderator.Rooms.UnbanUser(f.Context(), &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
	return err
}

func (f guestFixture) changeLevel(moderator *client.Services, userID string, level int64) error {
	_, err := moderator.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: userID, Level: level})
	return err
}

func (f guestFixture) giveFloorTo(moderator *client.Services, userID string) error {
	_, err := moderator.Stage.GiveFloor(f.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: userID})
	return err
}

// eraseUser returns once every server has confirmed the erasure.
func (f guestFixture) eraseUser(server int, userID string) {
	admin := f.newAdminClient(server).Admin
	_, err := admin.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: userID})
	f.requireNoError(err)
	f.waitUntil(time.Minute, func() error {
		response, err := admin.GetErasure(f.Context(), &pb.GetErasureRequest{UserId: userID})
		if len(response.GetUnconfirmedServers()) > 0 {
			return fmt.Errorf("servers %v have not confirmed the erasure", response.UnconfirmedServers)
		}
		return err
	})
}

func TestErasureLiftsNoRestriction(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		chair, hecklerID := f.join(serverA, creatorName), f.formatUserID(serverB, "heckler")
		guest, _ := f.addGuest(f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{}), "guest")
		f.requireNoError(errors.Join(f.banUser(f.chair, guest.id), f.setSilenced(f.chair, hecklerID, true)))
		time.Sleep(time.Second)
		f.eraseUser(serverB, guest.id)
		f.eraseUser(serverB, hecklerID)
		guest.requireRefusedJoin(denialBanned)
		heckler := f.join(serverB, "heckler")
		f.waitUntil(time.Second, verifyRole(heckler, roleSilenced, chair, heckler))
	})
}

// The mirrors of serverB are the three servers after it, which are not in the room.
func TestRestoreKeepsTheRestrictionsOfAStoppedServer(t *testing.T) {
	t.Parallel()
	for name, changeDisk := range map[string]func(*Server) error{"wipe": (*Server).WipeData, "snapshot": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateRestrictions(t, 5, func(f guestFixture) {
				guest, _ := f.addGuest(f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{}), "guest")
				observer, heckler, former := f.join(serverB, "observer"), f.join(serverB, "heckler"), f.join(serverB, "former")
				f.join(serverA, creatorName)
				f.requireNoError(f.giveFloorTo(f.chair, former.client.GetUserID()))
				f.waitUntil(time.Second, verifyRole(former, roleFloor, observer))
				f.requireNoError(f.Servers[serverB].CopyData(0))
				f.join(serverA, "gap")
				_, err := f.chair.Stage.TakeFloor(f.Context(), &pb.TakeFloorRequest{RoomId: f.roomID})
				f.requireNoError(errors.Join(err, f.banUser(f.chair, guest.id), f.setSilenced(f.chair, heckler.client.GetUserID(), true)))
				time.Sleep(3 * time.Second)
				f.Servers[serverA].CutPower()
				f.restartServer(serverB, changeDisk)
				time.Sleep(2 * limits.ConvergenceTimeout)
				f.requireNoError(errors.Join(verifyRole(heckler, roleSilenced, observer)(), verifyRole(former, roleSpeaker, observer)()))
				guest.requireRefusedJoin(denialBanned)
			})
		})
	}
}

// The grants are at the end of a long stream of a stopped server. With lacksHistory, the only other server has them beyond a gap.
func TestEnteringServerHasTheStageOfAStoppedServer(t *testing.T) {
	t.Parallel()
	for _, lacksHistory := range []bool{false, true} {
		t.Run(fmt.Sprint("lacks_history=", lacksHistory), func(t *testing.T) {
			simulateRestrictions(t, 3, func(f guestFixture) {
				chair := f.join(serverA, creatorName)
				if lacksHistory {
					chair.padHistory(paddingCount)
					f.Network.SetConditions(f.Servers[serverA].Name, f.Servers[serverB].Name, thinLink)
				}
				heckler, speaker := f.join(serverB, "heckler"), f.join(serverB, "speaker")
				if !lacksHistory {
					chair.padHistory(paddingCount)
				}
				f.requireNoError(errors.Join(f.setSilenced(f.chair, heckler.client.GetUserID(), true), f.giveFloorTo(f.chair, speaker.client.GetUserID())))
				f.waitUntil(5*time.Second, verifyRole(speaker, roleFloor, heckler))
				f.Servers[serverA].CutPower()
				f.degradeLinks(serverC, thinLink)
				newcomer := f.join(serverC, "newcomer")
				f.waitUntil(5*time.Second, verifyRole(speaker, roleFloor, newcomer))
				f.requireNoError(errors.Join(verifyOnlyRole(heckler, roleSilenced, newcomer), verifyOnlyRole(speaker, roleFloor, newcomer)))
			})
		})
	}
}

// serverA runs too briefly for a relayed link with serverC, which is still fetching its history from serverB.
func TestSilenceOvertakesTheFetchOfItsStream(t *testing.T) {
	simulateRestrictions(t, 3, func(f guestFixture) {
		heckler := f.join(serverB, "heckler")
		f.join(serverA, creatorName).padHistory(2 * paddingCount)
		f.degradeLinks(serverC, thinLink)
		f.Network.Cut(f.Servers[serverA].Name, f.Servers[serverC].Name)
		f.Servers[serverA].Crash()
		newcomer := f.join(serverC, "newcomer")
		time.Sleep(3 * time.Second)
		f.requireNoError(errors.Join(f.Servers[serverA].Start(), f.Servers[serverA].WaitUntilReady(limits.ConvergenceTimeout)))
		var request sync.WaitGroup
		defer request.Wait()
		request.Go(func() { _ = f.setSilenced(f.chair, heckler.client.GetUserID(), true) }) // The crash may precede its answer.
		f.waitUntil(limits.ConvergenceTimeout, verifyRole(heckler, roleSilenced, heckler))
		f.Servers[serverA].Crash()
		f.waitUntil(limits.ConvergenceTimeout, verifyRole(heckler, roleSilenced, newcomer))
	})
}

func TestEnteringServerReplaysNoLiftedGuestBan(t *testing.T) {
	simulateRestrictions(t, 3, func(f guestFixture) {
		guest, _ := f.addGuest(f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{}), "guest")
		f.requireNoError(f.banUser(f.chair, guest.id))
		f.join(serverA, creatorName).padHistory(paddingCount)
		f.requireNoError(f.unbanUser(f.chair, guest.id))
		time.Sleep(time.Second)
		guest.requireRefusedJoin(denialMustKnock)
		f.admit(f.chair, guest.knock())
		readmitted := guest.enter()
		f.Servers[serverA].CutPower()
		f.degradeLinks(serverC, thinLink)
		newcomer := f.join(serverC, "newcomer")
		time.Sleep(time.Minute)
		f.requireSameMembership(readmitted)
		if added, removed := newcomer.countChanges(client.MemberAdded, "guest"), newcomer.countChanges(client.MemberRemoved, "guest"); added != 1 || removed != 0 {
			f.Errorf("the guest was added %d times and removed %d times, expected 1 and 0", added, removed)
		}
	})
}

// The guest's server gets the ban and the unban together.
func TestUnbanRevivesNoEntryOfAGuest(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		chair := f.join(serverA, creatorName)
		guest, banned := f.addGuest(f.createLink(serverB, f.addModerator(serverB, "clerk"), &pb.CreateGuestLinkRequest{}), "guest")
		f.waitUntil(2*time.Second, f.verifyCall(chair, banned))
		f.cutServer(serverB)
		_ = f.banUser(f.chair, guest.id) // It is in force, whether or not it is saved.
		f.requireNoError(f.unbanUser(f.chair, guest.id))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		if count, state := chair.countChanges(client.MemberAdded, "guest"), banned.GetState(); count != 1 || state.Err == nil {
			f.Errorf("the guest was added %d times and has the state %+v, expected once and an end", count, state)
		}
		guest.requireRefusedJoin(denialMustKnock)
	})
}

func TestBannedModeratorLiftsNoRestriction(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		deputy, heckler := f.addModerator(serverB, "deputy"), f.join(serverA, "heckler")
		observer := f.join(serverB, "observer")
		guest, _ := f.addGuest(f.createChairLink(), "guest")
		account := f.newKnocker(serverA, "account", "account")
		f.join(serverA, account.user)
		f.requireNoError(errors.Join(f.banUser(f.chair, guest.id), f.banUser(f.chair, account.id), f.setSilenced(f.chair, heckler.client.GetUserID(), true)))
		time.Sleep(time.Second)
		f.cutServer(serverB)
		_ = f.banUser(f.chair, f.formatUserID(serverB, "deputy")) // It is in force, whether or not it is saved.
		f.requireNoError(errors.Join(f.unbanUser(deputy, guest.id), f.unbanUser(deputy, account.id), f.setSilenced(deputy, heckler.client.GetUserID(), false)))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyRole(heckler, roleSilenced, heckler, observer)())
		guest.requireRefusedJoin(denialBanned)
		account.requireRefusedJoin(denialBanned)
	})
}

func TestSilenceOutlastsItsSendersDemotion(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		senior, seniorID := f.addModerator(serverB, "senior"), f.formatUserID(serverB, "senior")
		f.requireNoError(f.changeLevel(f.chair, seniorID, 60))
		f.addModerator(serverA, "deputy")
		deputy, observer := f.join(serverA, "deputy"), f.join(serverB, "observer")
		f.requireNoError(errors.Join(f.setSilenced(senior, deputy.client.GetUserID(), true), f.changeLevel(senior, seniorID, 50)))
		time.Sleep(time.Second)
		f.requireNoError(verifyRole(deputy, roleSilenced, deputy, observer)())
	})
}

func TestSilencedModeratorCannotEndItsSilence(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		services := f.addModerator(serverB, "deputy")
		deputy, chair, deputyID := f.join(serverB, "deputy"), f.join(serverA, creatorName), f.formatUserID(serverB, "deputy")
		f.cutServer(serverB)
		_ = f.setSilenced(f.chair, deputyID, true) // It is in force, whether or not it is saved.
		time.Sleep(time.Second)
		f.requireNoError(errors.Join(f.setSilenced(services, deputyID, false), f.giveFloorTo(services, deputyID)))
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyRole(deputy, roleSilenced, deputy, chair)())

		f.requireNoError(f.giveFloorTo(f.chair, deputyID))
		f.waitUntil(time.Second, verifyRole(deputy, roleFloor, deputy, chair))
		if err := f.setSilenced(services, deputyID, false); getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Errorf("under the floor, the deputy's own lifting returned %v, expected FORBIDDEN", err)
		}
	})
}

func TestNextSpeakerSkipsASilencedUser(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		heckler, resident := f.joinListener(serverB, "heckler"), f.joinListener(serverB, "resident")
		f.requireNoError(f.setSilenced(f.chair, heckler.client.GetUserID(), true))
		f.waitForRole(heckler, roleSilenced)
		f.requireNoError(errors.Join(heckler.RaiseHand(f.Context()), resident.RaiseHand(f.Context())))
		if actual, expected := f.giveFloor(nil, 0), resident.client.GetUserID(); actual != expected {
			f.Errorf("%s got the floor, expected %s", actual, expected)
		}
	})
}

// serverA gets the silence first, and then its sender's promotion, which a demotion has revoked there already.
func TestSilenceThatOvertakesARevokedPromotionApplies(t *testing.T) {
	simulateRestrictions(t, 3, func(f guestFixture) {
		deputy, heckler, clerk := f.addModerator(serverB, "deputy"), f.join(serverA, "heckler"), f.newUserServices(serverC, "clerk")
		observer := f.join(serverC, "clerk")
		time.Sleep(time.Second)
		names := []string{f.Servers[serverA].Name, f.Servers[serverB].Name, f.Servers[serverC].Name}
		f.Network.SetConditions(names[serverA], names[serverB], memnet.Conditions{Latency: 900 * time.Millisecond})
		f.Network.SetConditions(names[serverA], names[serverC], memnet.Conditions{Latency: 400 * time.Millisecond})
		// Each request is in force at once, and its answer waits for the slow mirrors.
		var requests sync.WaitGroup
		requests.Go(func() { _ = f.changeLevel(f.chair, f.formatUserID(serverB, "deputy"), 0) })
		requests.Go(func() { _ = f.changeLevel(deputy, observer.client.GetUserID(), 50) })
		time.Sleep(2 * defaultRoundTrip)
		_ = f.setSilenced(clerk, heckler.client.GetUserID(), true)
		requests.Wait()
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyRole(heckler, roleSilenced, heckler, observer)())
	})
}

func TestEventStreamHasEachBanAndSilence(t *testing.T) {
	simulateRestrictions(t, 2, func(f guestFixture) {
		hecklerID, guest := f.join(serverB, "heckler").client.GetUserID(), f.redeem(f.createChairLink(), "guest")
		backends := []*eventBackend{f.newEventBackend(serverA), f.newEventBackend(serverB)}
		f.requireNoError(errors.Join(f.banUser(f.chair, guest.id), f.unbanUser(f.chair, guest.id), f.setSilenced(f.chair, hecklerID, true), f.setSilenced(f.chair, hecklerID, false)))
		for _, backend := range backends {
			f.requireNoError(backend.readFor(2 * time.Second))
			var userIDs []string
			for _, watched := range backend.events {
				userIDs = append(userIDs, watched.Event.GetMember().GetUserId()+watched.Event.GetCallGrant().GetUserId())
			}
			if expected := []string{guest.id, guest.id, hecklerID, hecklerID}; !slices.Equal(userIDs, expected) {
				f.Errorf("the events of server %d are about %q, expected %q", backend.server, userIDs, expected)
			}
		}
	})
}

// The cut follows the bootstrap's answer, so no server confirms the entry of serverB.
func TestTimedFloorEndsOnAServerWhoseEntryIsUnconfirmed(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		const duration = 10 * time.Second
		speaker := f.join(serverA, "speaker")
		f.giveFloor(speaker, duration)
		expiresAt, names := time.Now().Add(duration), []string{f.Servers[serverA].Name, f.Servers[serverB].Name}
		f.Network.SetConditions(names[0], names[1], memnet.Conditions{Latency: 400 * time.Millisecond})
		f.Servers[serverC].CutPower()
		time.AfterFunc(700*time.Millisecond, func() { f.Network.CutOneWay(names[1], names[0]) })
		newcomer := f.joinListener(serverB, "newcomer")
		f.waitUntil(2*time.Second, verifyRole(speaker, roleFloor, newcomer))
		time.Sleep(time.Until(expiresAt) + time.Second)
		f.requireNoError(verifyRole(speaker, pb.StageRole_STAGE_ROLE_AUDIENCE, newcomer)())
	})
}
