package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// runInBubble runs a subtest on virtual time.
func runInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func runForEachSubprotocol(t *testing.T, test func(t *testing.T, subprotocol string)) {
	for subprotocol := range codecs {
		runInBubble(t, subprotocol, func(t *testing.T) { test(t, subprotocol) })
	}
}

func encodeSnapshot(applicationDataSize int) []byte {
	snapshot := &pb.RosterSnapshot{Members: []*pb.Member{{ApplicationData: make([]byte, applicationDataSize)}}}
	return encodeMessage(&pb.ServerMessage{Body: &pb.ServerMessage_Snapshot{Snapshot: snapshot}})
}

func TestFrameIsCopiedAndStampedAtWriteTime(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		d.sendFrame(&pb.ClientFrame{Stamp: &pb.Stamp{SentAtUs: 7_000_000}})
		synctest.Wait()

		session, keys := h.getSession("phone"), bytes.Repeat([]byte{7}, 2*limits.KeyRecordSize)
		time.Sleep(20 * time.Millisecond)
		session.Write(Frame{Messages: emptyDelta, Keys: keys, NeedsAcknowledgement: true, Pace: 300 * time.Millisecond})
		expected := &pb.ServerFrame{
			Stamp:           &pb.Stamp{SentAtUs: int64(clock.Epoch) + 20_000, NotBeforeUs: 7_019_980},
			Messages:        []*pb.ServerMessage{{Body: &pb.ServerMessage_Delta{Delta: &pb.RosterDelta{}}}},
			Keys:            slices.Clone(keys),
			PaceMs:          300,
			AcknowledgeKeys: true,
		}
		clear(keys)
		if frame := d.receiveFrame(); !proto.Equal(frame, expected) {
			t.Errorf("frame = %v, expected %v", frame, expected)
		}
	})
}

func TestMessagesAreDatedByTheirStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		d := h.connect(binarySubprotocol, "phone")
		time.Sleep(30 * time.Second)
		for _, c := range []struct{ notBefore, expected clock.Time }{
			{0, clock.Epoch},
			{clock.Epoch.Add(time.Second), clock.Epoch.Add(time.Second)},
			{clock.Epoch.Add(time.Hour), clock.Epoch.Add(30 * time.Second)},
		} {
			d.sendFrame(&pb.ClientFrame{Stamp: &pb.Stamp{NotBeforeUs: int64(c.notBefore)}, Messages: []*pb.ClientMessage{newKeepAlive()}})
			d.receiveMessage()
			if _, writtenAt, _ := h.getSession("phone").getState(); writtenAt != c.expected {
				t.Errorf("not_before_us %d: writtenAt = %d, expected %d", c.notBefore, writtenAt, c.expected)
			}
		}
	})
}

func TestBadHelloIsRefused(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		token := h.issueToken("alice", time.Hour)
		for _, c := range []struct {
			message  *pb.ClientMessage
			expected pb.ErrorCode
		}{
			{newKeepAlive(), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED},
			{newHello(h.secrets.AdminToken, "phone"), pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED},
			{newHello(h.issueToken("alice", -time.Hour), "phone"), pb.ErrorCode_ERROR_CODE_TOKEN_EXPIRED},
			{newHello(token, "two words"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
			{&pb.ClientMessage{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{Token: token, DeviceId: "phone"}}}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT}, // An SDK of release 0.3.
		} {
			d := h.dial(subprotocol)
			d.send(c.message, newKeepAlive())
			d.checkClosed(c.expected)
		}
		if h.getSession("phone") != nil {
			t.Error("a session was opened")
		}
		revoked := h.dial(subprotocol)
		revoked.send(newHello(token, "revoked"))
		revoked.checkClosed(pb.ErrorCode_ERROR_CODE_FORBIDDEN)
	})
}

