package server

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/node"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	"github.com/rollcall/rollcall/internal/node/link"
	"github.com/rollcall/rollcall/internal/store"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// member is this process's part among the server's nodes: a *node.Node for a voter, and a *devicenode.Observer otherwise.
type member interface {
	GetStatus() node.Status
	AwaitLeader(ctx context.Context) (*node.Leader, error)
	SetProblem(problem string)
	SetFailedChecks(checks []*pb.HealthCheck)
	SetCapacity(capacity *pb.NodeCapacity)
	HandOver(ctx context.Context)
}

// getMember returns nil while a voter's store is closed.
func (n *nodeState) getMember() member {
	if n.observer != nil {
		return n.observer
	}
	if local := n.current.Load(); local != nil {
		return local
	}
	return nil
}

func (o Options) getDeviceNodeOptions(links *link.Endpoint) devicenode.Options {
	return devicenode.Options{Address: o.Config.Nodes.Address, Links: links, Directory: o.Directory, Clock: o.Clock, Logger: o.Logger}
}

// newObserver returns nil unless this node only serves devices.
func (o Options) newObserver(links *link.Endpoint) *devicenode.Observer {
	settings := o.Config.Nodes
	if !settings.ServesOnlyDevices {
		return nil
	}
	return devicenode.NewObserver(devicenode.ObserverOptions{
		Options: o.getDeviceNodeOptions(links), Addresses: settings.Addresses, Version: o.Version, DeviceURL: settings.DeviceURL,
	})
}

// createDataDirectory is for a node without a store, which keeps only caches and its local socket there.
func (o Options) createDataDirectory() error {
	if !o.Config.Nodes.ServesOnlyDevices || o.FS != nil {
		return nil
	}
	return cmp.Or(CheckUnusedDatabase(o.Config), os.MkdirAll(o.Config.DataDirectory, 0o700))
}

// CheckUnusedDatabase refuses a database on a node that only serves devices, from which no erasure or retention would delete anything.
func CheckUnusedDatabase(settings config.Config) error {
	if settings.Nodes.ServesOnlyDevices && store.HasDatabase(settings.DataDirectory) {
		return fmt.Errorf("nodes.serves_only_devices is true, but %s has a database, which would keep erased stays; "+
			"if this node was a voter, run `rollcall node remove` for it, and then empty that directory", settings.DataDirectory)
	}
	return nil
}

// deviceNode is a server that only serves devices.
type deviceNode struct{ *server }

// followServer links the edge to each leader until ctx ends. It fails if the server's accounts belong to another OIDC provider.
func (s deviceNode) followServer(ctx context.Context) error {
	observer := s.nodes.observer
	s.setRun(nil, errNoLeader)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { observer.Run(ctx); return nil })
	group.Go(func() error { s.followLeaders(ctx, observer); return nil })
	group.Go(func() error { s.watchNode(ctx, observer); return nil })
	group.Go(func() error { s.watchSigningKey(ctx); return nil })
	group.Go(func() error { s.exchangeKeepAlives(ctx); return nil })
	group.Go(func() (err error) {
		for isListed := !s.health.authenticator.HasProviders(); !isListed && err == nil && s.Clock.Sleep(ctx, nodePollInterval) == nil; {
			owners := observer.ListAccountOwners()
			isListed, err = s.health.authenticator.CheckAccountOwners(owners, len(owners) > 0)
		}
		return err
	})
	return group.Wait()
}
