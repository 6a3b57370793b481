package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/atomicfile"
	"github.com/rollcall/rollcall/internal/platform/cpu"
	"github.com/rollcall/rollcall/internal/platform/governor"
	"github.com/rollcall/rollcall/internal/server"
)

type serveCommand struct{ configFlag }

func (c *serveCommand) Run(ctx context.Context, console *Console, loaded config.Config, secrets *config.Secrets) error {
	// Certificate renewal hooks send SIGHUP to mean "reload", which the server does by itself.
	signal.Ignore(syscall.SIGHUP)
	logger := loaded.Log.NewLogger(console.Stderr)
	slog.SetDefault(logger) // Libraries write to the default of package log.
	// The operator may have just copied these files here, and the start after a power loss needs them.
	for _, path := range []string{c.Config, loaded.KeyFile, loaded.Federation.DirectoryFile, loaded.Devices.CertificateFile, loaded.Devices.PrivateKeyFile, loaded.DataDirectory} {
		if err := atomicfile.Sync(path); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	runtimeOptions := governor.Options{PollInterval: 100 * time.Millisecond}
	if os.Getenv("GOGC") == "" {
		governor.UseHugePages()
		runtimeOptions.Garbage = newGarbagePolicy()
	}
	group.Go(func() error { governor.Run(ctx, runtimeOptions); return nil })
	group.Go(func() error {
		return server.Run(context.WithoutCancel(ctx), server.Options{
			Config: loaded, Secrets: secrets, Version: console.getVersion(), Terminate: ctx.Done(), Logger: logger,
			ReadCPUUsage: new(cpu.Meter).ReadUsage, GetLogDropCount: console.log.GetDropCount,
		})
	})
	return group.Wait()
}

// newGarbagePolicy allows a third of Go's default garbage, because most of a large heap is idle connections, which stay
// live. It allows more in a small heap, and after three collections within busyDuration, as in a recovery. A large
// call's rotation causes at most two.
func newGarbagePolicy() governor.GarbagePolicy {
	const minGarbageSize, minBusyDuration, liveSizePerBusySecond = 64 << 20, 3 * time.Second, 128 << 20
	collectionTimes := slices.Repeat([]time.Time{time.Now()}, 3)
	return func(liveSize int64) int64 {
		// One collection of 1 GB takes 1.5 s.
		busyDuration := max(minBusyDuration, time.Duration(liveSize/liveSizePerBusySecond)*time.Second)
		isBusy := time.Since(collectionTimes[0]) < busyDuration
		collectionTimes = append(collectionTimes[1:], time.Now())
		if isBusy {
			return max(liveSize, minGarbageSize)
		}
		return max(liveSize/3, minGarbageSize)
	}
}
