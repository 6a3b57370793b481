package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// offsetReloadInterval is how long an offset from the wall clock offset file is used.
const offsetReloadInterval = 100 * time.Millisecond

func newSystemClock(settings config.Debug) clock.Clock {
	system := clock.System{WallOffset: time.Duration(settings.WallClockOffset)}
	if settings.WallClockOffsetFile == "" {
		return system
	}
	return &skewedClock{System: system, path: settings.WallClockOffsetFile}
}

// skewedClock adds the duration in a file to the calendar time, so that a test can step the clock
// of a running server. A missing or unreadable file adds nothing.
type skewedClock struct {
	clock.System
	path             string
	offset, reloadAt atomic.Int64
}

func (c *skewedClock) WallTime() time.Time {
	if now := c.Now(); int64(now) >= c.reloadAt.Load() {
		c.reloadAt.Store(int64(now.Add(offsetReloadInterval)))
		content, _ := os.ReadFile(c.path)
		offset, _ := time.ParseDuration(strings.TrimSpace(string(content)))
		c.offset.Store(int64(offset))
	}
	return c.System.WallTime().Add(time.Duration(c.offset.Load()))
}

// AfterFunc implements clock.Scheduler, without which each timer would have a goroutine.
func (c *skewedClock) AfterFunc(delay time.Duration, run func()) (stop func()) {
	return clock.AfterFunc(c.System, delay, run)
}

// serveProfiles serves /debug/pprof/ until ctx ends, if the configuration asks for it.
func (s *server) serveProfiles(ctx context.Context) error {
	if s.Config.Debug.PprofAddress == "" {
		return nil
	}
	listener, err := s.Listen(s.Config.Debug.PprofAddress)
	if err != nil {
		return fmt.Errorf("listen for profiles: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	profiles := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { profiles.Close() })()
	if err := profiles.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
