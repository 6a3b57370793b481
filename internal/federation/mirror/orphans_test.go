package mirror

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// The incarnations sort in the reverse of the replay order, and each segment takes two runs.
func TestOrphanedRunsAreListedInReplayOrder(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "/store", FS: vfs.NewMem()})
	requireNoError(t, err)
	defer opened.Close()
	export, err := opened.StartExport()
	requireNoError(t, err)
	var emptyTransfer bytes.Buffer
	requireNoError(t, export.WriteRows(&emptyTransfer))
	export.Close()
	writer, batch := &Mirror{options: Options{ServerName: "a", Secret: []byte("secret")}}, opened.NewBatch()
	for index, header := range []*pb.MirrorSegmentHeader{{Depth: 3}, {Depth: 2, StartedAtUnixUs: 8, IsSnapshot: true}, {Depth: 2, StartedAtUnixUs: 7}, {Depth: 1}} {
		segment := store.LogSegment{Incarnation: event.Incarnation{byte(index)}}
		for _, payload := range [][]byte{wire.Encode(header), make([]byte, 300<<10), {1}} {
			batch.AppendLogRecords(store.OwnLog, &segment, writer.newSealer(segment.Incarnation).seal(segment.RecordCount, payload))
		}
	}
	requireNoError(t, opened.Apply(batch))
	staged, err := opened.StageImport(bufio.NewReader(&emptyTransfer))
	requireNoError(t, err)
	defer staged.Discard()
	requireNoError(t, staged.SaveOrphanedRecords(true))

	var actual []string
	for orphan, err := range ListOrphans(opened, "a", []byte("secret")) {
		requireNoError(t, err)
		actual = append(actual, fmt.Sprintf("%d/%d", orphan.Run.Incarnation[0], orphan.Run.FirstIndex))
	}
	if expected := []string{"3/0", "3/2", "2/0", "2/2", "1/0", "1/2", "0/0", "0/2"}; !slices.Equal(actual, expected) {
		t.Errorf("the runs are %v, expected %v", actual, expected)
	}
}

// b's node had acknowledged a's records, and its leader was elected without them. a then loses its disk.
func TestReturnedNodeRestoresTheCopyOfAPeer(t *testing.T) {
	runFederation(t, 2, func(f *testFederation) {
		f.commitMirrored("a", "first")
		time.Sleep(time.Second)
		leaderDisk := f.copyDisk("b")
		f.commitMirrored("a", "same segment")
		f.restart("a")
		f.commitMirrored("a", "later segment")
		f.wipe("a")
		nodeDisk := f.copyDisk("b")
		f.replaceDisk("b", leaderDisk)
		f.start("b")

		b := f.servers["b"]
		returned, err := store.Open(store.Options{Directory: "/store", FS: nodeDisk})
		requireNoError(f.t, err)
		defer returned.Close()
		export, err := b.store.StartExport()
		requireNoError(f.t, err)
		var transfer bytes.Buffer
		requireNoError(f.t, export.WriteRows(&transfer))
		export.Close()
		staged, err := returned.StageImport(bufio.NewReader(&transfer))
		requireNoError(f.t, err)
		defer staged.Discard()
		requireNoError(f.t, staged.SaveOrphanedRecords(true))
		for _, expected := range []bool{true, false} { // The second transfer follows a lost acknowledgement.
			if hasStaged, err := b.StageOrphans(ListOrphans(returned, "b", b.secret)); hasStaged != expected || err != nil {
				f.t.Fatalf("StageOrphans returned %t and %v, expected %t", hasStaged, err, expected)
			}
			f.crash("b")
			f.start("b")
		}
		f.restart("a")
		f.requireReplayed("a", "first", "same segment", "later segment")
	})
}
