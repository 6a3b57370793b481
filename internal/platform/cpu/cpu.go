// Package cpu reports how much CPU time the process has used, and how much it may use.
package cpu

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// capacityLifetime is how long a Meter keeps the capacity that it has read.
const capacityLifetime = time.Second

// Usage is one reading of a Meter. It is zero where the system states none.
type Usage struct {
	// Time counts from the start of the process.
	Time time.Duration
	// Capacity is in cores: GOMAXPROCS, or the quota of the process's control group if that is less.
	Capacity float64
}

// Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	mutex    sync.Mutex // guards the fields below
	capacity float64
	readAt   time.Time
}

// ReadUsage returns the present Usage.
func (m *Meter) ReadUsage() Usage {
	used, isKnown := readProcessTime()
	if !isKnown {
		return Usage{}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.readAt) >= capacityLifetime {
		m.capacity, m.readAt = min(float64(runtime.GOMAXPROCS(0)), readQuota(os.DirFS("/"))), time.Now()
	}
	return Usage{Time: used, Capacity: m.capacity}
}

// readQuota returns the least quota, in cores, of the process's control group and its ancestors, or infinity. The
// runtime reads it too, but rounds it up to at least 2. A container may have its own group mounted as the root.
func readQuota(root fs.FS) float64 {
	quota := math.Inf(1)
	for line := range strings.Lines(readText(root, "proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 || !path.IsAbs(fields[2]) {
			continue
		}
		for group, child := path.Clean(fields[2]), ""; group != child; group, child = path.Dir(group), group {
			quota = min(quota, readGroupQuota(root, fields[1], group))
		}
	}
	return quota
}

// readGroupQuota reads version 2 of the interface if controllers is empty, and otherwise version 1.
func readGroupQuota(root fs.FS, controllers, group string) float64 {
	var quotaText, periodText string
	switch {
	case controllers == "":
		quotaText, periodText, _ = strings.Cut(readText(root, path.Join("sys/fs/cgroup", group, "cpu.max")), " ")
	case slices.Contains(strings.Split(controllers, ","), "cpu"):
		directory := path.Join("sys/fs/cgroup/cpu", group)
		quotaText, periodText = readText(root, directory+"/cpu.cfs_quota_us"), readText(root, directory+"/cpu.cfs_period_us")
	}
	// A group without a quota states "max" or -1.
	quota, _ := strconv.Atoi(quotaText)
	period, _ := strconv.Atoi(periodText)
	if quota <= 0 || period <= 0 {
		return math.Inf(1)
	}
	return float64(quota) / float64(period)
}

// readText returns "" for a file that cannot be read.
func readText(root fs.FS, name string) string {
	content, _ := fs.ReadFile(root, name)
	return strings.TrimSpace(string(content))
}
