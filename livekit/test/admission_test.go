package test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/sfuticket"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// dialWithForm returns the answer, as an error, to a WebSocket upgrade that has a parameter in a multipart body.
func (s *site) dialWithForm(token, name, value string) error {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	s.requireNoError(errors.Join(form.WriteField(name, value), form.Close()))
	request, err := http.NewRequestWithContext(s.newStepContext(), http.MethodGet, s.gatewayURL+"/rtc?protocol=15&access_token="+token, &body)
	s.requireNoError(err)
	request.Header = http.Header{
		"Content-Type": {form.FormDataContentType()}, "Connection": {"Upgrade"}, "Upgrade": {"websocket"},
		"Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
	}
	response, err := http.DefaultClient.Do(request)
	s.requireNoError(err)
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 256)) // The error has whatever was read.
	return fmt.Errorf("%d %q", response.StatusCode, start)
}

func TestGatewayRefusesBadTickets(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 3)...)
	call := s.inviteAndJoin(1, "bob")
	otherRoomID := s.createRoom(s.chair, pb.JoinRule_JOIN_RULE_PUBLIC)
	valid := sfuticket.Ticket{RoomID: s.roomID, MembershipID: call.GetMembershipID(), UserID: s.Servers[1].FormatUserID("bob"), Audience: s.gatewayURL}
	homeKey, otherKey := s.Servers[1].Secrets.SigningKeys[0], s.Servers[2].Secrets.SigningKeys[0]
	exchangeSigned := func(ticket sfuticket.Ticket, key ed25519.PrivateKey, age time.Duration) error {
		signed, err := sfuticket.Sign(ticket, key, time.Now().Add(-age))
		s.requireNoError(err)
		_, err = s.exchangeTicket(signed)
		return err
	}
	s.requireNoError(exchangeSigned(valid, homeKey, 0))
	s.expectRefusal(exchangeSigned(valid, otherKey, 0), "401", "not signed with the current key")
	s.expectRefusal(exchangeSigned(valid, homeKey, sfuticket.Lifetime), "401", "expired")
	otherUser, otherRoom := valid, valid
	otherUser.UserID, otherRoom.RoomID = s.Servers[2].FormatUserID("bob"), otherRoomID
	s.expectRefusal(exchangeSigned(otherUser, otherKey, 0), "401", "does not belong to")
	s.expectRefusal(exchangeSigned(otherRoom, homeKey, 0), "503", "has not received the membership")
	_, err := s.exchangeTicket(s.getTicket(call, "https://other.example.test"))
	s.expectRefusal(err, "401", "audience")
	_, err = s.exchangeTicket("")
	s.expectRefusal(err, "400", "ticket is empty")

	t.Log("The signalling proxy accepts only LiveKit's tokens, and one identity for each membership.")
	ticket := runTool(rollcallExecutable, "ticket", s.roomID, call.GetMembershipID().String()[:16], "--as", "bob", "--config", s.Servers[1].ConfigFile)
	granted, err := s.exchangeTicket(ticket)
	s.requireNoError(err)
	for _, token := range []string{"", ticket, granted.Token[:len(granted.Token)-4] + "AAAA"} {
		_, err = dialSignalling(t.Context(), formatEndpoint(s.gatewayURL), token)
		s.expectRefusal(err, "401")
	}
	_, err = dialSignalling(t.Context(), formatEndpoint(s.gatewayURL)+"publish=second&", granted.Token)
	s.expectRefusal(err, "400", "second identity")
	s.expectRefusal(s.dialWithForm(granted.Token, "publish", "second"), "400", "has a body")

	t.Log("A token opens only the room of its ticket.")
	other, err := s.tryJoin(s.newStepContext(), s.Servers[1], "bob", otherRoomID)
	s.requireNoError(err)
	otherGrant, err := s.exchangeTicket(s.getTicket(other, ""))
	s.requireNoError(err)
	connected, err := s.dialParticipant(s.newStepContext(), formatEndpoint(s.gatewayURL)+"room="+s.roomID+"&", otherGrant.Token)
	s.requireNoError(err)
	connected.waitForState("the room of the ticket", func() bool { return connected.roomID == otherRoomID })

	t.Log("A ticket dies with its key.")
	publicKey, _, err := ed25519.GenerateKey(nil)
	s.requireNoError(err)
	rotated, err := s.Directory.RotateKey(s.DirectoryAuthority, s.Servers[1].Name, publicKey)
	s.requireNoError(err)
	_, err = s.Servers[0].NewAdminClient().PublishDirectory(t.Context(), &pb.PublishDirectoryRequest{Directory: rotated.EncodeFile()})
	s.requireNoError(err)
	s.waitUntil(func() error {
		if err = exchangeSigned(valid, homeKey, 0); err == nil {
			return errors.New("the ticket is still accepted")
		}
		return nil
	})
	s.expectRefusal(err, "401", "not signed with the current key")
}

func TestGatewayNamesAServerThatIsNotInTheRoom(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 2)...)
	roomID := s.createRoom(s.newServices(s.Servers[1], "bob").Rooms, pb.JoinRule_JOIN_RULE_INVITE)
	call, err := s.tryJoin(s.newStepContext(), s.Servers[1], "bob", roomID)
	s.requireNoError(err)
	_, err = s.exchangeTicket(s.getTicket(call, ""))
	s.expectRefusal(err, "503", s.Servers[0].Name+" is not in room "+roomID)

	t.Log("A browser can read each answer, be it the gateway's or LiveKit's.")
	granted, err := s.exchangeTicket(s.getTicket(s.inviteAndJoin(0, "alice"), ""))
	s.requireNoError(err)
	for _, exchange := range []struct {
		method, path string
		status       int
	}{
		{http.MethodOptions, "/token", http.StatusNoContent}, {http.MethodPost, "/token", http.StatusBadRequest},
		{http.MethodGet, "/rtc/v1/validate", http.StatusUnauthorized}, {http.MethodGet, "/rtc/validate?access_token=" + granted.Token, http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(t.Context(), exchange.method, s.gatewayURL+exchange.path, nil)
		s.requireNoError(err)
		request.Header = http.Header{"Origin": {"https://application.example.test"}, "Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"content-type"}}
		response, err := http.DefaultClient.Do(request)
		s.requireNoError(err)
		response.Body.Close()
		if origins := response.Header.Values("Access-Control-Allow-Origin"); response.StatusCode != exchange.status || strings.Join(origins, ",") != "*" {
			t.Errorf("%s %.20s has the status %d and the allowed origins %q, expected %d and *", exchange.method, exchange.path, response.StatusCode, origins, exchange.status)
		}
	}
}
