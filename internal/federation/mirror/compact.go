package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A compaction removes deleted events from the log. It closes the current segment, and copies the records that are
// still needed from all closed segments to a new snapshot segment, which sorts after them and before the next
// current one. The snapshot is pushed to the mirrors while it is being written. Its last record lists the segments
// that it supersedes, so a server deletes those only when it has the whole snapshot.

const (
	// snapshotChunkSize bounds the snapshot data that is queued ahead of a new record, and so the delay that a
	// compaction adds to an acknowledgement.
	snapshotChunkSize = 64 << 10
	// unmirroredChunkSize replaces it on a server without mirrors, where only the sync of each chunk costs time.
	unmirroredChunkSize = 1 << 20
	// maxSupersededCount bounds the segments that a snapshot's last record lists. If a mirror still has an
	// unlisted old segment, this server fetches it again, and the next compaction removes it.
	maxSupersededCount = 10_000
	pollInterval       = 10 * time.Millisecond
)

// Compact replaces the log with prologue, followed by what filter returns for each payload. It omits empty payloads.
// Replaying the snapshot after any part of the old log must be harmless. Calls must be serial, and follow WaitRecovered.
// It waits while there is no space for the snapshot, and CheckCompaction then returns the cause.
func (m *Mirror) Compact(ctx context.Context, prologue [][]byte, filter func(payload []byte) ([]byte, error)) error {
	if err := m.discardUnfinishedSnapshots(ctx); err != nil {
		return err
	}
	inputs, err := m.closeCurrentSegment(ctx)
	if err != nil || len(inputs) == 0 {
		return err
	}
	owners, err := ReadAccountOwners(m.options.Store, m.options.ServerName, m.options.Secret)
	if err != nil {
		return err
	}
	prologue = append(encodeAccountOwners(owners), prologue...)
	visitPayloads := func(visit func(payload []byte) error) error {
		for _, payload := range prologue {
			if err := visit(payload); err != nil {
				return err
			}
		}
		for _, input := range inputs {
			if err := m.visitSegment(ctx, input, filter, visit); err != nil {
				return err
			}
		}
		return nil
	}
	var maxSize uint64
	for _, payload := range prologue {
		maxSize += m.getStoredSize(payload)
	}
	for _, input := range inputs {
		maxSize += input.stored.Size + input.stored.RecordCount*uint64(len(m.options.ServerName))
	}
	err = m.waitForSpace(ctx, maxSize, func() (size uint64, err error) {
		err = visitPayloads(func(payload []byte) error { size += m.getStoredSize(payload); return nil })
		return size, err
	})
	if err != nil {
		return err
	}
	writer := m.newSnapshotWriter(inputs[len(inputs)-1].header)
	if err = visitPayloads(func(payload []byte) error { return writer.addPayload(ctx, payload) }); err == nil {
		return writer.finish(ctx, inputs)
	}
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(err, m.discardUnfinishedSnapshots(ctx))
}

// getStoredSize returns the bytes that the record of payload takes on a mirror.
func (m *Mirror) getStoredSize(payload []byte) uint64 {
	return store.GetLogRecordSize(m.options.ServerName, len(payload)+tagSize)
}

// discardUnfinishedSnapshots deletes what interrupted compactions have left, here and on the mirrors. It writes an
// empty snapshot that supersedes only those segments, so that no mirror's copy of one counts as a lost record. A
// compaction never continues such a segment: after a rollback of the disk, that would reuse its nonces.
func (m *Mirror) discardUnfinishedSnapshots(ctx context.Context) error {
	m.mutex.Lock()
	segments := m.log.copyEarlier()
	m.mutex.Unlock()
	unfinished := slices.DeleteFunc(slices.Clone(segments), func(segment ownSegment) bool {
		// Without its predecessor, it is what a restore has recovered of a complete snapshot, and the only copy.
		return !segment.header.isSnapshot || segment.hasEnd ||
			!slices.ContainsFunc(segments, func(other ownSegment) bool { return other.header.incarnation == segment.header.predecessor })
	})
	if len(unfinished) == 0 {
		return nil
	}
	return m.newSnapshotWriter(segments[len(segments)-1].header).finish(ctx, unfinished)
}

// closeCurrentSegment returns every segment that is closed afterwards.
func (m *Mirror) closeCurrentSegment(ctx context.Context) (_ []ownSegment, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.log.needsRotation = true
	m.rotateIfDurable()
	for m.log.needsRotation && err == nil {
		m.mutex.Unlock()
		err = m.options.Clock.Sleep(ctx, pollInterval)
		m.mutex.Lock()
	}
	return m.log.copyEarlier(), err
}

