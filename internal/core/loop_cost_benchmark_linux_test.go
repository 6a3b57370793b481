package core

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkRequestsOnALargeServer times requests whose cost must not depend on the number of loaded rooms.
func BenchmarkRequestsOnALargeServer(b *testing.B) {
	const roomCount = 18_000
	e := startStandaloneEngine(b)
	var creators errgroup.Group
	creators.SetLimit(64)
	roomIDs := make([]string, roomCount)
	for index := range roomIDs {
		creators.Go(func() (err error) {
			roomIDs[index], _, err = e.CreateRoom(b.Context(), fmt.Sprintf("@owner%d:a", index), "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			return err
		})
	}
	must(0, creators.Wait())
	b.Run("GetStatus", func(b *testing.B) {
		for b.Loop() {
			if loadedCount := e.GetStatus().LoadedRoomCount; loadedCount != roomCount {
				b.Fatalf("%d rooms are loaded, expected %d", loadedCount, roomCount)
			}
		}
	})
	b.Run("WatchOneRoom", func(b *testing.B) {
		errReceived := errors.New("the first response has arrived")
		for b.Loop() {
			if err := e.WatchRosters(b.Context(), &pb.WatchRostersRequest{RoomIds: roomIDs[:1]}, func(*pb.WatchRostersResponse) error { return errReceived }); !errors.Is(err, errReceived) {
				b.Fatal(err)
			}
		}
	})
}
