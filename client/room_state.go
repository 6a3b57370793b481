package client

import (
	"context"
	"iter"
	"maps"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// RoomState is the state of a call's room, as the device's home server has resolved it.
type RoomState struct {
	Name, Creator string
	// IsLocked is true if only members, invitees and the attendees that the lock keeps may join.
	IsLocked bool
	// Version is the room version. Before version 4 there are no Settings.
	Version uint32
	// Settings is as in GetRoomResponse.
	Settings map[string]string
	// Owner is the creator until a transfer.
	Owner string
	// ModeratorLevels has the power levels from 50 on, by user ID. Those of the owner and of former owners are 2^53 or more.
	ModeratorLevels map[string]int64
	// OwnLevel is the power level of the device's user.
	OwnLevel int64
}

// roomStateHolder has a call's last RoomState message. The call's mutex guards it.
type roomStateHolder struct {
	stateOwner *Call
	roomState  *pb.RoomState
}

func (h *roomStateHolder) applyRoomState(state *pb.RoomState) {
	if !proto.Equal(state, h.roomState) {
		h.roomState = state
		h.stateOwner.notifyWaiters()
	}
}

// GetRoom returns the room's state. It is known once the call has joined.
func (h *roomStateHolder) GetRoom() (state RoomState, isKnown bool) {
	h.stateOwner.mutex.Lock()
	defer h.stateOwner.mutex.Unlock()
	return decodeRoomState(h.roomState), h.roomState != nil
}

// WatchRoom yields the room's state once it is known and after each change, until the call or ctx ends. A slow consumer
// skips intermediate states.
func (h *roomStateHolder) WatchRoom(ctx context.Context) iter.Seq[RoomState] {
	return func(yield func(RoomState) bool) {
		var last *pb.RoomState
		for {
			h.stateOwner.mutex.Lock()
			err := h.stateOwner.waitUntil(ctx, func() bool { return h.roomState != last })
			last = h.roomState
			h.stateOwner.mutex.Unlock()
			if err != nil || !yield(decodeRoomState(last)) {
				return
			}
		}
	}
}

func decodeRoomState(state *pb.RoomState) RoomState {
	return RoomState{
		Name: state.GetName(), Creator: state.GetCreator(), Owner: state.GetOwner(), IsLocked: state.GetJoinRule() == pb.JoinRule_JOIN_RULE_INVITE, Version: state.GetRoomVersion(),
		Settings: maps.Clone(state.GetSettings()), ModeratorLevels: maps.Clone(state.GetModeratorLevels()), OwnLevel: state.GetOwnLevel(),
	}
}
