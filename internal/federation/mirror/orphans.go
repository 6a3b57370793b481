package mirror

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"iter"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A node can have records that its leader was elected without: its orphans. The leader stages the committed ones for the next
// start, like those of a late mirror. It quarantines the others, whose requests may have failed and been overtaken by later ones. A
// quarantined record enters the log only if a mirror returns it, which proves its commit, or by ResolveQuarantine.
//
// Calls of StageOrphans, ListQuarantinedPayloads and ResolveQuarantine must be serial, and follow recovery. The caller
// must end the run once one of them has staged records.

// ListOrphans yields the orphaned records of a node's store, each log in replay order. It ends after an error.
func ListOrphans(source *store.Store, serverName string, secret []byte) iter.Seq2[*pb.OrphanedRun, error] {
	opener := &Mirror{options: Options{ServerName: serverName, Secret: secret}}
	return func(yield func(*pb.OrphanedRun, error) bool) {
		owners, err := source.ListOwners(store.OrphanedCopies)
		if err != nil {
			yield(nil, err)
			return
		}
		kinds := []*pb.OrphanedRun{{IsCommitted: true}, {}}
		for _, owner := range owners {
			kinds = append(kinds, &pb.OrphanedRun{Owner: owner})
		}
		for _, kind := range kinds {
			for run, err := range source.ListRuns(GetOrphanSet(kind), opener.compareRuns) {
				if !yield(&pb.OrphanedRun{Run: run, Owner: kind.Owner, IsCommitted: kind.IsCommitted}, err) || err != nil {
					return
				}
			}
		}
	}
}

// GetOrphanSet returns the set in which a node keeps orphan.
func GetOrphanSet(orphan *pb.OrphanedRun) store.RecordSet {
	switch {
	case orphan.Owner != store.OwnLog:
		return store.OrphanedCopies.GetSet(orphan.Owner)
	case orphan.IsCommitted:
		return store.CommittedOrphans
	default:
		return store.UncommittedOrphans
	}
}

// findSegment returns the header of the own segment of run, and how many of its records the log has. The header has only its
// incarnation if neither the log nor run has it, and then sorts first: run continues a segment that another store has.
func (m *Mirror) findSegment(run *pb.MirrorRun) (_ segmentHeader, storedCount uint64) {
	incarnation := event.Incarnation(run.Incarnation)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.IndexFunc(m.log.earlier, func(segment *ownSegment) bool { return segment.stored.Incarnation == incarnation }); index >= 0 {
		return m.log.earlier[index].header, m.log.earlier[index].stored.RecordCount
	}
	if header, err := m.openHeader(incarnation, run.Records[0]); err == nil {
		return header, 0
	}
	return segmentHeader{incarnation: incarnation}, 0
}

// compareRuns orders the first runs of two segments for a replay.
func (m *Mirror) compareRuns(a, b *pb.MirrorRun) int {
	first, _ := m.findSegment(a)
	second, _ := m.findSegment(b)
	return first.compare(second)
}

// orphanReader opens the runs of each segment in their order.
type orphanReader struct {
	*Mirror
	// header is that of the previous run.
	header segmentHeader
}

// openMissing returns the payloads of those records of run that the log lacks.
func (o *orphanReader) openMissing(run *pb.MirrorRun) ([][]byte, error) {
	header, storedCount := o.findSegment(run)
	if !bytes.Equal(o.header.incarnation[:], run.Incarnation) {
		o.header = header
		o.header.isSnapshot = true // The end of a snapshot is valid only in its own segment, whose header may be gone.
	}
	knownCount := min(storedCount-min(storedCount, run.FirstIndex), uint64(len(run.Records)))
	opened, err := o.openRun(o.header, run.FirstIndex+knownCount, run.Records[knownCount:])
	return o.listEffectivePayloads(opened), err
}

// returnWriter stages missing records as a new segment at the end of the log, since a compaction may have deleted the
// segments that they continue.
type returnWriter struct {
	orphanReader
	incarnation event.Incarnation
	recordCount uint64
}

func (w *returnWriter) stageRun(batch *store.Batch, run *pb.MirrorRun) error {
	payloads, err := w.openMissing(run)
	if len(payloads) == 0 {
		return err
	}
	if w.recordCount == 0 {
		batch.DeleteSet(store.ReturnedRecords) // An earlier transfer may have failed.
		rand.Read(w.incarnation[:])
		depth, _ := w.GetDepth()
		payloads = slices.Insert(payloads, 0, wire.Encode(&pb.MirrorSegmentHeader{Depth: depth + 1, StartedAtUnixUs: w.options.Clock.WallTime().UnixMicro()}))
	}
	sealed, sealer := &pb.MirrorRun{Incarnation: w.incarnation[:], FirstIndex: w.recordCount}, w.newSealer(w.incarnation)
	for _, payload := range payloads {
		sealed.Records = append(sealed.Records, sealer.seal(w.recordCount, payload))
		w.recordCount++
	}
	batch.PutRun(store.ReturnedRecords, sealed)
	return nil
}

