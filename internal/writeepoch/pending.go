package writeepoch

import (
	"os"
	"path/filepath"
)

// markerDirectorySuffix follows the path of a shared file. That directory has a marker file for each pending write, which its
// process locks before it makes it non-empty. So a non-empty marker without a lock is that of a killed process.
const markerDirectorySuffix = ".pending"

// MarkPendingWrite must precede the first attempt of a write, and removeMarker follow the last one and its Abandon. If the process
// ends in between, the next one that shares its file abandons the write.
func (c *Counter) MarkPendingWrite() (removeMarker func()) {
	marker := c.createMarker()
	return func() {
		if marker != nil {
			// A failure costs only a raised epoch.
			_ = marker.Truncate(0)
			_ = marker.Close()
			_ = os.Remove(marker.Name())
		}
	}
}

// createMarker returns nil if c shares no file, or the directory is not writable.
func (c *Counter) createMarker() *os.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.path == "" || os.MkdirAll(c.path+markerDirectorySuffix, 0o700) != nil {
		return nil
	}
	marker, err := os.CreateTemp(c.path+markerDirectorySuffix, "")
	if err != nil {
		return nil
	}
	lockFile(marker)
	if marker.Truncate(1) == nil {
		_ = marker.Sync() // The request can outlast a power loss of this machine.
	}
	return marker
}

// abandonOrphanedWrites raises the epoch before it removes a marker, so a concurrent process sees at least one of the two.
func (c *Counter) abandonOrphanedWrites() {
	if c.path == "" {
		return
	}
	directory := c.path + markerDirectorySuffix
	entries, _ := os.ReadDir(directory) // It is missing before the first write.
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); isOrphanedMarker(path) {
			if c.syncFile(true); c.path != "" {
				_ = os.Remove(path)
			}
		}
	}
}

func isOrphanedMarker(path string) bool {
	marker, err := os.Open(path)
	if err != nil {
		return false
	}
	defer marker.Close()
	isPending := func() bool {
		info, err := marker.Stat()
		return err == nil && info.Size() > 0
	}
	// The write can end between the first two checks.
	return isPending() && !isFileLocked(marker) && isPending()
}
