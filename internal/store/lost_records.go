package store

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RecordSet is the key prefix of sealed records that belong to a mirrored log and are not in it. Its rows are keyed by
// incarnation and index.
type RecordSet string

const (
	// FetchedRecords came from a mirror while the server was serving. The next start replays them if the set is complete.
	FetchedRecords RecordSet = "b/record/"
	// ReturnedRecords are like FetchedRecords, but came from a node or from QuarantinedRecords.
	ReturnedRecords RecordSet = "b/returned/"
	// QuarantinedRecords are from Raft entries that are not known to be committed.
	QuarantinedRecords RecordSet = "b/quarantine/"
	// ReturnedCopies has the records that a node held for each peer. The next start adds them to the server's copies.
	ReturnedCopies OwnerSets = "b/copy/"

	// CommittedOrphans are committed records that this node had and its leader lacks. Like the next two, they belong to this
	// node alone, and so outlast a copy of the leader's store.
	CommittedOrphans RecordSet = "N/committed/"
	// UncommittedOrphans are not known to be committed. Release 0.3 kept all orphaned records here.
	UncommittedOrphans RecordSet = "N/orphan/"
	// OrphanedCopies has the orphaned records that the node held for each peer.
	OrphanedCopies OwnerSets = "N/held/"

	completeSetPrefix = "b/complete/" // RecordSet: nothing
	// Release 0.3 stored the decisions of a late replay under their indexes, and marked them before it applied the first.
	decisionPrefix    = "b/decision/"
	decisionCommitKey = decisionPrefix + "committed"

	// maxRunSize ends a run of readRun.
	maxRunSize = 256 << 10
)

// OwnerSets is the key prefix of one RecordSet for each peer whose log the server holds.
type OwnerSets string

// GetSet returns the set of owner.
func (o OwnerSets) GetSet(owner string) RecordSet {
	return RecordSet(append(append([]byte(o), byte(len(owner))), owner...))
}

// ListOwners returns the peers that have a record in sets.
func (s *Store) ListOwners(sets OwnerSets) (owners []string, err error) {
	for start, isFound := []byte(sets), true; isFound && err == nil; {
		isFound = false
		err = s.scanRows([]byte(sets), start, func(key, _ []byte) (bool, error) {
			owner := string(key[len(sets)+1:][:key[len(sets)]])
			owners, start, isFound = append(owners, owner), sets.GetSet(owner).getEndKey(), true
			return false, nil
		})
	}
	return owners, err
}

func (set RecordSet) encodeKey(incarnation []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(set), incarnation...), index)
}

func (set RecordSet) getEndKey() []byte {
	return append([]byte(set), bytes.Repeat([]byte{0xff}, len(event.Incarnation{})+8+1)...)
}

// PutRun adds the records of run to set.
func (b *Batch) PutRun(set RecordSet, run *pb.MirrorRun) {
	for offset, record := range run.Records {
		b.putRow(set.encodeKey(run.Incarnation, run.FirstIndex+uint64(offset)), record)
	}
}

// DeleteRun deletes the records of one segment from firstIndex up to but excluding endIndex.
func (b *Batch) DeleteRun(set RecordSet, incarnation []byte, firstIndex, endIndex uint64) {
	_ = b.batch.DeleteRange(set.encodeKey(incarnation, firstIndex), set.encodeKey(incarnation, endIndex), nil)
}

// DeleteSet deletes the records of set, and the mark of CompleteSet.
func (b *Batch) DeleteSet(set RecordSet) {
	_ = b.batch.DeleteRange([]byte(set), set.getEndKey(), nil)
	b.deleteRow([]byte(completeSetPrefix + set))
}

// CompleteSet marks set as having every record of its source.
func (b *Batch) CompleteSet(set RecordSet) { b.putRow([]byte(completeSetPrefix+set), nil) }

// IsSetComplete reports whether set has the mark of CompleteSet.
func (s *Store) IsSetComplete(set RecordSet) (bool, error) {
	return s.hasRow([]byte(completeSetPrefix + set))
}

// HasRecords reports whether set has a record.
func (s *Store) HasRecords(set RecordSet) (bool, error) {
	run, err := s.readRun(set, nil, 0)
	return run != nil, err
}

// RepeatPurge has this node serve the last purge request again, since deleted orphans may have had the membership records that it covered.
func (b *Batch) RepeatPurge() { b.putRow([]byte(purgeRepetitionKey), []byte(rand.Text())) }

