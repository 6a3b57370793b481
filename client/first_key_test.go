package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

func TestFirstFrameOfAFormerListenerDecrypts(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinWith(f.newOptions(1, "bob"), client.JoinOptions{})
		for range 2 {
			startedAt, updated := time.Now(), make(chan error, 1)
			go func() {
				_, err := bob.Update(t.Context(), true, nil)
				updated <- errors.Join(err, passFrame(bob, alice))
			}()
			for ; len(updated) == 0; time.Sleep(time.Millisecond) {
				if err := passFrame(bob, alice); errors.Is(err, client.ErrMissingKey) {
					t.Errorf("a frame during the Update failed: %v", err)
					break
				}
			}
			requireError(t, <-updated, nil)
			if elapsed := time.Since(startedAt); elapsed > time.Second {
				t.Errorf("the Update took %v, expected at most 1 s", elapsed)
			}
			requireValue(bob.Update(t.Context(), false, nil))
		}
	})
}

func TestSilentMemberDelaysAFormerListenerByAtMostFiveSeconds(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		dialer, options := &stallingDialer{host: f.network.GetHost("carol")}, f.newOptions(0, "carol")
		options.Dial = dialer.dial
		f.joinWith(options, client.JoinOptions{})
		alice, bob := f.joinSender(0, "alice"), f.joinWith(f.newOptions(1, "bob"), client.JoinOptions{})
		dialer.isStalled.Store(true)
		defer dialer.isStalled.Store(false)
		startedAt := time.Now()
		requireValue(bob.Update(t.Context(), true, nil))
		if elapsed := time.Since(startedAt); elapsed > 5*time.Second {
			t.Errorf("the Update took %v, expected at most 5 s", elapsed)
		}
		requireError(t, passFrame(bob, alice), nil)
	})
}
