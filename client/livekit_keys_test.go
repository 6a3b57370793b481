package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// liveKitDevice has a model of LiveKit's key provider, whose keys never expire.
type liveKitDevice struct {
	testDevice
	keys *client.LiveKitKeys
	// isSlow makes a new generation take longer to install than its delivery report takes.
	isSlow atomic.Bool
	// unblock, once set, holds SetKey until it is closed.
	unblock atomic.Pointer[chan struct{}]

	mutex          sync.Mutex
	keyRings       map[client.MembershipID]*[client.LiveKitKeyRingSize][32]byte
	senderKeyIndex int
	isSending      bool
	// everHeld has each secret that was ever installed.
	everHeld map[[32]byte]bool
}

type liveKitFrame struct {
	sender   client.MembershipID
	keyIndex int
	secret   [32]byte
	sentAt   time.Time
}

func (d *liveKitDevice) SetKey(member client.MembershipID, keyIndex int, secret [32]byte) {
	if unblock := d.unblock.Load(); unblock != nil {
		<-*unblock
	}
	if d.isSlow.Load() && keyIndex%10 == 0 {
		time.Sleep(100 * time.Millisecond)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.keyRings[member] == nil {
		d.keyRings[member] = new([client.LiveKitKeyRingSize][32]byte)
	}
	d.keyRings[member][keyIndex], d.everHeld[secret] = secret, true
}

func (d *liveKitDevice) SetSenderKeyIndex(keyIndex int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.senderKeyIndex = keyIndex
}

func (d *liveKitDevice) SetSending(isSending bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isSending = isSending
}

func (d *liveKitDevice) sendFrame() (frame liveKitFrame, isSent bool) {
	id := d.GetMembershipID()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isSending {
		return liveKitFrame{}, false
	}
	return liveKitFrame{id, d.senderKeyIndex, d.keyRings[id][d.senderKeyIndex], time.Now()}, true
}

func (d *liveKitDevice) canDecrypt(frame liveKitFrame) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ring := d.keyRings[frame.sender]
	return ring != nil && ring[frame.keyIndex] == frame.secret
}

func (d *liveKitDevice) hasEverHeld(frame liveKitFrame) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.everHeld[frame.secret]
}

func (f *testFederation) joinLiveKit(serverIndex int, name string, isSender bool) *liveKitDevice {
	return f.runLiveKitKeys(f.joinWith(f.newOptions(serverIndex, name), client.JoinOptions{IsSender: isSender}))
}

func (f *testFederation) runLiveKitKeys(joined testDevice) *liveKitDevice {
	device := &liveKitDevice{
		testDevice: joined,
		keyRings:   map[client.MembershipID]*[client.LiveKitKeyRingSize][32]byte{}, everHeld: map[[32]byte]bool{},
	}
	device.keys = client.NewLiveKitKeys(device.Call, device)
	var running sync.WaitGroup
	running.Go(func() { _ = device.keys.Run(f.t.Context()) })
	f.t.Cleanup(running.Wait)
	time.Sleep(10 * time.Millisecond)
	return device
}

// streamFrames sends a frame every 20 ms until stop. receiver must decrypt each at once, and again 5 s later (P5).
func streamFrames(t *testing.T, sender, receiver *liveKitDevice) (stop func() []liveKitFrame) {
	var frames []liveKitFrame
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() {
		const interval, lateFrameCount = 20 * time.Millisecond, 250
		// The offset keeps a frame from sharing its instant with a change of the keys.
		for time.Sleep(time.Nanosecond); ctx.Err() == nil; time.Sleep(interval) {
			frame, isSent := sender.sendFrame()
			frames = append(frames, frame)
			lateFrame := frames[max(len(frames)-1-lateFrameCount, 0)]
			if !isSent || !sender.keys.CanSend() || !receiver.canDecrypt(frame) || !receiver.canDecrypt(lateFrame) {
				t.Errorf("frame %d with key index %d: isSent is %v, and the receiver lacks its key or that of index %d",
					len(frames), frame.keyIndex, isSent, lateFrame.keyIndex)
				return
			}
		}
	})
	return func() []liveKitFrame { cancel(); running.Wait(); return frames }
}

func TestLiveKitKeysKeepThePromisesThroughJoinsAndLeaves(t *testing.T) {
	// Without leaves, only the step limit ends a generation. With many, the key indexes wrap around.
	for seed, leavePercent := range []int{0, 20, 50} {
		t.Run(fmt.Sprintf("%d%% leaves", leavePercent), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				sender, remainingDevice := f.joinLiveKit(0, "sender", true), f.joinLiveKit(1, "remaining", false)
				remainingDevice.isSlow.Store(true)
				defer remainingDevice.isSlow.Store(false)
				stop := streamFrames(t, sender, remainingDevice)
				joinedAt, leftAt := map[*liveKitDevice]time.Time{}, map[*liveKitDevice]time.Time{}
				var present []*liveKitDevice
				for index := range 30 + leavePercent {
					if len(present) > 0 && random.IntN(100) < leavePercent {
						requireValue(present[0].Leave(t.Context()))
						leftAt[present[0]], present = time.Now(), present[1:]
					} else {
						startedAt := time.Now()
						joiner := f.joinLiveKit(random.IntN(2), fmt.Sprint("user", index), false)
						joinedAt[joiner], present = startedAt, append(present, joiner)
					}
					time.Sleep(time.Duration(random.IntN(900)) * time.Millisecond)
					for _, device := range present {
						if frame, _ := sender.sendFrame(); !device.canDecrypt(frame) {
							t.Errorf("a member that joined %v ago lacks key index %d", time.Since(joinedAt[device]), frame.keyIndex)
						}
					}
				}
				time.Sleep(16 * time.Second)
				for _, frame := range stop() {
					for device, joinTime := range joinedAt {
						leaveTime, hasLeft := leftAt[device]
						isExcluded := frame.sentAt.Before(joinTime.Add(-2*time.Second)) || hasLeft && frame.sentAt.After(leaveTime.Add(15*time.Second))
						if isExcluded && device.hasEverHeld(frame) {
							t.Fatalf("a member from %v to %v held the key of a frame of %v", joinTime, leaveTime, frame.sentAt)
						}
					}
				}
			})
		})
	}
}

