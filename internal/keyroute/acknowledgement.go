package keyroute

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// outlet numbers the envelopes that one connection sends, and tracks their acknowledgements. It is safe for concurrent use.
type outlet struct {
	send func(*pb.KeyEnvelope)

	mutex      sync.Mutex // guards the fields below
	lastNumber uint64
	// pending has the callback of each unacknowledged envelope. It is nil once the connection has closed.
	pending map[uint64]func(isAcknowledged bool)
}

func newOutlet(send func(*pb.KeyEnvelope)) *outlet {
	return &outlet{send: send, pending: map[uint64]func(bool){}}
}

// sendEnvelope returns the number that it gave envelope. finish is called later, at the acknowledgement or the close. If the
// connection has closed already, it returns zero and never calls finish.
func (o *outlet) sendEnvelope(envelope *pb.KeyEnvelope, finish func(isAcknowledged bool)) (number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.pending == nil {
		return 0
	}
	o.lastNumber++
	envelope.Number, o.pending[o.lastNumber] = o.lastNumber, finish
	o.send(envelope)
	return o.lastNumber
}

// takeCallback stops tracking an envelope. It returns nil if that has happened before.
func (o *outlet) takeCallback(number uint64) func(bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	finish := o.pending[number]
	delete(o.pending, number)
	return finish
}

func (o *outlet) applyAcknowledgements(numbers []uint64) {
	for _, number := range numbers {
		if finish := o.takeCallback(number); finish != nil {
			finish(true)
		}
	}
}

// close calls the callbacks of the unacknowledged envelopes, oldest first.
func (o *outlet) close() {
	o.mutex.Lock()
	pending := o.pending
	o.pending = nil
	o.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(pending)) {
		pending[number](false)
	}
}

// inlet collects the acknowledgements that one connection has yet to send. It is safe for concurrent use.
type inlet struct {
	send func(*pb.KeyEnvelope)

	mutex   sync.Mutex // guards the fields below
	numbers []uint64
	// isAnswerDue is also set by an envelope that cannot be acknowledged yet, since its sender would take silence for a failure.
	isAnswerDue bool
}

// issueTicket returns a ticket with one holder, which acknowledges the envelope number.
func (i *inlet) issueTicket(number uint64) *ticket {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isAnswerDue = true
	issued := &ticket{inlet: i, number: number}
	issued.holderCount.Store(1)
	return issued
}

func (i *inlet) sendAcknowledgements() {
	i.mutex.Lock()
	numbers, isDue := i.numbers, i.isAnswerDue
	i.numbers, i.isAnswerDue = nil, false
	i.mutex.Unlock()
	if isDue {
		i.send(&pb.KeyEnvelope{AcknowledgedNumbers: numbers})
	}
}

// ticket acknowledges an envelope when its last holder releases it. The methods do nothing on a nil ticket.
type ticket struct {
	inlet       *inlet
	number      uint64
	holderCount atomic.Int32
}

// hold must be called by a holder.
func (t *ticket) hold() {
	if t != nil {
		t.holderCount.Add(1)
	}
}

func (t *ticket) release() {
	if t != nil && t.holderCount.Add(-1) == 0 {
		t.inlet.mutex.Lock()
		defer t.inlet.mutex.Unlock()
		t.inlet.numbers, t.inlet.isAnswerDue = append(t.inlet.numbers, t.number), true
	}
}
