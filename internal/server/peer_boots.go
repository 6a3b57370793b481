package server

import (
	"context"
	"errors"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"

	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
)

// peerBootInterval is how often the measurements of the peers' boots are updated.
const peerBootInterval = time.Second

func (r *run) loadPeerBoots(s *server) error {
	encoded, err := store.ReadPeerBoots(r.store)
	if err == nil {
		r.peerBoots, err = elapsed.NewPeerBoots(s.elapsedSource, encoded, s.Clock.Now())
	}
	return err
}

// savePeerBoots keeps the measurements in the store, so that a peer learns its downtime although this server restarts meanwhile.
func (r *run) savePeerBoots(ctx context.Context, s *server) {
	for clock.WaitForTick(ctx, s.Clock, peerBootInterval) == nil {
		r.network.MeasurePeerBoots()
		if encoded := r.peerBoots.TakeChanges(); encoded != nil {
			batch := r.store.NewBatch()
			batch.PutPeerBoots(encoded)
			if errors.Join(r.store.Apply(batch), r.store.Sync()) != nil {
				return // The failed store ends the run.
			}
		}
	}
}