func (l *ownLog) copyEarlier() (segments []ownSegment) {
	for _, segment := range l.earlier {
		segments = append(segments, *segment)
	}
	return segments
}

// rotateIfDurable closes the current segment and starts a new one, if that was requested and all its records are
// durable. The caller must hold m.mutex.
func (m *Mirror) rotateIfDurable() {
	log := &m.log
	if !log.needsRotation || log.durableCount < log.current.RecordCount {
		return
	}
	log.needsRotation = false
	if log.current.RecordCount == 0 {
		return
	}
	log.insertEarlier(&ownSegment{header: log.currentHeader, stored: log.current})
	log.baseIndex += log.current.RecordCount
	log.current, log.tail, log.durableCount, m.dueCount = store.LogSegment{}, logTail{}, 0, 0
	rand.Read(log.current.Incarnation[:])
	log.sealer = m.newSealer(log.current.Incarnation)
	m.pushSignal.raise()
}

type snapshotWriter struct {
	*Mirror
	segment ownSegment
	sealer  sealer
	// payloads have not been written to the store yet. size is their total length.
	payloads [][]byte
	size     int
}

// newSnapshotWriter starts a snapshot that sorts just after last.
func (m *Mirror) newSnapshotWriter(last segmentHeader) *snapshotWriter {
	header := &pb.MirrorSegmentHeader{Predecessor: last.incarnation[:], Depth: last.depth, StartedAtUnixUs: last.startedAt + 1, IsSnapshot: true}
	writer := &snapshotWriter{Mirror: m, payloads: [][]byte{wire.Encode(header)}}
	rand.Read(writer.segment.stored.Incarnation[:])
	writer.segment.header, writer.sealer = newSegmentHeader(writer.segment.stored.Incarnation, header), m.newSealer(writer.segment.stored.Incarnation)
	return writer
}

// finish completes the snapshot, and deletes the segments that it supersedes.
func (w *snapshotWriter) finish(ctx context.Context, superseded []ownSegment) error {
	w.payloads = append(w.payloads, w.encodeSnapshotEnd(superseded))
	if err := w.flush(ctx); err != nil {
		return err
	}
	w.earlierLock <- struct{}{}
	defer func() { <-w.earlierLock }()
	return w.deleteSuperseded()
}

// visitSegment passes the payloads of input through filter, and then to visit unless they are empty.
func (m *Mirror) visitSegment(ctx context.Context, input ownSegment, filter func([]byte) ([]byte, error), visit func([]byte) error) error {
	incarnation, opener := input.header.incarnation, m.newSealer(input.header.incarnation)
	for index := uint64(1); index < input.stored.RecordCount; {
		runs, _, err := m.readChunk(store.OwnLog, []recordRange{{incarnation, index, input.stored.RecordCount}}, pushChunkSize)
		if err = errors.Join(err, ctx.Err()); err != nil || len(runs) == 0 {
			return errors.Join(fmt.Errorf("read record %d of segment %x", index, incarnation), err)
		}
		for _, record := range runs[0].GetRecords() {
			payload, err := opener.open(index, record)
			index++
			if err == nil && (decodeSnapshotEnd(input.header, payload) != nil || index == 2 && decodeAccountOwners(payload) != nil) {
				continue
			}
			if err == nil {
				payload, err = filter(m.options.AddDepth(payload, input.header.depth))
			}
			if err == nil && len(payload) > 0 {
				err = visit(payload)
			}
			if err != nil {
				return fmt.Errorf("copy segment %x: %w", incarnation, err)
			}
		}
	}
	return nil
}

func (w *snapshotWriter) addPayload(ctx context.Context, payload []byte) error {
	w.payloads, w.size = append(w.payloads, payload), w.size+len(payload)
	if w.size < w.getChunkSize() {
		return nil
	}
	// Other writes may have taken the space that waitForSpace found.
	if err := w.checkDiskSpace(0); err != nil {
		return err
	}
	return w.flush(ctx)
}

func (w *snapshotWriter) getChunkSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.targets) == 0 {
		return unmirroredChunkSize
	}
	return snapshotChunkSize
}

