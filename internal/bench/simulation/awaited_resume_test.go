package simulation

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/config"
	"github.com/rollcall/rollcall/internal/limits"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestOnlyADeviceInACallPassesTheConnectionLimitWithABareHello(t *testing.T) {
	simulateRoom(t, 1, func(f *fixture) {
		time.Sleep(limits.LostJoinTimeout)
		readAnswer := func(d *rawDevice) *pb.ServerMessage {
			frame := new(pb.ServerFrame)
			f.requireNoError(readFrame(d.socket, frame))
			return frame.Messages[0]
		}
		first := f.connectRawDevice(serverA, "a")
		for range config.NewDefault().Limits.MaxConnectionsPerUser - 1 {
			readAnswer(f.connectRawDevice(serverA, "a"))
		}
		if answer := readAnswer(f.connectRawDevice(serverA, "a")); answer.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED {
			f.Errorf("the Hello of a device without a membership got %v, expected LIMIT_EXCEEDED", answer)
		}
		if refusal := first.request(f.newJoin(1)); refusal != nil {
			f.Fatalf("the join got %v", refusal)
		}
		second, resume := f.connectRawDevice(serverA, "a"), f.newJoin(1)
		if answer := readAnswer(second); answer.GetWelcome() == nil {
			f.Fatalf("the Hello before a resume got %v", answer)
		}
		resume.GetJoin().IsResume = true
		if refusal := second.request(resume); refusal != nil {
			f.Errorf("the resume got %v", refusal)
		}
	})
}
