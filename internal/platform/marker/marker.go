// Package marker keeps the last synced position of a log in memory that outlives the process, but not the boot. A rollback of
// the disk does not restore it. If it is updated before each write takes effect, then a disk that has the position is not an
// old copy, and a disk that lacks it is one.
package marker

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
)

// Marker holds one Position, and a count of the acknowledgements that the server has sent as a mirror. The zero Marker is empty and lasts as long as the process. Its methods are safe for concurrent use.
type Marker struct {
	mutex                sync.Mutex
	position             Position
	acknowledgementCount uint64
	// file, unless it is nil, keeps position for the next process.
	file *os.File
	// path is that of file. pointerPath is empty once that file names path.
	path, pointerPath string
	isOutdated        bool
}

// Position is the end of a log. A zero Index means that it is unknown.
type Position struct {
	// Segment identifies the part of the log to which Index refers.
	Segment [16]byte
	Index   uint64
}

const fileSize = 32

// GetPath returns the marker's file in runtimeDirectory. Its name changes with bootID, so a reboot invalidates
// the marker even on a disk, and other users of runtimeDirectory cannot predict it.
func GetPath(runtimeDirectory, dataDirectory string, secret []byte, bootID uint64) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "marker %q %x %d", dataDirectory, secret, bootID))
	return filepath.Join(runtimeDirectory, fmt.Sprintf("rollcall-%x", digest[:16]))
}

// GetPointerPath returns the file that has the path of the marker which was set last. A data directory has a marker for each
// runtime directory and host name under which it has run, so sharedDirectory must be in memory, and the same for all runs.
func GetPointerPath(sharedDirectory, dataDirectory string, secret []byte) string {
	return GetPath(sharedDirectory, dataDirectory, secret, 0) + "-last"
}

// Open reads or creates the file at path. With an error it returns an empty Marker without a file.
func Open(path, pointerPath string) (*Marker, error) {
	marker := &Marker{path: path, pointerPath: pointerPath}
	// A pointer that this process cannot update would outdate the marker at every start, so it is ignored.
	if pointer, err := openPrivateFile(pointerPath); err == nil {
		lastPath, err := io.ReadAll(pointer)
		marker.isOutdated = errors.Join(err, pointer.Close()) != nil || len(lastPath) > 0 && string(lastPath) != path
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		file, err = openPrivateFile(path)
	}
	if err != nil {
		_ = os.Remove(path) // A file that this process does not update must not prove a later start's disk.
		return marker, err
	}
	marker.file = file
	encoded := make([]byte, fileSize)
	if _, err := file.ReadAt(encoded, 0); err == nil {
		marker.position = Position{[16]byte(encoded), binary.BigEndian.Uint64(encoded[16:])}
		marker.acknowledgementCount = binary.BigEndian.Uint64(encoded[24:])
	}
	return marker, nil
}

// openPrivateFile refuses a symbolic link, and a file that other users can write.
func openPrivateFile(path string) (*os.File, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode() != 0o600 {
		return nil, fmt.Errorf("%s has mode %v, expected a regular file with mode 0600", path, info.Mode())
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

// Clone returns a Marker without a file, as the next process would read it.
func (m *Marker) Clone() *Marker {
	return &Marker{position: m.GetPosition(), acknowledgementCount: m.GetAcknowledgementCount(), isOutdated: m.IsOutdated()}
}

// IsOutdated reports whether a later run may have set another marker. A disk that lacks the position is still an old copy, but
// one that has it may be too.
func (m *Marker) IsOutdated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isOutdated
}

// MarkOutdated makes IsOutdated true until the next SetPosition.
func (m *Marker) MarkOutdated() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOutdated = true
}

// Close leaves the file for the next process.
func (m *Marker) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.file != nil {
		_ = m.file.Close() // Nothing is buffered.
		m.file = nil
	}
}

// GetPosition returns the last argument of SetPosition, in this process or an earlier one.
func (m *Marker) GetPosition() Position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.position
}

// GetAcknowledgementCount returns the last argument of SetAcknowledgementCount, in this process or an earlier one.
func (m *Marker) GetAcknowledgementCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.acknowledgementCount
}

// SetPosition must precede the effects of the records up to position.
func (m *Marker) SetPosition(position Position) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.position == position && m.pointerPath == "" {
		return nil
	}
	m.position, m.isOutdated = position, false
	return errors.Join(m.writeFile(), m.writePointer())
}

// writePointer outdates the other markers, once. It writes an existing file in place, so that a run as root keeps its owner.
func (m *Marker) writePointer() error {
	pointerPath := m.pointerPath
	if m.pointerPath = ""; pointerPath == "" {
		return nil
	}
	file, err := openPrivateFile(pointerPath)
	if errors.Is(err, os.ErrNotExist) {
		file, err = os.OpenFile(pointerPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return nil //nolint:nilerr // Open ignores such a pointer too.
	}
	_, err = file.WriteString(m.path)
	return errors.Join(err, file.Truncate(int64(len(m.path))), file.Close())
}

// SetAcknowledgementCount must follow the sync of count, and precede the acknowledgements.
func (m *Marker) SetAcknowledgementCount(count uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.acknowledgementCount = count
	return m.writeFile()
}

// writeFile deletes the file after a failed write, because its earlier content could prove an old disk.
func (m *Marker) writeFile() error {
	if m.file == nil {
		return nil
	}
	encoded := binary.BigEndian.AppendUint64(m.position.Segment[:], m.position.Index)
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint64(encoded, m.acknowledgementCount), 0)
	if err != nil {
		err = errors.Join(err, os.Remove(m.file.Name()), m.file.Close())
		m.file = nil
	}
	return err
}
