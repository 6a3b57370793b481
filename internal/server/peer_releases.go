package server

import (
	"context"
	"fmt"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/store"
)

// checkPeerReleases precedes the migration of opened, which cannot be undone. It fails if this release would refuse a peer, which
// may be this server's mirror.
func (s *server) checkPeerReleases(ctx context.Context, opened *store.Store) error {
	if formatVersion, err := opened.ReadFormatVersion(); err != nil || formatVersion >= store.FormatVersion {
		return nil // The migration reports a read error.
	}
	ctx, cancel := context.WithTimeout(ctx, limits.RecoveryTimeout)
	defer cancel()
	err := s.newDialer().CheckReleases(ctx)
	if err != nil {
		return startError{error: fmt.Errorf("the database is unchanged, and its previous release can still serve it: %w", err), isPermanent: true}
	}
	return nil
}
