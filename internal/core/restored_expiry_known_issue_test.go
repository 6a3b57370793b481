//go:build knownissues

package core

import (
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDeviceRejoinsDespiteAnEarlierCallEndThatArrivesAfterItsExpiry(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a, device := f.servers["a"], f.joinAfterCallEnd()
		time.Sleep(time.Second)
		history := a.listHistory(device.roomID)
		early := slices.DeleteFunc(slices.Clone(history), func(stored *event.Event) bool { return isCallRemoval(stored.Body) })
		a.restartWithEmptyDisk()
		must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(early)})))
		time.Sleep(limits.GracePeriod + time.Second)
		must(0, a.engine.Replay(wire.Encode(&pb.LogRecord{Events: listSigned(history)})))
		device.verifyRejoinAfterExpiry()
	})
}
