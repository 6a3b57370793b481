package media

import (
	"testing"

	"github.com/rollcall/rollcall/internal/sframe"
)

func TestOnlyTrackOneIsVoice(t *testing.T) {
	for counter, expected := range map[uint64]bool{0: false, 1: false, 1<<56 - 1: false, 1 << 56: true, 2<<56 - 1: true, 2 << 56: false} {
		if isVoice := IsVoiceFrame(sframe.Header{KeyID: 1 << 16, Counter: counter}.Append(nil)); isVoice != expected {
			t.Errorf("IsVoiceFrame is %t for counter %#x, expected %t", isVoice, counter, expected)
		}
	}
	if IsVoiceFrame(nil) {
		t.Error("IsVoiceFrame is true for an empty frame")
	}
}
