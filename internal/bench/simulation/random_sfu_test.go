package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/auth"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/sfu"
)

const (
	simulatedSFUURL = "https://sfu.example.test"
	// evictionLimit runs from the acknowledgement of a leave, while no fault is active.
	evictionLimit = time.Second
)

// simulatedSFU follows docs/api.md with the rosters of serverA. It never forgets a participant, so that it also sees a
// membership return after its eviction.
type simulatedSFU struct {
	fixture *fixture
	monitor *sfu.Monitor

	mutex        sync.Mutex // guards participants
	participants map[sfu.MembershipID]*sfuParticipant
}

type sfuParticipant struct {
	device *device
	// state is the last one, and eviction the first with sfu.Left.
	state, eviction sfu.State
}

func (f *fixture) startSFU() *simulatedSFU {
	services := f.newServerServices(serverA, auth.DeriveToken(f.Servers[serverA].identity.Secrets, auth.ScopeRoster))
	var err error
	changes := make(chan struct{}, 1)
	s := &simulatedSFU{fixture: f, participants: map[sfu.MembershipID]*sfuParticipant{}}
	s.monitor, err = sfu.NewMonitor(sfu.MonitorOptions{Admin: services.Admin, SFUURL: simulatedSFUURL, HandleChange: func(string) {
		select {
		case changes <- struct{}{}:
		default:
		}
	}})
	f.requireNoError(err)
	var tasks sync.WaitGroup
	tasks.Go(func() { s.monitor.Run(f.Context()) })
	tasks.Go(func() {
		// The sweep is slower than evictionLimit, so only HandleChange can meet that.
		for sweeps := time.Tick(3 * evictionLimit); f.Context().Err() == nil; s.updateStates() {
			select {
			case <-changes:
			case <-sweeps:
			case <-f.Context().Done():
			}
		}
	})
	f.Cleanup(func() {
		tasks.Wait()
		time.Sleep(limits.ConvergenceTimeout) // A request for the directory outlives its caller.
	})
	return s
}

func (s *simulatedSFU) updateStates() {
	s.mutex.Lock()
	ids := slices.Collect(maps.Keys(s.participants))
	s.mutex.Unlock()
	states := s.monitor.GetStates(s.fixture.Context(), s.fixture.roomID, ids)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, id := range ids {
		p := s.participants[id]
		if p.state = states[index]; p.state.Status == sfu.Left && p.eviction.Status != sfu.Left {
			p.eviction = p.state
		}
	}
}

// admitDevice takes a ticket of d through the SFU's checks. It may fail only for lack of an answer.
func (s *simulatedSFU) admitDevice(d *device, timeout time.Duration) error {
	f := s.fixture
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	issued, err := d.GetSFUTicket(ctx, simulatedSFUURL)
	if err != nil {
		return err
	}
	ticket, err := s.monitor.VerifyTicket(ctx, issued.Ticket)
	if err != nil && ctx.Err() != nil {
		return err
	}
	if err != nil || ticket.RoomID != f.roomID || ticket.MembershipID != issued.MembershipID || ticket.UserID != f.formatUserID(d.server, d.user) || ticket.DeviceID != d.id {
		f.Fatalf("the ticket of device %s is %+v, with the error %v", d.id, ticket, err)
	}
	state := s.monitor.WaitState(ctx, f.roomID, ticket.MembershipID)
	if state.Status == sfu.Unknown {
		return state.Cause
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.participants[ticket.MembershipID] == nil {
		s.participants[ticket.MembershipID] = &sfuParticipant{device: d, state: state}
		if state.Status == sfu.Left {
			s.participants[ticket.MembershipID].eviction = state
		}
	}
	return nil
}

// verifyParticipants checks that exactly the memberships that their devices no longer have were evicted, and that the
// others have their devices' right to send.
func (s *simulatedSFU) verifyParticipants() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, p := range s.participants {
		isInCall := p.device.GetMembershipID() == id && p.device.GetState().Phase != client.Ended
		switch {
		case isInCall && (p.eviction.Status == sfu.Left || p.state.Status != sfu.Listed):
			return fmt.Errorf("device %s is in the call, and has the state %+v after the eviction %+v", p.device.id, p.state, p.eviction)
		case isInCall && p.state.MaySend != p.device.GetStage().MaySend():
			return fmt.Errorf("device %s has the stage %+v, and the state %+v", p.device.id, p.device.GetStage(), p.state)
		case !isInCall && p.state.Status != sfu.Left:
			return fmt.Errorf("device %s has left, and has the state %+v", p.device.id, p.state)
		}
	}
	return nil
}

