package mirror

import (
	"bytes"
	"fmt"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// verifiedRun is authentic records that continue the stored or staged ones of an earlier segment.
type verifiedRun struct {
	header     segmentHeader
	firstIndex uint64
	// records are sealed, and payloads are the same records opened.
	records, payloads [][]byte
}

func (v verifiedRun) getEndIndex() uint64 { return v.firstIndex + uint64(len(v.records)) }

// replayResult replays or stages the new records of result, while the next chunk is being fetched.
func (r *recovery) replayResult(s *session, result *pb.MirrorFetchResult) error {
	r.earlierLock <- struct{}{}
	defer func() { <-r.earlierLock }()
	runs, err := r.verifyResult(s, result)
	pending := recordCounts{}
	for _, run := range runs {
		pending[run.header.incarnation] = run.getEndIndex()
	}
	r.mutex.Lock()
	if err != nil {
		r.options.Logger.Error("a mirror served bad records", "peer", s.name, "error", err)
		s.source.isFaulty = true
		r.fetchFailureCounts[s.name]++
	}
	s.source.hasServedRecords = s.source.hasServedRecords || len(runs) > 0
	r.fetchMissing(pending)
	isLastChunk := s.source.fetchedAt == 0
	r.mutex.Unlock()

	accept := r.replayFetchedRun
	if r.isRecovered() {
		accept = r.stageRun
	}
	for _, run := range runs {
		if err := accept(run); err != nil {
			return err
		}
	}
	if err := r.deleteSuperseded(); err != nil {
		return err
	}
	// The wait for another mirror may be long, and a power loss during it must not erase the evidence of a loss.
	if len(runs) > 0 && (r.isRecovered() || isLastChunk) {
		return r.options.Store.Sync()
	}
	return nil
}

// verifyResult decrypts the records of result that the store lacks. An error means that the peer sent invalid
// data.
func (r *recovery) verifyResult(s *session, result *pb.MirrorFetchResult) ([]verifiedRun, error) {
	// Only this goroutine changes requested.
	runs, requested := result.GetRuns(), s.source.requested
	if len(runs) == 0 || len(runs) > len(requested) {
		return nil, fmt.Errorf("it served %d runs, expected 1 to %d", len(runs), len(requested))
	}
	var verified []verifiedRun
	for index, run := range runs {
		expected := requested[index]
		header, incarnation := expected.header, expected.header.incarnation
		recordCount, expectedCount := uint64(len(run.GetRecords())), expected.endIndex-expected.firstIndex
		isShort := recordCount == 0 || recordCount < expectedCount && index < len(runs)-1
		if !bytes.Equal(run.GetIncarnation(), incarnation[:]) || run.GetFirstIndex() != expected.firstIndex || isShort {
			return nil, fmt.Errorf("run %d is not records %d to %d of segment %x", index, expected.firstIndex, expected.endIndex-1, incarnation)
		}
		// Another peer may have served some of them while this one was slow.
		r.mutex.Lock()
		fetchedCount, isSuperseded := r.countFetched(header), r.log.isSuperseded(incarnation, expected.endIndex)
		r.mutex.Unlock()
		knownCount := fetchedCount - run.GetFirstIndex()
		if isSuperseded || fetchedCount < run.GetFirstIndex() || knownCount >= recordCount {
			continue
		}
		next, err := r.openRun(header, fetchedCount, run.GetRecords()[knownCount:])
		if err != nil {
			return nil, err
		}
		verified = append(verified, next)
	}
	return verified, nil
}

func (m *Mirror) openRun(header segmentHeader, firstIndex uint64, records [][]byte) (verifiedRun, error) {
	run, opener := verifiedRun{header: header, firstIndex: firstIndex, records: records}, m.newSealer(header.incarnation)
	for offset, record := range records {
		payload, err := opener.open(firstIndex+uint64(offset), record)
		if err != nil {
			return verifiedRun{}, fmt.Errorf("segment %x: %w", header.incarnation, err)
		}
		run.payloads = append(run.payloads, payload)
	}
	return run, nil
}

// listEffectivePayloads returns those payloads of run that must be replayed.
func (m *Mirror) listEffectivePayloads(run verifiedRun) (payloads [][]byte) {
	m.mutex.Lock()
	supersededCount := m.log.superseded[run.header.incarnation]
	m.mutex.Unlock()
	for offset, payload := range run.payloads {
		// Record 0 is the header, and a snapshot has been replayed in place of the superseded records.
		if index := run.firstIndex + uint64(offset); index >= max(1, supersededCount) && len(payload) > 0 && decodeSnapshotEnd(run.header, payload) == nil {
			payloads = append(payloads, m.options.AddDepth(payload, run.header.depth))
		}
	}
	return payloads
}

func (r *recovery) replayFetchedRun(run verifiedRun) error {
	if err := r.replayRun(run, r.recordEvidence); err != nil {
		return err
	}
	r.replayedCount += uint64(len(run.records))
	r.progressedAt = r.options.Clock.Now()
	return nil
}

// replayRun replays the records of run and only then stores them, so that after a crash the log never has a record
// that was not replayed. run must continue the stored records.
func (m *Mirror) replayRun(run verifiedRun, recordEvidence func(*store.Batch)) error {
	m.mutex.Lock()
	segment, supersededCount := ownSegment{header: run.header, stored: m.log.getEarlier(run.header)}, m.log.superseded[run.header.incarnation]
	m.mutex.Unlock()
	if err := m.options.Replay(m.listEffectivePayloads(run)...); err != nil {
		return fmt.Errorf("replay segment %x from record %d: %w", segment.stored.Incarnation, segment.stored.RecordCount, err)
	}
	batch := m.options.Store.NewBatch()
	batch.AppendLogRecords(store.OwnLog, &segment.stored, run.records...)
	if supersededCount > 0 {
		batch.SetLogNeedsCompaction(true) // The superseded records may have deleted events.
	}
	// A new record shows that the disk is old, and storing it destroys that evidence.
	if segment.stored.RecordCount > supersededCount {
		recordEvidence(batch)
	}
	if err := m.options.Store.Apply(batch); err != nil {
		return err
	}
	m.metrics.recoveredRecords.Add(float64(len(run.records)))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.log.recordSnapshotEnd(&segment, run.payloads[len(run.payloads)-1])
	m.log.insertEarlier(&segment)
	return nil
}
