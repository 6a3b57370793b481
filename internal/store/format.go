package store

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
)

// FormatVersion is the newest layout of keys and values that this build understands. Format 3 adds rooms of
// version 2, graph snapshots in chunks and backlogs. It reads every row of format 2 unchanged.
const FormatVersion = 3

// ErrNewerFormat means that a newer build wrote the store.
var ErrNewerFormat = errors.New("the store was written by a newer version of rollcall")

// Keys with the prefix 'v' describe the store itself.
const (
	formatVersionKey = "v/format"
	needsRestoreKey  = "v/needs-restore"
)

// checkFormat refuses a newer format. A database without a version is new, or crashed before its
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
		return fmt.Errorf("%w: its format version is %d, and this build reads up to %d", ErrNewerFormat, version, FormatVersion)
	case version < 2:
		return s.migrateFormat1()
	case version < FormatVersion:
		return s.writeFormat(false)
	}
	return nil
}

// migrateFormat1 adds the mark of the own log, whose absence would count as evidence of a disk loss. The
// other rows stay readable; see decodePosition.
func (s *Store) migrateFormat1() error {
	needsRestore, err := s.NeedsRestore()
	if err != nil {
		return err
	}
	b := s.NewBatch()
	b.SetLogComplete(OwnLog, !needsRestore)
	if err := s.Apply(b); err != nil {
		return err
	}
	return s.writeFormat(false)
}

func (s *Store) writeFormat(needsRestore bool) error {
	b := s.NewBatch()
	_ = b.batch.Set([]byte(formatVersionKey), []byte(strconv.Itoa(FormatVersion)), nil)
	if needsRestore {
		_ = b.batch.Set([]byte(needsRestoreKey), nil, nil)
	}
	return s.applyAndSync(b)
}

// NeedsRestore reports whether the database replaces a lost one and FinishRestore has not run.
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
		return nil, false, fmt.Errorf("read %s: %w", key, err)
	}
	defer closer.Close()
	return bytes.Clone(value), true, nil
}
