package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/livekit/protocol/livekit"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replaceLiveKitMethods restarts the gateway behind a proxy that answers the given methods of LiveKit's API with an HTTP status
// and no body. Concurrent dials of one identity cause the same answers, but only now and then.
func (s *site) replaceLiveKitMethods(statusesByMethod map[string]int) {
	target, err := url.Parse(s.liveKitURL)
	s.requireNoError(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := statusesByMethod[path.Base(request.URL.Path)]; status != 0 {
			writer.WriteHeader(status)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	s.Cleanup(func() { s.gateway.Kill(); server.Close() })
	s.gateway.Kill()
	s.gateway.Command[slices.Index(s.gateway.Command, s.liveKitURL)] = server.URL
	s.requireNoError(s.gateway.Restart(s.newStepContext()))
}

func (p *participant) waitForReplacement() {
	p.site.Helper()
	p.waitForState("a replacement", func() bool { return p.leave.GetReason() == livekit.DisconnectReason_DUPLICATE_IDENTITY })
}

func TestParticipantThatLiveKitDoesNotListIsEvicted(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 1)...)
	s.replaceLiveKitMethods(map[string]int{"ListParticipants": http.StatusOK, "RemoveParticipant": http.StatusNotFound})
	alice, bob := s.connect(s.inviteAndJoin(0, "alice")), s.connect(s.inviteAndJoin(0, "bob"))
	s.banUser(0, "bob")
	bob.waitForReplacement()
	s.waitForMetric(`evictions_total{reason="removed_from_room"}`, 1)
	alice.requireConnected()
}

func TestParticipantThatLiveKitsAPICannotReachLosesItsRights(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 1)...)
	s.replaceLiveKitMethods(map[string]int{"UpdateParticipant": http.StatusServiceUnavailable, "RemoveParticipant": http.StatusServiceUnavailable})
	_, err := s.chair.SetRoomSetting(s.newStepContext(), &pb.SetRoomSettingRequest{RoomId: s.roomID, Name: "send_level", Value: "0"})
	s.requireNoError(err)
	carolCall := s.inviteAndJoin(0, "carol")
	alice, bob, carol := s.connect(s.inviteAndJoin(0, "alice")), s.connect(s.inviteAndJoin(0, "bob")), s.connect(carolCall)
	s.banUser(0, "bob")
	bob.waitForReplacement()
	_, err = s.chairServices.Stage.SetSilenced(s.newStepContext(), &pb.SetSilencedRequest{RoomId: s.roomID, UserId: s.Servers[0].FormatUserID("carol"), IsSilenced: true})
	s.requireNoError(err)
	carol.waitForReplacement()
	s.connect(carolCall).requireFirstPermission(false)
	alice.requireConnected()
}

func TestEndedMembershipIsRefusedBeyondTheRateOfQuestions(t *testing.T) {
	t.Parallel()
	s := startSite(t, make([]cluster.ServerOptions, 1)...)
	// LiveKit goes on listing every identity, as it does between a leave and its eviction.
	s.replaceLiveKitMethods(map[string]int{"GetParticipant": http.StatusOK})
	call := s.inviteAndJoin(0, "bob")
	granted, err := s.exchangeTicket(s.getTicket(call, ""))
	s.requireNoError(err)
	bob := s.connect(call)
	s.banUser(0, "bob")
	bob.waitForEviction()
	var tasks sync.WaitGroup
	for range 32 {
		tasks.Go(func() {
			for range 40 {
				response, err := http.Get(s.gatewayURL + "/rtc/validate?access_token=" + granted.Token)
				if err != nil {
					t.Error(err)
					return
				}
				if response.Body.Close(); response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusServiceUnavailable {
					t.Errorf("the token of an ended membership gets the status %d, expected 403 or 503", response.StatusCode)
					return
				}
			}
		})
	}
	tasks.Wait()
}
