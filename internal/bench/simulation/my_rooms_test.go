package simulation

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/core/notices"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// listUser is a user with one running WatchMyRooms.
type listUser struct {
	*client.Services
	fixture      *fixture
	server       int
	name, userID string

	mutex sync.Mutex // guards the fields below
	// rooms is nil before the first list.
	rooms []client.MyRoom
	err   error
	// ringStarts has the rings of rooms. longestRing is the longest that has ended.
	ringStarts  map[string]time.Time
	longestRing time.Duration
}

// runUntilCleanup runs watch on a goroutine, whose context ends with the test.
func (f *fixture) runUntilCleanup(watch func(context.Context)) {
	done := make(chan struct{})
	go func() { defer close(done); watch(f.Context()) }()
	f.Cleanup(func() { <-done })
}

func (f *fixture) newListUser(server int, name string) *listUser {
	return f.watchRoomList(server, name, f.newUserServices(server, name))
}

func (f *fixture) watchRoomList(server int, name string, services *client.Services) *listUser {
	u := &listUser{Services: services, fixture: f, server: server, name: name, userID: f.formatUserID(server, name)}
	f.runUntilCleanup(func(ctx context.Context) {
		for listed, err := range services.WatchMyRooms(ctx) {
			u.recordList(listed, err)
		}
	})
	return u
}

func (u *listUser) recordList(listed []client.MyRoom, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	previousStarts := u.ringStarts
	u.rooms, u.err, u.ringStarts = listed, err, map[string]time.Time{}
	for _, start := range previousStarts {
		u.longestRing = max(u.longestRing, time.Since(start))
	}
	for _, room := range listed {
		if start, isRinging := previousStarts[room.ID]; isRinging && room.Ring.CallerID != "" {
			u.ringStarts[room.ID] = start
		} else if room.Ring.CallerID != "" {
			u.ringStarts[room.ID] = time.Now()
		}
	}
}

func (u *listUser) getList() ([]client.MyRoom, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.rooms, u.err
}

func (u *listUser) verifyList(expected ...client.MyRoom) func() error {
	slices.SortFunc(expected, func(a, b client.MyRoom) int { return strings.Compare(a.ID, b.ID) })
	return func() error {
		if listed, err := u.getList(); listed == nil || !slices.Equal(listed, expected) {
			return fmt.Errorf("%s lists %+v with the error %w, expected %+v", u.userID, listed, err, expected)
		}
		return nil
	}
}

// awaitList allows for one outstanding round trip of each hop.
func (u *listUser) awaitList(expected ...client.MyRoom) {
	u.fixture.Helper()
	u.fixture.waitUntil(time.Second, u.verifyList(expected...))
}

func (u *listUser) createRoom(name string) string {
	response, err := u.Rooms.CreateRoom(u.fixture.Context(), &pb.CreateRoomRequest{Name: name})
	u.fixture.requireNoError(err)
	return response.RoomId
}

// inviteUser returns the invitation that invitee should list.
func (u *listUser) inviteUser(roomID, name string, invitee *listUser) client.MyRoom {
	u.fixture.Helper()
	_, err := u.Rooms.InviteUser(u.fixture.Context(), &pb.InviteUserRequest{RoomId: roomID, UserId: invitee.userID})
	u.fixture.requireNoError(err)
	return client.MyRoom{ID: roomID, Name: name, InviterID: u.userID}
}

// addMember makes member a moderator.
func (u *listUser) addMember(roomID string, member *listUser) {
	u.inviteUser(roomID, "", member)
	_, err := member.Rooms.JoinRoom(u.fixture.Context(), &pb.JoinRoomRequest{RoomId: roomID})
	u.fixture.requireNoError(err)
	_, err = u.Rooms.SetPowerLevel(u.fixture.Context(), &pb.SetPowerLevelRequest{RoomId: roomID, UserId: member.userID, Level: moderatorLevel})
	u.fixture.requireNoError(err)
	time.Sleep(time.Second)
}

func (u *listUser) withdrawInvite(roomID string, invitee *listUser) {
	_, err := u.Rooms.KickUser(u.fixture.Context(), &pb.KickUserRequest{RoomId: roomID, UserId: invitee.userID, OnlyIfInvited: true})
	u.fixture.requireNoError(err)
}

