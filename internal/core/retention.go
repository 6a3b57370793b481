package core

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/graph"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/retention"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// This file implements retention.Engine.

// DeleteRecords implements retention.Engine. It loads no room.
func (e *Engine) DeleteRecords(ctx context.Context, batch retention.Batch) (kept []*retention.MembershipRecord, err error) {
	err = e.await(ctx, func() error {
		kept = batch.Records
		if e.rooms.Loads[batch.RoomID] || e.rooms.Deferred.Has(batch.RoomID) || e.rooms.CheckReady() != nil {
			return e.rooms.CheckReady()
		}
		kept = e.rooms.DeleteRecords(batch)
		return nil
	})
	return kept, err
}

// CopyEvents implements retention.Engine.
func (e *Engine) CopyEvents(ctx context.Context, roomID string, originals []*event.Event) error {
	if originals[0].Stream.Origin != e.options.ServerName {
		return nil
	}
	return e.await(ctx, func() error {
		if err := e.rooms.CheckReady(); err != nil {
			return err
		}
		r, err := e.rooms.FindRoom(roomID)
		if r == nil || r.LacksOwnEvents() {
			return err
		}
		for _, original := range originals {
			signed, err := e.rooms.SignAsNextEvent(r, proto.CloneOf(original.Body), event.Sign)
			if err != nil {
				return err
			}
			r.ApplyEvent(signed, graph.FromLocal)
			e.replication.PushEvent(r.Room, signed)
		}
		return nil
	})
}

// FindFinalLiftingStamp implements retention.Engine.
func (e *Engine) FindFinalLiftingStamp(ctx context.Context, roomID string) (stampUs int64, err error) {
	err = e.await(ctx, func() error {
		if err := e.rooms.CheckReady(); err != nil {
			return err
		}
		r, err := e.rooms.FindRoom(roomID)
		if r != nil {
			stampUs = r.Stage.FindFinalLiftingStamp()
		}
		return err
	})
	return stampUs, err
}

// ListPendingErasures implements retention.Engine.
func (e *Engine) ListPendingErasures() (pending []*pb.Erasure, err error) {
	err = e.stage(func() error {
		e.erasures.AskNewServers()
		e.erasures.RepeatDue(e.loop.ElapsedClock.PeekTimeAt(e.loop.Now))
		pending = e.erasures.ListPending()
		return e.rooms.CheckReady()
	})
	return pending, err
}

// TakeOldestArrivalMs implements retention.Engine.
func (e *Engine) TakeOldestArrivalMs() (oldestMs *int64, err error) {
	err = e.stage(func() error { oldestMs = e.erasures.TakeOldestArrivalMs(); return nil })
	return oldestMs, err
}

// FinishErasures implements retention.Engine.
func (e *Engine) FinishErasures(finished []*pb.Erasure, repeatAt map[*pb.Erasure]elapsed.Time) error {
	return e.update(func() error {
		for _, done := range finished {
			e.erasures.FinishErasure(done, repeatAt[done])
		}
		return nil
	})
}

// SetTimeReference implements retention.Engine.
func (e *Engine) SetTimeReference(reference retention.TimeReference) {
	_ = e.stage(func() error { e.rooms.TimeReference = reference; return nil }) // A stopped engine signs nothing.
}
