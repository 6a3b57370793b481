package gateway

import (
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// postJSON returns the status and the body of the response.
func (h *harness) postJSON(path, token, body string, header http.Header) (int, string) {
	h.Helper()
	request, err := http.NewRequest(http.MethodPost, "http://a.example"+path, strings.NewReader(body))
	checkNoError(h, err)
	request.Header = header.Clone()
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := h.client.Do(request)
	checkNoError(h, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	checkNoError(h, err)
	return response.StatusCode, string(text)
}

func TestUnknownJSONNameIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		user := h.issueToken("alice", time.Hour)
		for _, contentType := range []string{"application/json", "application/json; charset=utf-8", "application/json;charset=UTF-8"} {
			for _, test := range []struct {
				path, token, body, expectedText string
				expectedStatus                  int
			}{
				{getRoomPath, user, `{"roomId": "!a", "view": "ROOM_VIEW_SETTINGS"}`, "@alice", http.StatusOK},
				{getRoomPath, user, `{"room_id": "!a", "view": 1}`, "@alice", http.StatusOK},
				{getRoomPath, user, `{"roomID": "!a"}`, "roomID", http.StatusBadRequest},
				{getRoomPath, user, `{"view": "settings"}`, "settings", http.StatusBadRequest},
				{getRoomPath, user, "", "invalid_argument", http.StatusBadRequest},
				{publishPath, h.secrets.AdminToken, `{"Directory": ""}`, `\"Directory`, http.StatusBadRequest},
			} {
				status, text := h.postJSON(test.path, test.token, test.body, http.Header{"Content-Type": {contentType}})
				if status != test.expectedStatus || !strings.Contains(text, test.expectedText) {
					t.Errorf("%s as %s: status %d and %q, expected %d and %q", test.body, contentType, status, text, test.expectedStatus, test.expectedText)
				}
			}
		}
	})
}

// newHTTP2Transport uses HTTP/2 with prior knowledge, and no TLS.
func (h *harness) newHTTP2Transport(dial func(context.Context, string, string) (net.Conn, error)) *http.Transport {
	transport := &http.Transport{DialContext: dial, Protocols: NewForwardingProtocols()}
	h.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestGRPCWorksWithoutTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startHarness(t)
		rooms := rollcallv1connect.NewRoomServiceClient(&http.Client{Transport: h.newHTTP2Transport(h.listener.dial)}, "http://a.example", connect.WithGRPC())
		_, err := rooms.GetRoom(withToken(t.Context(), h.issueToken("alice", time.Hour)), &pb.GetRoomRequest{})
		checkNoError(t, err)
	})
}

// fakeNodes forwards every request to leader, unless that is nil.
type fakeNodes struct {
	listener *pipeListener
	leader   *Leader
	others   map[string]*fakeNodes
	urls     []string
}

func newFakeNodes() *fakeNodes {
	return &fakeNodes{listener: &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}}
}

func (n *fakeNodes) ListURLs() []string                 { return n.urls }
func (n *fakeNodes) RouteRequest(*http.Request) *Leader { return n.leader }
func (n *fakeNodes) Listen() net.Listener               { return n.listener }
func (n *fakeNodes) ListOtherAddresses() []string       { return slices.Collect(maps.Keys(n.others)) }

func (n *fakeNodes) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.others[address].listener.dial(ctx, "", "")
}

func TestFollowerAnswersAsItsLeaderDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newFakeNodes()
		h := startHarness(t, func(o *Options) { o.Nodes = nodes })
		nodes.leader = &Leader{Context: t.Context(), Transport: h.newHTTP2Transport(nodes.listener.dial)} // It is its own leader.
		user, header := h.issueToken("alice", time.Hour), http.Header{"Content-Type": {"application/json"}}
		for size, expected := range map[int]int{maxRoomRequestSize: http.StatusOK, maxRoomRequestSize + 1: http.StatusTooManyRequests, maxRoomRequestSize + 500: http.StatusTooManyRequests} {
			if status, text := h.postJSON(getRoomPath, user, "{}"+strings.Repeat(" ", size-2), header); status != expected {
				t.Errorf("%d bytes: status %d and %q, expected %d", size, status, text, expected)
			}
		}
		header["Connection"], header["Upgrade"], header["Http2-Settings"] = []string{"Upgrade, HTTP2-Settings"}, []string{"h2c"}, []string{"AAMAAABk"}
		if status, text := h.postJSON(getRoomPath, user, "{}", header); status != http.StatusOK {
			t.Errorf("an offer of h2c: status %d and %q, expected 200", status, text)
		}
	})
}
