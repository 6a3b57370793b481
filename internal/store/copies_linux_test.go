package store

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
)

// startFromDirectory opens the store as a server does, and ends any restore.
func startFromDirectory(t *testing.T, directory string) (isCopy, needsRestore bool) {
	t.Helper()
	s, err := Open(Options{Directory: directory})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if isCopy, err = s.DetectCopy(); err != nil {
		t.Fatal(err)
	}
	if needsRestore, err = s.NeedsRestore(); err != nil {
		t.Fatal(err)
	}
	if err := s.FinishRestore(); err != nil {
		t.Fatal(err)
	}
	return isCopy, needsRestore
}

func TestCopyIsALossUnlessItsServerHadStopped(t *testing.T) {
	root := t.TempDir()
	original := filepath.Join(root, "original")
	if err := Create(Options{Directory: original}); err != nil {
		t.Fatal(err)
	}
	// The second run ends without MarkStopped, so the mark of the first must be gone.
	for runIndex, isStopped := range []bool{true, false} {
		s, err := Open(Options{Directory: original})
		if err != nil {
			t.Fatal(err)
		}
		batch := s.NewBatch()
		batch.SetLogComplete(OwnLog, true)
		_, err = s.DetectCopy()
		if err = errors.Join(err, s.Apply(batch)); isStopped {
			err = errors.Join(err, s.MarkStopped())
		}
		if err := errors.Join(err, s.Close()); err != nil {
			t.Fatal(err)
		}
		if identity, _ := os.ReadFile(filepath.Join(original, IdentityFileName)); len(identity) == 0 {
			t.Skipf("the file system of %s records no birth times", root)
		}
		time.Sleep(20 * time.Millisecond) // File times advance with the kernel's tick.
		copied := filepath.Join(root, strconv.Itoa(runIndex))
		if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		if isCopy, needsRestore := startFromDirectory(t, copied); !isCopy || !needsRestore {
			t.Errorf("run %d: isCopy is %t and needsRestore is %t, expected both to be true", runIndex, isCopy, needsRestore)
		}
		if s, err = Open(Options{Directory: copied}); err != nil {
			t.Fatal(err)
		}
		logs, err := s.ListLogs()
		if err := errors.Join(err, s.Close()); err != nil {
			t.Fatal(err)
		}
		if isComplete := logs[OwnLog].IsComplete; isComplete != isStopped {
			t.Errorf("run %d: the log's IsComplete is %t, expected %t", runIndex, isComplete, isStopped)
		}
	}
}

func TestOnlyTheFirstStartFromACopyNeedsARestore(t *testing.T) {
	root := t.TempDir()
	original, copied, renamed := filepath.Join(root, "original"), filepath.Join(root, "copied"), filepath.Join(root, "renamed")
	if isCopy, _ := startFromDirectory(t, original); isCopy {
		t.Error("a new store counts as a copy")
	}
	if identity, _ := os.ReadFile(filepath.Join(original, IdentityFileName)); len(identity) == 0 {
		t.Skipf("the file system of %s records no birth times", root)
	}
	time.Sleep(20 * time.Millisecond) // File times advance with the kernel's tick.
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(original, renamed); err != nil {
		t.Fatal(err)
	}
	for index, directory := range []string{copied, copied, renamed} {
		if isCopy, needsRestore := startFromDirectory(t, directory); isCopy != (index == 0) || needsRestore != (index == 0) {
			t.Errorf("start %d from %s: isCopy is %t and needsRestore is %t, expected both to be %t", index, directory, isCopy, needsRestore, index == 0)
		}
	}
}

// Release 0.2 does not call DetectCopy, so its run leaves the mark of an earlier stop.
func TestCopyIsALossAfterARunThatIgnoredTheStopMark(t *testing.T) {
	root := t.TempDir()
	original, copied := filepath.Join(root, "original"), filepath.Join(root, "copied")
	startFromDirectory(t, original)
	if identity, _ := os.ReadFile(filepath.Join(original, IdentityFileName)); len(identity) == 0 {
		t.Skipf("the file system of %s records no birth times", root)
	}
	s, err := Open(Options{Directory: original})
	requireNoError(t, err)
	batch := s.NewBatch()
	batch.SetLogComplete(OwnLog, true)
	requireNoError(t, errors.Join(s.Apply(batch), s.MarkStopped()))
	batch = s.NewBatch()
	batch.AppendLogRecords(OwnLog, &LogSegment{Incarnation: event.Incarnation{1}}, []byte("record"))
	requireNoError(t, errors.Join(s.Apply(batch), s.Close()))
	time.Sleep(20 * time.Millisecond) // File times advance with the kernel's tick.
	requireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	startFromDirectory(t, copied)
	s, err = Open(Options{Directory: copied})
	requireNoError(t, err)
	logs, err := s.ListLogs()
	requireNoError(t, errors.Join(err, s.Close()))
	if logs[OwnLog].IsComplete {
		t.Error("the log's IsComplete is true, expected false")
	}
}
