package cli

import (
	"context"
	"os/signal"
	"syscall"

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
	return server.Run(ctx, server.Options{
		Config:  loaded,
		Secrets: secrets,
		Version: console.getVersion(),
		Logger:  loaded.Log.NewLogger(console.Stderr),
	})
}
