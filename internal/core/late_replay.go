package core

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/roster"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Lost records that return to a running server can have a decision, which is a control event or an access rule, and
// later its reversal. So their decisions are one transaction. They are staged in the store, and a start completes them
// once they are committed. Each room that they have reached catches up until the last is applied, and the access rules
// take effect in that last turn.

// maxReplayDeferral bounds the delay of a ban that no replayed event reverses.
const maxReplayDeferral = 5 * time.Second

// roomReplay is the time in which a room's state may be an intermediate one of such a transaction.
type roomReplay struct {
	// isOpen is set until the last turn of the transaction. The graph may attach its events later.
	isOpen    bool
	startedAt clock.Time
	// memberEventIDs has the replayed member events, and userIDs the users whom they name.
	memberEventIDs map[event.ID]bool
	userIDs        map[string]bool
	// joins has one element for each transaction.
	joins map[*replayedJoins]bool
}

// ReplayDecisions applies the control events and access rules of records atomically, also across a restart. It applies
// none if records yields an error. On a running server it must precede Replay or Recommit of the same records.
func (e *Engine) ReplayDecisions(records iter.Seq2[[][]byte, error]) error {
	e.stagingLock <- struct{}{}
	defer func() { <-e.stagingLock }()
	// A stopped engine may have left committed decisions, which staging would replace.
	if err := e.stage(func() error { return nil }); err != nil {
		return err
	}
	if err := e.stageDecisions(records); err != nil {
		return err
	}
	return e.options.Store.RunRead(e.applyStagedDecisions)
}

func (e *Engine) stageDecisions(records iter.Seq2[[][]byte, error]) error {
	target, decisions, size, index := e.options.Store, &pb.LogRecord{}, 0, uint64(0)
	flush := func(isLast bool) error {
		batch := target.NewBatch()
		if index == 0 {
			batch.DeleteStagedDecisions() // An earlier call may have failed.
		}
		batch.StageDecisions(index, decisions)
		if isLast {
			batch.CommitStagedDecisions()
		}
		decisions, size, index = &pb.LogRecord{}, 0, index+1
		return cmp.Or(target.Apply(batch), target.Sync())
	}
	for payloads, err := range records {
		if err != nil {
			return err
		}
		for _, payload := range payloads {
			record, err := decodeRecord(payload)
			if err != nil {
				return fmt.Errorf("decode log record: %w", err)
			}
			selected := record.selectDecisions()
			proto.Merge(decisions, selected)
			if size += proto.Size(selected); size >= replayGroupSize {
				if err := flush(false); err != nil {
					return err
				}
			}
		}
	}
	if index == 0 && size == 0 {
		return nil
	}
	return flush(true)
}

func (r replayedRecord) selectDecisions() *pb.LogRecord {
	selected := &pb.LogRecord{AccessRules: r.AccessRules, WriteValues: r.WriteValues, FetchMarkers: r.FetchMarkers}
	for _, replayed := range r.events {
		if replayed.Stream.Class == event.ClassControl {
			selected.Events = append(selected.Events, replayed.Signed)
		}
	}
	return selected
}

// applyStagedDecisions does nothing unless the store has committed ones. An error stops the engine.
func (e *Engine) applyStagedDecisions() error {
	joins, err := e.readReplayedJoins()
	if err != nil {
		e.Fail(err)
		return err
	}
	var rules []*pb.AccessRule
	opened := map[*room]struct{}{}
	for index := uint64(0); ; index++ {
		payload, readError := e.options.Store.ReadCommittedDecisions(index)
		record, err := decodeRecord(payload)
		switch err = cmp.Or(readError, err); {
		case err != nil:
			e.Fail(err)
			return err
		case payload == nil && index == 0:
			return nil
		case payload == nil:
			return e.update(func() error { e.finishDecisions(opened, rules); return e.err })
		}
		rules = append(rules, record.AccessRules...)
		err = e.updateWhenIdle(context.Background(), writeLane, func() error {
			e.replayWriteValues(record.WriteValues)
			for ; len(record.events) > 0; record.events = record.events[1:] {
				r, err := e.ensureRoom(record.events[0].RoomID)
				if err != nil {
					return err
				}
				e.extendRoomReplay(r, record.events[0], joins[r.ID])
				opened[r] = struct{}{}
				e.applyReplayedEvent(r, record.events[0])
			}
			if err := e.replayFetchMarkers(record.FetchMarkers); err != nil {
				return err
			}
			e.applyWrites()
			return e.err
		})
		if err != nil {
			return err
		}
	}
}

func (e *Engine) extendRoomReplay(r *room, replayed *event.Event, joins *replayedJoins) {
	if r.replay == nil {
		r.replay = &roomReplay{startedAt: e.now, memberEventIDs: map[event.ID]bool{}, userIDs: map[string]bool{}, joins: map[*replayedJoins]bool{}}
	}
	if member := replayed.Body.GetMember(); member != nil {
		r.replay.memberEventIDs[replayed.ID], r.replay.userIDs[member.UserId] = true, true
	}
	r.replay.isOpen, r.replay.joins[joins] = true, true
	e.startRoomCatchUp(r)
}

func (e *Engine) finishDecisions(opened map[*room]struct{}, rules []*pb.AccessRule) {
	for _, rule := range rules {
		e.requestHooks.ApplyAccessRule(rule)
	}
	e.getWrites().DeleteStagedDecisions()
	e.applyWrites()
	for r := range opened {
		r.replay.isOpen = false
		e.advanceRoomCatchUp(r)
	}
}

// advanceRoomReplay enforces the deferred exclusions at the end of the replay, or after maxReplayDeferral.
func (e *Engine) advanceRoomReplay(r *room) {
	if r.replay == nil {
		return
	}
	if !r.hasPendingReplay() {
		r.replay = nil
	}
	if !r.mayDeferExclusions() {
		e.applyExclusions(r)
	}
}

func (r *room) mayDeferExclusions() bool {
	return r.replay != nil && r.engine.now.Sub(r.replay.startedAt) < maxReplayDeferral
}

// isExclusionDeferred reports whether entry stays in the roster whatever its user's membership of the room, because the
// rest of a replay may restore that. The replay delays no ban or kick of a user whom it does not name (P4).
func (r *room) isExclusionDeferred(entry *roster.Entry) bool {
	if r.hasReplayedJoin(entry.UserID) {
		return true
	}
	if !r.mayDeferExclusions() || !entry.IsShown() && entry.Origin != r.Own.Entries {
		return false
	}
	if r.control.HasWaitingExclusion(entry.UserID) {
		return r.replay.userIDs[entry.UserID]
	}
	member := r.getState().GetMemberEvent(entry.UserID)
	return member.Membership == pb.RoomMembership_ROOM_MEMBERSHIP_JOIN || r.replay.memberEventIDs[member.ID] || r.getState().HasDroppedJoin(entry.UserID)
}
