package server

import (
	"context"
	"fmt"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/directory"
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
	err := s.newDialer().CheckReleases(ctx, s.Directory.Get())
	if err != nil {
		return startError{error: fmt.Errorf("the database is unchanged, and its previous release can still serve it: %w", err), isPermanent: true}
	}
	return nil
}

// checkMinimumRoomVersion precedes the publication of the directory file content. It fails if that raises the minimum room version,
// which cannot be undone, above that of a peer.
func (s *server) checkMinimumRoomVersion(ctx context.Context, content []byte) error {
	installed := s.Directory.Get()
	next, parseErr := directory.Parse(content, installed.GetAuthority())
	current, runErr := s.getRun()
	if parseErr != nil || runErr != nil || next.GetMinimumRoomVersion() <= installed.GetMinimumRoomVersion() {
		return nil // The publication reports a bad file, and needs no running server.
	}
	ctx, cancel := context.WithTimeout(ctx, limits.RecoveryTimeout)
	defer cancel()
	if err := current.network.CheckReleases(ctx, next); err != nil {
		return apierror.WrapInvalidArgument(fmt.Errorf("directory version %d is not published: %w", next.GetVersion(), err))
	}
	return nil
}
