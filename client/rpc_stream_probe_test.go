package client_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestBackupFailsOnlyIfItsNodeIsSilent(t *testing.T) {
	const procedure = "/rollcall.v1.AdminService/CreateBackup"
	for name, test := range map[string]struct {
		answersProbes         bool
		sendDelay, readDelay  time.Duration
		expectedChunkCount    int
		expectedFinishTimeout time.Duration
	}{
		"silent node": {false, time.Hour, 0, 1, 20 * time.Second},
		"slow node":   {true, time.Minute, 0, 2, 2 * time.Minute},
		"slow reader": {false, 0, time.Minute, 2, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mux := http.NewServeMux()
				mux.HandleFunc("/healthz", func(_ http.ResponseWriter, request *http.Request) {
					if !test.answersProbes {
						<-request.Context().Done()
					}
				})
				mux.Handle(procedure, connect.NewServerStreamHandlerSimple(procedure,
					func(ctx context.Context, _ *pb.CreateBackupRequest, stream *connect.ServerStream[pb.CreateBackupResponse]) error {
						_ = stream.Send(&pb.CreateBackupResponse{Chunk: []byte("first")})
						select {
						case <-ctx.Done():
						case <-time.After(test.sendDelay):
						}
						return stream.Send(&pb.CreateBackupResponse{Chunk: []byte("second")})
					}))
				network := memnet.New(memnet.Conditions{Latency: time.Millisecond})
				host := network.GetHost("127.0.0.1")
				listener := requireValue(host.Listen("tcp", ":80"))
				go func() { _ = (&http.Server{Handler: mux}).Serve(listener) }()
				defer host.Crash()
				services := requireValue(client.NewServices(client.Options{ServerURL: "http://127.0.0.1", Token: client.NewStaticToken("token"), Dial: network.GetHost("device").Dial}))
				defer services.Close()

				startedAt, chunkCount := time.Now(), 0
				stream := requireValue(services.Admin.CreateBackup(t.Context(), &pb.CreateBackupRequest{}))
				defer stream.Close()
				for ; stream.Receive(); chunkCount++ {
					time.Sleep(test.readDelay)
				}
				if elapsed := time.Since(startedAt); chunkCount != test.expectedChunkCount || elapsed > test.expectedFinishTimeout {
					t.Errorf("the stream ended with %d chunks after %v, expected %d within %v", chunkCount, elapsed, test.expectedChunkCount, test.expectedFinishTimeout)
				}
				if err := stream.Err(); chunkCount == 2 && err != nil || chunkCount < 2 && connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("the error is %v after %d of 2 chunks, expected UNAVAILABLE for an incomplete stream and none otherwise", err, chunkCount)
				}
			})
		})
	}
}
