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

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// outageSchedule is a public room of serverA, in which serverB has a moderator and the outages.
type outageSchedule struct {
	*fixture
	*rand.Rand
}

func simulateOutageSeeds(t *testing.T, serverCount int, run func(outageSchedule)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 4))
			roundTrip := []time.Duration{4 * time.Millisecond, defaultRoundTrip, 120 * time.Millisecond}[random.IntN(3)]
			simulate(t, Options{Seed: seed, ServerCount: serverCount, RoundTrip: roundTrip}, func(f *fixture) {
				f.createRoom()
				f.join(serverA, "a")
				f.join(serverB, "b")
				_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: f.formatUserID(serverB, "b"), Level: moderatorLevel})
				f.requireNoError(err)
				time.Sleep(limits.ConvergenceTimeout)
				run(outageSchedule{f, random})
			})
		})
	}
}

func (s outageSchedule) drawDuration(least, greatest time.Duration) time.Duration {
	return least + time.Duration(s.Int64N(int64(greatest-least)))
}

func (s outageSchedule) runPauses(count int) {
	for range count {
		s.pauseServer(serverB, s.drawDuration(limits.StallThreshold, 2500*time.Millisecond))
		time.Sleep(s.drawDuration(200*time.Millisecond, 1500*time.Millisecond))
	}
}

// retryRequest repeats request while it fails as unavailable, for at most P8's 10 s.
func (s outageSchedule) retryRequest(request func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(s.Context(), limits.ConvergenceTimeout)
	defer cancel()
	for err = request(ctx); connect.CodeOf(err) == connect.CodeUnavailable; err = request(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// drawDecision returns a write on serverA, and a later request to serverB whose answer depends on it.
func (s outageSchedule) drawDecision() (write func(), verify func() error) {
	owner, userID := s.newRoomClient(serverA, creatorName), s.formatUserID(serverB, "user")
	joinRoom := func(ctx context.Context) error {
		_, err := s.newRoomClient(serverB, "user").JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: s.roomID})
		return err
	}
	var remote *device
	switch s.IntN(5) {
	case 0:
		return func() { remote = s.join(serverA, "joiner") }, func() error {
			err := s.retryRequest(func(ctx context.Context) error {
				_, err := s.newRoomClient(serverB, "b").EndCall(ctx, &pb.EndCallRequest{RoomId: s.roomID})
				return err
			})
			time.Sleep(limits.ConvergenceTimeout)
			return errors.Join(err, remote.verifyRemoved(pb.LeaveReason_LEAVE_REASON_CALL_ENDED, client.Denial{})())
		}
	case 1:
		remote = s.join(serverA, "leaver")
		time.Sleep(time.Second)
		return func() { remote.hangUp() }, func() error {
			if deviceIDs := s.listWatchedDevices(serverB); slices.Contains(deviceIDs, "leaver") {
				return fmt.Errorf("a new stream adds the devices %v, expected no leaver", deviceIDs)
			}
			return nil
		}
	case 2:
		return func() {
				_, err := owner.BanUser(s.Context(), &pb.BanUserRequest{RoomId: s.roomID, UserId: userID})
				s.requireNoError(err)
			}, func() error {
				if err := s.retryRequest(joinRoom); connect.CodeOf(err) != connect.CodePermissionDenied {
					return fmt.Errorf("the banned user's join returned %v, expected %v", err, connect.CodePermissionDenied) //nolint:errorlint // err may be nil.
				}
				return nil
			}
	case 3:
		return func() { s.setJoinRule(pb.JoinRule_JOIN_RULE_INVITE) }, func() error {
			err := s.retryRequest(func(ctx context.Context) error {
				_, err := s.newRoomClient(serverB, "b").SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: s.roomID, JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC})
				return err
			})
			time.Sleep(limits.ConvergenceTimeout)
			return errors.Join(err, s.retryRequest(joinRoom))
		}
	}
	s.setJoinRule(pb.JoinRule_JOIN_RULE_INVITE)
	time.Sleep(time.Second)
	return func() {
		_, err := owner.InviteUser(s.Context(), &pb.InviteUserRequest{RoomId: s.roomID, UserId: userID})
		s.requireNoError(err)
	}, func() error { return s.retryRequest(joinRoom) }
}

