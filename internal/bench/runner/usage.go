package runner

import (
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const sampleInterval = time.Second

// usageMeter follows the CPU time and memory of a process across its restarts. It reads /proc, and
// stays at zero on a system that has none.
type usageMeter struct {
	mutex sync.Mutex // guards all fields
	pid   int
	// pidCPUSeconds is the CPU time of pid at the last sample.
	pidCPUSeconds float64
	isMeasuring   bool

	// cpuSeconds and rssMaxMiB cover the measured window.
	cpuSeconds     float64
	rssMaxMiB      float64
	rssMiBByMinute []float64
}

// takeSample reads the process at a time of the run. It does nothing if pid does not run.
func (m *usageMeter) takeSample(pid int, at time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, err := process.Stat()
	if err != nil {
		return
	}
	if pid != m.pid {
		m.pid, m.pidCPUSeconds = pid, 0
	}
	rssMiB := float64(stat.ResidentMemory()) / (1 << 20)
	if m.isMeasuring {
		m.cpuSeconds += stat.CPUTime() - m.pidCPUSeconds
		m.rssMaxMiB = max(m.rssMaxMiB, rssMiB)
	}
	m.pidCPUSeconds = stat.CPUTime()
	// The sample at the end of a minute belongs to that minute.
	minute := int(max(at-1, 0) / time.Minute)
	for len(m.rssMiBByMinute) <= minute {
		m.rssMiBByMinute = append(m.rssMiBByMinute, 0)
	}
	m.rssMiBByMinute[minute] = max(m.rssMiBByMinute[minute], rssMiB)
}

// startMeasuring begins the measured window at the last sample.
func (m *usageMeter) startMeasuring() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isMeasuring = true
}

// measureDirectory returns the size of the files under path, skipping any that disappear meanwhile.
func measureDirectory(path string) int64 {
	var size int64
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
