package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// noticeFixture has a public room "Budget" of chair on serverA, and ann on serverC, whose server is not in that room.
type noticeFixture struct {
	*fixture
	chair, ann *listUser
}

func simulateNotices(t *testing.T, seed int64, test func(noticeFixture)) {
	simulate(t, Options{Seed: seed, ServerCount: 4, RoundTrip: defaultRoundTrip}, func(base *fixture) {
		f := noticeFixture{base, base.newListUser(serverA, creatorName), base.newListUser(serverC, "ann")}
		f.roomID = f.createPublicRoom()
		f.newListUser(serverC, "bob").createRoom("") // A server without any record does not restore itself.
		test(f)
	})
}

func (f noticeFixture) createPublicRoom() string {
	response, err := f.chair.Rooms.CreateRoom(f.Context(), &pb.CreateRoomRequest{Name: "Budget", JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
	f.requireNoError(err)
	return response.RoomId
}

func (f noticeFixture) declineInvitation(roomID string) {
	f.Helper()
	_, err := f.ann.MyRooms.DeclineInvitation(f.Context(), &pb.DeclineInvitationRequest{RoomId: roomID})
	f.requireNoError(err)
}

func (f noticeFixture) eraseUser(user *listUser) {
	f.Helper()
	_, err := f.newOperatorClient(user.server).EraseUser(f.Context(), &pb.EraseUserRequest{UserId: user.userID})
	f.requireNoError(err)
}

// enterRoom makes the server of ann fetch a room for another user.
func (f noticeFixture) enterRoom(roomID string) error {
	ctx, cancel := context.WithTimeout(f.Context(), 2*hallRequestTimeout)
	defer cancel()
	_, err := f.newRoomClient(serverC, "neighbour").JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: roomID})
	return err
}

func (f noticeFixture) healNetwork() {
	f.Network.HealAll()
	time.Sleep(2 * limits.ConvergenceTimeout)
}

func (f noticeFixture) requireExportCount(server int, user *listUser, expectedCount int) {
	f.Helper()
	page, err := f.newOperatorClient(server).ListUserEvents(f.Context(), &pb.ListUserEventsRequest{UserId: user.userID})
	if f.requireNoError(err); len(page.Notices) != expectedCount {
		f.Errorf("server %d exports %v, expected %d notices", server, page.Notices, expectedCount)
	}
}

// Each room has one invite, so a room's ID stands for it. The rule is that a closed invitation is never listed again, and an open one is.
func TestClosedNoticeSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			simulateNotices(t, seed, func(f noticeFixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 41))
				var open []client.MyRoom
				var closedIDs []string
				inviteAnn := func() { open = append(open, f.chair.inviteUser(f.createPublicRoom(), "Budget", f.ann)) }
				closeOpen := func(index int) {
					closedIDs, open = append(closedIDs, open[index].ID), slices.Delete(open, index, index+1)
				}
				verifyClosed := func() error {
					listed, _ := f.ann.getList()
					if index := slices.IndexFunc(listed, func(room client.MyRoom) bool { return slices.Contains(closedIDs, room.ID) }); index >= 0 {
						return fmt.Errorf("the closed invitation %+v is listed again", listed[index])
					}
					return nil
				}
				for range 4 {
					inviteAnn()
					inviteAnn()
					f.waitUntil(limits.ConvergenceTimeout, f.ann.verifyList(open...))
					f.requireNoError(f.Servers[serverC].CopyData(0))
					if random.IntN(4) > 0 {
						f.cutServer(serverA)
					}
					if index := random.IntN(len(open)); random.IntN(3) > 0 {
						f.declineInvitation(open[index].ID)
						closeOpen(index)
					} else {
						for f.eraseUser(f.ann); len(open) > 0; {
							closeOpen(0)
						}
					}
					inviteAnn()
					f.waitUntil(time.Second, verifyClosed)
					for _, step := range random.Perm(4) {
						switch step {
						case 0:
							f.healNetwork() // The invite of the cut reaches the mirrors before any disk loss.
							f.restartServer(serverA, selectRandom(random, []func(*Server) error{nil, (*Server).WipeData}))
						case 1:
							_ = f.enterRoom(selectRandom(random, closedIDs)) // It fails during the cut.
						case 2:
							f.restartServer(serverC, selectRandom(random, []func(*Server) error{nil, restoreFirstCopy, (*Server).WipeData}))
						default:
							f.restartServer(serverA, nil)
						}
						f.requireThroughout(limits.ConvergenceTimeout, verifyClosed)
					}
					f.healNetwork()
					f.requireNoError(errors.Join(f.enterRoom(closedIDs[len(closedIDs)-1]), verifyClosed()))
					f.requireThroughout(time.Second, f.ann.verifyList(open...))
				}
			})
		})
	}
}

