package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

const (
	// maxEntrySize starts another entry, so that a large commit does not delay the heartbeats behind it.
	maxEntrySize  = 1 << 20
	overlayDegree = 16
)

// Log replicates the writes of an Overlay. Both methods fail once this node has lost the leadership
// for which the Overlay was made.
type Log interface {
	// Commit returns when a quorum holds every batch that was applied before the call. It implies Confirm.
	Commit() error
	// Confirm returns when a quorum has confirmed the leadership after the call began.
	Confirm() error
}

// Overlay holds in memory the writes of a leader that a quorum has not committed yet. The leader reads them,
// and the database gets only committed ones, so a write that the log discards has no effect.
type Overlay struct {
	log Log

	// mutex guards the fields below.
	mutex sync.Mutex
	// rows has the latest write of each key. It takes precedence over ranges, which is the older of the two.
	rows   *btreemap.BTreeMap[[]byte, pendingRow]
	ranges deletedRanges
	// entries are the uncommitted entries in order, in Pebble's batch encoding. The first takenCount of them
	// are in the log. The first has the number releasedCount.
	entries       [][]byte
	takenCount    int
	releasedCount atomic.Uint64
}

type pendingRow struct {
	key []byte
	// value is nil for a deletion.
	value       []byte
	entryNumber uint64
}

type deletedRange struct {
	start, end  []byte
	entryNumber uint64
}

type deletedRanges []deletedRange

func (ranges deletedRanges) containsKey(key []byte) bool {
	return slices.ContainsFunc(ranges, func(r deletedRange) bool { return bytes.Compare(r.start, key) <= 0 && bytes.Compare(key, r.end) < 0 })
}

// pendingWrites is a part of an Overlay. Its rows are sorted.
type pendingWrites struct {
	rows   []pendingRow
	ranges deletedRanges
}

// NewOverlay returns a view of s whose writes go to overlay, and whose Sync and Confirm are those of log.
// The view must be closed before s, and before the next view is used.
func (s *Store) NewOverlay(log Log) (view *Store, overlay *Overlay) {
	overlay = &Overlay{log: log, rows: btreemap.New[[]byte, pendingRow](overlayDegree, bytes.Compare)}
	view = &Store{db: s.db, options: s.options, failure: s.failure, recycling: s.recycling, purges: s.purges, temporary: s.temporary, overlay: overlay}
	view.pages.store, view.pages.writerProgress.L = view, &view.pages.mutex
	return view, overlay
}

func (o *Overlay) addBatch(batch *pebble.Batch) error {
	if batch.Empty() {
		return nil
	}
	encoded := bytes.Clone(batch.Repr())
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if last := len(o.entries) - 1; last >= o.takenCount && len(o.entries[last]) < maxEntrySize {
		header, _ := batchrepr.ReadHeader(o.entries[last])
		o.entries[last] = append(o.entries[last], encoded[batchrepr.HeaderLen:]...)
		batchrepr.SetCount(o.entries[last], header.Count+batch.Count())
	} else {
		o.entries = append(o.entries, encoded)
	}
	entryNumber := o.releasedCount.Load() + uint64(len(o.entries)-1)
	for reader := batchrepr.Read(encoded); ; {
		kind, key, value, hasWrite, err := reader.Next()
		if !hasWrite {
			return err
		}
		switch kind {
		case pebble.InternalKeyKindSet:
			// An empty value is an empty slice of encoded, and not nil.
			o.rows.ReplaceOrInsert(key, pendingRow{key, value, entryNumber})
		case pebble.InternalKeyKindDelete:
			o.rows.ReplaceOrInsert(key, pendingRow{key, nil, entryNumber})
		case pebble.InternalKeyKindRangeDelete:
			for _, row := range o.listWrites(key, value).rows {
				o.rows.Delete(row.key)
			}
			o.ranges = append(o.ranges, deletedRange{key, value, entryNumber})
		default:
			return fmt.Errorf("the overlay does not support a write of kind %s", kind)
		}
	}
}

// TakeEntries returns the writes since the previous call. Each entry is a whole number of batches, for Batch.AddEntry.
func (o *Overlay) TakeEntries() [][]byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken := slices.Clone(o.entries[o.takenCount:])
	o.takenCount = len(o.entries)
	return taken
}

// ReleaseEntry forgets the oldest taken entry, which the caller has applied to the database.
func (o *Overlay) ReleaseEntry() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// addBatch has decoded the entry before.
	_ = visitWrites(o.entries[0], func(_ pebble.InternalKeyKind, key, _ []byte) {
		if _, row, isPresent := o.rows.Get(key); isPresent && row.entryNumber == o.releasedCount.Load() {
			o.rows.Delete(key)
		}
	})
	for len(o.ranges) > 0 && o.ranges[0].entryNumber == o.releasedCount.Load() {
		o.ranges = o.ranges[1:]
	}
	o.entries[0] = nil
	o.entries, o.takenCount = o.entries[1:], o.takenCount-1
	o.releasedCount.Add(1)
}

// findRow returns the value of key, which is nil if it is deleted, unless only the database can tell.
func (o *Overlay) findRow(key []byte) (value []byte, isDecided bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, row, isPresent := o.rows.Get(key)
	return row.value, isPresent || o.ranges.containsKey(key)
}

// listWrites needs o.mutex. Its result stays valid without it.
func (o *Overlay) listWrites(start, end []byte) pendingWrites {
	writes := pendingWrites{ranges: o.ranges}
	for _, row := range o.rows.Ascend(btreemap.GE(start), btreemap.LT(end)) {
		writes.rows = append(writes.rows, row)
	}
	return writes
}

// visitWrites visits each write of a batch in Pebble's encoding. value is the end of a deleted range.
func visitWrites(encoded []byte, visit func(kind pebble.InternalKeyKind, key, value []byte)) error {
	for reader := batchrepr.Read(encoded); ; {
		kind, key, value, hasWrite, err := reader.Next()
		if !hasWrite {
			return err
		}
		visit(kind, key, value)
	}
}
