package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
)

func TestRetriedRequestEndsAtASignOut(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		options := f.newOptions(0, "alice")
		options.Token = func(context.Context) (string, error) { return "", client.ErrSignedOut }
		services := requireValue(client.NewServices(options))
		defer services.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if requireError(t, services.WaitForAdmission(ctx, f.roomID, nil), client.ErrSignedOut); ctx.Err() != nil {
			t.Error("WaitForAdmission has retried until its context ended")
		}
	})
}
