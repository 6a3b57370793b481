package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/rollcall/rollcall/internal/server"
)

// serverGCPercent is below Go's 100 because most of a server's heap is idle connections, which stay live.
const serverGCPercent = 50

type serveCommand struct{ configFlag }

func (c *serveCommand) Run(ctx context.Context, console *Console) error {
	loaded, secrets, err := c.loadServerFiles()
	if err != nil {
		return err
	}
	// Certificate renewal hooks send SIGHUP to mean "reload", which the server does by itself.
	signal.Ignore(syscall.SIGHUP)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(serverGCPercent)
	}
	return server.Run(ctx, server.Options{
		Config:  loaded,
		Secrets: secrets,
		Version: console.getVersion(),
		Logger:  loaded.Log.NewLogger(console.Stderr),
	})
}
