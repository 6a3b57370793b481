package stream

import (
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

var (
	oldStream = event.Stream{Origin: "a", Incarnation: event.Incarnation{1}, Class: event.ClassCall}
	newStream = event.Stream{Origin: "a", Incarnation: event.Incarnation{2}, Class: event.ClassCall}
)

func record(set *Set, stream event.Stream, sequence uint64, variant byte) {
	set.Ensure(stream).Record(&event.Event{ID: sha256.Sum256([]byte{byte(sequence), variant}), Body: &pb.Event{Sequence: sequence}}, true)
}

func TestDigestExposesTwoEventsUnderOneNumberUntilBothAreHeld(t *testing.T) {
	var first, second Set
	record(&first, oldStream, 1, 'x')
	record(&second, oldStream, 1, 'y')
	if !first.GetMark(oldStream).ConflictsWith(second.GetMark(oldStream)) {
		t.Error("different events under one number do not conflict")
	}
	record(&first, oldStream, 1, 'y')
	record(&second, oldStream, 1, 'x')
	if *first[0] != *second[0] {
		t.Errorf("positions with the same events differ: %+v and %+v", first[0], second[0])
	}
}

func TestRenewalCoversOnlyStatedMarks(t *testing.T) {
	var set Set
	record(&set, oldStream, 1, 0)
	record(&set, oldStream, 2, 0)
	record(&set, newStream, 1, 0)
	for name, test := range map[string]struct {
		oldMark, newMark uint64
		expected         bool
	}{
		"equal":                             {2, 1, true},
		"an event is missing":               {2, 2, false},
		"the origin forgot an event":        {1, 1, false},
		"a present event overtook its push": {2, 0, true},
	} {
		stated := []Mark{{Stream: oldStream, Applied: test.oldMark}, {Stream: newStream, Applied: test.newMark}}
		if actual := set.IsCoveredBy(stated, newStream.Incarnation); actual != test.expected {
			t.Errorf("%s: IsCoveredBy is %t", name, actual)
		}
	}
}

func FuzzDecodeMarks(f *testing.F) {
	seed, _ := proto.Marshal(Mark{Stream: oldStream, Complete: 2, Applied: 9, Digest: Digest{1}}.Encode())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		encoded := &pb.StreamMark{}
		if proto.Unmarshal(input, encoded) != nil {
			return
		}
		marks, err := DecodeMarks([]*pb.StreamMark{encoded})
		if err != nil {
			return
		}
		mark := marks[encoded.Origin][0]
		if again, err := DecodeMarks([]*pb.StreamMark{mark.Encode()}); err != nil || again[encoded.Origin][0] != mark || mark.Applied < mark.Complete {
			t.Errorf("mark %+v decodes again as %+v, %v", mark, again, err)
		}
	})
}
