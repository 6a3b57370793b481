package gateway

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// nameRecorder records the name of each SetRoomName.
type nameRecorder struct {
	fakeServices
	mutex sync.Mutex
	names []string
}

func (r *nameRecorder) SetRoomName(_ context.Context, request *pb.SetRoomNameRequest) (*pb.SetRoomNameResponse, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.names = append(r.names, request.Name)
	return &pb.SetRoomNameResponse{}, nil
}

func (r *nameRecorder) checkNames(t *testing.T, expected ...string) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.names, expected) {
		t.Errorf("executed %q, expected %q", r.names, expected)
	}
}

// cutConnection is cut at the first write that satisfies isTrigger. Like a kernel, it keeps the later writes even after Close.
type cutConnection struct {
	net.Conn
	isTrigger func(data []byte) bool
	mutex     sync.Mutex
	unsent    [][]byte
}

func (c *cutConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.unsent == nil && !c.isTrigger(data) {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.unsent = append(c.unsent, bytes.Clone(data))
	return len(data), nil
}

func (c *cutConnection) Close() error { return c.SetReadDeadline(time.Now()) }

// healAndClose retransmits one write in each round trip.
func (c *cutConnection) healAndClose() {
	c.mutex.Lock()
	unsent := c.unsent
	c.mutex.Unlock()
	for _, data := range unsent {
		_, _ = c.Conn.Write(data) // It fails once the server has closed the connection.
		time.Sleep(100 * time.Millisecond)
	}
	c.Conn.Close()
}

func TestWriteThatAFollowerHasFailedIsNotExecutedLater(t *testing.T) {
	const frameTypeOffset, headersFrameType = 3, 1
	for name, isTrigger := range map[string]func([]byte) bool{
		"cut before the headers": func(data []byte) bool { return data[frameTypeOffset] == headersFrameType },
		"cut before the body":    func(data []byte) bool { return bytes.Contains(data, []byte("stale")) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, rooms := newFakeNodes(), &nameRecorder{}
				h := startHarness(t, func(o *Options) { o.Nodes, o.Rooms = nodes, rooms })
				socket, err := nodes.listener.dial(t.Context(), "", "")
				checkNoError(t, err)
				cut := &cutConnection{Conn: socket, isTrigger: isTrigger}
				term, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				nodes.leader = &Leader{Context: term, Transport: NewNodeTransport(func(context.Context, string) (net.Conn, error) { return cut, nil })}
				status, text := h.postJSON(rollcallv1connect.RoomServiceSetRoomNameProcedure, h.issueToken("alice", time.Hour), `{"name": "stale"}`, http.Header{"Content-Type": {"application/json"}})
				if status != http.StatusServiceUnavailable {
					t.Errorf("status %d and %q, expected 503", status, text)
				}
				cut.healAndClose()
				rooms.checkNames(t)
			})
		})
	}
}

func TestFollowerForwardsASlowCrossOriginWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, rooms := newFakeNodes(), &nameRecorder{}
		h := startHarness(t, func(o *Options) { o.Nodes, o.Rooms = nodes, rooms })
		transport := NewNodeTransport(func(ctx context.Context, _ string) (net.Conn, error) { return nodes.listener.dial(ctx, "", "") })
		nodes.leader = &Leader{Context: t.Context(), Transport: transport}
		body := delayedReader{strings.NewReader(`{"name": "slow"}`)}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://a.example"+rollcallv1connect.RoomServiceSetRoomNameProcedure, body)
		checkNoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Origin": {"https://app.example"}, "Authorization": {"Bearer " + h.issueToken("alice", time.Hour)}}
		response, err := h.client.Do(request)
		checkNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK || response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("status %d with headers %v", response.StatusCode, response.Header)
		}
		rooms.checkNames(t, "slow")
	})
}

// delayedReader takes longer than fenceTimeout for each read.
type delayedReader struct{ source *strings.Reader }

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(5 * time.Second)
	return r.source.Read(buffer)
}

func (h *harness) setRoomName(name string, dial func(context.Context, string, string) (net.Conn, error)) error {
	services, err := client.NewServices(client.Options{ServerURL: "http://127.0.0.1", Token: client.NewStaticToken(h.issueToken("alice", time.Hour)), Dial: dial})
	checkNoError(h, err)
	defer services.Close()
	ctx, cancel := context.WithTimeout(h.Context(), time.Second)
	defer cancel()
	_, err = services.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{Name: name})
	return err
}

