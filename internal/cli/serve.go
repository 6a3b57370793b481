package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/governor"
	"github.com/rollcall/rollcall/internal/server"
)

type serveCommand struct{ configFlag }

func (c *serveCommand) Run(ctx context.Context, console *Console) error {
	loaded, secrets, err := c.loadServerFiles()
	if err != nil {
		return err
	}
	// Certificate renewal hooks send SIGHUP to mean "reload", which the server does by itself.
	signal.Ignore(syscall.SIGHUP)
	group, ctx := errgroup.WithContext(ctx)
	if os.Getenv("GOGC") == "" {
		group.Go(func() error { governor.AdjustHeap(ctx); return nil })
	}
	group.Go(func() error { return governor.AdjustThreads(ctx) })
	group.Go(func() error {
		return server.Run(ctx, server.Options{Config: loaded, Secrets: secrets, Version: console.getVersion(), Logger: loaded.Log.NewLogger(console.Stderr)})
	})
	return group.Wait()
}