func (u *listUser) ringUser(roomID string, callee *listUser, duration time.Duration) (isDelivered bool, _ error) {
	response, err := u.MyRooms.RingUser(u.fixture.Context(), &pb.RingUserRequest{RoomId: roomID, UserId: callee.userID, DurationMs: uint32(duration.Milliseconds())})
	return response.GetIsDelivered(), err
}

// startRing returns room as callee should list it.
func (u *listUser) startRing(room client.MyRoom, callee *listUser, duration time.Duration) client.MyRoom {
	u.fixture.Helper()
	if isDelivered, err := u.ringUser(room.ID, callee, duration); !isDelivered {
		u.fixture.Fatalf("the ring is not delivered, and its error is %v", err)
	}
	room.Ring.CallerID = u.userID
	return room
}

// simulateInvites has a room "Budget" of chair, who is on serverA. That server and serverB have three nodes each.
func simulateInvites(t *testing.T, test func(f *fixture, chair *listUser)) {
	simulate(t, Options{ServerCount: 3, NodeCounts: []int{3, 3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		chair := f.newListUser(serverA, creatorName)
		f.roomID = chair.createRoom("Budget")
		test(f, chair)
	})
}

func (f *fixture) restartLeader(server int) {
	leader := f.Servers[server].Nodes[f.findLeader(f.Context(), server, []int{0, 1, 2})]
	leader.CutPower()
	time.Sleep(3 * time.Second)
	f.requireNoError(leader.Start())
	f.requireNoError(leader.WaitUntilReady(startupTimeout))
}

func (f *fixture) isolateServer(server int) {
	for _, node := range f.Servers[server].Nodes {
		for _, peer := range f.listNodes() {
			if !slices.Contains(f.Servers[server].Nodes, peer) {
				f.Network.Cut(node.Name, peer.Name)
			}
		}
	}
}

func TestRoomListFollowsAnInvitationAndItsRoom(t *testing.T) {
	t.Parallel()
	for name, server := range map[string]int{"own server": serverA, "outside the room": serverC} {
		t.Run(name, func(t *testing.T) {
			simulateInvites(t, func(f *fixture, chair *listUser) {
				ann, ctx := f.newListUser(server, "ann"), f.Context()
				ann.awaitList()
				invitation := chair.inviteUser(f.roomID, "Budget", ann)
				ann.awaitList(invitation)
				chair.withdrawInvite(f.roomID, ann)
				ann.awaitList()

				ann.awaitList(chair.inviteUser(f.roomID, "Budget", ann))
				declined, err := ann.MyRooms.DeclineInvitation(ctx, &pb.DeclineInvitationRequest{RoomId: f.roomID})
				if !declined.GetIsRecordedInRoom() {
					f.Errorf("the decline is not recorded in the room, and its error is %v", err)
				}
				ann.awaitList()

				time.Sleep(time.Second)
				ann.awaitList(chair.inviteUser(f.roomID, "Budget", ann))
				device := f.join(server, "ann")
				ann.awaitList(client.MyRoom{ID: f.roomID, Name: "Budget", CallSize: 1})
				_, err = chair.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "Plan"})
				f.requireNoError(err)
				f.setLevel(device, 10)
				f.join(serverA, creatorName)
				ann.awaitList(client.MyRoom{ID: f.roomID, Name: "Plan", Level: 10, CallSize: 2})
				f.newListUser(server, "ann").awaitList(client.MyRoom{ID: f.roomID, Name: "Plan", Level: 10, CallSize: 2})

				_, err = chair.Rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: f.roomID, UserId: ann.userID})
				f.requireNoError(err)
				ann.awaitList()
			})
		})
	}
}

