package mirror

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// verifiedRun is authentic records that continue an earlier segment in the store.
type verifiedRun struct {
	segment ownSegment
	// records are sealed, and payloads are the same records opened.
	records, payloads [][]byte
}

// replayResult replays the new records of result, while the next chunk is being fetched.
func (r *recovery) replayResult(s *session, result *pb.MirrorFetchResult) error {
	runs, err := r.verifyResult(s, result)
	pending := recordCounts{}
	for _, run := range runs {
		pending[run.segment.stored.Incarnation] = run.segment.stored.RecordCount + uint64(len(run.records))
	}
	r.mutex.Lock()
	if err != nil {
		r.options.Logger.Error("a mirror served bad records", "peer", s.name, "error", err)
		s.source.isFaulty = true
		r.fetchFailureCounts[s.name]++
	}
	r.fetchMissing(pending)
	r.mutex.Unlock()

	for _, run := range runs {
		if err := r.replayRun(run); err != nil {
			return err
		}
	}
	if len(runs) > 0 && r.isRecovered() {
		r.options.Logger.Warn("replayed records from a mirror that answered late", "peer", s.name)
		r.pushSignal.raise()
		return r.options.Store.Sync()
	}
	return nil
}

// verifyResult returns the records of result that the store lacks. An error blames the peer.
func (r *recovery) verifyResult(s *session, result *pb.MirrorFetchResult) ([]verifiedRun, error) {
	if len(result.GetRuns()) == 0 {
		return nil, errors.New("it served none of the records that it listed")
	}
	var verified []verifiedRun
	// Only this goroutine changes the listed segments once they are set, and the earlier ones.
	listed := s.source.segments
	for _, run := range result.GetRuns() {
		incarnation, err := decodeIncarnation(run.GetIncarnation())
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(listed, func(segment listedSegment) bool { return segment.header.incarnation == incarnation })
		if index < 0 {
			continue // another peer has served the rest of this segment
		}
		header := listed[index].header
		listed = listed[index+1:]
		stored := r.log.getEarlier(header)
		if run.GetFirstIndex() > stored.RecordCount {
			return nil, fmt.Errorf("the run of segment %x begins at %d, expected at most %d", incarnation, run.GetFirstIndex(), stored.RecordCount)
		}
		knownCount := stored.RecordCount - run.GetFirstIndex()
		if knownCount >= uint64(len(run.GetRecords())) {
			continue
		}
		next := verifiedRun{segment: ownSegment{header: header, stored: stored}, records: run.GetRecords()[knownCount:]}
		opener := r.newSealer(incarnation)
		for offset, record := range next.records {
			payload, err := opener.open(stored.RecordCount+uint64(offset), record)
			if err != nil {
				return nil, fmt.Errorf("segment %x: %w", incarnation, err)
			}
			next.payloads = append(next.payloads, payload)
		}
		verified = append(verified, next)
	}
	if len(verified) == 0 {
		// An honest peer gets here only by being slow. Others are asked first from now on.
		r.mutex.Lock()
		r.fetchFailureCounts[s.name]++
		r.mutex.Unlock()
	}
	return verified, nil
}

// replayRun stores the records behind their effects, so that after a crash the log never claims a
// record that has not been replayed.
func (r *recovery) replayRun(run verifiedRun) error {
	segment := run.segment
	for offset, payload := range run.payloads {
		index := segment.stored.RecordCount + uint64(offset)
		if isHeader := index == 0; isHeader || len(payload) == 0 {
			continue
		}
		if err := r.options.Replay(payload); err != nil {
			return fmt.Errorf("replay record %d of segment %x: %w", index, segment.stored.Incarnation, err)
		}
	}
	batch := r.options.Store.NewBatch()
	batch.AppendLogRecords(store.OwnLog, &segment.stored, run.records...)
	r.distrustHeldLogs(batch)
	if err := r.options.Store.Apply(batch); err != nil {
		return err
	}
	r.replayedCount += uint64(len(run.records))
	r.metrics.recoveredRecords.Add(float64(len(run.records)))
	r.progressedAt = r.options.Clock.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.log.insertEarlier(&segment)
	return nil
}
