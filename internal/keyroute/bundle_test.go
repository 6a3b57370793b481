package keyroute

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/rollcall/rollcall/internal/event"
	"github.com/rollcall/rollcall/internal/keyrecord"
	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// listCiphertexts describes the ciphertext of each target.
func listCiphertexts(bundle *pb.KeyRouteMessage) map[uint64]string {
	described, cursor := map[uint64]string{}, NewCursor(bundle)
	for _, target := range bundle.Targets {
		kind, ciphertext := cursor.ReadNext()
		described[target] = fmt.Sprintf("%d %x", kind, ciphertext)
	}
	return described
}

func TestPartOfABundleKeepsEachTargetsCiphertext(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		whole := &pb.KeyRouteMessage{Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, BucketSizes: rapid.SliceOfN(rapid.Uint32Range(1, 4), 0, 4).Draw(t, "sizes")}
		whole.EnrolmentCount = rapid.Uint32Range(0, 3).Draw(t, "enrolmentCount")
		pairwiseCount := int(whole.EnrolmentCount) + rapid.IntRange(0, 3).Draw(t, "plainCount")
		targetCount := pairwiseCount
		for _, size := range whole.BucketSizes {
			// Equal ciphertexts of two buckets are possible.
			whole.Ciphertexts = append(whole.Ciphertexts, bytes.Repeat([]byte{rapid.ByteRange(0, 2).Draw(t, "byte")}, keyrecord.BucketCiphertextSize)...)
			targetCount += int(size)
		}
		for index := range pairwiseCount {
			whole.Ciphertexts = append(whole.Ciphertexts, bytes.Repeat([]byte{byte(index)}, limits.KeyCiphertextSize)...)
		}
		var indexes []int
		for index := range targetCount {
			if whole.Targets = append(whole.Targets, uint64(index)); rapid.Bool().Draw(t, "isSelected") {
				indexes = append(indexes, index)
			}
		}
		part, expected := selectTargets(whole, indexes), listCiphertexts(whole)
		if err := ValidateBundle(part, len(indexes)); err != nil || len(part.BucketSizes) > len(whole.BucketSizes) {
			t.Fatalf("the part is %v, with error %v", part, err)
		}
		for target, actual := range listCiphertexts(part) {
			if actual != expected[target] {
				t.Fatalf("target %d has %s, expected %s", target, actual, expected[target])
			}
		}
	})
}

// sentPayloads records what a Batcher sends.
type sentPayloads struct {
	mutex    sync.Mutex
	payloads map[string][][]byte
}

func newRecordingBatcher() (*Batcher, *sentPayloads) {
	sent := &sentPayloads{payloads: map[string][][]byte{}}
	return NewBatcher(clock.NewRuntime(), func(serverName string, payload []byte) {
		sent.mutex.Lock()
		defer sent.mutex.Unlock()
		sent.payloads[serverName] = append(sent.payloads[serverName], payload)
	}), sent
}

func (s *sentPayloads) listAfter(delay time.Duration, serverName string) [][]byte {
	time.Sleep(delay)
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.payloads[serverName]
}

func newReply(number int) *pb.KeyRouteMessage {
	id := event.ComputeMembershipID("!room:a", fmt.Sprint(number), "", nil)
	reply := &pb.KeyRouteMessage{
		Kind: pb.KeyRouteKind_KEY_ROUTE_KIND_BUNDLE, RoomId: fmt.Sprintf("!%043d:a", number%2), MembershipId: id[:], Targets: []uint64{uint64(number % 3)},
		KeyIndex: uint64(number) << 16, Ciphertexts: bytes.Repeat([]byte{byte(number)}, limits.KeyCiphertextSize), CanDeferReport: true,
	}
	AbbreviateReply(reply, new(event.MembershipID))
	return reply
}

func TestRepliesShareAHeaderForEachRecipient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replyCount = 2000
		batcher, sent := newRecordingBatcher()
		queue := batcher.NewQueue("b")
		// The replies arrive between two flushes.
		queue.Send(newReply(0), false)
		size := -len(sent.listAfter(time.Microsecond, "b")[0])
		for number := 1; number < replyCount; number++ {
			queue.Send(newReply(number), false)
		}
		var numbers []int
		for _, payload := range sent.listAfter(time.Second, "b") {
			size += len(payload)
			if err := DecodePayload(payload, func(reply *pb.KeyRouteMessage) error {
				numbers = append(numbers, int(reply.KeyIndex>>16))
				if expected := newReply(numbers[len(numbers)-1]); !proto.Equal(reply, expected) || !IsAbbreviated(reply) {
					return fmt.Errorf("decoded %v, expected %v", reply, expected)
				}
				return nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		if slices.Sort(numbers); len(numbers) != replyCount || len(slices.Compact(numbers)) != replyCount || size > 64*replyCount {
			t.Errorf("%d replies arrived in %d bytes, expected %d distinct ones of at most 64 bytes", len(numbers), size, replyCount)
		}
	})
}

func TestMalformedRepliesAreRefused(t *testing.T) {
	for _, change := range []func(*pb.KeyRouteMessage){
		func(m *pb.KeyRouteMessage) { m.Targets = nil },
		func(m *pb.KeyRouteMessage) { m.KeyIndexes = nil },
		func(m *pb.KeyRouteMessage) { m.SenderPrefixes = nil },
		func(m *pb.KeyRouteMessage) { m.Ciphertexts = m.Ciphertexts[1:] },
		func(m *pb.KeyRouteMessage) { m.RoomId = fmt.Sprintf("!%01000d:a", 1) },
	} {
		var replies replySet
		var payload bytes.Buffer
		replies.addReply(newReply(1))
		change(replies.messages[0])
		_, _ = protodelim.MarshalTo(&payload, replies.messages[0])
		if err := DecodePayload(payload.Bytes(), func(*pb.KeyRouteMessage) error { return nil }); err == nil {
			t.Errorf("%v was accepted", replies.messages[0])
		}
	}
}

func TestQueueIsFlushedWhenItsFirstMessageIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher, sent := newRecordingBatcher()
		first, second := batcher.NewQueue("b"), batcher.NewQueue("c")
		requireCounts := func(delay time.Duration, expected [2]int) {
			t.Helper()
			if counts := [2]int{len(sent.listAfter(delay, "b")), len(sent.listAfter(0, "c"))}; counts != expected {
				t.Fatalf("the payload counts are %v, expected %v", counts, expected)
			}
		}
		second.SendWithin(newReply(1), time.Hour)
		first.SendWithin(newReply(2), 500*time.Millisecond)
		first.SendWithin(newReply(3), 200*time.Millisecond)
		requireCounts(199*time.Millisecond, [2]int{0, 0})
		requireCounts(time.Millisecond, [2]int{1, 0})
		requireCounts(MaxDeferral-201*time.Millisecond, [2]int{1, 0})
		requireCounts(time.Millisecond, [2]int{1, 1})
		for number := range maxDeferredSize/maxReplySize + 1 {
			first.SendWithin(newReply(number), MaxDeferral)
		}
		requireCounts(flushInterval, [2]int{2, 1})
	})
}
