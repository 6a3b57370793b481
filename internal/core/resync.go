package core

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/store"
)

// This file connects the engine to package resync.

// maxResyncWait is how long WaitForResync waits for running comparisons and fetches.
const maxResyncWait = 5 * time.Second

// startResync precedes the replay, whose end clears Store.NeedsRestore.
func (e *Engine) startResync() {
	needsRestore, err := e.options.Store.NeedsRestore()
	e.loop.CheckStore(err)
	findRoom := func(roomID string) (*replication.Room, error) {
		r, err := e.rooms.FindRoom(roomID)
		return r.GetReplication(), err
	}
	isExchanged := func(roomID, peerName string) bool {
		r := e.rooms.Loaded[roomID]
		return r != nil && r.FindOrigin(peerName) != nil && r.FindOrigin(peerName).IsExchanged()
	}
	e.resync = resync.New(resync.Options{ServerName: e.options.ServerName, Directory: e.options.Directory, Replication: e.replication, State: e.loop, FindRoom: findRoom, IsExchanged: isExchanged}, needsRestore)
	e.resync.RecordStart()
	e.loop.ApplyWrites()
}

func (e *Engine) advanceResync() {
	if e.recovery.HasLostEvents() {
		e.resync.RecordLoss()
	}
	if e.recovery.IsServing() && e.rooms.Deferred.Count() == 0 {
		e.resync.Tick(e.loop.Now)
	}
}

// WaitForResync precedes a read of all rooms' histories. It fails while a peer is known to have events that this server lacks, or
// may have some that it has lost or missed: one that is being compared, or an unheard one that has an event in any stored room.
func (e *Engine) WaitForResync(ctx context.Context) error {
	var progress resync.Progress
	// A room that has been complete since the request stays out, so that fetches in different rooms do not add up.
	var historyErrors map[string]error
	for deadline := e.options.Clock.Now().Add(maxResyncWait); ; {
		err := e.stage(func() error {
			if progress.IsRunning {
				historyErrors = nil // The comparison may have started a fetch in any room.
			}
			progress, historyErrors = e.resync.GetProgress(), checkLoadedHistories(e, historyErrors)
			return e.rooms.CheckReady()
		})
		if err != nil {
			return err
		}
		if !progress.IsRunning && len(historyErrors) == 0 || e.options.Clock.Now() >= deadline {
			break
		}
		if err := e.options.Clock.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	switch {
	case len(progress.LinkedPeers) > 0:
		return e.resync.NewIncompleteError(progress.LinkedPeers...)
	case progress.WithheldRoomID != "":
		return e.resync.NewWithheldError(progress.WithholdingPeer, progress.WithheldRoomID)
	case len(historyErrors) > 0:
		return historyErrors[slices.Min(slices.Collect(maps.Keys(historyErrors)))]
	case len(progress.DifferingPeers) > 0:
		return e.resync.NewCatchUpError(progress.DifferingPeers...)
	}
	if err := checkNoStoredEvents(ctx, e, progress.UnlinkedPeers, e.resync.NewIncompleteError); err != nil {
		return err
	}
	return checkNoStoredEvents(ctx, e, progress.UnlistedPeers, e.resync.NewCatchUpError)
}

// checkLoadedHistories returns the failures of replication.Machine.CheckHistory by room ID. It checks only the rooms in previous, unless that is nil.
func checkLoadedHistories(e *Engine, previous map[string]error) map[string]error {
	failures := map[string]error{}
	for roomID, r := range e.rooms.Loaded {
		if previous == nil || previous[roomID] != nil {
			if err := e.replication.CheckHistory(r.Room); err != nil {
				failures[roomID] = err
			}
		}
	}
	return failures
}

// checkNoStoredEvents fails with newError if one of peerNames has an event in a stored room.
func checkNoStoredEvents(ctx context.Context, e *Engine, peerNames []string, newError func(peerNames ...string) error) error {
	for cursor, hasMore := []byte(nil), len(peerNames) > 0; hasMore; hasMore = cursor != nil {
		var rooms []store.RoomDigest
		err := e.options.Store.RunRead(func() (err error) {
			rooms, cursor, err = e.options.Store.ListRoomDigests(cursor, resync.MaxPageRoomCount)
			return err
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, stored := range rooms {
			if names := slices.DeleteFunc(stored.Origins, func(name string) bool { return !slices.Contains(peerNames, name) }); len(names) > 0 {
				return newError(names...)
			}
		}
	}
	return nil
}

func (e requestHost) CheckUnknownRooms() error {
	if names := e.resync.GetProgress().LinkedPeers; len(names) > 0 {
		return e.resync.NewIncompleteError(names...)
	}
	return nil
}

func (e requestHost) CheckHistory(r *rooms.Room) error {
	return cmp.Or(e.resync.CheckRoom(r.Room), e.replication.CheckHistory(r.Room))
}
