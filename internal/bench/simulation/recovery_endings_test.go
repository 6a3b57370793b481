package simulation

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sweepDelay includes one sweep of the guest records.
const sweepDelay = 11 * time.Minute

// compactAndRestore returns serverA to its first copy, after a compaction of its log.
func (f *fixture) compactAndRestore() {
	f.Helper()
	f.startCompaction()
	time.Sleep(time.Minute)
	f.restartServer(serverA, restoreFirstCopy)
	time.Sleep(2 * limits.ConvergenceTimeout)
}

// P1, P9: the sweep deletes the link long before its lifetime has passed.
func TestRestoreAfterACompactionReturnsNoEndedLink(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		revoked, kept := f.createChairLink(), f.createChairLink()
		f.requireNoError(f.Servers[serverA].CopyData(0))
		_, err := f.chair.Guests.RevokeGuestLink(f.Context(), &pb.RevokeGuestLinkRequest{RoomId: f.roomID, LinkId: revoked.LinkId})
		f.requireNoError(err)
		f.requireNoError(f.Servers[serverA].SetClockOffset(limits.GuestTokenLifetime))
		time.Sleep(2 * sweepDelay)
		f.compactAndRestore()
		f.requireRefusedLink(revoked, pb.DenialCause_DENIAL_CAUSE_LINK_EXPIRED)
		f.redeem(kept, "guest")
		if listed, err := f.chair.Guests.ListGuestLinks(f.Context(), &pb.ListGuestLinksRequest{RoomId: f.roomID}); len(listed.GetLinks()) != 1 {
			f.Errorf("the links are %v with the error %v, expected only %s", listed.GetLinks(), err, kept.LinkId)
		}
	})
}

// storeTombstonesAsPreviousRelease leaves the rows of a replay by release 0.4, which takes a tombstone for a link of its room, and drops its reading.
func storeTombstonesAsPreviousRelease(s *Server) error {
	opened, err := store.Open(store.Options{Directory: s.identity.Config.DataDirectory, FS: s.files})
	if err != nil {
		return err
	}
	batch := opened.NewBatch()
	deleted, _, err := store.GuestRows{Store: opened}.DeleteExpired(func() *store.Batch { return batch }, nil, 100, func(record proto.Message) bool {
		link, isLink := record.(*pb.GuestLinkRecord)
		return isLink && store.IsLinkTombstone(link)
	})
	if len(deleted) == 0 {
		err = errors.Join(err, errors.New("the store has no tombstone"))
	}
	for _, record := range deleted {
		tombstone := record.(*pb.GuestLinkRecord)
		// CreatorId selects the key of a link. The field's second occurrence in the encoding clears it.
		row := &pb.GuestLinkRecord{RoomId: tombstone.RoomId, LinkId: tombstone.LinkId, IsRevoked: true, CreatorId: "placeholder"}
		number := row.ProtoReflect().Descriptor().Fields().ByName("creator_id").Number()
		row.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), ""))
		batch.PutGuestLink(row)
	}
	return errors.Join(err, opened.Apply(batch), opened.Sync(), opened.Close())
}

// P1, P9: the compaction precedes or follows the first sweep after the second upgrade.
func TestTombstoneOutlastsAReplayByThePreviousRelease(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Minute, sweepDelay} {
		t.Run(delay.String(), func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				revoked := f.createChairLink()
				f.requireNoError(f.Servers[serverA].CopyData(0))
				_, err := f.chair.Guests.RevokeGuestLink(f.Context(), &pb.RevokeGuestLinkRequest{RoomId: f.roomID, LinkId: revoked.LinkId})
				f.requireNoError(err)
				f.requireNoError(f.Servers[serverA].SetClockOffset(limits.GuestTokenLifetime))
				time.Sleep(sweepDelay)
				f.startCompaction() // It drops the revocation.
				time.Sleep(time.Minute)
				f.restartServer(serverA, storeTombstonesAsPreviousRelease)
				time.Sleep(delay)
				f.compactAndRestore()
				f.requireRefusedLink(revoked, pb.DenialCause_DENIAL_CAUSE_LINK_EXPIRED)
			})
		})
	}
}

// admitLocalAccount returns an account of serverA that a moderator has admitted to the locked room.
func (f guestFixture) admitLocalAccount() *knocker {
	f.Helper()
	f.changeSetting("knock_when_locked", "true")
	f.changeJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
	user := f.newKnocker(serverA, "user", "user")
	f.admit(f.chair, user.knock())
	f.requireNoError(user.waitForAnswer(time.Second))
	return user
}

// P9, P0a: the copy has the admission.
func TestRestoreReturnsNoEndedAdmission(t *testing.T) {
	t.Parallel()
	for name, followExit := range map[string]func(guestFixture, *knocker){
		"fast clock": func(f guestFixture, _ *knocker) { f.requireNoError(f.Servers[serverA].SetClockOffset(30 * time.Hour)) },
		"expired refusal": func(f guestFixture, user *knocker) {
			user.knock()
			_, err := f.chair.Guests.RefuseKnocks(f.Context(), &pb.RefuseKnocksRequest{RoomId: f.roomID, UserIds: []string{user.id}})
			f.requireNoError(err)
			f.requireDenial(user.waitForAnswer(time.Second), pb.DenialCause_DENIAL_CAUSE_KNOCK_REFUSED)
			time.Sleep(sweepDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateGuests(t, func(f guestFixture) {
				user := f.admitLocalAccount()
				f.requireNoError(f.Servers[serverA].CopyData(0))
				_, err := user.services.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
				followExit(f, user)
				f.compactAndRestore()
				user.requireRefusedJoin(denialMustKnock)
			})
		})
	}
}

