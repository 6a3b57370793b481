package client

import (
	"cmp"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyring"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Errors of Encrypt and Decrypt. The call goes on after each: drop the frame.
var (
	// ErrMuted means that the device has no key that is confirmed to be held by current members only.
	ErrMuted = keyring.ErrMuted
	// ErrUnknownSender means that the frame's sender is not in the roster.
	ErrUnknownSender = keyring.ErrUnknownSender
	// ErrRejectedSender means that the frame's sender has not proved its pinned identity.
	ErrRejectedSender = keyring.ErrBlockedSender
	// ErrMissingKey means that the frame's key is not held. The SDK asks the sender for it.
	ErrMissingKey = keyring.ErrMissingKey
	// ErrReplay means that the frame is a duplicate, or arrives more than 8 s after a later one of its track.
	ErrReplay = keyring.ErrReplay
	// ErrAuthentication means that the frame was changed, or is not from its stated sender.
	ErrAuthentication = sframe.ErrAuthentication
	// ErrMalformed means that the frame has no valid SFrame header.
	ErrMalformed = sframe.ErrMalformed
)

// Frame is an encrypted frame and the membership that sent it. The application carries both.
type Frame struct {
	Sender MembershipID
	// Data is an SFrame ciphertext (RFC 9605).
	Data []byte
}

// KeyIndex is a uint64 that names one key of a sender: GetGeneration() × 65,536 + GetStep().
type KeyIndex = keyring.Index

// Key is an exported SFrame base key, with the fields Sender, Index, Secret and ValidUntil. Its
// method Decrypt(frame []byte) tries it on a frame, ratcheting as needed and ignoring ValidUntil.
type Key = keyring.Key

// ParseKeyIndex returns the key index in the header of Frame.Data.
func ParseKeyIndex(data []byte) (KeyIndex, error) {
	header, _, err := sframe.ParseHeader(data)
	return KeyIndex(header.KeyID), err
}

// Track is a uint8 that names one of a sender's independent sequences of frames, such as its audio or
// one video layer. Each has its own counters and replay window.
type Track = keyring.Track

// Encrypt returns plaintext as a frame that only current members can decrypt. It does no I/O.
func (c *Call) Encrypt(plaintext []byte) (Frame, error) { return c.EncryptTrack(0, plaintext) }

// EncryptTrack is like Encrypt, but uses track instead of track 0.
func (c *Call) EncryptTrack(track Track, plaintext []byte) (Frame, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkSender(); err != nil {
		return Frame{}, err
	}
	now := c.clock.Now()
	data, err := c.membership.ring.EncryptTrack(now, track, plaintext)
	c.observeSenderKey(now)
	if err != nil {
		return Frame{}, err
	}
	return Frame{Sender: c.membership.id, Data: data}, nil
}

// ExportSenderKey returns the current key for a media engine that encrypts frames itself, and
// reserves it 2^32 frame counters from firstCounter. The engine must stop at key.ValidUntil; see
// GetRemainingValidity. Export again before then, and after each Observer.SenderKeyChanged.
//
// A reservation lasts for its generation. So if an export has the Sender and the generation of the
// previous one, the engine takes the new key and validity, and keeps counting. It may instead restart
// at the new firstCounter, but never at an earlier one.
func (c *Call) ExportSenderKey() (key Key, firstCounter uint64, err error) {
	return c.ExportTrackKey(0)
}

// ExportTrackKey is like ExportSenderKey, but uses track instead of track 0. Engines that encrypt at the same time
// need a track each.
func (c *Call) ExportTrackKey(track Track) (key Key, firstCounter uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkSender(); err != nil {
		return Key{}, 0, err
	}
	now := c.clock.Now()
	defer c.observeSenderKey(now)
	key, firstCounter, err = c.membership.ring.ExportSenderKey(now, track)
	c.membership.exportedUntil = max(c.membership.exportedUntil, key.ValidUntil)
	return key, firstCounter, err
}

// GetRemainingValidity returns the time until key.ValidUntil, for a key from ExportSenderKey. It does not wait for
// the call, so an engine can check it for each frame.
func (c *Call) GetRemainingValidity(key Key) time.Duration { return key.ValidUntil.Sub(c.clock.Now()) }

func (c *Call) checkSender() error {
	switch {
	case c.endErr != nil:
		return c.endErr
	case c.leave != nil:
		return ErrLeft
	case !event.MaySend(c.membership.getStageRole()):
		return ErrNoRightToSend
	case c.isMuted() && (c.entry.IsSender || c.membership.canSend()):
		return ErrNotSpeaking
	case c.membership.canSend():
		return nil
	case c.membership != nil && c.membership.firstKeyDeadline != 0:
		return ErrNotSender
	case c.entry.IsSender:
		return ErrMuted
	}
	return ErrNotSender
}

// Decrypt returns the plaintext of another member's frame. It does not wait for a missing key; see DecryptOrHold.
func (c *Call) Decrypt(frame Frame) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.decryptFrame(c.clock.Now(), frame)
}

