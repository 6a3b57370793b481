package stream

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestDeletedRangesMatchASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		position, isDeleted := &Position{Stream: event.Stream{Origin: "a", Class: event.ClassCall}}, map[uint64]bool{}
		for range rapid.IntRange(1, 12).Draw(t, "range count") {
			first := rapid.Uint64Range(1, 40).Draw(t, "first")
			added := Range{First: first, Last: first + rapid.Uint64Range(0, 5).Draw(t, "length"), IsProvisional: rapid.Bool().Draw(t, "provisional")}
			position.AddDeletion([]Range{added}, Anchor{Sequence: 50, Digest: Digest{1}})
			for sequence := added.First; sequence <= added.Last; sequence++ {
				isDeleted[sequence] = true
			}
		}
		for sequence := uint64(1); sequence < 50; sequence++ {
			if position.Deletion.Contains(sequence) != isDeleted[sequence] || sequence <= position.Complete && !isDeleted[sequence] || isDeleted[position.Complete+1] {
				t.Fatalf("sequence %d: the ranges are %v and Complete is %d, expected the set %v", sequence, position.Deletion.Ranges, position.Complete, isDeleted)
			}
		}
		if decoded, err := DecodeDeletion(position.Deletion.Encode("room")); err != nil || !reflect.DeepEqual(decoded, position.Deletion) {
			t.Fatalf("decoded %v and %v, expected %v", decoded, err, position.Deletion)
		}
	})
}

func FuzzDecodeDeletion(f *testing.F) {
	seed, _ := proto.Marshal((&Deletion{Stream: event.Stream{Origin: "a", Class: event.ClassCall}, Ranges: []Range{{First: 1, Last: 2}, {First: 5, Last: 9}}}).Encode(""))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		encoded := &pb.StreamDeletion{}
		if proto.Unmarshal(payload, encoded) != nil {
			return
		}
		decoded, _ := DecodeDeletion(encoded)
		var previous Range
		for _, next := range decoded.GetRanges() {
			if next.First <= previous.Last || next.Last < next.First {
				t.Fatalf("the ranges %v are not ascending and disjoint", decoded.Ranges)
			}
			previous = next
		}
	})
}
