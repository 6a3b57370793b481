package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// minOwnerLevel is the least level of an owner or a former one; see GetRoomResponse.owner.
const minOwnerLevel = 1 << 53

type roomCommand struct {
	userFlags

	Create   roomCreateCommand   `cmd:"" help:"Create a room and print its ID."`
	Show     roomShowCommand     `cmd:"" help:"Show a room's settings and users."`
	List     roomListCommand     `cmd:"" unbounded:"" help:"List the user's rooms, invitations and rings."`
	Join     roomJoinCommand     `cmd:"" help:"Enter a room without joining its call."`
	Leave    roomLeaveCommand    `cmd:"" help:"Leave a room, and so its call."`
	Invite   roomInviteCommand   `cmd:"" help:"Invite a user. That needs the room's invite_level."`
	Ring     roomRingCommand     `cmd:"" help:"Ring a member or an invitee. That needs the room's invite_level."`
	Decline  roomDeclineCommand  `cmd:"" help:"Decline an invitation, or stop a ring."`
	Kick     roomKickCommand     `cmd:"" help:"Remove a user from the room. The user can return if the room is public."`
	Ban      roomBanCommand      `cmd:"" help:"Remove a user from the room until an unban."`
	Unban    roomUnbanCommand    `cmd:"" help:"Lift a ban."`
	Name     roomNameCommand     `cmd:"" help:"Rename a room."`
	Power    roomPowerCommand    `cmd:"" help:"Set a user's power level. Level 50 can moderate."`
	Transfer roomTransferCommand `cmd:"" help:"Make a member the owner, who outranks everyone, the former owner included."`
	Lock     roomLockCommand     `cmd:"" help:"Admit only invited users."`
	Unlock   roomUnlockCommand   `cmd:"" help:"Admit every user who knows the room ID."`
	Set      roomSetCommand      `cmd:"" help:"Change a setting of a room, such as invite_level. 'room show' lists them."`
	Upgrade  roomUpgradeCommand  `cmd:"" help:"Move a room to version 4, which has settings and attendees."`
	Remove   roomRemoveCommand   `cmd:"" help:"Remove a user or one device from the call, but not from the room."`
	End      roomEndCommand      `cmd:"" help:"End the call for everyone."`
}

type roomArgument struct {
	Room string `arg:"" help:"The room ID. Put it in single quotes, because it starts with an exclamation mark."`
}

type roomUserArguments struct {
	roomArgument
	User string `arg:"" help:"The user ID, @user:server."`
}

type reasonFlag struct {
	Reason string `help:"Text that the room's members can read."`
}

type roomCreateCommand struct {
	Name        string `arg:"" optional:"" help:"The room's name."`
	Public      bool   `help:"Admit every user who knows the room ID, instead of invited users only."`
	RoomVersion uint32 `placeholder:"N" help:"3 or 4. The default is the directory's minimum room version."`
}

func (c *roomCreateCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	request := &pb.CreateRoomRequest{Name: c.Name, JoinRule: pb.JoinRule_JOIN_RULE_INVITE, RoomVersion: c.RoomVersion}
	if c.Public {
		request.JoinRule = pb.JoinRule_JOIN_RULE_PUBLIC
	}
	response, err := rooms.CreateRoom(ctx, request)
	if err == nil {
		console.printLine("%s", response.RoomId)
	}
	return console.checkReceipt(response, err)
}

type roomShowCommand struct {
	roomArgument
	JSON bool `help:"Print the API's response."`
}

func (c *roomShowCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	room, err := rooms.GetRoom(ctx, &pb.GetRoomRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printMessage(room)
	}
	if room.IsRestricted {
		console.printNotice("Only a moderator of the room sees its users who are not in the call.")
	}
	table := terminal.NewTable(console.Stdout)
	table.AddRow("name", room.Name)
	table.AddRow("creator", room.Creator)
	table.AddRow("owner", cmp.Or(room.Owner, room.Creator))
	table.AddRow("join rule", terminal.FormatEnum(room.JoinRule))
	table.AddRow("servers", strings.Join(room.Servers, ", "))
	if room.RoomVersion != 0 {
		table.AddRow("room version", room.RoomVersion)
	}
	for _, name := range slices.Sorted(maps.Keys(room.Settings)) {
		table.AddRow("setting", name, room.Settings[name])
	}
	levels := room.PowerLevels.GetUsers()
	if _, isListed := levels[room.Creator]; !isListed && room.Owner != "" && room.Owner != room.Creator {
		table.AddRow("former owner", room.Creator)
	}
	for _, userID := range slices.Sorted(maps.Keys(levels)) {
		if levels[userID] < minOwnerLevel {
			table.AddRow("power level", userID, levels[userID])
		} else if userID != room.Owner {
			table.AddRow("former owner", userID)
		}
	}
	table.AddRow()
	table.AddRow("USER", "MEMBERSHIP", "REASON")
	for _, member := range room.Members {
		table.AddRow(member.UserId, terminal.FormatEnum(member.Membership), member.Reason)
	}
	return table.Flush()
}

