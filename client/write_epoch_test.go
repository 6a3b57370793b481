package client_test

import (
	"bufio"
	"context"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/writeepoch"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// abandonLeave returns the query of a LeaveRoom whose connection closed without a response.
func abandonLeave(t *testing.T) string {
	queries := make(chan string, 1)
	dialProxy := func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() {
			defer remote.Close()
			queries <- requireValue(http.ReadRequest(bufio.NewReader(remote))).URL.RawQuery
		}()
		return local, nil
	}
	services := requireValue(client.NewServices(client.Options{ServerURL: "http://127.0.0.1:1", Token: client.NewStaticToken("token"), Dial: dialProxy}))
	defer services.Close()
	if _, err := services.Rooms.LeaveRoom(t.Context(), &pb.LeaveRoomRequest{}); err == nil {
		t.Fatal("LeaveRoom succeeded without a response")
	}
	return <-queries
}

func TestUnsentWriteRaisesNoEpoch(t *testing.T) {
	const serverURL = "http://127.0.0.1:1"
	refuseDial := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	services := requireValue(client.NewServices(client.Options{ServerURL: serverURL, Token: client.NewStaticToken("token"), Dial: refuseDial}))
	defer services.Close()
	expected := writeepoch.ProcessCounter.BeginWrite(serverURL).EncodeQuery()
	if _, err := services.Rooms.LeaveRoom(t.Context(), &pb.LeaveRoomRequest{}); err == nil {
		t.Fatal("LeaveRoom succeeded without a connection")
	}
	requireEqual(t, "query of the next write", writeepoch.ProcessCounter.BeginWrite(serverURL).EncodeQuery(), expected)
}

func TestAbandonedLeaveRoomEndsNoLaterCall(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		query := abandonLeave(t) // No API write may follow, because it would state the new epoch too.
		bob := f.joinSender(0, "bob")
		services := requireValue(client.NewServices(f.newOptions(0, "bob")))
		defer services.Close()
		ctx, delayed := connect.NewClientContext(t.Context())
		delayed.RequestHeader().Set("Rollcall-Write-Epoch", query) // It overrides the query of the URL.
		request := &pb.LeaveRoomRequest{RoomId: f.roomID}
		if _, err := services.Rooms.LeaveRoom(ctx, request); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("the abandoned LeaveRoom returned %v, expected unavailable", err)
		}
		time.Sleep(time.Second)
		requireEqual(t, "phase after the abandoned LeaveRoom", bob.GetState().Phase, client.Joined)
		requireValue(services.Rooms.LeaveRoom(t.Context(), request))
		time.Sleep(time.Second)
		requireEqual(t, "phase after a new LeaveRoom", bob.GetState().Phase, client.Ended)
	})
}

func TestAnotherUserWithTheClientIDBlocksNoWrite(t *testing.T) {
	runWithFederation(t, func(t *testing.T, f *testFederation) {
		options := f.newOptions(1, "bob") // The replacement applies to the whole process, and the test above uses server 0.
		bob, mallory := requireValue(client.NewServices(options)), requireValue(client.NewServices(f.newOptions(1, "mallory")))
		defer bob.Close()
		defer mallory.Close()
		query := requireValue(url.ParseQuery(abandonLeave(t)))
		query.Set("epoch", strconv.FormatUint(math.MaxUint64, 10))
		ctx, blocking := connect.NewClientContext(t.Context())
		blocking.RequestHeader().Set("Rollcall-Write-Epoch", query.Encode())
		requireValue(mallory.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{}))
		if _, err := bob.Rooms.CreateRoom(t.Context(), &pb.CreateRoomRequest{}); err != nil {
			t.Errorf("the write after another user's epoch returned %v", err)
		}
	})
}
