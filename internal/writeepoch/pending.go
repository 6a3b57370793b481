package writeepoch

import (
	"os"
	"path/filepath"
)

// markerDirectorySuffix follows the path of a shared file. That directory has a marker file for each pending attempt, which its
// process locks before it makes it non-empty. So a non-empty marker without a lock is that of a killed process. Its size is the
// increment of the epoch that supersedes the attempt.
const markerDirectorySuffix = ".pending"

// MarkPending must precede the transmission of a, and removeMarker follow its end and its Abandon. If the process
// ends in between, the next one that shares its file abandons the attempt.
func (a Attempt) MarkPending() (removeMarker func()) {
	marker := a.createMarker()
	return func() {
		if marker != nil {
			// A failure costs only a raised epoch.
			_ = marker.Truncate(0)
			_ = marker.Close()
			_ = os.Remove(marker.Name())
		}
	}
}

// createMarker returns nil if the counter shares no file, or the directory is not writable.
func (a Attempt) createMarker() *os.File {
	c := a.counter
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
	if marker.Truncate(int64(a.margin)+1) == nil {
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
		path := filepath.Join(directory, entry.Name())
		if size := getOrphanedMarkerSize(path); size > 0 {
			if c.syncFile(min(size, maxMargin+1)); c.path != "" {
				_ = os.Remove(path)
			}
		}
	}
}

// getOrphanedMarkerSize returns 0 unless the marker at path is that of a killed process.
func getOrphanedMarkerSize(path string) uint64 {
	marker, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer marker.Close()
	getSize := func() uint64 {
		info, err := marker.Stat()
		if err != nil {
			return 0
		}
		return uint64(info.Size())
	}
	if getSize() == 0 || isFileLocked(marker) {
		return 0
	}
	return getSize() // The attempt can end between the first two checks.
}
