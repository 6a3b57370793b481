package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An undecided record is a record of the own log that a detached node had without knowing whether it was committed.
// The recovery from the mirrors replays or discards it.
const undecidedPrefix = "b/undecided/" // incarnation, index: a sealed record

// PutUndecidedEntry keeps the own log's records that an entry from Overlay.TakeEntries writes, and returns their count.
func (b *Batch) PutUndecidedEntry(entry []byte) (recordCount int, _ error) {
	return b.copyOwnRecords(undecidedPrefix, entry)
}

// AddHeldLogWrites is AddEntry for only the writes to the logs that this server holds for its peers. They are valid even
// if entry was never committed, because an owner pushes only what is durable on its own disk.
func (b *Batch) AddHeldLogWrites(entry []byte) error {
	for reader := batchrepr.Read(entry); ; {
		kind, key, value, hasWrite, err := reader.Next()
		if !hasWrite {
			return err
		}
		if !isHeldLogKey(key) {
			continue
		}
		switch kind { // Overlay.addBatch accepts no other kind.
		case pebble.InternalKeyKindSet:
			b.putRow(key, value)
		case pebble.InternalKeyKindDelete:
			b.deleteRow(key)
		case pebble.InternalKeyKindRangeDelete:
			_ = b.batch.DeleteRange(key, value, nil)
			b.RequestPurge()
		}
	}
}

// isHeldLogKey reports whether key is a result of encodeLogKey for an owner other than OwnLog.
func isHeldLogKey(key []byte) bool {
	return len(key) > 1 && (key[0] == logSummaryPrefix || key[0] == logRecordPrefix) && int(key[1]) != len(OwnLog)
}

// ReadUndecidedRuns returns every record of PutUndecidedEntry. The runs of one segment are in order.
func (s *Store) ReadUndecidedRuns() (runs []*pb.MirrorRun, _ error) {
	run, err := s.readRun(undecidedPrefix, nil, 0)
	for run != nil && err == nil {
		runs = append(runs, run)
		run, err = s.readRun(undecidedPrefix, run.Incarnation, run.FirstIndex+uint64(len(run.Records)))
	}
	return runs, err
}

// DeleteUndecidedRuns undoes PutUndecidedEntry. It requests a purge, because no erasure has covered those records.
func (b *Batch) DeleteUndecidedRuns() {
	b.deleteStagedRows(undecidedPrefix)
	b.RequestPurge()
}
