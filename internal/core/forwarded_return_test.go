package core

import (
	"testing"
	"time"

	"github.com/rollcall/rollcall/internal/core/replication"
	"github.com/rollcall/rollcall/internal/core/requests"
	"github.com/rollcall/rollcall/internal/federation"
	pb "github.com/rollcall/rollcall/proto/rollcall/v1"
)

// Server a gets the control events of d from c, but not yet its call events. Server b forwards a renewal from before both.
func TestForwardedRenewalReturnsNoMembershipThatLeftWithItsUser(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	runFederation(t, names, func(f *testFederation) {
		roomID, devices := f.startCall(names)
		time.Sleep(5 * time.Second)
		for _, name := range names[:2] {
			f.cut(name, "c")
			f.cut(name, "d")
		}
		time.Sleep(8 * time.Second)
		d := f.servers["d"]
		d.leaveRoom("u", roomID)
		time.Sleep(time.Second)
		must(0, d.joinRoom("u", roomID))
		time.Sleep(time.Second)
		d.isolate()
		f.connect("a", "c")
		link := f.getLink("c", "a")
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool { return message.GetHistoryPage() != nil }
		})
		time.Sleep(8 * time.Second)
		if count := devices[0].getView().additions["@u:d"]; count != 1 {
			t.Errorf("@u:d was added %d times, expected 1", count)
		}
		f.expectRoster(roomID, abc, "@u:a", "@u:b", "@u:c")
	})
}

// Server a forwards the new room join of b to c, where it overtakes the call leave and a renewal from before the kick.
func TestEarlierRenewalReturnsNoKickedMembership(t *testing.T) {
	runFederation(t, abc, func(f *testFederation) {
		roomID, devices := f.startCall(abc)
		time.Sleep(5 * time.Second)
		link := f.getLink("b", "c")
		var delayed []*pb.ReplicationMessage
		link.configure(func() {
			link.isDropped = func(message *pb.ReplicationMessage) bool {
				delayed = append(delayed, message)
				return true
			}
		})
		time.Sleep(time.Second)
		f.servers["a"].applyMemberAction("owner", roomID, "@u:b", requests.ActionLeave)
		time.Sleep(time.Second / 4)
		must(0, f.servers["b"].joinRoom("u", roomID))
		time.Sleep(time.Second / 4)
		link.configure(func() { link.isDropped = nil })
		for _, message := range delayed {
			link.Send(federation.LaneEvents, replication.EncodeFrame(message))
			time.Sleep(time.Second / 4)
		}
		time.Sleep(2 * time.Second)
		if count := devices[2].getView().additions["@u:b"]; count != 1 {
			t.Errorf("@u:b was added %d times, expected 1", count)
		}
	})
}
