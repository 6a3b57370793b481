package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/plan"
)

// speech is the part of a device that plays the steps of the action "speak".
type speech struct {
	// cancel and done belong to the latest step. Only the script's goroutine uses them.
	cancel context.CancelFunc
	done   chan struct{}
	// hasFloor is used by the goroutines of the steps, which run one after another.
	hasFloor bool
	// isListedAsSender is used by the SDK's hooks.
	isListedAsSender bool

	// mutex guards isSpeaking, and is held while a frame is sent.
	mutex      sync.Mutex
	isSpeaking bool
}

// playSpeechStep gives up the previous step if it is still waiting.
func (d *device) playSpeechStep(step plan.Step) {
	driver, s := d.call.driver, &d.speech
	previous, done := s.done, make(chan struct{})
	if previous != nil {
		s.cancel()
	}
	ctx, cancel := context.WithCancel(driver.ctx)
	s.cancel, s.done = cancel, done
	driver.goroutines.Go(func() {
		defer close(done)
		defer cancel()
		if previous != nil {
			<-previous
		}
		var err error
		switch step.Operation {
		case plan.OperationPrepare:
			err = d.prepareSpeech(ctx)
		case plan.OperationSpeak:
			err = d.startSpeech(ctx, step)
		default:
			d.stopSpeech(ctx)
		}
		// A device that is removed meanwhile has no entry to update.
		if _, isRefusal := errors.AsType[*client.ServerError](err); isRefusal && ctx.Err() == nil && d.isMember() && !d.call.isBanned(d.User) {
			driver.recordError("speak", err)
		}
	})
}

func (d *device) prepareSpeech(ctx context.Context) (err error) {
	d.acquireFloor(ctx)
	d.call.setRole(d, true)
	if err = d.sdk.PrepareToSpeak(ctx); err == nil {
		d.recordNow(record{kind: recordPrepared})
	}
	return err
}

// startSpeech sends the first frame at once, since that is the one which can overtake the key.
func (d *device) startSpeech(ctx context.Context, step plan.Step) (err error) {
	c := d.call
	d.acquireFloor(ctx)
	c.setRole(d, true)
	d.recordNow(record{kind: recordSpeechRequest, delay: c.driver.Clock.GetElapsed() - step.At})
	if err = d.sdk.StartSpeaking(ctx); err != nil {
		return err
	}
	d.speech.mutex.Lock()
	defer d.speech.mutex.Unlock()
	d.recordNow(record{kind: recordSpeechStart})
	d.speech.isSpeaking = true
	if c.Group.FramesPerSecond > 0 && d.isMember() && c.driver.Clock.GetElapsed() < c.driver.duration {
		c.sendFrame(d, &mediaPath{}, rand.New(rand.NewPCG(uint64(step.At), uint64(step.Device))))
	}
	return nil
}

func (d *device) stopSpeech(ctx context.Context) {
	d.speech.mutex.Lock()
	d.speech.isSpeaking = false
	d.recordNow(record{kind: recordSpeechEnd})
	d.speech.mutex.Unlock()
	d.revokeFloor(ctx)
	d.sdk.StopSpeaking()
}

// sendSpeechFrame sends a frame if the device, which joined as a listener, is speaking.
func (d *device) sendSpeechFrame(media *mediaPath, random *rand.Rand) {
	d.speech.mutex.Lock()
	defer d.speech.mutex.Unlock()
	if d.speech.isSpeaking {
		d.call.sendFrame(d, media, random)
	}
}

// observeOwnEntry follows the own roster entry of a device that joined as a listener.
func (d *device) observeOwnEntry(own client.Member) {
	if own.IsSender == d.speech.isListedAsSender {
		return
	}
	d.speech.isListedAsSender = own.IsSender
	d.call.setRole(d, own.IsSender)
	if own.IsSender {
		d.recordNow(record{kind: recordSenderEntry})
	} else {
		d.recordNow(record{kind: recordListenerEntry})
	}
}

// setRole decides whether the traffic and the time of d count as a sender's from now on.
func (c *call) setRole(d *device, isSender bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if d.link.isSender.Swap(isSender) == isSender || d.presence != presenceMember {
		return
	}
	if isSender {
		c.senderTime += c.getRemainingMeasuredTime()
	} else {
		c.senderTime -= c.getRemainingMeasuredTime()
	}
}