type roomJoinCommand struct{ roomArgument }

func (c *roomJoinCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.JoinRoom(ctx, &pb.JoinRoomRequest{RoomId: c.Room}))
}

type roomLeaveCommand struct{ roomArgument }

func (c *roomLeaveCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.LeaveRoom(ctx, &pb.LeaveRoomRequest{RoomId: c.Room}))
}

type roomInviteCommand struct {
	roomUserArguments
	Ring time.Duration `placeholder:"DURATION" help:"Also ring the user for this long, at most 2m."`
}

func (c *roomInviteCommand) Run(ctx context.Context, console *Console, services *client.Services) error {
	if err := console.checkReceipt(services.Rooms.InviteUser(ctx, &pb.InviteUserRequest{RoomId: c.Room, UserId: c.User})); err != nil || c.Ring == 0 {
		return err
	}
	if err := (&roomRingCommand{c.roomUserArguments, c.Ring}).Run(ctx, console, services); err != nil {
		return fmt.Errorf("the user is invited, but not rung: %w", err)
	}
	return nil
}

type roomKickCommand struct {
	roomUserArguments
	reasonFlag
}

func (c *roomKickCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.reportRemoval(rooms.KickUser(ctx, &pb.KickUserRequest{RoomId: c.Room, UserId: c.User, Reason: c.Reason}))
}

type roomBanCommand struct {
	roomUserArguments
	reasonFlag
}

func (c *roomBanCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.reportRemoval(rooms.BanUser(ctx, &pb.BanUserRequest{RoomId: c.Room, UserId: c.User, Reason: c.Reason}))
}

type roomUnbanCommand struct{ roomUserArguments }

func (c *roomUnbanCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.UnbanUser(ctx, &pb.UnbanUserRequest{RoomId: c.Room, UserId: c.User}))
}

type roomNameCommand struct {
	roomArgument
	Name string `arg:"" help:"The new name."`
}

func (c *roomNameCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.SetRoomName(ctx, &pb.SetRoomNameRequest{RoomId: c.Room, Name: c.Name}))
}

type roomPowerCommand struct {
	roomUserArguments
	Level int64 `arg:"" help:"The new level. Put -- before a negative one, after every flag."`
}

func (c *roomPowerCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.SetPowerLevel(ctx, &pb.SetPowerLevelRequest{RoomId: c.Room, UserId: c.User, Level: c.Level}))
}

type roomTransferCommand struct{ roomUserArguments }

func (c *roomTransferCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	err := console.checkReceipt(rooms.TransferRoom(ctx, &pb.TransferRoomRequest{RoomId: c.Room, UserId: c.User}))
	if err == nil {
		console.printNotice("The former owner outranks the moderators until the new owner runs 'room power' or 'room ban' for that user.")
	}
	return err
}

type roomLockCommand struct{ roomArgument }

func (c *roomLockCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: c.Room, JoinRule: pb.JoinRule_JOIN_RULE_INVITE}))
}

type roomUnlockCommand struct{ roomArgument }

func (c *roomUnlockCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.SetJoinRule(ctx, &pb.SetJoinRuleRequest{RoomId: c.Room, JoinRule: pb.JoinRule_JOIN_RULE_PUBLIC}))
}

type roomSetCommand struct {
	roomArgument
	Name  string `arg:"" help:"The setting's name."`
	Value string `arg:"" help:"The new value. An empty string restores the default."`
}

func (c *roomSetCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.SetRoomSetting(ctx, &pb.SetRoomSettingRequest{RoomId: c.Room, Name: c.Name, Value: c.Value}))
}

type roomUpgradeCommand struct{ roomArgument }

func (c *roomUpgradeCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.checkReceipt(rooms.UpgradeRoom(ctx, &pb.UpgradeRoomRequest{RoomId: c.Room}))
}

type roomRemoveCommand struct {
	roomUserArguments
	Device string `placeholder:"ID" help:"Remove only this device of the user."`
}

func (c *roomRemoveCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.reportRemoval(rooms.RemoveFromCall(ctx, &pb.RemoveFromCallRequest{RoomId: c.Room, UserId: c.User, DeviceId: c.Device}))
}

type roomEndCommand struct {
	roomArgument
	Close bool `help:"Also admit only moderators, until 'room set' resets join_call_level."`
}

func (c *roomEndCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	return console.reportRemoval(rooms.EndCall(ctx, &pb.EndCallRequest{RoomId: c.Room, ClosesCall: c.Close}))
}
