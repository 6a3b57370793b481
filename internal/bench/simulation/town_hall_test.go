package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A town hall is a public room with a stage that runs beside the small calls of a random scenario, under its faults. Two moderators on
// different servers and the residents take random actions, and every device that can encrypt sends frames to all others.

const (
	hallActionInterval, hallFrameInterval, hallRequestTimeout = 2 * time.Second, 500 * time.Millisecond, 5 * time.Second
	// hallRejoinDelay is the time from the end of a user's call to its next join.
	hallRejoinDelay = 2 * time.Second
	// hallSettleTimeout is the catch-up allowance and P3's limit.
	hallSettleTimeout = 20 * time.Second
)

// hallAction runs on a goroutine of its own, and may fail because of a fault.
type hallAction struct {
	weight int
	run    func(h *townHall, random *rand.Rand)
}

// Each feature has its actions, and its checks after the faults, in a file of its own.
var (
	hallActions     = slices.Concat(stageActions, guestActions, roomListActions, operatorActions, memberActions)
	hallFinalChecks = []func(*townHall){verifyFinalRoomLists, verifyFinalParticipants, verifyFinalGuests, verifyFinalRemovals, verifyFinalStage, verifyFinalParticipants}
)

func TestTownHallSchedules(t *testing.T) { simulateTownHalls(t, SingleDisk) }

func TestTownHallNodeSchedules(t *testing.T) { simulateTownHalls(t, SeveralNodes) }

func TestTownHallOutageSchedules(t *testing.T) {
	simulateTownHalls(t, CrashLoops, Snapshots, ShortPauses, LongOutage)
}

// getReducedSeedCount returns at most 4 without the flag -seed-count.
func getReducedSeedCount() int64 {
	count := min(*seedCount, 4)
	flag.Visit(func(set *flag.Flag) {
		if set.Name == "seed-count" {
			count = *seedCount
		}
	})
	return count
}

// simulateTownHalls assigns the seeds round-robin to profiles.
func simulateTownHalls(t *testing.T, profiles ...Profile) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+getReducedSeedCount(); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, profiles[seed%int64(len(profiles))])
			AddDeviceNodes(s)
			simulateTownHall(t, s, nil, func(h *townHall, report *check.Report) {
				if report.Checks[check.P9] == 0 {
					h.Error("no frame of the hall was judged")
				}
				for _, example := range report.Examples {
					h.Errorf("%s at %.3f s: %s\n%s", example.Rule, example.AtS, example.Message, strings.Join(example.Timeline, "\n"))
				}
				for _, verify := range hallFinalChecks {
					verify(h)
				}
			})
		})
	}
}

type townHall struct {
	*fixture
	// moderators begins with the creator. The first of residents ignores the stage.
	moderators, residents []*hallUser
	timeline              *check.Timeline
	stage                 *check.Stage
	guests                hallGuests
	removals              hallRemovals
	members               hallMembers
	roomLists             *roomListModel
	faults                []scenario.Fault
	// ctx ends with the hall's devices.
	ctx context.Context
}

// hallUser keeps one device in the call, and joins again whenever its call ends.
type hallUser struct {
	deviceOptions
	userID   string
	services *client.Services

	mutex   sync.Mutex // guards the fields below
	current *device
	// joinCount names the host of each device.
	joinCount int
}

// getDevice returns nil before the first join.
func (u *hallUser) getDevice() *device {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.current
}

func (u *hallUser) formatHostName(joinCount int) string { return fmt.Sprint(u.id, "-", joinCount) }

func (u *hallUser) formatNextHostName() string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.formatHostName(u.joinCount + 1)
}

// simulateTownHall calls verify once the faults of s are over. filterFrame is nil, or applies to every honest device.
func simulateTownHall(t *testing.T, s *scenario.Scenario, filterFrame func(*pb.ServerFrame) bool, verify func(*townHall, *check.Report)) {
	s.CallGroups = s.CallGroups[len(s.CallGroups)-1:]
	simulate(t, Options{Seed: s.Seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts, Scenario: s}, func(f *fixture) {
		defer func() {
			if f.Failed() {
				f.Log(FormatScenario(s))
			}
		}()
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		h, random := &townHall{fixture: f, ctx: ctx}, rand.New(rand.NewPCG(uint64(s.Seed), 0x57a9e))
		defer func() { cancel(); h.guests.visits.Wait() }()
		h.openHall(random, filterFrame)
		for _, user := range h.listUsers() {
			goroutines.Go(func() { h.attendCall(user) })
		}
		h.waitUntil(hallSettleTimeout, h.verifyAllJoined)
		h.roomLists, h.faults, h.members.sfu = newRoomListModel(f, len(f.Servers)), s.Faults, f.startSFU()

		var script sync.WaitGroup
		f.OnStart = func(timeline *check.Timeline) {
			h.timeline, h.stage = timeline, check.NewStage(timeline)
			script.Go(func() { h.playActions(s.Duration.ToDuration(), random) })
			script.Go(func() { h.sendFrames(s.Duration.ToDuration() + hallSettleTimeout) })
		}
		f.verifyScenario(s)
		script.Wait()
		time.Sleep(hallSettleTimeout)
		verify(h, h.stage.Finish())
	})
}

