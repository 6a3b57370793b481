package inbound

import (
	"strings"
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyLateAndSupersededInputsAreDropped(t *testing.T) {
	bodies := map[rune]any{
		'r': &pb.ReplicationMessage_Renewal{Renewal: &pb.Renewal{}},
		'R': &pb.ReplicationMessage_Renewal{Renewal: &pb.Renewal{SignedRenewal: &pb.SignedRenewal{}}},
		'p': &pb.ReplicationMessage_PartialRenewal{PartialRenewal: &pb.Renewal{}},
		's': Summary{RoomSummary: &pb.RoomSummary{}},
		't': Summary{RoomSummary: &pb.RoomSummary{}},
		'q': Summary{RoomSummary: &pb.RoomSummary{NeedsAnswer: true}},
		'e': Events{},
	}
	// Each input has its letter as its room ID.
	selectInputs := func(letters string, wait time.Duration) string {
		var inputs []Input
		for _, letter := range letters {
			inputs = append(inputs, Input{Body: bodies[letter], Message: &pb.ReplicationMessage{RoomId: string(letter)}, ArrivedAt: clock.Epoch})
		}
		var selected strings.Builder
		for _, input := range dropSuperseded(inputs, clock.Epoch.Add(wait)) {
			selected.WriteString(input.Message.RoomId)
		}
		return selected.String()
	}
	for letters, expected := range map[string]string{
		"rrRr": "Rr", "RrR": "R", "rprp": "rp", "srtsrsr": "tsr", "srs": "srs", "spsr": "spsr", "rrerr": "rer", "qrqr": "qrqr", "ses": "ses",
	} {
		if selected := selectInputs(letters, replication.LateWait); selected != expected {
			t.Errorf("of the late inputs %s, %s remain, expected %s", letters, selected, expected)
		}
		if selected := selectInputs(letters, replication.LateWait-time.Millisecond); selected != letters {
			t.Errorf("of the timely inputs %s, %s remain, expected all", letters, selected)
		}
	}
}