// E4, P0a
func TestErasureDeletesADecisionThatAFastClockHasDated(t *testing.T) {
	simulateGuests(t, func(f guestFixture) {
		f.requireNoError(f.Servers[serverA].SetClockOffset(3 * time.Hour))
		user, operator := f.admitLocalAccount(), f.newOperatorClient(serverA)
		f.requireNoError(f.Servers[serverA].SetClockOffset(0))
		f.requireNoError(f.Servers[serverA].CopyData(0))
		_, err := operator.EraseUser(f.Context(), &pb.EraseUserRequest{UserId: user.id})
		f.requireNoError(err)
		verifyErased := func() {
			if exported, err := operator.ListUserEvents(f.Context(), &pb.ListUserEventsRequest{UserId: user.id}); err != nil || len(exported.KnockDecisions) > 0 {
				f.Fatalf("the export is %v with the error %v, expected no decision", exported, err)
			}
		}
		verifyErased()
		f.compactAndRestore()
		verifyErased()
	})
}

// P1, O14: no machine reboots, so the marker of each site matches its own disk.
func TestSiteOfAServerWithAStandbyWaitsForItsMirrors(t *testing.T) {
	simulateRoom(t, 4, func(f *fixture) {
		a := f.Servers[serverA]
		var err error
		f.cluster.Directory, err = f.cluster.Directory.ChangeAddress(f.cluster.DirectoryAuthority, a.Name, a.identity.FederationAddress, "standby.test:1")
		f.requireNoError(err)
		f.restartServer(serverA, nil)
		f.requireNoError(a.WaitUntilReady(10 * time.Second))
		f.suspendUser("first")
		a.Crash()
		siteMarker, siteBootID := a.marker.Clone(), a.bootID
		f.requireNoError(a.CopyData(0))

		f.restartServer(serverA, (*Server).WipeData)
		f.requireNoError(a.WaitUntilReady(30 * time.Second))
		f.suspendUser("second")
		a.Crash()

		f.cutServer(serverA)
		a.marker, a.bootID = siteMarker, siteBootID
		f.requireNoError(a.RestoreData(0))
		f.requireNoError(a.Start())
		if a.WaitUntilReady(time.Minute) == nil {
			f.Error("the site is ready without a mirror")
		}
		f.Network.HealAll()
		f.requireFirstDenialCount(2)
	})
}

// P6: both listed addresses reach this machine, so no standby can have served. The second is IPv4-mapped, since a test machine may lack IPv6.
func TestDualStackServerRestartsDuringACut(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		a := f.Servers[serverA]
		_, port, err := net.SplitHostPort(a.identity.FederationAddress)
		f.requireNoError(err)
		a.identity.Config.Federation.ListenAddress = ":" + port
		f.cluster.Directory, err = f.cluster.Directory.ChangeAddress(f.cluster.DirectoryAuthority, a.Name, net.JoinHostPort("127.0.0.1", port), net.JoinHostPort("::ffff:127.0.0.1", port))
		f.requireNoError(err)
		f.cutServer(serverA)
		a.Crash()
		f.requireNoError(a.Start())
		f.requireNoError(a.WaitUntilReady(10 * time.Second))
		f.join(serverA, "a")
	})
}

// P1: no mirror has the reinstatement, so the run that saves the second suspension does not know of it.
func TestEarlierReinstatementUndoesNoSavedSuspension(t *testing.T) {
	t.Parallel()
	for _, isRehearsal := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRehearsal=%t", isRehearsal), func(t *testing.T) {
			simulateRoom(t, 4, func(f *fixture) {
				a, operator := f.Servers[serverA], f.newOperatorClient(serverA)
				f.suspendUser("user")
				time.Sleep(time.Second)
				f.requireNoError(a.CopyData(0))
				f.cutServer(serverA)
				if isRehearsal {
					f.restartServer(serverA, (*Server).WipeData)
					f.waitUntil(10*time.Second, func() error {
						names := []string{f.Servers[serverB].Name, f.Servers[serverC].Name, f.Servers[serverD].Name}
						_, err := operator.AcceptLoss(f.Context(), &pb.AcceptLossRequest{ServerNames: names, AllowsEmptyDatabase: true})
						return err
					})
					f.requireNoError(a.WaitUntilReady(time.Minute))
					f.requireSuspension("user", false)
				}
				_, err := operator.SetAccess(f.Context(), &pb.SetAccessRequest{UserId: f.formatUserID(serverA, "user")})
				f.requireNoError(err)
				f.requireNoError(a.CopyData(1))

				f.restartServer(serverA, restoreFirstCopy)
				f.Network.HealAll()
				f.requireNoError(a.WaitUntilReady(time.Minute))
				f.suspendUser("user")
				for _, changeDisk := range []func(*Server) error{func(s *Server) error { return s.RestoreData(1) }, (*Server).WipeData} {
					time.Sleep(limits.ConvergenceTimeout)
					f.restartServer(serverA, changeDisk)
					f.requireFirstDenialCount(1)
				}
			})
		})
	}
}
