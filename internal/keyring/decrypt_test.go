package keyring

import (
	"errors"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/platform/clock"
)

// newCheckedPair returns rings 1 and 2, and a frame that the second has decrypted with a cached cipher.
func newCheckedPair(t *testing.T) (source, receiver *Ring, frame []byte) {
	source, receiver = newTestRing(1, 2), newTestRing(2, 2)
	receiver.ReceiveKeys(clock.Epoch, encodeRecord(1, source.Poll(clock.Epoch).Bundles[0], 0), nil)
	receiver.Poll(clock.Epoch)
	for range 3 {
		frame = requireValue(source.Encrypt(clock.Epoch, nil))
		requireValue(receiver.Decrypt(clock.Epoch, source.options.ID, frame))
	}
	if receiver.checkedSlots[1] == 0 {
		t.Fatal("the sender has no checked cipher after three frames")
	}
	return source, receiver, frame
}

func TestCachedCipherObeysEveryCheck(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(source, receiver *Ring)
		delay    time.Duration
		expected error
	}{
		"block": {func(_, r *Ring) { r.SetBlocked(clock.Epoch, 1, true) }, 0, ErrBlockedSender},
		"leave": {func(_, r *Ring) { r.ApplyDelta(clock.Epoch, Update{Removals: []Removal{{Handle: 1}}}) }, departedRetention, ErrUnknownSender},
		"ban": {func(_, r *Ring) {
			r.ApplyDelta(clock.Epoch, Update{Removals: []Removal{{Handle: 1, IsByModerator: true}}})
		}, 0, ErrUnknownSender},
		"rotation": {func(source, r *Ring) { r.ReceiveKeys(clock.Epoch, sealRecords(source, 2), nil) }, supersededRetention, ErrMissingKey},
	} {
		source, receiver, _ := newCheckedPair(t)
		frame := requireValue(source.Encrypt(clock.Epoch, nil))
		test.change(source, receiver)
		if _, err := receiver.Decrypt(clock.Epoch.Add(test.delay), source.options.ID, frame); !errors.Is(err, test.expected) {
			t.Errorf("%s: Decrypt returned %v, expected %v", name, err, test.expected)
		}

		source, receiver, _ = newCheckedPair(t)
		test.change(source, receiver)
		receiver.Poll(clock.Epoch.Add(test.delay / 2))
		if receiver.Poll(clock.Epoch.Add(test.delay)); test.delay > 0 && len(receiver.ciphers) > 1 {
			t.Errorf("%s: Poll did not erase the expired key", name)
		}
	}
}

func TestCachedCipherServesOnlyItsSender(t *testing.T) {
	source, receiver, _ := newCheckedPair(t)
	if _, err := receiver.Decrypt(clock.Epoch, event.MembershipID{1, 1}, requireValue(source.Encrypt(clock.Epoch, nil))); !errors.Is(err, ErrUnknownSender) {
		t.Errorf("Decrypt returned %v for an ID with the sender's first byte, expected %v", err, ErrUnknownSender)
	}
}

func TestReplayWindowOutlivesTheCachedCipher(t *testing.T) {
	source, receiver, frame := newCheckedPair(t)
	receiver.dropCipher(1)
	if _, err := receiver.Decrypt(clock.Epoch, source.options.ID, frame); !errors.Is(err, ErrReplay) {
		t.Errorf("Decrypt returned %v, expected %v", err, ErrReplay)
	}
}

func TestReplayWindowSpansRatchetStepsInAnyOrder(t *testing.T) {
	source, receiver, first := newCheckedPair(t)
	reordered, current := requireValue(source.Encrypt(clock.Epoch, nil)), source.current
	current.index, current.secret, current.hasCipher = current.index+1, ratchetSecret(current.secret, 1), false
	ratcheted := requireValue(source.Encrypt(clock.Epoch, nil))
	requireValue(receiver.Decrypt(clock.Epoch, source.options.ID, ratcheted))
	requireValue(receiver.Decrypt(clock.Epoch, source.options.ID, reordered))
	for index, frame := range [][]byte{first, reordered, ratcheted} {
		if _, err := receiver.Decrypt(clock.Epoch, source.options.ID, frame); !errors.Is(err, ErrReplay) {
			t.Errorf("Decrypt returned %v for the replay of frame %d, expected %v", err, index, ErrReplay)
		}
	}
}

// The slot of the first dropped cipher is refilled, and then ceases to exist.
func TestDroppedCipherIsNoLongerChecked(t *testing.T) {
	source, receiver, _ := newCheckedPair(t)
	receiver.ciphers = append(receiver.ciphers, cachedCipher{senderID: event.MembershipID{3}})
	receiver.dropCipher(1)
	receiver.dropCipher(1)
	if _, err := receiver.Decrypt(clock.Epoch, source.options.ID, requireValue(source.Encrypt(clock.Epoch, nil))); err != nil {
		t.Errorf("Decrypt returned %v, expected the plaintext", err)
	}
}

func TestIDWithTheHashOfAMemberIsUnknown(t *testing.T) {
	ring, unknownID := newTestRing(1, 2), event.MembershipID{3}
	ring.slotsByID.addSlot(hashID(&unknownID), 0)
	if found, isPresent := ring.GetMemberByID(unknownID); isPresent {
		t.Errorf("GetMemberByID returned handle %d, expected no member", found.Handle)
	}
}
