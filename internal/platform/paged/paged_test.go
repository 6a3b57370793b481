package paged

import (
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type memoryFile struct {
	pages                 map[uint32]*Page
	readCount, writeCount int
}

func newMemoryFile() *memoryFile { return &memoryFile{pages: map[uint32]*Page{}} }

func (f *memoryFile) WritePage(slot uint32, page *Page) {
	f.pages[slot] = page
	f.writeCount++
}

func (f *memoryFile) AwaitCapacity() error { return nil }

func (f *memoryFile) ReadPage(slot uint32, page *Page) error {
	if f.readCount++; f.pages[slot] == nil {
		return io.EOF
	}
	*page = *f.pages[slot]
	return nil
}

func runSweeps(cache *Cache, sweepCount int) {
	for range sweepCount {
		cache.Sweep(2048)
	}
}

// element has a size that does not divide PageSize.
type element [37]uint64

func TestArraysAndStringsAgreeWithSlices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache := NewCache(newMemoryFile(), 1, 4)
		var arrays [3]*Array[uint32, element]
		var models [len(arrays)][]element
		for i := range arrays {
			arrays[i] = new(Array[uint32, element])
			arrays[i].Attach(cache)
		}
		var texts Strings
		texts.Attach(cache)
		expectedTexts := map[StringRef]string{}
		for step := range uint64(200) {
			i, value := rapid.IntRange(0, len(arrays)-1).Draw(t, "array"), element{0: step, 36: step}
			switch operation := rapid.SampledFrom([]string{"append", "append", "append", "write", "write", "sweep", "sweep", "trim", "text", "release"}).Draw(t, "operation"); {
			case operation == "append":
				arrays[i].Append(value)
				models[i] = append(models[i], value)
			case operation == "write" && len(models[i]) > 0:
				index := rapid.Uint32Range(0, arrays[i].Len()-1).Draw(t, "index")
				*arrays[i].At(index), models[i][index] = value, value
			case operation == "sweep":
				cache.Sweep(2048)
			case operation == "trim":
				cache.Trim()
			case operation == "text":
				text := strings.Repeat(string(rune('a'+step%26)), rapid.SampledFrom([]int{0, 1, 300, 512, PageSize}).Draw(t, "length"))
				expectedTexts[texts.Append(text)] = text
			case operation == "release":
				arrays[i].Release()
				arrays[i], models[i] = new(Array[uint32, element]), nil
				arrays[i].Attach(cache)
			}
		}
		for i, model := range models {
			for index, expected := range model {
				if actual := *arrays[i].At(uint32(index)); actual != expected {
					t.Fatalf("element %d of array %d is %v, expected %v", index, i, actual, expected)
				}
			}
		}
		for ref, expected := range expectedTexts {
			if actual := texts.Get(ref); actual != expected {
				t.Fatalf("string %v is %q, expected %q", ref, actual, expected)
			}
		}
	})
}

func TestOnlyIdlePagesAreEvictedAndOnlyChangedPagesAreWritten(t *testing.T) {
	file := newMemoryFile()
	cache := NewCache(file, 5, 4)
	expectCounts := func(readCount, writeCount int) {
		t.Helper()
		if file.readCount != readCount || file.writeCount != writeCount {
			t.Fatalf("%d reads and %d writes, expected %d and %d", file.readCount, file.writeCount, readCount, writeCount)
		}
	}
	var array Array[uint32, Page]
	array.Grow(3)
	array.Attach(cache)
	for range 10 {
		array.At(0)[0]++
		runSweeps(cache, 4)
	}
	expectCounts(0, 2)
	array.At(1)[0] = array.At(2)[0] + 1
	runSweeps(cache, 10)
	expectCounts(2, 4)
}

func TestReleasedSlotsAreReused(t *testing.T) {
	file := newMemoryFile()
	cache := NewCache(file, 1, 4)
	for range 5 {
		var array Array[uint32, Page]
		array.Attach(cache)
		array.Grow(4)
		runSweeps(cache, 2)
		array.Release()
	}
	if len(file.pages) != 4 {
		t.Errorf("the file has %d slots, expected 4", len(file.pages))
	}
}

