package writeepoch

import (
	"crypto/rand"
	"net"
	"os"
	"path/filepath"
)

// markerDirectorySuffix follows the path of a shared file. That directory has a marker file for each pending attempt, which its
// process locks before it makes it non-empty. So a non-empty marker without a lock is that of a killed process. Its size is the
// increment of the epoch that supersedes the attempt.
const markerDirectorySuffix = ".pending"

// lockMarker is replaced by tests of a file system without locks.
var lockMarker = tryLockFile

// MarkPending must precede the transmission of a, and removeMarker follow its end and its Abandon. If the process
// ends in between, the next one that shares its file abandons the attempt.
func (a Attempt) MarkPending() (removeMarker func()) {
	marker, closeSocket := a.createMarker()
	if marker == nil {
		return func() {}
	}
	return func() {
		// A failure costs only a raised epoch.
		_ = marker.Truncate(0)
		_ = marker.Close()
		_ = os.Remove(marker.Name())
		closeSocket()
	}
}

// getSocketPath is outside the marker's file system, which may lack sockets as it lacks locks.
func getSocketPath(markerPath string) string {
	return filepath.Join(os.TempDir(), "rollcall-"+filepath.Base(markerPath))
}

// listenForProbes replaces the lock of the marker at markerPath with a socket, which the kernel also closes when the process
// ends. If that fails too, other processes count the attempt as abandoned, and it is repeated.
func listenForProbes(markerPath string) (closeSocket func()) {
	listener, err := net.Listen("unix", getSocketPath(markerPath))
	if err != nil {
		return func() {}
	}
	go func() {
		for probe, err := listener.Accept(); err == nil; probe, err = listener.Accept() {
			_ = probe.Close()
		}
	}()
	return func() { _ = listener.Close() }
}

func hasListener(markerPath string) bool {
	probe, err := net.Dial("unix", getSocketPath(markerPath))
	if err == nil {
		_ = probe.Close()
	}
	return err == nil
}

// createMarker returns nil if the counter shares no file, or the directory is not writable.
func (a Attempt) createMarker() (marker *os.File, closeSocket func()) {
	c := a.counter
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.path == "" || os.MkdirAll(c.path+markerDirectorySuffix, 0o700) != nil {
		return nil, nil
	}
	marker, err := os.OpenFile(filepath.Join(c.path+markerDirectorySuffix, rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, nil
	}
	closeSocket = func() {}
	if !lockMarker(marker) {
		closeSocket = listenForProbes(marker.Name())
	}
	if marker.Truncate(int64(a.margin)+1) == nil {
		_ = marker.Sync() // The request can outlast a power loss of this machine.
	}
	return marker, closeSocket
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
				_, _ = os.Remove(path), os.Remove(getSocketPath(path))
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
	if getSize() == 0 || isFileLocked(marker) || hasListener(path) {
		return 0
	}
	return getSize() // The attempt can end between the first two checks.
}
