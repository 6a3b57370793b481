package store

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPowerLossKeepsAStoreThatWasCopiedWithoutSyncs(t *testing.T) {
	const recordSize = 100
	oldDisk, newDisk := vfs.NewMem(), vfs.NewCrashableMem()
	original, segment := openTestStore(t, oldDisk), LogSegment{}
	directory := original.options.Directory
	err := errors.Join(appendTestRecord(original, &segment, recordSize), original.db.Flush(), original.Close(), newDisk.MkdirAll(directory, 0o700))
	names, listError := oldDisk.List(directory)
	if err := errors.Join(err, listError); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		source, openError := oldDisk.Open(oldDisk.PathJoin(directory, name))
		target, createError := newDisk.Create(newDisk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		if err := errors.Join(openError, createError); err != nil {
			t.Fatal(err)
		}
		if _, err := io.Copy(target, source); errors.Join(err, source.Close(), target.Close()) != nil {
			t.Fatalf("cannot copy %s", name)
		}
	}
	moved := openTestStore(t, newDisk)
	if err := errors.Join(appendTestRecord(moved, &segment, recordSize), moved.Sync()); err != nil {
		t.Fatal(err)
	}
	if count := verifyTestRecords(t, openTestStore(t, newDisk.CrashClone(vfs.CrashCloneCfg{})), recordSize).RecordCount; count != 2 {
		t.Errorf("%d records survived, expected 2", count)
	}
}