func TestRingFollowsADeclineThatMissedTheRoom(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		invitation := f.chair.inviteUser(f.roomID, "Budget", f.ann)
		f.ann.awaitList(invitation)
		f.cutServer(serverA)
		f.declineInvitation(f.roomID)
		f.healNetwork()
		f.ann.awaitList(f.chair.startRing(invitation, f.ann, 5*time.Second))
		f.waitUntil(6*time.Second, f.ann.verifyList())
		f.ann.awaitList(f.chair.startRing(invitation, f.ann, time.Minute))
		f.chair.withdrawInvite(f.roomID, f.ann)
		f.ann.awaitList()
	})
}

func TestDeclinedRingStaysSilentAfterADiskLoss(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		f.chair.addMember(f.roomID, f.ann)
		joined := client.MyRoom{ID: f.roomID, Name: "Budget", Level: moderatorLevel}
		f.ann.awaitList(f.chair.startRing(joined, f.ann, limits.MaxRingDuration))
		f.declineInvitation(f.roomID)
		f.restartServer(serverC, (*Server).WipeData)
		f.healNetwork()
		f.newListUser(serverC, "ann").awaitList(joined)
	})
}

func TestErasureCoversRingsOfACallerAndDeclinedInvitations(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		invitation := f.chair.inviteUser(f.roomID, "Budget", f.ann)
		f.ann.awaitList(f.chair.startRing(invitation, f.ann, time.Minute))
		f.eraseUser(f.chair)
		f.ann.awaitList(invitation)
		f.requireExportCount(serverA, f.ann, 1)
		f.cutServer(serverA)
		f.declineInvitation(f.roomID)
		f.eraseUser(f.ann)
		f.healNetwork()
		f.requireExportCount(serverA, f.ann, 0)
		f.requireExportCount(serverC, f.ann, 0)
	})
}

func TestRepetitionOfAnUnsavedErasureCoversALaterInvitation(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		f.cutServer(serverC)
		f.eraseUser(f.ann)
		f.healNetwork()
		f.ann.awaitList(f.chair.inviteUser(f.roomID, "Budget", f.ann))
		f.eraseUser(f.ann)
		f.ann.awaitList()
	})
}

func TestInvitationEndsAfterItsServerHasLeft(t *testing.T) {
	t.Parallel()
	leaveRoom := func(f noticeFixture, clerk *listUser) {
		_, err := clerk.Rooms.LeaveRoom(f.Context(), &pb.LeaveRoomRequest{RoomId: f.roomID})
		f.requireNoError(err)
	}
	for name, endInvite := range map[string]func(f noticeFixture, clerk *listUser){
		"concurrent demotion": func(f noticeFixture, clerk *listUser) {
			f.chair.addMember(f.roomID, f.newListUser(serverD, "deputy")) // Its server gets the invite before the demotion.
			f.cutServer(serverA)
			f.demoteUser(clerk)
			f.ann.awaitList(clerk.inviteUser(f.roomID, "Budget", f.ann))
			leaveRoom(f, clerk)
			time.Sleep(time.Second)
			f.stopServers(serverB)
		},
		"withdrawal before that of another server's invite": func(f noticeFixture, clerk *listUser) {
			deputy := f.newListUser(serverD, "deputy")
			f.chair.addMember(f.roomID, deputy)
			for _, inviter := range []*listUser{clerk, deputy} {
				f.ann.awaitList(inviter.inviteUser(f.roomID, "Budget", f.ann))
				leaveRoom(f, inviter)
				time.Sleep(time.Second)
				if inviter == clerk {
					f.stopServers(serverB)
				}
				f.chair.withdrawInvite(f.roomID, f.ann)
				f.ann.awaitList()
			}
		},
		"withdrawal that arrives first": func(f noticeFixture, clerk *listUser) {
			f.cutServer(serverC)
			clerk.inviteUser(f.roomID, "Budget", f.ann)
			leaveRoom(f, clerk)
			time.Sleep(time.Second)
			f.Servers[serverB].CutPower()
			f.chair.withdrawInvite(f.roomID, f.ann)
			f.healNetwork()
			f.stopServers(serverA) // The inviter's server cannot learn of the withdrawal.
			f.requireNoError(f.Servers[serverB].Start())
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNotices(t, 0, func(f noticeFixture) {
				clerk := f.newListUser(serverB, "clerk")
				f.chair.addMember(f.roomID, clerk)
				endInvite(f, clerk)
				f.healNetwork()
				f.requireThroughout(limits.ConvergenceTimeout, f.ann.verifyList())
			})
		})
	}
}

