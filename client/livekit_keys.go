package client

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

const (
	liveKitStepCount       = 10
	liveKitGenerationCount = 25
	// LiveKitKeyRingSize is the number of key indexes that LiveKitKeys uses for each participant.
	LiveKitKeyRingSize = liveKitStepCount * liveKitGenerationCount
)

// LiveKitEngine is the key provider and the frame cryptors of one of LiveKit's SDKs. Configure the provider with a key for
// each participant, HKDF, the default salt, LiveKitKeyRingSize, a ratchet window of 0 and a failure tolerance of -1.
// The methods run one at a time, and must have taken effect when they return.
type LiveKitEngine interface {
	// SetKey installs secret under keyIndex for the participant whose identity is member.String().
	SetKey(member MembershipID, keyIndex int, secret [32]byte)
	// SetSenderKeyIndex makes the cryptors of all local tracks use keyIndex, those of later tracks included.
	SetSenderKeyIndex(keyIndex int)
	// SetSending mutes or unmutes all local tracks. They start muted. It must never disable a cryptor, which sends clear frames.
	SetSending(isSending bool)
}

// LiveKitKeys supplies LiveKit's own frame encryption with the keys of a call.
//
// A LiveKit frame names its key with 8 bits, and its receiver cannot ratchet as SFrame does. So the key index is
// generation mod 25 × 10 + step, and a receiver installs every step up to 9 in advance. A sender that reaches step s > 0
// ends the generation within 10 - s seconds. Steps are at least 1 s apart, so it needs no step above 9, and generations
// are at least 250 ms apart, so an index is not reused within the 5 s of P5. LiveKit drops a frame that precedes its key,
// so a sender switches 0.5 s after the members have acknowledged a generation, or at the usual deadline.
//
// LiveKit's keys neither expire nor can be deleted. LiveKitKeys overwrites a received key as soon as Decrypt would refuse
// it, and stops the sending when the own key's validity ends.
type LiveKitKeys struct {
	call   *Call
	engine LiveKitEngine
	// senderKey is the key that engine encrypts with, or nil.
	senderKey atomic.Pointer[Key]
	// installedIndexes has the received keys in engine. Only Run uses it.
	installedIndexes map[liveKitSlot]KeyIndex
}

type liveKitSlot struct {
	member   MembershipID
	keyIndex int
}

func getLiveKitKeyIndex(index KeyIndex) int {
	return int(index.GetGeneration()%liveKitGenerationCount)*liveKitStepCount + index.GetStep()
}

// NewLiveKitKeys does nothing until Run.
func NewLiveKitKeys(call *Call, engine LiveKitEngine) *LiveKitKeys {
	return &LiveKitKeys{call: call, engine: engine, installedIndexes: map[liveKitSlot]KeyIndex{}}
}

// CanSend reports whether the device may send, and the engine's key is valid. Check it for each captured frame, and drop the frame
// otherwise: after a mute or a suspension, the engine can run before Run has stopped it (P4). It does not wait for the call.
func (k *LiveKitKeys) CanSend() bool {
	key := k.senderKey.Load()
	return key != nil && k.call.clock.Now() < min(key.ValidUntil, clock.Time(k.call.sendDeadline.Load()))
}

// RequestKey asks sender for its keys, with a backoff. Call it when LiveKit fails to decrypt that participant.
func (k *LiveKitKeys) RequestKey(sender MembershipID) {
	// The call requests the key of a frame whose generation it lacks.
	_, _ = k.call.Decrypt(Frame{Sender: sender, Data: sframe.NewCipher(math.MaxUint32<<16, make([]byte, 32)).Seal(nil, 0, nil, nil)})
}