// flush stores the payloads, waits until the mirrors that are up to date have them, and then sleeps for as long as
// that took. A compaction thus uses at most half of each link.
func (w *snapshotWriter) flush(ctx context.Context) error {
	batch, stored := w.options.Store.NewBatch(), &w.segment.stored
	for _, payload := range w.payloads {
		batch.AppendLogRecords(store.OwnLog, stored, w.sealer.seal(stored.RecordCount, payload))
	}
	if err := w.options.Store.Apply(batch); err != nil {
		return err
	}
	if err := w.options.Store.Sync(); err != nil {
		return err
	}
	w.mutex.Lock()
	w.log.recordSnapshotEnd(&w.segment, w.payloads[len(w.payloads)-1])
	w.log.insertEarlier(new(w.segment))
	w.mutex.Unlock()
	w.payloads, w.size = nil, 0
	w.pushSignal.raise()

	var elapsed time.Duration
	for ; elapsed < AcknowledgementTimeout && w.isAwaitingMirror(); elapsed += pollInterval {
		if err := w.options.Clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return w.options.Clock.Sleep(ctx, elapsed)
}

func (w *snapshotWriter) isAwaitingMirror() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.chosen, func(name string) bool {
		return w.isReachable(name) && w.sessions[name].push.isLive && w.acknowledged[name][w.segment.stored.Incarnation] < w.segment.stored.RecordCount
	})
}

// encodeSnapshotEnd returns the last record of a snapshot. It lists inputs, and then the segments that earlier
// snapshots superseded.
func (m *Mirror) encodeSnapshotEnd(inputs []ownSegment) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	end, earlier := &pb.MirrorSnapshotEnd{}, maps.Clone(m.log.superseded)
	for _, input := range inputs {
		delete(earlier, input.header.incarnation)
		end.Superseded = append(end.Superseded, &pb.MirrorSegment{Incarnation: input.header.incarnation[:], RecordCount: input.stored.RecordCount})
	}
	for incarnation, recordCount := range earlier {
		if len(end.Superseded) < maxSupersededCount {
			end.Superseded = append(end.Superseded, &pb.MirrorSegment{Incarnation: incarnation[:], RecordCount: recordCount})
		}
	}
	return wire.Encode(end)
}

// decodeSnapshotEnd returns the superseded segments if payload is the last record of a snapshot, and nil
// otherwise.
func decodeSnapshotEnd(header segmentHeader, payload []byte) []*pb.MirrorSegment {
	end := &pb.MirrorSnapshotEnd{}
	if !header.isSnapshot || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, end) != nil {
		return nil
	}
	return end.Superseded
}

// recordSnapshotEnd marks segment as complete and records what it supersedes, if payload, its last stored record,
// ends a snapshot.
func (l *ownLog) recordSnapshotEnd(segment *ownSegment, payload []byte) {
	for _, superseded := range decodeSnapshotEnd(segment.header, payload) {
		incarnation := event.Incarnation(superseded.GetIncarnation())
		l.superseded[incarnation], segment.hasEnd = max(l.superseded[incarnation], superseded.GetRecordCount()), true
	}
}

func (m *Mirror) loadSnapshotEnd(segment *ownSegment) error {
	if !segment.header.isSnapshot {
		return nil
	}
	incarnation, index := segment.header.incarnation, segment.stored.RecordCount-1
	records, _, err := m.options.Store.ReadLogRecords(store.OwnLog, incarnation, index, index+1, maxRecordSize)
	if len(records) == 0 {
		return errors.Join(fmt.Errorf("segment %x lacks record %d", incarnation, index), err)
	}
	payload, err := m.newSealer(incarnation).open(index, records[0])
	m.log.recordSnapshotEnd(segment, payload)
	return err
}

func (l *ownLog) isSuperseded(incarnation event.Incarnation, recordCount uint64) bool {
	return recordCount > 0 && recordCount <= l.superseded[incarnation]
}

// hasSegment reports whether the store has all the records of listed, or a snapshot that supersedes them.
func (l *ownLog) hasSegment(listed listedSegment) bool {
	return l.getEarlier(listed.header).RecordCount >= listed.recordCount || l.isSuperseded(listed.header.incarnation, listed.recordCount)
}

// listSuperseded returns the segments in counts, a mirror's copy, that a snapshot supersedes and that this server
// has already deleted.
func (l *ownLog) listSuperseded(counts recordCounts) (incarnations []event.Incarnation) {
	isStored := map[event.Incarnation]bool{}
	for _, segment := range l.earlier {
		isStored[segment.header.incarnation] = true
	}
	for incarnation, recordCount := range counts {
		if l.isSuperseded(incarnation, recordCount) && !isStored[incarnation] {
			incarnations = append(incarnations, incarnation)
		}
	}
	return incarnations
}

// deleteSuperseded deletes the superseded segments from the store. It keeps the prefix of one that is being fetched
// from a peer which has more of it than the snapshot. The caller must hold m.earlierLock.
func (m *Mirror) deleteSuperseded() error {
	batch := m.options.Store.NewBatch()
	m.mutex.Lock()
	isFetched := map[event.Incarnation]bool{}
	for _, s := range m.sessions {
		for _, listed := range s.source.segments {
			if !s.source.isFaulty && !m.log.isSuperseded(listed.header.incarnation, listed.recordCount) {
				isFetched[listed.header.incarnation] = true
			}
		}
	}
	m.log.earlier = slices.DeleteFunc(m.log.earlier, func(segment *ownSegment) bool {
		isSuperseded := m.log.isSuperseded(segment.header.incarnation, segment.stored.RecordCount) && !isFetched[segment.header.incarnation]
		if isSuperseded {
			batch.DeleteLogSegment(store.OwnLog, segment.header.incarnation)
			m.log.earlierVersion++
		}
		return isSuperseded
	})
	m.mutex.Unlock()
	m.pushSignal.raise()
	return m.options.Store.Apply(batch)
}

