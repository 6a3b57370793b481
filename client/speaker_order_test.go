package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// sendIntent is what the application's calls so far permit. An unmute counts from its call, unless it fails or a mute follows.
type sendIntent struct {
	mutex   sync.Mutex
	unmutes map[int]bool
	// isStopped is set from StopSpeaking to the next StartSpeaking, during which an Update is no unmute.
	isStopped bool
}

func (i *sendIntent) update(change func()) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	change()
}

// The seeds from 30 on add a stage, reconnections and rejoins.
func TestOnlyTheLatestCallTurnsSendingOn(t *testing.T) {
	for seed := range uint64(45) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				playOverlappingCalls(t, f, rand.New(rand.NewPCG(seed, 0)), seed >= 30)
			})
		})
	}
}

// forgeryCheck is an SFU that changes and repeats the frames of one sender. It remembers those that have played.
type forgeryCheck struct{ played []client.Frame }

func (c *forgeryCheck) attackFrames(t *testing.T, sender, receiver, bystander testDevice) {
	if frame, err := sender.Encrypt([]byte("frame")); err == nil {
		changed := slices.Clone(frame.Data)
		changed[len(c.played)%len(changed)] ^= 1
		for name, forged := range map[string]client.Frame{
			"another member's name": {Sender: bystander.GetMembershipID(), Data: frame.Data},
			"a changed bit":         {Sender: frame.Sender, Data: changed},
			"no encryption":         {Sender: frame.Sender, Data: []byte("a frame in the clear, longer than a tag")},
		} {
			if _, err := receiver.Decrypt(forged); err == nil {
				t.Errorf("a frame with %s plays", name)
			}
		}
		if _, err := receiver.Decrypt(frame); err == nil {
			c.played = append(c.played, frame)
		}
	}
	for _, frame := range c.played[max(len(c.played)-8, 0):] {
		if _, err := receiver.Decrypt(frame); err == nil {
			t.Error("a frame plays twice")
		}
	}
}

