package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func TestOnlyReplaceChangesExistingFile(t *testing.T) {
	t.Run("with hard links", checkCreateAndReplace)
	defer func() { createHardLink = os.Link }()
	createHardLink = func(string, string) error { return fs.ErrPermission }
	t.Run("without hard links", checkCreateAndReplace)
}

func checkCreateAndReplace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	expectFile := func(expected string, mode fs.FileMode) {
		t.Helper()
		content, readErr := os.ReadFile(path)
		info, statErr := os.Stat(path)
		if err := errors.Join(readErr, statErr); err != nil {
			t.Fatal(err)
		}
		if string(content) != expected || info.Mode() != mode {
			t.Errorf("file has %q and mode %v, expected %q and %v", content, info.Mode(), expected, mode)
		}
	}
	if err := Create(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, []byte("second"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create: error = %v, expected fs.ErrExist", err)
	}
	expectFile("first", 0o600)
	if err := Replace(path, []byte("third"), 0o644); err != nil {
		t.Fatal(err)
	}
	expectFile("third", 0o600)
}

func TestFailedReaderLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	content := io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := CreateFrom(filepath.Join(directory, "file"), content, 0o600); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected the reader's", err)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("the directory holds %v, error = %v", entries, err)
	}
}

func TestWritesFollowSymbolicLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	// The last link is relative to the target of a linked directory, and dangles at first.
	if err := errors.Join(os.MkdirAll("volume/current", 0o700), os.Symlink("volume/current", "secrets"),
		os.Symlink("../target", "secrets/link"), os.Symlink("secrets/link", "key"), os.Symlink("loop", "loop")); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(Create("key", []byte("first"), 0o440), Replace("key", []byte("second"), 0o600)); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile("volume/target")
	if info, err := os.Stat("key"); err != nil || info.Mode() != 0o440 || string(content) != "second" {
		t.Errorf("the target has %q and %v, error = %v; expected the second content and mode 0440", content, info, err)
	}
	if Replace("loop", nil, 0o600) == nil {
		t.Error("a loop of links was replaced")
	}
}

func TestSyncCoversTheDirectoriesOfALinkAndOfItsTarget(t *testing.T) {
	targetDirectory, err := filepath.EvalSymlinks(t.TempDir())
	target, link := filepath.Join(targetDirectory, "key"), filepath.Join(t.TempDir(), "link")
	if err := errors.Join(err, os.WriteFile(target, nil, 0o600), os.Symlink(target, link)); err != nil {
		t.Fatal(err)
	}
	original, isSynced := syncPath, map[string]bool{}
	defer func() { syncPath = original }()
	syncPath = func(path string) error { isSynced[path] = true; return original(path) }
	if err := errors.Join(Sync(link), Sync(link+"-absent"), Sync("")); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{target, targetDirectory, filepath.Dir(targetDirectory), filepath.Dir(link)} {
		if !isSynced[path] {
			t.Errorf("%s was not synced", path)
		}
	}
}
