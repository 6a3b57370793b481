package core

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestReplayWaitsForItsCommits(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		const windowCount = 5
		a := f.servers["a"]
		a.replayDuration = time.Minute
		a.restart()
		resumeCommits := make(chan struct{})
		must(0, a.engine.update(func() error { a.engine.loop.Pipeline.AddEffect(func() { <-resumeCommits }); return nil }))
		// The record has only a field that the replay discards.
		record := protowire.AppendBytes(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType), make([]byte, replayGroupSize))
		var replayedSize atomic.Int64
		var replay sync.WaitGroup
		replay.Go(func() {
			for replayedSize.Load() < windowCount*replayWindowSize {
				if err := a.engine.Replay(record); err != nil {
					t.Errorf("Replay: %v", err)
				}
				replayedSize.Add(int64(len(record)))
			}
		})
		time.Sleep(time.Second)
		if size := replayedSize.Load(); size < replayWindowSize || size > 2*replayWindowSize {
			t.Errorf("%d bytes were replayed without a commit, expected %d to %d", size, replayWindowSize, 2*replayWindowSize)
		}
		close(resumeCommits)
		replay.Wait()
	})
}
