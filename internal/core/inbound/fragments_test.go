package inbound

import (
	"strings"
	"testing"

	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestInvalidFragmentsAreRefused(t *testing.T) {
	half := make([]byte, federation.MaxMessageSize/2+1)
	for expectedCause, fragments := range map[string][]*pb.EventFragment{
		"offset 3, expected 0 or 1": {{Data: []byte{1, 2, 3}}, {Data: []byte{1}}, {Offset: 3}},
		"limit is":                  {{Data: half}, {Offset: uint32(len(half)), Data: half}},
		"decode the event":          {{Data: []byte{0xff}, IsLast: true}},
	} {
		options := newOptions(func(Input) error { t.Error("an input was applied"); return nil })
		options.Fragments = &FragmentBuffer{}
		var messages []*pb.ReplicationMessage
		for _, fragment := range fragments {
			messages = append(messages, &pb.ReplicationMessage{RoomId: roomID, Body: &pb.ReplicationMessage_EventFragment{EventFragment: fragment}})
		}
		if err := HandleFrames(options, encodeFrames(messages...)); err == nil || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("the error is %v, expected one with %q", err, expectedCause)
		}
	}
}
