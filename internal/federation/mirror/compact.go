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
	// maxSupersededCount bounds the segments that a snapshot's last record lists. If a mirror still has an
	// unlisted old segment, this server fetches it again, and the next compaction removes it.
	maxSupersededCount = 10_000
	pollInterval       = 10 * time.Millisecond
)

// Compact replaces the log with prologue, followed by what filter returns for each payload. It omits empty payloads.
// Replaying the snapshot after any part of the old log must be harmless. Calls must be serial, and follow WaitRecovered.
func (m *Mirror) Compact(ctx context.Context, prologue [][]byte, filter func(payload []byte) ([]byte, error)) error {
	inputs, err := m.closeCurrentSegment(ctx)
	if err != nil || len(inputs) == 0 {
		return err
	}
	last := inputs[len(inputs)-1].header
	header := &pb.MirrorSegmentHeader{Predecessor: last.incarnation[:], Depth: last.depth, StartedAtUnixUs: last.startedAt + 1, IsSnapshot: true}
	writer := &snapshotWriter{Mirror: m}
	rand.Read(writer.segment.stored.Incarnation[:])
	writer.segment.header, writer.sealer = newSegmentHeader(writer.segment.stored.Incarnation, header), m.newSealer(writer.segment.stored.Incarnation)
	for _, payload := range slices.Concat([][]byte{encodeRecord(header)}, prologue) {
		if err := writer.addPayload(ctx, payload); err != nil {
			return err
		}
	}
	for _, input := range inputs {
		hasPredecessor := slices.ContainsFunc(inputs, func(other ownSegment) bool { return other.header.incarnation == input.header.predecessor })
		if isRedundant := input.header.isSnapshot && !input.hasEnd && hasPredecessor; !isRedundant {
			if err := writer.copySegment(ctx, input, filter); err != nil {
				return err
			}
		}
	}
	if err := writer.addPayload(ctx, m.encodeSnapshotEnd(inputs)); err != nil {
		return err
	}
	if err := writer.flush(ctx); err != nil {
		return err
	}
	m.earlierLock <- struct{}{}
	defer func() { <-m.earlierLock }()
	return m.deleteSuperseded()
}

// encodeRecord encodes a message without strings, which cannot fail.
func encodeRecord(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return encoded
}

// closeCurrentSegment returns every segment that is closed afterwards.
func (m *Mirror) closeCurrentSegment(ctx context.Context) (closed []ownSegment, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.log.needsRotation = true
	m.rotateIfDurable()
	for m.log.needsRotation && err == nil {
		m.mutex.Unlock()
		err = m.options.Clock.Sleep(ctx, pollInterval)
		m.mutex.Lock()
	}
	for _, segment := range m.log.earlier {
		closed = append(closed, *segment)
	}
	return closed, err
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

func (w *snapshotWriter) copySegment(ctx context.Context, input ownSegment, filter func([]byte) ([]byte, error)) error {
	incarnation, opener := input.header.incarnation, w.newSealer(input.header.incarnation)
	for index := uint64(1); index < input.stored.RecordCount; {
		runs, _, err := w.readChunk(store.OwnLog, []recordRange{{incarnation, index, input.stored.RecordCount}}, pushChunkSize)
		if err = errors.Join(err, ctx.Err()); err != nil || len(runs) == 0 {
			return errors.Join(fmt.Errorf("read record %d of segment %x", index, incarnation), err)
		}
		for _, record := range runs[0].GetRecords() {
			payload, err := opener.open(index, record)
			index++
			if err == nil && decodeSnapshotEnd(input.header, payload) != nil {
				continue
			}
			if err == nil {
				payload, err = filter(payload)
			}
			if err == nil && len(payload) > 0 {
				err = w.addPayload(ctx, payload)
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
	if w.size < snapshotChunkSize {
		return nil
	}
	return w.flush(ctx)
}

// flush stores the payloads, waits until the mirrors that are up to date have them, and then sleeps for as long as
// that took. A compaction thus uses at most half of each link.
func (w *snapshotWriter) flush(ctx context.Context) error {
	if len(w.payloads) == 0 {
		return nil
	}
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
	return encodeRecord(end)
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

// deleteSuperseded deletes the superseded segments from the store. The caller must hold m.earlierLock.
func (m *Mirror) deleteSuperseded() error {
	batch := m.options.Store.NewBatch()
	m.mutex.Lock()
	m.log.earlier = slices.DeleteFunc(m.log.earlier, func(segment *ownSegment) bool {
		isSuperseded := m.log.isSuperseded(segment.header.incarnation, segment.stored.RecordCount)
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
// that mirror to delete its copy, which is then pushed again. It does nothing while another mirror is being
// refilled, so that one copy remains. The caller must hold m.mutex.
func (m *Mirror) emptyFullCopy() {
	var full *session
	for _, name := range m.chosen {
		switch s := m.sessions[name]; {
		case s == nil:
		case s.push.stopReason == "" && !s.push.isCurrent:
			return
		case s.push.stopReason != "" && s.push.quota > m.log.getSize() && len(m.log.listSuperseded(m.acknowledged[name])) > 0:
			full = s
		}
	}
	if full != nil {
		m.releaseCopy(full)
	}
}

func (l *ownLog) getSize() uint64 {
	size := l.current.Size
	for _, segment := range l.earlier {
		size += segment.stored.Size
	}
	return size
}

// ListStaleMirrors returns the peers that hold a superseded segment, and the mirrors that have not said in this run what they hold.
func (m *Mirror) ListStaleMirrors() (names []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Concat(m.chosen, slices.Collect(maps.Keys(m.acknowledged))) {
		if counts := m.acknowledged[name]; counts == nil || len(m.log.listSuperseded(counts)) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
