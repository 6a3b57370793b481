package core

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayGroupSize is the bytes of records that share a task, a batch of writes and a rooms.Prefetch.
const replayGroupSize = 256 << 10

// recordDecoder decodes the events of log records in the background, one group after the other. It checks no signature, because
// the records were sealed under this server's secret. It converts their readings, which any run may have written, to this run's clock.
type recordDecoder struct {
	// Only the fields of a group's records other than their events and readings may be read before takeGroup has returned it.
	records []rooms.LogRecord
	groups  chan []rooms.LogRecord
	// err is valid once groups is closed.
	err       error
	isStopped atomic.Bool
	worker    sync.WaitGroup
}

// startDecoder observes all the checkpoints first, since a later one bounds the age of an earlier one. The caller must call stop.
func startDecoder(payloads [][]byte, elapsedClock *elapsed.Clock, now clock.Time) (*recordDecoder, error) {
	d := &recordDecoder{records: make([]rooms.LogRecord, len(payloads)), groups: make(chan []rooms.LogRecord, len(payloads))}
	checkpoints := make([]elapsed.Checkpoint, len(payloads))
	if err := decodeInParallel(0, len(payloads), func(index int) (err error) {
		record := &pb.LogRecord{}
		// The fields that this release lacks include the join times of earlier ones.
		if err = (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payloads[index], record); err == nil {
			checkpoints[index], err = elapsed.DecodeCheckpoint(record.ElapsedCheckpoint)
		}
		record.ElapsedCheckpoint, d.records[index].LogRecord = nil, record
		return err
	}); err != nil {
		return nil, err
	}
	for _, checkpoint := range checkpoints {
		elapsedClock.ObserveReturned(checkpoint, now)
	}
	decodeRecord := func(index int) error {
		record := &d.records[index]
		commit.ConvertReadings(record.LogRecord, func(reading elapsed.Time) elapsed.Time {
			return elapsedClock.ConvertReading(reading, checkpoints[index], now)
		})
		for _, signed := range record.Events {
			decoded, err := event.Decode(signed)
			if err != nil {
				return err
			}
			record.DecodedEvents = append(record.DecodedEvents, decoded)
		}
		return nil
	}
	d.worker.Go(func() {
		defer close(d.groups)
		for start, end := 0, 0; start < len(payloads) && !d.isStopped.Load(); start = end {
			for groupSize := 0; end < len(payloads) && groupSize < replayGroupSize; end++ {
				groupSize += len(payloads[end])
			}
			if d.err = decodeInParallel(start, end, decodeRecord); d.err != nil {
				return
			}
			d.groups <- d.records[start:end]
		}
	})
	return d, nil
}

// takeGroup returns nil after the last group.
func (d *recordDecoder) takeGroup() ([]rooms.LogRecord, error) {
	if group, isOpen := <-d.groups; isOpen {
		return group, nil
	}
	return nil, d.err
}

func (d *recordDecoder) listWriteValues() (values []*pb.WriteValue) {
	for index := range d.records {
		values = append(values, d.records[index].WriteValues...)
	}
	return values
}

func (d *recordDecoder) stop() {
	d.isStopped.Store(true)
	d.worker.Wait()
}

// decodeInParallel calls decode with each index from start up to but excluding end.
func decodeInParallel(start, end int, decode func(index int) error) error {
	var group errgroup.Group
	workerCount := min(runtime.GOMAXPROCS(0), end-start)
	for worker := range workerCount {
		group.Go(func() error {
			for index := start + (end-start)*worker/workerCount; index < start+(end-start)*(worker+1)/workerCount; index++ {
				if err := decode(index); err != nil {
					return fmt.Errorf("decode log record: %w", err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