// Run updates the engine until ctx or the call ends, and then stops the sending and overwrites all keys. It returns the
// cause. A call can have one Run at a time.
func (k *LiveKitKeys) Run(ctx context.Context) error {
	call, changed := k.call, make(chan struct{}, 1)
	call.mutex.Lock()
	if call.keysChanged != nil {
		call.mutex.Unlock()
		return errors.New("another LiveKitKeys is running for this call")
	}
	call.keysChanged = changed
	call.mutex.Unlock()
	defer func() {
		k.setSenderKey(nil)
		k.setReceiverKeys(nil)
		call.mutex.Lock()
		defer call.mutex.Unlock()
		call.keysChanged = nil
	}()
	for {
		wakeAt := k.setSenderKey(k.exportSenderKey())
		wakeAt = min(wakeAt, k.setReceiverKeys(call.ExportReceiverKeys()))
		now := call.clock.Now()
		stopTimer := clock.AfterFunc(call.clock, min(wakeAt, now.Add(time.Hour)).Sub(now), func() { signalChannel(changed) })
		select {
		case <-changed:
			stopTimer()
		case <-call.Done():
			stopTimer()
			return call.GetState().Err
		case <-ctx.Done():
			stopTimer()
			return context.Cause(ctx)
		}
	}
}

// signalChannel never blocks, and ignores a nil channel.
func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// exportSenderKey returns nil if the device must not send.
func (k *LiveKitKeys) exportSenderKey() *Key {
	call := k.call
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.checkSender() != nil {
		return nil
	}
	now, ring := call.clock.Now(), &call.membership.ring
	_, previousValidUntil := ring.GetSenderIndex()
	key, err := ring.ExportStepLimitedKey(now, liveKitStepCount)
	if _, validUntil := ring.GetSenderIndex(); validUntil != previousValidUntil {
		call.advance(now)
	}
	if err != nil {
		return nil
	}
	return &key
}

// setSenderKey returns when key expires. It overwrites the previous key, because the cryptor of a new track starts at
// index 0, whatever that holds.
func (k *LiveKitKeys) setSenderKey(key *Key) clock.Time {
	previous := k.senderKey.Load()
	slot, previousSlot := getSenderSlot(key), getSenderSlot(previous)
	if key != nil && (slot != previousSlot || key.Index != previous.Index) {
		k.engine.SetKey(slot.member, slot.keyIndex, key.Secret)
		k.engine.SetSenderKeyIndex(slot.keyIndex)
	}
	if k.senderKey.Store(key); (key == nil) != (previous == nil) {
		k.engine.SetSending(key != nil)
	}
	if previous != nil && slot != previousSlot {
		k.overwriteKey(previousSlot)
	}
	if key == nil {
		return never
	}
	return key.ValidUntil
}

// getSenderSlot returns zero for nil.
func getSenderSlot(key *Key) liveKitSlot {
	if key == nil {
		return liveKitSlot{}
	}
	return liveKitSlot{key.Sender, getLiveKitKeyIndex(key.Index)}
}

func (k *LiveKitKeys) overwriteKey(slot liveKitSlot) {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // rand.Read never fails.
	k.engine.SetKey(slot.member, slot.keyIndex, secret)
}

// setReceiverKeys returns when the first of keys expires. Each sender's newest generation must come first.
func (k *LiveKitKeys) setReceiverKeys(keys []Key) clock.Time {
	wakeAt, indexes := never, make(map[liveKitSlot]KeyIndex, len(k.installedIndexes))
	for _, key := range keys {
		wakeAt = min(wakeAt, key.ValidUntil)
		secretIndex := key.Index
		for index := key.Index; index.GetStep() < liveKitStepCount; index++ {
			slot := liveKitSlot{key.Sender, getLiveKitKeyIndex(index)}
			if indexes[slot] != 0 {
				continue
			}
			if indexes[slot] = index; k.installedIndexes[slot] != index {
				for ; secretIndex < index; secretIndex++ {
					sframe.RatchetKey(key.Secret[:])
				}
				k.engine.SetKey(slot.member, slot.keyIndex, key.Secret)
			}
		}
	}
	for slot := range k.installedIndexes {
		if indexes[slot] == 0 {
			k.overwriteKey(slot)
		}
	}
	k.installedIndexes = indexes
	return wakeAt
}
