package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// messageDevice is a listener with a summary roster that records its messages.
type messageDevice struct {
	*device
	received []client.Message // guarded by device.mutex
}

func (f *fixture) startMessageDevice(options deviceOptions) *messageDevice {
	d := &messageDevice{device: f.newDevice(options)}
	var err error
	d.Call, err = d.client.StartJoin(f.roomID, client.JoinOptions{PrefersSummary: true, OnMessage: func(message client.Message) { appendLocked(&d.mutex, &d.received, message) }})
	f.requireNoError(err)
	f.Cleanup(func() {
		d.host.Resume()
		d.Close()
	})
	return d
}

// joinMessageDevices returns once every server lists all of them.
func (f *fixture) joinMessageDevices(options ...deviceOptions) (devices []*messageDevice) {
	for _, described := range options {
		devices = append(devices, f.startMessageDevice(described))
	}
	f.waitUntil(time.Minute, func() error {
		if index := slices.IndexFunc(devices, func(d *messageDevice) bool { return d.GetRosterSize().MemberCount < len(devices) }); index >= 0 {
			return fmt.Errorf("device %s lists %d members, expected %d", devices[index].id, devices[index].GetRosterSize().MemberCount, len(devices))
		}
		return nil
	})
	return devices
}

func (d *messageDevice) listTexts() (texts []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, message := range d.received {
		texts = append(texts, fmt.Sprintf("%s %s %t", message.Sender.DeviceID, message.Data, message.IsForModerators))
	}
	return texts
}

func (d *messageDevice) requireTexts(expected ...string) {
	if d.fixture.Helper(); !slices.Equal(d.listTexts(), expected) {
		d.fixture.Fatalf("device %s has received %q, expected %q", d.id, d.listTexts(), expected)
	}
}

type statusesByDevice = map[string]client.MessageStatus

// requireStatuses sends text to the moderators if there are no recipientIDs.
func (d *messageDevice) requireStatuses(text string, expected statusesByDevice, recipientIDs ...client.MembershipID) {
	f := d.fixture
	f.Helper()
	var results []client.MessageResult
	var err error
	if len(recipientIDs) == 0 {
		results, err = d.SendToModerators(f.Context(), []byte(text))
	} else {
		results, err = d.SendMessage(f.Context(), []byte(text), recipientIDs...)
	}
	statuses := statusesByDevice{}
	for _, result := range results {
		statuses[result.Member.DeviceID] = result.Status
	}
	if err != nil || !maps.Equal(statuses, expected) {
		f.Errorf("message %q has the statuses %v and the error %v, expected %v", text, statuses, err, expected)
	}
}

func (f *fixture) setLevel(d *device, level int64) {
	_, err := f.newRoomClient(serverA, creatorName).SetPowerLevel(f.Context(), &pb.SetPowerLevelRequest{RoomId: f.roomID, UserId: d.client.GetUserID(), Level: level})
	f.requireNoError(err)
}

func TestMessagesReachOnlyTheirRecipients(t *testing.T) {
	for name, options := range map[string]Options{"one node": {}, "three nodes": {NodeCounts: []int{3, 3}}} {
		t.Run(name, func(t *testing.T) {
			options.ServerCount, options.RoundTrip = 2, defaultRoundTrip
			simulate(t, options, func(f *fixture) {
				f.createRoom()
				lastNode := len(f.Servers[serverA].Nodes) - 1
				devices := f.joinMessageDevices(
					deviceOptions{id: "chair", user: creatorName, nodeIndex: lastNode}, deviceOptions{id: "clerk", server: serverB},
					deviceOptions{id: "ann"}, deviceOptions{id: "bob", server: serverB, nodeIndex: lastNode})
				chair, clerk, ann, bob := devices[0], devices[1], devices[2], devices[3]
				unsupported := f.join(serverB, "unsupported")
				lobby, err := f.newDevice(deviceOptions{id: "lobby", user: creatorName, filterFrame: func(frame *pb.ServerFrame) bool {
					if slices.ContainsFunc(frame.Messages, func(message *pb.ServerMessage) bool { return message.GetMessageDelivery() != nil }) {
						f.Error("a moderator's lobby has got a delivery")
					}
					return true
				}}).client.OpenLobby(f.roomID, client.LobbyOptions{})
				f.requireNoError(err)
				defer lobby.Close()
				f.setLevel(clerk.device, 50)
				time.Sleep(time.Second)

				bob.requireStatuses("question", statusesByDevice{"chair": client.MessageDelivered, "clerk": client.MessageDelivered})
				ann.requireStatuses("note", statusesByDevice{"bob": client.MessageDelivered, "unsupported": client.MessageUnsupported, "": client.MessageAbsent},
					bob.GetMembershipID(), bob.GetMembershipID(), unsupported.GetMembershipID(), client.MembershipID{1})
				f.requireNoError(ann.client.PinIdentity(bob.client.GetUserID(), "bob", chair.client.GetIdentityKey()))
				f.requireNoError(ann.client.PinIdentity(chair.client.GetUserID(), "chair", chair.client.GetIdentityKey()))
				ann.requireStatuses("pinned", statusesByDevice{"bob": client.MessageRejected, "chair": client.MessageDelivered}, bob.GetMembershipID(), chair.GetMembershipID())
				bob.requireStatuses("contradicts the pin", statusesByDevice{"ann": client.MessageUnconfirmed}, ann.GetMembershipID())

				// The message is sealed for the clerk, and has not reached it at the demotion.
				f.Network.SetConditions("clerk", f.Servers[serverB].Nodes[0].Name, memnet.Conditions{Latency: time.Second})
				var sending sync.WaitGroup
				for index := range maxOpenDeliveryCount {
					sending.Go(func() { _, _ = ann.SendMessage(f.Context(), fmt.Append(nil, "filler", index), clerk.GetMembershipID()) })
					time.Sleep(100 * time.Millisecond)
				}
				sending.Go(func() {
					ann.requireStatuses("vote", statusesByDevice{"chair": client.MessageDelivered, "clerk": client.MessageUnconfirmed})
				})
				time.Sleep(200 * time.Millisecond)
				f.setLevel(clerk.device, 0)
				sending.Wait()
				bob.requireStatuses("later", statusesByDevice{"chair": client.MessageDelivered})

				chair.requireTexts("bob question true", "ann pinned false", "ann vote true", "bob later true")
				clerk.requireTexts("bob question true", "ann filler0 false", "ann filler1 false")
				bob.requireTexts("ann note false")
				ann.requireTexts()
			})
		})
	}
}

