package media

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/rollcall/rollcall/internal/event"
)

var (
	firstRoomID  = event.FormatRoomID(event.ID{1}, "a.test")
	secondRoomID = event.FormatRoomID(event.ID{2}, "a.test")
)

func startForwarder(t *testing.T, maxConnectionCount int) (context.Context, *Forwarder, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	forwarder := NewForwarder(maxConnectionCount)
	stopped := make(chan error)
	go func() { stopped <- forwarder.Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return ctx, forwarder, "ws://" + listener.Addr().String()
}

func dialRoom(ctx context.Context, t *testing.T, mediaURL, roomID string) *Connection {
	t.Helper()
	connection, err := Dial(ctx, mediaURL, roomID, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.socket.CloseNow() })
	return connection
}

func sendFrame(ctx context.Context, t *testing.T, connection *Connection, sender event.MembershipID, frame []byte) {
	t.Helper()
	if err := connection.Send(ctx, sender, frame); err != nil {
		t.Fatal(err)
	}
}

func expectFrame(ctx context.Context, t *testing.T, connection *Connection, expectedSender event.MembershipID, expected []byte) {
	t.Helper()
	sender, frame, err := connection.Receive(ctx)
	if err != nil || sender != expectedSender || !bytes.Equal(frame, expected) {
		t.Fatalf("Receive = %s, %.20q, %v; expected %s, %.20q", sender, frame, err, expectedSender, expected)
	}
}

func TestFrameReachesOnlyOtherConnectionsOfItsRoom(t *testing.T) {
	ctx, _, mediaURL := startForwarder(t, 4)
	alice, bob := dialRoom(ctx, t, mediaURL, firstRoomID), dialRoom(ctx, t, mediaURL, firstRoomID)
	carol, dave := dialRoom(ctx, t, mediaURL, secondRoomID), dialRoom(ctx, t, mediaURL, secondRoomID)

	sendFrame(ctx, t, alice, event.MembershipID{1}, []byte("from alice"))
	expectFrame(ctx, t, bob, event.MembershipID{1}, []byte("from alice"))
	// Queues are ordered, so a wrongly forwarded copy of that frame would precede these.
	sendFrame(ctx, t, bob, event.MembershipID{2}, []byte("from bob"))
	expectFrame(ctx, t, alice, event.MembershipID{2}, []byte("from bob"))
	sendFrame(ctx, t, carol, event.MembershipID{3}, []byte("from carol"))
	expectFrame(ctx, t, dave, event.MembershipID{3}, []byte("from carol"))
}

func TestPingIsAnnouncedAndReturnsOnlyToItsSender(t *testing.T) {
	ctx, _, mediaURL := startForwarder(t, 2)
	alice, bob := dialRoom(ctx, t, mediaURL+"?ping", firstRoomID), dialRoom(ctx, t, mediaURL, firstRoomID)
	ping := []byte{1, 2, 3, 4}
	if err := alice.socket.Write(ctx, websocket.MessageBinary, ping); err != nil {
		t.Fatal(err)
	}
	for _, expected := range [][]byte{make([]byte, pingSize), ping} {
		_, message, err := alice.socket.Read(ctx)
		if err != nil || !bytes.Equal(message, expected) {
			t.Fatalf("Read = %v, %v; expected %v", message, err, expected)
		}
	}
	sendFrame(ctx, t, alice, event.MembershipID{1}, []byte("after the ping"))
	expectFrame(ctx, t, bob, event.MembershipID{1}, []byte("after the ping"))
}

func TestMessageAtSizeLimitIsForwarded(t *testing.T) {
	ctx, _, mediaURL := startForwarder(t, 2)
	sender, receiver := dialRoom(ctx, t, mediaURL, firstRoomID), dialRoom(ctx, t, mediaURL, firstRoomID)
	frame := make([]byte, MaxMessageSize-senderIDSize)
	sendFrame(ctx, t, sender, event.MembershipID{1}, frame)
	expectFrame(ctx, t, receiver, event.MembershipID{1}, frame)
	if err := sender.Send(ctx, event.MembershipID{1}, append(frame, 0)); err == nil {
		t.Error("Send accepted a message above MaxMessageSize")
	}
}

func TestInvalidMessageClosesItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		messageType websocket.MessageType
		size        int
		expected    websocket.StatusCode
	}{
		"oversized": {websocket.MessageBinary, MaxMessageSize + 1, websocket.StatusMessageTooBig},
		"no frame":  {websocket.MessageBinary, senderIDSize, websocket.StatusUnsupportedData},
		"text":      {websocket.MessageText, 100, websocket.StatusUnsupportedData},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, _, mediaURL := startForwarder(t, 1)
			connection := dialRoom(ctx, t, mediaURL, firstRoomID)
			if err := connection.socket.Write(ctx, test.messageType, make([]byte, test.size)); err != nil {
				t.Fatal(err)
			}
			if _, _, err := connection.Receive(ctx); websocket.CloseStatus(err) != test.expected {
				t.Errorf("Receive error = %v, expected close status %v", err, test.expected)
			}
		})
	}
}

func TestDialIsRefused(t *testing.T) {
	ctx, _, mediaURL := startForwarder(t, 1)
	if _, err := Dial(ctx, mediaURL, "lobby", nil); err == nil || !strings.Contains(err.Error(), "400") {
		t.Errorf("Dial with an invalid room ID: error = %v, expected status 400", err)
	}
	dialRoom(ctx, t, mediaURL, firstRoomID)
	if _, err := Dial(ctx, mediaURL, firstRoomID, nil); err == nil || !strings.Contains(err.Error(), "503") {
		t.Errorf("Dial above the connection limit: error = %v, expected status 503", err)
	}
}

func TestPageOfAnotherOriginCanConnect(t *testing.T) {
	ctx, _, mediaURL := startForwarder(t, 1)
	options := &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://a.test"}}}
	socket, _, err := websocket.Dial(ctx, mediaURL+Path+"?room="+firstRoomID, options) //nolint:bodyclose // Dial owns the body.
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.CloseNow()
}

func TestFullQueueDropsOnlyItsOwnMessages(t *testing.T) {
	for name, test := range map[string]struct{ messageSize, expectedLength int }{
		"length limit": {senderIDSize + 1, maxQueueLength},
		"size limit":   {MaxMessageSize, maxQueueSize / MaxMessageSize},
	} {
		t.Run(name, func(t *testing.T) {
			forwarder := NewForwarder(3)
			sender, stalled := forwarder.addReceiver(firstRoomID), forwarder.addReceiver(firstRoomID)
			message := make([]byte, test.messageSize)
			for range test.expectedLength {
				forwarder.forwardMessage(firstRoomID, sender, message)
			}
			healthy := forwarder.addReceiver(firstRoomID)
			forwarder.forwardMessage(firstRoomID, sender, message)
			if len(stalled.queue) != test.expectedLength || len(healthy.queue) != 1 || forwarder.GetDropCount() != 1 {
				t.Errorf("queue lengths %d and %d with %d drops, expected %d and 1 with 1 drop",
					len(stalled.queue), len(healthy.queue), forwarder.GetDropCount(), test.expectedLength)
			}
		})
	}
}
