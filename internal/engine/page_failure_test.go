package engine

import (
	"errors"
	"fmt"
	"path"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/paged"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// openStoreWithFullPageFile returns a store whose page writes fail with ENOSPC.
func openStoreWithFullPageFile() *store.Store {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && path.Base(operation.Path) == "graph-pages" {
			return syscall.ENOSPC
		}
		return nil
	}))
	return must(store.Open(store.Options{Directory: "data", FS: fileSystem}))
}

// loadEvictedRooms stores 100 rooms of 480 KiB of pages each, and loads them under a page cap of 0.
func loadEvictedRooms(opened *store.Store, file paged.File) (loadedCount int, err error) {
	loaded := loadEngine(opened)
	loaded.graphPages = paged.NewCache(file, 1, 0)
	for roomIndex := range 100 {
		creator := fmt.Sprintf("@creator%d:a", roomIndex)
		h, head := newControlHistoryOf(creator)
		h.appendEvent(newDistinctRemoval(creator, 0), head)
		h.storeEvents(opened)
	}
	err = loaded.loadActiveRooms()
	return len(loaded.rooms), err
}

// The events are in a second store, because reads of a failed one may or may not fail.
func TestLoadStopsWhenEvictedPagesCannotBeWritten(t *testing.T) {
	const maxLoadedCount = 75 // The two write queues hold the pages of 70 rooms.
	eventStore, pageStore := must(store.Open(store.Options{Directory: "data", FS: vfs.NewMem()})), openStoreWithFullPageFile()
	defer eventStore.Close()
	defer pageStore.Close()
	if loadedCount, err := loadEvictedRooms(eventStore, pageStore.GetPageFile()); err == nil || loadedCount > maxLoadedCount {
		t.Errorf("loadActiveRooms = %v after %d rooms, expected an error after at most %d", err, loadedCount, maxLoadedCount)
	}
}

func TestLoadStopsWithTheErrorOfAFullDisk(t *testing.T) {
	opened := openStoreWithFullPageFile()
	defer opened.Close()
	if _, err := loadEvictedRooms(opened, opened.GetPageFile()); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("loadActiveRooms = %v, expected ENOSPC", err)
	}
}

type unreadablePageFile struct{ paged.File }

func (unreadablePageFile) ReadPage(uint32, *paged.Page) error { return syscall.EIO }

func TestUnreadablePageFailsTheLoadOfALargeRoom(t *testing.T) {
	opened := must(store.Open(store.Options{Directory: "data", FS: vfs.NewMem()}))
	defer opened.Close()
	loaded := loadEngine(opened)
	loaded.graphPages = paged.NewCache(unreadablePageFile{opened.GetPageFile()}, 1, 0)
	h, head := newControlHistory()
	for index := range 33 << 20 / largeRemovalSize {
		head = h.appendEvent(newDistinctRemoval("@creator:a", index), head)
	}
	h.storeEvents(opened)
	_ = loaded.loadActiveRooms() // It fails only if the load ends within maxStartDelay.
	loaded.loaders.Wait()
	if err := loaded.CheckReady(); apierror.Encode(err).Code != pb.ErrorCode_ERROR_CODE_STORAGE_FAILED {
		t.Errorf("CheckReady = %v, expected STORAGE_FAILED", err)
	}
}
