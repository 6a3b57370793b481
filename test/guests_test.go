package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

func TestGuestAttendsWithALinkAndIsErased(t *testing.T) {
	t.Parallel()
	federation := launchFederation(t, 2)
	servers := federation.Servers
	home, chair, clerk, name := servers[0], newServerShell(t, servers[0]), newServerShell(t, servers[1]), rand.Text()
	roomID := chair.runCommand("room", "create", "--as", "chair")
	chair.runCommand("room", "invite", roomID, servers[1].FormatUserID("clerk"), "--as", "chair")
	chair.runCommand("room", "power", roomID, servers[1].FormatUserID("clerk"), "50", "--as", "chair")
	clerk.runCommand("room", "join", roomID, "--as", "clerk")
	url := chair.runCommand("guest", "link", roomID, "--max-uses", "2", "--as", "chair")
	link, err := client.ParseGuestURL(url)
	requireSuccess(t, err)

	resident := shell{t: t, directory: t.TempDir()}
	resident.expectFailure("certificate", "guest", "redeem", url, name)
	resident.environment = []string{"ROLLCALL_CA_FILE=" + federation.CAFile}
	token := resident.runCommand("guest", "redeem", url, name)
	resident.environment = append(resident.environment, "ROLLCALL_SERVER="+link.ServerURL, "ROLLCALL_TOKEN="+token)
	resident.expectFailure("a guest's token does not permit", "room", "create")
	answer := make(chan error, 1)
	go func() {
		_, err := resident.tryCommand("knock", "wait", roomID)
		answer <- err
	}()
	clerk.waitForOutput(name, "knock", "list", roomID, "--as", "clerk")
	requireSuccess(t, checkContains(clerk.runCommand("knock", "admit", roomID, "--all", "--as", "clerk"), "Knocks admitted: 1."))
	requireSuccess(t, <-answer)

	requireSuccess(t, home.Restart(newStepContext(t)))
	device, err := client.New(client.Options{ServerURL: link.ServerURL, Token: client.NewStaticToken(token), DeviceID: "phone", TLSConfig: federation.NewTLSConfig()})
	requireSuccess(t, err)
	call, err := device.Join(newStepContext(t), roomID, client.JoinOptions{})
	requireSuccess(t, err)
	defer call.Close()
	clerk.waitForOutput(name, "roster", roomID, "--as", "clerk")
	_, err = call.Leave(newStepContext(t))
	requireSuccess(t, err)

	chair.waitForOutput("1 of 2 "+url, "guest", "links", roomID, "--as", "chair")
	chair.runCommand("guest", "revoke", roomID, link.Secret[:8], "--as", "chair")
	resident.expectFailure("was revoked", "guest", "redeem", url, "Late")

	userID := device.GetUserID()
	requireSuccess(t, checkContains(chair.runCommand("user", "export", userID), name))
	admin := home.NewAdminClient()
	exported, err := admin.ListUserEvents(newStepContext(t), &pb.ListUserEventsRequest{UserId: userID})
	if requireSuccess(t, err); len(exported.KnockDecisions) != 1 {
		t.Fatalf("the export has the decisions %v, expected one", exported.KnockDecisions)
	}
	// An erasure keeps the hash of the user ID, but not that followed by the room's.
	userHash, roomHash := store.HashUserID(userID), store.HashRoomID(roomID)
	chair.runCommand("user", "erase", userID)
	exported, err = admin.ListUserEvents(newStepContext(t), &pb.ListUserEventsRequest{UserId: userID})
	if requireSuccess(t, err); len(exported.KnockDecisions)+len(exported.Events) != 0 {
		t.Errorf("the export after the erasure is %v", exported)
	}
	for _, server := range servers {
		if paths := listFilesWith(t, server, name); len(paths) > 0 {
			t.Errorf("%v have the guest's name after the erasure", paths)
		}
		walkFiles(t, server.Config.DataDirectory, func(path string, content []byte) {
			if strings.Contains(string(content), string(userHash[16:])+string(roomHash[:])) {
				t.Errorf("%s has the guest's admission after the erasure", path)
			}
		})
		if strings.Contains(readFile(t, server.LogPath), link.Secret[8:]) {
			t.Errorf("the log of %s has the link's secret", server.Name)
		}
	}
}

// BenchmarkAdmitKnocks times one AdmitKnocks for guests who wait in WatchAdmission. The moderator is on another server than they are.
// It also times the updates of a device in the same call, from the first redemption to the last answer. Run it with -benchtime 1x.
func BenchmarkAdmitKnocks(b *testing.B) {
	for _, joinRule := range []pb.JoinRule{pb.JoinRule_JOIN_RULE_PUBLIC, pb.JoinRule_JOIN_RULE_INVITE} {
		for _, knockCount := range []int{2000, 20_000} {
			b.Run(fmt.Sprintf("%v/knocks=%d", joinRule, knockCount), func(b *testing.B) {
				for range b.N {
					measureAdmission(b, joinRule, knockCount)
				}
			})
		}
	}
}

