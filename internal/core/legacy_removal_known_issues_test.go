//go:build knownissues

package core

import (
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestEarlierDeviceRemovalForbidsNoRejoinAfterAnUpgrade(t *testing.T) {
	runLegacyExpiryCases(t, map[string]legacyExpiryCase{
		"no later decision":         {},
		"removal of another device": {laterRemoval: &pb.RemoveFromCallRequest{UserId: "@u:b", DeviceId: "laptop"}},
	})
}
