package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// A directory that names a key which this process lacks is signed evidence that another copy of the server may have replaced it.
// Peers refuse the old key, so no duplicate proof could say so. No run lasts without the current key.

var errKeyMissing = errors.New("this copy does not serve until its key file has the current signing key")

// keyGuard has the methods of a server for that rule.
type keyGuard struct{ *server }

// checkCurrentKey is checkSigningKey for a newer key only. A revoked server goes on serving its own users.
func (s keyGuard) checkCurrentKey() error {
	if err := s.checkSigningKey(); errors.Is(err, directory.ErrKeyNotCurrent) {
		return fmt.Errorf("%w: %w", errKeyMissing, err)
	}
	return nil
}

// requireCurrentKey returns errKeyMissing, or nil when ctx ends.
func (s keyGuard) requireCurrentKey(ctx context.Context) error {
	for {
		if err := s.checkCurrentKey(); err != nil || s.Clock.Sleep(ctx, nodePollInterval) != nil {
			return err
		}
	}
}

// awaitCurrentKey reports whether runError is errKeyMissing. It then refuses requests until the key is there or ctx ends.
func (s keyGuard) awaitCurrentKey(ctx context.Context, runError error) bool {
	if !errors.Is(runError, errKeyMissing) {
		return false
	}
	s.setRun(nil, apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, reopenInterval, "%v", runError))
	if s.checkCurrentKey() != nil {
		s.Logger.Error("serving has stopped", "error", runError)
	}
	for s.checkCurrentKey() != nil && s.Clock.Sleep(ctx, reopenInterval) == nil {
	}
	return true
}
