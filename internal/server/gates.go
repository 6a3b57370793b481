package server

import (
	"time"

	"github.com/rollcall/rollcall/internal/admission"
	"github.com/rollcall/rollcall/internal/gateway"
)

// A gate with a smaller target yields to the others. Only joins stop altogether, since any connection may carry
// a resume or a ban. journal/overload.md has the measurements.
var (
	markedPolicy   = admission.Policy{MinGroupSize: 16, MaxGroupSize: 256, TargetBacklog: 200 * time.Millisecond}
	gracePolicy    = admission.Policy{MinGroupSize: 8, MaxGroupSize: 256, TargetBacklog: 120 * time.Millisecond}
	unmarkedPolicy = admission.Policy{MinGroupSize: 2, MaxGroupSize: 128, TargetBacklog: 40 * time.Millisecond}
	joinPolicy     = admission.Policy{MaxGroupSize: 64, TargetBacklog: 100 * time.Millisecond}
)

func (s *server) newGates(probe *admission.Probe) gateway.Gates {
	waitForScheduler := func() { <-probe.Start() }
	waitForBacklog := func() {
		waitForScheduler()
		if current, err := s.peekRun(); err == nil {
			current.engine.WaitForQueues()
		}
	}
	return gateway.Gates{
		// The handshakes of a restart use the other cores while the engine is busy.
		Marked:   admission.NewGate(markedPolicy, waitForScheduler),
		Grace:    admission.NewGate(gracePolicy, waitForScheduler),
		Unmarked: admission.NewGate(unmarkedPolicy, waitForBacklog),
		Joins:    admission.NewGate(joinPolicy, waitForBacklog),
	}
}
