package edge

import (
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// P6: a restored entry takes the enforces_stage, name and kind of its session.
func TestPendingResumeDescribesItsDeviceLikeItsSession(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		d := c.addDevice("a")
		server, expected := d.server, &pb.SessionOpen{UserId: d.entry.UserId, DeviceId: "phone", Name: "Recorder", Kind: pb.MemberKind_MEMBER_KIND_RECORDER, EnforcesStage: true}
		server.edge.options.HasOtherEdges, d.session.device = true, expected
		server.link.Close(errDisplaced)
		d.disconnect()
		synctest.Wait()
		previousCount := len(server.inputs)
		server.connectCore()
		synctest.Wait()
		if inputs := server.inputs[previousCount:]; !slices.ContainsFunc(inputs, func(input *pb.SessionInput) bool { return proto.Equal(input.GetOpen(), expected) }) {
			c.Errorf("the next core has the inputs %v, expected a session of %v", inputs, expected)
		}
	})
}
