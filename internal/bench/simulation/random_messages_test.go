package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// TestMessageSchedules adds a room to a random scenario. Under its faults, named members send sealed messages, and the owner
// changes levels and transfers the room.
func TestMessageSchedules(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+3)/4; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := GenerateScenario(seed, []Profile{SingleDisk, SeveralNodes, CoincidentActions}[seed%3])
			AddDeviceNodes(s)
			options := Options{Seed: seed, ServerCount: s.Servers.Count, NodeCounts: s.Servers.NodeCounts, EdgeCounts: s.Servers.EdgeCounts, Scenario: s}
			simulate(t, options, func(f *fixture) {
				schedule := startMessageSchedule(f, rand.New(rand.NewPCG(uint64(seed), 0x3e55a6e)))
				ctx, cancel := context.WithTimeout(f.Context(), s.Duration.ToDuration())
				defer cancel()
				var tasks sync.WaitGroup
				tasks.Go(func() { schedule.playActions(ctx, &tasks) })
				f.verifyScenario(s)
				tasks.Wait()
				schedule.verifyRecovery()
				schedule.verifyMessages()
			})
		})
	}
}

// messageSchedule has one user for each device. Only playActions uses random, and only one of its requests runs at a time.
type messageSchedule struct {
	*fixture
	random  *rand.Rand
	devices []*messageDevice
	// possibleOwners has the target of the last mirrored transfer, and those of the later attempts.
	possibleOwners []*messageDevice

	mutex sync.Mutex // guards sent
	sent  []*sentMessage
}

type sentMessage struct {
	text            string
	sender          *messageDevice
	isForModerators bool
	results         []client.MessageResult
	// moderators has the devices that were told of a moderator's level at any time while the message was sent.
	moderators map[*messageDevice]bool
}

func getScheduledProfile(deviceID string) event.Profile {
	kinds := [...]pb.MemberKind{pb.MemberKind_MEMBER_KIND_PERSON, pb.MemberKind_MEMBER_KIND_PERSON, pb.MemberKind_MEMBER_KIND_RECORDER, pb.MemberKind_MEMBER_KIND_CAPTIONER}
	return event.Profile{Name: "Zoë " + deviceID, Kind: kinds[deviceID[len(deviceID)-1]%4]}
}

func startMessageSchedule(f *fixture, random *rand.Rand) *messageSchedule {
	f.createRoom()
	options := []deviceOptions{{id: "member0", user: creatorName}}
	for index := 1; index < 6; index++ {
		server := random.IntN(len(f.Servers))
		options = append(options, deviceOptions{id: fmt.Sprint("member", index), server: server, nodeIndex: random.IntN(len(f.Servers[server].Nodes))})
		f.waitUntil(time.Minute, func() error {
			_, err := f.newRoomClient(server, options[index].id).JoinRoom(f.Context(), &pb.JoinRoomRequest{RoomId: f.roomID})
			return err
		})
	}
	for index := range options {
		options[index].profile = getScheduledProfile(options[index].id)
	}
	devices := f.joinMessageDevices(options...)
	return &messageSchedule{fixture: f, random: random, devices: devices, possibleOwners: devices[:1:1]}
}

func (s *messageSchedule) playActions(ctx context.Context, tasks *sync.WaitGroup) {
	requestSlot := make(chan struct{}, 1)
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(time.Duration(s.random.ExpFloat64() * float64(500*time.Millisecond)))
		sender, target, action := s.devices[s.random.IntN(len(s.devices))], s.devices[s.random.IntN(len(s.devices))], s.random.IntN(12)
		switch {
		case action < 9:
			tasks.Go(func() {
				s.sendMessage(&sentMessage{text: fmt.Sprint(index), sender: sender, isForModerators: action < 6}, target)
			})
		case len(requestSlot) == 0:
			requestSlot <- struct{}{}
			tasks.Go(func() {
				s.changeLevel(target, action == 11, int64(50*(action%2)))
				<-requestSlot
			})
		}
	}
}

