package store

import (
	"encoding/binary"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A running server stages the lost records that return to it, so that none takes effect before it has them all.
const (
	stagedRecordPrefix   = "b/record/"   // incarnation, index: a sealed record of the own log
	stagedDecisionPrefix = "b/decision/" // index: LogRecord
	decisionCommitKey    = stagedDecisionPrefix + "committed"
)

// StageRun stores sealed records of the own log without adding them to that log.
func (b *Batch) StageRun(incarnation event.Incarnation, firstIndex uint64, records [][]byte) {
	for offset, record := range records {
		b.putRow(encodeRunKey(stagedRecordPrefix, incarnation[:], firstIndex+uint64(offset)), record)
	}
}

// ReadStagedRun returns consecutive records of StageRun from firstIndex on, which must be staged.
func (s *Store) ReadStagedRun(incarnation event.Incarnation, firstIndex uint64) ([][]byte, error) {
	run, err := s.readRun(stagedRecordPrefix, incarnation[:], firstIndex)
	return run.GetRecords(), err
}

// HasStagedRuns reports whether the store has a record of StageRun.
func (s *Store) HasStagedRuns() (bool, error) {
	run, err := s.readRun(stagedRecordPrefix, nil, 0)
	return run != nil, err
}

// DeleteStagedRuns deletes every record of StageRun.
func (b *Batch) DeleteStagedRuns() { b.deleteStagedRows(stagedRecordPrefix) }

// StageDecisions stores one record of a replay's control events and access rules.
func (b *Batch) StageDecisions(index uint64, record *pb.LogRecord) {
	b.putMessage(encodeDecisionKey(index), record)
}

// CommitStagedDecisions marks the records of StageDecisions as complete.
func (b *Batch) CommitStagedDecisions() { b.putRow([]byte(decisionCommitKey), nil) }

// ReadCommittedDecisions returns a record of StageDecisions. It returns nil after the last, and before CommitStagedDecisions.
func (s *Store) ReadCommittedDecisions(index uint64) (payload []byte, _ error) {
	if mark, err := s.getRow([]byte(decisionCommitKey)); mark == nil {
		return nil, err
	}
	return s.getRow(encodeDecisionKey(index))
}

// DeleteStagedDecisions undoes StageDecisions and CommitStagedDecisions.
func (b *Batch) DeleteStagedDecisions() { b.deleteStagedRows(stagedDecisionPrefix) }

func encodeDecisionKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(stagedDecisionPrefix), index)
}

func (b *Batch) deleteStagedRows(prefix string) {
	end := []byte(prefix)
	end[len(end)-1]++
	_ = b.batch.DeleteRange([]byte(prefix), end, nil)
}
