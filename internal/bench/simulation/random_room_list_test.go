package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const modelRingDuration = 8 * time.Second

// roomListModel has two invite-only rooms, with moderators on serverA and serverB. Every server has one user whom they invite,
// and a backend. After the faults, each list must equal the rooms' states, and each backend must have its server's history.
type roomListModel struct {
	*fixture
	roomIDs              []string
	moderators, invitees []*listUser
	backends             []*eventBackend
	earlierEvents        [][]*pb.HistoryEvent

	mutex sync.Mutex // guards the fields below
	// isDeclinedOutside has the room and user IDs for which a decline may have missed the room.
	isDeclinedOutside map[[2]string]bool
	ringCounts        map[*listUser]int
}

// newRoomListModel needs an idle fixture.roomID, whose history the backends follow on each of historyServerCount servers.
func newRoomListModel(f *fixture, historyServerCount int) *roomListModel {
	m := &roomListModel{fixture: f, isDeclinedOutside: map[[2]string]bool{}, ringCounts: map[*listUser]int{}}
	m.moderators = []*listUser{f.newListUser(serverA, "secretary"), f.newListUser(serverB, "clerk")}
	for range 2 {
		roomID := m.moderators[0].createRoom("first")
		m.moderators[0].addMember(roomID, m.moderators[1])
		m.roomIDs = append(m.roomIDs, roomID)
	}
	for server := range f.Servers {
		m.invitees = append(m.invitees, f.newListUser(server, "invitee"))
	}
	for server := range historyServerCount {
		m.backends, m.earlierEvents = append(m.backends, f.newEventBackend(server)), append(m.earlierEvents, f.listEvents(server, creatorName))
	}
	return m
}

// runAction ignores failures, which a fault or the room's state can cause.
func (m *roomListModel) runAction(random *rand.Rand) {
	ctx, cancel := context.WithTimeout(m.Context(), 2*hallRequestTimeout)
	defer cancel()
	roomID, moderator, invitee := selectRandom(random, m.roomIDs), selectRandom(random, m.moderators), selectRandom(random, m.invitees)
	countRing := func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.ringCounts[invitee]++
	}
	switch random.IntN(14) {
	case 0, 1, 2:
		_, _ = moderator.Rooms.InviteUser(ctx, &pb.InviteUserRequest{RoomId: roomID, UserId: invitee.userID})
	case 3:
		countRing()
		ringUntil := timestamppb.New(time.Now().Add(modelRingDuration))
		_, _ = moderator.Rooms.InviteUser(ctx, &pb.InviteUserRequest{RoomId: roomID, UserId: invitee.userID, RingUntil: ringUntil})
	case 4:
		countRing()
		_, _ = moderator.MyRooms.RingUser(ctx, &pb.RingUserRequest{RoomId: roomID, UserId: invitee.userID, DurationMs: uint32(modelRingDuration.Milliseconds())})
	case 5, 6:
		_, _ = moderator.Rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: roomID, UserId: invitee.userID})
	case 7, 8:
		_, _ = invitee.Rooms.JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: roomID})
	case 9:
		if response, _ := invitee.MyRooms.DeclineInvitation(ctx, &pb.DeclineInvitationRequest{RoomId: roomID}); !response.GetIsRecordedInRoom() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.isDeclinedOutside[[2]string{roomID, invitee.userID}] = true
		}
	case 10:
		_, _ = invitee.Rooms.LeaveRoom(ctx, &pb.LeaveRoomRequest{RoomId: roomID})
	case 11:
		_, _ = moderator.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: roomID, Name: fmt.Sprint("name", random.Uint32())})
	case 12:
		// A demotion revokes the clerk's concurrent invites.
		request := selectRandom(random, []*pb.SetPowerLevelRequest{
			{UserId: invitee.userID, Level: random.Int64N(20)}, {UserId: m.moderators[1].userID}, {UserId: m.moderators[1].userID, Level: moderatorLevel},
		})
		request.RoomId = roomID
		_, _ = m.moderators[0].Rooms.SetPowerLevel(ctx, request)
	default:
		_ = selectRandom(random, m.backends).readFor(2 * hallRequestTimeout) // A refusal recurs in verifyBackends.
	}
}

