package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/client"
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

func TestOnlyTheLatestCallTurnsSendingOn(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) { playOverlappingCalls(t, f, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func playOverlappingCalls(t *testing.T, f *testFederation, random *rand.Rand) {
	alice := f.joinSender(0, "alice")
	bob, dialer := f.joinListener(1, "bob", client.JoinOptions{})
	intent := sendIntent{unmutes: map[int]bool{}}
	engine := f.runLiveKitKeys(bob)
	engine.isSlow.Store(true)
	defer engine.isSlow.Store(false)
	var calls sync.WaitGroup
	var history []string
	for step := range 60 {
		ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{0, 5 * time.Millisecond, 20 * time.Second}[random.IntN(3)])
		defer cancel()
		action := []string{"start", "stop", "prepare", "send", "listen", "hand", "stall", "resume", "resume"}[random.IntN(9)]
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
			time.Sleep(delay / 4)
		}
		if t.Failed() {
			break
		}
	}
	dialer.isStalled.Store(false)
	calls.Wait()
	time.Sleep(10 * time.Second)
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