func TestInvitationAndItsWithdrawalSurviveFaults(t *testing.T) {
	t.Parallel()
	restartNodes := func(f *fixture, server int, changeDisk func(*Server) error) {
		for _, node := range f.Servers[server].Nodes {
			node.CutPower()
		}
		if changeDisk != nil {
			f.requireNoError(changeDisk(f.Servers[server]))
		}
		for _, node := range f.Servers[server].Nodes {
			f.requireNoError(node.Start())
		}
	}
	for name, injectFault := range map[string]func(*fixture){
		"failover of the inviter's server": func(f *fixture) { f.restartLeader(serverA) },
		"power loss of both servers":       func(f *fixture) { restartNodes(f, serverA, nil); restartNodes(f, serverC, nil) },
		"disk loss of the invitee's server": func(f *fixture) {
			f.Network.HealAll()
			time.Sleep(limits.ConvergenceTimeout)
			restartNodes(f, serverC, (*Server).WipeData)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateInvites(t, func(f *fixture, chair *listUser) {
				ann := f.newListUser(serverC, "ann")
				ann.createRoom("") // A server without any record does not restore itself.
				time.Sleep(time.Second)
				own, _ := ann.getList()
				runDuringCut := func(change func()) {
					f.isolateServer(serverC)
					change()
					time.Sleep(2 * rooms.IdleTimeout)
					injectFault(f)
					f.Network.HealAll()
					time.Sleep(limits.ConvergenceTimeout)
				}
				var invitation client.MyRoom
				runDuringCut(func() { invitation = chair.inviteUser(f.roomID, "Budget", ann) })
				ann.awaitList(own[0], invitation)
				f.newListUser(serverC, "ann").awaitList(own[0], invitation)
				runDuringCut(func() { chair.withdrawInvite(f.roomID, ann) })
				ann.awaitList(own[0])
			})
		})
	}
}

func TestInviterWithALostDiskStillAnnouncesItsInvites(t *testing.T) {
	simulate(t, Options{ServerCount: 3, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		chair, ann, bob := f.newListUser(serverA, creatorName), f.newListUser(serverB, "ann"), f.newListUser(serverB, "bob")
		roomID := chair.createRoom("Budget")
		invitation := chair.inviteUser(roomID, "Budget", ann)
		chair.inviteUser(roomID, "Budget", bob)
		chair.withdrawInvite(roomID, bob)
		ann.awaitList(invitation)
		f.restartServer(serverA, (*Server).WipeData)
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList(invitation))
		bob.awaitList()
		chair.withdrawInvite(roomID, ann)
		ann.awaitList()
	})
}

func TestThirdServerWithdrawsAnInvitation(t *testing.T) {
	t.Parallel()
	for name, hasInviterLeft := range map[string]bool{"inviter cut off": false, "inviter has left": true} {
		t.Run(name, func(t *testing.T) {
			simulateInvites(t, func(f *fixture, chair *listUser) {
				clerk, ann := f.newListUser(serverB, "clerk"), f.newListUser(serverC, "ann")
				chair.addMember(f.roomID, clerk)
				ann.awaitList(clerk.inviteUser(f.roomID, "Budget", ann))
				if hasInviterLeft {
					_, err := clerk.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
					f.requireNoError(err)
				}
				time.Sleep(time.Second)
				f.isolateServer(serverB)
				chair.withdrawInvite(f.roomID, ann)
				ann.awaitList()
				f.Network.HealAll()
				f.restartServer(serverC, nil)
				f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList())
			})
		})
	}
}

func TestInvitationIsDeclinedWhileItsRoomIsUnreachable(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		ann := f.newListUser(serverC, "ann")
		ann.awaitList(chair.inviteUser(f.roomID, "Budget", ann))
		f.isolateServer(serverA)
		if response, err := ann.MyRooms.DeclineInvitation(f.Context(), &pb.DeclineInvitationRequest{RoomId: f.roomID}); err != nil || response.IsRecordedInRoom {
			f.Errorf("the response is %v with the error %v, expected a decline outside the room", response, err)
		}
		f.Network.HealAll()
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList())
		ann.awaitList(chair.inviteUser(f.roomID, "Budget", ann))
	})
}