// sfuSchedule has members on three servers, of which serverA has three nodes.
type sfuSchedule struct {
	outageSchedule
	sfu     *simulatedSFU
	devices []*device
	// stage is nil for a room without one.
	stage rollcallv1connect.StageServiceClient
}

// startFault returns the function that ends it.
func (s *sfuSchedule) startFault() (endFault func()) {
	server := s.IntN(len(s.Servers))
	nodes := s.Servers[server].Nodes
	if server == serverA && s.IntN(3) > 0 {
		leaderIndex := max(s.findLeader(s.Context(), serverA, []int{0, 1, 2}), 0)
		nodes = nodes[leaderIndex : leaderIndex+1]
	}
	kind := s.IntN(3)
	s.Logf("%s: %s of %d nodes of server %d", time.Now().Format(time.TimeOnly), []string{"power loss", "pause", "cut"}[kind], len(nodes), server)
	for _, node := range nodes {
		switch kind {
		case 0:
			node.CutPower()
		case 1:
			s.requireNoError(node.Pause())
		default:
			for _, peer := range s.listNodes() {
				if !slices.Contains(nodes, peer) {
					s.Network.Cut(node.Name, peer.Name)
				}
			}
		}
	}
	return func() {
		s.Network.HealAll()
		for _, node := range nodes {
			s.requireNoError([]func() error{node.Start, node.Resume, func() error { return nil }}[kind]())
		}
	}
}

// runAction returns the error of a request that a fault may have kept from completing.
func (s *sfuSchedule) runAction() (err error) {
	ctx, cancel := context.WithTimeout(s.Context(), limits.RosterFreshness)
	defer cancel()
	if len(s.devices) < 4 || s.IntN(3) == 0 {
		joiner := s.startDevice(deviceOptions{server: s.IntN(len(s.Servers)), id: fmt.Sprint("u", s.Uint32())})
		s.devices = append(s.devices, joiner)
		return s.sfu.admitDevice(joiner, limits.RosterFreshness)
	}
	index := s.IntN(len(s.devices))
	target, owner := s.devices[index], s.newRoomClient(serverA, creatorName)
	userID := s.formatUserID(target.server, target.user)
	if s.stage != nil && s.IntN(2) == 0 {
		if s.IntN(2) == 0 {
			_, err = s.stage.GiveFloor(ctx, &pb.GiveFloorRequest{RoomId: s.roomID, UserId: userID})
		} else {
			_, err = s.stage.TakeFloor(ctx, &pb.TakeFloorRequest{RoomId: s.roomID})
		}
		return err
	}
	s.devices = slices.Delete(s.devices, index, index+1)
	switch s.IntN(4) {
	case 0:
		_, err = target.Leave(ctx)
	case 1:
		_, err = owner.BanUser(ctx, &pb.BanUserRequest{RoomId: s.roomID, UserId: userID})
	case 2:
		_, err = owner.KickUser(ctx, &pb.KickUserRequest{RoomId: s.roomID, UserId: userID})
	default:
		_, err = owner.RemoveFromCall(ctx, &pb.RemoveFromCallRequest{RoomId: s.roomID, UserId: userID})
	}
	return err
}

func TestSFUSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			options := Options{Seed: seed, ServerCount: 3, NodeCounts: []int{3}, RoundTrip: defaultRoundTrip, MinimumRoomVersion: uint32(3 + seed%2)}
			simulate(t, options, func(f *fixture) {
				f.createRoom()
				s := &sfuSchedule{outageSchedule: outageSchedule{f, rand.New(rand.NewPCG(uint64(seed), 38))}, sfu: f.startSFU()}
				if options.MinimumRoomVersion == 4 {
					s.stage = f.newServerServices(serverA, f.issueToken(serverA, creatorName)).Stage
					_, err := f.newRoomClient(serverA, creatorName).SetRoomSetting(f.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "send_level", Value: "50"})
					f.requireNoError(err)
				}
				for range 3 {
					for range 6 {
						f.requireNoError(s.runAction())
						time.Sleep(evictionLimit)
						f.requireNoError(s.sfu.verifyParticipants())
					}
					endFault := s.startFault()
					for range s.IntN(6) {
						_ = s.runAction()
						time.Sleep(s.drawDuration(0, limits.LeaseDelay))
					}
					endFault()
					// A hang-up that has timed out ends with its lease.
					time.Sleep(limits.GracePeriod + limits.LeaseDelay + limits.ConvergenceTimeout)
					for _, member := range s.devices {
						f.requireNoError(s.sfu.admitDevice(member, limits.RosterFreshness))
					}
					f.requireNoError(s.sfu.verifyParticipants())
				}
			})
		})
	}
}
