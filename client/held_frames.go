package client

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
)

const (
	// frameHoldTimeout is the time within which a new sender's key must arrive (P5), on a clock that may run 0.1% fast.
	frameHoldTimeout = 5*time.Second + 5*time.Millisecond
	// floorTimeout is how long after a frame its sender's right to send may arrive (P5). An older frame stays refused (P9).
	floorTimeout = time.Second
	// maxHeldFramesSize bounds a call's held frames, each of which counts heldFrameOverhead bytes more.
	maxHeldFramesSize = 4 << 20
	heldFrameOverhead = 128
)

// heldFrames is the part of a Call that keeps the frames whose keys have not arrived.
type heldFrames struct {
	// deliveryMutex orders the calls of deliver. It is taken before Call.mutex, which guards the other fields.
	deliveryMutex sync.Mutex
	// frames is in the order of arrival, and size is their sum.
	frames []heldFrame
	size   int
	// isRetryDue is set if the roster or the keys may have changed since frames were last tried.
	isRetryDue, hasTimer bool
}

// heldFrame has the result of its last decryption.
type heldFrame struct {
	Frame
	arrivedAt clock.Time
	deliver   func(plaintext []byte, err error)
	plaintext []byte
	err       error
}

func (f *heldFrame) getExpiryTime() clock.Time { return f.arrivedAt.Add(frameHoldTimeout) }

// tryDecryption updates the result, and reports whether it is final.
func (f *heldFrame) tryDecryption(c *Call, now clock.Time) (isFinal bool) {
	if errors.Is(f.err, ErrNoRightToSend) && now.Sub(f.arrivedAt) > floorTimeout {
		return true
	}
	f.plaintext, f.err = c.decryptFrame(now, f.Frame)
	if errors.Is(f.err, ErrRejectedSender) {
		// The sender's proof of its pin follows its entry by a round trip, and a summary lists it only once it speaks.
		entry, isListed := c.findEntry(f.Sender)
		if !isListed {
			return true
		}
		member := c.membership.describeMember(entry)
		if c.isRejected(member) {
			return true
		}
		if member.MaySend() {
			return false
		}
		f.err = ErrNoRightToSend
	}
	return !errors.Is(f.err, ErrMissingKey) && !errors.Is(f.err, ErrUnknownSender) && !errors.Is(f.err, ErrNoRightToSend)
}

// DecryptOrHold is like Decrypt, but holds a frame for up to 5 s while its key, its sender or the proof of a pin is unknown, so that the first
// frames of a new speaker are not lost. A frame of a sender without the right to send decrypts only if that right arrives within 1 s.
// A call holds at most 4 MiB, and then gives up the oldest frames.
//
// It calls deliver once with the result: before it returns, unless it holds the frame. Frames under one key are delivered in
// the order in which they were passed, and a held frame delays no other. Calls of deliver do not overlap, and must not call DecryptOrHold.
func (c *Call) DecryptOrHold(frame Frame, deliver func(plaintext []byte, err error)) {
	c.heldFrames.deliverFrames(c, &heldFrame{Frame: frame, deliver: deliver})
}

// deliverFrames delivers the held frames that have a result, and then added, unless that is nil or must be held.
func (h *heldFrames) deliverFrames(c *Call, added *heldFrame) {
	h.deliveryMutex.Lock()
	defer h.deliveryMutex.Unlock()
	for _, finished := range h.takeFinished(c, added) {
		finished.deliver(finished.plaintext, finished.err)
	}
}

func (h *heldFrames) takeFinished(c *Call, added *heldFrame) (finished []heldFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.clock.Now()
	if h.isRetryDue {
		h.isRetryDue = false
		remaining := h.frames[:0]
		for _, held := range h.frames {
			if held.tryDecryption(c, now) {
				finished, h.size = append(finished, held), h.size-len(held.Data)-heldFrameOverhead
			} else {
				remaining = append(remaining, held)
			}
		}
		h.frames = slices.Delete(h.frames, len(remaining), len(h.frames))
	}
	if added != nil {
		if !added.tryDecryption(c, now) {
			added.Data, added.arrivedAt = bytes.Clone(added.Data), now
			h.frames, h.size = append(h.frames, *added), h.size+len(added.Data)+heldFrameOverhead
		} else {
			finished = append(finished, *added)
		}
	}
	for len(h.frames) > 0 && (now >= h.frames[0].getExpiryTime() || h.size > maxHeldFramesSize || c.endErr != nil) {
		finished, h.size = append(finished, h.frames[0]), h.size-len(h.frames[0].Data)-heldFrameOverhead
		h.frames[0], h.frames = heldFrame{}, h.frames[1:]
	}
	if len(h.frames) == 0 {
		h.frames = nil
	} else if !h.hasTimer {
		h.hasTimer = true
		go h.expireFrames(c, h.frames[0].getExpiryTime().Sub(now))
	}
	return finished
}

// expireFrames waits for delay or the end of the call, and then delivers the frames that have timed out.
func (h *heldFrames) expireFrames(c *Call, delay time.Duration) {
	_ = c.clock.Sleep(c.connector.ctx, delay) // It fails only when the call ends.
	c.mutex.Lock()
	h.hasTimer = false
	c.mutex.Unlock()
	h.deliverFrames(c, nil)
}

// scheduleRetry follows a change of the roster or the keys. It needs c.mutex.
func (h *heldFrames) scheduleRetry(c *Call) {
	if len(h.frames) > 0 && !h.isRetryDue {
		h.isRetryDue = true
		go h.deliverFrames(c, nil)
	}
}
