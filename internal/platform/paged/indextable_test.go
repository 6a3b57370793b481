package paged

import (
	"math/rand/v2"
	"testing"
)

// Each Trim evicts every page, so the accesses to the file count the pages that an insertion uses.
func TestIndexTableGrowsInBoundedStepsAndKeepsEveryIndex(t *testing.T) {
	const indexCount, accessLimit = 50_000, 32
	file, random := newMemoryFile(), rand.New(rand.NewPCG(1, 2))
	cache, table := NewCache(file, 1, 0), NewIndexTable()
	table.Attach(cache)
	var hashes []uint32
	expectIndex := func(expected uint32) {
		matchCount := 0
		table.Find(hashes[expected], func(index uint32) bool {
			if index == expected {
				matchCount++
			}
			return false
		})
		if matchCount != 1 {
			t.Fatalf("a table of %d has index %d in %d slots, expected 1", len(hashes), expected, matchCount)
		}
	}
	for index := range uint32(indexCount) {
		hashes, file.readCount, file.writeCount = append(hashes, random.Uint32()), 0, 0
		table.Insert(hashes[index], index)
		if cache.Trim(); file.readCount+file.writeCount > accessLimit {
			t.Fatalf("insertion %d accessed %d pages, expected at most %d", index, file.readCount+file.writeCount, accessLimit)
		}
		expectIndex(random.Uint32N(index + 1))
	}
	for index := range uint32(indexCount) {
		expectIndex(index)
	}
}
