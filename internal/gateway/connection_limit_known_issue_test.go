//go:build knownissues

package gateway

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestConnectionLimitHoldsWhileANodeDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) {
			allowOneConnection(&o.Config.Limits)
			o.LacksMembership = func(ctx context.Context, _, _ string) (bool, error) {
				<-ctx.Done()
				return false, ctx.Err()
			}
		})
		h.connect(binarySubprotocol, "laptop")
		if h.isConnectionAccepted() {
			t.Error("a second connection without a resume was welcomed, with max_connections_per_user 1")
		}
	})
}
