package edgelink

import (
	"fmt"
	"maps"
	"sync"

	"github.com/rollcall/rollcall/internal/edge"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// inbox merges a follower's batches while the core applies the previous one, as the leader's own edge does. Each batch costs
// a pass of the scheduler, so a busy leader would otherwise fall behind without bound, and with it the stream's keep-alives.
// The follower's window bounds its requests.
type inbox struct {
	// mutex guards the fields below, and changed signals them.
	mutex   sync.Mutex
	changed sync.Cond
	// merged is nil while empty. Its times are on the leader's clock.
	merged   *pb.EdgeBatch
	isClosed bool
}

func newInbox() *inbox {
	created := &inbox{}
	created.changed.L = &created.mutex
	return created
}

// addBatch takes ownership of batch. It fails only if batch is malformed.
func (i *inbox) addBatch(batch *pb.EdgeBatch, convertTime func(clock.Time) clock.Time) error {
	if sessionCount, timeCount := len(batch.KeepAliveSessions), len(batch.KeepAliveTimesUs); sessionCount != timeCount {
		return fmt.Errorf("edge batch: %d keep-alive sessions, but %d times", sessionCount, timeCount)
	}
	convert := func(timeUs *int64) { *timeUs = int64(convertTime(clock.Time(*timeUs))) }
	for _, input := range batch.Inputs {
		convert(&input.WrittenAtUs)
	}
	for index := range batch.KeepAliveTimesUs {
		convert(&batch.KeepAliveTimesUs[index])
	}
	for _, keepAlive := range batch.DormantKeepAlives {
		convert(&keepAlive.KeepAliveAtUs)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if merged := i.merged; merged == nil {
		i.merged = batch
	} else {
		merged.Inputs, merged.IsOverloaded = append(merged.Inputs, batch.Inputs...), batch.IsOverloaded
		merged.HasWaitingHandshakes = merged.HasWaitingHandshakes || batch.HasWaitingHandshakes
		if merged.ResumeProbes == nil {
			merged.ResumeProbes = batch.ResumeProbes
		} else {
			maps.Copy(merged.ResumeProbes, batch.ResumeProbes)
		}
		merged.DormantKeepAlives = append(merged.DormantKeepAlives, batch.DormantKeepAlives...)
		merged.KeepAliveSessions = append(merged.KeepAliveSessions, batch.KeepAliveSessions...)
		merged.KeepAliveTimesUs = append(merged.KeepAliveTimesUs, batch.KeepAliveTimesUs...)
	}
	i.changed.Broadcast()
	return nil
}

// takeBatch waits for a batch. It returns nil once the inbox is closed and empty.
func (i *inbox) takeBatch() (batch *pb.EdgeBatch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.merged == nil && !i.isClosed {
		i.changed.Wait()
	}
	batch, i.merged = i.merged, nil
	return batch
}

// takeKeepAlives removes and returns the keep-alives of the waiting batch, or nil.
func (i *inbox) takeKeepAlives() *pb.EdgeBatch {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return edge.ExtractKeepAlives(i.merged)
}

func (i *inbox) close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
	i.changed.Broadcast()
}
