package retention

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestLogCompactionKeepsOnlyStoredWriteValues(t *testing.T) {
	s, err := store.Open(store.Options{Directory: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	storedDigest, evictedDigest, batch := [32]byte{1}, [32]byte{2}, s.NewBatch()
	_, err = s.RaiseWriteValue(func() *store.Batch { return batch }, storedDigest, 2)
	if err := errors.Join(err, s.Apply(batch)); err != nil {
		t.Fatal(err)
	}
	values := []*pb.WriteValue{{Digest: evictedDigest[:], Value: 2}, {Digest: storedDigest[:], Value: 1}, {Digest: storedDigest[:], Value: 2}}
	payload, err := logFilter{store: s}.filterRecord(wire.Encode(&pb.LogRecord{WriteValues: values}))
	actual, expected := &pb.LogRecord{}, &pb.LogRecord{WriteValues: values[2:]}
	if err := errors.Join(err, proto.Unmarshal(payload, actual)); err != nil || !proto.Equal(actual, expected) {
		t.Errorf("the record is %v, expected %v; error: %v", actual, expected, err)
	}
}
