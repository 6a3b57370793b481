package driver

import (
	"testing"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/check"
	"github.com/rollcall/rollcall/internal/sframe"
)

// sealFrame returns a frame under key, ratcheted stepCount times.
func sealFrame(key client.Key, stepCount int) sentFrame {
	secret, keyIndex := key.Secret[:], uint64(key.Index)+uint64(stepCount)
	for range stepCount {
		sframe.RatchetKey(secret)
	}
	data := sframe.NewCipher(keyIndex, secret).Seal(nil, 0, key.Sender[:], []byte("media"))
	return sentFrame{client.Frame{Sender: key.Sender, Data: data}, check.Frame{KeyIndex: keyIndex}}
}

func TestDepartedKeysDecryptWhatTheyCanDerive(t *testing.T) {
	sender := client.MembershipID{1}
	first := client.Key{Sender: sender, Index: 1 << 16, Secret: [32]byte{1}}
	second := client.Key{Sender: sender, Index: 2 << 16, Secret: [32]byte{2}}
	rotated := client.Key{Sender: sender, Index: 3 << 16, Secret: [32]byte{3}}
	reused := client.Key{Sender: sender, Index: 4 << 16, Secret: first.Secret}
	d := &device{keys: &keyLog{}}
	d.keepKey(first)
	d.keepKey(second)

	assertOutcome := func(name string, frame sentFrame, expected check.Outcome, expectsTry bool) {
		t.Helper()
		if outcome, hasTried := d.keys.tryFrame(frame); outcome != expected || hasTried != expectsTry {
			t.Errorf("%s: outcome is %v and hasTried %v, expected %v and %v", name, outcome, hasTried, expected, expectsTry)
		}
	}
	assertOutcome("ratcheted key", sealFrame(second, 3), check.Decrypted, true)
	assertOutcome("ratcheted key again", sealFrame(second, 3), check.Decrypted, true)
	assertOutcome("old secret under a new index", sealFrame(reused, 0), check.Decrypted, true)
	assertOutcome("new secret", sealFrame(rotated, 0), check.Undecryptable, true)
	assertOutcome("new secret again", sealFrame(rotated, 0), check.Undecryptable, false)
	d.keepKey(rotated)
	assertOutcome("key that arrived after the departure", sealFrame(rotated, 0), check.Decrypted, true)

	d.keys = &keyLog{}
	d.keepKey(first)
	ratcheted := client.Key{Sender: sender, Index: second.Index, Secret: first.Secret}
	sframe.RatchetKey(ratcheted.Secret[:])
	assertOutcome("generation that is a ratchet step of the last", sealFrame(ratcheted, 2), check.Decrypted, true)
}
