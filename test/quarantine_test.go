package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/config"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (o *operator) newClientOptions(user string) client.Options {
	return client.Options{ServerURL: o.url, Token: client.NewStaticToken(o.runCommand("token", user)), DeviceID: "laptop", TLSConfig: o.tlsConfig}
}

// killLeaderWithUncommittedBan returns the dead leader of three dead nodes, whose log alone has a ban of mallory in roomID.
// A leader commits one batch at a time, so a periodic one can keep the ban out of its log. The setup then starts again.
func killLeaderWithUncommittedBan(t *testing.T) (leader *operator, roomID, otherRoomID string) {
	const maxAttemptCount, reason = 8, "a text that only the ban contains"
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	for range maxAttemptCount {
		leader, followers := startThreeNodesWithoutPeers(t)
		roomID, otherRoomID := leader.runCommand("room", "create", "--public", "--as", "alice"), leader.runCommand("room", "create", "--public", "--as", "alice")
		leader.runCommand("room", "join", roomID, "--as", "mallory")
		services, err := client.NewServices(leader.newClientOptions("alice"))
		requireSuccess(t, err)
		_, err = services.Rooms.SetRoomName(newStepContext(t), &pb.SetRoomNameRequest{RoomId: roomID, Name: "Council"}) // It opens the connection, and fetches the write epoch.
		requireSuccess(t, errors.Join(err, followers[0].process.Pause(), followers[1].process.Pause()))
		for _, follower := range followers { // The signal stops a process only once one of its threads has handled it.
			waitUntil(t, convergenceLimit, func() error {
				return checkContains(readFile(t, fmt.Sprintf("/proc/%d/status", follower.process.GetPID())), "T (stopped)")
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
		_, err = services.Rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: roomID, UserId: "@mallory:north.test", Reason: reason})
		cancel()
		services.Close()
		if err == nil {
			t.Fatal("the ban is acknowledged without a majority")
		}
		for _, node := range append(followers, leader) {
			node.process.Kill()
		}
		isLogged := false
		walkFiles(t, leader.resolvePath("data"), func(_ string, content []byte) { isLogged = isLogged || bytes.Contains(content, []byte(reason)) })
		if isLogged {
			return leader, roomID, otherRoomID
		}
	}
	t.Fatalf("no file of the leader has the ban after %d attempts", maxAttemptCount)
	return nil, "", ""
}

func TestFailedBanOfADetachedLeaderWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"apply", "discard"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			leader, roomID, otherRoomID := killLeaderWithUncommittedBan(t)
			leader.runCommand("node", "detach", "--accept-loss")
			leader.editConfig(func(c *config.Config) { c.Nodes = config.Nodes{} })
			leader.restartServer()

			leader.expectFailure("the check quarantine failed", "status")
			output, _ := leader.tryCommand("doctor")
			requireSuccess(t, checkContains(output, "rollcall quarantine apply"))
			requireSuccess(t, checkContains(leader.runCommand("quarantine", "list"), "@mallory:north.test"))
			leader.runCommand("room", "join", otherRoomID, "--as", "mallory")
			mallory, err := client.New(leader.newClientOptions("mallory"))
			requireSuccess(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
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
