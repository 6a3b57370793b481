package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type callCommand struct {
	Inspect callInspectCommand `cmd:"" help:"Describe a call's devices and links, and name the causes of missing media."`
	Roster  callRosterCommand  `cmd:"" help:"List the members of a call."`
	Remove  callRemoveCommand  `cmd:"" help:"Remove a user of this server from a call. The user may join again."`
	End     callEndCommand     `cmd:"" help:"Remove all users of this server from a call. It goes on among the other servers."`
}

type callArguments struct {
	adminFlags
	roomArgument
}

type callRosterCommand struct {
	callArguments
	JSON bool `help:"Print the API's response."`
}

func (c *callRosterCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	roster, err := admin.GetRoomRoster(ctx, &pb.GetRosterRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	return console.printRoster(roster, c.JSON)
}

type callRemoveCommand struct {
	callArguments
	User   string `arg:"" help:"A user ID of this server, @user:server."`
	Device string `arg:"" optional:"" help:"Only this device."`
}

func (c *callRemoveCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return console.reportRemoval(admin.RemoveLocalMember(ctx, &pb.RemoveLocalMemberRequest{RoomId: c.Room, UserId: c.User, DeviceId: c.Device}))
}

type callEndCommand struct{ callArguments }

func (c *callEndCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	response, err := admin.EndLocalCall(ctx, &pb.EndLocalCallRequest{RoomId: c.Room})
	if receipt := findReceipt(response, err); receipt != nil {
		console.printLine("Memberships ended for this server's users: %d.", receipt.GetModeration().GetEndedMembershipCount())
	}
	return console.checkReceipt(response, err)
}

type callInspectCommand struct {
	callArguments
	User  string `arg:"" optional:"" help:"Only this user of any server, @user:server."`
	Limit uint32 `default:"30" placeholder:"N" help:"List at most this many members, up to 1000. The findings cover all."`
	JSON  bool   `help:"Print the API's response."`
}

func (c *callInspectCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	response, err := admin.DiagnoseCall(ctx, &pb.DiagnoseCallRequest{RoomId: c.Room, UserId: c.User, Limit: c.Limit})
	if err != nil {
		return err
	}
	if c.JSON {
		return console.printMessage(response)
	}
	servers := terminal.NewTable(console.Stdout, "SERVER", "MEMBERS", "HIDDEN", "LINK", "CONFIRMED")
	for _, server := range response.Servers {
		link := "(this server)"
		if server.Link != nil {
			link = strings.TrimSpace(strings.ToLower(strings.TrimPrefix(server.Link.Path.String(), "PEER_PATH_")) + " " + server.Link.RelayName)
		}
		servers.AddRow(server.ServerName, server.MemberCount, server.HiddenMemberCount, link, formatOptionalAge(server.ConfirmationAgeMs))
	}
	if err := servers.Flush(); err != nil {
		return err
	}
	console.printLine("")
	if err := printInspectedMembers(console, response); err != nil {
		return err
	}
	console.printLine("")
	if len(response.Findings) == 0 {
		console.printLine("No findings. The other servers' devices, and media at the SFU, are not covered; getDiagnostics shows a device's own view.")
	}
	for _, finding := range response.Findings {
		console.printLine("- %s", finding.Message)
	}
	return nil
}

func printInspectedMembers(console *Console, response *pb.DiagnoseCallResponse) error {
	table := terminal.NewTable(console.Stdout, "USER", "DEVICE", "ROLE", "CONNECTION", "KEEP-ALIVE", "UNACKNOWLEDGED KEYS", "KEY REQUESTS")
	for _, member := range response.Members {
		role, device := formatRole(member.IsSender, member.StageRole), member.Device
		if device == nil {
			table.AddRow(member.UserId, member.DeviceId, role, "remote", "-", "-", "-")
			continue
		}
		connection, keys := "none", "0"
		if device.IsConnected {
			connection = cmp.Or(device.NodeAddress, "open")
		}
		if device.UnacknowledgedKeyCount > 0 {
			keys = fmt.Sprintf("%d, oldest %s", device.UnacknowledgedKeyCount, formatOptionalAge(&device.UnacknowledgedKeyAgeMs))
		}
		var requests []string
		for _, request := range device.KeyRequests {
			outcome := "unanswered"
			if request.IsAnswered {
				outcome = "answered"
			}
			requests = append(requests, fmt.Sprintf("%d to %s, last %s, %s", request.RequestCount, cmp.Or(request.SenderUserId, "a leaver"), formatOptionalAge(&request.LastAgeMs), outcome))
		}
		table.AddRow(member.UserId, member.DeviceId, role, connection, formatOptionalAge(device.KeepAliveAgeMs), keys, cmp.Or(strings.Join(requests, "; "), "-"))
	}
	err := table.Flush()
	if omittedCount := int(response.MemberCount) - len(response.Members); omittedCount > 0 {
		console.printLine("(%d more; name a user, or raise --limit)", omittedCount)
	}
	return err
}

func formatOptionalAge(ageMs *uint32) string {
	if ageMs == nil {
		return "never"
	}
	return fmt.Sprintf("%.1f s ago", float64(*ageMs)/1000)
}
