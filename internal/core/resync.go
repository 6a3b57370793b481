package core

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/apierror"
	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/resync"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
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
	e.resync = resync.New(resync.Options{ServerName: e.options.ServerName, Directory: e.options.Directory, Replication: e.replication, State: e.loop, FindRoom: findRoom}, needsRestore)
	e.resync.RecordStart()
	e.loop.ApplyWrites()
}

func (e *Engine) advanceResync() {
	if e.recovery.HasLostEvents() {
		e.resync.RecordLoss()
	}
	if e.recovery.IsServing() {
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
		return e.newResyncError(progress.LinkedPeers...)
	}
	if progress.WithheldRoomID != "" {
		return e.newWithheldEventsError(progress.WithholdingPeer, progress.WithheldRoomID)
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
				return e.newResyncError(names...)
			}
		}
	}
	return nil
}

// checkResync fails if r may lack lost events, because no participant has been heard and some server of r is not compared.
// In a room that this server has left, every server must be compared.
func (e requestHost) checkResync(r *rooms.Room) error {
	for _, remote := range r.ListRemoteOrigins() {
		if slices.Contains(e.resync.ListWithheldRooms(remote.Peer.Name), r.ID) {
			return e.newWithheldEventsError(remote.Peer.Name, r.ID)
		}
	}
	var names []string
	for _, remote := range r.ListRemoteOrigins() {
		switch {
		case r.IsFormerServerTo(remote.Peer.Name) && e.resync.MayHaveLostEvents(remote.Peer.Name):
			// Each peer has its own read limit, so one summary is not enough.
			names = append(names, remote.Peer.Name)
		case remote.HasSummary() && remote.IsParticipant && !r.IsFormerServerTo(remote.Peer.Name):
			return nil
		case !remote.HasSummary() && len(remote.Streams) > 0 && e.resync.MayHaveLostEvents(remote.Peer.Name):
			names = append(names, remote.Peer.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return e.newResyncError(names...)
}

func (e requestHost) CheckUnknownRooms() error {
	if names := e.resync.GetProgress().LinkedPeers; len(names) > 0 {
		return e.newResyncError(names...)
	}
	return nil
}

func (e *Engine) newResyncError(peerNames ...string) error {
	return apierror.NewRetryable(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, time.Second,
		"the history is incomplete: server %s has lost data, and has yet to compare its rooms with %s; revoke a server that is gone for good",
		e.options.ServerName, strings.Join(peerNames, ", "))
}

func (e *Engine) newWithheldEventsError(peerName, roomID string) error {
	return apierror.New(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the history may be incomplete: server %s has lost data, and %s withholds stays of room %s, because it has no record of whether they precede that server's exit; let one of its users join that room again",
		e.options.ServerName, peerName, roomID)
}

func (e requestHost) CheckHistory(r *rooms.Room) error {
	return cmp.Or(e.checkResync(r), e.replication.CheckHistory(r.Room))
}
