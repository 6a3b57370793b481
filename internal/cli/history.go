package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/directory"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type historyCommand struct {
	userFlags
	roomArgument
	Format    string `enum:"csv,json" default:"csv" help:"csv or json."`
	Directory string `placeholder:"FILE" help:"A directory file that you trust, with the keys that verify the events. Without it, the one of --config."`
}

func (c *historyCommand) Run(ctx context.Context, console *Console) error {
	trusted, err := c.loadTrustedDirectory()
	if err != nil {
		return err
	}
	rooms, err := c.newRoomClient()
	if err != nil {
		return err
	}
	record := newAttendanceRecord(c.Room, trusted.LookupKeys)
	isRestricted, hasDeletedEvents := false, false
	for request := (&pb.ListEventsRequest{RoomId: c.Room}); ; {
		page, err := rooms.ListEvents(ctx, request)
		if err != nil {
			return err
		}
		isRestricted, hasDeletedEvents = isRestricted || page.IsRestricted, hasDeletedEvents || page.HasDeletedEvents
		for _, listed := range page.Events {
			if err := record.addEvent(listed.SignedEvent); err != nil {
				return fmt.Errorf("verify against directory version %d: %w", trusted.GetVersion(), err)
			}
			if listed.IsDeletedByOrigin {
				record.markEnded(listed.MembershipId)
			}
		}
		request.PageToken = page.NextPageToken
		if len(request.PageToken) == 0 {
			break
		}
	}

	console.printNotice("Verified the signatures of %d events against directory version %d.", record.getEventCount(), trusted.GetVersion())
	if isRestricted {
		console.printNotice("These are your own stays. Only a moderator of the room reads those of other users.")
	} else if hasDeletedEvents {
		console.printNotice("Expired or erased stays are absent, so the history was not checked for gaps.")
	} else if count := record.countMissingPredecessors(); count > 0 {
		console.printNotice("Warning: the history is incomplete: %d events name a predecessor that the server did not list. "+
			"A server that has just entered the room is still loading older events.", count)
	}
	if c.Format == "json" {
		return writeJSON(console.Stdout, record.listRows())
	}
	return writeAttendanceCSV(console.Stdout, record.listRows())
}

func (c *historyCommand) loadTrustedDirectory() (*directory.Directory, error) {
	if c.Directory != "" {
		return directory.ReadFile(c.Directory, nil)
	}
	loaded, err := config.Load(c.Config)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w\nverifying signatures needs --directory, or a local server's --config", err)
	} else if err != nil {
		return nil, err
	}
	return loaded.ReadDirectory()
}
