package core

import (
	"context"
	"reflect"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// selfCancellingContext ends just after the event loop has found it alive.
type selfCancellingContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c selfCancellingContext) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

func TestWatchThatIsCancelledAsItBeginsLeavesNoWatcher(t *testing.T) {
	runFederation(t, abc[:1], func(f *testFederation) {
		a := f.servers["a"]
		a.join("member", a.createRoom())
		for range 200 {
			ctx, cancel := context.WithCancel(context.Background())
			_ = a.engine.WatchRosters(selfCancellingContext{ctx, cancel}, nil, func(*pb.WatchRostersResponse) error { return context.Canceled }) // It ends with ctx.
		}
		var watcherCount int
		_ = a.engine.stage(func() error {
			watcherCount = reflect.ValueOf(a.engine.Service).Elem().FieldByName("watchers").FieldByName("ofAllRooms").Len()
			return nil
		})
		if watcherCount != 0 {
			f.t.Errorf("%d watchers remain, expected none", watcherCount)
		}
	})
}
