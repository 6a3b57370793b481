package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// simulateLobbies runs test in a public room of version with the members "anna" on serverA and "bert" on serverB.
func simulateLobbies(t *testing.T, version uint32, test func(f *fixture, anna, bert *device)) {
	simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		response, err := f.newRoomClient(serverA, creatorName).CreateRoom(f.Context(), &pb.CreateRoomRequest{JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC, RoomVersion: version})
		f.requireNoError(err)
		f.roomID = response.GetRoomId()
		anna, bert := f.join(serverA, "anna"), f.join(serverB, "bert")
		f.waitUntil(time.Second, f.verifyCall(anna, bert))
		test(f, anna, bert)
	})
}

func (f *fixture) showNamesInLobbies() {
	_, err := f.newRoomClient(serverA, creatorName).SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "lobby_shows_names", Value: "true"})
	f.requireNoError(err)
	time.Sleep(defaultRoundTrip)
}

func (f *fixture) banFromLobby(server int, user string) error {
	_, err := f.newRoomClient(serverA, creatorName).BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: f.formatUserID(server, user)})
	return err
}

// waitForPreview returns the first preview with memberCount members.
func (f *fixture) waitForPreview(lobby *client.Lobby, memberCount int) (preview client.Preview) {
	f.Helper()
	f.waitUntil(2*limits.LobbyInterval, func() (err error) {
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		if preview, err = lobby.WaitPrepared(ctx); err == nil && preview.MemberCount != memberCount {
			err = fmt.Errorf("the preview is %+v, expected %d members", preview, memberCount)
		}
		return err
	})
	return preview
}

// frameLog has the frames that a device has been sent.
type frameLog struct {
	mutex  sync.Mutex
	frames []*pb.ServerFrame
}

func (l *frameLog) recordFrame(frame *pb.ServerFrame) bool {
	appendLocked(&l.mutex, &l.frames, &pb.ServerFrame{Messages: frame.Messages, Keys: frame.Keys})
	return true
}

func (l *frameLog) takeFrames() (frames []*pb.ServerFrame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames, l.frames = l.frames, nil
	return frames
}

func TestLobbyLeavesNoTraceAndGetsNeitherKeysNorNames(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		for _, server := range []int{serverB, serverC} {
			t.Run(fmt.Sprintf("version %d, server %d", version, server), func(t *testing.T) {
				simulateLobbies(t, version, func(f *fixture, anna, bert *device) {
					var log frameLog
					visitor := f.startDevice(deviceOptions{server: server, id: "visitor", filterFrame: log.recordFrame, useLobby: func(lobby *client.Lobby) {
						isKnown, memberCount := version == 4 || server == serverB, 0
						if isKnown {
							memberCount = 2
						}
						time.Sleep(time.Second)
						f.join(serverA, "leaver").hangUp() // It causes a ratchet and a rotation.
						f.requireThroughout(2*limits.LeaseDelay, f.verifyCall(anna, bert))
						if preview := f.waitForPreview(lobby, memberCount); preview.IsKnown != isKnown || preview.HasNames || len(preview.Members) > 0 {
							f.Errorf("the preview is %+v, expected IsKnown = %t and no names", preview, isKnown)
						}
						for _, listed := range f.listEvents(serverA, creatorName) {
							if bytes.Contains(wire.Encode(listed), []byte("visitor")) {
								f.Errorf("event %v names the lobby's user", listed)
							}
						}
						annaID := anna.GetMembershipID()
						for _, frame := range log.takeFrames() {
							encoded := wire.Encode(frame)
							if len(frame.Keys) > 0 || bytes.Contains(encoded, []byte("anna")) || bytes.Contains(encoded, annaID[:8]) {
								f.Errorf("the lobby got a key, a name or a membership ID: %v", frame)
							}
						}
					}})
					f.waitUntil(time.Second, f.verifyCall(anna, bert, visitor.waitJoined()))
				})
			})
		}
	}
}

func TestFirstPreviewOnANewServerHasEveryMember(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, _, _ *device) {
		f.startDevice(deviceOptions{server: serverC, id: "visitor", useLobby: func(lobby *client.Lobby) {
			if preview, err := lobby.WaitPrepared(f.Context()); err != nil || preview.MemberCount != 2 {
				f.Errorf("the first preview is %+v with the error %v, expected 2 members", preview, err)
			}
		}})
	})
}

