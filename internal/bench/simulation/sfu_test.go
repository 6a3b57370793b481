package simulation

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/sfu"
)

func (f *fixture) newServerServices(server int, token string) *client.Services {
	return f.acceptUnsavedIn(f.newPlainServices(server, token))
}

func (f *fixture) expectSFUError(err error, code pb.ErrorCode, expectedCause string) {
	f.Helper()
	refusal, _ := errors.AsType[*client.ServerError](err)
	if getRefusal(err).GetCode() != code && (refusal == nil || refusal.Code != code) || !strings.Contains(err.Error(), expectedCause) {
		f.Errorf("the error is %v, expected %v with %q", err, code, expectedCause)
	}
}

func TestTicketNeedsAnAudienceAndAnOwnLiveMembership(t *testing.T) {
	simulateMemberRoom(t, 2, func(f *fixture) {
		a, b := f.join(serverA, "a"), f.join(serverA, "b")
		_, err := a.GetSFUTicket(f.Context(), "")
		f.expectSFUError(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND, "the room has version 3")
		_, err = a.GetSFUTicket(f.Context(), "http://sfu.example.test")
		f.expectSFUError(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "sfu_url")
		id := b.GetMembershipID()
		requestTicket := func(user string) error {
			_, err := f.newServerServices(serverA, f.issueToken(serverA, user)).SFU.GetSfuTicket(f.Context(), &pb.GetSfuTicketRequest{RoomId: f.roomID, MembershipId: id[:], SfuUrl: simulatedSFUURL})
			return err
		}
		f.requireNoError(requestTicket("b"))
		f.expectSFUError(requestTicket("a"), pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "has no membership")
		f.expectSFUError(requestTicket("nonmember"), pb.ErrorCode_ERROR_CODE_FORBIDDEN, "")
		b.hangUp()
		f.expectSFUError(requestTicket("b"), pb.ErrorCode_ERROR_CODE_NOT_IN_CALL, "has no membership")
		if _, err := b.GetSFUTicket(f.Context(), simulatedSFUURL); err == nil {
			f.Error("a call that has ended got a ticket")
		}
	})
}

func TestRoomSettingIsTheDefaultAudience(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		setURL := func(value string) error {
			_, err := f.newRoomClient(serverA, creatorName).SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "sfu_url", Value: value})
			return err
		}
		f.expectSFUError(setURL("javascript:alert(1)"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "sfu_url")
		f.requireNoError(setURL("https://SFU.example.test/"))
		b := f.join(serverB, "b")
		if ticket, err := b.GetSFUTicket(f.Context(), ""); err != nil || ticket.SFUURL != simulatedSFUURL || !ticket.MaySend {
			f.Errorf("the ticket is %+v with the error %v, expected one for %s", ticket, err, simulatedSFUURL)
		}
		f.requireNoError(setURL(""))
		time.Sleep(time.Second)
		_, err := b.GetSFUTicket(f.Context(), "")
		f.expectSFUError(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND, "sfu_url")
	})
}

func TestWatchHasUpdatesOnlyOnRequest(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		b := f.startDevice(deviceOptions{server: serverB, id: "b", isListener: true}).waitJoined()
		time.Sleep(time.Second)
		admin := f.newServerServices(serverA, auth.DeriveToken(f.Servers[serverA].identity.Secrets, auth.ScopeRoster)).Admin
		roster, err := f.newRoomClient(serverA, creatorName).GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
		f.requireNoError(err)
		for _, includesUpdates := range []bool{true, false} {
			ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
			defer cancel()
			stream, err := admin.WatchRosters(ctx, &pb.WatchRostersRequest{IncludesUpdates: includesUpdates})
			f.requireNoError(err)
			_, err = b.Update(ctx, includesUpdates, nil)
			f.requireNoError(err)
			var changes []*pb.RosterChange
			for stream.Receive() {
				changes = append(changes, stream.Msg().Changes...)
			}
			stream.Close()
			first, last := changes[0], changes[len(changes)-1]
			if first.IsUpdate || first.IsSender == includesUpdates || !first.MaySend || !bytes.Equal(first.IdentityKey, roster.Entries[0].IdentityKey) ||
				last.IsUpdate != includesUpdates || !last.IsSender {
				f.Errorf("with includes_updates %t the changes are %v", includesUpdates, changes)
			}
		}
	})
}

// The roster has no change when a hidden member is banned, or when its server is revoked.
func TestExpiredMemberIsUnknownUntilItIsExcluded(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		s := f.startSFU()
		banned, remainingDevice := f.join(serverB, "banned"), f.join(serverB, "remaining")
		f.join(serverA, "a")
		expectStatuses := func(expectedOfBanned, expectedOfRemaining sfu.Status) {
			f.Helper()
			states := s.monitor.GetStates(f.Context(), f.roomID, []sfu.MembershipID{banned.GetMembershipID(), remainingDevice.GetMembershipID()})
			if states[0].Status != expectedOfBanned || states[1].Status != expectedOfRemaining {
				f.Errorf("the states are %+v, expected %v and %v", states, expectedOfBanned, expectedOfRemaining)
			}
		}
		time.Sleep(time.Second)
		expectStatuses(sfu.Listed, sfu.Listed)
		f.cutServer(serverB)
		time.Sleep(limits.EntryTTL + time.Second)
		expectStatuses(sfu.Unknown, sfu.Unknown)
		_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "banned")})
		f.requireNoError(err)
		expectStatuses(sfu.Left, sfu.Unknown)
		revoked, err := f.cluster.Directory.RevokeServer(f.cluster.DirectoryAuthority, f.Servers[serverB].Name)
		f.requireNoError(err)
		_, err = f.newServerServices(serverA, f.GetEndpoint(serverA).AdminToken).Admin.PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: revoked.EncodeFile()})
		f.requireNoError(err)
		time.Sleep(time.Second)
		expectStatuses(sfu.Left, sfu.Left)
	})
}
