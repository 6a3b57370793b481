package directory

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// Location is where a server keeps its directory: in File, or in DataDirectory while File is read-only.
type Location struct{ File, DataDirectory string }

func (l Location) getFallbackFile() string { return filepath.Join(l.DataDirectory, "directory.toml") }

// Read returns the newest stored version that authority signed. File must hold a valid one.
func (l Location) Read(authority []byte) (*Directory, error) {
	configured, err := ReadFile(l.File, authority)
	if err != nil {
		return nil, err
	}
	fallback, err := ReadFile(l.getFallbackFile(), authority)
	if err == nil && fallback.version > configured.version {
		return fallback, nil
	}
	return configured, nil
}

// Write stores the content of a directory file.
func (l Location) Write(content []byte) error {
	fileError := atomicfile.Replace(l.File, content, 0o644)
	if fileError == nil {
		return nil
	}
	err := atomicfile.Replace(l.getFallbackFile(), content, 0o644)
	if err != nil {
		return errors.Join(fileError, err)
	}
	return nil
}

// ReadFile parses the directory file at path. A nil authority accepts the one that the file names.
func ReadFile(path string, authority []byte) (parsed *Directory, err error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the directory: %w", err)
	}
	if authority == nil {
		parsed, err = ParseSelfSigned(content)
	} else {
		parsed, err = Parse(content, authority)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
