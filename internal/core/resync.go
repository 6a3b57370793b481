package core

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/store"
)

// This file connects the engine to package resync.

// maxResyncWait is how long WaitForResync waits for running comparisons.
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

// WaitForResync precedes a read of all rooms' histories. It fails while a peer may have events that this server has
// lost: one that is being compared, or an unreachable one that has an event in any stored room.
func (e *Engine) WaitForResync(ctx context.Context) error {
	var progress resync.Progress
	for deadline := e.options.Clock.Now().Add(maxResyncWait); ; {
		if err := e.stage(func() error { progress = e.resync.GetProgress(); return e.rooms.CheckReady() }); err != nil {
			return err
		}
		if !progress.IsRunning || e.options.Clock.Now() >= deadline {
			break
		}
		if err := e.options.Clock.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	if len(progress.LinkedPeers) > 0 {
		return e.resync.NewIncompleteError(progress.LinkedPeers...)
	}
	if progress.WithheldRoomID != "" {
		return e.resync.NewWithheldError(progress.WithholdingPeer, progress.WithheldRoomID)
	}
	for cursor, hasMore := []byte(nil), len(progress.UnlinkedPeers) > 0; hasMore; hasMore = cursor != nil {
		var rooms []store.RoomDigest
		err := e.options.Store.RunRead(func() (err error) {
			rooms, cursor, err = e.options.Store.ListRoomDigests(cursor, resync.MaxPageRoomCount)
			return err
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for _, stored := range rooms {
			if names := slices.DeleteFunc(stored.Origins, func(name string) bool { return !slices.Contains(progress.UnlinkedPeers, name) }); len(names) > 0 {
				return e.resync.NewIncompleteError(names...)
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
