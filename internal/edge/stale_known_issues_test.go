//go:build knownissues

package edge

import (
	"sync"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/gateway"
)

// delayedConnection calls beforeWrite before it passes a frame on.
type delayedConnection struct {
	gateway.Connection
	beforeWrite func()
}

func (c delayedConnection) Write(frame gateway.Frame) {
	c.beforeWrite()
	c.Connection.Write(frame)
}

// P3: the viewer applies every frame at once, like any client that measures no delay. The leaver leaves at the start of the pause.
func TestPauseInsideAWriteAddsNoDepartedMember(t *testing.T) {
	runPausedCall(t, func(c *pausedCall) {
		s := c.viewer.session
		s.mutex.Lock()
		s.connection = delayedConnection{s.connection, sync.OnceFunc(c.timeSource.simulatePause)}
		s.mutex.Unlock()
		c.viewer.server.applyBatch(c.newAddition())
		if c.listsLeaver(c.viewer.waitForView(time.Second)) {
			c.Errorf("the viewer added the leaver after a pause of %v", pauseDuration)
		}
	})
}
