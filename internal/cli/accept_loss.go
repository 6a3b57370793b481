package cli

import (
	"context"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type acceptLossCommand struct {
	adminFlags
	Servers []string `arg:"" optional:"" name:"server" help:"The servers for which the start waits, as 'rollcall status' names them. Events that only they have, bans included, are lost."`
	Empty   bool     `help:"Let the restore end with an empty database."`
}

func (c *acceptLossCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	response, err := admin.AcceptLoss(ctx, &pb.AcceptLossRequest{ServerNames: c.Servers, AllowsEmptyDatabase: c.Empty})
	if err != nil {
		return err
	}
	console.printLine("Accepted. If the disk was lost or rolled back, wait until the server is ready and repeat its recent bans and suspensions.")
	if response.RemainingWait != "" {
		console.printNotice("The wait goes on: %s.", response.RemainingWait)
	}
	return nil
}
