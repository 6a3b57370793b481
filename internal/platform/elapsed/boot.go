package elapsed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

// Boot is one period from a machine's start to its shutdown. Processes with the same ID read the same uptime.
type Boot struct {
	ID uint64
	// UptimeAtEpoch is the uptime at which the process's monotonic clock reads clock.Epoch.
	UptimeAtEpoch time.Duration
}

// NewUnknownBoot returns a Boot that no other process shares, so that no downtime is counted.
func NewUnknownBoot() Boot { return Boot{ID: rand.Uint64()} }

// ReadBoot returns the Boot of a process that uses clock.System. Only Linux identifies boots.
func ReadBoot() Boot {
	kernelID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(kernelID) == 0 {
		return NewUnknownBoot()
	}
	// Clones of a running virtual machine, and time namespaces, have one boot_id and different uptimes.
	hostName, _ := os.Hostname()
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // It is absent from a kernel without time namespaces.
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", kernelID, hostName, offsets))
	return Boot{ID: binary.BigEndian.Uint64(digest[:]), UptimeAtEpoch: clock.GetUptimeAtEpoch()}
}

// GetBootID returns the ID of the process's boot. The age of a reading from the same boot includes all downtime.
func (c *Clock) GetBootID() uint64 { return c.source.boot.ID }
