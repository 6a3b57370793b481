package core

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// selfCancellingContext ends just after the last of checkCount checks has found it alive.
type selfCancellingContext struct {
	context.Context
	cancel     context.CancelFunc
	checkCount *atomic.Int64
}

func (c selfCancellingContext) Err() error {
	if c.checkCount.Add(-1) == 0 {
		defer c.cancel()
	}
	return c.Context.Err()
}

// The watch waits for the silent server b, so a later iteration than its first adds the watcher.
func TestWatchThatIsCancelledAsItBeginsLeavesNoWatcher(t *testing.T) {
	runFederation(t, abc[:2], func(f *testFederation) {
		a := f.servers["a"]
		f.startCall(abc[:2])
		for index := range int64(4) {
			a.restart()
			f.dropMessages("b", "a")
			var checkCount atomic.Int64
			checkCount.Store(index + 1)
			ctx, cancel := context.WithCancel(context.Background())
			_ = a.engine.WatchRosters(selfCancellingContext{ctx, cancel, &checkCount}, nil, func(*pb.WatchRostersResponse) error { return context.Canceled }) // It ends with ctx.
			var watcherCount int
			_ = a.engine.stage(func() error {
				watcherCount = reflect.ValueOf(a.engine.Service).Elem().FieldByName("watchers").FieldByName("ofAllRooms").Len()
				return nil
			})
			if watcherCount != 0 {
				f.t.Errorf("%d watchers remain, expected none", watcherCount)
			}
		}
	})
}
