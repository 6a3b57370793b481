package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type ticketCommand struct {
	userFlags
	roomArgument
	Membership string `arg:"" help:"A membership of the user, as the command roster prints it."`
	SFUURL     string `name:"sfu-url" placeholder:"URL" help:"The ticket's audience (default: the room's setting sfu_url)."`
}

func (c *ticketCommand) Run(ctx context.Context, console *Console) error {
	services, err := newServices(c.resolveUserEndpoint(true))
	if err != nil {
		return err
	}
	roster, err := services.Rooms.GetRoster(ctx, &pb.GetRosterRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	matches := slices.DeleteFunc(roster.Entries, func(entry *pb.RosterEntry) bool {
		return !strings.HasPrefix(hex.EncodeToString(entry.MembershipId), c.Membership)
	})
	if len(matches) != 1 {
		return fmt.Errorf("%d membership IDs of the call begin with %q, expected 1", len(matches), c.Membership)
	}
	response, err := services.SFU.GetSfuTicket(ctx, &pb.GetSfuTicketRequest{RoomId: c.Room, MembershipId: matches[0].MembershipId, SfuUrl: c.SFUURL})
	if err != nil {
		return err
	}
	console.printLine("%s", response.Ticket)
	return nil
}
