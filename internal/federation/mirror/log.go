package mirror

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/marker"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// recordCounts is how many records of each segment a copy of the log has.
type recordCounts map[event.Incarnation]uint64

type ownSegment struct {
	header segmentHeader
	stored store.LogSegment
	// hasEnd is set for a complete snapshot.
	hasEnd bool
}

// ownLog describes this server's log in the store.
type ownLog struct {
	// earlier has every segment except current, in replay order. Each change increments earlierVersion.
	earlier        []*ownSegment
	earlierVersion int
	// current is empty until the first Append.
	current store.LogSegment
	sealer  sealer
	tail    logTail
	// durableCount is how many records of current are synced, and so may be sent.
	durableCount  uint64
	currentHeader segmentHeader
	// baseIndex counts the records of this run's closed segments. The indexes of Append continue from it.
	baseIndex uint64
	// depthGap is the depths that the next segment skips.
	depthGap uint64
	// needsRotation closes current as soon as all its records are durable.
	needsRotation bool
	// superseded has the segments that complete snapshots replace, with their record counts.
	superseded recordCounts
}

func (m *Mirror) loadOwnLog(summary store.LogSummary) error {
	m.log.current.Incarnation, m.log.sealer = m.options.Incarnation, m.newSealer(m.options.Incarnation)
	m.log.superseded = recordCounts{}
	for _, stored := range summary.Segments {
		if stored.Incarnation == m.options.Incarnation {
			return fmt.Errorf("incarnation %x has been used before", stored.Incarnation)
		}
		record, err := m.readHeader(store.OwnLog, stored.Incarnation)
		if err != nil {
			return err
		}
		header, err := m.openHeader(stored.Incarnation, record)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrOtherServer, err)
		}
		segment := &ownSegment{header: header, stored: stored}
		if err := m.loadSnapshotEnd(segment); err != nil {
			return err
		}
		m.log.insertEarlier(segment)
	}
	return nil
}

func (m *Mirror) readHeader(owner string, incarnation event.Incarnation) ([]byte, error) {
	records, _, err := m.options.Store.ReadLogRecords(owner, incarnation, 0, 1, maxHeaderSize)
	if len(records) == 0 {
		return nil, errors.Join(fmt.Errorf("segment %x has no header", incarnation), err)
	}
	return records[0], err
}

func (l *ownLog) searchEarlier(header segmentHeader) (index int, isPresent bool) {
	return slices.BinarySearchFunc(l.earlier, header, func(segment *ownSegment, header segmentHeader) int { return segment.header.compare(header) })
}

// insertEarlier adds segment, or replaces the one that has its header.
func (l *ownLog) insertEarlier(segment *ownSegment) {
	if index, isPresent := l.searchEarlier(segment.header); isPresent {
		l.earlier[index] = segment
	} else {
		l.earlier = slices.Insert(l.earlier, index, segment)
	}
	l.earlierVersion++
}

// getEarlier returns what the store has of the segment with header, which may be nothing.
func (l *ownLog) getEarlier(header segmentHeader) store.LogSegment {
	if index, isPresent := l.searchEarlier(header); isPresent {
		return l.earlier[index].stored
	}
	return store.LogSegment{Incarnation: header.incarnation}
}

// listMissing returns the sendable records that a copy with counts lacks, in replay order.
func (l *ownLog) listMissing(counts recordCounts, includesEarlier bool) []recordRange {
	var missing []recordRange
	add := func(incarnation event.Incarnation, recordCount uint64) {
		if counts[incarnation] < recordCount {
			missing = append(missing, recordRange{incarnation, counts[incarnation], recordCount})
		}
	}
	if includesEarlier {
		for _, segment := range l.earlier {
			add(segment.stored.Incarnation, segment.stored.RecordCount)
		}
	}
	add(l.current.Incarnation, l.durableCount)
	return missing
}

func (l *ownLog) countMissing(counts recordCounts) uint64 {
	return countRecords(l.listMissing(counts, true))
}

// Append adds payload to the log as part of batch, and returns its index, which is positive. Calls must be serial,
// and their batches must be applied in the same order. The first call orders the new segment after every segment
// known by then, so it should come after WaitRecovered. A payload larger than MaxPayloadSize is never mirrored,
// and neither is any after it.
func (m *Mirror) Append(batch *store.Batch, payload []byte) (index uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	log := &m.log
	if log.current.RecordCount == 0 {
		header := &pb.MirrorSegmentHeader{Depth: log.getNextDepth(), StartedAtUnixUs: m.options.Clock.WallTime().UnixMicro()}
		if len(log.earlier) > 0 {
			predecessor := log.earlier[len(log.earlier)-1].header
			header.Predecessor = predecessor.incarnation[:]
		}
		log.appendRecord(batch, wire.Encode(header))
		for _, record := range encodeAccountOwners(m.options.GetAccountOwners()) {
			log.appendRecord(batch, record)
		}
		log.currentHeader, log.depthGap = newSegmentHeader(log.current.Incarnation, header), 0
	}
	if len(payload) > maxProbeSize {
		log.appendRecord(batch, nil)
	}
	return log.baseIndex + log.appendRecord(batch, payload)
}

func (l *ownLog) appendRecord(batch *store.Batch, payload []byte) (index uint64) {
	index = l.current.RecordCount
	record := l.sealer.seal(index, payload)
	batch.AppendLogRecords(store.OwnLog, &l.current, record)
	l.tail.appendRecord(record)
	return index
}

// MarkDurable says that the records up to index are synced, so that they may be sent. It must precede their effects.
func (m *Mirror) MarkDurable(index uint64) {
	m.mutex.Lock()
	if index >= m.log.baseIndex {
		m.log.durableCount = max(m.log.durableCount, min(index+1-m.log.baseIndex, m.log.current.RecordCount))
	}
	position := marker.Position{Segment: m.log.current.Incarnation, Index: m.log.durableCount}
	m.rotateIfDurable()
	m.mutex.Unlock()
	if position.Index > 0 && m.isRecovered() {
		logMarkerError(m.options.Logger, m.options.Marker.SetPosition(position))
	}
}
