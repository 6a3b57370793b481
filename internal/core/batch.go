package core

import (
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file connects the engine to package commit.

func (e *Engine) newPipeline() *commit.Pipeline {
	e.options.Store.NewRowCache()
	return commit.New(commit.Options{
		Store: e.options.Store, Mirror: e.options.Mirror, Clock: e.options.Clock, ElapsedClock: e.elapsedClock,
		ObserveDuration: e.options.Metrics.commitDuration.Observe,
		Seal: func() (sealed *commit.Batch, err error) {
			err = e.submit(&task{lane: commitLane, change: func() error {
				e.seal()
				sealed = e.pipeline.TakeBatch(e.now, e.calls.IsOverloaded())
				return e.err
			}})
			return sealed, err
		},
	})
}

func (e *Engine) getWrites() *store.Batch             { return e.pipeline.GetWrites() }
func (e *Engine) getLogRecord(size int) *pb.LogRecord { return e.pipeline.GetLogRecord(size) }

// getStore returns the store for a read, with every write so far visible.
func (e *Engine) getStore() *store.Store {
	e.applyWrites()
	return e.options.Store
}

func (e *Engine) applyWrites() {
	if e.err == nil {
		e.checkStore(e.pipeline.ApplyWrites())
	}
}

// checkLoad refuses new work while the disk is behind. Leaves and keep-alives do not call it.
func (e *Engine) checkLoad() error {
	if !e.pipeline.IsBehind(e.now) {
		return nil
	}
	e.options.Metrics.shedJoins.Inc()
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second, "server %s is overloaded: its disk is behind", e.options.ServerName)
}
