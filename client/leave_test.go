package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

func TestLeaveWithAnEndedContextHangsUp(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, bob := f.joinSender(0, "alice"), f.joinSender(0, "bob")
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if _, err := bob.Leave(ctx); err != nil {
			t.Error(err)
		}
		bob.Close()
		time.Sleep(time.Second)
		requireEqual(t, "roster size", len(alice.GetRoster()), 1)
	})
}

func TestLeaveOutlastsAConcurrentOneWithAShorterContext(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		bob := f.joinSender(0, "bob")
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		shortResult := make(chan error, 1)
		go func() {
			_, err := bob.Leave(ctx)
			shortResult <- err
		}()
		if _, err := bob.Leave(t.Context()); err != nil {
			t.Error(err)
		}
		if err := <-shortResult; !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the Leave with a timeout of 1 ms returned %v, expected context.DeadlineExceeded", err)
		}
	})
}

func TestJoinWithAnotherUsersTokenLeavesNoMember(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		alice, options := f.joinSender(0, "alice"), f.newOptions(0, "bob")
		options.UserID = "@carol:server0.test"
		_, err := requireValue(client.New(options)).Join(t.Context(), f.roomID, client.JoinOptions{})
		if err == nil || !strings.Contains(err.Error(), `the token is for user "@bob:server0.test"`) {
			t.Errorf("Join returned %v, expected an error that names the token's user", err)
		}
		time.Sleep(time.Second)
		requireEqual(t, "roster size", len(alice.GetRoster()), 1)
	})
}