func playOverlappingCalls(t *testing.T, f *testFederation, random *rand.Rand, hasStage bool) {
	alice, carol := f.joinSender(0, "alice"), f.joinSender(0, "carol")
	giveFloor := func(device testDevice) {
		requireValue(f.moderator.Stage.GiveFloor(t.Context(), &pb.GiveFloorRequest{RoomId: f.roomID, UserId: device.client.GetUserID(), KeepsOthers: true}))
	}
	var toAlice, toBob forgeryCheck
	bob, dialer := f.joinListener(1, "bob", client.JoinOptions{})
	actions := []string{"start", "stop", "prepare", "send", "listen", "hand", "stall", "resume", "resume"}
	if hasStage {
		actions = append(actions, "start", "giveFloor", "giveFloor", "takeFloor", "reset", "outage")
		requireValue(f.moderator.Rooms.SetRoomSetting(t.Context(), &pb.SetRoomSettingRequest{RoomId: f.roomID, Name: "send_level", Value: "50"}))
		for _, device := range []testDevice{alice, carol, bob} {
			giveFloor(device)
		}
	}
	intent := sendIntent{unmutes: map[int]bool{}}
	engine := f.runLiveKitKeys(bob)
	engine.isSlow.Store(true)
	defer engine.isSlow.Store(false)
	var calls sync.WaitGroup
	var history []string
	for step := range 60 {
		ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{0, 5 * time.Millisecond, 20 * time.Second}[random.IntN(3)])
		defer cancel()
		action := actions[random.IntN(len(actions))]
		switch history = append(history, action); action {
		case "start":
			intent.update(func() { intent.unmutes[step], intent.isStopped = true, false })
			calls.Go(func() {
				if bob.StartSpeaking(ctx) != nil {
					intent.update(func() { delete(intent.unmutes, step) })
				}
			})
		case "stop":
			intent.update(func() { intent.unmutes, intent.isStopped = map[int]bool{}, true })
			bob.StopSpeaking()
		case "prepare":
			calls.Go(func() { _ = bob.PrepareToSpeak(ctx) })
		case "send":
			intent.update(func() {
				if !intent.isStopped {
					intent.unmutes[step] = true
				}
			})
			calls.Go(func() { _, _ = bob.Update(ctx, true, nil) })
		case "listen":
			intent.update(func() { clear(intent.unmutes) })
			calls.Go(func() { _, _ = bob.Update(ctx, false, nil) })
		case "hand":
			calls.Go(func() { _ = bob.RaiseHand(ctx) })
		case "giveFloor":
			giveFloor(bob)
		case "takeFloor":
			requireValue(f.moderator.Stage.TakeFloor(t.Context(), &pb.TakeFloorRequest{RoomId: f.roomID, UserId: bob.client.GetUserID()}))
		case "reset":
			dialer.host.Crash()
		case "outage":
			f.network.Cut("bob", f.Servers[1].Name)
			time.Sleep(25 * time.Second)
			f.network.HealAll()
		default:
			dialer.isStalled.Store(action == "stall")
		}
		delay := []time.Duration{0, 2 * time.Millisecond, 20 * time.Millisecond, 2 * time.Second}[random.IntN(4)]
		for range 4 {
			synctest.Wait()
			_, encryptErr := bob.Encrypt(nil)
			_, _, exportErr := bob.ExportTrackKey(1)
			canSend := engine.keys.CanSend()
			intent.update(func() {
				if len(intent.unmutes) == 0 && (encryptErr == nil || exportErr == nil || canSend) {
					t.Errorf("a muted device encrypts (%v), exports (%v) or lets LiveKit send (%v) after %v", encryptErr, exportErr, canSend, history)
				}
			})
			toAlice.attackFrames(t, bob, alice, carol)
			toBob.attackFrames(t, alice, bob, carol)
			time.Sleep(delay / 4)
		}
		if t.Failed() {
			break
		}
	}
	dialer.isStalled.Store(false)
	calls.Wait()
	time.Sleep(10 * time.Second)
	if hasStage {
		giveFloor(bob)
		time.Sleep(time.Second)
	}
	if len(toBob.played) == 0 {
		t.Error("no frame has played, so none was repeated")
	}
	requireSuccess(bob.StartSpeaking(t.Context()))
	time.Sleep(time.Second)
	requireError(t, passFrame(bob, alice), nil)
}

func TestPrepareToSpeakFollowsAnUpdateInFlight(t *testing.T) {
	for isSender, expected := range map[bool]error{false: client.ErrNotSpeaking, true: nil} {
		t.Run(fmt.Sprint("isSender=", isSender), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				alice := f.joinSender(0, "alice")
				bob, _ := f.joinListener(1, "bob", client.JoinOptions{IsSender: !isSender})
				go func() { _, _ = bob.Update(t.Context(), isSender, nil) }()
				synctest.Wait()
				requireSuccess(bob.PrepareToSpeak(t.Context()))
				requireError(t, passFrame(bob, alice), expected)
			})
		})
	}
}

func TestKeyThatIsValidAgainAfterAnOutageIsReported(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keyEventCount atomic.Int64
		bob, dialer := f.joinListener(1, "bob", client.JoinOptions{IsSender: true, Observer: &client.Observer{SenderKeyChanged: func(client.KeyIndex) { keyEventCount.Add(1) }}})
		dialer.isStalled.Store(true)
		expired, _, err := bob.ExportSenderKey()
		requireSuccess(err)
		time.Sleep(bob.GetRemainingValidity(expired) + 100*time.Millisecond)
		previousCount := keyEventCount.Load()
		dialer.isStalled.Store(false)
		time.Sleep(5 * time.Second)
		count := keyEventCount.Load() - previousCount
		renewed, _, err := bob.ExportSenderKey()
		if requireSuccess(err); count != 1 || renewed.Index != expired.Index {
			t.Errorf("got %d key events and the index %d, expected 1 and the earlier index %d", count, renewed.Index, expired.Index)
		}
	})
}
