package mirror

import (
	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/store"
)

// maxTailSize bounds the bytes of a logTail.
const maxTailSize = 128 << 10

// logTail has the newest records of the current segment, so that a live push does not read the store.
type logTail struct {
	firstIndex uint64
	records    [][]byte
	size       int
}

func (t *logTail) appendRecord(record []byte) {
	t.records, t.size = append(t.records, record), t.size+len(record)
	for t.size > maxTailSize {
		t.size -= len(t.records[0])
		t.records[0], t.records = nil, t.records[1:]
		t.firstIndex++
	}
}

// readRecords returns the records from firstIndex up to endIndex that fit maxSize. firstIndex must be at least
// t.firstIndex.
func (t *logTail) readRecords(firstIndex, endIndex uint64, maxSize int) (records [][]byte, size int) {
	for index := firstIndex; index < min(endIndex, t.firstIndex+uint64(len(t.records))); index++ {
		record := t.records[index-t.firstIndex]
		if size+len(record) > maxSize {
			break
		}
		records, size = append(records, record), size+len(record)
	}
	return records, size
}

// readRecords is like Store.ReadLogRecords, but reads from the tail in memory where possible.
func (m *Mirror) readRecords(owner string, incarnation event.Incarnation, firstIndex, endIndex uint64, maxSize int) (records [][]byte, size int, err error) {
	m.mutex.Lock()
	if owner != store.OwnLog || incarnation != m.log.current.Incarnation || firstIndex < m.log.tail.firstIndex {
		m.mutex.Unlock()
		return m.options.Store.ReadLogRecords(owner, incarnation, firstIndex, endIndex, maxSize)
	}
	defer m.mutex.Unlock()
	records, size = m.log.tail.readRecords(firstIndex, endIndex, maxSize)
	return records, size, nil
}