func TestLostOrCorruptPagePanicsWithFileError(t *testing.T) {
	for expected, stored := range map[error]*Page{io.EOF: nil, errChecksum: {1}} {
		t.Run(expected.Error(), func(t *testing.T) {
			file := newMemoryFile()
			cache := NewCache(file, 1, 4)
			var array Array[uint32, byte]
			array.Attach(cache)
			array.Append(2)
			runSweeps(cache, 2)
			file.pages[0] = stored
			defer func() {
				if err, isFileError := recover().(*FileError); !isFileError || !errors.Is(err, expected) {
					t.Errorf("the panic value is %v, expected a FileError for %v", err, expected)
				}
			}()
			array.At(0)
		})
	}
}

// Each round builds an array in a fork, and releases it.
func TestLargeArrayAgreesWithASliceAndReusesItsSlots(t *testing.T) {
	const pageCount = directPageCount + 10*groupPageCount + 3
	file, random := newMemoryFile(), rand.New(rand.NewPCG(1, 2))
	cache := NewCache(file, 1, 4)
	for range 3 {
		var array Array[uint32, Page]
		var model []byte
		current := cache.Fork()
		array.Attach(current)
		for len(model) < pageCount {
			array.Append(Page{})
			model = append(model, 0)
			for range 5 {
				index := random.IntN(len(model))
				if actual := array.At(uint32(index))[0]; actual != model[index] {
					t.Fatalf("page %d has %d, expected %d", index, actual, model[index])
				}
				model[index] = byte(random.Int())
				array.At(uint32(index))[0] = model[index]
				current.Trim()
			}
		}
		runSweeps(current, 2)
		array.Release()
		current.Close()
	}
	if expected := pageCount + 11; len(file.pages) > expected+2*groupPageCount {
		t.Errorf("the file has %d slots, expected about %d", len(file.pages), expected)
	}
}

func TestAttachCoversTheResidentPagesOfGroups(t *testing.T) {
	const pageCount = directPageCount + 2*groupPageCount
	file := newMemoryFile()
	cache := NewCache(file, 1, 4)
	var array Array[uint32, Page]
	array.Grow(pageCount)
	array.Attach(cache)
	if runSweeps(cache, 2); len(file.pages) != pageCount+2 {
		t.Errorf("the file has %d slots, expected %d", len(file.pages), pageCount+2)
	}
}

func TestForksShareTheCapAndKeepAWorkingSet(t *testing.T) {
	const workingSetCount, maxPageCount = 2, 2 * workingSetDivisor
	first := NewCache(newMemoryFile(), 1, maxPageCount)
	second := first.Fork()
	var arrays [2]Array[uint32, Page]
	for index, cache := range []*Cache{first, second} {
		arrays[index].Attach(cache)
		arrays[index].Grow(maxPageCount)
		cache.Trim()
	}
	if len(first.queue) != maxPageCount || len(second.queue) != workingSetCount {
		t.Errorf("%d and %d pages are resident, expected %d and %d", len(first.queue), len(second.queue), maxPageCount, workingSetCount)
	}
	second.TrimFully()
	arrays[0].Release()
	first.Close()
	if count := first.pageCount.Load(); count != 0 {
		t.Errorf("%d pages count towards the cap, expected 0", count)
	}
}

type discardingFile struct{ memoryFile }

func (*discardingFile) WritePage(uint32, *Page) {}

func TestEvictedArrayKeepsATenthOfAPercentInMemory(t *testing.T) {
	const pageCount = 100_000
	// The heap includes the runtime's threads, about 5 KB each, and a collection can start one for each processor.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	readHeapSize := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second collection empties every sync.Pool, whose content would inflate initialSize.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	cache, array, initialSize := NewCache(&discardingFile{}, 1, 0), new(Array[uint32, Page]), readHeapSize()
	array.Attach(cache)
	for range pageCount / groupPageCount {
		array.Grow(groupPageCount)
		cache.Trim()
	}
	if size := readHeapSize() - initialSize; size > pageCount+24*directPageCount {
		t.Errorf("%d evicted pages keep %d bytes, expected at most 1 for each", pageCount, size)
	}
	runtime.KeepAlive(array)
}
