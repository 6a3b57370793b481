package cli

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/directory"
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

// maxConcurrentDiagnoses keeps doctor quick when many peers time out.
const maxConcurrentDiagnoses = 16

type doctorCommand struct {
	adminFlags
	Peers []string `arg:"" optional:"" name:"peer" help:"Server names. The default is every other server that is not revoked."`
}

func (c *doctorCommand) Run(ctx context.Context, console *Console) error {
	admin, err := c.newAdminClient()
	if err != nil {
		return err
	}
	peers := c.Peers
	if len(peers) == 0 {
		if peers, err = listPeerNames(ctx, admin); err != nil {
			return err
		}
	}
	if len(peers) == 0 {
		console.printLine("The directory lists no other server.")
		return nil
	}

	diagnoses := make([]*pb.DiagnosePeerResponse, len(peers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDiagnoses)
	for index, peer := range peers {
		group.Go(func() (err error) {
			diagnoses[index], err = admin.DiagnosePeer(ctx, &pb.DiagnosePeerRequest{ServerName: peer})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}

	var failedPeers []string
	table := terminal.NewTable(console.Stdout, "PEER", "STEP", "RESULT", "DETAIL")
	for index, peer := range peers {
		hasFailed := false
		for _, step := range diagnoses[index].Steps {
			result := "ok"
			if !step.HasPassed {
				result, hasFailed = "FAILED", true
			}
			table.AddRow(peer, step.Name, result, step.Detail)
		}
		if hasFailed {
			failedPeers = append(failedPeers, peer)
		}
	}
	if err := table.Flush(); err != nil || len(failedPeers) == 0 {
		return err
	}
	return fmt.Errorf("a step failed for %s", strings.Join(failedPeers, ", "))
}

func listPeerNames(ctx context.Context, admin adminClient) ([]string, error) {
	status, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	installed, err := fetchDirectory(ctx, admin)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, server := range installed.ListServers() {
		if !server.IsRevoked && server.Name != status.ServerName {
			names = append(names, server.Name)
		}
	}
	return names, nil
}

func fetchDirectory(ctx context.Context, admin adminClient) (*directory.Directory, error) {
	response, err := admin.GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if err != nil {
		return nil, err
	}
	return directory.ParseSelfSigned(response.Directory)
}
