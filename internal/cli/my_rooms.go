package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type roomListCommand struct {
	Watch bool `help:"Print the list again after each change, until Ctrl-C."`
}

func (c *roomListCommand) Run(ctx context.Context, console *Console, services *client.Services) error {
	if !c.Watch {
		rooms, err := fetchMyRooms(ctx, services)
		if err != nil {
			return err
		}
		return printRoomList(console, rooms)
	}
	for rooms, err := range services.WatchMyRooms(ctx) {
		if err == nil {
			err = printRoomList(console, rooms)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func fetchMyRooms(ctx context.Context, services *client.Services) ([]client.MyRoom, error) {
	// The SDK's watch would retry a server that is down.
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	stream, err := services.MyRooms.WatchMyRooms(ctx, &pb.WatchMyRoomsRequest{})
	if err == nil {
		defer stream.Close()
	}
	defer cancel()
	if err != nil || !stream.Receive() {
		return nil, cmp.Or(err, stream.Err())
	}
	var rooms []client.MyRoom
	for _, room := range stream.Msg().Rooms {
		rooms = append(rooms, client.DecodeMyRoom(room))
	}
	return rooms, nil
}

func printRoomList(console *Console, rooms []client.MyRoom) error {
	slices.SortFunc(rooms, func(a, b client.MyRoom) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	table := terminal.NewTable(console.Stdout, "ROOM", "STATE", "LEVEL", "IN CALL", "RUNG BY", "NAME")
	for _, room := range rooms {
		state := "joined"
		if room.InviterID != "" {
			state = "invited by " + room.InviterID
		}
		level := fmt.Sprint(room.Level)
		if room.Level >= minOwnerLevel { // A former owner keeps such a level until its successor changes it.
			level = "owner"
		}
		table.AddRow(room.ID, state, level, room.CallSize, cmp.Or(room.Ring.CallerID, "-"), room.Name)
	}
	return table.Flush()
}

type roomRingCommand struct {
	roomUserArguments
	Duration time.Duration `default:"30s" help:"At most 2m. 0 cancels the ring."`
}

func (c *roomRingCommand) Run(ctx context.Context, console *Console, services *client.Services) error {
	if c.Duration < 0 || c.Duration > limits.MaxRingDuration {
		return fmt.Errorf("a ring lasts from 0 to %v, not %v", limits.MaxRingDuration, c.Duration)
	}
	response, err := services.MyRooms.RingUser(ctx, &pb.RingUserRequest{RoomId: c.Room, UserId: c.User, DurationMs: uint32(c.Duration.Milliseconds())})
	if err == nil && !response.IsDelivered {
		console.printNotice("The user's server has not answered. It gets the ring if it is reachable in time.")
	}
	return err
}

type roomDeclineCommand struct{ roomArgument }

func (c *roomDeclineCommand) Run(ctx context.Context, console *Console, services *client.Services) error {
	response, err := services.MyRooms.DeclineInvitation(ctx, &pb.DeclineInvitationRequest{RoomId: c.Room})
	if err == nil && !response.IsRecordedInRoom {
		console.printNotice("No invitation or ring is listed any more. The room was not told: it has no open invite, or none of its servers answers.")
	}
	return err
}

// printInvitations is the part of an export that has no stay.
func (c *Console) printInvitations(notices []*pb.Notice) {
	for _, notice := range notices {
		kind := "an invitation"
		if notice.IsRing {
			kind = "a ring"
		} else if notice.IsWithdrawal {
			kind = "a withdrawn invitation"
		}
		c.printNotice("Also stored: %s from %s to room %s %q.", kind, notice.SenderId, notice.RoomId, notice.RoomName)
	}
}
