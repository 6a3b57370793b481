package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
	"github.com/rollcall/rollcall/sfu"
)

func (s *site) banUser(serverIndex int, localpart string) {
	s.Helper()
	_, err := s.chair.BanUser(s.newStepContext(), &pb.BanUserRequest{RoomId: s.roomID, UserId: s.Servers[serverIndex].FormatUserID(localpart)})
	if client.FindUnsavedReceipt(err) == nil { // An eviction needs no mirror.
		s.requireNoError(err)
	}
}

func (s *site) hangUp(call *client.Call) {
	s.Helper()
	_, err := call.Leave(s.newStepContext())
	s.requireNoError(err)
}

func TestLeaversAreEvictedAndStayOut(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 3)...)
	aliceCall, bobCall, carolCall, daveCall := s.inviteAndJoin(0, "alice"), s.inviteAndJoin(1, "bob"), s.inviteAndJoin(2, "carol"), s.inviteAndJoin(2, "dave")
	alice, bob, carol, dave := s.connect(aliceCall), s.connect(bobCall), s.connect(carolCall), s.connect(daveCall)
	alice.requireFirstPermission(true)
	oldTicket, oldToken := s.getTicket(bobCall, ""), bob.waitForRefreshedToken()
	s.banUser(1, "bob")
	bob.waitForEviction()
	s.waitForMetric(`evictions_total{reason="removed_from_room"}`, 1)

	t.Log("Neither his ticket nor LiveKit's refreshed token passes the gateway.")
	_, err := s.exchangeTicket(oldTicket)
	s.expectRefusal(err, "403", "has ended")
	_, err = dialSignalling(t.Context(), formatEndpoint(s.gatewayURL), oldToken)
	s.expectRefusal(err, "403", "has ended")

	t.Log("At LiveKit's own port he is evicted again, also under a second identity.")
	for _, parameters := range []string{"", "publish=second&"} {
		bypassing, err := s.dialParticipant(s.newStepContext(), formatEndpoint(s.liveKitURL)+parameters, oldToken)
		s.requireNoError(err)
		bypassing.waitForEviction()
	}

	t.Log("A member leaves while the gateway is down.")
	s.gateway.Kill()
	s.hangUp(carolCall)
	s.requireNoError(s.gateway.Restart(s.newStepContext()))
	s.waitForMetric(`evictions_total{reason="hang_up"}`, 1)
	carol.waitForEnd()

	t.Log("A ban evicts the user of a server that is down.")
	s.Servers[2].Kill()
	s.banUser(2, "dave")
	s.waitForMetric(`evictions_total{reason="removed_from_room"}`, 1)
	dave.waitForEnd()
	s.waitForMetric(`participants{status="listed"}`, 1)
	alice.requireConnected()
}

func TestGuestIsAdmittedAndEvicted(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 1)...)
	_, err := s.chair.SetRoomSetting(t.Context(), &pb.SetRoomSettingRequest{RoomId: s.roomID, Name: "guest_rule", Value: "direct"})
	s.requireNoError(err)
	created, err := s.chairServices.Guests.CreateGuestLink(t.Context(), &pb.CreateGuestLinkRequest{RoomId: s.roomID})
	s.requireNoError(err)
	options := client.Options{ServerURL: s.Servers[0].URL, DeviceID: "phone", TLSConfig: s.NewTLSConfig()}
	redeemed, err := client.RedeemGuestLink(s.newStepContext(), options, client.GuestURL{ServerURL: options.ServerURL, RoomID: s.roomID, Secret: created.Link.Secret}, "Visitor")
	s.requireNoError(err)
	options.Token = client.NewStaticToken(redeemed.Token)
	device, err := client.New(options)
	s.requireNoError(err)
	call, err := device.Join(s.newStepContext(), s.roomID, client.JoinOptions{})
	s.requireNoError(err)
	defer call.Close()
	verifier, err := sfu.NewVerifier(s.Directory.EncodeFile(), s.gatewayURL)
	s.requireNoError(err)
	if ticket, err := verifier.VerifyTicket(s.getTicket(call, ""), time.Now()); ticket.UserID != redeemed.UserId || ticket.Name != "Visitor" || ticket.Kind != "guest" {
		t.Errorf("the ticket is %+v with the error %v, expected one of the guest Visitor", ticket, err)
	}
	guest := s.connect(call)
	_, err = s.chair.BanUser(t.Context(), &pb.BanUserRequest{RoomId: s.roomID, UserId: redeemed.UserId})
	s.requireNoError(err)
	guest.waitForEviction()
}

