package tcp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/admission"
)

func TestAcceptLeavesAConnectionQueuedWhileItsGateIsClosed(t *testing.T) {
	listener, gate := listen(t), admission.NewGate(admission.Policy{MaxGroupSize: 1, TargetBacklog: time.Hour}, func() {})
	listener.SetGate(gate)
	resume := gate.Suspend()
	dial(t, listener)
	var isResumed atomic.Bool
	time.AfterFunc(50*time.Millisecond, func() {
		isResumed.Store(true)
		resume()
	})
	accepted, err := listener.Accept()
	if err != nil || !isResumed.Load() {
		t.Fatalf("Accept returned error %v while isResumed was %t", err, isResumed.Load())
	}
	accepted.Close()
}