func TestRefusedMessageKeepsTheConnection(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		d := startHarness(t).connect(subprotocol, "phone")
		d.send(&pb.ClientMessage{RequestId: 9, Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{}}}, newHello("", ""), &pb.ClientMessage{})
		if reply := d.receiveMessage().GetReply(); reply.GetRequestId() != 9 || reply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
			t.Errorf("Reply = %v", reply)
		}
		for range 2 {
			if message := d.receiveMessage(); message.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
				t.Errorf("message = %v, expected INVALID_ARGUMENT", message)
			}
		}
		d.checkKeepAlive()
	})
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		otherDevice := h.connect(subprotocol, "laptop")
		for _, messageType := range []websocket.MessageType{websocket.MessageText, websocket.MessageBinary} {
			d := h.connect(subprotocol, "phone")
			checkNoError(t, d.conn.Write(t.Context(), messageType, []byte("{\"\xff\xfe")))
			d.checkClosed(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
		}
		otherDevice.checkKeepAlive()
	})
}

func TestFrameSizeLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		// The frame is JSON, padded with spaces, in three fragments.
		sendPadded := func(d *device, message string, size int) {
			frame := `{"messages":[` + message + `]}`
			writer, err := d.conn.Writer(t.Context(), websocket.MessageText)
			checkNoError(t, err)
			for _, fragment := range []string{frame, strings.Repeat(" ", size-len(frame))} {
				_, err := writer.Write([]byte(fragment))
				checkNoError(t, err)
			}
			checkNoError(t, writer.Close())
		}
		hello := fmt.Sprintf(`{"hello":{"token":%q,"deviceId":"phone","enforcesStage":true}}`, h.issueToken("alice", time.Hour))

		d := h.dial(jsonSubprotocol)
		sendPadded(d, hello, maxHelloFrameSize+1)
		d.checkClosed(pb.ErrorCode_ERROR_CODE_TOO_LARGE)

		d = h.dial(jsonSubprotocol)
		sendPadded(d, hello, maxHelloFrameSize)
		sendPadded(d, `{"keepAlive":{}}`, limits.MaxClientFrameSize)
		if d.receiveMessage().GetWelcome() == nil || d.receiveMessage().GetDelta() == nil {
			t.Fatal("a frame at the limit was not answered")
		}
		sendPadded(d, `{"keepAlive":{}}`, limits.MaxClientFrameSize+1)
		d.checkClosed(pb.ErrorCode_ERROR_CODE_TOO_LARGE)
	})
}

func TestMessageCountLimit(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		request := []*pb.ClientMessage{{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{}}}}
		d.send(slices.Repeat(request, maxFrameMessageCount)...)
		d.send(slices.Repeat(request, maxFrameMessageCount+1)...)
		d.checkClosed(pb.ErrorCode_ERROR_CODE_TOO_LARGE)
		if messageCount, _, _ := h.getSession("phone").getState(); messageCount != maxFrameMessageCount {
			t.Errorf("the session got %d messages, expected %d", messageCount, maxFrameMessageCount)
		}
	})
}

func TestTimeouts(t *testing.T) {
	runInBubble(t, "Hello", func(t *testing.T) {
		d, start := startHarness(t).dial(binarySubprotocol), time.Now()
		d.checkClosed(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
		if elapsed := time.Since(start); elapsed != helloTimeout {
			t.Errorf("closed after %v, expected %v", elapsed, helloTimeout)
		}
	})
	runInBubble(t, "idle, but not token expiry", func(t *testing.T) {
		d := startHarness(t).connect(binarySubprotocol, "phone")
		for range 120 {
			time.Sleep(idleTimeout - time.Millisecond)
			d.checkKeepAlive()
		}
		start := time.Now()
		d.checkClosed(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
		if elapsed := time.Since(start); elapsed != idleTimeout {
			t.Errorf("closed after %v, expected %v", elapsed, idleTimeout)
		}
	})
}

func TestPingAndCloseHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		d := h.connect(binarySubprotocol, "phone")
		d.conn.CloseRead(t.Context())
		checkNoError(t, d.conn.Ping(t.Context()))
		checkNoError(t, d.conn.Close(websocket.StatusNormalClosure, ""))
		synctest.Wait()
		if _, _, isClosed := h.getSession("phone").getState(); !isClosed || testutil.ToFloat64(h.gateway.metrics.connections) != 0 {
			t.Error("the session or the connection is still open")
		}
	})
}

