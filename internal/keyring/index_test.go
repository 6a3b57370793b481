package keyring

import (
	"math/rand/v2"
	"testing"
)

func TestSlotIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []uint32{3, 14, 500} {
		var index slotIndex
		expected := map[indexEntry]bool{}
		for step := range 50_000 {
			key, slot := random.Uint32N(keyCount), random.Int32N(3)
			entry := indexEntry{key, slot + 1}
			found := index.findSlot(key, func(candidate int32) bool { return candidate == slot })
			if (found == slot) != expected[entry] || index.count != len(expected) {
				t.Fatalf("step %d: found slot %d among %d entries, expected presence %t among %d", step, found, index.count, expected[entry], len(expected))
			}
			switch {
			case step%20_000 == 0:
				index.removeAll()
				clear(expected)
			case random.IntN(2) == 0:
				index.removeSlot(key, slot)
				delete(expected, entry)
			case !expected[entry]:
				index.addSlot(key, slot)
				expected[entry] = true
			}
		}
	}
}