func TestSilencedMemberWritesOnlyToModerators(t *testing.T) {
	simulateStage(t, "50", func(f stageFixture) {
		devices := f.joinMessageDevices(deviceOptions{id: "chair", user: creatorName}, deviceOptions{id: "ann"}, deviceOptions{id: "heckler", server: serverB})
		chair, ann, heckler := devices[0], devices[1], devices[2]

		// The message is sealed before the silence, and reaches a server after it, like one of a modified client.
		f.Network.SetConditions("heckler", f.Servers[serverB].Nodes[0].Name, memnet.Conditions{Latency: time.Second})
		var sending sync.WaitGroup
		sending.Go(func() {
			heckler.requireStatuses("early", statusesByDevice{"ann": client.MessageUnconfirmed}, ann.GetMembershipID())
		})
		time.Sleep(1500 * time.Millisecond)
		f.requireNoError(f.setSilenced(f.chair, heckler.client.GetUserID(), true))
		sending.Wait()

		_, err := heckler.SendMessage(f.Context(), []byte("refused"), ann.GetMembershipID())
		if refusal, isRefusal := errors.AsType[*client.ServerError](err); !isRefusal || refusal.Code != pb.ErrorCode_ERROR_CODE_FORBIDDEN {
			f.Errorf("a message to a member has the error %v, expected FORBIDDEN", err)
		}
		heckler.requireStatuses("appeal", statusesByDevice{"chair": client.MessageDelivered})
		heckler.requireStatuses("named", statusesByDevice{"chair": client.MessageDelivered}, chair.GetMembershipID())
		ann.requireStatuses("note", statusesByDevice{"heckler": client.MessageDelivered}, heckler.GetMembershipID())
		f.requireNoError(f.setSilenced(f.chair, heckler.client.GetUserID(), false))
		heckler.requireStatuses("lifted", statusesByDevice{"ann": client.MessageDelivered}, ann.GetMembershipID())
		ann.requireTexts("heckler lifted false")
	})
}

// maxOpenDeliveryCount is that of MessageDelivery in device.proto.
const maxOpenDeliveryCount = 2

func TestServerCannotReplayOrAlterMessages(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		var recorded []*pb.SealedMessage
		devices := f.joinMessageDevices(deviceOptions{id: "ann"}, deviceOptions{id: "chair", user: creatorName, filterFrame: func(frame *pb.ServerFrame) bool {
			for _, message := range frame.Messages {
				if delivery := message.GetMessageDelivery(); len(delivery.GetMessages()) > 0 {
					sealed := delivery.Messages[0]
					recorded = append(recorded, sealed)
					delivery.Messages = slices.Concat([]*pb.SealedMessage{
						{Sender: sealed.Sender, Sequence: sealed.Sequence, IsForModerators: !sealed.IsForModerators, Ciphertext: sealed.Ciphertext},
						{Sender: sealed.Sender, Sequence: sealed.Sequence + 100, IsForModerators: sealed.IsForModerators, Ciphertext: sealed.Ciphertext},
						{}, sealed,
					}, recorded)
				}
			}
			return true
		}})
		for _, text := range []string{"yes", "no"} {
			devices[0].requireStatuses(text, statusesByDevice{"chair": client.MessageDelivered})
		}
		devices[1].requireTexts("ann yes true", "ann no true")
	})
}