func TestRingStopsOnAllDevices(t *testing.T) {
	t.Parallel()
	for name, server := range map[string]int{"own server": serverA, "other server": serverB} {
		t.Run(name, func(t *testing.T) {
			simulateInvites(t, func(f *fixture, chair *listUser) {
				phone, laptop := f.newListUser(server, "ann"), f.newListUser(server, "ann")
				awaitBoth := func(expected client.MyRoom) {
					f.Helper()
					phone.awaitList(expected)
					laptop.awaitList(expected)
				}
				ringUntil := timestamppb.New(time.Now().Add(time.Hour))
				response, err := chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: phone.userID, RingUntil: ringUntil})
				if !response.GetIsRingDelivered() {
					f.Fatalf("the ring is not delivered, and its error is %v", err)
				}
				awaitBoth(client.MyRoom{ID: f.roomID, Name: "Budget", InviterID: chair.userID, Ring: client.Ring{CallerID: chair.userID}})
				device, joined := f.join(server, "ann"), client.MyRoom{ID: f.roomID, Name: "Budget", CallSize: 1}
				awaitBoth(joined)
				chair.startRing(joined, phone, time.Minute)
				f.requireThroughout(time.Second, laptop.verifyList(joined)) // The user is in the call.
				device.hangUp()
				joined.CallSize = 0
				awaitBoth(joined)

				eventCount := len(f.listEvents(serverA, creatorName))
				awaitBoth(chair.startRing(joined, phone, time.Minute))
				chair.startRing(joined, phone, 0)
				awaitBoth(joined)
				ringing := chair.startRing(joined, phone, time.Minute)
				f.restartLeader(server)
				f.newListUser(server, "ann").awaitList(ringing)
				_, err = f.newUserServices(server, "ann").MyRooms.DeclineInvitation(f.Context(), &pb.DeclineInvitationRequest{RoomId: f.roomID})
				f.requireNoError(err)
				f.waitUntil(limits.QuietWatchTimeout, phone.verifyList(joined))
				f.waitUntil(limits.QuietWatchTimeout, laptop.verifyList(joined))
				f.restartLeader(serverA)
				f.requireThroughout(limits.ConvergenceTimeout, phone.verifyList(joined))
				if count := len(f.listEvents(serverA, creatorName)); count != eventCount {
					f.Errorf("the room has %d events, expected the %d from before the rings", count, eventCount)
				}

				awaitBoth(chair.startRing(joined, phone, time.Minute))
				f.join(server, "ann")
				joined.CallSize = 1
				awaitBoth(joined)
			})
		})
	}
}

// The outage exceeds limits.EntryTTL, so no roster of the API has the callee while its server waits for the resume.
func TestUnlistedUserIsRungUntilItsDeviceResumes(t *testing.T) {
	simulateRoom(t, 3, func(f *fixture) {
		chair, callee := f.newListUser(serverA, creatorName), f.newListUser(serverB, "ann")
		chair.addMember(f.roomID, callee)
		f.join(serverA, "speaker")
		device := f.join(serverB, "ann")
		device.host.Pause()
		f.restartAfterEntryExpiry(serverB)
		callee = f.newListUser(serverB, "ann")
		verifyCaller := func(expected string) func() error {
			return func() error {
				if listed, _ := callee.getList(); len(listed) != 1 || listed[0].Ring.CallerID != expected {
					return fmt.Errorf("the callee lists %+v, expected one room with the caller %q", listed, expected)
				}
				return nil
			}
		}
		membershipID := device.GetMembershipID()
		chair.startRing(client.MyRoom{ID: f.roomID}, callee, time.Minute)
		f.waitUntil(time.Second, verifyCaller(chair.userID))
		device.host.Resume()
		f.waitUntil(limits.ConvergenceTimeout, verifyCaller(""))
		if actual := device.GetMembershipID(); actual != membershipID {
			f.Errorf("the device has rejoined as %v, expected a resume of %v", actual, membershipID)
		}
	})
}

// restartAfterEntryExpiry stops a server until the others have expired its entries, and returns once it is ready again.
func (f *fixture) restartAfterEntryExpiry(server int) {
	f.Servers[server].Crash()
	time.Sleep(limits.EntryTTL + 5*time.Second)
	f.requireNoError(f.Servers[server].Start())
	f.requireNoError(f.Servers[server].WaitUntilReady(startupTimeout))
}