// ListRuns yields every record of set, and ends after an error. compare, unless it is nil, orders the segments by a run with
// the first record that set has of each.
func (s *Store) ListRuns(set RecordSet, compare func(a, b *pb.MirrorRun) int) iter.Seq2[*pb.MirrorRun, error] {
	return func(yield func(*pb.MirrorRun, error) bool) {
		var firstRuns []*pb.MirrorRun
		run, err := s.readRun(set, nil, 0)
		for ; run != nil && err == nil; run, err = s.readRun(set, run.Incarnation, math.MaxUint64) {
			run.Records = [][]byte{run.Records[0]}
			firstRuns = append(firstRuns, run)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		if compare != nil {
			slices.SortStableFunc(firstRuns, compare)
		}
		for _, first := range firstRuns {
			for index := first.FirstIndex; ; index = run.FirstIndex + uint64(len(run.Records)) {
				run, err = s.readRun(set, first.Incarnation, index)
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

// readRun returns the first consecutive records of set from firstIncarnation and firstIndex on, or nil.
func (s *Store) readRun(set RecordSet, firstIncarnation []byte, firstIndex uint64) (run *pb.MirrorRun, err error) {
	size := 0
	err = s.scanRange(set.encodeKey(firstIncarnation, firstIndex), set.getEndKey(), func(key, record []byte) (bool, error) {
		incarnation, index := key[len(set):len(key)-8], binary.BigEndian.Uint64(key[len(key)-8:])
		if run == nil {
			run = &pb.MirrorRun{Incarnation: bytes.Clone(incarnation), FirstIndex: index}
		}
		if !bytes.Equal(incarnation, run.Incarnation) || index != run.FirstIndex+uint64(len(run.Records)) {
			return false, nil
		}
		run.Records, size = append(run.Records, bytes.Clone(record)), size+len(record)
		return size < maxRunSize, nil
	})
	return run, err
}

// PutOrphanedEntry keeps the log records that entry, from Overlay.TakeEntries, writes: those of the server's own log in ownSet,
// and the others in OrphanedCopies.
func (b *Batch) PutOrphanedEntry(entry []byte, ownSet RecordSet) error {
	return visitLogWrites(entry, func(kind pebble.InternalKeyKind, owner string, key, value []byte) {
		set := ownSet
		if owner != OwnLog {
			set = OrphanedCopies.GetSet(owner)
		}
		if kind == pebble.InternalKeyKindSet && key[0] == logRecordPrefix {
			b.putRow(append([]byte(set), key[2+len(owner):]...), value)
		}
	})
}

// QuarantineEntry replaces AddEntry for an entry that is not known to be committed. It applies only the changes of the logs that
// the server holds for its peers, and puts the records of its own log in QuarantinedRecords.
func (b *Batch) QuarantineEntry(entry []byte) error {
	return visitLogWrites(entry, func(kind pebble.InternalKeyKind, owner string, key, value []byte) {
		switch isSet := kind == pebble.InternalKeyKindSet; {
		case owner == OwnLog && isSet && key[0] == logRecordPrefix:
			b.putRow(append([]byte(QuarantinedRecords), key[2:]...), value)
		case owner == OwnLog:
		case isSet:
			b.putRow(key, value)
		case kind == pebble.InternalKeyKindDelete:
			b.deleteRow(key)
		default:
			_ = b.batch.DeleteRange(key, value, nil)
			b.RequestPurge()
		}
	})
}

// visitLogWrites visits those writes of entry that change a mirrored log.
func visitLogWrites(entry []byte, visit func(kind pebble.InternalKeyKind, owner string, key, value []byte)) error {
	return visitWrites(entry, func(kind pebble.InternalKeyKind, key, value []byte) {
		if key[0] == logRecordPrefix || key[0] == logSummaryPrefix {
			visit(kind, string(key[2:][:key[1]]), key, value)
		}
	})
}

// observeRow notes the record count of each log segment in the transfer.
func (i *Import) observeRow(key, value []byte) {
	if key[0] == logSummaryPrefix && len(key) > 2+int(key[1]) {
		i.recordCounts[string(key)] = binary.BigEndian.Uint64(value)
	}
}

// SaveOrphanedRecords durably keeps the log records that Install would remove. A peer's segment that the transfer lacks
// altogether may have been deleted at that peer's request, so it is kept only if isRollbackProven.
func (i *Import) SaveOrphanedRecords(isRollbackProven bool) error {
	logs, err := i.store.ListLogs()
	if err != nil {
		return err
	}
	for owner, log := range logs {
		set := CommittedOrphans
		if owner != OwnLog {
			set = OrphanedCopies.GetSet(owner)
		}
		for _, segment := range log.Segments {
			index, isInTransfer := i.recordCounts[string(encodeLogKey(logSummaryPrefix, owner, segment.Incarnation[:]))]
			for ; index < segment.RecordCount && (owner == OwnLog || isInTransfer || isRollbackProven); index++ {
				record, err := i.store.getRow(encodeLogRecordKey(owner, segment.Incarnation, index))
				if err != nil {
					return err
				}
				batch := i.store.NewBatch()
				batch.putRow(set.encodeKey(segment.Incarnation[:], index), record)
				if err := i.store.Apply(batch); err != nil {
					return err
				}
			}
		}
	}
	return i.store.Sync()
}

// CompleteInterruptedReplay passes replay the records of a late replay that release 0.3 began and did not finish, and deletes them.
func (s *Store) CompleteInterruptedReplay(replay func(payloads ...[]byte) error) error {
	var payloads [][]byte
	isCommitted := false
	err := s.scanRows([]byte(decisionPrefix), []byte(decisionPrefix), func(key, value []byte) (bool, error) {
		isCommitted, payloads = string(key) == decisionCommitKey, append(payloads, bytes.Clone(value)) // The mark sorts last, and is an empty record.
		return true, nil
	})
	if err != nil || payloads == nil {
		return err
	}
	if isCommitted {
		err = replay(payloads...)
	}
	batch := s.NewBatch()
	batch.DeleteSet(decisionPrefix)
	if err == nil {
		err = s.Apply(batch)
	}
	return cmp.Or(err, s.Sync())
}
