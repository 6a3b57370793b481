package edge

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/budget"
	"github.com/rollcall/rollcall/internal/platform/clock"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestResumeAtANewCoreKeepsTheTimeOfTheUsersDecision(t *testing.T) {
	for joinAgeMs, expectedAgeMs := range map[uint32]uint32{500: 60_500, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			source := clock.NewRuntime()
			e := New(Options{ServerName: "a.test", Clock: source, Budget: budget.New(budget.Options{Clock: source})})
			open := &session{edge: e, number: 1, connection: testConnection{device: &testDevice{}}}
			e.sessions[open.number] = open
			e.Connect(Core{SendBatch: func(*pb.EdgeBatch) {}})
			join := &pb.Join{AgeMs: joinAgeMs, RosterVersion: &pb.RosterVersion{}}
			if err := open.HandleMessage(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: join}}, source.Now()); err != nil {
				t.Fatal(err)
			}
			open.outbox, open.attachedJoin = &outbox{room: &room{}, lease: &replicatedLease{}}, join
			time.Sleep(time.Minute)
			open.handleKeepAlive(source.Now())

			batches := make(chan *pb.EdgeBatch, 1)
			e.Connect(Core{SendBatch: func(batch *pb.EdgeBatch) { batches <- batch }})
			input := (<-batches).Inputs[1]
			if resume := input.GetRequest().GetJoin(); resume.AgeMs != expectedAgeMs || input.OriginalAgeMs != joinAgeMs {
				t.Errorf("the resume has age_ms %d and original_age_ms %d, expected %d and %d", resume.AgeMs, input.OriginalAgeMs, expectedAgeMs, joinAgeMs)
			}
		})
	}
}

func TestOldSDKIsRefusedByName(t *testing.T) {
	err := new(session).forwardRequest(&pb.ClientMessage{Body: &pb.ClientMessage_Join{Join: &pb.Join{RoomId: testRoomID}}}, clock.Epoch)
	if err == nil || !strings.Contains(err.Error(), "none of age_ms") {
		t.Errorf("a Join without age_ms got the error %v, expected one that names the field", err)
	}
}
