package inbound

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/directory"
	"github.com/rollcall/rollcall/internal/federation"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/platform/elapsed"
	"github.com/rollcall/rollcall/internal/store"
	"github.com/rollcall/rollcall/internal/wire"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

const (
	// maxPendingInputCount bounds the inputs that wait for the rest of their frames.
	maxPendingInputCount = 128
	// MaxFrameFieldCount fits a summary of replication.MaxWatermarkCount watermarks, and bounds a decoded frame to about 70 MB.
	MaxFrameFieldCount = 8 * replication.MaxWatermarkCount
)

// ErrStopped is the error of a wait that Options.Stopped has ended.
var ErrStopped = errors.New("the core has stopped")

// Options describe one lane of one link.
type Options struct {
	ServerName, PeerName string
	Lane                 federation.Lane
	Directory            *directory.Holder
	Quota                *Quota
	// Fragments is that of the link. Only its events lane uses it.
	Fragments *FragmentBuffer
	// ElapsedClock dates removals. ReceivedAt follows the arrival of the frames.
	ElapsedClock *elapsed.Clock
	ReceivedAt   clock.Time
	// WaitForDowntime precedes each reading of ElapsedClock. It may block.
	WaitForDowntime func()
	// Store is read for the requests that concern no loaded room. That misses only the open batch, of which no server has been told.
	Store *store.Store
	// Apply has the core apply a prefix of inputs, up to the first error. duration is how long that occupied the core.
	Apply func(inputs []Input) (appliedCount int, duration time.Duration, err error)
	// Stopped is closed when the core has stopped.
	Stopped <-chan struct{}
}

// receiver handles the frames that a lane had waiting. Their inputs share calls of Apply, since in a busy process each
// call costs a pass of the scheduler; see journal/decisions/failures/lock-convoys.md.
type receiver struct {
	Options
	// current is the message that is being verified.
	current Input
	// peerElapsedTime is the peer's elapsed clock when it wrote the current frame, or zero if it has not stated that.
	peerElapsedTime elapsed.Time
	pending         []Input
}

// HandleFrames applies the messages of frames in order, up to the first that is invalid.
func HandleFrames(options Options, frames []federation.Message) (err error) {
	r := &receiver{Options: options}
	for index := 0; index < len(frames) && err == nil; index++ {
		err = r.handleFrame(frames[index])
	}
	return cmp.Or(r.applyPending(), err)
}

func (r *receiver) handleFrame(received federation.Message) error {
	frame := &pb.ReplicationFrame{}
	if err := wire.Decode(received.Payload, frame, MaxFrameFieldCount); err != nil {
		return fmt.Errorf("decode replication frame: %w", err)
	}
	if r.peerElapsedTime = 0; frame.ElapsedOffsetUs != nil {
		r.peerElapsedTime = elapsed.Time(*frame.ElapsedOffsetUs + int64(received.Dating.PeerSentAt))
	}
	for _, message := range frame.Messages {
		r.current = Input{Message: message, Dating: received.Dating, ArrivedAt: received.ReceivedAt}
		if err := r.handleMessage(message); err != nil {
			return err
		}
	}
	return nil
}

// addInput has body applied after the earlier inputs, at the latest in applyPending. An error may be that of an earlier input.
func (r *receiver) addInput(body any) error {
	r.current.Body = body
	r.pending = append(r.pending, r.current)
	if len(r.pending) < maxPendingInputCount {
		return nil
	}
	return r.applyPending()
}

// addRequest applies body at once, so that the next message waits for the work that the core charges for it.
func (r *receiver) addRequest(body any) error {
	return cmp.Or(r.addInput(body), r.applyPending())
}

// applyPending stops at the first error. After each call of Apply, the peer waits if it has used more than its share of
// the core. Measuring the time covers every cost that counting messages misses, such as loading a room.
func (r *receiver) applyPending() error {
	inputs := dropSuperseded(r.pending, r.ReceivedAt)
	r.pending = nil
	for len(inputs) > 0 {
		appliedCount, duration, err := r.Apply(inputs)
		if err != nil {
			return err
		}
		inputs = inputs[appliedCount:]
		if err := r.waitForLimiter(r.Quota.loopTime, int(min(duration, maxChargedDuration).Microseconds())); err != nil {
			return err
		}
	}
	return nil
}

// waitForQuota delays a peer that floods this server. That ages only the peer's own renewals.
func (r *receiver) waitForQuota(unitCount int) error {
	return r.waitForLimiter(r.Quota.work, min(unitCount, WorkBurst))
}

// waitForLimiter applies the pending inputs before it waits.
func (r *receiver) waitForLimiter(limiter *rate.Limiter, cost int) error {
	now := time.Now()
	delay := limiter.ReserveN(now, cost).DelayFrom(now)
	if delay == 0 {
		return nil
	}
	due := time.After(delay)
	if err := r.applyPending(); err != nil {
		return err
	}
	select {
	case <-due:
		return nil
	case <-r.Stopped:
		return ErrStopped
	}
}
