package event

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// signJoinChain returns joins of one stream, each the parent and the predecessor of the next.
func signJoinChain(t testing.TB, count int) (events []*pb.SignedEvent) {
	key, previous := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ID{}
	for index := range count {
		userID := fmt.Sprintf("@user%d:a.test", index)
		body := NewMemberBody(userID, userID, pb.RoomMembership_ROOM_MEMBERSHIP_JOIN, "")
		body.RoomId, body.Origin, body.Incarnation, body.Sequence = FormatRoomID(ID{1}, "a.test"), "a.test", make([]byte, len(Incarnation{})), uint64(index+1)
		body.PreviousEvent, body.ControlParents = slices.Clone(previous[:]), [][]byte{slices.Clone(previous[:])}
		signed, err := Sign(body, key)
		if err != nil {
			t.Fatal(err)
		}
		events, previous = append(events, signed.Signed), signed.ID
	}
	return events
}

func TestPackedJoinsTakeLittleMoreThanTheirSignatures(t *testing.T) {
	const joinCount, maxOverhead = 1000, 24
	if size := len(PackEvents(signJoinChain(t, joinCount))); size == 0 || size > joinCount*(ed25519.SignatureSize+maxOverhead) {
		t.Errorf("%d joins take %d bytes, expected at most %d each beyond the signature", joinCount, size, maxOverhead)
	}
}

func TestUnpackingReversesPacking(t *testing.T) {
	chain := signJoinChain(t, 20)
	rapid.Check(t, func(t *rapid.T) {
		drawMalformed := rapid.Custom(func(t *rapid.T) *pb.SignedEvent {
			return &pb.SignedEvent{Body: rapid.SliceOf(rapid.Byte()).Draw(t, "body"), Signature: rapid.SliceOf(rapid.Byte()).Draw(t, "signature"), RemovalElapsedUs: rapid.Int64().Draw(t, "time")}
		})
		events := rapid.SliceOf(rapid.OneOf(rapid.SampledFrom(chain), drawMalformed)).Draw(t, "events")
		unpacked, err := UnpackEvents(PackEvents(events))
		if err != nil || !slices.EqualFunc(unpacked, events, func(a, b *pb.SignedEvent) bool { return proto.Equal(a, b) }) {
			t.Fatalf("%d events unpack to %d others, with the error %v", len(events), len(unpacked), err)
		}
	})
}

func TestPackingRefusesAnOversizedList(t *testing.T) {
	for _, events := range [][]*pb.SignedEvent{{{Body: make([]byte, maxUnpackedSize)}}, slices.Repeat([]*pb.SignedEvent{{}}, maxPackedEventCount+1)} {
		if packed := PackEvents(events); packed != nil {
			t.Errorf("%d events are packed into %d bytes, expected nil", len(events), len(packed))
		}
	}
}

func FuzzUnpackEvents(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0})
	f.Add([]byte{2, 0, 0, 0, 0, 0, 1, 0, 1, 0, 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Add([]byte{1, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, plain []byte) {
		length := min(len(plain), 0xffff)
		storedBlock := append([]byte{1, byte(length), byte(length >> 8), ^byte(length), ^byte(length >> 8)}, plain[:length]...)
		if events, err := UnpackEvents(storedBlock); err == nil && len(events) > length {
			t.Errorf("%d bytes unpack to %d events", length, len(events))
		}
	})
}
