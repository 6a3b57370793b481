package runner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/bench/plan"
)

const (
	// maxWholeCallCost is about five busy cores. A call above it is split if the load hosts allow.
	maxWholeCallCost = 40_000
	// maxPartCount bounds the automatic split, because a frame's receivers are in its sender's part.
	maxPartCount = 8
)

// hostLoad is what one host runs: whole calls, or one process of a split call.
type hostLoad struct {
	calls []*plan.Call
	// partCount is zero for whole calls. Otherwise calls has one element, and this host runs its
	// checker if it is checkerHost, or else the part partIndex.
	partCount, partIndex, checkerHost int
}

// selectHostLoad returns the share of host hosts.Index, which is empty unless it is a load host.
// Split calls take the last load hosts, one for the checker and one for each part.
func selectHostLoad(calls []*plan.Call, hosts *Hosts) (hostLoad, error) {
	if hosts == nil {
		return hostLoad{calls: calls}, nil
	}
	splits, err := planSplits(calls, len(hosts.LoadHosts), hosts.PartCount)
	if err != nil {
		return hostLoad{}, err
	}
	freeHosts, wholeCalls := hosts.LoadHosts, slices.Clone(calls)
	for _, split := range splits {
		firstIndex := len(freeHosts) - split.countHosts()
		if index := slices.Index(freeHosts[firstIndex:], hosts.Index); index >= 0 {
			return hostLoad{calls: []*plan.Call{split.call}, partCount: split.partCount, partIndex: index - 1, checkerHost: freeHosts[firstIndex]}, nil
		}
		freeHosts = freeHosts[:firstIndex]
		wholeCalls = slices.DeleteFunc(wholeCalls, func(call *plan.Call) bool { return call == split.call })
	}
	index := slices.Index(freeHosts, hosts.Index)
	if index < 0 {
		return hostLoad{}, nil
	}
	return hostLoad{calls: splitCalls(wholeCalls, len(freeHosts), estimateCost)[index].calls}, nil
}

type callSplit struct {
	call      *plan.Call
	partCount int
}

func (s *callSplit) getPartCost() int { return estimateCost(s.call) / s.partCount }

func (s *callSplit) countHosts() int {
	if s.partCount == 1 {
		return 1
	}
	return s.partCount + 1
}

// planSplits returns the calls that have several parts. It adds a part to the call with the
// costliest ones for as long as the hosts of the other calls stay below that cost. A
// forcedPartCount above zero applies instead, to the large calls or else to the costliest call.
func planSplits(calls []*plan.Call, hostCount, forcedPartCount int) ([]*callSplit, error) {
	var splits []*callSplit
	otherCost := 0
	var forcedCall *plan.Call
	if forcedPartCount > 0 && len(calls) > 0 {
		forcedCall = slices.MaxFunc(calls, func(a, b *plan.Call) int { return cmp.Compare(estimateCost(a), estimateCost(b)) })
	}
	for _, call := range calls {
		if cost := estimateCost(call); cost > maxWholeCallCost || call == forcedCall {
			splits = append(splits, &callSplit{call, max(forcedPartCount, 1)})
		} else {
			otherCost += cost
		}
	}
	countOtherHosts := func() int {
		otherHostCount := hostCount
		for _, split := range splits {
			otherHostCount -= split.countHosts()
		}
		return otherHostCount
	}
	if missingCount := min(otherCost, 1) - countOtherHosts(); forcedPartCount > 1 && missingCount > 0 {
		return nil, fmt.Errorf("%d parts for each of %d calls need %d load hosts, and there are %d", forcedPartCount, len(splits), hostCount+missingCount, hostCount)
	}
	for forcedPartCount == 0 && len(splits) > 0 {
		costliest := slices.MaxFunc(splits, func(a, b *callSplit) int { return cmp.Compare(a.getPartCost(), b.getPartCost()) })
		partCost := costliest.getPartCost()
		costliest.partCount++
		if costliest.partCount > maxPartCount || otherCost > partCost*countOtherHosts() {
			costliest.partCount--
			break
		}
	}
	return slices.DeleteFunc(splits, func(split *callSplit) bool { return split.partCount == 1 }), nil
}
