package runner

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/fault"
	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/textfile"
)

// runIDFileName marks a data directory as prepared for one run.
const runIDFileName = "run-id"

// loadPlan reads the input files and derives this machine's share.
func (r *run) loadPlan() error {
	content, err := textfile.Read(r.ScenarioPath)
	if err != nil {
		return err
	}
	s, err := scenario.Parse(content)
	if err != nil {
		return fmt.Errorf("%s: %w", r.ScenarioPath, err)
	}
	if r.Seed != nil {
		s.Seed = *r.Seed
	}
	r.plan, err = plan.New(s)
	if err != nil {
		return fmt.Errorf("%s: %w", r.ScenarioPath, err)
	}
	if r.ProfileFor > 0 && (r.OutputDirectory == "" || r.ProfileAt < 0 || r.ProfileAt+r.ProfileFor > s.Duration.ToDuration()) {
		return fmt.Errorf("profiles need an output directory and an interval within duration_s %g", s.Duration)
	}
	r.schedule = fault.NewSchedule(s, s.Faults)
	r.runID, r.federationOptions.Secret = rand.Text(), rand.Text()
	if r.Hosts != nil {
		if err := r.loadHosts(); err != nil {
			return err
		}
	}
	r.externalSchedule = fault.NewSchedule(s, r.externalFaults)
	r.load, err = selectHostLoad(r.plan.Calls, r.Hosts)
	return errors.Join(err, r.validatePrevious())
}

func (r *run) loadHosts() (err error) {
	s := r.plan.Scenario
	r.Hosts, err = r.Hosts.normalize(s.Servers)
	if err != nil {
		return err
	}
	if path := r.Hosts.ExternalFaultsPath; path != "" {
		content, err := textfile.Read(path)
		if err != nil {
			return err
		}
		r.externalFaults, err = scenario.ParseFaults(content, s.Servers)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	h := r.Hosts
	identity, err := json.Marshal([]any{s, h.Names, h.ServerHosts, h.LoadHosts, h.Start.UnixNano(), h.BasePort, h.PartCount, h.Secret})
	digest := sha256.Sum256(identity)
	r.runID = hex.EncodeToString(digest[:16])
	// With the run's ID as the secret, a host whose options differ cannot even connect.
	r.federationOptions.Secret = hex.EncodeToString(digest[16:])
	return err
}

// deriveFederation selects every server's address, and derives its keys and configuration.
func (r *run) deriveFederation() (err error) {
	r.federationOptions.RootDirectory, r.federationOptions.Executable = r.DataDirectory, r.ServerExecutable
	nodes := listNodes(r.plan.Scenario.Servers)
	for process, node := range nodes {
		options, err := r.selectAddresses(nodes, process)
		if err != nil {
			return err
		}
		options.ServesOnlyDevices = node.Index >= r.plan.Scenario.Servers.GetVoterCount(node.Server)
		if servers := &r.federationOptions.Servers; node.Index > 0 {
			(*servers)[node.Server].OtherNodes = append((*servers)[node.Server].OtherNodes, options)
		} else {
			*servers = append(*servers, cluster.ServerOptions{
				Host: options.Host, ListenHost: options.ListenHost, IsRemote: options.IsRemote,
				DevicePort: options.DevicePort, FederationPort: options.FederationPort, NodePort: options.NodePort,
			})
		}
	}
	r.federation, err = cluster.New(r.federationOptions)
	if err != nil {
		return err
	}
	r.cleanups = append(r.cleanups, r.federation.Close)
	for _, server := range r.federation.ListLocalNodes() {
		r.servers = append(r.servers, &localServer{Server: server, run: r})
	}
	return nil
}

func (r *run) selectAddresses(nodes []fault.Node, process int) (options cluster.NodeOptions, err error) {
	h := r.Hosts
	if h == nil {
		for _, port := range []*int{&options.DevicePort, &options.FederationPort, &options.NodePort} {
			*port, err = r.reservePort()
			if err != nil {
				break
			}
		}
		return options, err
	}
	host := placeNodes(nodes, h.ServerHosts)[process]
	options = cluster.NodeOptions{
		Host: h.Names[host], ListenHost: "0.0.0.0", IsRemote: host != h.Index,
		DevicePort: h.getDevicePort(process), FederationPort: h.getFederationPort(process), NodePort: h.getNodePort(process, len(nodes)),
	}
	if net.ParseIP(options.Host).IsLoopback() {
		options.ListenHost = options.Host
	}
	return options, nil
}

func (r *run) reservePort() (int, error) {
	reservation, err := cluster.ReservePort("127.0.0.1")
	if err != nil {
		return 0, err
	}
	r.cleanups = append(r.cleanups, reservation.Close)
	return reservation.Port, nil
}

// openDirectories creates the output and data directories, and finds out whether this run has used
// the data directory before.
func (r *run) openDirectories() (err error) {
	if r.OutputDirectory != "" {
		if err := os.MkdirAll(r.OutputDirectory, 0o755); err != nil {
			return err
		}
	}
	if r.DataDirectory == "" {
		r.DataDirectory, err = os.MkdirTemp("", "rollcall-bench-")
		if err != nil {
			return err
		}
		r.cleanups = append(r.cleanups, func() error { return os.RemoveAll(r.DataDirectory) })
		return nil
	}
	runID, err := os.ReadFile(filepath.Join(r.DataDirectory, runIDFileName))
	r.isResumed = string(runID) == r.runID
	if r.isResumed || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if databases, _ := fs.Glob(os.DirFS(r.DataDirectory), "server*.test"); len(databases) > 0 {
		return fmt.Errorf("data directory %s holds the servers of another run", r.DataDirectory)
	}
	return nil
}

// startProxies routes every link that a local node dials to another server through a proxy, and those
// to its own server's nodes if a fault cuts them.
func (r *run) startProxies() error {
	var localNodes []fault.Node
	for _, server := range r.servers {
		localNodes = append(localNodes, server.getNode())
	}
	for index, links := range assignProxies(localNodes, listNodes(r.plan.Scenario.Servers), r.schedule.AffectsNodeLinks) {
		proxy, err := r.startChild(fmt.Sprintf("proxy%d", index), []string{formatThreadCount(min(proxyThreadCount, runtime.NumCPU()))}, assignment{Links: links})
		if err != nil {
			return err
		}
		if err := r.waitFor(proxy.ready); err != nil {
			return err
		}
		for position, l := range links {
			from, to := getProcess(r.federation, l.From), getProcess(r.federation, l.To)
			address, overrides := proxy.readyMessage.LinkAddresses[position], from.Config.Federation.AddressOverrides
			if l.From.Server == l.To.Server {
				from.Config.Nodes.AddressOverrides[to.NodeAddress] = address
			} else if !to.Config.Nodes.ServesOnlyDevices {
				overrides[to.Name] = strings.TrimSpace(overrides[to.Name] + " " + address)
			}
		}
	}
	return nil
}

func (r *run) getServerEnvironment() []string {
	if r.ServerThreadCount > 0 {
		return []string{formatThreadCount(r.ServerThreadCount)}
	}
	return []string{formatThreadCount(min(defaultServerThreadCount, runtime.NumCPU()))}
}

// configureServer leaves the defaults, except where the scenario needs a higher limit.
func (r *run) configureServer(server *localServer) error {
	s, c := r.plan.Scenario, &server.Config
	server.Environment = r.getServerEnvironment()
	server.RaiseLimits(s)
	if slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.FaultClockSkew }) {
		c.Debug.WallClockOffsetFile = filepath.Join(filepath.Dir(server.ConfigFile), "clock-offset")
		if err := os.RemoveAll(c.Debug.WallClockOffsetFile); err != nil {
			return err
		}
	}
	if r.OutputDirectory != "" {
		server.LogPath = r.getOutputPath(server.getLabel() + ".log")
		if !r.isResumed {
			if err := os.RemoveAll(server.LogPath); err != nil {
				return err
			}
		}
	}
	if r.ProfileFor > 0 {
		port, err := r.reservePort()
		c.Debug.PprofAddress = fmt.Sprintf("127.0.0.1:%d", port)
		return err
	}
	return nil
}

