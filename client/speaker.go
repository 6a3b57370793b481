package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// senderRetention is how long a device stays a sender after StopSpeaking, since a reply often follows.
const senderRetention = time.Minute

// ErrNotSpeaking means that Encrypt was called after PrepareToSpeak or StopSpeaking, or during an Update to a listener.
var ErrNotSpeaking = errors.New("the device is not speaking: call StartSpeaking")

// speaker is the part of a Call that turns a listener into a sender and back. call.mutex guards it. Only the application's calls
// change isMuted, and they do so before they wait, so no reply or earlier call can undo a mute.
type speaker struct {
	call *Call
	// isPaused lasts until a StartSpeaking succeeds, and isListening from an Update to a listener until any request to be a sender.
	isPaused, isListening bool
	// starterCount counts the running calls of StartSpeaking that began after the last mute. muteCount counts the mutes.
	starterCount, muteCount int
	// listenAt is when a paused sender becomes a listener, or zero.
	listenAt clock.Time
}

// isMuted reports whether the application's calls forbid sending.
func (s *speaker) isMuted() bool { return s.starterCount == 0 && (s.isPaused || s.isListening) }

// cancelStarts follows each mute.
func (s *speaker) cancelStarts() {
	s.starterCount, s.muteCount = 0, s.muteCount+1
	s.call.revokeExportedKey()
}

// requestSenderEntry precedes becomeSender. A device that would not send without it is paused.
func (s *speaker) requestSenderEntry() {
	s.isPaused, s.isListening, s.listenAt = s.isPaused || s.isListening || !s.call.willBeSender(), false, 0
}

// PrepareToSpeak makes a listener a sender that does not encrypt yet, so that StartSpeaking then needs no wait. It returns
// once the members have the device's key, or 5 s after its entry has changed. A prepared device costs the call as much
// as a speaking one, until StopSpeaking. A device that is a sender already only stays one.
func (s *speaker) PrepareToSpeak(ctx context.Context) error {
	c := s.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !event.MayDistributeKeys(c.membership.getStageRole()) {
		return fmt.Errorf("prepare to speak: %w", ErrNoRightToSend)
	}
	s.requestSenderEntry()
	if err := s.becomeSender(ctx, event.MayDistributeKeys); err != nil {
		return fmt.Errorf("prepare to speak: %w", err)
	}
	return nil
}

// StartSpeaking returns once the device may encrypt, and waits for no other member. After PrepareToSpeak, or within a minute of
// StopSpeaking, that is at once. Otherwise it takes one round trip to the home server, and the first frames can overtake their key:
// a receiver then needs DecryptOrHold. If it fails, as when ctx ends first, a device that was not speaking stays muted.
func (s *speaker) StartSpeaking(ctx context.Context) error {
	c := s.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !event.MaySend(c.membership.getStageRole()) {
		return fmt.Errorf("start speaking: %w", ErrNoRightToSend)
	}
	s.requestSenderEntry()
	muteCount := s.muteCount
	s.starterCount++
	c.advance(c.clock.Now())
	err := s.becomeSender(ctx, event.MaySend)
	if muteCount == s.muteCount {
		s.starterCount--
		if s.isPaused = s.isPaused && err != nil; s.isMuted() {
			s.pauseSending()
		}
	}
	if err != nil {
		return fmt.Errorf("start speaking: %w", err)
	}
	return nil
}

// StopSpeaking makes Encrypt fail with ErrNotSpeaking until StartSpeaking. The device becomes a listener a minute later.
func (s *speaker) StopSpeaking() {
	s.call.mutex.Lock()
	defer s.call.mutex.Unlock()
	s.pauseSending()
}

func (s *speaker) pauseSending() {
	now := s.call.clock.Now()
	s.isPaused, s.listenAt = true, now.Add(senderRetention)
	s.cancelStarts()
	s.call.advance(now)
}

// becomeSender sends an Update unless the device is a sender or is becoming one, and waits for membership.canSend.
func (s *speaker) becomeSender(ctx context.Context, isPermitted func(pb.StageRole) bool) error {
	c := s.call
	if !c.willBeSender() && c.queueUpdate(&operation{entry: &pb.Update{IsSender: true}, keepsData: true}) == nil {
		c.advance(c.clock.Now())
		if c.membership != nil {
			c.membership.ring.AgreeWithMembers() // This overlaps the Update's round trip.
		}
	}
	var failure error
	err := c.waitUntil(ctx, func() bool {
		switch {
		case c.endErr != nil || c.leave != nil:
			failure = cmp.Or(c.endErr, ErrLeft)
		case !isPermitted(c.membership.getStageRole()):
			failure = ErrNoRightToSend
		case !c.willBeSender():
			failure = cmp.Or(c.updateRefusal, ErrNotSender)
		}
		return failure != nil || c.membership.canSend() && !c.hasPendingListenerUpdate()
	})
	return cmp.Or(err, failure)
}

// awaitFirstKey keeps a listener that has become a sender from encrypting until the members have its key (P5), unless
// StartSpeaking is running. It returns when that wait times out, or never if there is none.
func (s *speaker) awaitFirstKey(now clock.Time) clock.Time {
	own := s.call.membership
	if own.isListener && own.ring.IsSender() {
		own.firstKeyDeadline = now.Add(keyring.FirstKeyTimeout)
	}
	own.isListener = own.hasSnapshot && !own.ring.IsSender()
	if own.firstKeyDeadline != 0 && (own.isListener || s.starterCount > 0 || now >= own.firstKeyDeadline || own.ring.IsCurrentKeyReported()) {
		own.firstKeyDeadline = 0
		s.call.notifyWaiters()
	}
	return cmp.Or(own.firstKeyDeadline, never)
}

// expireSender starts the Update that ends senderRetention, and returns when to call it again.
func (s *speaker) expireSender(now clock.Time) clock.Time {
	c := s.call
	if s.listenAt > now {
		return s.listenAt
	}
	if s.listenAt != 0 && c.willBeSender() {
		_ = c.queueUpdate(&operation{entry: &pb.Update{}, keepsData: true}) // It fails only after a hang-up.
	}
	s.listenAt = 0
	return never
}
