package plan

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

const (
	// maxServerSetDrawCount bounds the draws of one call's servers before the emptiest are taken.
	maxServerSetDrawCount = 20
	// maxExcessCount is how many devices a server may get beyond its share. It leaves a small scenario to chance.
	maxExcessCount = 500
	// excessWeight replaces the weight of a server beyond that, which a call then takes only if it has no other.
	excessWeight = 1e-12
)

// placer assigns slots to servers by Zipf weight, within each server's capacity.
type placer struct {
	random       *rand.Rand
	capacity     int
	servers      []int
	weights      []float64
	freeCounts   []int
	redrawCounts []int
	// shareCounts has the devices that each server still lacks of its share of the calls that draw their servers. It is nil
	// if a share exceeds its server's capacity.
	shareCounts []float64
}

func newPlacer(servers scenario.Servers, random *rand.Rand) *placer {
	p := &placer{random: random, capacity: servers.MaxDeviceCount, redrawCounts: make([]int, servers.Count)}
	for server := range servers.Count {
		p.servers = append(p.servers, server)
		p.weights = append(p.weights, math.Pow(float64(server+1), -servers.ZipfExponent))
		p.freeCounts = append(p.freeCounts, servers.GetCapacity(server))
	}
	return p
}

// assignShares divides the devices of the calls that draw their servers by weight. Such a call draws by weight twice, for its
// servers and for each device, which alone gives the first of 40 servers 29% more than its share at an exponent of 1.
func (p *placer) assignShares(calls []*Call) {
	deviceCount, totalWeight := 0, 0.0
	for _, call := range calls {
		if call.Group.Servers == nil {
			deviceCount += len(call.Slots)
		}
	}
	for _, weight := range p.weights {
		totalWeight += weight
	}
	var shareCounts []float64
	for server, weight := range p.weights {
		shareCounts = append(shareCounts, float64(deviceCount)*weight/totalWeight)
		if shareCounts[server] > float64(p.freeCounts[server]) {
			return
		}
	}
	p.shareCounts = shareCounts
}

// chargeShares follows the placement of a call that drew its servers.
func (p *placer) chargeShares(deviceCounts map[int]int) {
	for server, deviceCount := range deviceCounts {
		p.shareCounts[server] -= float64(deviceCount)
		if p.shareCounts[server] <= -maxExcessCount {
			p.weights[server] = min(p.weights[server], excessWeight)
		}
	}
}

// placeCall sets call.Servers and the server of each slot.
func (p *placer) placeCall(call *Call) error {
	deviceCount := len(call.Slots)
	call.Servers = call.Group.Servers[:min(len(call.Group.Servers), deviceCount)]
	if call.Group.Servers == nil {
		call.Servers = p.drawServers(call.Group.ServersPerCall, deviceCount)
	}
	if !p.hasCapacity(call.Servers, deviceCount) {
		return fmt.Errorf("a call of %d devices on %d servers does not fit servers.max_devices %d", deviceCount, len(call.Servers), p.capacity)
	}

	deviceCounts := map[int]int{}
	for _, server := range call.Servers {
		deviceCounts[server]++
		p.freeCounts[server]--
	}
	candidates := slices.Clone(call.Servers)
	for range deviceCount - len(call.Servers) {
		var server int
		server, candidates = p.drawFreeServer(candidates)
		deviceCounts[server]++
		p.freeCounts[server]--
	}
	if call.Group.Servers == nil && p.shareCounts != nil {
		p.chargeShares(deviceCounts)
	}
	call.Slots = call.Slots[:0]
	for _, server := range call.Servers {
		call.Slots = append(call.Slots, slices.Repeat([]Slot{{Server: server}}, deviceCounts[server])...)
	}
	return nil
}

// drawServers returns distinct servers that can hold deviceCount devices, if any can.
func (p *placer) drawServers(d scenario.Distribution, deviceCount int) []int {
	greatest := min(d.Max, deviceCount, len(p.servers))
	least := min(d.Min, greatest)
	serverCount := least + p.random.IntN(greatest-least+1)
	for range maxServerSetDrawCount {
		servers := p.drawDistinctServers(serverCount)
		if len(servers) >= least && p.hasCapacity(servers, deviceCount) {
			return servers
		}
		for _, server := range servers {
			p.redrawCounts[server]++
		}
	}
	emptiest := slices.SortedStableFunc(slices.Values(p.servers), func(a, b int) int {
		return cmp.Compare(p.freeCounts[b], p.freeCounts[a])
	})
	serverCount = least
	for serverCount < greatest && !p.hasCapacity(emptiest[:serverCount], deviceCount) {
		serverCount++
	}
	return emptiest[:serverCount]
}

// drawDistinctServers returns serverCount servers that are not full, or all of them if fewer exist.
func (p *placer) drawDistinctServers(serverCount int) []int {
	var servers []int
	candidates := slices.Clone(p.servers)
	for len(servers) < serverCount {
		var server int
		server, candidates = p.drawFreeServer(candidates)
		if len(candidates) == 0 {
			break
		}
		servers = append(servers, server)
		candidates = slices.DeleteFunc(candidates, func(candidate int) bool { return candidate == server })
	}
	return servers
}

// drawFreeServer draws by weight until it finds a server that is not full. It also returns
// candidates without the full servers that it drew, which is empty if it found none.
func (p *placer) drawFreeServer(candidates []int) (int, []int) {
	for len(candidates) > 0 {
		totalWeight := 0.0
		for _, server := range candidates {
			totalWeight += p.weights[server]
		}
		index, remainder := 0, p.random.Float64()*totalWeight
		for ; index < len(candidates)-1 && remainder >= p.weights[candidates[index]]; index++ {
			remainder -= p.weights[candidates[index]]
		}
		server := candidates[index]
		if p.freeCounts[server] > 0 {
			return server, candidates
		}
		p.redrawCounts[server]++
		candidates = slices.Delete(candidates, index, index+1)
	}
	return 0, nil
}

// hasCapacity reports whether servers can hold deviceCount devices, at least one each.
func (p *placer) hasCapacity(servers []int, deviceCount int) bool {
	for _, server := range servers {
		if p.freeCounts[server] == 0 {
			return false
		}
		deviceCount -= p.freeCounts[server]
	}
	return deviceCount <= 0
}
