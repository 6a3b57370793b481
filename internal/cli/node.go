package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

type nodeCommand struct {
	List   nodeListCommand   `cmd:"" help:"List the server's nodes."`
	Remove nodeRemoveCommand `cmd:"" help:"Remove a node that has been stopped for good."`
	Detach nodeDetachCommand `cmd:"" help:"Make a stopped node's database that of a single node, after the others are lost or stopped for good."`
}

type nodeListCommand struct{ adminFlags }

func (c *nodeListCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	listed, err := admin.ListNodes(ctx, &pb.ListNodesRequest{})
	switch {
	case err != nil:
		return err
	case len(listed.Nodes) > 0:
		table := terminal.NewTable(console.Stdout)
		addNodeRows(table, listed.Nodes)
		return table.Flush()
	case listed.IsLeader:
		console.printLine("The server has one node.")
		return nil
	default:
		return errors.New("this node has not joined the others yet; `rollcall status` has the cause")
	}
}

func addNodeRows(table terminal.Table, nodes []*pb.NodeStatus) {
	table.AddRow("NODE", "ROLE", "REACHABLE", "ENTRIES BEHIND", "VERSION", "PROBLEM")
	for _, listed := range nodes {
		role := "joining"
		switch {
		case listed.IsLeader:
			role = "leader"
		case listed.IsVoter:
			role = "follower"
		case listed.ServesOnlyDevices:
			role = "devices"
		}
		table.AddRow(listed.Address, role, listed.IsReachable, listed.LagEntryCount, listed.Version, listed.Problem)
	}
}

type nodeRemoveCommand struct {
	adminFlags
	Address string `arg:"" help:"The node's nodes.address."`
}

func (c *nodeRemoveCommand) Run(ctx context.Context, console *Console, admin adminClient) error {
	_, err := admin.RemoveNode(ctx, &pb.RemoveNodeRequest{Address: c.Address})
	if err == nil {
		console.printLine("Removed %s. Delete it from nodes.addresses on the other nodes.", c.Address)
	}
	return err
}

type nodeDetachCommand struct {
	configFlag
	AcceptLoss bool `help:"Detach although the other nodes may have acknowledged writes that neither this node nor a mirror has."`
}

// checkHasDatabase refuses the configuration of a node that only serves devices, in which a command would create a store that nothing reads.
func checkHasDatabase(loaded config.Config) error {
	if loaded.Nodes.ServesOnlyDevices {
		return errors.New("nodes.serves_only_devices is true, so this node has no database; run the command on a voting node")
	}
	return nil
}

func (c *nodeDetachCommand) Run(console *Console, loaded config.Config) error {
	if err := checkHasDatabase(loaded); err != nil {
		return err
	}
	if _, err := os.Stat(loaded.DataDirectory); err != nil {
		return err
	}
	opened, err := store.Open(store.Options{Directory: loaded.DataDirectory})
	if err != nil {
		return fmt.Errorf("%w; the node must be stopped", err)
	}
	if err := errors.Join(node.Detach(opened, c.AcceptLoss), opened.Close()); err != nil {
		return err
	}
	console.printLine("Detached %s. Empty the data_directory of every other node before it starts again. The server will be ready once its mirrors have answered.", loaded.DataDirectory)
	return nil
}
