package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/client"
)

func (f *testFederation) joinListener(serverIndex int, name string, options client.JoinOptions) (testDevice, *stallingDialer) {
	dialer, clientOptions := &stallingDialer{host: f.network.GetHost(name)}, f.newOptions(serverIndex, name)
	clientOptions.Dial = dialer.dial
	f.t.Cleanup(func() { dialer.isStalled.Store(false) })
	return f.joinWith(clientOptions, options), dialer
}

// deliveryLog has the results of DecryptOrHold: each plaintext, or the error.
type deliveryLog struct {
	mutex   sync.Mutex
	results []string
}

func (l *deliveryLog) addResult(plaintext []byte, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		plaintext = []byte(err.Error())
	}
	l.results = append(l.results, string(plaintext[:min(len(plaintext), 80)]))
}

func (l *deliveryLog) requireResults(t *testing.T, expected ...string) {
	t.Helper()
	synctest.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Equal(l.results, expected) {
		t.Fatalf("the results are %q, expected %q", l.results, expected)
	}
	l.results = nil
}

func TestPreparedDeviceSpeaksWithoutWaiting(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keyEventCount int
		alice := f.joinSender(0, "alice")
		bob, _ := f.joinListener(1, "bob", client.JoinOptions{ApplicationData: []byte("hand"), Observer: &client.Observer{SenderKeyChanged: func(client.KeyIndex) { keyEventCount++ }}})
		requireSuccess(bob.PrepareToSpeak(t.Context()))
		for round := range 2 {
			requireError(t, passFrame(bob, alice), client.ErrNotSpeaking)
			startedAt, previousCount := time.Now(), keyEventCount
			requireSuccess(bob.StartSpeaking(t.Context()))
			requireError(t, passFrame(bob, alice), nil)
			if elapsed := time.Since(startedAt); elapsed != 0 || keyEventCount != previousCount+1 {
				t.Errorf("unmute %d took %v with %d key events, expected no time and 1", round, elapsed, keyEventCount-previousCount)
			}
			requireSuccess(bob.PrepareToSpeak(t.Context()))
			requireError(t, passFrame(bob, alice), nil)
			bob.StopSpeaking()
			time.Sleep(59 * time.Second)
		}
		time.Sleep(2 * time.Second)
		if member, _ := alice.GetMember(bob.GetMembershipID()); member.IsSender || string(member.ApplicationData) != "hand" {
			t.Errorf("the entry is %+v a minute after StopSpeaking, expected a listener with its application data", member)
		}
	})
}

func TestStopSpeakingRevokesAnExportedKey(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		var keyEventCount int
		alice := f.joinWith(f.newOptions(0, "alice"), client.JoinOptions{IsSender: true, Observer: &client.Observer{SenderKeyChanged: func(client.KeyIndex) { keyEventCount++ }}})
		_, _, err := alice.ExportSenderKey()
		requireSuccess(err)
		previousCount := keyEventCount
		alice.StopSpeaking()
		_, _, err = alice.ExportSenderKey()
		if requireError(t, err, client.ErrNotSpeaking); keyEventCount != previousCount+1 {
			t.Errorf("StopSpeaking caused %d key events, expected 1", keyEventCount-previousCount)
		}
	})
}

func TestStartSpeakingFollowsAChangeToAListener(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		bob.StopSpeaking()
		time.Sleep(time.Minute + time.Millisecond) // The Update is in flight.
		requireSuccess(bob.StartSpeaking(t.Context()))
		time.Sleep(100 * time.Millisecond)
		requireFrames(t, alice, bob, 2*time.Second)
		requireValue(bob.Leave(t.Context()))
		requireError(t, bob.StartSpeaking(t.Context()), client.ErrLeft)
	})
}

func TestSilentMemberDelaysNoUnmuteAndEarlyFramesAreHeld(t *testing.T) {
	for _, prefersSummary := range []bool{false, true} {
		t.Run(fmt.Sprint("summary=", prefersSummary), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				options := client.JoinOptions{PrefersSummary: prefersSummary}
				alice, _ := f.joinListener(0, "alice", options)
				bob, _ := f.joinListener(1, "bob", options)
				_, silent := f.joinListener(0, "carol", options)
				silent.isStalled.Store(true)

				startedAt := time.Now()
				requireSuccess(bob.StartSpeaking(t.Context()))
				if elapsed := time.Since(startedAt); elapsed > 25*time.Millisecond {
					t.Errorf("StartSpeaking took %v, expected one round trip of 20 ms", elapsed)
				}
				var log deliveryLog
				var expected []string
				for index := range 100 {
					expected = append(expected, fmt.Sprint(index))
					frame := requireValue(bob.Encrypt([]byte(expected[index])))
					alice.DecryptOrHold(frame, log.addResult)
					if clear(frame.Data); index == 0 {
						log.requireResults(t)
					}
					time.Sleep(time.Millisecond)
				}
				log.requireResults(t, expected...)
			})
		})
	}
}

func TestFramesAreHeldUntilTheirSenderHasProvedItsPin(t *testing.T) {
	for _, isPinCorrect := range []bool{true, false} {
		t.Run(fmt.Sprint("isPinCorrect=", isPinCorrect), func(t *testing.T) {
			runWithFederation(t, func(t *testing.T, f *testFederation) {
				alice, _ := f.joinListener(0, "alice", client.JoinOptions{PrefersSummary: true})
				bob, _ := f.joinListener(1, "bob", client.JoinOptions{})
				time.Sleep(time.Second)
				listed, _ := bob.GetMember(bob.GetMembershipID())
				pin, result := bob.client.GetIdentityKey(), "frame"
				if !isPinCorrect {
					pin, result = alice.client.GetIdentityKey(), client.ErrRejectedSender.Error()
				}
				requireSuccess(alice.client.PinIdentity(listed.UserID, listed.DeviceID, pin))
				requireSuccess(bob.StartSpeaking(t.Context()))
				var log deliveryLog
				for range 200 {
					alice.DecryptOrHold(requireValue(bob.Encrypt([]byte("frame"))), log.addResult)
					time.Sleep(time.Millisecond)
				}
				log.requireResults(t, slices.Repeat([]string{result}, 200)...)
			})
		})
	}
}

func TestHeldFramesAreBoundedAndChangeNoState(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(1, "bob")
		var log deliveryLog
		frame := requireValue(bob.Encrypt([]byte("frame")))
		forged := client.Frame{Sender: frame.Sender, Data: slices.Clone(frame.Data)}
		forged.Data[1] += 9 // The generation.
		alice.DecryptOrHold(forged, log.addResult)
		alice.DecryptOrHold(frame, log.addResult)
		alice.DecryptOrHold(frame, log.addResult)
		log.requireResults(t, "frame", client.ErrReplay.Error())
		time.Sleep(5005*time.Millisecond - time.Millisecond) // 5 s can take 5,005 ms on the device's clock.
		log.requireResults(t)
		time.Sleep(time.Millisecond)
		log.requireResults(t, client.ErrMissingKey.Error())
		requireError(t, passFrame(bob, alice), nil)

		large := client.Frame{Data: append(slices.Clone(frame.Data), make([]byte, 1<<20)...)}
		for range 4 {
			log.requireResults(t)
			alice.DecryptOrHold(large, log.addResult)
		}
		unknown := client.ErrUnknownSender.Error()
		log.requireResults(t, unknown)
		alice.Close()
		log.requireResults(t, unknown, unknown, unknown)
		alice.DecryptOrHold(frame, log.addResult)
		log.requireResults(t, unknown)
	})
}
