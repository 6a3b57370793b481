package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestFailedBanOfADetachedLeaderWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"apply", "discard"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			leader, followers := startThreeNodesWithoutPeers(t)
			roomID, otherRoomID := leader.runCommand("room", "create", "--public", "--as", "alice"), leader.runCommand("room", "create", "--public", "--as", "alice")
			leader.runCommand("room", "join", roomID, "--as", "mallory")
			newOptions := func(user string) client.Options {
				return client.Options{ServerURL: leader.url, Token: client.NewStaticToken(leader.runCommand("token", user)), DeviceID: "laptop", TLSConfig: leader.tlsConfig}
			}
			services, err := client.NewServices(newOptions("alice"))
			requireSuccess(t, err)
			defer services.Close()
			_, err = services.Rooms.SetRoomName(newStepContext(t), &pb.SetRoomNameRequest{RoomId: roomID, Name: "Council"}) // It opens the connection, and fetches the write epoch.
			requireSuccess(t, errors.Join(err, followers[0].process.Pause(), followers[1].process.Pause()))
			ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
			defer cancel()
			if _, err := services.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: roomID, UserId: "@mallory:north.test"}); err == nil {
				t.Fatal("the ban is acknowledged without a majority")
			}
			for _, node := range append(followers, leader) {
				node.process.Kill()
			}
			leader.runCommand("node", "detach", "--accept-loss")
			leader.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
			leader.restartServer()

			leader.expectFailure("the check quarantine failed", "status")
			output, _ := leader.tryCommand("doctor")
			requireSuccess(t, checkContains(output, "rollcall quarantine apply"))
			requireSuccess(t, checkContains(leader.runCommand("quarantine", "list"), "@mallory:north.test"))
			leader.runCommand("room", "join", otherRoomID, "--as", "mallory")
			mallory, err := client.New(newOptions("mallory"))
			requireSuccess(t, err)
			ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if call, err := mallory.Join(ctx, roomID, client.JoinOptions{}); err == nil {
				call.Close()
				t.Fatal("the target of the quarantined ban has joined the call")
			}

			leader.runCommand("quarantine", action)
			leader.waitForOutput("quarantine ok", "status")
			if action == "apply" {
				leader.expectFailure("banned", "room", "join", roomID, "--as", "mallory")
			} else {
				leader.addMember(startMonitoredCall(t, roomID), "mallory")
			}
		})
	}
}
