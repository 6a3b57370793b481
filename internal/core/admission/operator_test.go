package admission

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOperatorRemovalEndsExactlyTheEarlierSeriesOfItsTarget(t *testing.T) {
	const roomID = "!room:a"
	type series struct {
		userID, deviceID string
		firstJoin        *pb.FirstJoin
		isRemoved        bool
	}
	rapid.Check(t, func(t *rapid.T) {
		var row *pb.Expiry
		var written []*pb.Expiry
		var started []*series
		for range rapid.IntRange(1, 30).Draw(t, "stepCount") {
			userID, deviceID := rapid.SampledFrom([]string{"@x:a", "@y:a"}).Draw(t, "user"), rapid.SampledFrom([]string{"phone", "laptop"}).Draw(t, "device")
			targets := []Target{{}, {UserID: userID}, {userID, ComputeDeviceKey(roomID, userID, deviceID).GetPrefix()}}
			if scope := rapid.IntRange(0, 5).Draw(t, "scope"); scope >= len(targets) {
				started = append(started, &series{userID: userID, deviceID: deviceID, firstJoin: &pb.FirstJoin{OperatorSerial: GetOperatorSerial(row)}})
			} else {
				// The wall clock may step back.
				row = AddOperatorRemoval(row, roomID, targets[scope], time.UnixMilli(rapid.Int64Range(0, 20).Draw(t, "wallTimeMs")))
				written = append(written, row)
				for _, earlier := range started {
					earlier.isRemoved = earlier.isRemoved || scope == 0 || earlier.userID == userID && (scope == 1 || earlier.deviceID == deviceID)
				}
			}
		}
		var replayed *pb.Expiry
		for _, logged := range rapid.Permutation(slices.Clone(written)).Draw(t, "replayOrder") {
			replayed = MergeOperatorRemovals(replayed, logged)
		}
		if !proto.Equal(replayed, row) {
			t.Fatalf("the replay gives %v, expected %v", replayed, row)
		}
		for _, checked := range started {
			if HasOperatorRemoval(row, checked.firstJoin, roomID, checked.userID, checked.deviceID) != checked.isRemoved {
				t.Fatalf("the row %v has the wrong result for %+v", row, checked)
			}
		}
	})
}
