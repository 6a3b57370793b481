package federation

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
)

func TestDeadPredialedSocketDelaysNoLink(t *testing.T) {
	runFederation(t, 2, func(t *testing.T, f *testFederation) {
		old, b := f.servers[0], f.servers[1]
		old.stop()
		var isTaken atomic.Bool
		a := f.startInstance(old.name, old.name, old.options.Directory.Get(), 0, func(options *Options) {
			options.TakeSocket = func(context.Context, string) net.Conn {
				if isTaken.Swap(true) {
					return nil
				}
				socket, other := net.Pipe()
				other.Close()
				return socket
			}
		})
		f.servers[0] = a
		a.Require(b.name)
		waitForPath(t, a, b, direct, 2*tickInterval+4*roundTrip)
	})
}
