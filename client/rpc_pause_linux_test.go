package client_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
	"github.com/rollcall/rollcall/test/slow"
)

// The test runs its own executable as the client, with the server's URL in this environment variable.
const pausedClientURLVariable = "ROLLCALL_TEST_PAUSED_CLIENT_URL"

func TestRequestsSurviveAPauseOfTheirProcess(t *testing.T) {
	slow.SkipIfShort(t)
	if serverURL := os.Getenv(pausedClientURLVariable); serverURL != "" {
		runPausedClient(t, serverURL)
		return
	}
	t.Parallel()
	const requestCount = 3
	arrivals, resumed := make(chan struct{}, requestCount), make(chan struct{})
	waitForResume := func(ctx context.Context) {
		arrivals <- struct{}{}
		select {
		case <-ctx.Done():
		case <-resumed:
		}
	}
	mux := http.NewServeMux()
	const backup, watch, status = rollcallv1connect.AdminServiceCreateBackupProcedure, rollcallv1connect.AdminServiceWatchRostersProcedure, rollcallv1connect.AdminServiceGetStatusProcedure
	mux.Handle(backup, connect.NewServerStreamHandlerSimple(backup, func(ctx context.Context, _ *pb.CreateBackupRequest, stream *connect.ServerStream[pb.CreateBackupResponse]) error {
		_ = stream.Send(&pb.CreateBackupResponse{Chunk: []byte("first")})
		waitForResume(ctx)
		return stream.Send(&pb.CreateBackupResponse{Chunk: []byte("second")})
	}))
	mux.Handle(watch, connect.NewServerStreamHandlerSimple(watch, func(ctx context.Context, _ *pb.WatchRostersRequest, stream *connect.ServerStream[pb.WatchRostersResponse]) error {
		waitForResume(ctx)
		return stream.Send(&pb.WatchRostersResponse{})
	}))
	mux.Handle(status, connect.NewUnaryHandlerSimple(status, func(ctx context.Context, _ *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
		waitForResume(ctx)
		return &pb.GetStatusResponse{}, nil
	}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)

	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), pausedClientURLVariable+"="+server.URL), &output, &output
	requireValue(0, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for range requestCount {
		select {
		case <-arrivals:
		case err := <-exited:
			t.Fatalf("the client exited with %v before the pause: %s", err, &output)
		}
	}
	time.Sleep(200 * time.Millisecond) // The client starts its next Read.
	requireValue(0, command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(9 * time.Second) // The longest timeout with fallback URLs is 8 s.
	requireValue(0, command.Process.Signal(syscall.SIGCONT))
	time.Sleep(200 * time.Millisecond) // The expired timers run before any response arrives.
	close(resumed)
	if err := <-exited; err != nil {
		t.Errorf("the client exited with %v: %s", err, &output)
	}
}

func runPausedClient(t *testing.T, serverURL string) {
	services := requireValue(client.NewServices(client.Options{ServerURL: serverURL, FallbackURLs: []string{serverURL + "/fallback"}, Token: client.NewStaticToken("token")}))
	defer services.Close()
	var requests sync.WaitGroup
	requests.Go(func() {
		stream := requireValue(services.Admin.CreateBackup(t.Context(), &pb.CreateBackupRequest{}))
		defer stream.Close()
		for index := range 2 {
			if !stream.Receive() {
				t.Errorf("CreateBackup ended with %v before chunk %d", stream.Err(), index)
				return
			}
		}
	})
	requests.Go(func() {
		stream, err := services.Admin.WatchRosters(t.Context(), &pb.WatchRostersRequest{})
		if err == nil {
			defer stream.Close()
			if stream.Receive() {
				return
			}
			err = stream.Err()
		}
		t.Errorf("WatchRosters ended with %v before its first response", err)
	})
	if _, err := services.Admin.GetStatus(t.Context(), &pb.GetStatusRequest{}); err != nil {
		t.Errorf("GetStatus returned %v", err)
	}
	requests.Wait()
}
