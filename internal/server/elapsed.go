package server

import (
	"context"
	"time"

	"github.com/rollcall/rollcall/internal/store"
)

// checkpointPollInterval bounds the time that the elapsed clock misses in a failover.
const checkpointPollInterval = 100 * time.Millisecond

// prepareStore migrates the store of r, and sets r.elapsedClock.
func (s *server) prepareStore(r *run) error {
	if err := r.store.Migrate(s.Clock.WallTime()); err != nil {
		return err
	}
	stored, err := r.store.ReadElapsedCheckpoint()
	r.elapsedClock = s.elapsedSource.StartClock(stored, s.Clock.Now())
	return err
}

// recordPossibleLoss tells the elapsed clock that the store may have lost records since the previous run.
func (r *run) recordPossibleLoss() error {
	checkpoint, isChanged := r.elapsedClock.MarkPossibleLoss()
	if !isChanged {
		return nil
	}
	batch := r.store.NewBatch()
	batch.PutElapsedCheckpoint(checkpoint)
	if err := r.store.Apply(batch); err != nil || r.leadership == nil {
		return err // The marker follows a later sync.
	}
	return r.store.Sync()
}

// observeCheckpoints measures the time since the leader's last checkpoint until ctx ends.
func (s *server) observeCheckpoints(ctx context.Context, opened *store.Store) {
	for s.Clock.Sleep(ctx, checkpointPollInterval) == nil {
		if stored, err := opened.ReadElapsedCheckpoint(); err == nil { // A read error fails the store.
			s.elapsedSource.Observe(stored, s.Clock.Now())
		}
	}
}
