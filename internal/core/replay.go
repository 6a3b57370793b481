package core

import (
	"context"
	"errors"
	"sync"

	"github.com/rollcall/rollcall/internal/core/rooms"
)

// replayWindowSize is the bytes of records after which a replay waits for the commit of as many earlier ones. Until their commit, the
// leader of several nodes holds about 25 times that in memory.
const replayWindowSize = 2 << 20

// replayWindow keeps a replay from outrunning its commits. The zero value is ready.
type replayWindow struct {
	// size is the bytes of the records since the end of the previous window.
	size int
	// previousReleased is nil, or closed when the previous window is durable.
	previousReleased <-chan struct{}
}

// Replay applies records of this server's log, in order. It is idempotent, and must precede MarkRecovered. Calls must be serial.
// While the event loop applies one group of records, other goroutines insert the rows of the previous group, read those of the
// next, and decode the later ones; see journal/decisions/speed/replay.md.
func (e *Engine) Replay(payloads ...[]byte) error {
	decoder, err := startDecoder(payloads, e.loop.ElapsedClock, e.options.Clock.Now())
	if err != nil {
		return err
	}
	defer decoder.stop()
	if err := e.adoptRooms(listDeferredRooms(e)); err != nil || len(payloads) == 0 {
		return err
	}
	if err := e.runReplayTask(func() error { e.accounts.ReplayWriteValues(decoder.listWriteValues()); return e.loop.Err }); err != nil {
		return err
	}
	current := &rooms.Prefetch{}
	var readers sync.WaitGroup
	defer func() { readers.Wait(); current.Discard() }()
	for {
		records, err := decoder.takeGroup()
		if err != nil || len(records)+len(current.Records) == 0 {
			return err
		}
		next := rooms.NewPrefetch(records)
		readers.Wait()
		err = e.replayGroup(current, next, &readers)
		current.Discard()
		if current = next; err != nil {
			return err
		}
		if err := e.replayWindow.addRecords(e, payloads[:len(records)]); err != nil {
			return err
		}
		payloads = payloads[len(records):]
	}
}

// addRecords waits for the previous window once this one is full, but not before Engine.Run, since nothing commits until then.
func (w *replayWindow) addRecords(e *Engine, payloads [][]byte) error {
	for _, payload := range payloads {
		w.size += len(payload)
	}
	if w.size < replayWindowSize || !e.isCommitting.Load() {
		return nil
	}
	if w.previousReleased != nil {
		if _, err := receive(context.Background(), e, w.previousReleased); err != nil {
			return err
		}
	}
	return e.update(func() error {
		*w = replayWindow{previousReleased: e.loop.Pipeline.GetReleased()}
		return nil
	})
}

// replayGroup starts the reads of next, and applies the records of current. It continues with the same record after a room was busy.
func (e *Engine) replayGroup(current, next *rooms.Prefetch, readers *sync.WaitGroup) error {
	remaining, hasStarted := current.Records, false
	return e.runReplayTask(func() error {
		if !hasStarted {
			hasStarted = true
			for _, read := range e.rooms.StartPrefetch(current, next) {
				readers.Go(read)
			}
			e.executeEffects()
		}
		for ; len(remaining) > 0; remaining = remaining[1:] {
			if err := e.runIteration(func() error { return e.rooms.ApplyRecord(remaining[0]) }); err != nil {
				return err
			}
		}
		e.loop.ApplyWrites()
		return e.loop.Err
	})
}

func (e *Engine) runReplayTask(change func() error) error {
	return e.updateWhenIdle(context.Background(), writeLane, func() error {
		if e.recovery.HasReplayed() {
			return errors.New("Replay was called after MarkRecovered, when a room may already serve the state between two records")
		}
		return change()
	})
}
