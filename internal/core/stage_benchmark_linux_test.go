package core

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// BenchmarkStage drives a real engine and store, without edge, peers or mirrors. Every member of the call has raised its hand.
// "list" includes the encoding and decoding of the response. Run it with -benchtime 20x, so that no lease fires.
func BenchmarkStage(b *testing.B) {
	const chair = "@chair:a"
	for _, handCount := range []int{2_000, 20_000} {
		b.Run(fmt.Sprint("hands=", handCount), func(b *testing.B) {
			e := startStandaloneEngine(b)
			roomID, _, err := e.CreateRoom(b.Context(), chair, "", pb.JoinRule_JOIN_RULE_PUBLIC, 0)
			must(0, err)
			must(e.SetRoomSetting(b.Context(), roomID, chair, "send_level", "50"))
			joinAndRaiseHands(b, e, roomID, handCount)
			stage := requests.StageRequests{Service: e.Service}
			b.Run("list", func(b *testing.B) {
				for b.Loop() {
					decoded := &pb.ListHandsResponse{}
					must(0, proto.Unmarshal(must(proto.Marshal(must(stage.ListHands(b.Context(), chair, &pb.ListHandsRequest{RoomId: roomID})))), decoded))
					if len(decoded.Entries) != handCount {
						b.Fatalf("%d hands are listed, expected %d", len(decoded.Entries), handCount)
					}
				}
			})
			b.Run("give-next", func(b *testing.B) {
				for b.Loop() {
					must(stage.GiveFloor(b.Context(), chair, &pb.GiveFloorRequest{RoomId: roomID}))
				}
			})
		})
	}
}

func joinAndRaiseHands(t testing.TB, e *Engine, roomID string, memberCount int) {
	const batchSize = 100
	var receiptCount atomic.Int64
	link := e.AttachEdge(nil, func(batch *pb.CoreBatch) {
		for _, output := range batch.Outputs {
			if reply := output.GetMessage().GetReply(); reply.GetReceipt() != nil {
				receiptCount.Add(1)
			} else if reply != nil {
				t.Errorf("a request got %v, expected a receipt", reply)
			}
		}
	})
	sendRequests := func(first int, newRequest func() *pb.ClientMessage) {
		nowUs := int64(e.options.Clock.Now())
		batch, expectedCount := &pb.EdgeBatch{CreatedAtUs: nowUs}, receiptCount.Load()+batchSize
		for session := uint64(first + 1); session <= uint64(first+batchSize); session++ {
			request := newRequest()
			if request.GetJoin() != nil {
				open := &pb.SessionOpen{UserId: fmt.Sprintf("@user%d:a", session), DeviceId: "phone", Name: "Resident", EnforcesStage: true}
				batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Open{Open: open}})
			}
			batch.Inputs = append(batch.Inputs, &pb.SessionInput{Session: session, WrittenAtUs: nowUs, Body: &pb.SessionInput_Request{Request: request}})
		}
		must(0, link.ApplyBatch(batch, func(at clock.Time) clock.Time { return at }))
		for receiptCount.Load() < expectedCount && !t.Failed() {
			time.Sleep(100 * time.Microsecond)
		}
	}
	for first := 0; first < memberCount; first += batchSize {
		sendRequests(first, func() *pb.ClientMessage {
			join := &pb.Join{RoomId: roomID, PublicKey: make([]byte, 32), IdentityKey: make([]byte, 32), IdentitySignature: make([]byte, 64), AgeMs: 1}
			rand.Read(join.PublicKey)
			return &pb.ClientMessage{RequestId: 1, Body: &pb.ClientMessage_Join{Join: join}}
		})
		sendRequests(first, func() *pb.ClientMessage {
			return &pb.ClientMessage{RequestId: 2, Body: &pb.ClientMessage_Update{Update: &pb.Update{Hand: pb.HandChange_HAND_CHANGE_RAISE}}}
		})
	}
}