func (m *roomListModel) verifyLists(mayRing bool) error {
	for _, roomID := range m.roomIDs {
		room, err := m.moderators[0].Rooms.GetRoom(m.Context(), &pb.GetRoomRequest{RoomId: roomID})
		if err != nil {
			return err
		}
		for _, user := range slices.Concat(m.invitees, m.moderators[1:]) {
			var membership pb.RoomMembership
			if index := slices.IndexFunc(room.Members, func(member *pb.RoomMember) bool { return member.UserId == user.userID }); index >= 0 {
				membership = room.Members[index].Membership
			}
			var actual client.MyRoom
			listed, err := user.getList()
			if index := slices.IndexFunc(listed, func(room client.MyRoom) bool { return room.ID == roomID }); index >= 0 {
				actual = listed[index]
			}
			if mayRing {
				actual.Ring = client.Ring{}
			}
			isCorrect := actual == client.MyRoom{}
			switch membership {
			case pb.RoomMembership_ROOM_MEMBERSHIP_JOIN:
				isCorrect = actual == client.MyRoom{ID: roomID, Name: room.Name, Level: room.PowerLevels.Users[user.userID]}
			case pb.RoomMembership_ROOM_MEMBERSHIP_INVITE:
				isCorrect = actual.InviterID != "" && actual.Ring == client.Ring{} || isCorrect && m.isDeclinedOutside[[2]string{roomID, user.userID}]
			}
			if !isCorrect || err != nil {
				return fmt.Errorf("%s has %v in %s, and lists %+v with the error %w", user.userID, membership, roomID, actual, err)
			}
		}
	}
	return nil
}

// verifyRingDurations allows each ring its duration and a second for the stream.
func (m *roomListModel) verifyRingDurations() (failure error) {
	for _, user := range m.invitees {
		user.mutex.Lock()
		if limit := time.Duration(m.ringCounts[user]) * (modelRingDuration + time.Second); user.longestRing > limit {
			failure = errors.Join(failure, fmt.Errorf("%s was rung for %v without a pause, by %d rings", user.userID, user.longestRing, m.ringCounts[user]))
		}
		user.mutex.Unlock()
	}
	return failure
}

// verifyBackends accepts a refused cursor only from a server that has lost a disk in faults.
func (m *roomListModel) verifyBackends(faults []scenario.Fault) {
	for server, backend := range m.backends {
		err := backend.readFor(limits.ConvergenceTimeout)
		hasLostDisk := slices.ContainsFunc(faults, func(fault scenario.Fault) bool { return losesDisk(fault) && slices.Contains(fault.Servers, server) })
		if !hasLostDisk || connect.CodeOf(err) != connect.CodeNotFound || !strings.Contains(err.Error(), "restored") {
			m.requireNoError(errors.Join(err, backend.verifyHistory(m.earlierEvents[server])))
		}
	}
}

var roomListActions = []hallAction{{8, func(h *townHall, random *rand.Rand) { h.roomLists.runAction(random) }}}

// verifyFinalRoomLists must precede the checks that write events.
func verifyFinalRoomLists(h *townHall) {
	// A server whose clock is behind takes ring_until for later than it is, up to the limit of a ring.
	h.waitUntil(hallSettleTimeout, func() error { return h.roomLists.verifyLists(len(h.listSkewedServers()) > 0) })
	h.waitUntil(limits.MaxRingDuration, func() error { return h.roomLists.verifyLists(false) })
	h.roomLists.verifyBackends(h.faults)
	for _, user := range h.listUsers() {
		if d := user.getDevice(); d.GetState().Phase == client.Joined && user != h.residents[0] {
			h.requireNoError(h.verifyRoomState(d))
		}
	}
}

// TestRoomListSchedules has more actions for each fault than a town hall, and outages after which the rooms are unloaded.
func TestRoomListSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			options := Options{Seed: seed, ServerCount: 4, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip, MinimumRoomVersion: uint32(3 + seed%2), HasLowThresholds: seed%3 == 0}
			simulate(t, options, func(f *fixture) {
				f.createRoom()
				random := rand.New(rand.NewPCG(uint64(seed), 37))
				s, m := &sfuSchedule{outageSchedule: outageSchedule{f, random}}, newRoomListModel(f, 1)
				f.roomID = m.roomIDs[0]
				m.earlierEvents[serverA] = f.listEvents(serverA, creatorName)
				for range 3 {
					var actions sync.WaitGroup
					runActions := func() {
						for range 12 {
							own := rand.New(rand.NewPCG(random.Uint64(), 0))
							actions.Go(func() { m.runAction(own) })
							time.Sleep(s.drawDuration(0, 500*time.Millisecond))
						}
					}
					runActions()
					endFault := s.startFault()
					runActions()
					time.Sleep(selectRandom(random, []time.Duration{0, 0, 10 * time.Second, 90 * time.Second}))
					endFault()
					actions.Wait()
					time.Sleep(hallSettleTimeout)
					f.requireNoError(errors.Join(m.verifyLists(false), m.verifyRingDurations()))
				}
				m.verifyBackends(nil)
			})
		})
	}
}