func TestRingEndsWithTheCallAndWithItsCallersRight(t *testing.T) {
	t.Parallel()
	for name, revokeRing := range map[string]func(f *fixture, chair, clerk *listUser) (any, error){
		"end of the call": func(f *fixture, chair, _ *listUser) (any, error) {
			return chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
		},
		"ban": func(f *fixture, chair, clerk *listUser) (any, error) {
			return chair.Rooms.BanUser(f.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: clerk.userID})
		},
		"demotion": func(f *fixture, chair, clerk *listUser) (any, error) {
			return chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: clerk.userID})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateInvites(t, func(f *fixture, chair *listUser) {
				clerk, ann := f.newListUser(serverB, "clerk"), f.newListUser(serverC, "ann")
				chair.addMember(f.roomID, clerk)
				invitation := chair.inviteUser(f.roomID, "Budget", ann)
				_, err := chair.Rooms.EndCall(f.Context(), &pb.EndCallRequest{RoomId: f.roomID})
				f.requireNoError(err)
				time.Sleep(time.Second)
				ringing := clerk.startRing(invitation, ann, 2*time.Minute)
				ann.awaitList(ringing)

				// Neither an earlier end, which a restart reads again, nor the removal of one user stops it.
				f.restartLeader(serverB)
				_, err = chair.Rooms.RemoveFromCall(f.Context(), &pb.RemoveFromCallRequest{RoomId: f.roomID, UserId: clerk.userID})
				f.requireNoError(err)
				f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList(ringing))

				_, err = revokeRing(f, chair, clerk)
				f.requireNoError(err)
				ann.awaitList(invitation)
			})
		})
	}
}

func TestRingEndsOnTimeWhateverTheClocksAndLinks(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		f.requireNoError(f.Servers[serverC].SetClockOffset(-10 * time.Minute))
		ann := f.newListUser(serverC, "ann")
		invitation := chair.inviteUser(f.roomID, "Budget", ann)
		ringing := chair.startRing(invitation, ann, 10*time.Second)
		ann.awaitList(ringing)
		f.requireThroughout(9*time.Second, ann.verifyList(ringing))
		ann.awaitList(invitation)

		// The ring waits in the socket of a paused server, and arrives with 1 s left.
		f.requireNoError(f.Servers[serverC].Pause())
		time.AfterFunc(2*time.Second, func() { f.requireNoError(f.Servers[serverC].Resume()) })
		ring, ringAt := chair.startRing(invitation, ann, 4*time.Second), time.Now()
		ann.awaitList(ring)
		time.Sleep(2*time.Second - time.Since(ringAt))
		f.requireNoError(ann.verifyList(invitation)())

		f.isolateServer(serverC)
		if isDelivered, err := chair.ringUser(f.roomID, ann, 10*time.Second); isDelivered || err != nil {
			f.Errorf("across a cut, is_delivered is %v with the error %v", isDelivered, err)
		}
		time.Sleep(7 * time.Second)
		f.Network.HealAll()
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList(invitation))

		// The SDK ends a ring without its server.
		ann.awaitList(chair.startRing(invitation, ann, 5*time.Second))
		f.Servers[serverC].CutPower()
		f.waitUntil(5*time.Second, ann.verifyList(invitation))
	})
}

func TestRingDoesNotReturnAfterAnUnmeasuredDowntime(t *testing.T) {
	simulate(t, Options{ServerCount: 1}, func(f *fixture) {
		chair, ann := f.newListUser(serverA, creatorName), f.newListUser(serverA, "ann")
		invitation := chair.inviteUser(chair.createRoom("Budget"), "Budget", ann)
		ann.awaitList(chair.startRing(invitation, ann, time.Minute))
		f.restartServer(serverA, func(*Server) error { time.Sleep(2 * time.Minute); return nil })
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList(invitation))
	})
}

func TestRingIsRefusedWithItsCause(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		ann := f.newListUser(serverC, "ann")
		_, err := chair.ringUser(f.roomID, ann, time.Second)
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND, "neither a member")
		_, err = chair.Rooms.InviteUser(f.Context(), &pb.InviteUserRequest{RoomId: f.roomID, UserId: ann.userID, RingUntil: timestamppb.New(time.Now().Add(-time.Hour))})
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ring_until")
		ann.awaitList()
		invitation := chair.inviteUser(f.roomID, "Budget", ann)
		_, err = ann.ringUser(f.roomID, chair, time.Second)
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "is not in room")
		f.join(serverC, "ann")
		_, err = ann.ringUser(f.roomID, chair, time.Second)
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "invite_level")
		_, err = chair.ringUser(f.roomID, ann, limits.MaxRingDuration+time.Millisecond)
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "duration_ms")
		for range 5 {
			chair.startRing(invitation, ann, time.Second)
		}
		_, err = chair.ringUser(f.roomID, ann, time.Second)
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "may then ring once")
		time.Sleep(time.Duration(getRefusal(err).GetRetryAfterMs()+10) * time.Millisecond) // The server's clock has a rate error.
		chair.startRing(invitation, ann, time.Second)
	})
}

