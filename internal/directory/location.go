package directory

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// FallbackFileName is the name of the copy in Location.DataDirectory.
const FallbackFileName = "directory.toml"

// Location is where a server keeps its directory: in File, which may be read-only, and in DataDirectory, where the
// operator does not replace it.
type Location struct{ File, DataDirectory string }

func (l Location) getFallbackFile() string { return filepath.Join(l.DataDirectory, FallbackFileName) }

// Read returns the newest stored version that authority signed. File must hold a valid one, which omits nothing of an
// earlier one in DataDirectory.
func (l Location) Read(authority []byte) (*Directory, error) {
	configured, err := ReadFile(l.File, authority)
	if err != nil {
		return nil, err
	}
	fallback, err := ReadFile(l.getFallbackFile(), nil)
	if err != nil {
		return configured, nil //nolint:nilerr // The copy exists only once the server has installed a version.
	}
	remedy := "edit a copy of " + l.getFallbackFile() + " instead"
	if !fallback.authority.Equal(configured.authority) {
		remedy = "send " + l.getFallbackFile() + " to the authority, for `rollcall directory replace-authority --installed`"
	} else if fallback.version > configured.version {
		return fallback, nil
	}
	if err := configured.checkSuccession(fallback); err != nil {
		return nil, fmt.Errorf("%s: %w; %s", l.File, err, remedy)
	}
	return configured, nil
}

// Write stores the content of a directory file. One copy is enough for a restart.
func (l Location) Write(content []byte) error {
	fileError := atomicfile.Replace(l.File, content, 0o644)
	fallbackError := atomicfile.Replace(l.getFallbackFile(), content, 0o644)
	if fileError != nil && fallbackError != nil {
		return errors.Join(fileError, fallbackError)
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
