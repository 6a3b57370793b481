package store

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// checkpointDirectory, inside the store's directory, holds the checkpoints of running backups, and staged imports.
	checkpointDirectory = "checkpoints"
	// checksumEntry ends an archive with the SHA-256 of the names, sizes and contents before it. Tar
	// alone does not notice a cut between two entries, nor Pebble a damaged end of its log.
	checksumEntry = "ROLLCALL-BACKUP-SHA256"
	// partialRestoreMarker is a file that exists while Restore fills the directory.
	partialRestoreMarker = "PARTIAL-RESTORE"
	// lockFileName is the file of pebble.LockDirectory. Replacing it, or closing any descriptor of it, releases the lock.
	lockFileName = "LOCK"

	maxCheckpointAttemptCount = 5
)

// ErrBackupStalled is the result of a backup that a purge has aborted.
var ErrBackupStalled = fmt.Errorf("the backup was aborted, because its output blocked for %v while deleted data had to be purged", backupStallTimeout)

// ServerNameFileName is the Attachment with the name of the server. The archives of release 0.3 lack it.
const ServerNameFileName = "BACKUP-SERVER-NAME"

// Attachment is a file of a backup that is not part of the database. Restore puts it in the store's directory.
type Attachment struct {
	Name    string
	Content []byte
}

// Backup writes a consistent copy of the store to output as a tar archive, while writes continue.
// The copy has every batch that was applied before the call, and valid checksums throughout.
// A slow output does not delay Close. It delays a purge, which aborts the backup if output blocks for backupStallTimeout.
func (s *Store) Backup(output io.Writer, attachments ...Attachment) error {
	checkpoint := s.reserveDirectory()
	// The pipe lets the goroutine close and remove its files while a write to output blocks.
	reader, writer := io.Pipe()
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer reader.Close()
	archiver.Go(func() {
		defer s.releaseDirectory(checkpoint)
		writer.CloseWithError(s.writeArchive(writer, checkpoint.path, attachments))
	})
	_, err := io.Copy(abortableWriter{output, checkpoint, writer}, reader)
	return err
}

// abortableWriter sets checkpoint.abortWrite during each write to output.
type abortableWriter struct {
	output     io.Writer
	checkpoint *temporaryDirectory
	source     *io.PipeWriter
}

func (w abortableWriter) Write(data []byte) (int, error) {
	w.checkpoint.abortWrite.Store(new(func() { w.source.CloseWithError(ErrBackupStalled) }))
	defer w.checkpoint.abortWrite.Store(nil)
	return w.output.Write(data)
}

func (s *Store) writeArchive(output io.Writer, checkpoint string, attachments []Attachment) error {
	fileSystem := s.options.FS
	if err := s.createVerifiedCheckpoint(checkpoint); err != nil {
		return err
	}
	for _, attachment := range attachments {
		if err := writeFile(fileSystem, fileSystem.PathJoin(checkpoint, attachment.Name), bytes.NewReader(attachment.Content)); err != nil {
			return fmt.Errorf("attach %s: %w", attachment.Name, err)
		}
	}
	names, err := fileSystem.List(checkpoint)
	if err != nil {
		return fmt.Errorf("list the checkpoint: %w", err)
	}
	slices.Sort(names)
	archive, checksum := tar.NewWriter(output), sha256.New()
	for _, name := range names {
		if err := archiveFile(archive, checksum, fileSystem, fileSystem.PathJoin(checkpoint, name)); err != nil {
			return fmt.Errorf("archive %s: %w", name, err)
		}
	}
	if err := archive.WriteHeader(&tar.Header{Name: checksumEntry, Mode: 0o600, Size: sha256.Size}); err != nil {
		return err
	}
	if _, err := archive.Write(checksum.Sum(nil)); err != nil {
		return err
	}
	return archive.Close()
}

// createVerifiedCheckpoint tries again if the copy of the write-ahead log is damaged. Pebble copies that log while it is being
// written, so a writer that overtakes the copy leaves a gap in it.
func (s *Store) createVerifiedCheckpoint(directory string) error {
	for attemptCount := 1; ; attemptCount++ {
		sequenceNumber, err := s.createCheckpoint(directory)
		if err != nil {
			return fmt.Errorf("create a checkpoint: %w", err)
		}
		err = verifyLogs(s.options, directory, sequenceNumber)
		if err == nil {
			return verifyTables(s.options.FS, directory)
		}
		if attemptCount == maxCheckpointAttemptCount {
			return fmt.Errorf("the database is damaged or unreadable: %w", err)
		}
		if err := s.options.FS.RemoveAll(directory); err != nil {
			return err
		}
	}
}

// createCheckpoint returns the sequence number below which the checkpoint must have every write.
func (s *Store) createCheckpoint(directory string) (sequenceNumber uint64, _ error) {
	s.deferred.finishApply(s)
	if err := s.beginOperation(); err != nil {
		return 0, err
	}
	defer s.operations.Done()
	s.recycling.checkpoints.RLock()
	defer s.recycling.checkpoints.RUnlock()
	sequenceNumber = getSequenceNumber(s.db)
	err := s.db.Checkpoint(directory, pebble.WithFlushedWAL())
	return sequenceNumber, errors.Join(s.GetError(), err)
}