func TestFloodOfInvitationsBlocksNoOtherInviter(t *testing.T) {
	slow.SkipIfShort(t)
	simulate(t, Options{ServerCount: 2, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		flooder, chair := &listUser{Services: f.newUserServices(serverA, "flooder"), fixture: f}, f.newListUser(serverA, creatorName)
		ann := &listUser{userID: f.formatUserID(serverB, "ann")}
		f.cutServer(serverB) // The notices then arrive in a sweep of several pages.
		for range notices.MaxCountPerSender + 20 {
			flooder.inviteUser(flooder.createRoom(""), "", ann)
			time.Sleep(100 * time.Millisecond) // The account's request rate.
		}
		invitation := chair.inviteUser(chair.createRoom("Budget"), "Budget", ann)
		f.Network.HealAll()
		time.Sleep(limits.ConvergenceTimeout)
		ann = f.newListUser(serverB, "ann")
		time.Sleep(time.Second)
		if listed, err := ann.getList(); len(listed) != notices.MaxCountPerSender+1 || !slices.Contains(listed, invitation) {
			f.Errorf("the list has %d rooms and the error %v, expected %d of the flood and the chair's", len(listed), err, notices.MaxCountPerSender)
		}
	})
}

func TestExportAndErasureCoverInvitations(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		ann, bob := f.newListUser(serverC, "ann"), f.newListUser(serverC, "bob")
		ann.awaitList(chair.startRing(chair.inviteUser(f.roomID, "Budget", ann), ann, time.Minute))
		kept := chair.inviteUser(f.roomID, "Budget", bob)
		verifyExports := func(expectedCount int) error {
			for _, server := range []int{serverA, serverC} {
				page, err := f.newOperatorClient(server).ListUserEvents(f.Context(), &pb.ListUserEventsRequest{UserId: ann.userID})
				if err != nil || len(page.Notices) != expectedCount {
					return fmt.Errorf("server %d exports %v with the error %w, expected %d notices", server, page.GetNotices(), err, expectedCount)
				}
			}
			return nil
		}
		f.requireNoError(verifyExports(2))
		f.isolateServer(serverA)
		_, err := f.newOperatorClient(serverC).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: ann.userID})
		f.requireNoError(err)
		ann.awaitList()
		time.Sleep(limits.ConvergenceTimeout)
		f.Network.HealAll()
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList())
		f.requireNoError(verifyExports(0))
		bob.awaitList(kept)
		ann.awaitList(chair.inviteUser(f.roomID, "Budget", ann))
	})
}

func TestRoomListEndsWithItsTokenOrAccess(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		home := f.Servers[serverC]
		newUser := func(name string, isRenewed bool) *listUser {
			expiry := time.Now().Add(time.Minute)
			services, err := client.NewServices(client.Options{ServerURL: home.URL, Dial: home.dialAPI, Token: func(context.Context) (string, error) {
				if isRenewed {
					expiry = time.Now().Add(time.Minute)
				}
				return auth.IssueToken(home.identity.Secrets, f.formatUserID(serverC, name), expiry)
			}})
			f.requireNoError(err)
			f.Cleanup(services.Close)
			return f.watchRoomList(serverC, name, services)
		}
		renewed, expired := newUser("ann", true), newUser("bob", false)
		time.Sleep(auth.ExpiryLeeway + 2*time.Minute)
		_, err := expired.getList()
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED, "expired")
		renewed.awaitList(chair.inviteUser(f.roomID, "Budget", renewed))
		_, err = f.newOperatorClient(serverC).SetAccess(f.Context(), &pb.SetAccessRequest{UserId: renewed.userID, IsDenied: true})
		f.requireNoError(err)
		time.Sleep(time.Second)
		_, err = renewed.getList()
		f.expectNamedRefusal(err, pb.ErrorCode_ERROR_CODE_FORBIDDEN, "suspended")
	})
}

