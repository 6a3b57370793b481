package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// createFile makes a new file at path. It fails with fs.ErrExist if there is one.
func createFile(path string, content []byte, mode fs.FileMode) error {
	return installFile(path, content, mode, os.Link)
}

// replaceFile creates or replaces the file at path.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	return installFile(path, content, mode, os.Rename)
}

// installFile writes a temporary file and gives it the name path with install, so that neither a
// reader nor a power loss leaves a partial file visible.
func installFile(path string, content []byte, mode fs.FileMode, install func(from, to string) error) error {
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

	_, err = temporary.Write(content)
	if err = errors.Join(err, temporary.Chmod(mode), copyOwner(path, temporary), temporary.Sync(), temporary.Close()); err == nil {
		err = install(temporary.Name(), path)
	}
	if errors.Is(err, fs.ErrExist) {
		err = fs.ErrExist // The original names the temporary file.
	}
	if err == nil {
		err = directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