func archiveFile(archive *tar.Writer, checksum hash.Hash, fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header := &tar.Header{Name: fileSystem.PathBase(path), Mode: 0o600, Size: info.Size(), ModTime: info.ModTime()}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	hashHeader(checksum, header)
	_, err = io.CopyN(io.MultiWriter(archive, checksum), file, header.Size)
	return err
}

func hashHeader(checksum hash.Hash, header *tar.Header) {
	fmt.Fprintf(checksum, "%q %d\n", header.Name, header.Size)
}

// Restore unpacks an archive of Backup into options.Directory, which must be missing or empty. A
// failure leaves it empty. After a crash Open refuses the directory, and Restore accepts it again.
// It works in place, because the directory may be a mount point. Each of checks can refuse the unpacked store.
// It holds the directory's lock throughout, so it deletes nothing that another process has written meanwhile.
func Restore(options Options, input io.Reader, checks ...func(*Store) error) error {
	options = options.withDefaults()
	fileSystem, directory := options.FS, options.Directory
	if err := makeDirectory(fileSystem, directory); err != nil {
		return fmt.Errorf("create the store directory: %w", err)
	}
	// The first check keeps the lock's file out of a directory that has other content.
	if err := checkRestorable(options); err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(directory, fileSystem)
	if err != nil {
		return fmt.Errorf("cannot restore into %s, which another restore or a server may be using: %w", directory, err)
	}
	defer lock.Close()
	options.heldLock = lock
	if err := checkRestorable(options); err != nil {
		return err
	}
	marker := fileSystem.PathJoin(directory, partialRestoreMarker)
	if err := errors.Join(writeFile(fileSystem, marker, strings.NewReader("")), removeContents(options)); err != nil {
		return err
	}
	restoreError := unpackAndCheck(options, input, checks)
	if restoreError == nil {
		return errors.Join(fileSystem.Remove(marker), syncDirectory(fileSystem, directory))
	}
	restoreError = fmt.Errorf("restore the backup: %w", restoreError)
	if err := removeContents(options); err != nil {
		return errors.Join(restoreError, err)
	}
	return errors.Join(restoreError, fileSystem.Remove(marker), fileSystem.Remove(fileSystem.PathJoin(directory, lockFileName)), syncDirectory(fileSystem, directory))
}

func checkRestorable(options Options) error {
	names, err := listContents(options)
	if err == nil && len(names) > 0 && !isPartiallyRestored(options) {
		return fmt.Errorf("cannot restore into %s: the directory is not empty", options.Directory)
	}
	return err
}

func isPartiallyRestored(options Options) bool {
	_, err := options.FS.Stat(options.FS.PathJoin(options.Directory, partialRestoreMarker))
	return err == nil
}

// listContents lists the directory without the marker, the lock's file and the file system's own entry.
func listContents(options Options) ([]string, error) {
	names, err := options.FS.List(options.Directory)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == partialRestoreMarker || name == lockFileName || name == "lost+found"
	}), err
}

func removeContents(options Options) error {
	names, err := listContents(options)
	for _, name := range names {
		err = errors.Join(err, options.FS.RemoveAll(options.FS.PathJoin(options.Directory, name)))
	}
	return errors.Join(err, syncDirectory(options.FS, options.Directory))
}

// unpackAndCheck also checks that this build can open the result, and marks it as NeedsRestore, since
// it lacks the bans and leaves that followed the backup.
func unpackAndCheck(options Options, input io.Reader, checks []func(*Store) error) error {
	if err := unpackArchive(options.FS, options.Directory, tar.NewReader(input)); err != nil {
		return err
	}
	if err := syncDirectory(options.FS, options.Directory); err != nil {
		return err
	}
	if err := verifyTables(options.FS, options.Directory); err != nil {
		return err
	}
	restored, err := openStore(options)
	if err != nil {
		return err
	}
	for _, check := range checks {
		if err := check(restored); err != nil {
			return errors.Join(err, restored.Close())
		}
	}
	batch := restored.NewBatch()
	batch.RequireRestore()
	batch.DeleteNodeState()
	return errors.Join(restored.applyAndSync(batch), restored.Close())
}

func unpackArchive(fileSystem vfs.FS, directory string, archive *tar.Reader) error {
	checksum := sha256.New()
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the archive is truncated or is not a backup: it has no %s entry", checksumEntry)
		}
		if err != nil {
			return fmt.Errorf("read the archive: %w", err)
		}
		if header.Name == checksumEntry {
			expected, err := io.ReadAll(io.LimitReader(archive, sha256.Size))
			if err != nil || !slices.Equal(expected, checksum.Sum(nil)) {
				return errors.New("the archive is damaged: its checksum does not match")
			}
			return nil
		}
		if header.Typeflag != tar.TypeReg || !filepath.IsLocal(header.Name) || header.Name == "." || strings.ContainsAny(header.Name, `/\`) {
			return fmt.Errorf("archive entry %.80q is not a regular file with a plain name", header.Name)
		}
		hashHeader(checksum, header)
		if header.Name == lockFileName {
			_, err = io.Copy(checksum, archive)
		} else {
			err = writeFile(fileSystem, fileSystem.PathJoin(directory, header.Name), io.TeeReader(archive, checksum))
		}
		if err != nil {
			return fmt.Errorf("unpack %.80q: %w", header.Name, err)
		}
	}
}

func writeFile(fileSystem vfs.FS, path string, content io.Reader) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}
