package gateway

import (
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
)

// batch is what one flush writes: the pong, the messages, the keys, lastMessage and the close frame.
type batch struct {
	// pong answers the latest ping, and is nil without one.
	pong []byte
	// messages are shared with other connections and never written to.
	messages             [][]byte
	keys                 []byte
	needsAcknowledgement bool
	// isLast ends the connection. isTruncated says that an overflow discarded what came before.
	isLast, isTruncated bool
	// lastMessage follows the keys, because a device may stop reading at an Error.
	lastMessage []byte

	// size counts the keys, the messages and their slice headers.
	size, largestMessageSize int
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) release() {
	clear(b.messages)
	*b = batch{messages: b.messages[:0], keys: b.keys[:0]}
	batchPool.Put(b)
}

// outbox is a connection's bounded outbound queue, and decides when it is written. It owns the
// writer goroutine, of which at most one runs, and none while nothing is due.
type outbox struct {
	// write runs on the writer goroutine, without the mutex, and may block.
	write func(*batch)
	// runWriter is the method value of writeDue, kept so that starting the goroutine allocates nothing.
	runWriter func()

	// phase is the gateway's offset of the flush times, so that servers do not all flush together.
	phase time.Duration

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending is nil while nothing is queued.
	pending  *batch
	keyCount uint64
	// isSealed refuses further input: the last batch is queued or written, or the socket is closed.
	isSealed bool
	// isDue says that pending is to be written as soon as possible, and implies isWriting.
	isDue, isWriting bool

	// timer makes pending due at deadline, if timerDelay is not zero. The deadline is at most
	// timerDelay away, so a call with that delay or a longer one need not read the clock.
	timer      *time.Timer
	timerDelay time.Duration
	deadline   time.Time
}

func (o *outbox) initialize(write func(*batch)) { o.write, o.runWriter = write, o.writeDue }

// Send implements Connection.
func (o *outbox) Send(encoded []byte, maxDelay time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if b := o.getPending(); b != nil {
		const sliceHeaderSize = 24
		b.messages = append(b.messages, encoded)
		b.size += len(encoded) + sliceHeaderSize
		b.largestMessageSize = max(b.largestMessageSize, len(encoded))
		o.scheduleWrite(maxDelay)
	}
}

// SendKeys implements Connection.
func (o *outbox) SendKeys(records []byte, needsAcknowledgement bool, maxDelay time.Duration) uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// Discarded records count too, so that no acknowledgement of earlier ones can cover them.
	o.keyCount += uint64(len(records) / limits.KeyRecordSize)
	if b := o.getPending(); b != nil {
		b.keys = append(b.keys, records...)
		b.size += len(records)
		b.needsAcknowledgement = b.needsAcknowledgement || needsAcknowledgement
		o.scheduleWrite(maxDelay)
	}
	return o.keyCount
}

// sendPong takes ownership of payload, which is not nil.
func (o *outbox) sendPong(payload []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if b := o.getPending(); b != nil {
		b.pong = payload
		o.scheduleWrite(0)
	}
}

// sendLast queues an optional last message and the close frame, and seals the queue.
func (o *outbox) sendLast(encoded []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if b := o.getPending(); b != nil {
		b.lastMessage, b.isLast, o.isSealed = encoded, true, true
		o.scheduleWrite(0)
	}
}

// discard drops what is queued and seals the queue.
func (o *outbox) discard() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pending, o.isSealed, o.isDue = nil, true, false
	o.stopTimer()
}

// getPending returns the batch to append to, or nil if the queue is sealed.
func (o *outbox) getPending() *batch {
	if o.isSealed {
		return nil
	}
	if o.pending == nil {
		o.pending = batchPool.Get().(*batch)
	}
	return o.pending
}

// scheduleWrite enforces the size bound, and makes pending due within maxDelay.
func (o *outbox) scheduleWrite(maxDelay time.Duration) {
	if o.pending.size-o.pending.largestMessageSize > maxQueueSize {
		// The overflowed batch goes to the garbage collector, so that the pool keeps no huge buffer.
		o.pending, o.isSealed, maxDelay = &batch{isLast: true, isTruncated: true}, true, 0
	}
	switch {
	case o.isDue, o.timerDelay != 0 && o.timerDelay <= maxDelay:
	case maxDelay <= 0:
		o.stopTimer()
		if o.markDue() {
			go o.runWriter()
		}
	default:
		o.startTimer(maxDelay)
	}
}

// startTimer rounds the deadline down to a multiple of maxDelay. The timers of many
// connections then expire together, and share one thread wake-up, which costs more than a write.
func (o *outbox) startTimer(maxDelay time.Duration) {
	now := time.Now()
	delay := maxDelay - (time.Duration(now.UnixNano())+o.phase)%maxDelay
	if deadline := now.Add(delay); o.timerDelay == 0 || deadline.Before(o.deadline) {
		o.deadline = deadline
		if o.timer == nil {
			o.timer = time.AfterFunc(delay, o.handleTimer)
		} else {
			o.timer.Reset(delay)
		}
	}
	o.timerDelay = maxDelay
}

func (o *outbox) stopTimer() {
	if o.timerDelay != 0 {
		o.timerDelay = 0
		o.timer.Stop()
	}
}

// handleTimer may run just after the timer was stopped and started again, which only writes early.
func (o *outbox) handleTimer() {
	o.mutex.Lock()
	isWriter := o.timerDelay != 0 && o.markDue()
	o.stopTimer()
	o.mutex.Unlock()
	if isWriter {
		o.writeDue()
	}
}

// markDue reports whether the caller must start the writer.
func (o *outbox) markDue() bool {
	wasWriting := o.isWriting
	o.isDue, o.isWriting = true, true
	return !wasWriting
}

func (o *outbox) writeDue() {
	for b := o.takeDue(); b != nil; b = o.takeDue() {
		o.write(b)
		b.release()
	}
}

// takeDue returns nil, which ends the writer, if nothing is due.
func (o *outbox) takeDue() *batch {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isDue {
		o.isWriting = false
		return nil
	}
	b := o.pending
	o.pending, o.isDue = nil, false
	return b
}
