package writeepoch

import (
	"errors"
	"math"
	"path/filepath"
	"testing"
)

func expectAdmission(t *testing.T, table *Table, attempt Attempt, expected error) {
	t.Helper()
	if err := admitQuery(t, table, "alice", attempt.EncodeQuery()); !errors.Is(err, expected) {
		t.Fatalf("%s returned %v, expected %v", attempt.EncodeQuery(), err, expected)
	}
}

func newSharedCounter(path string) *Counter {
	counter := NewCounter()
	counter.ShareFile(path)
	return counter
}

func TestRunSupersedesTheWriteOfAKilledRun(t *testing.T) {
	table, path := &Table{}, filepath.Join(t.TempDir(), "cache", "epoch")
	first := newSharedCounter(path)
	overtaken := first.BeginWrite("a")
	killed := newSharedCounter(path)
	marker, orphaned := killed.createMarker(), killed.BeginWrite("a")
	marker.Close() // The kernel does this for a killed process.
	expectAdmission(t, table, newSharedCounter(path).BeginWrite("another URL"), nil)
	expectAdmission(t, table, orphaned, ErrSuperseded)
	expectAdmission(t, table, overtaken, ErrSuperseded)
	if overtaken.HandleStaleEpoch() {
		t.Error("the epoch of a concurrent run replaced the client ID")
	}
	repeated := first.BeginWrite("a")
	expectAdmission(t, table, repeated, nil)
	repeated.Abandon()
	expectAdmission(t, table, first.BeginWrite("a"), nil)
	expectAdmission(t, table, repeated, ErrSuperseded)
}

func TestRunsSupersedeNoPendingWrite(t *testing.T) {
	table, path := &Table{}, filepath.Join(t.TempDir(), "cache", "epoch")
	slow := newSharedCounter(path)
	defer slow.MarkPendingWrite()()
	pending := slow.BeginWrite("a")
	for range 3 {
		fast := newSharedCounter(path)
		removeMarker := fast.MarkPendingWrite()
		expectAdmission(t, table, fast.BeginWrite("a"), nil)
		removeMarker()
	}
	if actual := newSharedCounter(path).GetJoinEpoch("a").GetEpoch(); actual != pending.epoch {
		t.Errorf("a Join states epoch %d, expected %d, that of the pending write", actual, pending.epoch)
	}
	expectAdmission(t, table, pending, nil)
}

func TestForeignEpochBlocksNoWrite(t *testing.T) {
	for name, path := range map[string]string{"no file": "", "file": filepath.Join(t.TempDir(), "epoch"), "unusable file": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			table, counter := &Table{}, newSharedCounter(path)
			blocked, elsewhere := counter.BeginWrite("a"), counter.BeginWrite("b")
			expectAdmission(t, table, Attempt{clientID: blocked.clientID, epoch: math.MaxUint64}, nil)
			expectAdmission(t, table, blocked, ErrSuperseded)
			if !blocked.HandleStaleEpoch() {
				t.Error("the client ID was not replaced")
			}
			if name != "file" && counter.BeginWrite("b") != elsewhere {
				t.Error("one server replaced the client ID at another")
			}
			abandoned := counter.BeginWrite("a")
			expectAdmission(t, table, abandoned, nil)
			abandoned.Abandon()
			if name == "file" {
				counter = newSharedCounter(path)
			}
			expectAdmission(t, table, counter.BeginWrite("a"), nil)
			expectAdmission(t, table, abandoned, ErrSuperseded)
		})
	}
}
