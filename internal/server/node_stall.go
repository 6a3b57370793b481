package server

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stallMonitor finds operations that do not return, without depending on their goroutines. It counts polls, so a pause of the
// process adds only one. It is safe for concurrent use.
type stallMonitor struct {
	mutex       sync.Mutex // guards the fields below
	pollCount   int
	longestWait time.Duration
	// runningCounts has the running operations, by the pollCount at their start.
	runningCounts map[int]int
}

func (m *stallMonitor) beginOperation() (startedAt int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningCounts == nil {
		m.runningCounts = map[int]int{}
	}
	m.runningCounts[m.pollCount]++
	return m.pollCount
}

func (m *stallMonitor) endOperation(startedAt int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.runningCounts[startedAt]--; m.runningCounts[startedAt] == 0 {
		delete(m.runningCounts, startedAt)
	}
}

// pollLongestWait returns the age of the oldest running operation. It must be called once in each nodePollInterval.
func (m *stallMonitor) pollLongestWait() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest := m.pollCount
	for startedAt := range m.runningCounts {
		oldest = min(oldest, startedAt)
	}
	m.longestWait = time.Duration(m.pollCount-oldest) * nodePollInterval
	m.pollCount++
	return m.longestWait
}

// getLongestWait returns the last result of pollLongestWait.
func (m *stallMonitor) getLongestWait() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.longestWait
}

// monitoredFS reports the reads of files to a stallMonitor. A write that blocks stops Node.Run or the core, which have
// their own checks, but any goroutine may read.
type monitoredFS struct {
	vfs.FS
	monitor *stallMonitor
}

func (fs monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.monitor.endOperation(fs.monitor.beginOperation())
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return monitoredFile{file, fs.monitor}, nil
}

func (fs monitoredFS) Unwrap() vfs.FS { return fs.FS }

type monitoredFile struct {
	vfs.File
	monitor *stallMonitor
}

func (f monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.File.ReadAt(buffer, offset)
}
