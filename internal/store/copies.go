package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/birthtime"
)

// IdentityFileName is a file whose content is its own birth time. No program can set that time, so a copy of the
// file differs from its content.
const IdentityFileName = "IDENTITY"

// stoppedKey is present from MarkStopped until the next DetectCopy. Its value is the result of digestOwnLog, because
// a run of release 0.2 may have added records and left the key.
const stoppedKey = "v/stopped"

// MarkStopped records that the server's run has ended, so that the store has all its records. Close must follow.
func (s *Store) MarkStopped() error {
	digest, err := s.digestOwnLog()
	if err != nil {
		return err
	}
	batch := s.NewBatch()
	batch.putRow([]byte(stoppedKey), digest)
	return s.Apply(batch)
}

// digestOwnLog returns a hash that changes with each record of the server's own log.
func (s *Store) digestOwnLog() ([]byte, error) {
	logs, err := s.ListLogs()
	hash := sha256.New()
	for _, segment := range logs[OwnLog].Segments {
		hash.Write(binary.BigEndian.AppendUint64(segment.Incarnation[:], segment.RecordCount))
	}
	return hash.Sum(nil), err
}

// DetectCopy reports whether the store's files have been copied since the last call, and must precede each run. The
// original may have gone on and acknowledged writes, so a copy durably gets NeedsRestore. It counts as a loss of
// records too, unless it was taken after MarkStopped: a later run of the original then has a segment of its own on
// the mirrors. DetectCopy cannot detect a snapshot of a block device or a file system, nor anything on a file
// system without birth times.
func (s *Store) DetectCopy() (isCopy bool, err error) {
	stoppedDigest, err := s.getRow([]byte(stoppedKey))
	if err != nil {
		return false, err
	}
	digest, err := s.digestOwnLog()
	if err != nil {
		return false, err
	}
	return s.checkIdentity(func(isCopy bool) error {
		if !isCopy && stoppedDigest == nil {
			return nil
		}
		batch := s.NewBatch()
		batch.deleteRow([]byte(stoppedKey))
		if isCopy && !bytes.Equal(stoppedDigest, digest) {
			batch.RequireRestore()
		} else if isCopy {
			batch.putRow([]byte(needsRestoreKey), nil)
		}
		return s.applyAndSync(batch)
	})
}

// DetectNodeCopy is DetectCopy for one of several nodes, which must not write shared rows alone. It marks only this
// node, because the others may have everything that the copy lacks.
func (s *Store) DetectNodeCopy() (isCopy bool, err error) {
	return s.checkIdentity(func(isCopy bool) error {
		if !isCopy {
			return nil
		}
		return s.MarkNodeCopy()
	})
}

// MarkNodeCopy durably sets the mark of DetectNodeCopy.
func (s *Store) MarkNodeCopy() error {
	batch := s.NewBatch()
	batch.putRow([]byte(nodeCopyKey), nil)
	return s.applyAndSync(batch)
}

// HasNodeCopyMark reports whether the node has the mark of DetectNodeCopy.
func (s *Store) HasNodeCopyMark() (bool, error) { return s.hasRow([]byte(nodeCopyKey)) }

// RestoreNodeCopy durably sets NeedsRestore if the node has the mark of DetectNodeCopy. s is the store of a leader that
// no verified majority has elected.
func (s *Store) RestoreNodeCopy() error {
	if hasMark, err := s.HasNodeCopyMark(); !hasMark {
		return err
	}
	batch := s.NewBatch()
	batch.putRow([]byte(needsRestoreKey), nil)
	return s.applyAndSync(batch)
}

// ClearNodeCopy removes the mark of DetectNodeCopy, once the node has every acknowledged write.
func (s *Store) ClearNodeCopy() error {
	if hasMark, err := s.HasNodeCopyMark(); !hasMark {
		return err
	}
	batch := s.NewBatch()
	batch.deleteRow([]byte(nodeCopyKey))
	return s.Apply(batch)
}

// checkIdentity passes its result to recordResult, and only then makes the files an original.
func (s *Store) checkIdentity(recordResult func(isCopy bool) error) (isCopy bool, err error) {
	path := s.options.FS.PathJoin(s.options.Directory, IdentityFileName)
	recorded, actual, err := readIdentity(s.options.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read %s: %w", path, err)
	}
	isOriginal := err == nil && recorded == actual
	isCopy = !isOriginal && recorded != "" && actual != ""
	if err := recordResult(isCopy); err != nil {
		return false, fmt.Errorf("record the start of the store: %w", err)
	}
	if isOriginal {
		return false, nil
	}
	if err := writeIdentity(s.options.FS, path); err != nil {
		return false, fmt.Errorf("write %s: %w", path, err)
	}
	return isCopy, nil
}

func readIdentity(files vfs.FS, path string) (recorded, actual string, err error) {
	file, err := files.Open(path)
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return string(content), formatBirthTime(file), err
}

// writeIdentity replaces the file atomically. A crash can leave the previous file, which only repeats the detection.
func writeIdentity(files vfs.FS, path string) error {
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, formatBirthTime(file))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return files.Rename(path+".new", path)
}

// formatBirthTime returns "" if the time is unknown.
func formatBirthTime(file vfs.File) string {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		if bornAt, isKnown := birthtime.Read(descriptor); isKnown {
			return strconv.FormatInt(bornAt.UnixNano(), 10)
		}
	}
	return ""
}
