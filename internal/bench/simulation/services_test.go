package simulation

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/test/slow"
)

// followerFaults leave a node that accepts connections, and cannot serve.
var followerFaults = map[string]func(*nodeFixture, *Server){
	"pause":     func(f *nodeFixture, node *Server) { f.requireNoError(node.Pause()) },
	"cut":       (*nodeFixture).cutFromNodes,
	"full disk": func(_ *nodeFixture, node *Server) { node.SetWriteError(syscall.ENOSPC) },
}

// newFollowerServices returns clients that begin with the second node.
func (f *nodeFixture) newFollowerServices(token string) *client.Services {
	services, err := client.NewServices(client.Options{
		ServerURL: f.nodes[1].URL, FallbackURLs: []string{f.nodes[0].URL, f.nodes[2].URL}, Token: client.NewStaticToken(token), Dial: f.nodes[0].dialAPI,
	})
	f.requireNoError(err)
	f.Cleanup(services.Close)
	return services
}

// waitForWatchedDevice follows docs/api.md until the stream adds deviceID, and returns how many streams that took.
func waitForWatchedDevice(ctx context.Context, services *client.Services, deviceID string) (streamCount int, _ error) {
	readStream := func() error {
		stream, err := services.Admin.WatchRosters(ctx, &pb.WatchRostersRequest{})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if slices.ContainsFunc(stream.Msg().Changes, func(change *pb.RosterChange) bool { return change.DeviceId == deviceID }) {
				return nil
			}
		}
		return stream.Err()
	}
	for streamCount = 1; ; streamCount++ {
		if err := readStream(); err == nil || ctx.Err() != nil {
			return streamCount, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestWatchLeavesAFailedNode(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, injectFault := range followerFaults {
		for timing, delay := range map[string]time.Duration{"before": -5 * time.Second, "during": 30 * time.Second} {
			t.Run(name+" "+timing+" the stream", func(t *testing.T) {
				simulateNodes(t, func(f *nodeFixture) {
					services := f.newFollowerServices(f.nodes[0].identity.Secrets.AdminToken)
					ctx, cancel := context.WithTimeout(f.Context(), max(delay, -delay)+8*time.Second)
					defer cancel()
					results, expectedCount := make(chan error, 1), 2 // One is on the failed node, and one on another.
					if name == "pause" && delay < 0 {
						expectedCount = 1 // The SDK moves a request that has no response.
					}
					time.AfterFunc(max(-delay, 0), func() {
						streamCount, err := waitForWatchedDevice(ctx, services, "joiner")
						if err == nil && streamCount != expectedCount {
							f.Errorf("the watch took %d streams, expected %d", streamCount, expectedCount)
						}
						results <- err
					})
					time.Sleep(max(delay, 0))
					injectFault(f, f.nodes[1])
					f.join(serverB, "first") // A write fails the store of a node whose disk is full.
					time.Sleep(2 * time.Second)
					f.join(serverB, "joiner")
					f.requireNoError(<-results)
				})
			})
		}
	}
}

func TestRequestsLeaveAFailedNode(t *testing.T) {
	t.Parallel()
	for name, injectFault := range followerFaults {
		t.Run(name, func(t *testing.T) {
			simulateNodes(t, func(f *nodeFixture) {
				services := f.newFollowerServices(f.issueToken(serverA, creatorName))
				renameRoom := func() error {
					ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
					defer cancel()
					_, err := services.Rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: f.roomID, Name: name})
					return err
				}
				f.requireNoError(renameRoom())
				injectFault(f, f.nodes[1])
				f.join(serverB, "first")
				time.Sleep(5 * time.Second)
				if code := connect.CodeOf(renameRoom()); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
					f.Errorf("the request to the failed node has the code %v", code)
				}
				f.requireNoError(renameRoom())
			})
		})
	}
}
