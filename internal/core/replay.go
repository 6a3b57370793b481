package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// replayGroupSize is the bytes of records that share a task. While devices reconnect, each task costs a pass of the scheduler.
const replayGroupSize = 64 << 10

type replayedRecord struct {
	*pb.LogRecord
	events []*event.Event
}

// Replay applies records of this server's log, in order. It is idempotent, and must precede MarkRecovered.
func (e *Engine) Replay(payloads ...[]byte) error {
	records, err := e.decodeRecords(payloads)
	if err = cmp.Or(err, e.adoptRooms(listDeferredRooms(e))); err != nil {
		return err
	}
	var group []replayedRecord
	groupSize := 0
	for index, record := range records {
		group, groupSize = append(group, record), groupSize+len(payloads[index])
		if groupSize >= replayGroupSize || index == len(payloads)-1 {
			if err := e.replayGroup(group); err != nil {
				return err
			}
			group, groupSize = nil, 0
		}
	}
	return nil
}

// decodeRecord checks no signature, because the record was sealed under this server's secret.
func decodeRecord(payload []byte) (replayedRecord, error) {
	record := replayedRecord{LogRecord: &pb.LogRecord{}}
	// The fields that this release lacks include the join times of earlier ones.
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, record.LogRecord); err != nil {
		return record, err
	}
	for _, signed := range record.Events {
		decoded, err := event.Decode(signed)
		if err != nil {
			return record, err
		}
		record.events = append(record.events, decoded)
	}
	return record, nil
}

// replayGroup continues with the same record after a room was busy.
func (e *Engine) replayGroup(group []replayedRecord) error {
	return e.updateWhenIdle(context.Background(), writeLane, func() error {
		if e.recovery.HasReplayed() {
			return errors.New("Replay was called after MarkRecovered, when a room may already serve the state between two records")
		}
		for ; len(group) > 0; group = group[1:] {
			if err := e.runIteration(func() error { return e.rooms.ApplyRecord(group[0].LogRecord, group[0].events) }); err != nil {
				return err
			}
			e.rooms.UnloadReplayedRooms()
		}
		return nil
	})
}

// decodeRecords converts the readings in payloads, which any run may have written, to this run's clock. It needs no iteration. It
// observes all the checkpoints first, since a later one bounds the age of an earlier one.
func (e *Engine) decodeRecords(payloads [][]byte) (records []replayedRecord, err error) {
	records = make([]replayedRecord, len(payloads))
	now, checkpoints := e.options.Clock.Now(), make([]elapsed.Checkpoint, len(payloads))
	for index, payload := range payloads {
		if records[index], err = decodeRecord(payload); err == nil {
			checkpoints[index], err = elapsed.DecodeCheckpoint(records[index].ElapsedCheckpoint)
		}
		if err != nil {
			return nil, fmt.Errorf("decode log record: %w", err)
		}
		e.loop.ElapsedClock.ObserveReturned(checkpoints[index], now)
	}
	for index, record := range records {
		record.ElapsedCheckpoint = nil
		commit.ConvertReadings(record.LogRecord, func(reading elapsed.Time) elapsed.Time {
			return e.loop.ElapsedClock.ConvertReading(reading, checkpoints[index], now)
		})
	}
	return records, nil
}
