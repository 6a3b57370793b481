package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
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

// P3: a device applies a late addition once a recent frame follows it.
func TestClosingErrorHasTheCreationTimeOfThePreviousFrame(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		time.Sleep(10 * time.Second)
		h.getSession("phone").Write(Frame{Messages: emptyDelta, CreatedAt: clock.Epoch})
		d.receiveFrame()
		h.getSession("phone").Close(apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shutting down"))
		if frame := d.receiveFrame(); frame.Messages[0].GetError() == nil || frame.Stamp.GetSentAtUs() != int64(clock.Epoch) {
			t.Errorf("last frame = %v, expected an Error with sent_at_us %d", frame, clock.Epoch)
		}
	})
}

// P3: a frame that adds no member can lie between the late addition and the closing error.
func TestClosingErrorRepeatsTheStampOfAFrameWithoutCreationTime(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		h.getSession("phone").Write(Frame{Messages: emptyDelta})
		expected := d.receiveFrame().Stamp.GetSentAtUs()
		time.Sleep(10 * time.Second)
		h.getSession("phone").Close(apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shutting down"))
		if frame := d.receiveFrame(); frame.Messages[0].GetError() == nil || frame.Stamp.GetSentAtUs() != expected {
			t.Errorf("last frame = %v, expected an Error with sent_at_us %d", frame, expected)
		}
	})
}
