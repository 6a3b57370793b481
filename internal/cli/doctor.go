package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/platform/tcp"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxConcurrentDiagnoses keeps doctor quick when many peers time out.
	maxConcurrentDiagnoses = 16
	lookupTimeout          = 2 * time.Second
)

type doctorCommand struct {
	adminFlags
	Peers []string `arg:"" optional:"" name:"peer" help:"Server names. Without them, the command checks this server and every other that is not revoked."`
}

func (c *doctorCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	if len(c.Peers) > 0 {
		return diagnosePeers(ctx, console, admin, c.Peers)
	}
	status, err := admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	table := terminal.NewTable(console.Stdout)
	addCheckRows(table, append(status.Checks, checkDeviceName(ctx, status, c.Server, tcp.LookupHost)...))
	table.AddRow()
	if err := table.Flush(); err != nil {
		return err
	}
	installed, err := fetchDirectory(ctx, admin)
	if err == nil {
		err = diagnosePeers(ctx, console, admin, slices.DeleteFunc(installed.ListActive(), func(name string) bool { return name == status.ServerName }))
	}
	return errors.Join(checkHealth(status), err)
}

// checkDeviceName warns if browsers seem to reach the nodes through one DNS name: the host of serverURL, or else the server's name.
func checkDeviceName(ctx context.Context, status *pb.GetStatusResponse, serverURL string, lookupHost func(context.Context, string) ([]string, error)) []*pb.HealthCheck {
	if len(status.Nodes) < 2 || len(status.NodeUrls) > 0 {
		return nil
	}
	host := status.ServerName
	if parsed, err := url.Parse(serverURL); err == nil && parsed.Host != "" {
		host = parsed.Hostname()
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, _ := lookupHost(ctx, host) // A name that does not resolve shows nothing.
	ipv6Count := len(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !strings.Contains(address, ":") }))
	if max(ipv6Count, len(addresses)-ipv6Count) < 2 {
		return nil
	}
	return []*pb.HealthCheck{{Name: "device_name", Level: pb.HealthLevel_HEALTH_LEVEL_WARNING, Detail: fmt.Sprintf(
		"%s has the addresses %s, and a browser stays with one that hangs; unless they are load balancers, set nodes.device_url on each node", host, strings.Join(addresses, ", "))}}
}

func diagnosePeers(ctx context.Context, console *Console, admin adminClient, peers []string) error {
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

func fetchDirectory(ctx context.Context, admin adminClient) (*directory.Directory, error) {
	response, err := admin.GetDirectory(ctx, &pb.GetDirectoryRequest{})
	if err != nil {
		return nil, err
	}
	return directory.ParseFile(response.Directory, nil)
}
