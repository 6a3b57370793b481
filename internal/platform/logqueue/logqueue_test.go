package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestEachLineIsWrittenInOrderOrCounted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			reader, output := io.Pipe()
			queue := New(output)
			sizes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 100, maxQueueSize / 3}), 1, 8).Draw(t, "sizes")
			for index, size := range sizes {
				_, _ = queue.Write(append(fmt.Append(nil, index), append(make([]byte, size), '\n')...))
			}
			go func() { queue.Close(); output.Close() }()
			written, _ := io.ReadAll(reader)
			lines := slices.Collect(bytes.Lines(written))
			if len(lines)+int(queue.GetDropCount()) != len(sizes) || len(written) > maxQueueSize || !slices.IsSortedFunc(lines, bytes.Compare) {
				t.Fatalf("of %d lines, %d were written in %d bytes, and %d dropped", len(sizes), len(lines), len(written), queue.GetDropCount())
			}
		})
	})
}

func TestStalledReaderDelaysOnlyClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		queue, startedAt := New(output), time.Now()
		for range 2 * maxLineCount {
			_, _ = queue.Write([]byte("line\n"))
		}
		queue.Close()
		if elapsed := time.Since(startedAt); elapsed != closeTimeout {
			t.Errorf("the writes and Close took %v, expected %v", elapsed, closeTimeout)
		}
		reader.Close()
		synctest.Wait()
		if count := queue.GetDropCount(); count != 2*maxLineCount {
			t.Errorf("drop count = %d, expected %d", count, 2*maxLineCount)
		}
	})
}
