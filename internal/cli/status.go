package cli

import (
	"context"
	"fmt"

	"github.com/rollcall/rollcall/internal/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type statusCommand struct {
	adminFlags
	Calls   uint32 `default:"10" help:"How many of the largest calls to list."`
	Compare bool   `help:"Also show whether the servers of each listed call agree on its roster."`
	JSON    bool   `help:"Print the API's status response, without the calls."`
}

func (c *statusCommand) Run(ctx context.Context, console *Console) error {
	admin, err := c.newAdminClient()
	if err != nil {
		return err
	}
	status, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	if c.JSON {
		err = console.printMessage(status)
	} else {
		err = c.printStatus(ctx, console, admin, status)
	}
	if err == nil && !status.IsReady {
		return fmt.Errorf("%s is not ready: %s", status.ServerName, status.UnreadyReason)
	}
	return err
}

func (c *statusCommand) printStatus(ctx context.Context, console *Console, admin adminClient, status *pb.GetStatusResponse) error {
	table := terminal.NewTable(console.Stdout)
	table.AddRow("server", status.ServerName)
	table.AddRow("version", status.Version)
	table.AddRow("ready", status.IsReady)
	table.AddRow("directory version", status.DirectoryVersion)
	table.AddRow("devices", status.DeviceCount)
	table.AddRow("calls", status.CallCount)
	addPeerRows(table, status.Peers)
	addMirrorRows(table, status.Mirrors)
	if status.IsReady && c.Calls > 0 {
		listed, err := admin.ListCalls(ctx, &pb.ListCallsRequest{Limit: c.Calls, Compare: c.Compare})
		if err != nil {
			return err
		}
		addCallRows(table, listed.Calls)
	}
	return table.Flush()
}

func addPeerRows(table terminal.Table, peers []*pb.PeerStatus) {
	table.AddRow()
	table.AddRow("PEER", "PATH", "ROUND TRIP", "RENEWAL AGE", "ROOMS", "LAST ERROR")
	for _, peer := range peers {
		path, roundTrip, renewalAge := terminal.FormatEnum(peer.Path), "-", "-"
		if peer.RelayName != "" {
			path += " by " + peer.RelayName
		}
		if peer.RoundTripMs > 0 {
			roundTrip = fmt.Sprintf("%.1f ms", peer.RoundTripMs)
		}
		if peer.RenewalAgeMs != nil {
			renewalAge = fmt.Sprintf("%.1f s", *peer.RenewalAgeMs/1000)
		}
		table.AddRow(peer.ServerName, path, roundTrip, renewalAge, peer.SharedRoomCount, peer.LastError)
	}
}

func addMirrorRows(table terminal.Table, mirrors []*pb.MirrorStatus) {
	table.AddRow()
	table.AddRow("MIRROR", "CONNECTED", "RECORDS BEHIND")
	for _, mirror := range mirrors {
		table.AddRow(mirror.ServerName, mirror.IsConnected, mirror.LagRecordCount)
	}
}

func addCallRows(table terminal.Table, calls []*pb.CallStatus) {
	table.AddRow()
	table.AddRow("CALL", "MEMBERS", "LOCAL", "SERVERS", "ROSTERS", "NAME")
	for _, call := range calls {
		agreement := "-"
		if err := checkAgreement(call.Digests); err != nil {
			agreement = err.Error()
		} else if len(call.Digests) > 0 {
			agreement = "agree"
		}
		table.AddRow(call.RoomId, call.MemberCount, call.LocalMemberCount, len(call.Servers), agreement, call.Name)
	}
}
