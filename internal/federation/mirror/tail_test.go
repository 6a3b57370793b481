package mirror

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestTailIsABoundedSuffixOfTheLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tail logTail
		var log [][]byte
		for index, size := range rapid.SliceOfN(rapid.IntRange(1, maxTailSize+1), 1, 20).Draw(t, "sizes") {
			log = append(log, bytes.Repeat([]byte{byte(index)}, size))
			tail.appendRecord(log[index])
		}
		firstIndex := rapid.Uint64Range(tail.firstIndex, uint64(len(log))).Draw(t, "firstIndex")
		endIndex := rapid.Uint64Range(firstIndex, uint64(len(log))).Draw(t, "endIndex")
		records, size := tail.readRecords(firstIndex, endIndex, maxTailSize)
		if !slices.EqualFunc(records, log[firstIndex:endIndex], bytes.Equal) {
			t.Fatalf("the tail returned %d records, expected records %d to %d", len(records), firstIndex, endIndex)
		}
		if limited, _ := tail.readRecords(firstIndex, endIndex, size-1); len(limited) != max(len(records)-1, 0) {
			t.Fatalf("a limit of %d bytes returned %d of %d records, expected one less", size-1, len(limited), len(records))
		}
	})
}
