package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/platform/cpu"
	"github.com/rollcall/rollcall/internal/platform/governor"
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
	var runtimeOptions governor.Options
	if os.Getenv("GOGC") == "" {
		governor.UseHugePages()
		runtimeOptions.Garbage = newGarbagePolicy()
	}
	group.Go(func() error { governor.Run(ctx, runtimeOptions); return nil })
	group.Go(func() error {
		return server.Run(context.WithoutCancel(ctx), server.Options{
			Config: loaded, Secrets: secrets, Version: console.getVersion(), Terminate: ctx.Done(), Logger: loaded.Log.NewLogger(console.Stderr),
			ReadCPUUsage: new(cpu.Meter).ReadUsage,
		})
	})
	return group.Wait()
}

// newGarbagePolicy allows half of Go's default garbage, because most of a large heap is idle connections, which stay
// live. It allows more in a small heap, and while collections follow each other closely, as in a recovery.
func newGarbagePolicy() governor.GarbagePolicy {
	const minGarbageSize, minCollectionInterval = 80 << 20, 3 * time.Second
	collectedAt := time.Now()
	return func(liveSize int64) int64 {
		interval := time.Since(collectedAt)
		collectedAt = collectedAt.Add(interval)
		if interval < minCollectionInterval {
			return max(liveSize, minGarbageSize)
		}
		return max(liveSize/2, minGarbageSize)
	}
}