func (f noticeFixture) demoteUser(user *listUser) {
	_, err := f.chair.Rooms.SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: user.userID})
	f.requireNoError(err)
}

func TestRevokedWithdrawalHidesNoInvitation(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		clerk := f.newListUser(serverB, "clerk")
		f.chair.addMember(f.roomID, clerk)
		invitation := f.chair.inviteUser(f.roomID, "Budget", f.ann)
		time.Sleep(time.Second)
		f.cutServer(serverA)
		f.demoteUser(clerk)
		clerk.withdrawInvite(f.roomID, f.ann)
		f.ann.awaitList()
		f.healNetwork()
		f.ann.awaitList(invitation)
	})
}

// The wall clocks would give the opposite order.
// The inviter's server reaches its other peers throughout, and they have its log.
func TestErasureCoversAnUndeliveredInvitationThatWasRestored(t *testing.T) {
	t.Parallel()
	for name, changeDisk := range map[string]func(*Server) error{"wipe": (*Server).WipeData, "snapshot": restoreFirstCopy} {
		t.Run(name, func(t *testing.T) {
			simulateNotices(t, 0, func(f noticeFixture) {
				laterRoomID := f.createPublicRoom()
				f.requireNoError(f.Servers[serverA].CopyData(0))
				f.cutServer(serverC)
				f.chair.inviteUser(f.roomID, "Budget", f.ann)
				time.Sleep(time.Minute)
				f.eraseUser(f.ann)
				later := f.chair.inviteUser(laterRoomID, "Budget", f.ann)
				time.Sleep(time.Second)
				f.restartServer(serverA, changeDisk)
				f.healNetwork()
				f.requireThroughout(time.Second, f.ann.verifyList(later))
			})
		})
	}
}

func TestErasureCoversOnlyTheEarlierOfTwoUndeliveredInvitations(t *testing.T) {
	simulateNotices(t, 0, func(f noticeFixture) {
		laterRoomID := f.createPublicRoom()
		f.cutServer(serverA)
		f.requireNoError(f.Servers[serverA].SetClockOffset(time.Hour))
		f.chair.inviteUser(f.roomID, "Budget", f.ann)
		time.Sleep(time.Minute)
		f.eraseUser(f.ann)
		f.requireNoError(f.Servers[serverA].SetClockOffset(-time.Hour))
		f.chair.inviteUser(laterRoomID, "Budget", f.ann)
		time.Sleep(time.Minute)
		f.healNetwork()
		if listed, _ := f.ann.getList(); len(listed) != 1 {
			f.Errorf("the list is %+v, expected only the later invitation", listed)
		}
		for _, server := range []int{serverA, serverC} {
			exported, err := f.newOperatorClient(server).ListUserEvents(f.Context(), &pb.ListUserEventsRequest{UserId: f.ann.userID})
			if f.requireNoError(err); len(exported.Notices) != 1 || exported.Notices[0].RoomId != laterRoomID {
				f.Errorf("server %d stores %v, expected only the later invitation", server, exported.Notices)
			}
		}
		status, err := f.newOperatorClient(serverC).GetErasure(f.Context(), &pb.GetErasureRequest{UserId: f.ann.userID})
		if f.requireNoError(err); len(status.UnconfirmedServers) > 0 {
			f.Errorf("the erasure has the status %v, expected every confirmation", status)
		}
	})
}
