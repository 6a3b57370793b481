package runner

import (
	"slices"
	"testing"

	"github.com/rollcall/rollcall/internal/bench/plan"
	"github.com/rollcall/rollcall/internal/bench/scenario"
)

func TestHeapSizesFitTheAvailableMemory(t *testing.T) {
	newWorker := func(listenerCount int) *shard {
		return &shard{calls: []*plan.Call{{Group: &scenario.CallGroup{}, Slots: make([]plan.Slot, listenerCount)}}}
	}
	const fullSize = 10_000 * (heapSizePerDevice + 10_000*heapSizePerRosterEntry)
	workers := []*shard{newWorker(10_000), newWorker(10_000), newWorker(100)}
	if sizes := planHeapSizes(workers, 100*fullSize); !slices.Equal(sizes, []int64{fullSize, fullSize, 0}) {
		t.Errorf("with ample memory the sizes are %v, expected %d twice and 0", sizes, fullSize)
	}
	if sizes := planHeapSizes(workers, fullSize); sizes[0] == 0 || sizes[0]+sizes[1] > fullSize/2 {
		t.Errorf("with %d bytes available the sizes are %v, expected at most half in all", fullSize, sizes)
	}
	if sizes := planHeapSizes(workers, 0); slices.Max(sizes) != 0 {
		t.Errorf("with unknown memory the sizes are %v, expected 0", sizes)
	}
}
