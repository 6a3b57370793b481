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

func createEvent(sequence uint64, variant byte) *event.Event {
	return &event.Event{ID: sha256.Sum256([]byte{byte(sequence), variant}), Body: &pb.Event{Sequence: sequence}}
}

func record(set *Set, stream event.Stream, sequence uint64, variant byte) {
	set.Ensure(stream).Record(createEvent(sequence, variant), true)
}

// createBranch returns a set with eventCount events in oldStream.
func createBranch(eventCount uint64, variant byte) (set Set) {
	for index := range eventCount {
		record(&set, oldStream, index+1, variant)
	}
	return set
}

func TestDigestSeparatesIDsWithEqualSums(t *testing.T) {
	computeDigest := func(ids ...event.ID) Digest {
		var position Position
		var expected Digest
		for index, id := range ids {
			position.Record(&event.Event{ID: id, Body: &pb.Event{Sequence: uint64(index + 1)}}, true)
			expected = sha256.Sum256(append(expected[:], id[:]...))
		}
		if position.GetWatermark().Digest != expected {
			t.Errorf("digest is %x, expected the hash chain %x", position.Digest, expected)
		}
		return position.Digest
	}
	if computeDigest(event.ID{1}, event.ID{6}) == computeDigest(event.ID{2}, event.ID{5}) {
		t.Error("different IDs have the same digest")
	}
}

func TestRenewalDoesNotCoverAnotherBranch(t *testing.T) {
	var checkpointed Set
	checkpointed.Ensure(oldStream).ApplyCheckpoint(createBranch(2, 'x').GetWatermark(oldStream))
	record(&checkpointed, oldStream, 3, 'x')
	for name, set := range map[string]Set{"complete": createBranch(3, 'x'), "checkpointed": checkpointed} {
		for variant, expected := range map[byte]bool{'x': true, 'y': false} {
			stated := createBranch(2, variant).GetWatermark(oldStream)
			stated.Advance(createEvent(3, 'x'))
			if actual := set.IsCoveredBy([]Watermark{stated}, newStream.Incarnation); actual != expected {
				t.Errorf("%s set, stated branch %c: IsCoveredBy is %t", name, variant, actual)
			}
		}
	}
}

func TestSelectStreamContinuesAStreamFromTheThresholdOn(t *testing.T) {
	for _, test := range []struct {
		callCount, controlCount int
		isContinued             bool
	}{
		{ReuseThreshold - 1, ReuseThreshold, false},
		{ReuseThreshold, 1, true},
		{1, MaxStreamsPerOrigin - 1, true},
		{0, MaxStreamsPerOrigin - 1, false},
	} {
		var set Set
		for class, count := range map[event.Class]int{event.ClassCall: test.callCount, event.ClassControl: test.controlCount} {
			for index := range count {
				set.Ensure(event.Stream{Origin: "a", Class: class, Incarnation: event.Incarnation{0, byte(index), byte(index >> 8)}})
			}
		}
		if selected := set.SelectStream(newStream); (selected != newStream) != test.isContinued || selected.Class != event.ClassCall {
			t.Errorf("%+v: selected stream is %+v", test, selected)
		}
	}
}

func TestDigestExposesTwoEventsUnderOneNumberUntilBothAreHeld(t *testing.T) {
	var first, second Set
	record(&first, oldStream, 1, 'x')
	record(&second, oldStream, 1, 'y')
	if !first.GetWatermark(oldStream).ConflictsWith(second.GetWatermark(oldStream)) {
		t.Error("different events under one number do not conflict")
	}
	record(&first, oldStream, 1, 'y')
	record(&second, oldStream, 1, 'x')
	if watermark := first.GetWatermark(oldStream); !first[0].IsDigestStale() || watermark.Digest != (Digest{}) {
		t.Errorf("watermark is %+v, expected no digest until it is computed again", watermark)
	}
	first[0].ExtendDigest(createEvent(1, 'x').ID, createEvent(1, 'y').ID)
	second[0].ExtendDigest(createEvent(1, 'y').ID, createEvent(1, 'x').ID)
	if *first[0] != *second[0] {
		t.Errorf("positions with the same events differ: %+v and %+v", first[0], second[0])
	}
}

func TestRenewalCoversOnlyStatedWatermarks(t *testing.T) {
	var set Set
	record(&set, oldStream, 1, 0)
	record(&set, oldStream, 2, 0)
	record(&set, newStream, 1, 0)
	for name, test := range map[string]struct {
		oldWatermark, newWatermark uint64
		expected                   bool
	}{
		"equal":                             {2, 1, true},
		"an event is missing":               {2, 2, false},
		"the origin forgot an event":        {1, 1, false},
		"a present event overtook its push": {2, 0, true},
	} {
		stated := []Watermark{createBranch(test.oldWatermark, 0).GetWatermark(oldStream), {Stream: newStream, Applied: test.newWatermark}}
		if actual := set.IsCoveredBy(stated, newStream.Incarnation); actual != test.expected {
			t.Errorf("%s: IsCoveredBy is %t", name, actual)
		}
	}
}

func FuzzDecodeWatermarks(f *testing.F) {
	seed, _ := proto.Marshal(Watermark{Stream: oldStream, Complete: 2, Applied: 9, Digest: Digest{1}}.Encode())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		encoded := &pb.StreamMark{}
		if proto.Unmarshal(input, encoded) != nil {
			return
		}
		watermarks, err := DecodeWatermarks([]*pb.StreamMark{encoded})
		if err != nil {
			return
		}
		watermark := watermarks[encoded.Origin][0]
		if again, err := DecodeWatermarks([]*pb.StreamMark{watermark.Encode()}); err != nil || again[encoded.Origin][0] != watermark || watermark.Applied < watermark.Complete {
			t.Errorf("watermark %+v decodes again as %+v, %v", watermark, again, err)
		}
	})
}
