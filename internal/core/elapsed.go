package core

import (
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
)

// A reboot loses the time since the last checkpoint. Each batch of writes has one, and these bound the interval on an idle server.
const minCheckpointInterval, maxCheckpointInterval = 10 * time.Second, time.Hour

// getElapsedTime returns the reading of the elapsed clock in this turn.
func (e *Engine) getElapsedTime() elapsed.Time { return e.elapsedClock.GetTimeAt(e.now) }

// requestCheckpoints stores checkpoints at doubling intervals, so that a reboot loses at most half of the age of a reading of
// this turn, or minCheckpointInterval.
func (e *Engine) requestCheckpoints() {
	e.checkpointsRequestedAt, e.nextCheckpointAt = e.now, min(e.nextCheckpointAt, e.now.Add(minCheckpointInterval))
}

func (e *Engine) storeDueCheckpoint() {
	if e.now >= e.nextCheckpointAt {
		e.getWrites() // The pipeline adds the checkpoint.
		e.nextCheckpointAt = e.now.Add(min(max(e.now.Sub(e.checkpointsRequestedAt), minCheckpointInterval), maxCheckpointInterval))
	}
}

// decodeRecords converts the readings in payloads, which any run may have written, to this run's clock. It needs no turn. It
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
		e.elapsedClock.Observe(checkpoints[index], now)
	}
	for index, record := range records {
		record.ElapsedCheckpoint = nil
		commit.ConvertReadings(record.LogRecord, func(reading elapsed.Time) elapsed.Time {
			return e.elapsedClock.ConvertReading(reading, checkpoints[index], now)
		})
	}
	return records, nil
}
