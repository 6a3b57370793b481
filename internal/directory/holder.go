package directory

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
)

// Holder holds a server's current Directory. It is safe for concurrent use.
type Holder struct {
	current   atomic.Pointer[Directory]
	persist   func(content []byte) error
	saveError atomic.Pointer[error]
	// omission is why the latest newer directory of another server or node was refused.
	omission atomic.Pointer[error]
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

// Install is Publish for a file from another server or node. No operator sees its error, so GetOmission reports an ErrOmission.
func (h *Holder) Install(content []byte) error {
	err := h.Publish(content)
	if errors.Is(err, ErrOmission) {
		omission := fmt.Errorf("another server or node runs a directory that this one refuses: %w", err)
		h.omission.Store(&omission)
	}
	return err
}

// Publish verifies a signed file and makes it current. Publishing the current directory again does nothing. An older
// version, other content under the current version, or a file that omits a key or a revocation, gives ErrOutdated.
func (h *Holder) Publish(content []byte) error {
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
	}
	if err := next.checkSuccession(h.Get()); err != nil {
		return err
	}
	h.current.Store(next)
	h.omission.Store(nil)
	h.saveCurrent()
	return nil
}

// GetOmission returns the last ErrOmission of Install, or nil if a version has been installed since.
func (h *Holder) GetOmission() error {
	if omission := h.omission.Load(); omission != nil {
		return *omission
	}
	return nil
}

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

// saveCurrent persists the current directory and records the outcome. The caller must hold installSemaphore.
func (h *Holder) saveCurrent() {
	if h.persist == nil {
		return
	}
	err := h.persist(h.Get().encoded)
	if err != nil {
		err = fmt.Errorf("directory version %d is in use but not saved: %w", h.Get().version, err)
	}
	h.saveError.Store(&err)
}

// IsActive reports whether the present directory lists serverName and has not revoked it.
func (h *Holder) IsActive(serverName string) bool {
	server, isListed := h.Get().GetServer(serverName)
	return isListed && !server.IsRevoked
}

// ListActive returns the names for which IsActive holds.
func (h *Holder) ListActive() (serverNames []string) {
	for _, server := range h.Get().ListServers() {
		if !server.IsRevoked {
			serverNames = append(serverNames, server.Name)
		}
	}
	return serverNames
}
