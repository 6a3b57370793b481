package server

import (
	"time"

	"github.com/rollcall/rollcall/internal/admission"
)

// Accepts yield first, because a connection costs nothing while the kernel queues it. Only joins stop
// altogether: a connection may carry a resume or a ban. journal/overload.md has the measurements.
var (
	acceptPolicy    = admission.Policy{MinGroupSize: 2, MaxGroupSize: 128, TargetBacklog: 40 * time.Millisecond}
	joinPolicy      = admission.Policy{MaxGroupSize: 64, TargetBacklog: 100 * time.Millisecond}
	handshakePolicy = admission.Policy{MinGroupSize: 16, MaxGroupSize: 256, TargetBacklog: 200 * time.Millisecond}
)

// gateSet has a server's admission gates. The zero value admits everything at once.
type gateSet struct {
	accepts, handshakes, joins *admission.Gate
}

func (s *server) newGates(probe *admission.Probe) gateSet {
	waitForBacklog := func() {
		<-probe.Start()
		if current, err := s.peekRun(); err == nil {
			current.engine.WaitForQueues()
		}
	}
	return gateSet{
		accepts: admission.NewGate(acceptPolicy, func() {
			// P6: all devices return at once to a server that is not ready, and would overflow the kernel's queue.
			if s.checkReady() == nil {
				waitForBacklog()
			}
		}),
		handshakes: admission.NewGate(handshakePolicy, waitForBacklog),
		joins:      admission.NewGate(joinPolicy, waitForBacklog),
	}
}
