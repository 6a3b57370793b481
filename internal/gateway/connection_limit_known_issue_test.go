//go:build knownissues

package gateway

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestConnectionLimitHoldsWhileMembershipsAreUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) {
			allowOneConnection(&o.Config.Limits)
			o.LacksMembership = func(context.Context, string, string) bool { return false } // The answer of a server that is starting.
		})
		h.connect(binarySubprotocol, "laptop")
		if h.isConnectionAccepted() {
			t.Error("a second connection without a resume was welcomed, with max_connections_per_user 1")
		}
	})
}
