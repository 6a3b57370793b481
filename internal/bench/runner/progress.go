package runner

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/bench/driver"
	"github.com/rollcall/rollcall/internal/bench/runclock"
)

const (
	// logStatusInterval spaces the status lines when the output is not a terminal.
	logStatusInterval = 10 * time.Second
	eraseLine         = "\r\x1b[K"
)

// display writes messages and a status line, which a terminal updates in place.
type display struct {
	mutex      sync.Mutex // guards output
	output     io.Writer
	isTerminal bool
}

func (d *display) printMessage(format string, arguments ...any) {
	d.replaceStatus(fmt.Sprintf(format+"\n", arguments...))
}

func (d *display) replaceStatus(text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isTerminal {
		text = eraseLine + text
	}
	fmt.Fprint(d.output, text)
}

// showProgress runs until the run ends.
func (r *run) showProgress() {
	interval, lineEnd := logStatusInterval, "\n"
	if r.display.isTerminal {
		interval, lineEnd = sampleInterval, ""
	}
	for runclock.Sleep(r.ctx, interval) == nil {
		r.display.replaceStatus(r.formatStatus() + lineEnd)
	}
	r.display.replaceStatus("")
}

func (r *run) formatStatus() string {
	now := r.clock.GetElapsed()
	var total driver.Progress
	for _, c := range r.children {
		progress := c.getProgress()
		total.MemberCount += progress.MemberCount
		total.PendingJoinCount += progress.PendingJoinCount
		total.FinishedCallCount += progress.FinishedCallCount
	}
	parts := []string{fmt.Sprintf("%4.0f of %g s", now.Seconds(), r.plan.Scenario.Duration)}
	if len(r.load.calls) > 0 {
		parts = append(parts, fmt.Sprintf("%d devices in calls, %d joining", total.MemberCount, total.PendingJoinCount))
	}
	if now >= r.plan.Scenario.Duration.ToDuration() && r.load.partCount == 0 {
		parts = append(parts, fmt.Sprintf("%d of %d calls compared", total.FinishedCallCount, len(r.load.calls)))
	}
	for _, f := range r.schedule.Faults {
		if f.Start <= now && now < f.End {
			parts = append(parts, fmt.Sprintf("%s %v", f.Kind, f.Servers))
		}
	}
	return strings.Join(parts, " | ")
}
