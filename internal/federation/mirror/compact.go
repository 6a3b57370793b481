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

// A compaction closes the current segment, and copies what is still needed of all closed ones to a snapshot segment,
// which sorts between them and the next. The snapshot is pushed like any earlier segment while it grows. Its last
// record names the segments that it supersedes, so whoever has that record can delete them, and nobody else does.

const (
	// snapshotChunkSize bounds how much of a snapshot a receipt waits behind.
	snapshotChunkSize = 64 << 10
	// maxSupersededCount bounds the last record. A copy of an older segment is fetched again, and goes with the next compaction.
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
	for m.rotateIfDurable(); m.log.needsRotation && err == nil; {
		m.mutex.Unlock()
		err = m.options.Clock.Sleep(ctx, pollInterval)
		m.mutex.Lock()
	}
	for _, segment := range m.log.earlier {
		closed = append(closed, *segment)
	}
	return closed, err
}

// rotateIfDurable needs m.mutex.
func (m *Mirror) rotateIfDurable() {
	log := &m.log
	if !log.needsRotation || log.durableCount < log.current.RecordCount {
		return
	}
	if log.needsRotation = false; log.current.RecordCount == 0 {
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
	// payloads are not stored yet, and have size bytes.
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

// flush stores the payloads. It waits until the live mirrors have them and then as long again, which leaves half of each link to other traffic.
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

// encodeSnapshotEnd lists inputs first, and then what earlier snapshots superseded.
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

// decodeSnapshotEnd returns nil unless payload is the last record of a complete snapshot.
func decodeSnapshotEnd(header segmentHeader, payload []byte) []*pb.MirrorSegment {
	end := &pb.MirrorSnapshotEnd{}
	if !header.isSnapshot || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, end) != nil {
		return nil
	}
	return end.Superseded
}

// recordSnapshotEnd takes the last stored payload of segment.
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

// hasSegment reports whether the store has the records of listed, or a snapshot in their place.
func (l *ownLog) hasSegment(listed listedSegment) bool {
	return l.getEarlier(listed.header).RecordCount >= listed.recordCount || l.isSuperseded(listed.header.incarnation, listed.recordCount)
}

// listSuperseded returns the segments that a copy with counts can delete, because this server has.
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

// deleteSuperseded needs m.earlierLock.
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

// emptyFullCopy has one mirror start again that refused the log and would have space for it without the superseded
// segments. It waits while the other mirror is being refilled. It needs m.mutex.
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
