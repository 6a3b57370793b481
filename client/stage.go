package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// ErrNoRightToSend means that the room's stage forbids the device, or the sender of a frame, to send.
var ErrNoRightToSend = keyring.ErrNoRightToSend

// MaySend reports whether the member's frames are decrypted while it is a sender.
func (m Member) MaySend() bool { return event.MaySend(m.StageRole) }

// Stage is the device's own role, and the queue of hands.
type Stage struct {
	// Role is UNSPECIFIED if the device may send by its power level, or the room has no stage, and before the first join.
	// It does not change during a rejoin, or when the call ends.
	Role pb.StageRole
	// HandPosition counts from 1, and is 0 if the device's hand is not raised. In a large call, the three fields are up to
	// 4 s old, except for a moderator.
	HandPosition, HandCount int
	// QueueVersion changes with the queue, which Services.Stage.ListHands returns.
	QueueVersion uint32
}

// MaySend reports whether StartSpeaking is permitted. PrepareToSpeak also is with the role NEXT.
func (s Stage) MaySend() bool { return event.MaySend(s.Role) }

// stageHolder is the part of a Call that follows the stage. The call's mutex guards it.
type stageHolder struct {
	// updateEventID is that of the last acknowledged Update.
	updateEventID []byte
	stageOwner    *Call
	// lastRole is that of the last own roster entry, of any membership.
	lastRole pb.StageRole
}

// getStageRole returns the role of the own roster entry. m may be nil.
func (m *membership) getStageRole() pb.StageRole {
	if m == nil {
		return pb.StageRole_STAGE_ROLE_UNSPECIFIED
	}
	return m.stage.Role
}

// isShownAsSender reports whether the roster shows a device that has asked for entry as a sender. m may be nil.
func (m *membership) isShownAsSender(entry *pb.Update) bool {
	return entry.IsSender && event.MayDistributeKeys(m.getStageRole())
}

// applyOwnRole follows a change of the own roster entry.
func (h *stageHolder) applyOwnRole(role pb.StageRole) {
	c := h.stageOwner
	h.lastRole = role
	if own := c.membership; own.stage.Role != role {
		if own.stage.Role = role; !event.MaySend(role) {
			c.revokeExportedKey()
		}
	}
}

func (h *stageHolder) applyStageState(state *pb.StageState) {
	stage := &h.stageOwner.membership.stage
	stage.HandPosition, stage.HandCount, stage.QueueVersion = int(state.HandPosition), int(state.HandCount), state.QueueVersion
	h.stageOwner.notifyWaiters()
}

func (h *stageHolder) readStage() Stage {
	if c := h.stageOwner; c.membership != nil && c.membership.hasSnapshot && c.endErr == nil && c.leave == nil {
		return c.membership.stage
	}
	return Stage{Role: h.lastRole}
}

// GetStage returns the stage now.
func (h *stageHolder) GetStage() Stage {
	h.stageOwner.mutex.Lock()
	defer h.stageOwner.mutex.Unlock()
	return h.readStage()
}

// WatchStage yields the stage now and after each change, until the call or ctx ends. A slow consumer skips intermediate states.
func (h *stageHolder) WatchStage(ctx context.Context) iter.Seq[Stage] {
	return func(yield func(Stage) bool) {
		for c, last := h.stageOwner, h.GetStage(); yield(last); {
			c.mutex.Lock()
			err := c.waitUntil(ctx, func() bool { return c.endErr == nil && h.readStage() != last })
			last = h.readStage()
			c.mutex.Unlock()
			if err != nil {
				return
			}
		}
	}
}

// RaiseHand puts the membership at the end of the queue, unless its hand is raised. It needs room version 4. The hand is lowered
// by LowerHand, by a moderator, by getting the floor, and by the end of the membership. Overlapping calls take effect in their
// order, also if ctx ends first.
func (h *stageHolder) RaiseHand(ctx context.Context) error {
	return h.changeHand(ctx, pb.HandChange_HAND_CHANGE_RAISE)
}

// LowerHand takes the membership out of the queue.
func (h *stageHolder) LowerHand(ctx context.Context) error {
	return h.changeHand(ctx, pb.HandChange_HAND_CHANGE_LOWER)
}

func (h *stageHolder) changeHand(ctx context.Context, change pb.HandChange) error {
	c := h.stageOwner
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := &operation{hand: change, cancellation: ctx.Done()}
	err := c.queueUpdate(update)
	if err == nil {
		c.advance(c.clock.Now())
		if err = c.waitUntil(ctx, func() bool { return update.isDone }); err == nil {
			err = update.err
		}
	}
	if err != nil {
		return fmt.Errorf("change the hand: %w", err)
	}
	return nil
}