func TestLobbyShowsNamesToAMemberOrByTheRoomSetting(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, _, _ *device) {
		requireNames := func(lobby *client.Lobby) {
			f.waitUntil(2*limits.LobbyInterval, func() error {
				if members := lobby.GetPreview().Members; !slices.ContainsFunc(members, func(member client.Member) bool { return member.DeviceID == "bert" }) {
					return fmt.Errorf("the preview has the members %v, expected bert among them", members)
				}
				return nil
			})
		}
		f.startDevice(deviceOptions{server: serverA, id: "moderator", user: creatorName, useLobby: requireNames}).waitJoined()
		f.startDevice(deviceOptions{server: serverC, id: "visitor", useLobby: func(lobby *client.Lobby) {
			f.waitForPreview(lobby, 3)
			f.showNamesInLobbies()
			requireNames(lobby)
		}})
	})
}

func TestLobbyEndsWithTheRightToJoin(t *testing.T) {
	for name, revoke := range map[string]func(f *fixture) error{
		"ban": func(f *fixture) error { return f.banFromLobby(serverB, "visitor") },
		"lock": func(f *fixture) error {
			_, err := f.newRoomClient(serverA, creatorName).SetJoinRule(f.Context(), &pb.SetJoinRuleRequest{RoomId: f.roomID, JoinRule: pb.JoinRule_JOIN_RULE_INVITE})
			return err
		},
		"suspension": func(f *fixture) error {
			_, err := f.newOperatorClient(serverB).SetAccess(f.Context(), &pb.SetAccessRequest{UserId: f.formatUserID(serverB, "visitor"), IsDenied: true})
			return err
		},
		"token expiry": func(f *fixture) error { return f.Servers[serverB].SetClockOffset(366 * 24 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateLobbies(t, 4, func(f *fixture, _, _ *device) {
				var log frameLog
				sdk := f.newDevice(deviceOptions{server: serverB, id: "visitor", filterFrame: log.recordFrame}).client
				lobby, err := sdk.OpenLobby(f.roomID, client.LobbyOptions{IsSender: true})
				f.requireNoError(err)
				defer lobby.Close()
				f.waitForPreview(lobby, 2)
				f.requireNoError(revoke(f))
				time.Sleep(defaultRoundTrip)
				log.takeFrames()
				time.Sleep(3 * limits.LobbyInterval)
				for _, frame := range log.takeFrames() {
					if slices.ContainsFunc(frame.Messages, func(message *pb.ServerMessage) bool { return message.GetLobbyRoster() != nil }) {
						f.Errorf("the lobby still got %v", frame)
					}
				}
				_, err = lobby.WaitPrepared(f.Context())
				if _, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal || lobby.GetPreview().MemberCount != 0 {
					f.Errorf("WaitPrepared returned %v with the preview %+v, expected a ServerError and no members", err, lobby.GetPreview())
				}
			})
		})
	}
}

func TestLobbyRequestsCountAgainstTheAccountsRate(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		d := f.connectRawDevice(serverA, "visitor")
		request := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_LobbyRequest{LobbyRequest: &pb.LobbyRequest{RoomId: f.roomID}}}
		f.requireNoError(d.send(slices.Repeat([]*pb.ClientMessage{request}, 2001)...)) // request_burst is 2,000.
		if refusal := d.readReply().GetError(); refusal.GetCode() != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
			f.Errorf("the last request got %v, expected RATE_LIMITED", refusal)
		}
	})
}

func TestMembersGetEntryAndKeyInOneWriteFromALobbyWithNames(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, anna, bert *device) {
		f.showNamesInLobbies()
		var logs [2]frameLog
		members := []*device{anna, bert}
		for index, server := range []int{serverA, serverC} {
			members = append(members, f.startDevice(deviceOptions{server: server, id: fmt.Sprint("observed", index), filterFrame: logs[index].recordFrame}).waitJoined())
		}
		// A bundle that followed the snapshot would be 100 ms behind the entry.
		joiner := f.startDevice(deviceOptions{server: serverC, id: "joiner", latency: 50 * time.Millisecond, useLobby: func(lobby *client.Lobby) {
			f.waitForPreview(lobby, len(members))
			logs[0].takeFrames()
			logs[1].takeFrames()
		}})
		f.waitUntil(time.Second, f.verifyCall(append(members, joiner)...))
		time.Sleep(limits.KeyValidity)
		for index := range logs {
			frames := slices.DeleteFunc(logs[index].takeFrames(), func(frame *pb.ServerFrame) bool { return len(frame.Keys) == 0 })
			if len(frames) != 1 || !bytes.Contains(wire.Encode(frames[0]), []byte("joiner")) {
				f.Errorf("member %d got the keys in %v, expected one frame that also has the joiner's entry", index, frames)
			}
		}
	})
}

