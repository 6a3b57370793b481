// Package runner runs a scenario on real processes: this machine's share of the servers, proxies
// that emulate their links, and workers that each drive a share of the calls.
//
// Run is the coordinator. It starts workers and proxies as children of its own executable, which
// call RunChild. Every child ends with its parent. Machines exchange no commands: each derives the
// same layout from the same options.
package runner

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Options configures Run.
type Options struct {
	ScenarioPath string
	// Seed, if set, overrides the scenario's.
	Seed *int64
	// ServerExecutable is the rollcall binary, and ChildCommand a command that calls RunChild.
	ServerExecutable string
	ChildCommand     []string
	Previous         Previous
	// DataDirectory holds the servers' files and is kept. Empty means a temporary directory.
	DataDirectory string
	// OutputDirectory, if set, gets the servers' logs and the profiles.
	OutputDirectory string
	// CPU profiles cover ProfileFor from ProfileAt. Zero ProfileFor takes none.
	ProfileAt, ProfileFor time.Duration
	// ServerThreadCount is the servers' GOMAXPROCS. Zero selects the default.
	ServerThreadCount int
	// Progress gets a status line every second if IsProgressTerminal, and otherwise every ten.
	Progress           io.Writer
	IsProgressTerminal bool
	// Hosts is nil for a run on one machine.
	Hosts *Hosts
}

// Hosts describes a run on several machines. Only Index differs between them.
type Hosts struct {
	Names []string
	Index int
	// ServerHosts and LoadHosts are indexes into Names. Empty means all.
	ServerHosts, LoadHosts []int
	Start                  time.Time
	// Secret determines every key of the federation.
	Secret string
	// BasePort is the first of len(Names) ports, two for each node, and a third if any server has several.
	BasePort int
	// ExternalFaultsPath, if set, names the faults that something else injects.
	ExternalFaultsPath string
	// PartCount, if above zero, overrides the number of hosts over which a large call's devices are split.
	PartCount int
}

// normalize validates h, and returns it with its defaults filled in.
func (h Hosts) normalize(servers scenario.Servers) (*Hosts, error) {
	var allHosts []int
	for index := range h.Names {
		allHosts = append(allHosts, index)
	}
	for _, indexes := range []*[]int{&h.ServerHosts, &h.LoadHosts} {
		if len(*indexes) == 0 {
			*indexes = allHosts
		}
		*indexes = slices.Compact(slices.Sorted(slices.Values(*indexes)))
	}
	for _, index := range slices.Concat([]int{h.Index}, h.ServerHosts, h.LoadHosts) {
		if index < 0 || index >= len(h.Names) {
			return nil, fmt.Errorf("host index %d is outside the range 0 to %d", index, len(h.Names)-1)
		}
	}
	processCount := len(listNodes(servers))
	lastPort := h.getDevicePort(processCount) - 1
	if processCount > servers.Count {
		lastPort += processCount
	}
	switch {
	case slices.Contains(h.Names, ""):
		return nil, errors.New("the host list has an empty name")
	case h.Secret == "":
		return nil, errors.New("a run on several machines needs a secret")
	case h.PartCount < 0:
		return nil, fmt.Errorf("the part count is %d, expected at least 0", h.PartCount)
	case h.Start.IsZero():
		return nil, errors.New("a run on several machines needs a start time")
	case h.BasePort < 1 || lastPort > 65535:
		return nil, fmt.Errorf("ports %d to %d are outside the range 1 to 65535", h.BasePort, lastPort)
	}
	return &h, nil
}

// Every port of a run is distinct, so that several hosts can share a machine.
func (h *Hosts) getHostPort(host int) int          { return h.BasePort + host }
func (h *Hosts) getDevicePort(process int) int     { return h.BasePort + len(h.Names) + 2*process }
func (h *Hosts) getFederationPort(process int) int { return h.getDevicePort(process) + 1 }
func (h *Hosts) getNodePort(process, processCount int) int {
	return h.getDevicePort(processCount) + process
}

func (h *Hosts) getHostAddress(host int) string {
	return net.JoinHostPort(h.Names[host], strconv.Itoa(h.getHostPort(host)))
}
