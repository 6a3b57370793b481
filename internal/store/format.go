package store

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// FormatVersion is the layout of keys and values that this build writes.
	FormatVersion = 6
	// oldestFormatVersion is the first that Migrate converts.
	oldestFormatVersion = 3
)

// ErrUnsupportedFormat means that the store has another format version. Its rows are unchanged.
var ErrUnsupportedFormat = errors.New("the store has an unsupported format")

// Keys with the prefix 'v' describe the store itself.
const (
	formatVersionKey = "v/format"
	needsRestoreKey  = "v/needs-restore"
	// barrierKey is never present. Its deletion is a write that changes nothing.
	barrierKey = "v/barrier"
)

// checkFormat refuses a format that Migrate cannot convert. A database without a version is new, or crashed before its
// first sync, so it is marked as needing a restore.
func (s *Store) checkFormat() error {
	value, isPresent, err := s.readMetadata(formatVersionKey)
	if err != nil {
		return err
	}
	if !isPresent {
		return s.writeFormat(true)
	}
	version, err := strconv.Atoi(string(value))
	if err != nil {
		return fmt.Errorf("format version %.40q is not a number", value)
	}
	switch {
	case version > FormatVersion:
		return fmt.Errorf("%w: a newer version of rollcall wrote format version %d, and this build reads up to %d", ErrUnsupportedFormat, version, FormatVersion)
	case version < oldestFormatVersion:
		return fmt.Errorf("%w: a development build wrote format version %d, and this build reads from %d; start the first release on it once to migrate it", ErrUnsupportedFormat, version, oldestFormatVersion)
	}
	return nil
}

func (s *Store) writeFormat(needsRestore bool) error {
	b := s.NewBatch()
	_ = b.batch.Set([]byte(formatVersionKey), []byte(strconv.Itoa(FormatVersion)), nil)
	if needsRestore {
		_ = b.batch.Set([]byte(needsRestoreKey), nil, nil)
	}
	return s.applyAndSync(b)
}

// RequireRestore marks the database as one that may lack acknowledged writes. It sets NeedsRestore, and records the
// loss in the server's own log.
func (b *Batch) RequireRestore() {
	b.putRow([]byte(needsRestoreKey), nil)
	b.SetLogComplete(OwnLog, false)
}

// NeedsRestore reports whether the database replaces a lost one or is known to be old, and FinishRestore has not run.
func (s *Store) NeedsRestore() (bool, error) {
	_, isPresent, err := s.readMetadata(needsRestoreKey)
	return isPresent, err
}

// FinishRestore durably clears NeedsRestore, behind every batch applied so far.
func (s *Store) FinishRestore() error {
	b := s.NewBatch()
	_ = b.batch.Delete([]byte(needsRestoreKey), nil)
	return s.applyAndSync(b)
}

func (s *Store) applyAndSync(batch *Batch) error {
	if err := s.Apply(batch); err != nil {
		return err
	}
	return s.Sync()
}

func (s *Store) readMetadata(key string) (value []byte, isPresent bool, err error) {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, s.recordReadError(fmt.Errorf("read %s: %w", key, err))
	}
	defer closer.Close()
	return bytes.Clone(value), true, nil
}
