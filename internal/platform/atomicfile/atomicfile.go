// Package atomicfile writes files durably, and so that neither a reader nor a power loss ever sees
// a partial one.
package atomicfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Create makes a new file at path. It fails with fs.ErrExist if there is one.
func Create(path string, content []byte, mode fs.FileMode) error {
	return CreateFrom(path, bytes.NewReader(content), mode)
}

// CreateFrom is Create for the content of a reader. If the reader fails, no file is left.
func CreateFrom(path string, content io.Reader, mode fs.FileMode) error {
	return installFile(path, content, mode, os.Link)
}

// Replace creates or replaces the file at path. A replaced file keeps its owner.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return installFile(path, bytes.NewReader(content), mode, os.Rename)
}

// installFile writes a temporary file and gives it the name path with install.
func installFile(path string, content io.Reader, mode fs.FileMode, install func(from, to string) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer directory.Close()
	temporary, err := os.CreateTemp(directory.Name(), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temporary.Name())

	_, err = io.Copy(temporary, content)
	err = errors.Join(err, temporary.Chmod(mode), copyOwner(path, temporary), temporary.Sync(), temporary.Close())
	if err == nil {
		err = install(temporary.Name(), path)
	}
	if errors.Is(err, fs.ErrExist) {
		err = fs.ErrExist // The original names the temporary file.
	}
	// Windows cannot sync a directory that is open for reading.
	if err == nil && runtime.GOOS != "windows" {
		err = directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
