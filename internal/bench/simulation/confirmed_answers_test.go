package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

// newNodeAdmin returns a client that sends every request to node.
func newNodeAdmin(node *Server) rollcallv1connect.AdminServiceClient {
	return rollcallv1connect.NewAdminServiceClient(cluster.BearerClient{Client: node.httpClient, Token: node.identity.Secrets.AdminToken}, node.URL)
}

// readBackup returns the error that ends the stream of CreateBackup.
func readBackup(ctx context.Context, admin rollcallv1connect.AdminServiceClient) error {
	stream, err := admin.CreateBackup(ctx, &pb.CreateBackupRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
	}
	return stream.Err()
}

func (f *fixture) expectUnavailable(name string, err error) {
	f.Helper()
	if getRefusal(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
		f.Errorf("%s returned %v, expected UNAVAILABLE", name, err)
	}
}

func (f *fixture) revokeServerC() *directory.Directory {
	revoking, err := f.cluster.Directory.RevokeServer(f.cluster.DirectoryAuthority, f.Servers[serverC].Name)
	f.requireNoError(err)
	return revoking
}

// The leader needs a second to notice the cut. It cannot know whether the other nodes have changed the state since.
func TestLeaderWithoutQuorumGivesNoFinalAnswer(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		ctx, admin := f.Context(), newNodeAdmin(f.nodes[0])
		creator, stranger := f.newRoomClient(serverA, creatorName), f.newRoomClient(serverA, "stranger")
		userID, revoking := "@stranger:"+f.Servers[serverA].Name, f.revokeServerC()
		f.cutFromNodes(f.nodes[0])
		var requests sync.WaitGroup
		for name, send := range map[string]func() (any, error){
			"GetRoom":        func() (any, error) { return stranger.GetRoom(ctx, &pb.GetRoomRequest{RoomId: f.roomID}) },
			"CompareRosters": func() (any, error) { return stranger.CompareRosters(ctx, &pb.CompareRostersRequest{RoomId: f.roomID}) },
			"UnbanUser": func() (any, error) {
				return creator.UnbanUser(ctx, &pb.UnbanUserRequest{RoomId: f.roomID, UserId: userID})
			},
			"GetErasure":   func() (any, error) { return admin.GetErasure(ctx, &pb.GetErasureRequest{UserId: userID}) },
			"RemoveNode":   func() (any, error) { return admin.RemoveNode(ctx, &pb.RemoveNodeRequest{Address: "new.test:8449"}) },
			"GetDirectory": func() (any, error) { return admin.GetDirectory(ctx, &pb.GetDirectoryRequest{}) },
			"CreateBackup": func() (any, error) { return nil, readBackup(ctx, admin) },
			"PublishDirectory": func() (any, error) {
				return admin.PublishDirectory(ctx, &pb.PublishDirectoryRequest{Directory: revoking.Encode()})
			},
		} {
			requests.Go(func() {
				_, err := send()
				f.expectUnavailable(name, err)
			})
		}
		requests.Wait()
	})
}

func TestFollowerWithoutQuorumRefusesDirectoryRequests(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		admin := newNodeAdmin(f.nodes[1])
		f.cutFromNodes(f.nodes[1])
		time.Sleep(3 * time.Second)
		_, err := admin.PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: f.revokeServerC().Encode()})
		f.expectUnavailable("PublishDirectory", err)
		_, err = admin.GetDirectory(f.Context(), &pb.GetDirectoryRequest{})
		f.expectUnavailable("GetDirectory", err)
	})
}

func TestPublishedDirectorySurvivesTheLossOfTheLeader(t *testing.T) {
	simulateNodes(t, func(f *nodeFixture) {
		// The other servers must not return the directory to the next leader.
		for _, peer := range f.Servers[serverB:] {
			for _, node := range f.nodes {
				f.Network.Cut(node.Name, peer.Name)
			}
		}
		revoking := f.revokeServerC()
		_, err := newNodeAdmin(f.nodes[0]).PublishDirectory(f.Context(), &pb.PublishDirectoryRequest{Directory: revoking.Encode()})
		f.requireNoError(err)
		f.nodes[0].CutPower()
		time.Sleep(maxFailoverDuration)
		response, err := newNodeAdmin(f.nodes[1]).GetDirectory(f.Context(), &pb.GetDirectoryRequest{})
		f.requireNoError(err)
		if string(response.Directory) != string(revoking.Encode()) {
			f.Errorf("the next leader has this directory, expected version %d:\n%s", revoking.GetVersion(), response.Directory)
		}
	})
}

func TestBackupIsRefusedUntilTheDatabaseIsRecovered(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.cutServer(serverA)
		f.restartServer(serverA, (*Server).WipeData)
		time.Sleep(10 * time.Second)
		admin := newNodeAdmin(f.Servers[serverA])
		f.expectUnavailable("CreateBackup", readBackup(f.Context(), admin))
		f.Network.HealAll()
		f.requireNoError(f.Servers[serverA].WaitUntilReady(20 * time.Second))
		f.requireNoError(readBackup(f.Context(), admin))
	})
}
