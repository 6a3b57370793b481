package gateway

import (
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/admission"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestJoinIsExpectedWhileAConnectionWaitsForTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverDelay = 4 * time.Second
		gate := admission.NewGate(admission.Policy{MaxGroupSize: 1}, func() {})
		time.AfterFunc(serverDelay, gate.Suspend())
		h := startHarness(t, func(options *Options) {
			options.Config.Devices, options.Gates.Grace = newTLSSettings(t.TempDir()), gate
			writeCertificate(t, options.Config.Devices, "a.example")
		})
		options := &h.gateway.options
		options.Backend = delayedBackend{options.Backend, serverDelay}
		options.Arrivals.ExtendDeadline(options.Clock.Now())
		for delay, expected := range map[time.Duration]bool{serverDelay - 1: true, 2*serverDelay - 1: true, 2*serverDelay + 1: false} {
			time.AfterFunc(delay, func() {
				if actual := options.Arrivals.IsJoinExpected(options.Clock.Now()); actual != expected {
					t.Errorf("IsJoinExpected is %t after %v, expected %t", actual, delay, expected)
				}
			})
		}
		client := &http.Client{Transport: &http.Transport{DialContext: h.listener.dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
		socket, _, err := websocket.Dial(t.Context(), "wss://a.example/v1/device", &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{binarySubprotocol}}) //nolint:bodyclose // Dial owns the body.
		checkNoError(t, err)
		frame, err := proto.Marshal(&pb.ClientFrame{Messages: []*pb.ClientMessage{
			{Body: &pb.ClientMessage_Hello{Hello: &pb.Hello{Token: h.issueToken("user", time.Hour), DeviceId: "phone"}}},
			{Body: &pb.ClientMessage_Join{Join: &pb.Join{IsResume: true}}},
		}})
		checkNoError(t, err)
		checkNoError(t, socket.Write(t.Context(), websocket.MessageBinary, frame))
		time.Sleep(serverDelay + time.Second)
		checkNoError(t, socket.CloseNow())
	})
}

func TestFailedUpgradeIsNoLongerPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t, func(*Options) {})
		options := &h.gateway.options
		options.Arrivals.ExtendDeadline(options.Clock.Now())
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a.example/v1/device", nil)
		checkNoError(t, err)
		request.Header.Set("Sec-WebSocket-Protocol", binarySubprotocol)
		response, err := (&http.Transport{DialContext: h.listener.dial}).RoundTrip(request)
		checkNoError(t, err)
		checkNoError(t, response.Body.Close())
		synctest.Wait()
		if options.Arrivals.IsJoinExpected(options.Clock.Now()) {
			t.Errorf("IsJoinExpected is true after an upgrade that failed with status %d", response.StatusCode)
		}
	})
}

type delayedBackend struct {
	Backend
	delay time.Duration
}

func (b delayedBackend) OpenSession(userID, deviceID string, connection Connection) (Session, error) {
	time.Sleep(b.delay)
	return b.Backend.OpenSession(userID, deviceID, connection)
}
