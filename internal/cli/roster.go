package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type rosterCommand struct {
	userFlags
	roomArgument
	Compare bool `help:"Ask every server of the room for a digest of its roster, and fail unless all agree."`
	JSON    bool `help:"Print the API's response."`
}

func (c *rosterCommand) Run(ctx context.Context, console *Console, rooms roomClient) error {
	if c.Compare {
		return c.compareRosters(ctx, console, rooms)
	}
	roster, err := rooms.GetRoster(ctx, &pb.GetRosterRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	return console.printRoster(roster, c.JSON)
}

func formatRole(isSender bool, stageRole pb.StageRole) string {
	role := "listener"
	if isSender {
		role = "sender"
	}
	if stageRole != pb.StageRole_STAGE_ROLE_UNSPECIFIED {
		role += "," + formatStageRole(stageRole)
	}
	return role
}

func (c *Console) printRoster(roster *pb.GetRosterResponse, isJSON bool) error {
	if isJSON {
		return c.printMessage(roster)
	}
	slices.SortFunc(roster.Entries, func(a, b *pb.RosterEntry) int {
		return cmp.Or(cmp.Compare(a.UserId, b.UserId), cmp.Compare(a.DeviceId, b.DeviceId))
	})
	table := terminal.NewTable(c.Stdout, "USER", "DEVICE", "ROLE", "MEMBERSHIP", "KIND", "NAME")
	for _, entry := range roster.Entries {
		table.AddRow(entry.UserId, entry.DeviceId, formatRole(entry.IsSender, entry.StageRole), fmt.Sprintf("%.8x", entry.MembershipId), event.FormatKind(entry.Kind), entry.Name)
	}
	return table.Flush()
}

func (c *rosterCommand) compareRosters(ctx context.Context, console *Console, rooms roomClient) error {
	comparison, err := rooms.CompareRosters(ctx, &pb.CompareRostersRequest{RoomId: c.Room})
	if err != nil {
		return err
	}
	if c.JSON {
		return errors.Join(console.printMessage(comparison), checkAgreement(comparison.Digests))
	}
	table := terminal.NewTable(console.Stdout, "SERVER", "MEMBERS", "DIGEST")
	for _, digest := range comparison.Digests {
		if digest.HasAnswered {
			table.AddRow(digest.ServerName, digest.MemberCount, fmt.Sprintf("%.8x", digest.Digest))
		} else {
			table.AddRow(digest.ServerName, "-", "no answer")
		}
	}
	if err := errors.Join(table.Flush(), checkAgreement(comparison.Digests)); err != nil {
		return err
	}
	console.printLine("All servers agree.")
	return nil
}

// checkAgreement returns nil if every server answered with the same digest.
func checkAgreement(digests []*pb.RosterDigest) error {
	for _, digest := range digests {
		if !digest.HasAnswered {
			return fmt.Errorf("%s did not answer", digest.ServerName)
		}
	}
	for _, digest := range digests {
		if !bytes.Equal(digest.Digest, digests[0].Digest) {
			return fmt.Errorf("%s and %s differ", digests[0].ServerName, digest.ServerName)
		}
	}
	return nil
}
