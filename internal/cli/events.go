package cli

import (
	"context"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type eventsCommand struct {
	adminFlags
	Cursor          string   `help:"Continue after the line with this cursor. Without it, start now."`
	Room            []string `placeholder:"ROOM" help:"Only these rooms."`
	AcceptDeletions bool     `help:"Continue past events that retention or an erasure has deleted."`
}

func (c *eventsCommand) Run(ctx context.Context, console *Console) error {
	services, err := c.newAdminServices()
	if err != nil {
		return err
	}
	for response, err := range services.WatchEvents(ctx, &pb.WatchEventsRequest{Cursor: c.Cursor, RoomIds: c.Room, AcceptsDeletions: c.AcceptDeletions}) {
		if err != nil {
			return err
		}
		encoded, err := protojson.Marshal(response)
		if err == nil {
			_, err = console.Stdout.Write(append(terminal.EscapeJSON(encoded), '\n'))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