func TestLiveKitKeysStopASenderWhoseServerIsPaused(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		sender, remainingDevice, leaver := f.joinLiveKit(0, "sender", true), f.joinLiveKit(1, "remaining", false), f.joinLiveKit(1, "leaver", false)
		host := f.network.GetHost(f.Servers[0].Name)
		host.Pause()
		requireValue(leaver.Leave(t.Context()))
		oldFrame, _ := sender.sendFrame()
		if !leaver.hasEverHeld(oldFrame) {
			t.Error("the leaver never held the key")
		}
		time.Sleep(15 * time.Second)
		if _, isSent := sender.sendFrame(); isSent || sender.keys.CanSend() {
			t.Errorf("15 s after the leave, isSent is %v and CanSend is %v", isSent, sender.keys.CanSend())
		}
		if sender.canDecrypt(oldFrame) {
			t.Error("the sender's engine still has the expired key")
		}
		host.Resume()
		time.Sleep(10 * time.Second)
		if frame, isSent := sender.sendFrame(); !isSent || !remainingDevice.canDecrypt(frame) || leaver.hasEverHeld(frame) {
			t.Errorf("after the pause, isSent is %v, the remaining device decrypts: %v, the leaver: %v", isSent, remainingDevice.canDecrypt(frame), leaver.hasEverHeld(frame))
		}
	})
}

func TestLiveKitKeysOverwriteTheKeysOfFormerSenders(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		receiver, leaver, banned := f.joinLiveKit(0, "receiver", false), f.joinLiveKit(1, "leaver", true), f.joinLiveKit(1, "banned", true)
		time.Sleep(time.Second)
		leaverFrame, _ := leaver.sendFrame()
		bannedFrame, _ := banned.sendFrame()
		requireValue(leaver.Leave(t.Context()))
		requireValue(f.moderator.Rooms.BanUser(t.Context(), &pb.BanUserRequest{RoomId: f.roomID, UserId: banned.client.GetUserID()}))
		time.Sleep(time.Second)
		if !receiver.canDecrypt(leaverFrame) || !receiver.hasEverHeld(bannedFrame) || receiver.canDecrypt(bannedFrame) {
			t.Error("1 s later, expected the key of the leaver, and no longer that of the banned member")
		}
		time.Sleep(10 * time.Second)
		if receiver.canDecrypt(leaverFrame) {
			t.Error("the leaver's key is still installed after 11 s")
		}
		for _, device := range []*liveKitDevice{leaver, banned} {
			if _, isSent := device.sendFrame(); isSent {
				t.Error("a device sends after the end of its call")
			}
		}
	})
}

func TestCanSendFollowsAMuteWhileTheEngineBlocks(t *testing.T) {
	for name, mute := range map[string]func(context.Context, *client.Call){
		"StopSpeaking": func(_ context.Context, call *client.Call) { call.StopSpeaking() },
		"Update":       func(ctx context.Context, call *client.Call) { _, _ = call.Update(ctx, false, nil) },
		"Leave":        func(ctx context.Context, call *client.Call) { _, _ = call.Leave(ctx) },
		"Close":        func(_ context.Context, call *client.Call) { call.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				sender := f.joinLiveKit(0, "sender", true)
				unblock := make(chan struct{})
				defer close(unblock)
				sender.unblock.Store(&unblock)
				f.joinSender(1, "other")
				if time.Sleep(time.Second); !sender.keys.CanSend() {
					t.Fatal("CanSend is false before the mute")
				}
				if mute(t.Context(), sender.Call); sender.keys.CanSend() {
					t.Error("CanSend is true after the mute")
				}
			})
		})
	}
}

func TestLiveKitKeysFollowSpeakingAndRequestKeys(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		sender := f.joinLiveKit(0, "sender", false)
		keys := make(chan client.Key, 100)
		receiver := f.joinWith(f.newOptions(1, "receiver"), client.JoinOptions{Observer: &client.Observer{KeyReceived: func(key client.Key) { keys <- key }}})
		for _, isSpeaking := range []bool{true, false, true} {
			if isSpeaking {
				requireSuccess(sender.StartSpeaking(t.Context()))
			} else {
				sender.StopSpeaking()
			}
			time.Sleep(time.Millisecond)
			if _, isSent := sender.sendFrame(); isSent != isSpeaking {
				t.Fatalf("isSent is %v, expected %v", isSent, isSpeaking)
			}
		}
		time.Sleep(4 * time.Second)
		keyCount := len(keys)
		client.NewLiveKitKeys(receiver.Call, nil).RequestKey(sender.GetMembershipID())
		if time.Sleep(time.Second); len(keys) != keyCount+1 {
			t.Errorf("the request brought %d keys, expected 1", len(keys)-keyCount)
		}
		if err := sender.keys.Run(t.Context()); err == nil || errors.Is(err, context.Canceled) {
			t.Errorf("a second Run returned %v, expected a refusal", err)
		}
	})
}
