package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Any prefix of the missing records may end between a decision and its reversal, so Options.Replay is never called while the
// server serves. After recovery, fetched records are only staged. The run ends once a peer has served all that it has, and
// the next one replays them before it handles a link or a request.

// stagingTimeout is how long staged records wait for the next chunk before they are discarded.
const stagingTimeout = 2 * chunkTimeout

// ErrLateRecords ends a run that has staged records for the next one to replay.
var ErrLateRecords = errors.New("records that the database lacks have returned, and only a start replays them")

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
	batch.PutRun(store.FetchedRecords, &pb.MirrorRun{Incarnation: incarnation[:], FirstIndex: run.firstIndex, Records: run.records})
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

// countReplayable returns where the staged records of each segment end, for the peers that have served all that they have, and their names. It
// returns nothing while another peer is serving more. The caller must hold r.mutex.
func (r *recovery) countReplayable() (counts recordCounts, sources []string) {
	counts = recordCounts{}
	for name, s := range r.sessions {
		if r.options.LateReplays.isDeferred(name, r.options.Clock.Now()) {
			continue
		}
		timeout := fetchTimeout
		if s.source.hasServedRecords {
			timeout = chunkTimeout
		}
		hasMore := slices.ContainsFunc(s.source.segments, func(listed listedSegment) bool {
			return !r.log.hasSegment(listed) && r.countFetched(listed.header) < listed.recordCount
		})
		if hasMore && r.isServing(name, timeout) && r.options.Clock.Now().Sub(r.progressedAt) < timeout {
			return nil, nil
		}
		if hasMore && (!s.source.isFaulty || !s.source.hasServedRecords) {
			continue
		}
		for _, listed := range s.source.segments {
			// Superseded records are no reason to end the run, or a peer that has kept them could end every run.
			if count := min(r.countFetched(listed.header), listed.recordCount); !r.log.hasSegment(listedSegment{listed.header, count}) {
				counts[listed.header.incarnation] = max(counts[listed.header.incarnation], count)
				sources = append(sources, name)
			}
		}
	}
	slices.Sort(sources)
	return counts, slices.Compact(sources)
}

// advanceStaging returns ErrLateRecords once staged records are complete, and discards them after stagingTimeout.
func (r *recovery) advanceStaging() error {
	if len(r.staged) == 0 {
		return nil
	}
	r.mutex.Lock()
	counts, sources := r.countReplayable()
	r.mutex.Unlock()
	if len(counts) == 0 && r.options.Clock.Now().Sub(r.progressedAt) < stagingTimeout {
		return nil
	}
	batch := r.options.Store.NewBatch()
	for incarnation, staged := range r.staged {
		if counts[incarnation] < staged.endIndex {
			batch.DeleteRun(store.FetchedRecords, incarnation[:], counts[incarnation], math.MaxUint64)
			batch.RequestPurge() // No erasure has covered these records.
		}
	}
	clear(r.staged)
	if len(counts) == 0 {
		return r.options.Store.Apply(batch)
	}
	batch.CompleteSet(store.FetchedRecords)
	r.options.LateReplays.recordReplay(sources, r.options.Clock.Now())
	return cmp.Or(r.options.Store.Apply(batch), r.options.Store.Sync(), fmt.Errorf("%w: from %s", ErrLateRecords, strings.Join(sources, ", ")))
}

// ReplayStaged replays the complete sets of records that earlier runs have staged, and deletes the incomplete ones. It must
// precede Run and the first link. The run that staged a record has judged it as evidence, so this one waits for no mirror
// on its account.
func (m *Mirror) ReplayStaged() (hasReplayed bool, _ error) {
	if err := cmp.Or(m.options.Store.CompleteInterruptedReplay(m.options.Replay), m.adoptReturnedCopies()); err != nil {
		return false, err
	}
	for _, set := range []store.RecordSet{store.FetchedRecords, store.ReturnedRecords} {
		hasRecords, readError := m.options.Store.HasRecords(set)
		isComplete, err := m.options.Store.IsSetComplete(set)
		if err = cmp.Or(readError, err); err == nil && isComplete {
			hasReplayed, err = true, m.replaySet(set)
		}
		if err == nil && (hasRecords || isComplete) {
			batch := m.options.Store.NewBatch()
			batch.DeleteSet(set)
			if !isComplete {
				batch.RequestPurge() // No erasure has covered these records.
			}
			err = cmp.Or(m.options.Store.Apply(batch), m.options.Store.Sync())
		}
		if err != nil {
			return false, fmt.Errorf("replay the staged records: %w", err)
		}
	}
	return hasReplayed, nil
}

func (m *Mirror) replaySet(set store.RecordSet) error {
	for staged, err := range m.options.Store.ListRuns(set, m.compareRuns) {
		if err != nil {
			return err
		}
		header, storedCount := m.findSegment(staged)
		// An interrupted start has stored a prefix. After a gap, which only a compaction leaves, the records are fetched again.
		if storedCount < staged.FirstIndex || storedCount >= staged.FirstIndex+uint64(len(staged.Records)) {
			continue
		}
		run, err := m.openRun(header, storedCount, staged.Records[storedCount-staged.FirstIndex:])
		if err == nil {
			err = m.replayRun(run, func(*store.Batch) {})
		}
		if err != nil {
			return err
		}
		// No inventory will show these records as lost, and each peer that has them may have deleted events.
		m.mutex.Lock()
		for _, name := range listPeers(m.options.Directory.Get(), m.options.ServerName) {
			if !slices.ContainsFunc(m.lostSegments[name], func(lost listedSegment) bool { return lost.header == header }) {
				m.lostSegments[name] = append(m.lostSegments[name], listedSegment{header: header})
			}
		}
		m.mutex.Unlock()
	}
	m.options.Logger.Warn("replayed records that returned late")
	return m.deleteSuperseded()
}

// adoptReturnedCopies extends the held logs by the records of store.ReturnedCopies that continue them.
func (m *Mirror) adoptReturnedCopies() error {
	owners, err := m.options.Store.ListOwners(store.ReturnedCopies)
	for _, owner := range owners {
		set, held := store.ReturnedCopies.GetSet(owner), cmp.Or(m.held[owner], newHeldLog(store.LogSummary{}))
		for run, err := range m.options.Store.ListRuns(set, nil) {
			if err != nil {
				return err
			}
			heldCount := held.countRecords(run)
			if heldCount < run.FirstIndex || heldCount >= run.FirstIndex+uint64(len(run.Records)) {
				continue
			}
			batch := m.options.Store.NewBatch()
			extended, err := extendSegments(batch, owner, held, []*pb.MirrorRun{{Incarnation: run.Incarnation, FirstIndex: heldCount, Records: run.Records[heldCount-run.FirstIndex:]}})
			if err = cmp.Or(err, m.options.Store.Apply(batch)); err != nil {
				return err
			}
			m.mutex.Lock()
			for incarnation, segment := range extended {
				held.size += segment.Size - held.segments[incarnation].Size
			}
			maps.Copy(held.segments, extended)
			m.held[owner] = held
			m.mutex.Unlock()
		}
		batch := m.options.Store.NewBatch()
		batch.DeleteSet(set)
		err = cmp.Or(err, m.options.Store.Apply(batch))
	}
	return err
}