func (s outageSchedule) setJoinRule(rule pb.JoinRule) {
	if _, err := s.newRoomClient(serverA, creatorName).SetJoinRule(s.Context(), &pb.SetJoinRuleRequest{RoomId: s.roomID, JoinRule: rule}); err != nil {
		s.Error(err)
	}
}

// A request to serverB sees what serverA has acknowledged during the last of a series of pauses.
func TestRepeatedPauseSchedules(t *testing.T) {
	simulateOutageSeeds(t, 5, func(s outageSchedule) {
		write, verify := s.drawDecision()
		s.runPauses(s.IntN(5))
		a, b := s.Servers[serverA], s.Servers[serverB]
		s.requireNoError(b.Pause())
		// The cuts keep the write from preceding the request, also by way of a third server.
		s.cutServer(serverB)
		time.Sleep(200 * time.Millisecond)
		endsAt := time.Now().Add(s.drawDuration(limits.StallThreshold, 2*time.Second))
		write()
		time.Sleep(time.Until(endsAt))
		if s.IntN(4) == 0 {
			a.Crash()
			s.requireNoError(a.Start())
		}
		s.requireNoError(b.Resume())
		defer time.AfterFunc(s.drawDuration(100*time.Millisecond, 400*time.Millisecond), s.Network.HealAll).Stop()
		s.requireNoError(verify())
	})
}

// A lock and its reversal are far apart in the queue of a slow link, and serverB may restart between them. P6: the device
// of a user who joined after the reversal, and before the lock arrived, keeps its membership or rejoins.
func TestLongBacklogSchedules(t *testing.T) {
	simulateOutageSeeds(t, 2, func(s outageSchedule) {
		const bytesPerSecond = 4000
		a, b := s.Servers[serverA], s.Servers[serverB]
		owner := s.newRoomClient(serverA, creatorName)
		var writers sync.WaitGroup
		defer writers.Wait()
		// An event takes about 125 ms on the link. Its receipt would wait for the mirror on the same link.
		queueEvents := func(count int) {
			for range count {
				request := &pb.SetRoomNameRequest{RoomId: s.roomID, Name: fmt.Sprint(s.Uint32(), strings.Repeat("n", 200))}
				writers.Go(func() { _, _ = owner.SetRoomName(s.Context(), request) })
				time.Sleep(20 * time.Millisecond)
			}
		}
		s.Network.SetConditions(a.Name, b.Name, memnet.Conditions{Latency: deviceLatency, BytesPerSecond: bytesPerSecond})
		queueEvents(60 + s.IntN(20))
		writers.Go(func() { s.setJoinRule(pb.JoinRule_JOIN_RULE_INVITE) })
		queueEvents(20 + s.IntN(120))
		writers.Go(func() { s.setJoinRule(pb.JoinRule_JOIN_RULE_PUBLIC) })
		time.Sleep(100 * time.Millisecond)
		invitee := s.startDevice(deviceOptions{server: serverB, id: "invitee"})
		for range s.IntN(3) {
			time.Sleep(s.drawDuration(2*time.Second, 15*time.Second))
			b.Crash()
			s.requireNoError(b.Start())
		}
		time.Sleep(s.drawDuration(10*time.Second, 40*time.Second))
		s.Network.SetConditions(a.Name, b.Name, memnet.Conditions{Latency: deviceLatency})
		// The bytes that the link has accepted still arrive at the old rate, so the allowance counts from the first event behind them.
		writers.Go(func() { _, _ = owner.SetRoomName(s.Context(), &pb.SetRoomNameRequest{RoomId: s.roomID, Name: "last"}) })
		s.waitUntil(time.Minute, func() error {
			room, err := s.newRoomClient(serverB, "b").GetRoom(s.Context(), &pb.GetRoomRequest{RoomId: s.roomID})
			if err == nil && room.Name != "last" {
				return errors.New("server B lacks the last event")
			}
			return err
		})
		time.Sleep(limits.ConvergenceTimeout)
		if deviceIDs, err := s.readRoster(invitee); !slices.Contains(deviceIDs, "invitee") {
			s.Errorf("the roster is %v with the error %v, and the invitee's memberships ended with %v", deviceIDs, err, invitee.getObservations().endReasons)
		}
	})
}