func TestWriteThatTheSDKHasGivenUpUndoesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		h := startHarness(t, func(o *Options) { o.Rooms = rooms })
		socket, err := h.listener.dial(t.Context(), "", "")
		checkNoError(t, err)
		cut := &cutConnection{Conn: socket, isTrigger: func([]byte) bool { return true }}
		if h.setRoomName("stale", func(context.Context, string, string) (net.Conn, error) { return cut, nil }) == nil {
			t.Error("a write succeeded across the cut")
		}
		checkNoError(t, h.setRoomName("later", h.listener.dial))
		cut.healAndClose()
		rooms.checkNames(t, "later")
	})
}

// rewritingClient changes each request before client sends it.
type rewritingClient struct {
	client         *http.Client
	rewriteRequest func(*http.Request)
}

func (c rewritingClient) Do(request *http.Request) (*http.Response, error) {
	c.rewriteRequest(request)
	return c.client.Do(request)
}

func TestWriteEpochAppliesInEveryProtocol(t *testing.T) {
	for protocol, option := range map[string]connect.ClientOption{"Connect": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		for location, setEpoch := range map[string]func(*http.Request, string){
			"query":  func(request *http.Request, text string) { request.URL.RawQuery = text },
			"header": func(request *http.Request, text string) { request.Header.Set("Rollcall-Write-Epoch", text) },
		} {
			t.Run(protocol+" "+location, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					rooms := &nameRecorder{}
					h := startHarness(t, func(o *Options) { o.Rooms = rooms })
					for _, epoch := range []string{"1", "0", "2"} {
						httpClient := rewritingClient{h.client, func(request *http.Request) { setEpoch(request, "client=c&epoch="+epoch) }}
						ctx, call := connect.NewClientContext(t.Context())
						call.RequestHeader().Set("Authorization", "Bearer "+h.issueToken("alice", time.Hour))
						_, err := rollcallv1connect.NewRoomServiceClient(httpClient, "http://a.example", option).SetRoomName(ctx, &pb.SetRoomNameRequest{Name: epoch})
						if (connect.CodeOf(err) == connect.CodeUnavailable) != (epoch == "0") {
							t.Errorf("epoch %s returned %v", epoch, err)
						}
					}
					rooms.checkNames(t, "1", "2")
				})
			})
		}
	}
}

func TestWriteThatTheSDKStillAwaitsSurvivesTheFailureOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		h := startHarness(t, func(o *Options) { o.Rooms = rooms })
		runOtherWrites := sync.OnceFunc(func() {
			failure := h.setRoomName("failed", func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
			if err := h.setRoomName("faster", h.listener.dial); failure == nil || err != nil {
				t.Errorf("the other writes returned %v and %v, expected only the first to fail", failure, err)
			}
		})
		checkNoError(t, h.setRoomName("awaited", func(ctx context.Context, _, _ string) (net.Conn, error) {
			runOtherWrites()
			return h.listener.dial(ctx, "", "")
		}))
		rooms.checkNames(t, "faster", "awaited")
	})
}

func TestWriteThatABrowserResendsIsExecutedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		h := startHarness(t, func(o *Options) { o.Rooms = rooms })
		var statuses []int
		for _, requestID := range []string{"1", "2", "1"} {
			path := rollcallv1connect.RoomServiceSetRoomNameProcedure + "?client=page&epoch=0&request=" + requestID
			status, _ := h.postJSON(path, h.issueToken("alice", time.Hour), `{"name": "`+requestID+`"}`, http.Header{"Content-Type": {"application/json"}})
			statuses = append(statuses, status)
		}
		if expected := []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable}; !slices.Equal(statuses, expected) {
			t.Errorf("statuses %v, expected %v", statuses, expected)
		}
		rooms.checkNames(t, "1", "2")
	})
}

func TestResentWriteHasAnUnknownResultDespiteTheRateLimitAndTheToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := &nameRecorder{}
		h := startHarness(t, func(o *Options) {
			o.Rooms, o.Config.Limits.RequestsPerSecond, o.Config.Limits.RequestBurst = rooms, 1, 1
		})
		token := h.issueToken("alice", time.Hour)
		expectStatus := func(requestID string, expected int) {
			t.Helper()
			path := rollcallv1connect.RoomServiceSetRoomNameProcedure + "?client=page&epoch=0&request=" + requestID
			if status, _ := h.postJSON(path, token, `{"name": "`+requestID+`"}`, http.Header{"Content-Type": {"application/json"}}); status != expected {
				t.Errorf("request %s got status %d, expected %d", requestID, status, expected)
			}
		}
		expectStatus("1", http.StatusOK)
		expectStatus("1", http.StatusServiceUnavailable)
		expectStatus("2", http.StatusTooManyRequests)
		expectStatus("2", http.StatusTooManyRequests)
		time.Sleep(2 * time.Hour)
		expectStatus("1", http.StatusServiceUnavailable)
		expectStatus("2", http.StatusUnauthorized)
		rooms.checkNames(t, "1")
	})
}
