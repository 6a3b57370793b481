package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// getSequenceNumber returns a lower bound of the number of the next write to db. It is exact if db has no other snapshot.
func getSequenceNumber(db *pebble.DB) uint64 {
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	return uint64(db.Metrics().Snapshots.EarliestSeqNum)
}

// verifyLogs checks that the checkpoint in directory opens, and has every write below sequenceNumber. Pebble takes damage near
// the end of a write-ahead log for the end of that log.
func verifyLogs(options Options, directory string, sequenceNumber uint64) error {
	db, err := pebble.Open(directory, &pebble.Options{FS: options.FS, Logger: pebbleLogger{options.Logger}, ReadOnly: true, CacheSize: blockCacheSize})
	if err != nil {
		return err
	}
	if actual := getSequenceNumber(db); actual < sequenceNumber {
		err = fmt.Errorf("the write-ahead log lacks its last %d writes", sequenceNumber-actual)
	}
	return errors.Join(err, db.Close())
}

// verifyTables checks every block of the tables in directory. Opening a database reads none of them.
func verifyTables(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			if err := verifyTable(fileSystem, fileSystem.PathJoin(directory, name)); err != nil {
				return fmt.Errorf("table %s of the database is damaged or unreadable: %w", name, err)
			}
		}
	}
	return nil
}

func verifyTable(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
