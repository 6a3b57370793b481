package store

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/rollcall/rollcall/internal/event"
)

// A mirrored log belongs to one server, its owner, and has one segment for each of the owner's
// incarnations. The store holds the server's own log and those of the peers that it mirrors:
//
//	'm' len(owner) owner                     present if the copy is complete: its directory version and a byte if it is unproven, or nothing
//	'm' len(owner) owner incarnation         the segment's record count and size
//	'n' len(owner) owner incarnation index   a sealed record
const (
	logSummaryPrefix = 'm'
	logRecordPrefix  = 'n'
)

// logHolderKeyPrefix is followed by a server's name. The value is ignored.
const logHolderKeyPrefix = "v/log-holder/"

// OwnLog is the owner under which a server keeps its own log.
const OwnLog = ""

// LogSegment summarises the records 0 to RecordCount-1 of one incarnation.
type LogSegment struct {
	Incarnation event.Incarnation
	RecordCount uint64
	// Size is the bytes of the records and their keys.
	Size uint64
}

// LogSummary is what the store holds of one log.
type LogSummary struct {
	Segments   []LogSegment
	IsComplete bool
	// DirectoryVersion is the argument of MarkCopyComplete, or zero.
	DirectoryVersion uint64
	// IsUnproven is set by MarkCopyUnproven, and cleared by MarkCopyComplete.
	IsUnproven bool
}

func encodeLogKey(prefix byte, owner string, suffix []byte) []byte {
	key := make([]byte, 0, 2+len(owner)+len(suffix)+8)
	return append(append(append(key, prefix, byte(len(owner))), owner...), suffix...)
}

func encodeLogRecordKey(owner string, incarnation event.Incarnation, index uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeLogKey(logRecordPrefix, owner, incarnation[:]), index)
}

// GetLogRecordSize returns what a record of recordSize bytes adds to LogSegment.Size.
func GetLogRecordSize(owner string, recordSize int) uint64 {
	return uint64(2 + len(owner) + len(event.Incarnation{}) + 8 + recordSize)
}

// GetFreeSize returns the available bytes of the store's file system, if that reports them.
func (s *Store) GetFreeSize() (size uint64, isKnown bool) {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	return usage.AvailBytes, err == nil
}

// AppendLogRecords writes records at the end of segment, and advances segment.
func (b *Batch) AppendLogRecords(owner string, segment *LogSegment, records ...[]byte) {
	for _, record := range records {
		key := encodeLogRecordKey(owner, segment.Incarnation, segment.RecordCount)
		_ = b.batch.Set(key, record, nil)
		segment.RecordCount++
		segment.Size += GetLogRecordSize(owner, len(record))
	}
	summary := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, segment.RecordCount), segment.Size)
	_ = b.batch.Set(encodeLogKey(logSummaryPrefix, owner, segment.Incarnation[:]), summary, nil)
}

// SetLogComplete sets LogSummary.IsComplete.
func (b *Batch) SetLogComplete(owner string, isComplete bool) {
	key := encodeLogKey(logSummaryPrefix, owner, nil)
	if isComplete {
		_ = b.batch.Set(key, nil, nil)
	} else {
		_ = b.batch.Delete(key, nil)
	}
}

// MarkCopyComplete sets LogSummary.IsComplete and LogSummary.DirectoryVersion.
func (b *Batch) MarkCopyComplete(owner string, directoryVersion uint64) {
	b.putRow(encodeLogKey(logSummaryPrefix, owner, nil), binary.AppendUvarint(nil, directoryVersion))
}

// MarkCopyUnproven is MarkCopyComplete that also sets LogSummary.IsUnproven.
func (b *Batch) MarkCopyUnproven(owner string, directoryVersion uint64) {
	b.putRow(encodeLogKey(logSummaryPrefix, owner, nil), append(binary.AppendUvarint(nil, directoryVersion), 1))
}

// DeleteLog deletes everything that the store holds of owner's log, and has it purged.
func (b *Batch) DeleteLog(owner string) {
	b.RequestPurge()
	afterEverySuffix := bytes.Repeat([]byte{0xff}, len(event.Incarnation{})+8+1)
	for _, prefix := range []byte{logSummaryPrefix, logRecordPrefix} {
		_ = b.batch.DeleteRange(encodeLogKey(prefix, owner, nil), encodeLogKey(prefix, owner, afterEverySuffix), nil)
	}
}

// DeleteLogSegment deletes one segment of owner's log, and has it purged.
func (b *Batch) DeleteLogSegment(owner string, incarnation event.Incarnation) {
	b.deleteRow(encodeLogKey(logSummaryPrefix, owner, incarnation[:]))
	start, end := encodeLogRecordKey(owner, incarnation, 0), encodeLogRecordKey(owner, incarnation, math.MaxUint64)
	_ = b.batch.DeleteRange(start, end, nil)
	b.purge.addRange(start, end)
	b.RequestScopedPurge()
}

// ListLogs returns the summary of every log, by owner.
func (s *Store) ListLogs() (map[string]LogSummary, error) {
	summaries, prefix := map[string]LogSummary{}, []byte{logSummaryPrefix}
	err := s.scanRows(prefix, prefix, func(key, value []byte) (bool, error) {
		ownerEnd := 2 + int(key[1])
		owner, incarnation := string(key[2:ownerEnd]), key[ownerEnd:]
		summary := summaries[owner]
		if len(incarnation) == 0 {
			version, versionSize := binary.Uvarint(value) // An empty value is zero.
			summary.IsComplete, summary.DirectoryVersion, summary.IsUnproven = true, version, len(value) > versionSize
		} else {
			summary.Segments = append(summary.Segments, LogSegment{
				Incarnation: event.Incarnation(incarnation),
				RecordCount: binary.BigEndian.Uint64(value),
				Size:        binary.BigEndian.Uint64(value[8:]),
			})
		}
		summaries[owner] = summary
		return true, nil
	})
	return summaries, err
}

// ReadLogRecords returns the records of one segment from firstIndex up to but excluding endIndex,
// and their size. It stops before a record that would take the size past maxSize.
func (s *Store) ReadLogRecords(owner string, incarnation event.Incarnation, firstIndex, endIndex uint64, maxSize int) (records [][]byte, size int, err error) {
	if firstIndex >= endIndex {
		return nil, 0, nil
	}
	start, end := encodeLogRecordKey(owner, incarnation, firstIndex), encodeLogRecordKey(owner, incarnation, endIndex)
	err = s.scanRange(start, end, func(_, record []byte) (bool, error) {
		if size+len(record) > maxSize {
			return false, nil
		}
		records, size = append(records, bytes.Clone(record)), size+len(record)
		return true, nil
	})
	return records, size, err
}

// SetLogHolder records whether the files of a peer may have records of this server's log.
func (b *Batch) SetLogHolder(serverName string, isHolder bool) {
	b.setFlag([]byte(logHolderKeyPrefix+serverName), isHolder)
}

// ListLogHolders returns the servers that SetLogHolder has marked, sorted.
func (s *Store) ListLogHolders() ([]string, error) { return s.listKeySuffixes(logHolderKeyPrefix) }
