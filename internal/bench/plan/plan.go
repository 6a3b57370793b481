// Package plan turns a scenario into calls, devices and timed steps.
//
// A plan is a pure function of the scenario and its seed, so every process of a run derives the
// same one. The load is open loop: a device counts as in the call from its scheduled join, whatever
// the servers have answered by then. New places all calls, and Plan.BuildScript expands one call
// from that call's own random stream, so a process pays only for the calls that it runs.
package plan

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/scenario"
)

// Plan is the placement of every call of a scenario.
type Plan struct {
	Scenario *scenario.Scenario
	// Calls is ordered by group, and Calls[i].Index is i.
	Calls []*Call
	// RedrawCounts is, for each server, how many draws servers.max_devices refused.
	RedrawCounts []int
}

// Call is the placement of one call.
type Call struct {
	Index int
	Group *scenario.CallGroup
	// Servers are the call's distinct servers. The first creates the room.
	Servers []int
	// Slots are grouped by server, in the order of Servers.
	Slots []Slot
}

// Slot is a position in a call that one device holds at a time. Churn replaces the device.
type Slot struct {
	Server   int
	IsSender bool
}

// New places the calls of s. It fails if they do not fit servers.max_devices.
func New(s *scenario.Scenario) (*Plan, error) {
	p := &Plan{Scenario: s}
	random := p.NewRandom("placement", 0)
	for groupIndex := range s.CallGroups {
		group := &s.CallGroups[groupIndex]
		sizes := newPowerLaw(group.Devices)
		for range group.Count {
			p.Calls = append(p.Calls, &Call{Index: len(p.Calls), Group: group, Slots: make([]Slot, sizes.drawValue(random))})
		}
	}

	placer := newPlacer(s.Servers, random)
	placer.assignShares(p.Calls)
	for _, call := range sortByConstraint(p.Calls) {
		if err := placer.placeCall(call); err != nil {
			return nil, fmt.Errorf("call group %q: %w", call.Group.Name, err)
		}
		senderCount := max(1, int(math.Round(call.Group.SenderFraction*float64(len(call.Slots)))))
		for _, slot := range random.Perm(len(call.Slots))[:senderCount] {
			call.Slots[slot].IsSender = true
		}
	}
	p.RedrawCounts = placer.redrawCounts
	return p, nil
}

// sortByConstraint orders calls with explicit servers first, then groups of large calls, so that
// the small calls are the ones that move away from a full server.
func sortByConstraint(calls []*Call) []*Call {
	return slices.SortedStableFunc(slices.Values(calls), func(a, b *Call) int {
		return cmp.Or(
			cmp.Compare(min(len(b.Group.Servers), 1), min(len(a.Group.Servers), 1)),
			cmp.Compare(b.Group.Devices.Mean, a.Group.Devices.Mean))
	})
}

// NewRandom returns the random stream of the plan's seed that purpose and index name.
func (p *Plan) NewRandom(purpose string, index int) *rand.Rand {
	seeder := rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s %d", p.Scenario.Seed, purpose, index)))
	return rand.New(rand.NewPCG(seeder.Uint64(), seeder.Uint64()))
}

// CountSenders returns the number of slots that send frames.
func (c *Call) CountSenders() int {
	senderCount := 0
	for _, slot := range c.Slots {
		if slot.IsSender {
			senderCount++
		}
	}
	return senderCount
}
