package directory

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// FallbackFileName is the name of the copy in Location.DataDirectory.
const FallbackFileName = "directory.toml"

// retainedFilePrefix starts the name of a copy that a later version has not superseded. Its version follows, with leading zeros.
const retainedFilePrefix = "directory-retained-"

// Location is where a server keeps its directory: in File, which may be read-only, and in DataDirectory, where the
// operator does not replace it.
type Location struct{ File, DataDirectory string }

func (l Location) getFallbackFile() string { return filepath.Join(l.DataDirectory, FallbackFileName) }

// storedCopy is a file in Location.DataDirectory.
type storedCopy struct {
	*Directory
	path string
}

// readCopies returns the valid copies in DataDirectory, newest first. There is none before the first start.
func (l Location) readCopies() (copies []storedCopy) {
	names, _ := fs.Glob(os.DirFS(l.DataDirectory), retainedFilePrefix+"*.toml") // The pattern is valid.
	for _, name := range slices.Backward(append(names, FallbackFileName)) {
		path := filepath.Join(l.DataDirectory, name)
		if parsed, err := ReadFile(path, nil); err == nil {
			copies = append(copies, storedCopy{parsed, path})
		}
	}
	return copies
}

// Read returns the newest stored version that authority signed, with what it omits of earlier ones. File must hold a valid
// one. If the server has not installed that yet, it must omit nothing of the copies in DataDirectory.
func (l Location) Read(authority []byte) (*Directory, error) {
	configured, err := ReadFile(l.File, authority)
	if err != nil {
		return nil, err
	}
	newest, copies, isInstalled := configured, l.readCopies(), false
	if len(copies) > 0 && copies[0].authority.Equal(configured.authority) {
		isInstalled = copies[0].version > configured.version || bytes.Equal(copies[0].signature, configured.signature)
	}
	if isInstalled {
		newest = copies[0].retainOmitted(configured)
	}
	for _, stored := range copies {
		isSameAuthority := stored.authority.Equal(configured.authority)
		switch err := newest.checkSuccession(stored.Directory); {
		case err == nil:
		case !isSameAuthority:
			return nil, fmt.Errorf("%s: %w; send %s to the authority, for `rollcall directory replace-authority --installed`", l.File, err, stored.path)
		case !isInstalled:
			return nil, fmt.Errorf("%s: %w; edit a copy of %s instead", l.File, err, stored.path)
		default:
			newest = newest.retainOmitted(stored.Directory)
		}
	}
	return newest, nil
}

// Write stores the content of a directory file. One copy is enough for a restart.
func (l Location) Write(content []byte) error {
	if err := l.saveOmitted(content); err != nil {
		return err
	}
	fallbackError := atomicfile.Replace(l.getFallbackFile(), content, 0o600)
	fileError := atomicfile.Replace(l.File, content, 0o600)
	if fileError != nil && fallbackError != nil {
		return errors.Join(fileError, fallbackError)
	}
	return nil
}

// WriteCopy stores installed in DataDirectory, unless it is there, so that no later File can omit a part of it.
func (l Location) WriteCopy(installed *Directory) error {
	content := installed.EncodeFile()
	if stored, err := os.ReadFile(l.getFallbackFile()); err == nil && bytes.Equal(stored, content) {
		return nil
	}
	if err := l.saveOmitted(content); err != nil {
		return err
	}
	return atomicfile.Replace(l.getFallbackFile(), content, 0o600)
}

// saveOmitted copies each file that content will replace, if it has a key or a revocation that content lacks.
func (l Location) saveOmitted(content []byte) error {
	next, err := ParseFile(content, nil)
	if err != nil {
		return err
	}
	for _, path := range []string{l.File, l.getFallbackFile()} {
		if replaced, err := ReadFile(path, next.authority); err == nil && next.checkSuccession(replaced) != nil {
			if err := l.writeRetained(replaced); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetRetainedFileName returns the name in Location.DataDirectory of an element of ListRetained.
func (d *Directory) GetRetainedFileName() string {
	return fmt.Sprintf("%s%020d-%x.toml", retainedFilePrefix, d.version, d.signature[:8])
}

func (l Location) writeRetained(retained ...*Directory) error {
	for _, d := range retained {
		path := filepath.Join(l.DataDirectory, d.GetRetainedFileName())
		if _, err := os.Stat(path); err == nil {
			continue
		}
		if err := atomicfile.Replace(path, d.EncodeFile(), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// NewHolder returns a Holder that saves each change at l.
func (l Location) NewHolder(initial *Directory) *Holder {
	holder := NewHolder(initial, l.Write)
	holder.persistRetained = func(d *Directory) error { return l.writeRetained(d.retained...) }
	return holder
}

// ReadFile parses the directory file at path, with its archive. A nil authority accepts the one that the file names.
func ReadFile(path string, authority []byte) (*Directory, error) {
	content, err := textfile.ReadWithLimit(path, maxArchivedFileSize)
	if err != nil {
		return nil, fmt.Errorf("read the directory: %w", err)
	}
	parsed, err := ParseFile(content, authority)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}
