package store

import pb "github.com/rollcall/rollcall/proto/rollcall/v1"

// An undecided record is a record of the own log that a detached node had without knowing whether it was committed.
// The recovery from the mirrors replays or discards it.
const undecidedPrefix = "b/undecided/" // incarnation, index: a sealed record

// PutUndecidedEntry keeps the own log's records that an entry from Overlay.TakeEntries writes, and returns their count.
func (b *Batch) PutUndecidedEntry(entry []byte) (recordCount int, _ error) {
	return b.copyOwnRecords(undecidedPrefix, entry)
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