// emptyFullCopy handles a mirror that is over its quota only because it still holds superseded segments. It tells
// that mirror to delete its copy, which is then pushed again, if the other mirror is linked and covers that copy. The
// caller must hold m.mutex.
func (m *Mirror) emptyFullCopy() {
	for _, name := range m.targets {
		full, counts := m.sessions[name], m.acknowledged[name]
		if full == nil || !m.log.needsRefill(&full.push, counts) || !m.isDrained(full) {
			continue
		}
		if slices.ContainsFunc(m.chosen, func(other string) bool {
			s := m.sessions[other]
			return other != name && s != nil && s.push.sent != nil && m.log.isCovered(counts, m.acknowledged[other])
		}) {
			m.releaseCopy(full)
		}
	}
}

// needsRefill reports whether a mirror with the copy counts refuses records, and would accept the log without its superseded segments.
func (l *ownLog) needsRefill(state *pushState, counts recordCounts) bool {
	return state.stopReason != "" && state.quota > l.getSize() && len(l.listSuperseded(counts)) > 0
}

// isCovered reports whether the copy other has each readable record of the copy counts, a snapshot that supersedes
// it, or the segments from which it was copied. The store must have all those records too.
func (l *ownLog) isCovered(counts, other recordCounts) bool {
	hasSnapshots, isStored := true, map[event.Incarnation]bool{l.current.Incarnation: true}
	hasInputs := map[event.Incarnation]bool{}
	for _, segment := range l.earlier {
		isStored[segment.header.incarnation] = true
		// A mirror gets the segments in order, and the predecessor is a snapshot's last input. The loop below compares the others.
		inputCount := l.superseded[segment.header.predecessor]
		hasInputs[segment.header.incarnation] = segment.hasEnd && inputCount > 0 && other[segment.header.predecessor] >= inputCount
		hasSnapshots = hasSnapshots && (!segment.hasEnd || other[segment.header.incarnation] >= segment.stored.RecordCount)
	}
	for incarnation, recordCount := range counts {
		isSuperseded := l.isSuperseded(incarnation, recordCount)
		if isReadable := isStored[incarnation] || isSuperseded; isReadable && other[incarnation] < recordCount && !hasInputs[incarnation] && (!isSuperseded || !hasSnapshots) {
			return false
		}
	}
	return true
}

func (l *ownLog) getSize() uint64 {
	size := l.current.Size
	for _, segment := range l.earlier {
		size += segment.stored.Size
	}
	return size
}

// hasUnfilteredRecords reports whether the peer holds lost records that may have deleted events: those that are not replayed
// yet, and those whose replay may have requested the pending compaction. The caller must hold m.mutex.
func (m *Mirror) hasUnfilteredRecords(name string, needsCompaction bool) bool {
	return slices.ContainsFunc(m.lostSegments[name], func(listed listedSegment) bool {
		listed.recordCount = m.acknowledged[name][listed.header.incarnation]
		return !m.log.hasSegment(listed) || needsCompaction && listed.recordCount > 0
	})
}

// ListStaleMirrors returns the peers whose files may hold a superseded segment or a deleted event, and the mirrors that have not said in
// this run what they hold. It omits revoked peers, which can never be told to delete their copies.
func (m *Mirror) ListStaleMirrors() []string {
	// A replay requests its compaction before it stores the records, so the request must be read after them.
	names, needsCompaction := m.selectStaleMirrors(false), false
	err := m.options.Store.RunRead(func() (err error) { needsCompaction, err = m.options.Store.NeedsLogCompaction(); return err })
	if needsCompaction || err != nil {
		return m.selectStaleMirrors(true)
	}
	return names
}

func (m *Mirror) selectStaleMirrors(needsCompaction bool) (names []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Concat(m.chosen, slices.Collect(maps.Keys(m.acknowledged)), slices.Collect(maps.Keys(m.purges.unpurged))) {
		counts := m.acknowledged[name]
		isStale := counts == nil || m.purges.unpurged[name] || len(m.log.listSuperseded(counts)) > 0 || m.hasUnfilteredRecords(name, needsCompaction)
		if m.chosenFrom.IsActive(name) && isStale {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
