package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/rollcall/rollcall/client"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (f *benchmarkFixture) newServices(token string) *client.Services {
	services, err := client.NewServices(client.Options{ServerURL: f.home.URL, Token: client.NewStaticToken(token), TLSConfig: f.federation.NewTLSConfig()})
	requireSuccess(f.b, err)
	f.b.Cleanup(services.Close)
	return services
}

// BenchmarkRoomList times the SDK's first list of a user who has created that many rooms.
func BenchmarkRoomList(b *testing.B) {
	for _, roomCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint("rooms=", roomCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 1)
			token, err := f.home.IssueToken("clerk")
			requireSuccess(b, err)
			services := f.newServices(token)
			f.runConcurrently(roomCount, func(ctx context.Context, index int) error {
				_, err := services.Rooms.CreateRoom(ctx, &pb.CreateRoomRequest{Name: fmt.Sprint("Committee ", index)})
				return err
			})
			requireSuccess(b, f.home.Restart(b.Context()))
			for b.Loop() {
				for rooms, err := range services.WatchMyRooms(b.Context()) {
					if len(rooms) != roomCount {
						b.Fatalf("the list has %d rooms and the error %v", len(rooms), err)
					}
					break
				}
			}
		})
	}
}

// BenchmarkEventCatchUp times a backend that has missed 100,000 events.
func BenchmarkEventCatchUp(b *testing.B) {
	const deviceCount, roundCount = 1000, 50
	f := newBenchmarkFixture(b, 1)
	cursor := f.startEventIndex()
	devices, roomIDs := make([]*minimalDevice, deviceCount), make([]string, deviceCount/5)
	f.runConcurrently(len(roomIDs), func(ctx context.Context, index int) (err error) {
		roomIDs[index], err = createRoom(ctx, f.newUser(f.home, fmt.Sprint("owner", index)))
		return err
	})
	f.runWithConcurrency(deviceCount/4, deviceCount, func(_ context.Context, index int) (err error) {
		devices[index], err = f.connectDevice(formatLocalpart(index))
		for round := 0; round < roundCount && err == nil; round++ {
			if err = devices[index].joinCall(roomIDs[index%len(roomIDs)]); err == nil {
				err = devices[index].leaveCall(roomIDs[index%len(roomIDs)])
			}
		}
		return err
	})
	services := f.newServices(f.home.Secrets.AdminToken)
	for b.Loop() {
		missingCount := 2 * deviceCount * roundCount
		for response, err := range services.WatchEvents(newStepContext(b), &pb.WatchEventsRequest{Cursor: cursor}) {
			requireSuccess(b, err)
			for _, watched := range response.Events {
				missingCount -= min(len(watched.MembershipId), 1)
			}
			if missingCount <= 0 {
				break
			}
		}
		if missingCount != 0 {
			b.Fatalf("%d call events are missing", missingCount)
		}
	}
}

// startEventIndex returns the first cursor.
func (f *benchmarkFixture) startEventIndex() (cursor string) {
	for response, err := range f.newServices(f.home.Secrets.AdminToken).WatchEvents(newStepContext(f.b), nil) {
		requireSuccess(f.b, err)
		return response.Cursor
	}
	f.b.Fatal("WatchEvents has sent no response")
	return ""
}
