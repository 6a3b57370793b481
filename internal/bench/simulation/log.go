package simulation

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/rollcall/rollcall/internal/bench/runclock"
)

// runLog collects the logs of all servers in one timeline.
type runLog struct {
	clock *runclock.Clock

	mutex sync.Mutex // guards text
	text  strings.Builder
}

// Write takes one line.
func (l *runLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	fmt.Fprintf(&l.text, "%8.3f s: %s", l.clock.GetElapsed().Seconds(), line)
	return len(line), nil
}

func (l *runLog) format() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.String()
}

func (l *runLog) newLogger(serverIndex int) *slog.Logger {
	dropTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{ReplaceAttr: dropTime})).With("at", serverIndex)
}
