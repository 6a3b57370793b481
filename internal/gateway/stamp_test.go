package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P3: a pause between a frame's creation and its write must not make it look recent.
func TestFrameIsStampedWithItsCreationTime(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		time.Sleep(10 * time.Second)
		d.sendFrame(&pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: 70_000_000}})
		synctest.Wait()

		h.getSession("phone").Write(Frame{Messages: emptyDelta, CreatedAt: clock.Epoch})
		expected := &pb.Stamp{SentAtUs: int64(clock.Epoch), NotBeforeUs: 59_990_000}
		if stamp := d.receiveFrame().Stamp; !proto.Equal(stamp, expected) {
			t.Errorf("stamp = %v, expected %v", stamp, expected)
		}
	})
}
