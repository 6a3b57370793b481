package edge

import (
	"testing"
	"time"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// takeResumes returns the sessions whose Joins the core has been sent since the last call.
func (s *testServer) takeResumes() (sessionNumbers []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, input := range s.inputs {
		if input.GetRequest().GetJoin() != nil {
			sessionNumbers = append(sessionNumbers, input.Session)
		}
	}
	s.inputs = nil
	return sessionNumbers
}

func TestBackgroundResumesWaitForTheAnswersOfTheCore(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		server := c.addDevices("a", 2*resumeWindowSize+resumeGroupSize/2, false)[0].server
		server.applyBatch(&pb.CoreBatch{Leases: &pb.LeaseUpdate{AsOfUs: int64(c.clock.Now())}})
		server.edge.options.HasOtherEdges = true
		server.link.Close(errDisplaced)
		server.takeResumes()
		server.connectCore()
		server.applyBatch(&pb.CoreBatch{IsComplete: true, KeepsOmittedRooms: true, AcceptsDormantSessions: true})
		for _, expectedCount := range []int{resumeWindowSize, resumeWindowSize, resumeGroupSize / 2, 0} {
			time.Sleep(time.Second)
			resumed, answers := server.takeResumes(), &pb.CoreBatch{}
			if len(resumed) != expectedCount {
				c.Fatalf("%d sessions were resumed without an answer, expected %d", len(resumed), expectedCount)
			}
			for _, number := range resumed {
				reply := &pb.ServerMessage{Body: &pb.ServerMessage_Reply{Reply: &pb.Reply{Result: &pb.Reply_Receipt{Receipt: &pb.Receipt{}}}}}
				answers.Outputs = append(answers.Outputs, &pb.SessionOutput{Session: number, Body: &pb.SessionOutput_Message{Message: reply}})
			}
			server.applyBatch(answers)
		}
	})
}