func (h *townHall) newUser(options deviceOptions) *hallUser {
	userID := h.formatUserID(options.server, options.id)
	options.profile, options.onMessage = getScheduledProfile(options.id), h.newMessageHandler(userID)
	h.members.profiles.Store(userID, options.profile)
	return &hallUser{deviceOptions: options, userID: userID, services: h.newUserServices(options.server, options.id)}
}

// newUserServices returns clients that know every node of server.
func (f *fixture) newUserServices(server int, user string) *client.Services {
	return f.newServerServices(server, f.issueToken(server, user))
}

func (h *townHall) openHall(random *rand.Rand, filterFrame func(*pb.ServerFrame) bool) {
	h.createRoom()
	h.moderators = []*hallUser{h.newUser(deviceOptions{server: serverA, id: creatorName}), h.newUser(deviceOptions{server: serverB, id: "deputy", prefersSummary: true, isListener: true})}
	rooms := h.moderators[0].services.Rooms
	_, err := h.moderators[1].services.Rooms.JoinRoom(h.ctx, &pb.JoinRoomRequest{RoomId: h.roomID})
	h.requireNoError(err)
	_, err = rooms.SetPowerLevel(h.ctx, &pb.SetPowerLevelRequest{RoomId: h.roomID, UserId: h.moderators[1].userID, Level: 50})
	h.requireNoError(err)
	h.setSetting("send_level", "50")
	h.setSetting("knock_when_locked", fmt.Sprint(random.IntN(3) > 0))
	for index := range len(h.Servers) + 2 {
		// Every server has a resident. The one who ignores the stage is on any of them.
		options := deviceOptions{server: index % len(h.Servers), id: fmt.Sprint("resident", index), isListener: true, prefersSummary: random.IntN(2) == 0, filterFrame: filterFrame}
		if index == 0 {
			options = newIntruderOptions(random.IntN(len(h.Servers)), options.id)
		} else if index == len(h.Servers) {
			options.isListener = false
		}
		options.nodeIndex = random.IntN(len(h.Servers[options.server].Nodes))
		h.residents = append(h.residents, h.newUser(options))
	}
}

func (h *townHall) listUsers() []*hallUser { return slices.Concat(h.moderators, h.residents) }

func (h *townHall) verifyAllJoined() error {
	for _, user := range h.listUsers() {
		if d := user.getDevice(); d == nil || d.GetState().Phase != client.Joined || d.GetRosterSize().MemberCount < len(h.moderators)+len(h.residents) {
			return fmt.Errorf("%s is not in the call with everyone else", user.userID)
		}
	}
	return nil
}

// attendCall knocks after a join that a lock has refused.
func (h *townHall) attendCall(user *hallUser) {
	for h.ctx.Err() == nil {
		user.mutex.Lock()
		options := user.deviceOptions
		user.joinCount++
		options.hostName = user.formatHostName(user.joinCount)
		d := h.startDevice(options)
		user.current = d
		user.mutex.Unlock()
		if _, err := d.WaitJoined(h.ctx); err == nil {
			h.followStage(d)
		} else if getDenialCause(err) == pb.DenialCause_DENIAL_CAUSE_MUST_KNOCK {
			_ = user.services.WaitForAdmission(h.ctx, h.roomID, nil) // The next join has the result.
		}
		d.Close()
		time.Sleep(hallRejoinDelay)
	}
}

// followStage prepares and speaks whenever the role of d permits it, until its call ends.
func (h *townHall) followStage(d *device) {
	for stage := range d.WatchStage(h.ctx) {
		if stage.MaySend() {
			_ = d.StartSpeaking(h.ctx) // It fails if the role changes again.
		} else if stage.Role == pb.StageRole_STAGE_ROLE_NEXT {
			_ = d.PrepareToSpeak(h.ctx)
		}
	}
}

func (h *townHall) playActions(duration time.Duration, random *rand.Rand) {
	var weighted []hallAction
	for _, action := range hallActions {
		weighted = append(weighted, slices.Repeat([]hallAction{action}, action.weight)...)
	}
	var running sync.WaitGroup
	defer running.Wait()
	for h.Clock.GetElapsed() < duration {
		action, own := selectRandom(random, weighted), rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() { action.run(h, own) })
		time.Sleep(time.Duration(random.ExpFloat64() * float64(hallActionInterval)))
	}
}

func selectRandom[Value any](random *rand.Rand, values []Value) Value {
	return values[random.IntN(len(values))]
}

// sendFrames hands the frames of each resident and guest to every other honest device, across every partition.
func (h *townHall) sendFrames(duration time.Duration) {
	for ; h.Clock.GetElapsed() < duration; time.Sleep(hallFrameInterval) {
		var devices []*device
		for _, user := range h.listUsers() {
			devices = append(devices, user.getDevice())
		}
		devices = append(devices, h.listJoinedGuests()...)
		for _, sender := range devices[len(h.moderators):] {
			sentAt := h.Clock.GetElapsed()
			frame, err := sender.Encrypt(nil)
			for _, receiver := range devices {
				if err == nil && receiver != sender && receiver.id != h.residents[0].id {
					h.receiveFrame(receiver, frame, check.StageFrame{SenderUserID: h.getUserID(sender), ReceiverUserID: h.getUserID(receiver), ReceiverServer: receiver.server, SentAt: sentAt})
				}
			}
		}
	}
}
