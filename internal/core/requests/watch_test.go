package requests

import (
	"context"
	"errors"
	"testing"

	"github.com/rollcall/rollcall/internal/commit"
	"github.com/rollcall/rollcall/internal/core/loopstate"
	"github.com/rollcall/rollcall/internal/core/rooms"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// lateHost is the core when a request has waited for a busy room, and its context ends during the iteration that runs it.
type lateHost struct{ Host }

func (lateHost) RunWithRosters(_ context.Context, _ rooms.Selection, change func()) error {
	change()
	return context.Canceled
}

func (lateHost) Run(_ context.Context, change func() error) error { return change() }

func TestWatchThatIsCancelledAsItBeginsLeavesNoWatcher(t *testing.T) {
	s, _ := New(&rooms.Table{Options: rooms.Options{State: &loopstate.State{Clock: clock.NewRuntime(), Pipeline: commit.New(commit.Options{})}}}, lateHost{})
	if err := s.WatchRosters(t.Context(), nil, nil); !errors.Is(err, context.Canceled) || len(s.watchers.ofAllRooms) != 0 {
		t.Errorf("the watch ended with %v and left %d watchers, expected its cancellation and none", err, len(s.watchers.ofAllRooms))
	}
}
