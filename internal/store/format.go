package store

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
)

const (
	// FormatVersion is the layout of keys and values that this build writes.
	FormatVersion = 7
	// oldestFormatVersion is the first that Migrate converts.
	oldestFormatVersion = 3
)

// ErrUnsupportedFormat means that the store has another format version. Its rows are unchanged.
var ErrUnsupportedFormat = errors.New("the store has an unsupported format")

var errNoFormat = errors.New("the store has no format version")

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
	switch version, err := s.ReadFormatVersion(); {
	case errors.Is(err, errNoFormat):
		return s.writeFormat(true)
	case err != nil:
		return err
	case version > FormatVersion:
		return fmt.Errorf("%w: a newer version of rollcall wrote format version %d, and this build reads up to %d", ErrUnsupportedFormat, version, FormatVersion)
	case version < oldestFormatVersion:
		return fmt.Errorf("%w: a development build wrote format version %d, and this build reads from %d; start the first release on it once to migrate it", ErrUnsupportedFormat, version, oldestFormatVersion)
	}
	return nil
}

// ReadFormatVersion returns FormatVersion from the first batch of Migrate on. Until then an earlier release can open the store.
func (s *Store) ReadFormatVersion() (int, error) {
	value, err := s.getRow([]byte(formatVersionKey))
	if value == nil {
		return 0, cmp.Or(err, errNoFormat)
	}
	version, err := strconv.Atoi(string(value))
	if err != nil {
		return 0, fmt.Errorf("format version %.40q is not a number", value)
	}
	return version, nil
}

func (s *Store) writeFormat(needsRestore bool) error {
	b := s.NewBatch()
	b.putRow([]byte(formatVersionKey), []byte(strconv.Itoa(FormatVersion)))
	b.setFlag([]byte(needsRestoreKey), needsRestore)
	return s.applyAndSync(b)
}

// RequireRestore marks the database as one that may lack acknowledged writes. It sets NeedsRestore, and records the
// loss in the server's own log.
func (b *Batch) RequireRestore() {
	b.putRow([]byte(needsRestoreKey), nil)
	b.SetLogComplete(OwnLog, false)
}

// NeedsRestore reports whether the database replaces a lost one or is known to be old, and FinishRestore has not run.
func (s *Store) NeedsRestore() (bool, error) { return s.hasRow([]byte(needsRestoreKey)) }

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
