package keyring

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/limits"
)

// messageStep is one call on the ciphers of the membership "own". Output is absent where that fails.
type messageStep struct {
	Op              string  `json:"op"`
	Sequence        uint64  `json:"sequence"`
	IsForModerators bool    `json:"is_for_moderators,omitempty"`
	Input           string  `json:"input,omitempty"`
	Output          *string `json:"output,omitempty"`
}

// The TypeScript SDK replays the file.
func TestMessageTranscript(t *testing.T) {
	ownKey, peerKey := [32]byte{1: 1}, [32]byte{1: 2}
	ownID, peerID, peerPublicKey := event.MembershipID{0xa1}, event.MembershipID{0xb2}, ComputePublicKey(peerKey)
	newRing := func(id event.MembershipID, key [32]byte) *Ring {
		return New(Options{ID: id, PrivateKey: key, FillRandom: func(secret []byte) { _, _ = rand.Read(secret) }})
	}
	own, peer := NewMessageCipher(newRing(ownID, ownKey), peerID, peerPublicKey), NewMessageCipher(newRing(peerID, peerKey), ownID, ComputePublicKey(ownKey))
	if NewMessageCipher(newRing(ownID, ownKey), peerID, [32]byte{}) != nil {
		t.Error("a public key of small order has a cipher")
	}
	var lines [][]byte
	addStep := func(op string, sequence uint64, isForModerators bool, input, output []byte, isValid, isExpected bool) {
		step := messageStep{Op: op, Sequence: sequence, IsForModerators: isForModerators, Input: hex.EncodeToString(input)}
		if isValid {
			step.Output = new(hex.EncodeToString(output))
		}
		if lines = append(lines, requireValue(json.Marshal(step))); isValid != isExpected {
			t.Errorf("step %s is valid: %t, expected %t", lines[len(lines)-1], isValid, isExpected)
		}
	}
	open := func(sequence uint64, isForModerators bool, ciphertext []byte, isExpected bool) {
		plaintext, isValid := own.OpenMessage(sequence, isForModerators, ciphertext)
		addStep("open", sequence, isForModerators, ciphertext, plaintext, isValid, isExpected)
	}
	verify := func(sequence uint64, tag []byte, isExpected bool) {
		addStep("verify_receipt", sequence, false, tag, nil, own.VerifyReceipt(sequence, tag), isExpected)
	}
	for index, text := range [][]byte{nil, []byte("yes"), []byte("Zoë")} {
		sequence, isForModerators := uint64(1)<<(20*index), index == 1
		sent, received := own.SealMessage(sequence, isForModerators, text), peer.SealMessage(sequence, isForModerators, text)
		addStep("seal", sequence, isForModerators, text, sent, true, true)
		addStep("create_receipt", sequence, false, nil, own.CreateReceipt(sequence), true, true)
		open(sequence, isForModerators, received, true)
		open(sequence, !isForModerators, received, false)
		open(sequence+1, isForModerators, received, false)
		open(sequence, isForModerators, sent, false)
		open(sequence, isForModerators, peer.CreateReceipt(sequence), false)
		verify(sequence, peer.CreateReceipt(sequence), true)
		verify(sequence+1, peer.CreateReceipt(sequence), false)
		verify(sequence, own.CreateReceipt(sequence), false)
		verify(sequence, received, false)
	}
	open(1, false, peer.SealMessage(1, false, make([]byte, limits.MaxMessageSize+1)), false)
	windows, sequences := MessageWindows{}, []uint64{5, 5, 3, 3}
	for index := range uint64(maxSeenCount - 1) {
		sequences = append(sequences, 10+index)
	}
	sequences = append(sequences, 3, 4, 5, 7, 5, 7)
	var verdicts []MessageVerdict
	for _, sequence := range sequences {
		verdicts = append(verdicts, windows.RecordMessage(peerID, sequence))
	}
	header := requireValue(json.Marshal(map[string]any{
		"own_id": ownID.String(), "private_key": hex.EncodeToString(ownKey[:]), "peer_id": peerID.String(), "peer_public_key": hex.EncodeToString(peerPublicKey[:]),
		"sequences": sequences, "verdicts": verdicts,
	}))
	const path = "testdata/messages.json"
	actual := slices.Concat(header[:len(header)-1], []byte(",\"steps\":[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]}\n"))
	if *shouldRewrite {
		if err := os.WriteFile(path, actual, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s differs (read error: %v); if that is intended, run the test with -rewrite and update the TypeScript SDK", path, err)
	}
}

func TestMessageIsNewAtMostOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		windows, seen := MessageWindows{}, map[uint64]bool{}
		for _, sequence := range rapid.SliceOfN(rapid.Uint64Range(0, 3*maxSeenCount), 3*maxSeenCount, 6*maxSeenCount).Draw(t, "sequences") {
			laterCount := 0
			for other := range seen {
				if other > sequence {
					laterCount++
				}
			}
			expected := map[bool]MessageVerdict{false: MessageNew, true: MessageRepeated}[seen[sequence]]
			if laterCount >= maxSeenCount {
				expected = MessageRefused
			} else {
				seen[sequence] = true
			}
			if verdict := windows.RecordMessage(event.MembershipID{}, sequence); verdict != expected {
				t.Fatalf("message %d is %s after %d later ones, expected %s", sequence, verdict, laterCount, expected)
			}
		}
	})
}
