package writeepoch

import (
	"errors"
	"math"
	"os"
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

// simulateKill leaves the marker of attempt as the kernel does for a killed process.
func simulateKill(attempt Attempt) {
	marker, closeSocket := attempt.createMarker()
	marker.Close()
	closeSocket()
}

func TestRunsSupersedeOnlyOrphanedWrites(t *testing.T) {
	defer func() { lockMarker = tryLockFile }()
	for name, lock := range map[string]func(*os.File) bool{"flock": tryLockFile, "no flock": func(*os.File) bool { return false }} {
		lockMarker = lock
		t.Run(name+"/killed", checkOrphanedWrite)
		t.Run(name+"/pending", checkPendingWrite)
	}
}

func checkOrphanedWrite(t *testing.T) {
	table, path := &Table{}, filepath.Join(t.TempDir(), "cache", "epoch")
	first := newSharedCounter(path)
	overtaken := first.BeginWrite("a")
	orphaned := newSharedCounter(path).BeginWrite("a")
	simulateKill(orphaned)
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

func checkPendingWrite(t *testing.T) {
	table, path := &Table{}, filepath.Join(t.TempDir(), "cache", "epoch")
	slow := newSharedCounter(path)
	pending := slow.BeginWrite("a")
	defer pending.MarkPending()()
	for range 3 {
		fast := newSharedCounter(path).BeginWrite("a")
		removeMarker := fast.MarkPending()
		expectAdmission(t, table, fast, nil)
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

func TestRepeatedWriteOutlastsFailuresUntilItIsAbandoned(t *testing.T) {
	const failureCount, expectedAttemptCount = 100, 4
	for _, name := range []string{"no file", "abandoned", "killed"} {
		t.Run(name, func(t *testing.T) {
			table, path, counter := &Table{}, filepath.Join(t.TempDir(), "epoch"), NewCounter()
			getCounter := func() *Counter { return newSharedCounter(path) }
			if name == "no file" {
				getCounter = func() *Counter { return counter }
			}
			attempt := getCounter().BeginWrite("a")
			for attemptCount := 1; ; attemptCount++ {
				for range failureCount {
					getCounter().BeginWrite("b").Abandon()
				}
				expectAdmission(t, table, getCounter().BeginWrite("a"), nil)
				if attemptCount == expectedAttemptCount {
					break
				}
				expectAdmission(t, table, attempt, ErrSuperseded)
				if attempt.HandleStaleEpoch() {
					t.Fatal("the client's own epoch replaced its ID")
				}
				attempt = attempt.BeginRetry()
			}
			concurrent := getCounter().BeginWrite("a")
			expectAdmission(t, table, attempt, nil)
			expectAdmission(t, table, concurrent, nil)
			if name == "killed" {
				simulateKill(attempt)
			} else {
				attempt.Abandon()
			}
			expectAdmission(t, table, getCounter().BeginWrite("a"), nil)
			expectAdmission(t, table, attempt, ErrSuperseded)
		})
	}
}

func TestServerThatIgnoresTheMarginReplacesNoClientID(t *testing.T) {
	counter := NewCounter()
	retry := counter.BeginWrite("a").BeginRetry()
	counter.BeginWrite("a").Abandon()
	if retry.HandleStaleEpoch() {
		t.Error("the refusal of a stale epoch within its margin replaced the client ID")
	}
}
