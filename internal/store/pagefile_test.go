package store

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

// interceptPageWrites returns a file system that calls intercept before each write to the page file.
func interceptPageWrites(intercept func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && path.Base(operation.Path) == pageFileName {
			return intercept()
		}
		return nil
	}))
}

func expectPage(t *testing.T, file paged.File, slot uint32, expected paged.Page) {
	t.Helper()
	var actual paged.Page
	if requireNoError(t, file.ReadPage(slot, &actual)); actual != expected {
		t.Fatalf("slot %d starts with %d, expected %d", slot, actual[0], expected[0])
	}
}

func TestPageReadsReturnTheLatestWriteWhileTheDiskBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		permits := make(chan struct{})
		file := openTestStore(t, interceptPageWrites(func() error { <-permits; return nil })).GetPageFile()
		file.WritePage(3, &paged.Page{1})
		synctest.Wait()
		expectPage(t, file, 3, paged.Page{1})
		file.WritePage(3, &paged.Page{2})
		for range 2 {
			expectPage(t, file, 3, paged.Page{2})
			permits <- struct{}{}
			synctest.Wait()
		}
		expectPage(t, file, 3, paged.Page{2})
		if pages := file.(*pageFile); pages.queued != nil || pages.writing != nil {
			t.Error("a written page is still in memory")
		}
	})
}

func TestFailedPageWriteFailsTheStoreAndLosesNoPage(t *testing.T) {
	s := openTestStore(t, interceptPageWrites(func() error { return syscall.ENOSPC }))
	s.GetPageFile().WritePage(0, &paged.Page{1})
	<-s.Failed()
	s.GetPageFile().WritePage(1, &paged.Page{2})
	expectPage(t, s.GetPageFile(), 0, paged.Page{1})
	expectPage(t, s.GetPageFile(), 1, paged.Page{2})
	if err := s.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Close = %v, expected ENOSPC", err)
	}
}

func TestAwaitCapacityBlocksUntilTheWriterProgressesOrFails(t *testing.T) {
	for _, writeErr := range []error{nil, syscall.ENOSPC} {
		synctest.Test(t, func(t *testing.T) {
			unblocked := make(chan struct{})
			s := openTestStore(t, interceptPageWrites(func() error { <-unblocked; return writeErr }))
			file, page := s.GetPageFile(), &paged.Page{1}
			file.WritePage(maxQueuedPageCount, page)
			synctest.Wait()
			for slot := range uint32(maxQueuedPageCount) {
				requireNoError(t, file.AwaitCapacity())
				file.WritePage(slot, page)
			}
			var hasReturned atomic.Bool
			go func() {
				if err := file.AwaitCapacity(); !errors.Is(err, writeErr) {
					t.Errorf("AwaitCapacity = %v, expected %v", err, writeErr)
				}
				hasReturned.Store(true)
			}()
			if synctest.Wait(); hasReturned.Load() {
				t.Error("AwaitCapacity returned with a full queue")
			}
			close(unblocked)
			if synctest.Wait(); !hasReturned.Load() {
				t.Errorf("AwaitCapacity still blocks after a write with error %v", writeErr)
			}
			if err := s.Close(); !errors.Is(err, writeErr) {
				t.Errorf("Close = %v, expected %v", err, writeErr)
			}
		})
	}
}

func TestPageFileIsRemovedByOpenAndClose(t *testing.T) {
	fileSystem, filePath := vfs.NewMem(), path.Join(testDirectory, pageFileName)
	expectNoFile := func(operation string) {
		if _, err := fileSystem.Stat(filePath); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat after %s = %v, expected ErrNotExist", operation, err)
		}
	}
	requireNoError(t, makeDirectory(fileSystem, testDirectory))
	requireNoError(t, writeFile(fileSystem, filePath, strings.NewReader("from before a crash")))
	s := openTestStore(t, fileSystem)
	expectNoFile("Open")
	s.GetPageFile().WritePage(0, &paged.Page{1})
	requireNoError(t, s.Close())
	expectNoFile("Close")
}