// changeLevel makes one attempt, which a fault may refuse.
func (s *messageSchedule) changeLevel(target *messageDevice, isTransfer bool, level int64) {
	ctx, cancel := context.WithTimeout(s.Context(), 10*time.Second)
	defer cancel()
	index := slices.IndexFunc(s.devices, func(d *messageDevice) bool { return d.getRoomState().Owner == d.client.GetUserID() })
	if index < 0 || s.devices[index] == target {
		return
	}
	owner := s.devices[index]
	rooms := s.newRoomClient(owner.server, owner.user)
	if !isTransfer {
		_, _ = rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: s.roomID, UserId: target.client.GetUserID(), Level: level})
		return
	}
	s.possibleOwners = append(s.possibleOwners, target)
	response, err := rooms.TransferRoom(ctx, &pb.TransferRoomRequest{RoomId: s.roomID, UserId: target.client.GetUserID()})
	if receipt := response.GetReceipt(); err == nil && receipt.IsMirrored && len(receipt.EventId) > 0 {
		s.possibleOwners = []*messageDevice{target}
	}
}

func (d *messageDevice) getRoomState() client.RoomState {
	state, _ := d.GetRoom()
	return state
}

func (s *messageSchedule) sendMessage(message *sentMessage, target *messageDevice) {
	ctx, cancel := context.WithCancel(s.Context())
	var watchers sync.WaitGroup
	message.moderators = map[*messageDevice]bool{}
	for _, d := range s.devices {
		watchers.Go(func() {
			for state := range d.WatchRoom(ctx) {
				s.mutex.Lock()
				message.moderators[d] = message.moderators[d] || state.OwnLevel >= 50
				s.mutex.Unlock()
			}
		})
	}
	if message.isForModerators {
		message.results, _ = message.sender.SendToModerators(ctx, []byte(message.text))
	} else {
		message.results, _ = message.sender.SendMessage(ctx, []byte(message.text), target.GetMembershipID())
	}
	// A message can still be in transit.
	time.Sleep(30 * time.Second)
	cancel()
	watchers.Wait()
	appendLocked(&s.mutex, &s.sent, message)
}

// verifyRecovery requires one owner, and that each device reaches every other.
func (s *messageSchedule) verifyRecovery() {
	s.waitUntil(time.Minute, func() error {
		owner := s.devices[0].getRoomState().Owner
		for _, d := range s.devices {
			if state := d.GetState(); state.Phase != client.Joined || d.GetRosterSize().MemberCount != len(s.devices) || d.getRoomState().Owner != owner {
				return fmt.Errorf("device %s has the state %+v, %+v and the owner %s, expected %d members and %s", d.id, state, d.GetRosterSize(), d.getRoomState().Owner, len(s.devices), owner)
			}
		}
		if !slices.ContainsFunc(s.possibleOwners, func(d *messageDevice) bool { return d.client.GetUserID() == owner }) {
			return fmt.Errorf("the owner is %s, expected %s or the target of a later transfer", owner, s.possibleOwners[0].id)
		}
		return nil
	})
	for _, sender := range s.devices {
		for _, recipient := range s.devices {
			if recipient != sender {
				sender.requireStatuses("", statusesByDevice{recipient.id: client.MessageDelivered}, recipient.GetMembershipID())
			}
		}
	}
}

// verifyMessages compares what each device has received with what the senders were told.
func (s *messageSchedule) verifyMessages() {
	statusCounts := map[client.MessageStatus]int{}
	for _, message := range s.sent {
		for _, d := range s.devices {
			var status client.MessageStatus
			if index := slices.IndexFunc(message.results, func(result client.MessageResult) bool { return result.Member.DeviceID == d.id }); index >= 0 {
				status = message.results[index].Status
			}
			statusCounts[status]++
			d.mutex.Lock()
			copies := slices.DeleteFunc(slices.Clone(d.received), func(received client.Message) bool { return string(received.Data) != message.text })
			d.mutex.Unlock()
			if len(copies) == 0 && status != client.MessageDelivered {
				continue
			}
			if len(copies) != 1 || status != client.MessageDelivered && status != client.MessageUnconfirmed {
				s.Fatalf("device %s has %d copies of message %s, whose status is %q", d.id, len(copies), message.text, status)
			}
			sender := copies[0].Sender
			if sender.DeviceID != message.sender.id || (event.Profile{Name: sender.Name, Kind: sender.Kind}) != message.sender.profile || copies[0].IsForModerators != message.isForModerators {
				s.Errorf("device %s has received %+v, expected a message of %s", d.id, copies[0], message.sender.id)
			}
			if message.isForModerators && !message.moderators[d] {
				s.Errorf("device %s is no moderator, and has received message %s", d.id, message.text)
			}
		}
	}
	if s.Logf("statuses: %v", statusCounts); statusCounts[client.MessageDelivered] == 0 {
		s.Error("no message was delivered during the scenario")
	}
}