func TestBackendCloseFollowsWhatIsQueued(t *testing.T) {
	runForEachSubprotocol(t, func(t *testing.T, subprotocol string) {
		h := startHarness(t)
		d := h.connect(subprotocol, "phone")
		session := h.getSession("phone")
		session.Write(Frame{Messages: emptyDelta})
		session.Close(apierror.New(pb.ErrorCode_ERROR_CODE_FORBIDDEN, "suspended"))
		session.Write(Frame{Messages: emptyDelta})
		d.send(newKeepAlive())
		if d.receiveMessage().GetDelta() == nil {
			t.Error("the queued message was lost")
		}
		d.checkClosed(pb.ErrorCode_ERROR_CODE_FORBIDDEN)
		synctest.Wait()
		if messageCount, _, isClosed := session.getState(); messageCount != 0 || !isClosed {
			t.Errorf("after Close: message count = %d, session closed = %t", messageCount, isClosed)
		}
	})
}

func TestFrameAboveTheLimitEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		d := h.connect(binarySubprotocol, "phone")
		session := h.getSession("phone")
		session.Write(Frame{Messages: encodeSnapshot(limits.MaxServerFrameSize - 64)})
		if d.receiveMessage().GetSnapshot() == nil {
			t.Error("a frame below the limit was lost")
		}

		session.Write(Frame{Messages: make([]byte, limits.MaxServerFrameSize)})
		if _, _, err := d.conn.Read(t.Context()); err == nil || !strings.Contains(err.Error(), "EOF") {
			t.Errorf("read of an oversized frame: %v, expected EOF", err)
		}
	})
}

func TestDeviceThatStopsReadingKeepsItsKeepAlives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		d, otherDevice := h.connect(binarySubprotocol, "phone"), h.connect(binarySubprotocol, "laptop")
		session, snapshot := h.getSession("phone"), encodeSnapshot(1<<20)
		session.Write(Frame{Messages: snapshot})
		writableCount := session.writableCount.Load()
		for range 100 {
			time.Sleep(limits.KeepAliveInterval)
			d.send(newKeepAlive())
			otherDevice.checkKeepAlive()
		}
		synctest.Wait()
		if messageCount, _, isClosed := session.getState(); messageCount != 100 || isClosed || session.IsWritable() {
			t.Fatalf("keep-alive count = %d, session closed = %t, writable = %t", messageCount, isClosed, session.IsWritable())
		}
		if d.receiveMessage().GetSnapshot() == nil {
			t.Error("the blocked write was lost")
		}
		for range 100 {
			d.receiveMessage()
		}
		synctest.Wait()
		if count := session.writableCount.Load() - writableCount; count != 1 || !session.IsWritable() {
			t.Errorf("HandleWritable ran %d times and IsWritable is %t, expected once and true", count, session.IsWritable())
		}
	})
}

func TestShedJoinRevokesTheMarkAndKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := startHarness(t).connect(binarySubprotocol, "phone")
		d.send(&pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: overloadedRoomID}}})
		if mark := d.receiveMessage().GetResumeMark(); mark == nil || mark.GetText() != "" {
			t.Errorf("resume mark = %v, expected an empty one", mark)
		}
		if reply := d.receiveMessage().GetReply(); reply.GetRequestId() != 1 || reply.GetError().GetRetryAfterMs() != 1000 {
			t.Errorf("Reply = %v, expected the hint for request 1", reply)
		}
		d.send(&pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: overloadedRoomID, IsRejoin: true}}})
		d.checkMark()
		d.checkKeepAlive()
	})
}

func TestFloodSlowsOnlyItsOwnConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		flooder, sibling := h.connect(binarySubprotocol, "phone"), h.connect(binarySubprotocol, "laptop")
		frame := slices.Repeat([]*pb.ClientMessage{{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{}}}}, 1000)
		start := time.Now()
		for index := range 30 {
			flooder.send(frame...)
			if elapsed := time.Since(start); index < 10 && elapsed != 0 {
				t.Fatalf("frame %d is within the burst, and took until %v", index, elapsed)
			}
			sentAt := time.Now()
			if sibling.checkKeepAlive(); time.Since(sentAt) != 0 {
				t.Fatal("the other device's keep-alive was delayed")
			}
		}
		if elapsed := time.Since(start); elapsed < 9*time.Second || elapsed > 10*time.Second {
			t.Errorf("30,000 messages took %v, expected 2,000 a second after a burst of 10,000", elapsed)
		}
	})
}

func TestAccountRateSparesKeepAlivesLeavesAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) { o.Config.Limits.RequestsPerSecond, o.Config.Limits.RequestBurst = 3, 2 })
		first, second := h.connect(binarySubprotocol, "phone"), h.connect(binarySubprotocol, "laptop")
		join := &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: &pb.Join{}}}
		resume := &pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}}
		first.send(join, join)
		first.checkMark()
		first.checkMark()
		first.checkKeepAlive()

		second.send(resume, join, resume, &pb.ClientMessage{Body: &pb.ClientMessage_Leave{Leave: &pb.Leave{}}})
		second.checkMark()
		var retryAfter time.Duration
		for _, requestID := range []uint32{1, 2} {
			reply := second.receiveMessage().GetReply()
			if reply.GetRequestId() != requestID || reply.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_RATE_LIMITED {
				t.Fatalf("Reply = %v, expected RATE_LIMITED for request %d", reply, requestID)
			}
			retryAfter = time.Duration(reply.GetError().GetRetryAfterMs()) * time.Millisecond
		}
		if message := second.receiveMessage(); message.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_NOT_IN_CALL {
			t.Fatalf("answer to Leave = %v, expected the backend's", message)
		}
		second.checkKeepAlive()
		time.Sleep(retryAfter)
		second.send(join)
		second.checkMark()
		second.checkKeepAlive()
	})
}

func TestConnectionLimitPerAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(o *Options) { o.Config.Limits.MaxConnectionsPerUser = 2 })
		first := h.connect(binarySubprotocol, "1")
		h.connect(binarySubprotocol, "2")
		third, other := h.dial(binarySubprotocol), h.dial(binarySubprotocol)
		third.send(newHello(h.issueToken("alice", time.Hour), "3"))
		third.checkClosed(pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED)
		other.send(newHello(h.issueToken("bob", time.Hour), "4"))
		if other.receiveMessage().GetWelcome() == nil {
			t.Error("another account was refused")
		}

		checkNoError(t, first.conn.CloseNow())
		synctest.Wait()
		h.connect(binarySubprotocol, "3")

		time.Sleep(3 * idleTimeout)
		h.stop()
		if accounts := h.gateway.accounts.accounts; len(accounts) != 0 {
			t.Errorf("idle accounts remain: %v", accounts)
		}
	})
}

func TestShutdownTellsDevicesAndDoesNotWaitForStalledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		d := h.connect(binarySubprotocol, "phone")
		h.connect(binarySubprotocol, "stalled")
		start := time.Now()
		go h.stop()
		d.checkClosed(pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
		if _, err := h.listener.dial(t.Context(), "", ""); err == nil || time.Since(start) != 0 {
			t.Errorf("redial after %v: %v, expected a closed listener at once", time.Since(start), err)
		}
		time.Sleep(closeTimeout)
		synctest.Wait()
		h.stop()
		if _, _, isClosed := h.getSession("stalled").getState(); !isClosed {
			t.Error("a session outlived Serve")
		}
	})
}
