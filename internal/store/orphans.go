package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// An orphaned record is a record of the own log that this node had and its leader lacks. It belongs to this node
// alone, so it outlasts a copy of the leader's store.
const orphanPrefix = "N/orphan/" // incarnation, index: a sealed record

// orphanPageSize ends a run of readRun.
const orphanPageSize = 256 << 10

var ownSummaryPrefix = encodeLogKey(logSummaryPrefix, OwnLog, nil)

func encodeRunKey(prefix string, incarnation []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(prefix), incarnation...), index)
}

func encodeOrphanKey(incarnation []byte, index uint64) []byte {
	return encodeRunKey(orphanPrefix, incarnation, index)
}

// PutOrphanedEntry keeps the own log's records that an entry from Overlay.TakeEntries writes.
func (b *Batch) PutOrphanedEntry(entry []byte) error {
	prefix := encodeLogKey(logRecordPrefix, OwnLog, nil)
	for reader := batchrepr.Read(entry); ; {
		kind, key, value, hasWrite, err := reader.Next()
		if !hasWrite {
			return err
		}
		if suffix, isRecord := bytes.CutPrefix(key, prefix); isRecord && kind == pebble.InternalKeyKindSet {
			b.putRow(append([]byte(orphanPrefix), suffix...), value)
		}
	}
}

// observeRow notes the record count of each segment of the own log in the transfer.
func (i *Import) observeRow(key, value []byte) {
	if incarnation, isOwn := bytes.CutPrefix(key, ownSummaryPrefix); isOwn && len(value) >= 8 {
		i.recordCounts[string(incarnation)] = binary.BigEndian.Uint64(value)
	}
}

// SaveOrphanedRecords durably keeps the own log's records that Install would remove.
func (i *Import) SaveOrphanedRecords() error {
	logs, err := i.store.ListLogs()
	if err != nil {
		return err
	}
	for _, segment := range logs[OwnLog].Segments {
		for index := i.recordCounts[string(segment.Incarnation[:])]; index < segment.RecordCount; index++ {
			record, err := i.store.getRow(encodeLogRecordKey(OwnLog, segment.Incarnation, index))
			if err != nil {
				return err
			}
			batch := i.store.NewBatch()
			batch.putRow(encodeOrphanKey(segment.Incarnation[:], index), record)
			if err := i.store.Apply(batch); err != nil {
				return err
			}
		}
	}
	return i.store.Sync()
}

// ReadOrphanedRun returns the first consecutive orphaned records, or nil if there are none.
func (s *Store) ReadOrphanedRun() (*pb.MirrorRun, error) { return s.readRun(orphanPrefix, nil, 0) }

// ListOrphanedRuns yields every orphaned record, and ends after an error. compare orders the segments by a run with the
// first orphaned record of each.
func (s *Store) ListOrphanedRuns(compare func(a, b *pb.MirrorRun) int) iter.Seq2[*pb.MirrorRun, error] {
	return func(yield func(*pb.MirrorRun, error) bool) {
		var firstRuns []*pb.MirrorRun
		run, err := s.ReadOrphanedRun()
		for ; run != nil && err == nil; run, err = s.readRun(orphanPrefix, run.Incarnation, math.MaxUint64) {
			run.Records = [][]byte{run.Records[0]}
			firstRuns = append(firstRuns, run)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		slices.SortStableFunc(firstRuns, compare)
		for _, first := range firstRuns {
			for index := first.FirstIndex; ; index = run.FirstIndex + uint64(len(run.Records)) {
				run, err = s.readRun(orphanPrefix, first.Incarnation, index)
				if err == nil && !bytes.Equal(run.GetIncarnation(), first.Incarnation) {
					break
				}
				if !yield(run, err) || err != nil {
					return
				}
			}
		}
	}
}

// readRun returns the first consecutive records with prefix from firstIncarnation and firstIndex on, or nil.
func (s *Store) readRun(prefix string, firstIncarnation []byte, firstIndex uint64) (run *pb.MirrorRun, err error) {
	size := 0
	err = s.scanRows([]byte(prefix), encodeRunKey(prefix, firstIncarnation, firstIndex), func(key, record []byte) (bool, error) {
		incarnation, index := key[len(prefix):][:len(event.Incarnation{})], binary.BigEndian.Uint64(key[len(key)-8:])
		if run == nil {
			run = &pb.MirrorRun{Incarnation: bytes.Clone(incarnation), FirstIndex: index}
		}
		if !bytes.Equal(incarnation, run.Incarnation) || index != run.FirstIndex+uint64(len(run.Records)) {
			return false, nil
		}
		run.Records, size = append(run.Records, bytes.Clone(record)), size+len(record)
		return size < orphanPageSize, nil
	})
	return run, err
}

// DeleteOrphanedRun deletes a result of ReadOrphanedRun. It repeats the last purge, whose stays the records may have.
func (b *Batch) DeleteOrphanedRun(run *pb.MirrorRun) {
	b.putRow([]byte(purgeRepetitionKey), []byte(rand.Text()))
	_ = b.batch.DeleteRange(encodeOrphanKey(run.Incarnation, run.FirstIndex), encodeOrphanKey(run.Incarnation, run.FirstIndex+uint64(len(run.Records))), nil)
}