// commit durably applies batch, and completes the staged records with it.
func (w *returnWriter) commit(batch *store.Batch) error {
	if w.recordCount > 0 {
		batch.CompleteSet(store.ReturnedRecords)
	}
	return cmp.Or(w.options.Store.Apply(batch), w.options.Store.Sync())
}

// StageOrphans durably takes the result of ListOrphans on a node of this server.
func (m *Mirror) StageOrphans(orphans iter.Seq2[*pb.OrphanedRun, error]) (hasStaged bool, _ error) {
	writer := &returnWriter{orphanReader: orphanReader{Mirror: m}}
	for orphan, err := range orphans {
		if err == nil && (len(orphan.Run.Incarnation) != len(event.Incarnation{}) || len(orphan.Run.Records) == 0) {
			err = fmt.Errorf("an orphaned run has the incarnation %.40x and %d records", orphan.Run.Incarnation, len(orphan.Run.Records))
		}
		batch := m.options.Store.NewBatch()
		switch {
		case err != nil:
		case orphan.Owner != store.OwnLog:
			if m.lacksHeldRecords(orphan) {
				batch.PutRun(store.ReturnedCopies.GetSet(orphan.Owner), orphan.Run)
				hasStaged = true
			}
		case orphan.IsCommitted:
			err = writer.stageRun(batch, orphan.Run)
		default:
			batch.PutRun(store.QuarantinedRecords, orphan.Run)
		}
		if err = cmp.Or(err, m.options.Store.Apply(batch)); err != nil {
			return false, err
		}
	}
	return hasStaged || writer.recordCount > 0, writer.commit(m.options.Store.NewBatch())
}

func (m *Mirror) lacksHeldRecords(orphan *pb.OrphanedRun) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.held[orphan.Owner].countRecords(orphan.Run) < orphan.Run.FirstIndex+uint64(len(orphan.Run.Records))
}

// countRecords returns how many records h, which may be nil, has of the segment of run.
func (h *heldLog) countRecords(run *pb.MirrorRun) uint64 {
	if h == nil {
		return 0
	}
	return h.segments[event.Incarnation(run.Incarnation)].RecordCount
}

// ListQuarantinedPayloads returns, in replay order, the payloads of the quarantined records that the log lacks. It empties a
// quarantine that has none.
func (m *Mirror) ListQuarantinedPayloads() (payloads [][]byte, _ error) {
	reader, hasRecords := &orphanReader{Mirror: m}, false
	for run, err := range m.options.Store.ListRuns(store.QuarantinedRecords, m.compareRuns) {
		var missing [][]byte
		if err == nil {
			missing, err = reader.openMissing(run)
		}
		if err != nil {
			return nil, fmt.Errorf("read the quarantine: %w", err)
		}
		payloads, hasRecords = append(payloads, missing...), true
	}
	if hasRecords && len(payloads) == 0 {
		// The log has the same records, so only a purge that has already run may have missed a membership record in them.
		batch := m.options.Store.NewBatch()
		batch.DeleteSet(store.QuarantinedRecords)
		purgeRequest, err := m.options.Store.FindLatestPurgeRequest()
		if purgeRequest != nil {
			batch.RequestPurge()
		}
		return nil, cmp.Or(err, m.options.Store.Apply(batch))
	}
	return payloads, nil
}

// ResolveQuarantine durably empties the quarantine, and stages its records if isApplied.
func (m *Mirror) ResolveQuarantine(isApplied bool) (hasStaged bool, _ error) {
	writer, batch := &returnWriter{orphanReader: orphanReader{Mirror: m}}, m.options.Store.NewBatch()
	for run, err := range m.options.Store.ListRuns(store.QuarantinedRecords, m.compareRuns) {
		if err == nil && isApplied {
			err = writer.stageRun(batch, run)
		}
		if err != nil {
			return false, err
		}
	}
	batch.DeleteSet(store.QuarantinedRecords)
	batch.RequestPurge() // No erasure has covered these records.
	return writer.recordCount > 0, writer.commit(batch)
}
