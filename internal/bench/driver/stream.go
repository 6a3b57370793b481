package driver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// A stream is the records of one process, in batches. The merge time of a record is the greatest
// time in its stream so far. That is never before the observation and never after the addRecord
// call, so merging by it keeps each stream's order, and puts a request before its effects.
const (
	// A batch ends with the record that takes it to fullBatchSize, or with a watermark.
	fullBatchSize     = 256 << 10
	watermarkInterval = 100 * time.Millisecond
	// maxBatchSize leaves room for a last record that adds every membership of the largest call.
	maxBatchSize = 2 << 20
	// maxQueuedBatchCount bounds each end of a stream to about 256 MiB, or 100 s of watermarks.
	maxQueuedBatchCount = 1024
)

// recordWriter turns records into batches. It never blocks a device: a full queue fails the run.
type recordWriter struct {
	driver  *Driver
	batches chan []byte

	mutex    sync.Mutex // guards the fields below, and orders the sends on batches
	encoder  recordEncoder
	isClosed bool
}

func newRecordWriter(d *Driver) *recordWriter {
	return &recordWriter{driver: d, batches: make(chan []byte, maxQueuedBatchCount)}
}

func (w *recordWriter) addRecord(r record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	w.encoder.encodeRecord(&r)
	batch := w.encoder.batch
	if r.kind != recordWatermark && len(batch) < fullBatchSize {
		return
	}
	w.encoder.batch = make([]byte, 0, len(batch))
	select {
	case w.batches <- batch:
	default:
		w.isClosed = true
		w.driver.fail(fmt.Errorf("the checker is over %d batches of records behind", maxQueuedBatchCount))
	}
}

// writeWatermarks lets the merger pass a stream that is idle. It runs until Close.
func (w *recordWriter) writeWatermarks() {
	d := w.driver
	for runclock.Sleep(d.ctx, watermarkInterval) == nil {
		w.addRecord(record{kind: recordWatermark, at: d.Clock.GetElapsed()})
	}
}

// close discards all later records.
func (w *recordWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
}

// recordReader is the merger's end of a stream.
type recordReader struct {
	batches <-chan []byte
	decoder recordDecoder
	// head is the next record to apply, and mergeAt its merge time.
	head    record
	mergeAt time.Duration
}

// readHead blocks until the stream has another record.
func (r *recordReader) readHead(ctx context.Context) error {
	for len(r.decoder.batch) == 0 {
		select {
		case r.decoder.batch = <-r.batches:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := r.decoder.decodeRecord(&r.head)
	r.mergeAt = max(r.mergeAt, r.head.at)
	return err
}

// merger applies the streams of a split call to its checker, in the order of their merge times. The
// checker reads no clock, so the merger's lag changes no verdict and no figure.
type merger struct {
	checker *callChecker
	// readers belongs to the goroutine of mergeStreams.
	readers []*recordReader
	// All records before mergedUntil have been applied. None after stopAt will be.
	mergedUntil, stopAt atomic.Int64
}

func newMerger(checker *callChecker, streams []chan []byte) *merger {
	m := &merger{checker: checker}
	for _, batches := range streams {
		m.readers = append(m.readers, &recordReader{batches: batches, mergeAt: -never})
	}
	m.mergedUntil.Store(int64(-never))
	m.stopAt.Store(int64(never))
	return m
}

// mergeStreams returns nil at the first record after stopAt.
func (m *merger) mergeStreams(ctx context.Context) error {
	d := m.checker.call.driver
	for {
		earliest := m.readers[0]
		for _, reader := range m.readers[1:] {
			if reader.mergeAt < earliest.mergeAt {
				earliest = reader
			}
		}
		isStopped := int64(earliest.mergeAt) > m.stopAt.Load()
		if isStopped || earliest.head.kind == recordWatermark {
			m.mergedUntil.Store(int64(earliest.mergeAt))
			if isStopped {
				return nil
			}
			if d.isMeasured(earliest.mergeAt) {
				d.updateResult(func(result *Result) { result.CheckerLag.Add(d.Clock.GetElapsed() - earliest.mergeAt) })
			}
		}
		if err := m.checker.validateSubject(&earliest.head); err != nil {
			return err
		}
		m.checker.addRecord(earliest.head)
		if err := earliest.readHead(ctx); err != nil {
			return err
		}
	}
}

// waitUntilMerged blocks until every record up to at has been applied.
func (m *merger) waitUntilMerged(ctx context.Context, at time.Duration) error {
	for m.mergedUntil.Load() <= int64(at) {
		if err := runclock.Sleep(ctx, watermarkInterval/10); err != nil {
			return err
		}
	}
	return nil
}