func measureAdmission(b *testing.B, joinRule pb.JoinRule, knockCount int) {
	b.StopTimer()
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	federation, err := cluster.Launch(ctx, cluster.Options{Servers: make([]cluster.ServerOptions, 2), UsePlainHTTP: true, RootDirectory: b.TempDir(), Executable: executable})
	requireSuccess(b, err)
	defer federation.Close()
	// HTTP/2 needs few sockets for all knocks.
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	home, remote := federation.Servers[0], federation.Servers[1]
	newClient := func(token string) cluster.BearerClient {
		return cluster.BearerClient{Client: &http.Client{Transport: transport}, Token: token}
	}
	chairToken, err := home.IssueToken("chair")
	requireSuccess(b, err)
	clerkToken, err := remote.IssueToken("clerk")
	requireSuccess(b, err)
	rooms, chair := rollcallv1connect.NewRoomServiceClient(newClient(chairToken), home.URL), rollcallv1connect.NewGuestServiceClient(newClient(chairToken), home.URL)
	clerk := rollcallv1connect.NewGuestServiceClient(newClient(clerkToken), remote.URL)
	room, err := rooms.CreateRoom(ctx, &pb.CreateRoomRequest{JoinRule: joinRule})
	requireSuccess(b, err)
	_, err = rooms.InviteUser(ctx, &pb.InviteUserRequest{RoomId: room.RoomId, UserId: remote.FormatUserID("clerk")})
	requireSuccess(b, err)
	_, err = rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: room.RoomId, UserId: remote.FormatUserID("clerk"), Level: 50})
	requireSuccess(b, err)
	_, err = rollcallv1connect.NewRoomServiceClient(newClient(clerkToken), remote.URL).JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: room.RoomId})
	requireSuccess(b, err)

	device, err := home.NewDevice("chair", "desk")
	requireSuccess(b, err)
	call, err := device.Join(ctx, room.RoomId, client.JoinOptions{})
	requireSuccess(b, err)
	defer call.Close()
	var updates errgroup.Group
	var updateDurations []time.Duration
	updateContext, stopUpdates := context.WithCancel(ctx)
	defer stopUpdates()
	updates.Go(func() error {
		for ; updateContext.Err() == nil; time.Sleep(200 * time.Millisecond) {
			startedAt := time.Now()
			if _, err := call.Update(ctx, false, []byte(rand.Text())); err != nil {
				return err
			}
			updateDurations = append(updateDurations, time.Since(startedAt))
		}
		return nil
	})

	const linkUseCount, knockInterval = 2000, 500 * time.Microsecond
	var knockers errgroup.Group
	var link *pb.CreateGuestLinkResponse
	var mutex sync.Mutex
	var lastAnswerAt time.Time
	for index, startedAt := 0, time.Now(); index < knockCount; index++ {
		if index%linkUseCount == 0 {
			link, err = chair.CreateGuestLink(ctx, &pb.CreateGuestLinkRequest{RoomId: room.RoomId})
			requireSuccess(b, err)
		}
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * knockInterval)))
		request := &pb.RedeemGuestLinkRequest{RoomId: room.RoomId, Secret: link.Link.Secret, Name: fmt.Sprint("Resident ", index)}
		knockers.Go(func() error {
			guest, err := chair.RedeemGuestLink(ctx, request)
			knocker := rollcallv1connect.NewGuestServiceClient(newClient(guest.GetToken()), home.URL)
			for answer := new(pb.WatchAdmissionResponse); err == nil && !answer.IsAdmitted; {
				answer, err = knocker.WatchAdmission(ctx, &pb.WatchAdmissionRequest{RoomId: room.RoomId})
			}
			mutex.Lock()
			defer mutex.Unlock()
			lastAnswerAt = time.Now()
			return err
		})
	}
	var listDuration time.Duration
	for listed := new(pb.ListKnocksResponse); len(listed.Knocks) < knockCount; time.Sleep(200 * time.Millisecond) {
		startedAt := time.Now()
		listed, err = clerk.ListKnocks(ctx, &pb.ListKnocksRequest{RoomId: room.RoomId, Limit: uint32(knockCount)})
		requireSuccess(b, err)
		listDuration = time.Since(startedAt)
	}
	startedAt := time.Now()
	b.StartTimer()
	admitted, err := clerk.AdmitKnocks(ctx, &pb.AdmitKnocksRequest{RoomId: room.RoomId, All: true})
	b.StopTimer()
	if requireSuccess(b, err); int(admitted.Count) != knockCount {
		b.Fatalf("admitted %d knocks, expected %d", admitted.Count, knockCount)
	}
	requireSuccess(b, knockers.Wait())
	stopUpdates()
	requireSuccess(b, updates.Wait())
	b.ReportMetric(slices.Max(updateDurations).Seconds()*1000, "ms/slowest-update")
	b.ReportMetric(listDuration.Seconds()*1000, "ms/list")
	b.ReportMetric(lastAnswerAt.Sub(startedAt).Seconds()*1000, "ms/last-answer")
}
