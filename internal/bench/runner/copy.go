package runner

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

const (
	maxCopyAttemptCount = 100
	copyBlockSize       = 32 << 10
)

// copyLiveDatabase copies a Pebble directory as a crash could have left it, without the server
// noticing. Tables never change and logs only grow, so the copy is such a state if no file was
// created, renamed or removed and no manifest grew meanwhile. Otherwise it is taken again. A source
// that does not exist gives an empty copy.
func copyLiveDatabase(source, destination string) error {
	var err error
	for range maxCopyAttemptCount {
		if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(destination, 0o700)); err != nil {
			return err
		}
		err = tryCopyingDatabase(source, destination)
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("copy %s, after %d attempts: %w", source, maxCopyAttemptCount, err)
}

func tryCopyingDatabase(source, destination string) error {
	before, err := listDatabaseFiles(source)
	if err != nil {
		return err
	}
	for name := range before {
		from, to := filepath.Join(source, name), filepath.Join(destination, name)
		if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
			return err
		}
		copyFile := copyFileBackwards
		if filepath.Ext(name) == ".sst" {
			copyFile = os.Link
		}
		if err := copyFile(from, to); err != nil {
			return err
		}
	}
	after, err := listDatabaseFiles(source)
	if err == nil && !maps.Equal(before, after) {
		return errors.New("the set of files changed during the copy")
	}
	return err
}

// listDatabaseFiles maps each file's relative path to its size if it is a manifest, and else to 0.
func listDatabaseFiles(directory string) (map[string]int64, error) {
	files := map[string]int64{}
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return files, nil
	}
	return files, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		files[path] = 0
		if strings.HasPrefix(entry.Name(), "MANIFEST") {
			info, err := entry.Info()
			if err != nil {
				return err
			}
			files[path] = info.Size()
		}
		return nil
	})
}

// copyFileBackwards copies the last block first. A recycled log is overwritten from the front, and a
// forward copy that the writer overtook would have stale data between two ranges of valid records,
// which no crash leaves.
func copyFileBackwards(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	content := make([]byte, size)
	for offset := size / copyBlockSize * copyBlockSize; offset >= 0; offset -= copyBlockSize {
		if _, err := source.ReadAt(content[offset:min(offset+copyBlockSize, size)], offset); err != nil {
			return err
		}
	}
	return os.WriteFile(to, content, 0o600)
}
