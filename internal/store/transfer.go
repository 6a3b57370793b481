package store

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A transfer copies the shared rows from one node to another. It is a sequence of keys and values in key order,
// each behind its size as a varint, and ends with an empty key.
const (
	transferBufferSize = 256 << 10
	maxFieldSize       = 256 << 20
	// maxImportedTableSize bounds the work of the first compaction of each imported table.
	maxImportedTableSize = 32 << 20
)

// Export is the shared rows at one instant. It must be closed before its store.
type Export struct {
	store    *Store
	iterator *pebble.Iterator
}

// StartExport returns the shared rows as they are now.
func (s *Store) StartExport() (*Export, error) {
	iterator, _, err := s.openRange([]byte(sharedStart), []byte(sharedEnd), nil)
	return &Export{s, iterator.Iterator}, err
}

// WriteRows writes the input of StageImport.
func (e *Export) WriteRows(output io.Writer) error {
	buffered := bufio.NewWriterSize(output, transferBufferSize)
	for isValid := e.iterator.First(); isValid; isValid = e.iterator.Next() {
		value, err := e.iterator.ValueAndErr()
		if e.store.recordReadError(err) == nil {
			err = errors.Join(writeField(buffered, e.iterator.Key()), writeField(buffered, value))
		}
		if err != nil {
			return err
		}
	}
	if err := e.iterator.Error(); err != nil {
		return e.store.recordReadError(err)
	}
	return errors.Join(writeField(buffered, nil), buffered.Flush())
}

// Close releases the rows.
func (e *Export) Close() { _ = e.iterator.Close() } // WriteRows returns the same error.

func writeField(output *bufio.Writer, field []byte) error {
	_, _ = output.Write(binary.AppendUvarint(output.AvailableBuffer(), uint64(len(field)))) // The error persists.
	_, err := output.Write(field)
	return err
}

func readField(input *bufio.Reader, buffer *bytes.Buffer) ([]byte, error) {
	size, err := binary.ReadUvarint(input)
	if err == nil && size > maxFieldSize {
		return nil, fmt.Errorf("a field has %d bytes, limit is %d", size, maxFieldSize)
	}
	buffer.Reset()
	if err == nil {
		_, err = io.CopyN(buffer, input, int64(size))
	}
	return buffer.Bytes(), err
}

// Import is a complete transfer on disk, which has no effect until Install.
type Import struct {
	store     *Store
	directory *temporaryDirectory
	paths     []string
	// recordCounts has the length of each log segment, by the key of its summary.
	recordCounts map[string]uint64
}

// StageImport reads the output of Export.WriteRows. The caller must Discard the result, after Install too.
func (s *Store) StageImport(input *bufio.Reader) (*Import, error) {
	fileSystem := s.options.FS
	staged := &Import{store: s, directory: s.reserveDirectory(), recordCounts: map[string]uint64{}}
	err := fileSystem.MkdirAll(staged.directory.path, 0o700)
	if err == nil {
		err = staged.readRows(input)
	}
	if err != nil {
		staged.Discard()
		return nil, fmt.Errorf("receive the store: %w", err)
	}
	return staged, nil
}

func (i *Import) readRows(input *bufio.Reader) (err error) {
	var table *sstable.Writer
	defer func() {
		if table != nil {
			err = errors.Join(err, table.Close())
		}
	}()
	var keyBuffer, valueBuffer bytes.Buffer
	var previousKey []byte
	for {
		key, err := readField(input, &keyBuffer)
		if err != nil || len(key) == 0 {
			return err
		}
		if string(key) < sharedStart || string(key) >= sharedEnd || bytes.Compare(key, previousKey) <= 0 {
			return fmt.Errorf("key %.40x is not a shared row that follows key %.40x", key, previousKey)
		}
		previousKey = append(previousKey[:0], key...)
		value, err := readField(input, &valueBuffer)
		if err == nil && table == nil {
			table, err = i.createTable()
		}
		if err == nil {
			i.observeRow(key, value)
			err = table.Set(key, value)
		}
		if err == nil && table.Raw().EstimatedSize() >= maxImportedTableSize {
			table, err = nil, table.Close()
		}
		if err != nil {
			return err
		}
	}
}

func (i *Import) createTable() (*sstable.Writer, error) {
	fileSystem := i.store.options.FS
	path := fileSystem.PathJoin(i.directory.path, fmt.Sprintf("%d.sst", len(i.paths)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	i.paths = append(i.paths, path)
	options := sstable.WriterOptions{TableFormat: i.store.db.TableFormat(), FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey)}
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// Install replaces all shared rows, atomically and durably.
func (i *Import) Install() error {
	return i.store.runWrite(func() error {
		shared := pebble.KeyRange{Start: []byte(sharedStart), End: []byte(sharedEnd)}
		_, err := i.store.db.IngestAndExcise(context.Background(), i.paths, nil, nil, shared)
		i.store.watch.Load().markUnknown()
		return err
	})
}

// Discard removes the files of the transfer.
func (i *Import) Discard() { i.store.releaseDirectory(i.directory) }
