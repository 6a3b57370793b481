package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// moveRace is a call in which mover has just written the resume of its move.
type moveRace struct {
	*nodeFixture
	mover        *device
	messageCount atomic.Int32
}

func simulateMoveRace(t *testing.T, targetLatency time.Duration, test func(*moveRace)) {
	simulateSteering(t, func(f *nodeFixture) {
		r, resumed := &moveRace{nodeFixture: f}, make(chan struct{})
		var joinCount atomic.Int32
		r.mover = f.startDevice(deviceOptions{
			id: "mover", latency: 40 * time.Millisecond, onMessage: func(client.Message) { r.messageCount.Add(1) },
			onJoinSent: func() {
				if joinCount.Add(1) == 2 {
					for _, node := range f.nodes[1:] {
						f.Network.SetConditions("mover", node.Name, memnet.Conditions{Latency: targetLatency})
					}
					close(resumed)
				}
			},
		}).waitJoined()
		<-resumed
		test(r)
	})
}

func (r *moveRace) requireMoverStays() {
	r.Helper()
	members := append(slices.Clone(r.devices), r.mover)
	r.waitUntil(limits.ConvergenceTimeout, r.verifyCall(members...))
	time.Sleep(limits.LeaseDelay + limits.ConvergenceTimeout)
	r.requireNoError(r.verifyCall(members...)())
	r.requireSameMembership(r.mover)
}

var actionsDuringAMove = map[string]func(*moveRace){
	"update": func(r *moveRace) {
		data := []byte("updated")
		ctx, cancel := context.WithTimeout(r.Context(), limits.ConvergenceTimeout)
		defer cancel()
		_, err := r.mover.Update(ctx, true, data)
		r.requireNoError(err)
		verifyEntry := func() error {
			if member, _ := r.devices[1].GetMember(r.mover.GetMembershipID()); !bytes.Equal(member.ApplicationData, data) {
				return fmt.Errorf("the entry has the data %q, expected %q", member.ApplicationData, data)
			}
			return nil
		}
		r.waitUntil(time.Second, verifyEntry)
		r.requireThroughout(limits.HandshakeSpacing, verifyEntry)
		r.requireMoverStays()
	},
	"hang-up": func(r *moveRace) {
		r.mover.hangUp()
		r.waitUntil(2*time.Second, r.verifyCall(r.devices...))
		r.requireThroughout(limits.HandshakeSpacing, r.verifyCall(r.devices...))
	},
	"kick": func(r *moveRace) {
		_, err := r.newRoomClient(serverA, creatorName).KickUser(r.Context(), &pb.KickUserRequest{RoomId: r.roomID, UserId: r.formatUserID(serverA, "mover")})
		r.requireNoError(err)
		denial := client.Denial{Cause: pb.DenialCause_DENIAL_CAUSE_KICKED, ModeratorID: r.formatUserID(serverA, creatorName)}
		r.waitUntil(limits.ConvergenceTimeout, r.mover.verifyRemoved(pb.LeaveReason_LEAVE_REASON_REMOVED_FROM_ROOM, denial))
		r.requireThroughout(limits.HandshakeSpacing, r.verifyCall(r.devices...))
	},
	"another member's hang-up": func(r *moveRace) {
		leaver := r.devices[1]
		leaver.hangUp()
		r.devices = slices.Delete(r.devices, 1, 2)
		r.requireMoverStays()
		r.requireNoError(leaver.verifyLockout(r.mover))
	},
	"another member's join": func(r *moveRace) {
		r.devices = append(r.devices, r.joinNode(1, "joiner"))
		r.requireMoverStays()
	},
	"message": func(r *moveRace) {
		results, err := r.devices[1].SendMessage(r.Context(), []byte("text"), r.mover.GetMembershipID())
		r.requireNoError(err)
		r.requireMoverStays()
		if count := r.messageCount.Load(); results[0].Status != client.MessageDelivered || count != 1 {
			r.Errorf("the message has the status %q and arrived %d times, expected one delivery", results[0].Status, count)
		}
	},
}

// The source's latency is 40 ms, so an action commits before the resume, in its batch, or after it.
func TestActionsRaceWithAMove(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const targetLatency = 200 * time.Millisecond
	for name, runAction := range actionsDuringAMove {
		for _, lead := range []time.Duration{100 * time.Millisecond, 40 * time.Millisecond, 0} {
			t.Run(fmt.Sprintf("%s/lead=%v", name, lead), func(t *testing.T) {
				simulateMoveRace(t, targetLatency, func(r *moveRace) {
					time.Sleep(targetLatency - lead)
					runAction(r)
				})
			})
		}
	}
}

func (r *moveRace) cutOffTargets(duration time.Duration) {
	for _, node := range r.nodes[1:] {
		r.Network.Cut(r.mover.hostName, node.Name)
	}
	time.Sleep(duration)
	r.Network.HealAll()
}

// P6: the resume or its answer is in time for the target's edge, too late for it, or too late for the device.
func TestLateResumeOfAMoveCostsNoMembership(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	const targetLatency = 40 * time.Millisecond
	for name, delayMove := range map[string]func(*moveRace, time.Duration){
		"paused followers": func(r *moveRace, delay time.Duration) { r.pauseNodes(delay, r.nodes[1:]...) },
		"paused leader":    func(r *moveRace, delay time.Duration) { r.pauseNodes(delay, r.nodes[0]) },
		"late resume":      (*moveRace).cutOffTargets,
		"late answer": func(r *moveRace, delay time.Duration) {
			time.Sleep(targetLatency + time.Millisecond)
			r.cutOffTargets(delay)
		},
	} {
		for _, delay := range []time.Duration{time.Second, 3 * time.Second, 7 * time.Second} {
			t.Run(fmt.Sprintf("%s/%v", name, delay), func(t *testing.T) {
				simulateMoveRace(t, targetLatency, func(r *moveRace) {
					delayMove(r, delay)
					r.requireMoverStays()
				})
			})
		}
	}
}
