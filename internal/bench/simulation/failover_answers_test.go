package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/memnet"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/limits"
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
		creator, nonMember := f.newRoomClient(serverA, creatorName), f.newRoomClient(serverA, "nonmember")
		userID, revoking := "@nonmember:"+f.Servers[serverA].Name, f.revokeServerC()
		f.cutFromNodes(f.nodes[0])
		var requests sync.WaitGroup
		for name, send := range map[string]func() (any, error){
			"GetRoom":        func() (any, error) { return nonMember.GetRoom(ctx, &pb.GetRoomRequest{RoomId: f.roomID}) },
			"CompareRosters": func() (any, error) { return nonMember.CompareRosters(ctx, &pb.CompareRostersRequest{RoomId: f.roomID}) },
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

// loseLeaderAfterAddition cuts the leader's power once observer lists memberID, and before that batch has reached
// another voter. The next leader needs about 2 s for its link with serverB.
func loseLeaderAfterAddition(f *nodeFixture, observer *device, memberID string, addMember func()) {
	for _, follower := range f.nodes[1:3] {
		f.Network.SetConditions(f.nodes[0].Name, follower.Name, memnet.Conditions{Latency: 25 * time.Millisecond})
	}
	addMember()
	for startedAt := time.Now(); !slices.Contains(observer.listRoster(), memberID); time.Sleep(time.Millisecond) {
		if time.Since(startedAt) > limits.ConvergenceTimeout {
			f.Fatalf("the roster of device %s lacks %s", observer.id, memberID)
		}
	}
	f.cutFromNodes(f.nodes[0])
	f.nodes[0].CutPower()
	for _, node := range f.nodes[1:] {
		f.Network.SetConditions(node.Name, f.Servers[serverB].Name, memnet.Conditions{Latency: 250 * time.Millisecond})
	}
}

func requireRemovalCount(f *nodeFixture, observer *device, memberID string, expectedCount int) {
	f.Helper()
	if count := observer.countChanges(client.MemberRemoved, memberID); count != expectedCount {
		f.Errorf("device %s removed %s %d times, expected %d", observer.id, memberID, count, expectedCount)
	}
}

// P5, P6, P8: only the lost node has shown the joiner, and its device resumes on another.
func TestResumeAfterAFailoverKeepsAMemberOfTheLastBatch(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		var joiner *device
		loseLeaderAfterAddition(f, f.devices[0], "joiner", func() { joiner = f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyDevices(append(f.devices, joiner)...)())
		requireRemovalCount(f, f.devices[0], "joiner", 0)
	})
}

// P8: the resume waits for the joiner's server, but not for longer than the device may be unsettled.
func TestResumeOutlastsTheServerOfAnUndecidedMember(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		loseLeaderAfterAddition(f, f.devices[0], "joiner", func() { f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
		f.Servers[serverB].CutPower()
		time.Sleep(limits.ConvergenceTimeout - 2*time.Second)
		f.requireNoError(f.devices[0].verifyResumed())
		f.requireThroughout(limits.LeaseDelay, verifyDevices(f.devices[:3]...))
		f.requireSameMembership(f.devices[:3]...)
		requireRemovalCount(f, f.devices[0], "joiner", 1)
	})
}

// expireServerB cuts serverB off until its member has left every roster of serverA.
func expireServerB(f *nodeFixture) {
	f.cutServer(serverB)
	for _, node := range f.nodes {
		f.Network.Cut(node.Name, f.Servers[serverB].Name)
	}
	time.Sleep(limits.EntryTTL + 5*time.Second)
	requireRemovalCount(f, f.devices[0], "b", 1)
}

// P6, P8: the renewal that ends an expiry causes no write, so every edge counts as unchanged.
func TestEarlyAnswerKeepsAMemberThatTheLastRenewalShowed(t *testing.T) {
	simulateSlowAdoption(t, func(f *nodeFixture) {
		expireServerB(f)
		loseLeaderAfterAddition(f, f.devices[0], "b", f.Network.HealAll)
		time.Sleep(limits.ConvergenceTimeout)
		f.requireNoError(verifyDevices(f.devices...)())
		requireRemovalCount(f, f.devices[0], "b", 1)
	})
}

// P3, P6: a node that never leads has shown the joiner, and the voters have not.
func TestFailoverKeepsAMemberThatAnotherEdgeShows(t *testing.T) {
	t.Parallel()
	changes := map[string]func(*nodeFixture, *device){
		"stays":            nil,
		"leaves":           func(_ *nodeFixture, joiner *device) { joiner.hangUp() },
		"loses its server": func(f *nodeFixture, _ *device) { f.Servers[serverB].CutPower() },
	}
	for name, removeJoiner := range changes {
		t.Run("the member "+name, func(t *testing.T) {
			simulateDeviceNodes(t, func(f *nodeFixture) {
				var joiner *device
				observer, laggingDevice := f.devices[3], f.devices[1]
				loseLeaderAfterAddition(f, observer, "joiner", func() { joiner = f.startDevice(deviceOptions{server: serverB, id: "joiner"}) })
				expectedAdditionCount, expectedRemovalCount := 1, 0
				if removeJoiner != nil {
					removeJoiner(f, joiner)
					expectedAdditionCount, expectedRemovalCount = 0, 1
				}
				time.Sleep(limits.ConvergenceTimeout)
				f.requireNoError(verifyDevices(f.devices[:len(f.nodes)]...)())
				requireRemovalCount(f, observer, "joiner", expectedRemovalCount)
				if count := laggingDevice.countChanges(client.MemberAdded, "joiner"); count != expectedAdditionCount {
					f.Errorf("device %s added the joiner %d times, expected %d", laggingDevice.id, count, expectedAdditionCount)
				}
			})
		})
	}
}

func TestRosterReadOmitsNoMemberThatHasYetToResume(t *testing.T) {
	for name, changeDisk := range map[string]func(*Server) error{"power cut": nil, "disk loss": (*Server).WipeData} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				a, late := f.join(serverA, "a"), f.join(serverA, "late")
				time.Sleep(time.Second)
				late.disconnect()
				f.restartServer(serverA, changeDisk)
				f.requireThroughout(7*time.Second, func() error {
					if roster, err := f.readRoster(a); err == nil && len(roster) != 2 {
						return fmt.Errorf("the roster is %v, expected both devices or an error", roster)
					}
					return nil
				})
				f.Network.HealAll()
				f.waitUntil(3*time.Second, f.verifyCall(a, late))
			})
		})
	}
}
