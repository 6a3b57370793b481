package core

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func TestServerThatEntersARoomRefusesAJoinOfAFullCall(t *testing.T) {
	for maxCallSize, expected := range map[int]pb.ErrorCode{2: pb.ErrorCode_ERROR_CODE_LIMIT_EXCEEDED, 3: pb.ErrorCode_ERROR_CODE_UNSPECIFIED} {
		runFederation(t, abc, func(f *testFederation) {
			c := f.servers["c"]
			c.limits.MaxCallSize = maxCallSize
			c.restart()
			roomID, _ := f.startCall(abc[:2])
			device := c.join("u", roomID)
			time.Sleep(time.Second)
			if reply := device.getView().lastReply; reply == nil || reply.GetError().GetCode() != expected {
				t.Errorf("with max_call_size %d the reply is %v, expected the code %v", maxCallSize, reply, expected)
			}
		})
	}
}
