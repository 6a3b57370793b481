package edge

import (
	"testing"

	"github.com/rollcall/rollcall/internal/gateway"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: only a connection outside gateway.InCall yields its descriptor.
func TestPhaseFollowsTheMembership(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d := c.addDevice("a")
		checkPhase := func(step string, expected gateway.Phase) {
			if phase := d.getView().phase; phase != expected {
				t.Errorf("phase after %s = %d, expected %d", step, phase, expected)
			}
		}
		applyOutput := func(output *pb.SessionOutput) {
			output.Session = d.session.number
			d.server.applyBatch(&pb.CoreBatch{Outputs: []*pb.SessionOutput{output}})
		}
		refuseJoin := func(requestID uint32, isResume bool) {
			d.send(&pb.ClientMessage{RequestId: requestID, Body: &pb.ClientMessage_Join{Join: d.newJoin(isResume)}})
			checkPhase("a Join", gateway.InCall)
			applyOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Message{Message: gateway.NewRefusal(requestID, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE})}})
		}
		checkPhase("the attachment", gateway.InCall)
		applyOutput(&pb.SessionOutput{Body: &pb.SessionOutput_Detachment{Detachment: &pb.Detachment{}}})
		checkPhase("the detachment", gateway.Idle)
		refuseJoin(2, false)
		checkPhase("a refused join", gateway.Refused)
		refuseJoin(3, true)
		checkPhase("a refused resume", gateway.InCall)
	})
}
