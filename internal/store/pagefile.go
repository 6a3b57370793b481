package store

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rollcall/rollcall/internal/platform/paged"
)

// pageFileName is a name that Pebble ignores, so it is in no backup.
const pageFileName = "graph-pages"

// maxQueuedPageCount is the length of the write queue, 16 MiB, from which AwaitCapacity blocks.
const maxQueuedPageCount = 16 << 20 / paged.PageSize

// pageFile is a paged.File whose content lasts until Close. It is never synced. Writes run in the
// background, and a page stays in memory until its write has succeeded.
type pageFile struct {
	store *Store

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// file is nil until the first write. Only the writing goroutine sets it.
	file vfs.File
	// queued is newer than writing, which does not change while it is not nil.
	queued, writing map[uint32]*paged.Page
	isWriterRunning bool
	// hasWriterFailed is final. writerProgress signals it, and each replacement of queued.
	hasWriterFailed bool
	writerProgress  sync.Cond
}

// GetPageFile returns the file for the evicted pages of one paged.Cache. A failed write to it fails the store.
func (s *Store) GetPageFile() paged.File { return &s.pages }

func (f *pageFile) getPath() string {
	return f.store.options.FS.PathJoin(f.store.options.Directory, pageFileName)
}

func (f *pageFile) WritePage(slot uint32, page *paged.Page) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.queued == nil {
		f.queued = make(map[uint32]*paged.Page)
	}
	f.queued[slot] = page
	if !f.isWriterRunning && f.store.beginOperation() == nil {
		f.isWriterRunning = true
		go f.runWriter()
	}
}

func (f *pageFile) AwaitCapacity() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.queued) >= maxQueuedPageCount {
		if !f.isWriterRunning || f.hasWriterFailed {
			return f.store.GetError()
		}
		f.writerProgress.Wait()
	}
	return nil
}

func (f *pageFile) ReadPage(slot uint32, page *paged.Page) error {
	f.mutex.Lock()
	file, unwritten := f.file, f.queued[slot]
	if unwritten == nil {
		unwritten = f.writing[slot]
	}
	f.mutex.Unlock()
	if unwritten != nil {
		*page = *unwritten
		return nil
	}
	_, err := file.ReadAt(page[:], int64(slot)*paged.PageSize)
	return err
}

func (f *pageFile) runWriter() {
	defer f.store.operations.Done()
	for f.takeQueuedPages() {
		if err := f.writePages(); err != nil {
			f.store.failure.record(err)
			f.mutex.Lock()
			f.hasWriterFailed = true
			f.mutex.Unlock()
			f.writerProgress.Broadcast()
			return
		}
	}
}

// takeQueuedPages replaces writing with queued, and reports whether there is anything to write.
func (f *pageFile) takeQueuedPages() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writing, f.queued = f.queued, nil
	f.writerProgress.Broadcast()
	f.isWriterRunning = f.writing != nil
	return f.isWriterRunning
}

func (f *pageFile) writePages() error {
	if f.file == nil {
		file, err := f.store.options.FS.Create(f.getPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.mutex.Lock()
		f.file = file
		f.mutex.Unlock()
	}
	// A vfs.File may change the buffer that it is given.
	var buffer paged.Page
	for slot, page := range f.writing {
		buffer = *page
		if _, err := f.file.WriteAt(buffer[:], int64(slot)*paged.PageSize); err != nil {
			return err
		}
	}
	return nil
}

// remove deletes the file, which may be left from a crash. No writer may be running.
func (f *pageFile) remove() error {
	if f.file != nil {
		_ = f.file.Close() // The content is discarded.
	}
	if err := f.store.options.FS.Remove(f.getPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
