package node

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func openTestLog(t rapid.TB) *raftLog {
	opened, err := store.Open(store.Options{Directory: dataDirectory, FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	state, _ := newEmptyState()
	return &raftLog{store: opened, state: state}
}

func createEntries(term, firstIndex uint64, sizes ...int) (entries []*raftpb.Entry) {
	for offset, size := range sizes {
		entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(firstIndex + uint64(offset)), Data: make([]byte, size)})
	}
	return entries
}

func TestLogMatchesTheLibrarysStorage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log, model, term := openTestLog(t), raft.NewMemoryStorage(), uint64(1)
		defer log.store.Close()
		change := func(write func(batch *store.Batch) error) {
			batch := log.store.NewBatch()
			if err := errors.Join(write(batch), log.store.Apply(batch)); err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				firstIndex := rapid.Uint64Range(log.getCompactedIndex()+1, log.state.LastIndex+1).Draw(t, "firstIndex")
				if firstIndex <= log.state.LastIndex || rapid.Bool().Draw(t, "isNewTerm") {
					term++
				}
				entries := createEntries(term, firstIndex, rapid.SliceOfN(rapid.IntRange(0, 50), 1, 6).Draw(t, "sizes")...)
				change(func(batch *store.Batch) error { log.appendEntries(batch, entries); return model.Append(entries) })
			},
			"compact": func(t *rapid.T) {
				if index := rapid.Uint64Range(log.getCompactedIndex(), log.state.LastIndex).Draw(t, "index"); index > log.getCompactedIndex() {
					change(func(batch *store.Batch) error { log.compact(batch, index); return model.Compact(index) })
				}
			},
			"snapshot": func(t *rapid.T) {
				index := log.state.LastIndex + rapid.Uint64Range(1, 3).Draw(t, "distance")
				change(func(batch *store.Batch) error {
					log.reset(batch, &pb.LogPosition{Term: term, Index: index})
					return model.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(term), Index: new(index)}})
				})
			},
			"": func(t *rapid.T) { compareStorages(t, log, model) },
		})
	})
}

func compareStorages(t *rapid.T, log *raftLog, model *raft.MemoryStorage) {
	firstIndex, _ := model.FirstIndex()
	lastIndex, _ := model.LastIndex()
	actualFirst, _ := log.FirstIndex()
	actualLast, _ := log.LastIndex()
	if actualFirst != firstIndex || actualLast != lastIndex {
		t.Fatalf("the log has the entries %d to %d, expected %d to %d", actualFirst, actualLast, firstIndex, lastIndex)
	}
	for index := range lastIndex + 2 {
		actual, actualError := log.Term(index)
		if expected, expectedError := model.Term(index); actual != expected || !errors.Is(actualError, expectedError) {
			t.Fatalf("Term(%d) = %d, %v, expected %d, %v", index, actual, actualError, expected, expectedError)
		}
	}
	low := rapid.Uint64Range(0, lastIndex).Draw(t, "low")
	high, maxSize := rapid.Uint64Range(low+1, lastIndex+1).Draw(t, "high"), rapid.Uint64Range(0, 200).Draw(t, "maxSize")
	actual, actualError := log.Entries(low, high, maxSize)
	expected, expectedError := model.Entries(low, high, maxSize)
	if !errors.Is(actualError, expectedError) || !slices.EqualFunc(actual, expected, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		t.Fatalf("Entries(%d, %d, %d) = %v, %v, expected %v, %v", low, high, maxSize, actual, actualError, expected, expectedError)
	}
}

func TestMissingEntryIsUnavailable(t *testing.T) {
	for _, missingIndex := range []uint64{1, 2, 3, 4} { // The log ends before the last.
		log := openTestLog(t)
		batch := log.store.NewBatch()
		log.appendEntries(batch, createEntries(1, 1, 1, 1, 1))
		batch.DeleteLogEntries(missingIndex, missingIndex+1)
		requireNoError(t, log.store.Apply(batch))
		if entries, err := log.Entries(1, max(4, missingIndex+1), math.MaxUint64); err != raft.ErrUnavailable { //nolint:errorlint // Raft compares by identity.
			t.Errorf("without entry %d, Entries returned %d entries and %v, expected ErrUnavailable", missingIndex, len(entries), err)
		}
		requireNoError(t, log.store.Close())
	}
}

func TestLeaderWithAMissingEntryStopsAndSaysWhy(t *testing.T) {
	runWithGroup(t, 3, func(g *testGroup, leader *machine, followers []*machine) {
		followers[1].cutPower()
		leader.commitRows("a", "b", "c")
		requireNoError(t, leader.node.call(g.t.Context(), func() error {
			batch, index := leader.store.NewBatch(), leader.node.group.Applied.Index
			batch.DeleteLogEntries(index-1, index)
			return leader.store.Apply(batch)
		}))
		followers[1].start()
		select {
		case err := <-leader.exited:
			if !errors.Is(err, raft.ErrUnavailable) || !strings.Contains(err.Error(), "empty data_directory") {
				t.Errorf("the leader stopped with %v, expected ErrUnavailable and the remedy", err)
			}
		case <-time.After(10 * time.Second):
			t.Fatal("the leader has not stopped")
		}
		g.waitUntilReady(followers...)
		g.requireRows([]string{"a", "b", "c"}, followers...)
	})
}
