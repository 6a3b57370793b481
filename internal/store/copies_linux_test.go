package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
