package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/bench/memnet"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A8, E3: serverB fetches the stays over a thin link, without any evidence of a loss.
func TestExportHasEveryStayOrFails(t *testing.T) {
	t.Parallel()
	const membershipCount = 500
	for name, missStays := range map[string]func(f *fixture, churn func()){
		"entry": func(f *fixture, churn func()) {
			churn()
			f.join(serverB, "b")
		},
		"restart": func(f *fixture, churn func()) {
			f.join(serverB, "b").hangUp()
			f.Servers[serverB].Crash()
			churn()
			f.requireNoError(f.Servers[serverB].Start())
			f.requireNoError(f.Servers[serverB].WaitUntilReady(time.Minute))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateRoom(t, 3, func(f *fixture) {
				missStays(f, func() {
					f.churnDevices(serverA, membershipCount)
					f.degradeLinks(serverB, memnet.Conditions{BytesPerSecond: 16_000})
				})
				request := &pb.ListUserEventsRequest{UserId: f.formatUserID(serverA, "churner9")}
				expected, err := f.newOperatorClient(serverA).ListUserEvents(f.Context(), request)
				f.requireNoError(err)
				f.waitUntil(5*time.Minute, func() error {
					actual, err := f.newOperatorClient(serverB).ListUserEvents(f.Context(), request)
					if err != nil {
						f.expectUnavailable("the export", err)
					} else if len(actual.Events) != len(expected.Events) {
						f.Fatalf("the export has %d events, expected %d", len(actual.Events), len(expected.Events))
					}
					return err
				})
			})
		})
	}
}
