package cli

import (
	"context"
	"slices"
	"strings"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type quarantineCommand struct {
	List    quarantineListCommand    `cmd:"" help:"List the writes that a lost or returning node had stored, and that may never have been committed."`
	Apply   quarantineApplyCommand   `cmd:"" help:"Apply all of them, also one whose request failed. The server stops serving while it replays them."`
	Discard quarantineDiscardCommand `cmd:"" help:"Discard all of them, also one that was acknowledged."`
}

type quarantineListCommand struct{ adminFlags }

func (c *quarantineListCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	quarantine, err := admin.GetQuarantine(ctx, &pb.GetQuarantineRequest{})
	if err != nil {
		return err
	}
	console.printLine("The quarantine has %d records.", quarantine.RecordCount)
	for _, write := range quarantine.Writes {
		console.printLine("%s", write)
	}
	if affected := slices.Concat(quarantine.RoomIds, quarantine.UserIds); len(affected) > 0 {
		console.printLine("Joins are refused for %s.", strings.Join(affected, ", "))
	}
	return nil
}

type quarantineApplyCommand struct{ adminFlags }

func (c *quarantineApplyCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return resolveQuarantine(ctx, console, admin, pb.QuarantineAction_QUARANTINE_ACTION_APPLY, "Applied")
}

type quarantineDiscardCommand struct{ adminFlags }

func (c *quarantineDiscardCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	return resolveQuarantine(ctx, console, admin, pb.QuarantineAction_QUARANTINE_ACTION_DISCARD, "Discarded")
}

func resolveQuarantine(ctx context.Context, console *Console, admin adminClient, action pb.QuarantineAction, verb string) error {
	response, err := admin.ResolveQuarantine(ctx, &pb.ResolveQuarantineRequest{Action: action})
	if err == nil {
		console.printLine("%s %d records.", verb, response.RecordCount)
	}
	return err
}