func TestFirstKeyFromALobbyLocksOutAMemberThatLeftBeforeTheJoin(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, anna, bert *device) {
		f.showNamesInLobbies()
		var late *device
		joiner := f.startDevice(deviceOptions{server: serverB, id: "joiner", useLobby: func(lobby *client.Lobby) {
			f.waitForPreview(lobby, 2)
			anna.hangUp()
			late = f.join(serverA, "late")
			if preview := lobby.GetPreview(); len(preview.Members) != 2 || preview.Members[0].DeviceID != "anna" {
				f.Fatalf("the preview is %+v, expected it to be outdated", preview)
			}
		}}).waitJoined()
		f.waitUntil(200*time.Millisecond, f.verifyCall(bert, late, joiner))
		f.requireThroughout(limits.KeyValidity, f.verifyCall(bert, late, joiner))
		if index := joiner.getKeyIndex(); index.GetGeneration() != 2 {
			f.Errorf("the joiner uses key %v, expected generation 2, since generation 1 was encrypted for a leaver", index)
		}
	})
}

func TestRefusedJoinFromALobbyDeliversNoKey(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, anna, bert *device) {
		f.showNamesInLobbies()
		joiner := f.startDevice(deviceOptions{server: serverA, id: "joiner", useLobby: func(lobby *client.Lobby) {
			f.waitForPreview(lobby, 2)
			f.requireNoError(f.banFromLobby(serverA, "joiner"))
		}})
		if _, err := joiner.WaitJoined(f.Context()); err == nil {
			f.Fatal("the banned user has joined")
		}
		time.Sleep(time.Second)
		if keyCount := len(anna.getObservations().keys) + len(bert.getObservations().keys); keyCount != 2 {
			f.Errorf("the members have received %d keys, expected only each other's", keyCount)
		}
	})
}

// The first membership ends before its snapshot, while the SDK still has the lobby's state.
func TestRejoinDoesNotReuseTheKeyPairOfALobby(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, anna, bert *device) {
		var mutex sync.Mutex
		var publicKeys [][32]byte
		endFirstMembership := func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				if members := message.GetSnapshot().GetMembers(); len(members) > 0 {
					own := members[len(members)-1]
					if appendLocked(&mutex, &publicKeys, [32]byte(own.PublicKey)); len(publicKeys) == 1 {
						message.Body = &pb.ServerMessage_MembershipEnded{MembershipEnded: &pb.MembershipEnded{Reason: pb.LeaveReason_LEAVE_REASON_LEASE_EXPIRED, PublicKey: own.PublicKey}}
					}
				}
			}
			return true
		}
		joiner := f.startDevice(deviceOptions{server: serverB, id: "joiner", filterFrame: endFirstMembership, useLobby: func(lobby *client.Lobby) { f.waitForPreview(lobby, 2) }})
		f.waitUntil(10*time.Second, f.verifyCall(anna, bert, joiner.waitJoined()))
		mutex.Lock()
		defer mutex.Unlock()
		if erasedKey := keyring.ComputePublicKey([32]byte{}); len(publicKeys) != 2 || publicKeys[1] == publicKeys[0] || publicKeys[1] == erasedKey {
			f.Errorf("the memberships have the public keys %x, expected two from different random private keys", publicKeys)
		}
	})
}

func TestFirstJoinOfAServerTakesOneServerRoundTripFromALobby(t *testing.T) {
	simulateLobbies(t, 4, func(f *fixture, anna, bert *device) {
		for _, s := range f.Servers {
			s.SetSyncDelay(time.Millisecond)
		}
		joiner := f.startDevice(deviceOptions{server: serverC, id: "joiner", useLobby: func(lobby *client.Lobby) { f.waitForPreview(lobby, 2) }})
		time.Sleep(2*defaultRoundTrip - time.Millisecond) // One between servers, 20 ms for the devices, and the fsyncs.
		f.requireNoError(verifyMedia([]*device{anna, bert, joiner}, []*device{anna, bert, joiner}))
	})
}

func TestLobbyOfAnUnknownRoomIsRefusedOnce(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		lobby, err := f.newDevice(deviceOptions{server: serverB, id: "visitor"}).client.OpenLobby(strings.Replace(f.roomID, f.roomID[1:9], "AAAAAAAA", 1), client.LobbyOptions{})
		f.requireNoError(err)
		defer lobby.Close()
		_, err = lobby.WaitPrepared(f.Context())
		if refusal, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal || refusal.Code != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			f.Errorf("WaitPrepared returned %v, expected NOT_FOUND", err)
		}
	})
}
