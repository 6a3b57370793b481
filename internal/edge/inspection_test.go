package edge

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rollcall/rollcall/internal/limits"
	"github.com/rollcall/rollcall/internal/platform/clock"
	"github.com/rollcall/rollcall/internal/server/diagnosis"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

func (d *testDevice) inspectDevice() *pb.DeviceInspection {
	devices := Inspector{d.server.edge}.InspectDevices(testRoomID).Devices
	return devices[slices.IndexFunc(devices, func(device *pb.DeviceInspection) bool { return device.MembershipPrefix == d.id.GetPrefix() })]
}

func TestInspectionFollowsKeyRequestsAndAcknowledgements(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		senders, requester := c.addDevices("b", 2*maxTracedSenderCount, true), c.addDevice("a")
		request := func(isConditional bool, asked ...*testDevice) {
			requester.send(&pb.ClientMessage{Body: &pb.ClientMessage_KeyRequest{KeyRequest: &pb.KeyRequest{Members: requester.listHandles(asked...), IsConditional: isConditional}}})
		}
		if request(true, senders...); requester.session.outbox.trace != nil {
			t.Error("a conditional request has allocated a trace")
		}
		last := senders[len(senders)-1]
		request(false, last)
		time.Sleep(time.Second)
		request(false, senders...)
		requests := requester.inspectDevice().KeyRequests
		if first := requests[0]; len(requests) != maxTracedSenderCount || first.SenderPrefix != last.id.GetPrefix() || first.RequestCount != 2 || first.FirstAgeMs < 1000 || first.IsAnswered {
			t.Errorf("the requests are %v, expected %d that begin with two unanswered ones", requests, maxTracedSenderCount)
		}

		requester.configure(func() { requester.isMute = true })
		last.sendBundle(1, 0, requester)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if device := requester.inspectDevice(); !device.KeyRequests[0].IsAnswered || device.KeyRequests[1].IsAnswered || device.UnacknowledgedKeyCount != 1 || device.UnacknowledgedKeyAgeMs < 1000 {
			t.Errorf("the device is %v, expected one answer, whose key is unacknowledged", device)
		}
	})
}

func TestPinReportIsBoundedAndEndsWithItsConnection(t *testing.T) {
	runCall(t, 0, func(c *testCall) {
		rejected, reporter := c.addDevice("b"), c.addDevice("a")
		newReport := func(handles []uint32) *pb.ClientMessage {
			return &pb.ClientMessage{Body: &pb.ClientMessage_PinReport{PinReport: &pb.PinReport{RejectedMembers: handles}}}
		}
		reporter.send(newReport(append(reporter.listHandles(rejected, rejected), 1000)))
		if reporter.trySend(newReport(make([]uint32, limits.MaxPinReportSize+1))) == nil {
			t.Error("an oversized report was accepted")
		}
		if prefixes := reporter.inspectDevice().RejectedPrefixes; !slices.Equal(prefixes, []uint64{rejected.id.GetPrefix()}) {
			t.Errorf("the rejected prefixes are %x, expected that of one member", prefixes)
		}
		if reporter.resume(); len(reporter.inspectDevice().RejectedPrefixes) > 0 {
			t.Error("the report has outlived its connection")
		}
	})
}

// BenchmarkDiagnosis inspects a call of 20,000 local members without connections, so that a finding names them all.
func BenchmarkDiagnosis(b *testing.B) {
	c := newTestCall(b, clock.NewRuntime(), 0)
	update := &pb.RoomUpdate{}
	for range 20_000 {
		update.Entries = append(update.Entries, c.newDevice("a", false).entry)
	}
	c.publish(update)
	inspector := Inspector{c.servers["a"].edge}
	b.Run("devices", func(b *testing.B) {
		for b.Loop() {
			inspector.InspectDevices(testRoomID)
		}
	})
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			input := diagnosis.Input{Nodes: map[string]*pb.NodeInspection{"": inspector.InspectDevices(testRoomID)}}
			input.Members, input.Servers = inspector.InspectRoster(testRoomID)
			diagnosis.Diagnose(input)
		}
	})
}
