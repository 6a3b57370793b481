package server

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/federation/mirror"
	"github.com/rollcall/rollcall/internal/store"
)

// ownerPollInterval is how often a node reads the owners of accounts that its leader has logged.
const ownerPollInterval = time.Second

// checkInitialOwners is the first checkAccountOwners of opened. Release 0.3 logged no owner, so a backup or a mirror may have
// accounts of any provider.
func (s *server) checkInitialOwners(opened *store.Store) error {
	needsRestore, err := opened.NeedsRestore()
	if err == nil && needsRestore && s.health.authenticator.HasProviders() {
		err = s.health.authenticator.MarkOwnerUnknown()
	}
	if err != nil {
		return startError{error: err}
	}
	return s.checkAccountOwners(opened, s.nodes == nil)
}

// checkAccountOwners returns a permanent startError if the accounts in opened belong to another OIDC provider. While
// opened waits for a restore, or a follower for its leader's list, it only accepts a provider that is listed already.
func (s *server) checkAccountOwners(opened *store.Store, isLeader bool) error {
	if !s.health.authenticator.HasProviders() || s.health.isOwnerLogged.Load() {
		return nil
	}
	needsRestore, err := opened.NeedsRestore()
	if err != nil {
		return err
	}
	logged, err := mirror.ReadAccountOwners(opened, s.Config.ServerName, s.Secrets.StorageSecret)
	if err != nil {
		return startError{error: err}
	}
	isLogged, err := s.health.authenticator.CheckAccountOwners(logged, !needsRestore && (isLeader || len(logged) > 0))
	if err != nil {
		return startError{error: err, isPermanent: true}
	}
	s.health.isOwnerLogged.Store(isLogged)
	return nil
}

// watchAccountOwners repeats checkAccountOwners until its answer is final or ctx ends. A follower verifies tokens itself, and may get its store later.
func (s *server) watchAccountOwners(ctx context.Context, opened *store.Store) (err error) {
	for s.health.authenticator.HasProviders() && !s.health.isOwnerLogged.Load() && err == nil && s.Clock.Sleep(ctx, ownerPollInterval) == nil {
		err = s.checkAccountOwners(opened, false)
	}
	return err
}