func (c *Call) decryptFrame(now clock.Time, frame Frame) ([]byte, error) {
	if c.membership == nil {
		return nil, ErrUnknownSender
	}
	plaintext, err := c.membership.ring.Decrypt(now, frame.Sender, frame.Data)
	if errors.Is(err, ErrMissingKey) {
		c.advance(now)
	}
	return plaintext, err
}

// ExportReceiverKeys returns every key of other members that the device holds.
func (c *Call) ExportReceiverKeys() []Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.membership == nil {
		return nil
	}
	return c.membership.ring.ExportReceiverKeys(c.clock.Now())
}

// pollKeys carries out the ring's effects, and returns when to poll it again.
func (c *Call) pollKeys(now clock.Time) clock.Time {
	effects := c.membership.ring.Poll(now)
	firstKeyDeadline := c.awaitFirstKey(now)
	for _, bundle := range effects.Bundles {
		bundle.CanDeferReport = bundle.CanDeferReport && firstKeyDeadline == never
		c.observer.observeBundle(&c.membership.ring, bundle)
		c.sendWithHandles(encodeBundle(bundle))
	}
	for _, request := range effects.Requests {
		c.sendWithHandles(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: request.Handles, IsConditional: request.IsConditional}}})
	}
	if effects.NeedsKeepAlive && c.isSynchronized {
		c.connector.requestKeepAlive(now)
	}
	c.observeSenderKey(now)
	return min(effects.WakeAt, firstKeyDeadline)
}

// sendWithHandles sends a message that names members by their handles. Handles are valid only once the connection
// has delivered a roster, so before that it drops message. The ring repeats what was dropped when the roster
// arrives.
func (c *Call) sendWithHandles(message *pb.ClientMessage) {
	if c.isSynchronized {
		c.connection.enqueue(message)
	}
}

// observeSenderKey reports a new key index, a key that can be exported again, and a validity that has fallen below that of an
// exported key (P4).
func (c *Call) observeSenderKey(now clock.Time) {
	signalChannel(c.keysChanged)
	own := c.membership
	index, validUntil := own.ring.GetSenderIndex()
	isRevoked := validUntil < own.exportedUntil
	hasExpired := own.exportedUntil != 0 && now >= own.exportedUntil
	if isRevoked || hasExpired {
		own.exportedUntil = 0
	}
	maySend := index != 0 && c.checkSender() == nil
	wasUsable := own.isKeyUsable && !hasExpired
	own.isKeyUsable = maySend && now < validUntil
	if own.isKeyUsable {
		c.sendDeadline.Store(int64(validUntil))
	} else {
		c.sendDeadline.Store(0)
	}
	if isRevoked || maySend && index != own.observedIndex || own.isKeyUsable && !wasUsable {
		own.observedIndex = cmp.Or(index, own.observedIndex)
		if c.observer.SenderKeyChanged != nil {
			c.observer.SenderKeyChanged(own.observedIndex)
		}
	}
}

// revokeExportedKey tells an engine that it must stop, because the membership of its key is ending or the device has stopped speaking.
func (c *Call) revokeExportedKey() {
	c.sendDeadline.Store(0)
	signalChannel(c.keysChanged)
	own := c.membership
	if own == nil {
		return
	}
	if own.isKeyUsable = false; own.exportedUntil != 0 {
		own.exportedUntil = 0
		if c.observer.SenderKeyChanged != nil {
			c.observer.SenderKeyChanged(own.observedIndex)
		}
	}
}

// runBatch spreads groups of key agreements over all threads, since the join waits for them.
func runBatch(count int, run func(index int)) {
	if count == 1 {
		run(0)
		return
	}
	var next atomic.Int64
	runShare := func() {
		for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) - 1 {
		workers.Go(runShare)
	}
	runShare()
	workers.Wait()
}
