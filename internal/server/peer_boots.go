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
	r.linkClosed = make(chan struct{}, 1)
	encoded, err := store.ReadPeerBoots(r.store)
	if err == nil {
		r.peerBoots, err = elapsed.NewPeerBoots(s.elapsedSource, encoded, s.Clock.Now())
	}
	return err
}

// savePeerBoots keeps the measurements in the store, so that a peer learns its downtime although this server restarts meanwhile.
// It stores that of a closed link at once, since the same outage may reach this server next.
func (r *run) savePeerBoots(ctx context.Context, s *server) {
	for now := s.Clock.Now(); clock.WaitForSignal(ctx, s.Clock, r.linkClosed, clock.GetNextTick(now, peerBootInterval).Sub(now)) == nil; now = s.Clock.Now() {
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