// verifyRoomState compares the state in the call of d with the answer of its server.
func (f *fixture) verifyRoomState(d *device) error {
	room, err := f.newRoomClient(d.server, d.user).GetRoom(f.Context(), &pb.GetRoomRequest{RoomId: f.roomID, View: pb.RoomView_ROOM_VIEW_SETTINGS})
	if err != nil {
		return err
	}
	state, _ := d.GetRoom()
	expected := state
	expected.Name, expected.IsLocked, expected.Settings = room.Name, room.JoinRule == pb.JoinRule_JOIN_RULE_INVITE, room.Settings
	if userID := f.formatUserID(d.server, d.user); userID != room.Creator {
		expected.OwnLevel = room.PowerLevels.Users[userID]
	}
	for userID, level := range room.PowerLevels.Users {
		if level >= moderatorLevel && state.ModeratorLevels[userID] != level {
			return fmt.Errorf("device %s has the moderators %v, expected %s at %d", d.id, state.ModeratorLevels, userID, level)
		}
	}
	if !reflect.DeepEqual(state, expected) {
		return fmt.Errorf("device %s has the room %+v, expected %+v", d.id, state, expected)
	}
	return nil
}

func TestCallReportsItsRoomsChanges(t *testing.T) {
	simulate(t, Options{ServerCount: 2, NodeCounts: []int{1, 3}, RoundTrip: defaultRoundTrip}, func(f *fixture) {
		f.createRoom()
		sender, listener := f.join(serverA, "a"), f.startDevice(deviceOptions{server: serverB, id: "b", isListener: true, prefersSummary: true}).waitJoined()
		f.requireNoError(f.verifyRoomState(listener))
		states := make(chan client.RoomState, 100)
		f.runUntilCleanup(func(ctx context.Context) {
			for state := range sender.WatchRoom(ctx) {
				states <- state
			}
		})
		chair := f.newRoomClient(serverA, creatorName)
		for _, change := range []func(){
			func() { f.setLevel(listener, 10) }, // The sender gets no event for it.
			func() { f.setSetting("invite_level", "10") },
			func() { f.restartLeader(serverB); f.setLevel(listener, moderatorLevel) },
			func() { outageSchedule{fixture: f}.setJoinRule(pb.JoinRule_JOIN_RULE_INVITE) },
			func() {
				listener.disconnect()
				_, err := chair.SetRoomName(f.Context(), &pb.SetRoomNameRequest{RoomId: f.roomID, Name: "Plan"})
				f.requireNoError(err)
			},
		} {
			change()
			time.Sleep(3 * time.Second)
			f.requireNoError(f.verifyRoomState(sender))
			f.requireNoError(f.verifyRoomState(listener))
		}
		if len(states) != 5 {
			f.Errorf("WatchRoom has yielded %d states, expected the first and 4 changes", len(states))
		}
	})
}

func (f *fixture) expectNamedRefusal(err error, code pb.ErrorCode, expectedCause string) {
	f.Helper()
	if refusal := getRefusal(err); refusal.GetCode() != code || !strings.Contains(refusal.Message, expectedCause) {
		f.Errorf("the error is %v, expected %v with %q", err, code, expectedCause)
	}
}

// The comparison after the failover gives the invitee's former server the second invite and its end.
func TestEndOfAnEarlierInviteStopsNoRing(t *testing.T) {
	simulateInvites(t, func(f *fixture, chair *listUser) {
		ann := f.newListUser(serverC, "ann")
		for _, isJoining := range []bool{true, false} {
			if chair.inviteUser(f.roomID, "Budget", ann); isJoining {
				_, err := ann.Rooms.JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
				f.requireNoError(err)
			}
			time.Sleep(time.Second)
			_, err := chair.Rooms.KickUser(f.Context(), &pb.KickUserRequest{RoomId: f.roomID, UserId: ann.userID})
			f.requireNoError(err)
			time.Sleep(2 * time.Second)
		}
		ringing := chair.startRing(chair.inviteUser(f.roomID, "Budget", ann), ann, time.Minute)
		ann.awaitList(ringing)
		f.restartLeader(serverA)
		f.requireThroughout(limits.ConvergenceTimeout, ann.verifyList(ringing))
	})
}
