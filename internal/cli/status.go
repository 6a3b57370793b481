package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type statusCommand struct {
	adminFlags
	Calls   uint32 `default:"10" help:"How many of the largest calls to list."`
	Compare bool   `help:"Also show whether the servers of each listed call agree on its roster."`
	JSON    bool   `help:"Print the API's status response, without the calls."`
}

func (c *statusCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	status, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	if c.JSON {
		err = console.printMessage(status)
	} else {
		err = c.printStatus(ctx, console, admin, status)
	}
	return cmp.Or(err, checkHealth(status))
}

// checkHealth returns an error if the server is not ready or one of its checks has failed.
func checkHealth(status *pb.GetStatusResponse) error {
	if !status.IsReady {
		return fmt.Errorf("%s is not ready: %s", status.ServerName, status.UnreadyReason)
	}
	var errs []error
	for _, check := range status.Checks {
		if check.Level == pb.HealthLevel_HEALTH_LEVEL_FAILED {
			errs = append(errs, fmt.Errorf("the check %s failed: %s", check.Name, check.Detail))
		}
	}
	return errors.Join(errs...)
}

func addCheckRows(table terminal.Table, checks []*pb.HealthCheck) {
	table.AddRow("CHECK", "RESULT", "DETAIL")
	for _, check := range checks {
		result := terminal.FormatEnum(check.Level)
		if check.Level != pb.HealthLevel_HEALTH_LEVEL_OK {
			result = strings.ToUpper(result)
		}
		table.AddRow(check.Name, result, check.Detail)
	}
}

func (c *statusCommand) printStatus(ctx context.Context, console *Console, admin adminClient, status *pb.GetStatusResponse) error {
	table := terminal.NewTable(console.Stdout)
	table.AddRow("server", status.ServerName)
	table.AddRow("version", status.Version)
	table.AddRow("ready", status.IsReady)
	table.AddRow("directory version", status.DirectoryVersion)
	table.AddRow("devices", status.DeviceCount)
	table.AddRow("calls", status.CallCount)
	table.AddRow()
	addCheckRows(table, status.Checks)
	if len(status.Nodes) > 0 {
		table.AddRow()
		addNodeRows(table, status.Nodes)
	}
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
	table.AddRow("PEER", "PATH", "ROUND TRIP", "RENEWAL AGE", "ROOMS", "VERSION", "LAST ERROR")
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
		table.AddRow(peer.ServerName, path, roundTrip, renewalAge, peer.SharedRoomCount, cmp.Or(peer.Version, "-"), peer.LastError)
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
