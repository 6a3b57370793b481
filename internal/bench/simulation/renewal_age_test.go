package simulation

import (
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var renewalMetrics = regexp.MustCompile(`(?m)^rollcall_(renewal_age|replication_lag)_seconds.*`)

func (f *fixture) listRenewalMetrics(server int) []string {
	endpoint := f.GetEndpoint(server)
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, endpoint.URL+"/metrics", nil)
	f.requireNoError(err)
	response, err := cluster.BearerClient{Client: endpoint.HTTPClient, Token: endpoint.AdminToken}.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return renewalMetrics.FindAllString(string(text), -1)
}

func TestPeerThatUnloadsAnIdleRoomHasNoRenewalMetrics(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverB, "b").hangUp()
		time.Sleep(2 * time.Second)
		if metrics := f.listRenewalMetrics(serverA); len(metrics) != 2 {
			f.Errorf("a peer that renews has the metrics %q, expected its age and its lag", metrics)
		}
		for range 24 {
			_, err := f.newRoomClient(serverA, creatorName).GetRoster(f.Context(), &pb.GetRosterRequest{RoomId: f.roomID})
			f.requireNoError(err)
			time.Sleep(5 * time.Second)
		}
		if metrics := f.listRenewalMetrics(serverA); len(metrics) > 0 {
			f.Errorf("an idle peer has the metrics %q", metrics)
		}
	})
}

func TestStalledPeerWithMembersKeepsItsRenewalAge(t *testing.T) {
	simulateRoom(t, 2, func(f *fixture) {
		f.join(serverA, "a")
		f.join(serverB, "b")
		time.Sleep(2 * time.Second)
		f.requireNoError(f.Servers[serverB].Pause())
		time.Sleep(time.Minute)
		status, err := newNodeAdmin(f.Servers[serverA]).GetStatus(f.Context(), &pb.GetStatusRequest{})
		f.requireNoError(err)
		if age := status.Peers[0].GetRenewalAgeMs(); age < 59_000 {
			f.Errorf("the renewal age is %v ms after a pause of a minute", age)
		}
	})
}
