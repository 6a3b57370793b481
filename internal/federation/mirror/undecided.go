package mirror

import (
	"slices"

	"github.com/rollcall/rollcall/internal/event"
)

// A mirror is sent the log in replay order. So if it had a later leader's segment, it had every committed record before
// that segment, and an undecided record that is still missing was never committed. Otherwise it may have been acknowledged.

// resolveUndecidedRecords replays the undecided records that no later segment refutes, and deletes them all. It must run
// after the mirrors' records are replayed, and before the recovery ends.
func (r *recovery) resolveUndecidedRecords() error {
	runs, err := r.readUndecidedRuns()
	if err != nil || len(runs) == 0 {
		return err
	}
	r.earlierLock <- struct{}{}
	defer func() { <-r.earlierLock }()
	for _, run := range runs {
		r.mutex.Lock()
		storedCount := r.log.getEarlier(run.header).RecordCount
		// A segment of equal depth is a snapshot of this one, or was begun by a leader that lacked this one.
		isRefuted := slices.ContainsFunc(r.log.earlier, func(other *ownSegment) bool {
			return other.header.incarnation != run.header.incarnation && other.header.depth >= run.header.depth
		})
		r.mutex.Unlock()
		if isRefuted || storedCount < run.firstIndex || storedCount >= run.getEndIndex() {
			continue
		}
		missing, err := r.openRun(run.header, storedCount, run.records[storedCount-run.firstIndex:])
		if err == nil {
			err = r.replayRun(missing)
		}
		if err != nil {
			return err
		}
	}
	batch := r.options.Store.NewBatch()
	batch.DeleteUndecidedRuns()
	return r.options.Store.Apply(batch)
}

// readUndecidedRuns returns the undecided records in replay order, without payloads. The header of a segment that a
// snapshot has replaced is unknown, and has depth 0.
func (r *recovery) readUndecidedRuns() ([]verifiedRun, error) {
	stored, err := r.options.Store.ReadUndecidedRuns()
	if err != nil || len(stored) == 0 {
		return nil, err
	}
	headers := map[event.Incarnation]segmentHeader{}
	r.mutex.Lock()
	for _, segment := range r.log.earlier {
		headers[segment.header.incarnation] = segment.header
	}
	r.mutex.Unlock()
	var runs []verifiedRun
	for _, run := range stored {
		incarnation, err := decodeIncarnation(run.Incarnation)
		if err == nil && run.FirstIndex == 0 {
			headers[incarnation], err = r.openHeader(incarnation, run.Records[0])
		}
		if err != nil {
			return nil, err
		}
		header := headers[incarnation]
		header.incarnation = incarnation
		runs = append(runs, verifiedRun{header: header, firstIndex: run.FirstIndex, records: run.Records})
	}
	slices.SortStableFunc(runs, func(a, b verifiedRun) int { return a.header.compare(b.header) })
	return runs, nil
}
