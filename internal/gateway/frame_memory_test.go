package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// fillFrameMemory starts as many fragmented frames as the account may buffer. Each continues after every interval.
func (h *harness) fillFrameMemory(interval time.Duration) (sessions []*fakeSession) {
	for index := range maxAccountFrameMemory / limits.MaxClientFrameSize {
		d := h.connect(binarySubprotocol, fmt.Sprint(index))
		frame, err := d.conn.Writer(h.Context(), websocket.MessageBinary)
		checkNoError(h.T, err)
		d.discardInput()
		go func() {
			for _, err := frame.Write(make([]byte, 2*maxHelloFrameSize)); err == nil; _, err = frame.Write(make([]byte, maxHelloFrameSize)) {
				select {
				case <-h.Context().Done():
					return
				case <-time.After(interval):
				}
			}
		}()
		sessions = append(sessions, h.getSession(fmt.Sprint(index)))
	}
	synctest.Wait()
	return sessions
}

// startLargeFrame sends a key bundle above maxHelloFrameSize on a new connection.
func (h *harness) startLargeFrame() *fakeSession {
	d := h.connect(binarySubprotocol, "sender")
	d.discardInput()
	bundle := &pb.KeyBundle{Ciphertexts: make([]byte, 2*maxHelloFrameSize)}
	encoded, err := proto.Marshal(&pb.ClientFrame{Messages: []*pb.ClientMessage{{Body: &pb.ClientMessage_KeyBundle{KeyBundle: bundle}}}})
	checkNoError(h.T, err)
	go func() { _ = d.conn.Write(h.Context(), websocket.MessageBinary, encoded) }() // The session shows the outcome.
	synctest.Wait()
	return h.getSession("sender")
}

func countClosed(sessions ...*fakeSession) (closedCount int) {
	for _, session := range sessions {
		if _, _, isClosed := session.getState(); isClosed {
			closedCount++
		}
	}
	return closedCount
}

func TestStalledFramesYieldToAnotherFrameOfTheAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		stalled := h.fillFrameMemory(time.Hour)
		time.Sleep(10 * time.Second)
		if closedCount := countClosed(stalled...); closedCount != 0 {
			t.Errorf("%d connections were closed although no frame waited", closedCount)
		}
		sender := h.startLargeFrame()
		time.Sleep(time.Second)
		if messageCount, _, isClosed := sender.getState(); messageCount != 1 || isClosed {
			t.Errorf("the healthy session has %d messages and closed %v, expected its key bundle", messageCount, isClosed)
		}
	})
}

func TestSlowFramesKeepTheirMemoryAndAWaitEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		slow, sender := h.fillFrameMemory(time.Second), h.startLargeFrame()
		time.Sleep(10 * time.Second)
		if closedCount := countClosed(append(slow, sender)...); closedCount != 0 {
			t.Errorf("%d connections were closed although every frame made progress", closedCount)
		}
		sender.Close(nil)
		synctest.Wait()
		if countClosed(sender) != 1 {
			t.Error("the session of a closed connection still waits for frame memory")
		}
	})
}
