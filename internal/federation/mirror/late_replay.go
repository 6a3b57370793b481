package mirror

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
)

// After recovery the server answers requests, and any prefix of the missing records may end between a decision and its
// reversal. So fetched records are staged, and replayed only once a peer has served all that it has. A new run
// discards them and fetches them again.

// stagingTimeout is how long staged records wait for the next chunk before they are discarded.
const stagingTimeout = 2 * chunkTimeout

// countFetched returns how many records of a segment are stored or staged. The caller must hold r.mutex.
func (r *recovery) countFetched(header segmentHeader) uint64 {
	storedCount := r.log.getEarlier(header).RecordCount
	// A compaction may have deleted the records that the staged ones continue.
	if staged := r.staged[header.incarnation]; staged.firstIndex <= storedCount {
		return max(storedCount, staged.endIndex)
	}
	return storedCount
}

func (r *recovery) stageRun(run verifiedRun) error {
	incarnation, batch := run.header.incarnation, r.options.Store.NewBatch()
	batch.StageRun(incarnation, run.firstIndex, run.records)
	r.mutex.Lock()
	r.staged[incarnation] = missingRange{run.header, r.log.getEarlier(run.header).RecordCount, run.getEndIndex()}
	isEvidence := run.getEndIndex() > r.log.superseded[incarnation]
	r.mutex.Unlock()
	if isEvidence {
		r.recordEvidence(batch)
	}
	r.progressedAt = r.options.Clock.Now()
	return r.options.Store.Apply(batch)
}

// listReplayable returns, in replay order, the staged records of the peers that have served all that they have. It
// returns nothing while another peer is serving more. The caller must hold r.mutex.
func (r *recovery) listReplayable() (ranges []missingRange) {
	listedCounts := recordCounts{}
	for name, s := range r.sessions {
		timeout := fetchTimeout
		if s.source.hasServedRecords {
			timeout = chunkTimeout
		}
		hasMore := slices.ContainsFunc(s.source.segments, func(listed listedSegment) bool {
			return !r.log.hasSegment(listed) && r.countFetched(listed.header) < listed.recordCount
		})
		if hasMore && r.isServing(name, timeout) && r.options.Clock.Now().Sub(r.progressedAt) < timeout {
			return nil
		}
		if !hasMore || s.source.isFaulty && s.source.hasServedRecords {
			for _, listed := range s.source.segments {
				listedCounts[listed.header.incarnation] = max(listedCounts[listed.header.incarnation], listed.recordCount)
			}
		}
	}
	for incarnation, staged := range r.staged {
		staged.firstIndex, staged.endIndex = r.log.getEarlier(staged.header).RecordCount, min(r.countFetched(staged.header), listedCounts[incarnation])
		if staged.firstIndex < staged.endIndex {
			ranges = append(ranges, staged)
		}
	}
	slices.SortFunc(ranges, func(a, b missingRange) int { return a.header.compare(b.header) })
	return ranges
}

// advanceLateReplay replays the staged records that are complete, and deletes them once none is awaited.
func (r *recovery) advanceLateReplay() error {
	if len(r.staged) == 0 {
		return nil
	}
	r.earlierLock <- struct{}{}
	defer func() { <-r.earlierLock }()
	r.mutex.Lock()
	ranges := r.listReplayable()
	r.mutex.Unlock()
	if len(ranges) > 0 {
		if err := r.replayStaged(ranges); err != nil {
			return err
		}
	}
	hasRemainder := false
	r.mutex.Lock()
	for _, staged := range r.staged {
		hasRemainder = hasRemainder || r.log.getEarlier(staged.header).RecordCount < staged.endIndex
	}
	r.mutex.Unlock()
	if len(ranges) > 0 {
		if err := cmp.Or(r.deleteSuperseded(), r.options.Store.Sync()); err != nil {
			return err
		}
	}
	if hasRemainder && len(ranges) == 0 && r.options.Clock.Now().Sub(r.progressedAt) < stagingTimeout {
		return nil
	}
	clear(r.staged)
	return r.deleteStaged(hasRemainder)
}

// deleteStaged needs a purge for records that are not in the log, because no erasure has covered them.
func (m *Mirror) deleteStaged(needsPurge bool) error {
	batch := m.options.Store.NewBatch()
	batch.DeleteStagedRuns()
	if needsPurge {
		batch.RequestPurge()
	}
	return m.options.Store.Apply(batch)
}

func (r *recovery) replayStaged(ranges []missingRange) error {
	err := r.options.ReplayDecisions(func(yield func([][]byte, error) bool) {
		for run, err := range r.readStaged(ranges) {
			if !yield(r.listEffectivePayloads(run), err) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("replay the decisions of the staged records: %w", err)
	}
	for run, err := range r.readStaged(ranges) {
		if err == nil {
			err = cmp.Or(r.replayRun(run), r.options.Store.Sync())
		}
		if err != nil {
			return err
		}
	}
	r.options.Logger.Warn("replayed records from a mirror that answered late")
	return nil
}

// readStaged yields the records of ranges in order, and ends after an error.
func (r *recovery) readStaged(ranges []missingRange) iter.Seq2[verifiedRun, error] {
	return func(yield func(verifiedRun, error) bool) {
		for _, next := range ranges {
			for index := next.firstIndex; index < next.endIndex; {
				records, readError := r.options.Store.ReadStagedRun(next.header.incarnation, index)
				run, err := r.openRun(next.header, index, records[:min(uint64(len(records)), next.endIndex-index)])
				if len(records) == 0 {
					err = fmt.Errorf("record %d of segment %x is not staged", index, next.header.incarnation)
				}
				if err = cmp.Or(readError, err); !yield(run, err) || err != nil {
					return
				}
				index = run.getEndIndex()
			}
		}
	}
}