func TestMessageLimits(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		devices := f.joinMessageDevices(deviceOptions{id: "ann"}, deviceOptions{id: "chair", user: creatorName})
		if _, err := devices[0].SendToModerators(f.Context(), make([]byte, limits.MaxMessageSize+1)); err == nil {
			f.Error("a message above the size limit was accepted")
		}
		var sending sync.WaitGroup
		var refusals []error
		for range 100 {
			sending.Go(func() {
				if _, err := devices[0].SendToModerators(f.Context(), make([]byte, limits.MaxMessageSize)); err != nil {
					appendLocked(&devices[0].mutex, &refusals, err)
				}
			})
		}
		sending.Wait()
		refusal, _ := errors.AsType[*client.ServerError](errors.Join(refusals...))
		if count := len(devices[1].listTexts()); count != 20 || len(refusals) != 80 || refusal.Code != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
			f.Errorf("%d messages arrived and %d were refused with %v, expected 20 and 80 with RATE_LIMITED", count, len(refusals), refusal)
		}
	})
}

// The sender stays just within both limits, and repeats each message four times for the recipients that send no receipt.
func TestRepetitionsLeaveTheRateOfNewMessagesAlone(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		options := []deviceOptions{{id: "sender"}, {id: "reader", server: serverB}}
		for index := range 5 {
			options = append(options, deviceOptions{id: fmt.Sprint("silent", index), server: serverB, filterFrame: func(frame *pb.ServerFrame) bool {
				for _, message := range frame.Messages {
					for _, sealed := range message.GetMessageDelivery().GetMessages() {
						clear(sealed.Ciphertext)
					}
				}
				return true
			}})
		}
		devices := f.joinMessageDevices(options...)
		var recipientIDs []client.MembershipID
		expected := statusesByDevice{}
		for _, d := range devices[1:] {
			recipientIDs, expected[d.id] = append(recipientIDs, d.GetMembershipID()), client.MessageUnconfirmed
		}
		expected["reader"] = client.MessageDelivered
		var sending sync.WaitGroup
		for index := range 300 {
			sending.Go(func() { devices[0].requireStatuses(fmt.Sprintf("%-1024d", index), expected, recipientIDs...) })
			time.Sleep(200 * time.Millisecond)
		}
		sending.Wait()
	})
}

// The servers' links and the chair's have 3.3 Mbit/s. A speaker joins while the votes fill them.
func TestVotesOfAHallArriveBehindKeys(t *testing.T) {
	slow.SkipIfShort(t)
	const residentCount, bytesPerSecond = 2000, 3_300_000 / 8
	simulateRoom(t, 3, func(f *fixture) {
		options := []deviceOptions{{id: "chair", user: creatorName}, {id: "tablet", user: creatorName}}
		for index := range residentCount {
			options = append(options, deviceOptions{id: fmt.Sprint("resident", index), server: index % 3})
		}
		devices := f.joinMessageDevices(options...)
		chair := devices[0]
		f.degradeLinks(serverA, memnet.Conditions{Latency: defaultRoundTrip / 2, BytesPerSecond: bytesPerSecond})
		f.Network.SetConditions("chair", f.Servers[serverA].Name, memnet.Conditions{Latency: 25 * time.Millisecond, BytesPerSecond: bytesPerSecond})
		measureFirstKey := func(id string) time.Duration {
			startedAt, speaker := time.Now(), f.join(serverB, id)
			for verifyMedia([]*device{speaker}, []*device{chair.device}) != nil && time.Since(startedAt) < time.Minute {
				time.Sleep(5 * time.Millisecond)
			}
			return time.Since(startedAt)
		}
		idleDelay := measureFirstKey("first")
		time.Sleep(5 * time.Second)

		var voting sync.WaitGroup
		startedAt := time.Now()
		for _, resident := range devices[2:] {
			voting.Go(func() {
				resident.requireStatuses("yes", statusesByDevice{"chair": client.MessageDelivered, "tablet": client.MessageDelivered})
			})
		}
		loadedDelay := measureFirstKey("second")
		earlyCount := len(chair.listTexts())
		voting.Wait()
		f.Logf("the votes took %v; a speaker's first key took %v before them, and %v with %d of them delivered", time.Since(startedAt), idleDelay, loadedDelay, earlyCount)
		if texts := chair.listTexts(); len(texts) != residentCount || len(slices.Compact(slices.Sorted(slices.Values(texts)))) != residentCount {
			f.Errorf("the chair has received %d votes, expected one of each of %d residents", len(texts), residentCount)
		}
		if earlyCount == residentCount {
			f.Error("the speaker's key has waited for all votes")
		}
	})
}
