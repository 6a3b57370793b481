//go:build knownissues

package keyring

import (
	"testing"

	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/sframe"
)

// The forger uses only the key that every receiver of source has.
func TestHolderOfASendersKeyCannotForgeItsFrame(t *testing.T) {
	source, receiver, frame := newCheckedPair(t)
	header, _, err := sframe.ParseHeader(frame)
	if err != nil {
		t.Fatal(err)
	}
	key := receiver.ExportReceiverKeys(clock.Epoch)[0]
	forged := sframe.NewCipher(uint64(key.Index), key.Secret[:]).Seal(nil, header.Counter+1, key.Sender[:], []byte("forged"))
	if _, err := receiver.Decrypt(clock.Epoch, source.options.ID, forged); err == nil {
		t.Error("a frame of another member decrypts as the sender's")
	}
}
