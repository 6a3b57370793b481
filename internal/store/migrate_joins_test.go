package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestMigrationConvertsRemovalsAndDeletesJoinTimes(t *testing.T) {
	s, err := Open(Options{Directory: "/store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	wallTime, batch := time.Unix(1_800_000_000, 0), s.NewBatch()
	batch.putRow([]byte(formatVersionKey), []byte("5"))
	batch.PutLastRemoval(event.MembershipID{1}, &pb.LastRemoval{
		DecidedAtUnixUs: wallTime.Add(time.Hour).UnixMicro(), Previous: &pb.LastRemoval{DecidedAtUnixUs: wallTime.Add(-time.Minute).UnixMicro()},
	})
	// No stay has this last join, as after an erasure by release 0.2.
	batch.PutExpiry(&pb.Expiry{DeviceKey: []byte("last"), LastJoin: &pb.JoinRecord{DecidedAtUs: 1}})
	expectedExpiry := &pb.Expiry{DeviceKey: []byte("device"), FirstJoin: &pb.FirstJoin{PrecedingEventIds: [][]byte{{7}}}}
	dated := proto.CloneOf(expectedExpiry)
	const decidedAtMsField = 3
	dated.FirstJoin.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, decidedAtMsField, protowire.VarintType), 1))
	batch.PutExpiry(dated)
	if err := s.Apply(batch); err != nil {
		t.Fatal(err)
	}
	if err := s.Migrate(wallTime); err != nil {
		t.Fatal(err)
	}

	expectedRemoval := &pb.LastRemoval{RemovalElapsedUs: int64(elapsed.Epoch), Previous: &pb.LastRemoval{RemovalElapsedUs: int64(elapsed.Epoch.Add(-time.Minute))}}
	if actual, err := s.NewRowCache().FindLastRemoval(event.MembershipID{1}); !proto.Equal(actual, expectedRemoval) {
		t.Errorf("the removal is %v with the error %v, expected %v", actual, err, expectedRemoval)
	}
	if actual, err := s.FindExpiry([]byte("last")); actual != nil || err != nil {
		t.Errorf("the last join is %v with the error %v, expected none", actual, err)
	}
	if actual, err := s.getRow(encodeIDKey(prefixExpiry, []byte("device"))); len(actual) != proto.Size(expectedExpiry) {
		t.Errorf("the expiry is %x with the error %v, expected %v", actual, err, expectedExpiry)
	}
	if request, err := s.FindPurgeRequest(); request == nil {
		t.Errorf("no purge is requested, and the error is %v", err)
	}
}