// startServers starts the local servers. On a resumed host it leaves the databases as the power cut
// left them, writes the other files again because they were never synced, and does not wait.
func (r *run) startServers() error {
	for _, server := range r.servers {
		if err := r.configureServer(server); err != nil {
			return err
		}
		if r.isResumed {
			if err := errors.Join(os.RemoveAll(server.Config.KeyFile), server.WriteFiles()); err != nil {
				return err
			}
		}
	}
	if !r.isResumed {
		if err := r.federation.Prepare(); err != nil {
			return err
		}
		if err := atomicfile.Replace(filepath.Join(r.DataDirectory, runIDFileName), []byte(r.runID), 0o600); err != nil {
			return err
		}
	}
	for _, server := range r.servers {
		if err := r.applyPreviousRelease(server); err != nil {
			return err
		}
		if err := server.Start(); err != nil {
			return err
		}
	}
	for _, server := range r.servers {
		if !r.isResumed {
			if err := server.WaitUntilReady(r.ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// startWorkers returns when the workers have created their rooms.
func (r *run) startWorkers() error {
	shares := assignWorkers(r.load.calls, runtime.NumCPU())
	heapSizes := planHeapSizes(shares, readAvailableMemorySize())
	for index, share := range shares {
		name, task := fmt.Sprintf("worker%d", index), assignment{HeapSize: heapSizes[index], BusyThreadCount: share.busyThreadCount, Previous: r.Previous}
		if r.load.partCount > 0 {
			name = r.assignSplit(&task, share)
		}
		for _, call := range share.calls {
			task.CallIndexes = append(task.CallIndexes, call.Index)
		}
		environment := []string{formatThreadCount(share.threadCount), fmt.Sprintf("GOGC=%d", workerGCPercent), lazyReleaseSetting}
		if partCount := countLocalParts(share.calls[0]); partCount > 0 && r.load.partCount == 0 {
			if err := r.startLocalSplit(share, environment, task, partCount); err != nil {
				return err
			}
			continue
		}
		worker, err := r.startChild(name, environment, task)
		if err != nil {
			return err
		}
		worker.deviceCount = share.deviceCount
		worker.lowerPriority(share.getNiceness())
	}
	for _, c := range r.children {
		if err := r.waitFor(c.ready); err != nil {
			return err
		}
	}
	return nil
}

// assignSplit reduces the task and the share of a whole call to this host's process of it, and
// returns that process's name.
func (r *run) assignSplit(task *assignment, share *shard) string {
	load, callIndex := r.load, share.calls[0].Index
	task.Start, task.listener, task.Split = r.Hosts.Start, r.listener, &driver.Split{PartCount: load.partCount, Secret: r.federationOptions.Secret}
	if load.checkerHost == r.Hosts.Index {
		task.HeapSize, share.deviceCount = 0, 0
		return fmt.Sprintf("call%d-checker", callIndex)
	}
	task.Split.CheckerAddress, task.Split.PartIndex = r.Hosts.getHostAddress(load.checkerHost), load.partIndex
	task.HeapSize, share.deviceCount = task.HeapSize/int64(load.partCount), share.deviceCount/load.partCount
	return fmt.Sprintf("call%d-part%d", callIndex, load.partIndex)
}

func (r *run) getOutputPath(name string) string { return filepath.Join(r.OutputDirectory, name) }