func TestPublishingFollowsTheRightToSend(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 2)...)
	_, err := s.chair.SetRoomSetting(t.Context(), &pb.SetRoomSettingRequest{RoomId: s.roomID, Name: "send_level", Value: "50"})
	s.requireNoError(err)
	call, userID := s.inviteAndJoin(1, "resident"), s.Servers[1].FormatUserID("resident")
	resident := s.connect(call)
	resident.requireFirstPermission(false)
	_, err = s.chairServices.Stage.GiveFloor(t.Context(), &pb.GiveFloorRequest{RoomId: s.roomID, UserId: userID})
	s.requireNoError(err)
	resident.waitForPermission(true)
	speakerGrant, err := s.exchangeTicket(s.getTicket(call, ""))
	if s.requireNoError(err); !speakerGrant.MaySend {
		t.Fatal("the holder of the floor got a token that cannot publish")
	}
	_, err = s.chairServices.Stage.TakeFloor(t.Context(), &pb.TakeFloorRequest{RoomId: s.roomID})
	s.requireNoError(err)
	resident.waitForPermission(false)

	t.Log("The speaker's token has lost its right at the gateway, and loses it again at LiveKit's own port.")
	resident, err = s.dialParticipant(s.newStepContext(), formatEndpoint(s.gatewayURL), speakerGrant.Token)
	s.requireNoError(err)
	resident.requireFirstPermission(false)
	resident, err = s.dialParticipant(s.newStepContext(), formatEndpoint(s.liveKitURL), speakerGrant.Token)
	s.requireNoError(err)
	resident.waitForPermission(false)
	resident.requireConnected()
}

func TestNobodyIsEvictedWhileTheRosterIsUnknown(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 3)...)
	stayerCall, leaverCall, lateCall := s.inviteAndJoin(1, "stayer"), s.inviteAndJoin(1, "leaver"), s.inviteAndJoin(1, "late")
	stayer, leaver := s.connect(stayerCall), s.connect(leaverCall)
	s.Servers[0].Kill()
	s.waitForMetric(`participants{status="unknown"}`, 2)
	s.waitForMetric("ready", 0)
	s.requireNoError(checkPage(s.gatewayURL+"/readyz", "not ready"))
	_, err := s.exchangeTicket(s.getTicket(lateCall, ""))
	s.expectRefusal(err, "503", "the SFU's server")
	s.hangUp(leaverCall)

	t.Log("A participant that is in LiveKit's room can still reconnect.")
	stayer.requireConnected()
	stayer, err = s.dialParticipant(s.newStepContext(), formatEndpoint(s.gatewayURL), stayer.waitForRefreshedToken())
	s.requireNoError(err)
	leaver.requireConnected()
	s.requireNoError(s.Servers[0].Restart(s.newStepContext()))
	leaver.waitForEviction()
	late := s.connect(lateCall)
	s.waitForMetric(`participants{status="listed"}`, 2)

	t.Log("The gateway's server leaves the room, and its roster becomes empty.")
	_, err = s.chair.LeaveRoom(s.newStepContext(), &pb.LeaveRoomRequest{RoomId: s.roomID})
	s.requireNoError(err)
	s.waitForMetric(`participants{status="unknown"}`, 2)
	_, err = s.exchangeTicket(s.getTicket(lateCall, ""))
	s.expectRefusal(err, "503", "is not in room")
	stayer.requireConnected()
	late.requireConnected()
}

// describeLatencies returns the median and the maximum.
func describeLatencies(latencies []time.Duration) string {
	slices.Sort(latencies)
	return fmt.Sprintf("median %v, maximum %v of %d", latencies[len(latencies)/2].Round(100*time.Microsecond), latencies[len(latencies)-1].Round(100*time.Microsecond), len(latencies))
}

// BenchmarkEviction measures from a request to the arrival of LiveKit's leave message. The leaver's home server is not the gateway's.
func BenchmarkEviction(b *testing.B) {
	s := startSite(b, make([]cluster.ServerOptions, 3)...)
	s.connect(s.inviteAndJoin(0, "stayer"))
	s.waitForMetric(`participants{status="listed"}`, 1)
	var bans, hangUps, returns []time.Duration
	for index := 0; b.Loop(); index++ {
		bannedName := fmt.Sprint("banned", index)
		leaverCall := s.inviteAndJoin(2, fmt.Sprint("leaver", index))
		banned, leaver := s.connect(s.inviteAndJoin(1, bannedName)), s.connect(leaverCall)
		oldToken, startedAt := banned.waitForRefreshedToken(), time.Now()
		s.banUser(1, bannedName)
		bans = append(bans, banned.waitForEviction().Sub(startedAt))
		startedAt = time.Now()
		s.hangUp(leaverCall)
		hangUps = append(hangUps, leaver.waitForEviction().Sub(startedAt))
		startedAt = time.Now()
		bypassing, err := s.dialParticipant(s.newStepContext(), formatEndpoint(s.liveKitURL), oldToken)
		s.requireNoError(err)
		returns = append(returns, bypassing.waitForEviction().Sub(startedAt))
	}
	b.Logf("\nban: %s\nhang-up: %s\nold token at LiveKit's own port: %s", describeLatencies(bans), describeLatencies(hangUps), describeLatencies(returns))
}
