package directory

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
)

// Holder holds a server's current Directory. It is safe for concurrent use.
type Holder struct {
	current atomic.Pointer[Directory]
	persist func(content []byte) error
	// persistRetained, if set, stores the ListRetained of a directory after persist.
	persistRetained func(*Directory) error
	saveError       atomic.Pointer[error]
	// installSemaphore serializes Install. It is not a mutex, because persist waits for I/O.
	installSemaphore chan struct{}
}

// NewHolder returns a Holder that trusts the authority of initial. Install passes each newer file
// to persist, which may be nil. The file takes effect even if that fails, since it may revoke a server.
func NewHolder(initial *Directory, persist func(content []byte) error) *Holder {
	holder := &Holder{persist: persist, installSemaphore: make(chan struct{}, 1)}
	holder.current.Store(initial)
	return holder
}

// Get returns the current directory without blocking.
func (h *Holder) Get() *Directory { return h.current.Load() }

// Install is Publish for a file that another server or node already runs. Its events may need that file's keys, so a file
// that omits a key or a revocation is installed too. What it omits stays in force, and GetOmission reports that.
func (h *Holder) Install(content []byte) error { return h.install(content, true) }

// Merge is Install for a file of any version. If the current directory supersedes it, what that omits of the file comes
// into force, so the order in which a server gets two files does not matter.
func (h *Holder) Merge(content []byte) error {
	if err := h.Install(content); !errors.Is(err, ErrOutdated) {
		return err
	}
	other, err := Parse(content, h.Get().authority)
	if err != nil {
		return err
	}
	h.installSemaphore <- struct{}{}
	defer func() { <-h.installSemaphore }()
	current := h.Get()
	if other.archiveDigest != current.archiveDigest {
		return nil
	}
	other.archive = current.archive
	if merged := current.retainOmitted(other); merged != current {
		if err := merged.checkRetainedSize(); err != nil {
			return err
		}
		h.current.Store(merged)
		h.saveCurrent()
	}
	return nil
}

// Publish verifies a signed file and makes it current. Publishing the current directory again does nothing. An older
// version, other content under the current version, or a file that omits a key or a revocation, gives ErrOutdated.
func (h *Holder) Publish(content []byte) error { return h.install(content, false) }

func (h *Holder) install(content []byte, allowsOmission bool) error {
	content, _, _ = bytes.Cut(content, []byte(archiveHeader)) // The current directory has the archive.
	if bytes.Equal(content, h.Get().encoded) {
		return nil
	}
	next, err := Parse(content, h.Get().authority)
	if err != nil {
		return err
	}
	h.installSemaphore <- struct{}{}
	defer func() { <-h.installSemaphore }()
	switch current := h.Get(); {
	case bytes.Equal(next.signature, current.signature):
		return nil
	case next.version == current.version:
		return fmt.Errorf("%w: version %d is already installed with other content", ErrOutdated, next.version)
	case next.version < current.version:
		return fmt.Errorf("%w: version %d is older than the installed version %d", ErrOutdated, next.version, current.version)
	case next.archiveDigest != current.archiveDigest:
		return fmt.Errorf("%w: version %d changes archive_digest, which only a new authority may do", ErrMalformed, next.version)
	}
	next.archive = h.Get().archive
	next = next.retainOmitted(h.Get())
	if next.omission != nil && !allowsOmission {
		return next.omission
	}
	if err := next.checkRetainedSize(); err != nil {
		return err
	}
	h.current.Store(next)
	h.saveCurrent()
	return nil
}

// GetOmission returns an ErrOmission if the current file lacks a key or a revocation of an earlier one.
func (h *Holder) GetOmission() error { return h.Get().omission }

// GetSaveError returns why the current directory would not survive a restart, or nil.
func (h *Holder) GetSaveError() error {
	if failure := h.saveError.Load(); failure != nil {
		return *failure
	}
	return nil
}

// RetrySave persists the current directory if that has failed before.
func (h *Holder) RetrySave() {
	h.installSemaphore <- struct{}{}
	defer func() { <-h.installSemaphore }()
	if h.GetSaveError() != nil {
		h.saveCurrent()
	}
}

// SaveWith passes the current directory to save, and installs no other meanwhile.
func (h *Holder) SaveWith(save func(*Directory) error) error {
	h.installSemaphore <- struct{}{}
	defer func() { <-h.installSemaphore }()
	return save(h.Get())
}

// saveCurrent persists the current directory and records the outcome. The caller must hold installSemaphore.
func (h *Holder) saveCurrent() {
	if h.persist == nil {
		return
	}
	err := h.persist(h.Get().EncodeFile())
	if err == nil && h.persistRetained != nil {
		err = h.persistRetained(h.Get())
	}
	if err != nil {
		err = fmt.Errorf("directory version %d is in use but not saved: %w", h.Get().version, err)
	}
	h.saveError.Store(&err)
}

// IsActive is that of the current directory.
func (h *Holder) IsActive(serverName string) bool { return h.Get().IsActive(serverName) }

// ListActive is that of the current directory.
func (h *Holder) ListActive() []string { return h.Get().ListActive() }
